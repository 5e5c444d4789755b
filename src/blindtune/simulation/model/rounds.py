"""The leader's round collectors without cryptography: a commit has the plain, noised sums."""

import functools
from collections.abc import Callable, Mapping

import numpy as np
from msgspec.structs import replace

from blindtune.coordinator.rounds.context import RoundCollectors
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.coordinator.state.release import restrict_plan
from blindtune.crypto.checksums import VectorChecksum
from blindtune.crypto.fixed_point import encode_scores
from blindtune.crypto.keys import TAG_SIZE
from blindtune.crypto.shamir import SECRET_SIZE
from blindtune.protocol import messages
from blindtune.protocol.mask_layers import SELF_MASK_SECRET, list_layers, select_layer_words
from blindtune.protocol.mask_removal import MaskRemoval
from blindtune.protocol.mask_syndromes import MaskSyndromes
from blindtune.protocol.plan import PlanCohorts
from blindtune.protocol.plan_values import PlanValues
from blindtune.protocol.records import RoundCommitted
from blindtune.protocol.roster import Roster
from blindtune.protocol.round_preparation import RoundPreparation
from blindtune.protocol.round_submissions import RoundSubmissions
from blindtune.protocol.round_unmasking import RoundUnmasking, StackedShares
from blindtune.protocol.sealed_shares import DecryptedShares, SealedShareCollector
from blindtune.protocol.trial_table import get_rungs, group_indices_by_value
from blindtune.schema.arrays import BoolArray, UInt64Array
from blindtune.simulation.campaign import SimulatedStudy
from blindtune.simulation.model.queues import TrainingQueues
from blindtune.simulation.objectives import compute_site_scores


class PlainAggregation:
    """Computes what the survivors' vectors add up to, for all sites at once.

    Attributes:
        trained_times: By committed evaluation, when its cohort's last member finished training.
    """

    def __init__(
        self,
        queues: TrainingQueues,
        studies_by_name: Mapping[str, SimulatedStudy],
        rng: np.random.Generator,
    ) -> None:
        self._queues, self._studies_by_name, self._rng = queues, studies_by_name, rng
        self.trained_times: dict[int, float] = {}

    def create_collectors(self, state: CampaignState) -> RoundCollectors:
        compute_totals = functools.partial(self._compute_totals, state)
        return RoundCollectors(functools.partial(_Submissions, compute_totals), _Unmasking)

    def _compute_totals(
        self, state: CampaignState, plan: messages.Plan, survivors: BoolArray
    ) -> UInt64Array:
        evaluations, catalog = state.evaluations, state.catalog
        cohorts, ids = PlanCohorts(plan, state.roster), plan.evaluation_ids
        members = cohorts.expand_to_sites() & survivors
        times = self._queues.get_finish_times(ids).max(1, initial=0.0, where=members)
        self.trained_times.update(zip(ids.tolist(), times.tolist(), strict=True))
        rows = evaluations.find_rows(ids)
        study_indices = evaluations.study_indices[rows]
        epochs = catalog.rung_epochs[study_indices, get_rungs(ids)]
        encoded = np.zeros((len(rows), len(survivors)))
        for study_index, indices in group_indices_by_value(study_indices):
            terms = catalog.terms[study_index]
            study = self._studies_by_name[terms.name]
            params = study.space.decode_columns(
                evaluations.get_codes(rows[indices])[:, : len(study.space.names)]
            )
            scores = compute_site_scores(study.objective, len(survivors), params, epochs[indices])
            encoded[indices] = encode_scores(scores, *terms.score_range, terms.maximize)
        values = PlanValues(plan, cohorts, catalog, study_indices)
        sums = (values.compute_weights() * encoded[values.positions]) @ survivors
        noise_sds = values.sigmas * np.sqrt(cohorts.count_members(survivors))[values.positions]
        return np.asarray(np.rint(self._rng.normal(sums, noise_sds)), np.int64).view(np.uint64)


class _ShareCollector(SealedShareCollector):
    def decrypt_shares(self) -> DecryptedShares:
        sealed, size = self._messages, len(self._participant_indices) * self._sharing.share_size
        layer_shares = [
            item.ciphertext[size + SECRET_SIZE + TAG_SIZE :] for item in sealed.values()
        ]
        shares = np.zeros((len(sealed), 0, self._sharing.share_width), np.uint16)
        return DecryptedShares(np.array(list(sealed)), shares, layer_shares)


class _Submissions(RoundSubmissions):
    _collector_type = _ShareCollector

    def __init__(
        self,
        compute_totals: Callable[[messages.Plan, BoolArray], UInt64Array],
        roster: Roster,
        preparation: RoundPreparation,
        plan: messages.Plan,
    ) -> None:
        super().__init__(roster, preparation, plan)
        self._compute_totals = compute_totals
        self.syndromes = _MaskSyndromes(plan, self.cohorts.participants)

    def create_commit(
        self, survivors: BoolArray, scope: messages.Scope = messages.WHOLE_PLAN
    ) -> RoundCommitted:
        plan, totals = self.plan, np.zeros(self.plan.value_count, np.uint64)
        is_open = plan.select_scope(scope)
        open_plan = restrict_plan(plan, plan.evaluation_ids[is_open]) if any(scope) else plan
        totals[plan.select_values(is_open)] = self._compute_totals(open_plan, survivors)
        vector = VectorChecksum(plan.digest, plan.get_word_cells()).append_checksum(totals)
        return replace(super().create_commit(survivors, scope), masked_sum=vector)


class _MaskSyndromes(MaskSyndromes):
    def add_submission(self, site_index: int, submission: messages.Submit) -> None:
        """A modelled submission has random words."""


class _Unmasking(RoundUnmasking):
    def _verify_witness(self, site_index: int, signature: bytes) -> None:
        """A modelled signature is zeros."""

    def recover_seeds_from(self, shares: StackedShares) -> MaskRemoval:
        """The number of seeds is the real one, because it determines the removal's cost."""
        plan, commit, survivor_count = self.plan, self._commit, self.survivors.sum()
        ranks = range(self.open_rank, plan.rank_count)
        layers = [SELF_MASK_SECRET, *list_layers(plan, commit.withheld_classes, ranks)]
        pair_seeds = np.zeros((self.participants & ~self.survivors).sum() * survivor_count)
        return _MaskRemoval(
            plan.round_id,
            plan.digest,
            commit.masked_sum,
            plan.select_scope_words(commit.scope),
            select_layer_words(plan, layers),
            np.zeros((len(layers), survivor_count)),
            pair_seeds,
            pair_seeds[:0],
        )


class _MaskRemoval(MaskRemoval):
    def compute_totals(self) -> UInt64Array:
        return self.masked_sum
