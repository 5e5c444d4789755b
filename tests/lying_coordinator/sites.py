"""Real site cores with a ledger in memory, and a record of the secrets behind each submission."""

import random
from dataclasses import dataclass, field
from unittest import mock

import numpy as np
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from blindtune.crypto import masks
from blindtune.crypto.checksums import VectorChecksum
from blindtune.privacy.noise import sample_discrete_gaussian
from blindtune.privacy.planner import SiteBudget
from blindtune.protocol import mask_layers, messages, site_round
from blindtune.protocol.codec import RemoteProtocolError
from blindtune.protocol.roster import build_roster
from blindtune.site.core.effects import SiteRules
from blindtune.site.core.fail_stop import require_running
from blindtune.site.core.state_machine import SiteCore
from blindtune.site.ledger.entries import decode_entry, encode_entry
from blindtune.site.ledger.state import LedgerState

RECORD_COUNT = 1000
MINIMUM_TOTAL_NOISE = 0.2


def create_roster(
    site_count, minimum_cohort_size, colluder_count, group_size=1, dataset_groups=None
):
    """Return a roster and its identity keys, which depend only on the site indices."""
    keys = [Ed25519PrivateKey.from_private_bytes(bytes([i + 1]) * 32) for i in range(site_count)]
    roster = build_roster(
        "test",
        [f"site-{index}" for index in range(site_count)],
        [key.public_key().public_bytes_raw() for key in keys],
        minimum_cohort_size=minimum_cohort_size,
        colluder_count=colluder_count,
        group_size=group_size,
        dataset_groups=dataset_groups,
    )
    return roster, keys


def replay_ledger(encoded_entries):
    ledger = LedgerState()
    for encoded in encoded_entries:
        ledger.apply_entry(decode_entry(encoded))
    return ledger


@dataclass
class Training:
    terms: messages.StudyTerms
    codes: bytes
    score: float = field(compare=False)
    trial_number: int
    is_confirmation: bool


@dataclass
class Submission:
    """What a site computed for one `Submit`. `signed_masks` has (sign, seed, mask) triples.

    The self mask has one triple per deadline rank, and `reported_masks` has their sum instead.
    `masked_values` and the masks end with the checksum words.
    """

    site_index: int
    plan: messages.Plan
    masked_values: np.ndarray
    signed_masks: list
    reported_masks: list
    mask_syndromes: np.ndarray
    is_member: np.ndarray
    sigmas: np.ndarray
    noise: np.ndarray

    def unmask_vector(self):
        vector = self.masked_values.copy()
        for sign, _, mask in self.signed_masks:
            vector = vector - mask if sign > 0 else vector + mask
        return vector

    def remove_masks(self):
        """Return the weighted scores plus the noise."""
        return self.unmask_vector()[: self.plan.value_count].astype(np.int64)


