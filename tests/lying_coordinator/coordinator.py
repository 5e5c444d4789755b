"""A test coordinator that can send any site anything, and that controls c colluding sites.

Every method follows the protocol by default, and its arguments state the deviation. The colluders
have the highest site indices. They sign and confirm whatever the coordinator needs.
"""

import random

import numpy as np
from msgspec.structs import replace

from blindtune.crypto.keys import SIGNATURE_SIZE, TAG_SIZE, compute_digest, compute_mac
from blindtune.protocol import messages, site_round
from blindtune.protocol.bitmaps import encode_bitmap
from blindtune.protocol.plan import add_plan_digests, compute_submission_statement
from blindtune.protocol.round_preparation import RoundPreparation
from blindtune.protocol.sessions import SiteSession, compute_table_digest
from blindtune.protocol.site_round import SiteRound
from blindtune.protocol.trial_table import IDS_PER_ROSTER_VERSION, compute_number_offset
from blindtune.schema.study import MAX_RUNG_COUNT
from tests.lying_coordinator.sites import ObservedSite, create_roster

FIRST_ID = IDS_PER_ROSTER_VERSION
FIRST_EVALUATION = FIRST_ID * MAX_RUNG_COUNT


def create_terms(index, total_noise=0.2, **changes):
    space = {"x": {"type": "float", "low": 0.0, "high": 1.0}}
    terms = messages.StudyTerms(
        index, f"study-{index}", "t", space, True, (0.0, 1.0), (1, 3), (total_noise,) * 2, None
    )
    return replace(terms, **changes)


def create_ids(values=()):
    return np.array(values, np.int64)


def _slice_field(data, index, size):
    return data[index * size : (index + 1) * size]


class LyingCoordinator:
    """Starts with synchronized sites, one study and no trial.

    Attributes:
        escrows: By (round id, table digest), the `Escrow` of each site.
        colluder_rounds: By (round id, table digest), the `SiteRound` of each colluder.
        share_threshold: For each new round id.
    """

    def __init__(self, n=7, k=5, c=2, group_size=1, seed=0, dataset_groups=None, **policy):
        self.roster, self.keys = create_roster(n, k, c, group_size, dataset_groups)
        self.everyone = list(range(n))
        self.share_threshold, self._thresholds = 0, {}
        self.honest, self.colluders = self.everyone[: n - c], self.everyone[n - c :]
        self.sites = {
            index: ObservedSite(self.roster, index, self.keys[index], seed, **policy)
            for index in self.honest
        }
        self._random_bytes = random.Random(seed).randbytes
        self._colluder_sessions = {
            index: SiteSession(self.roster, index, self.keys[index], self._random_bytes)
            for index in self.colluders
        }
        self.log_index, self.trial_limit, self.round_id = 1, FIRST_ID, FIRST_ID
        self.escrows, self.colluder_rounds, self.table_digests = {}, {}, {}
        self.signatures, self.confirmations, self._tables = {}, {}, {}
        terms = create_terms(0, dataset=self.roster.datasets[0].name)
        self.synchronize(update=self.create_update(studies=[terms]))

    def send(self, message, receivers=None):
        """Deliver a message to the honest ones of `receivers`. Return the responses by site."""
        receivers = self.honest if receivers is None else receivers
        return {i: self.sites[i].receive_message(message) for i in receivers if i in self.sites}

    def get_alarms(self):
        return [alarm for site in self.sites.values() for alarm in site.alarms]

    def encode_sites(self, indices):
        return encode_bitmap(np.isin(self.everyone, list(indices)))

    def create_update(self, **changes):
        self.log_index += 1
        entry_hash = compute_digest(b"%d" % self.log_index)
        position = messages.LogPosition(self.log_index, entry_hash, self.roster.version)
        fields = dict.fromkeys(("closed_ids", "opened_ids", "study_indices"), create_ids())
        fields |= {"position": position, "trial_limit": self.trial_limit, "studies": []}
        fields |= {"outcomes": np.zeros(0, np.uint8), "codes": np.zeros(0), "ended_round_ids": []}
        if len(ids := changes.get("opened_ids", ())):
            everyone = self.encode_sites(self.everyone)
            fields["assignments"] = [messages.Assignment(ids, everyone)]
        new_ids = create_ids(ids)[len(ids) - len(changes.get("study_indices", ())) :]
        fields["trial_numbers"] = new_ids // MAX_RUNG_COUNT % FIRST_ID + compute_number_offset(
            self.roster.version
        )
        return messages.Update(**fields | changes)

    def create_trials(self, count=1, study_index=0, **changes):
        """Return an update that starts trials."""
        trial_ids = self.trial_limit + np.arange(count)
        self.trial_limit += count
        return self.create_update(
            opened_ids=trial_ids * MAX_RUNG_COUNT,
            study_indices=np.full(count, study_index),
            codes=np.full(count, 0.5),
            **changes,
        )

    def start_trials(self, count=1, study_index=0, **changes):
        update = self.create_trials(count, study_index, **changes)
        self.send(update)
        return update.opened_ids.tolist()

    def close_evaluation(self, evaluation_id, outcome, opened_ids=(), receivers=None):
        update = self.create_update(
            closed_ids=create_ids([evaluation_id]),
            outcomes=np.array([outcome], np.uint8),
            opened_ids=create_ids(opened_ids),
        )
        self.send(update, receivers)

    def send_lead(self, receivers=None, **changes):
        lead = messages.Lead(1, self.log_index, self.roster.version, self.roster.digest)
        self.send(replace(lead, **changes), receivers)

    def synchronize(self, receivers=None, update=None, **changes):
        """Tell each site what it knows already, unless `update` lists other open evaluations."""
        for index in self.honest if receivers is None else receivers:
            ledger = self.sites[index].core.ledger
            self.send_lead([index])
            sync = messages.Sync(
                update
                or self.create_update(
                    opened_ids=ledger.trials.evaluation_ids, models=ledger.trials.models
                ),
                ledger.position.entry_hash,
                *[create_ids()] * 2,
                sorted({round_id for round_id, _ in self.escrows}),
            )
            self.send(replace(sync, **changes), [index])

    def restart_sites(self, indices):
        for index in indices:
            self.sites[index].restart()
        self.synchronize(indices)

    def get_sessions(self):
        sessions = [site.get_session() for site in self.sites.values()]
        return sessions + [session.session for session in self._colluder_sessions.values()]

    def collect_escrows(self, round_id, sessions=None, receivers=None):
        sessions = sessions or self.get_sessions()
        key = round_id, compute_table_digest(self.roster, sessions)
        self.table_digests[round_id], self._tables[round_id] = key[1], sessions
        escrows = self.escrows.setdefault(key, {})
        threshold = self._thresholds.setdefault(round_id, self.share_threshold)
        request = messages.Open(round_id, sessions, threshold)
        for index, responses in self.send(request, receivers).items():
            escrows |= dict.fromkeys([index] * len(responses), *responses[:1])
        if escrows and key not in self.colluder_rounds:
            self.colluder_rounds[key] = {
                i: SiteRound(
                    self.roster,
                    i,
                    round_id,
                    own.load_table(sessions),
                    self._random_bytes,
                    threshold,
                )
                for i, own in self._colluder_sessions.items()
            }
            escrows |= {i: state.escrow for i, state in self.colluder_rounds[key].items()}
        return escrows

    def _create_shares(self, round_id, escrows, receiver):
        preparation = RoundPreparation(
            self.roster, round_id, b"", None, self._thresholds.get(round_id, 0)
        )
        for sender, escrow in escrows.items():
            preparation.add_escrow(sender, escrow)
        shares = dict(preparation.route_shares())[receiver]
        return messages.Shares(round_id, shares.senders, bytes(shares.ciphertexts))

    def route_shares(self, round_id, escrows, receivers=None):
        for receiver in self.honest if receivers is None else receivers:
            self.send(self._create_shares(round_id, escrows, receiver), [receiver])

    def open_round(self, round_id=None, sessions=None, receivers=None):
        if round_id is None:
            round_id = self.round_id = self.round_id + 1
        self.route_shares(round_id, self.collect_escrows(round_id, sessions, receivers), receivers)
        return round_id

    def create_plan(
        self, round_id, evaluation_ids, cohorts=None, participants=None, viewer=0, **changes
    ):
        """The digest covers the settings and terms that site `viewer` was sent.

        The cohort members among `split_sites` are split members. The others bring their groups.
        """
        cohorts = cohorts or [self.everyone] * len(evaluation_ids)
        members = np.array([np.isin(self.everyone, cohort) for cohort in cohorts])
        is_split = np.isin(self.everyone, changes.pop("split_sites", []))
        dataset = self.roster.get_dataset(changes.get("dataset", self.roster.datasets[0].name))
        membership = np.eye(dataset.group_indices.max() + 1, dtype=bool)[dataset.group_indices]
        plan = messages.Plan(
            round_id=round_id,
            participants=self.encode_sites(participants or self.everyone),
            is_grouped=True,
            slack=len(self.everyone),
            evaluation_ids=create_ids(evaluation_ids),
            cohorts=encode_bitmap((members & ~is_split) @ membership),
            version=messages.PLAN_VERSION,
            dataset=dataset.name,
            share_threshold=self._thresholds.get(round_id, 0),
        )
        if is_split.any():
            ones, bitmaps = np.ones(len(members)), encode_bitmap(members & is_split)
            plan = replace(plan, split_members=bitmaps, split_weights=ones, noise_factors=ones)
        plan = replace(plan, **changes)
        ledger = self.sites[viewer].core.ledger
        rows = ledger.trials.find_open_rows(plan.evaluation_ids)
        table_digest = self.table_digests[round_id]
        return add_plan_digests(plan, table_digest, ledger.trials, rows, ledger.catalog)

    def send_plan(self, plan, receivers=None):
        """Return the sites whose signature of the plan the coordinator has."""
        statement = compute_submission_statement(plan.digest)
        signatures = self.signatures.setdefault(plan.digest, {})
        signatures |= {index: self.keys[index].sign(statement) for index in self.colluders}
        for index, responses in self.send(plan, receivers).items():
            for response in responses:
                if isinstance(response, messages.Submit):
                    signatures[index] = response.signature
        return sorted(signatures)

    def send_late_plan(self, plan, receivers=None):
        """Send the plan with the round's table and shares."""
        round_id = plan.round_id
        escrows = self.escrows[round_id, self.table_digests[round_id]]
        for receiver in self.honest if receivers is None else receivers:
            shares = self._create_shares(round_id, escrows, receiver)
            self.send(self.create_late_plan(plan, self._tables[round_id], shares), [receiver])

    def create_late_plan(self, plan, sessions=None, shares=None):
        """Without `sessions`, it makes a witness of a site that lacks the round's shares."""
        table_digest = self.table_digests.get(plan.round_id, bytes(32))
        return messages.LatePlan(plan, table_digest, sessions, shares)

    def send_commit(self, plan, survivors, receivers=None, is_key_packed=False, **changes):
        """Request both forms of confirmation, and return each `Confirm`."""
        commit = messages.Commit(plan.round_id, plan.digest, self.encode_sites(survivors))
        commit = replace(commit, **changes)
        self.send(replace(commit, is_sealed=True, is_key_packed=is_key_packed), receivers)
        macs = self.confirmations.setdefault((plan.digest, commit.survivors, commit.scope), {})
        for index, responses in self.send(commit, receivers).items():
            for response in responses:
                if isinstance(response, messages.Confirm):
                    macs[index] = response
        statement = site_round.compute_confirmation_statement(commit)
        key = plan.round_id, self.table_digests[plan.round_id]
        for index, state in self.colluder_rounds.get(key, {}).items():
            tags = b"".join(
                compute_mac(state._confirmation_keys[peer][0], statement)
                if peer in state._confirmation_keys
                else bytes(TAG_SIZE)
                for peer in self.everyone
            )
            macs[index] = messages.Confirm(plan.round_id, tags)
        return macs

    def request_reveals(self, plan, confirmations, receivers=None):
        """Send each site its tags from `confirmations`, and every signature of the plan."""
        signatures = self.signatures.get(plan.digest, {})
        witnesses = sorted(index for index, item in confirmations.items() if item.signature)
        confirmers = sorted(confirmations.keys() - witnesses)
        for receiver in self.honest if receivers is None else receivers:
            request = messages.RevealRequest(
                plan.round_id,
                self.encode_sites(confirmers),
                b"".join(
                    _slice_field(confirmations[index].macs, receiver, TAG_SIZE)
                    for index in confirmers
                ),
                self.encode_sites(self.everyone),
                b"".join(signatures.get(index, bytes(SIGNATURE_SIZE)) for index in self.everyone),
                self.encode_sites(witnesses),
                b"".join(confirmations[index].signature for index in witnesses),
            )
            self.send(request, [receiver])

    def request_seeds(self, plan, receivers=None):
        """Claim that every escrow is invalid."""
        self.send(messages.SeedRequest(plan.round_id, self.encode_sites(self.everyone)), receivers)

    def finish_round(self, plan, survivors, receivers=None):
        self.request_reveals(plan, self.send_commit(plan, survivors, receivers), receivers)

    def submit_round(self, evaluation_ids, receivers=None, **changes):
        """Open a round and collect its submissions. Return its plan."""
        plan = self.create_plan(self.open_round(), evaluation_ids, **changes)
        self.send_plan(plan, receivers)
        return plan

    def run_round(self, evaluation_ids, survivors=None, **changes):
        plan = self.submit_round(evaluation_ids, **changes)
        self.finish_round(plan, survivors or sorted(self.signatures[plan.digest]))
        return plan