class ObservedSite:
    """An honest site. It trains at once, and all its traffic passes through the wire codec."""

    def __init__(
        self,
        roster,
        index,
        identity_key,
        seed,
        rho_budget=1.0,
        exposure_budget=1e6,
        budget_names=None,
        trainer_limits=None,
    ):
        """`budget_names` has the budget of each dataset of the policy."""
        self.roster, self.index, self.identity_key = roster, index, identity_key
        self.rho_budget, self.exposure_budget = rho_budget, exposure_budget
        self.budget_names = budget_names or {item.name: item.name for item in roster.datasets}
        self.trainer_limits = trainer_limits or {}
        self.is_failing = False
        self._rng = random.Random(f"{seed} {index}")
        self.entries, self.alarms, self.submissions, self.responses = [], [], [], []
        self.trainings, self.rounds = {}, []
        self.received, self._durable_count = [], 0
        self.restart()

    def restart(self):
        """Lose the memory, and the entries that were not synced to disk."""
        del self.entries[self._durable_count :]
        budget = SiteBudget(self.rho_budget, RECORD_COUNT, MINIMUM_TOTAL_NOISE, 300, 500)
        datasets = {
            name: messages.DatasetProfile(
                budget, self.exposure_budget, budget_name, trainer_limits=self.trainer_limits
            )
            for name, budget_name in self.budget_names.items()
        }
        self.core = SiteCore(
            self.roster,
            self.index,
            self.identity_key,
            SiteRules(None, 0, lambda terms: None, datasets),
            replay_ledger(self.entries),
            self._rng.randbytes,
            self._sample_noise,
            get_time=lambda: sum(isinstance(item, messages.Barrier) for item in self.received),
        )

    def get_session(self):
        return self.core._rounds.session.session

    def compute_score(self, evaluation_id):
        return random.Random(f"{self.index} {evaluation_id}").random()

    def _sample_noise(self, sigmas):
        self._last_noise = sigmas, sample_discrete_gaussian(sigmas, self._rng.randbytes)
        return self._last_noise[1]

    def receive_message(self, message):
        """Return the site's responses. A `RemoteProtocolError` leaves only its alarm."""
        message = messages.decode_coordinator_message(messages.encode_message(message))
        self.received.append(message)
        mask_calls, expand_masks = [], VectorChecksum.expand_masks

        def record_masks(checksum, seeds):
            """A `Mock` for each message would cost more than the site's own work."""
            mask_calls.append(seeds)
            return expand_masks(checksum, seeds)

        def record_self_mask(seeds, plan_digest, layer_words):
            mask_calls.append(list(zip(seeds.tolist(), layer_words, strict=True)))
            return mask_layers.sum_self_masks(seeds, plan_digest, layer_words)

        with (
            mock.patch.object(VectorChecksum, "expand_masks", record_masks),
            mock.patch.object(site_round, "sum_self_masks", record_self_mask),
        ):
            try:
                self.core.handle_message(0, message)
            except RemoteProtocolError:
                require_running(self.core)
                assert self.core.leader is None
        rounds = self.core._rounds._rounds
        self.rounds += [
            state
            for state in rounds.values()
            if isinstance(state, site_round.SiteRound) and state not in self.rounds
        ]
        if mask_calls and rounds[message.round_id].has_submitted:
            self._record_submission(rounds[message.round_id], mask_calls)
        responses = self._collect_responses() + self._collect_responses()
        self.responses += responses
        return responses

    def _record_submission(self, state, mask_calls):
        masked_values, syndromes = state.submission.masked_values, state.submission.mask_syndromes
        digest, word_count = state.plan.digest, len(state.plan.get_word_cells())
        lower, upper = (
            [(sign, seed, masks.sum_masks([seed], digest, word_count)) for seed in seeds]
            for sign, seeds in zip((-1, 1), mask_calls[:2], strict=True)
        )
        own = []
        for seeds, words in mask_calls[2]:
            mask = np.zeros(word_count, np.uint64)
            mask[words] = masks.sum_masks(seeds, digest, int(words.sum()))
            own += [(1, seed, mask) for seed in seeds]
        self_mask = sum((mask for *_, mask in own), np.zeros(word_count, np.uint64))
        reported_masks = [mask for *_, mask in [*lower, (self_mask,), *upper]]
        is_member = state.plan.select_values(state.cohorts.select_evaluations(self.index))
        sigmas, noise = np.zeros((2, len(is_member)), np.int64)
        sigmas[is_member], noise[is_member] = self._last_noise
        fields = lower + own + upper, reported_masks, syndromes, is_member, sigmas, noise
        self.submissions.append(Submission(self.index, state.plan, masked_values, *fields))

    def _collect_responses(self):
        effects = self.core.collect_effects()
        self.entries += map(encode_entry, effects.entries)
        if effects.is_durable:
            self._durable_count = len(self.entries)
        self.alarms += effects.alarms
        for batch in effects.trainings:
            ids = batch.evaluation_ids.tolist()
            scores = [self.compute_score(evaluation_id) for evaluation_id in ids]
            for evaluation_id, codes, *fields in zip(
                ids, batch.codes, scores, batch.trial_numbers, batch.is_confirmation, strict=True
            ):
                self.trainings[evaluation_id] = Training(batch.terms, codes.tobytes(), *fields)
            if self.is_failing:
                self.core.handle_failures(batch.evaluation_ids)
            else:
                self.core.handle_results(batch.evaluation_ids, np.array(scores))
        return [
            messages.decode_site_message(messages.encode_message(message))
            for _, message in effects.messages
        ]
