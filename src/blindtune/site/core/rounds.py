"""A site's rounds in flight, and the rules across rounds that carry P1. No I/O."""

from collections.abc import Callable, Iterable

import msgspec
import numpy as np

from blindtune.crypto.checksums import VectorChecksum
from blindtune.crypto.fixed_point import encode_scores
from blindtune.crypto.keys import IdentityKey
from blindtune.privacy.noise import NoiseSource
from blindtune.protocol import messages
from blindtune.protocol.bitmaps import decode_bitmap
from blindtune.protocol.plan import PlanCohorts, compute_plan_digest, has_valid_digests
from blindtune.protocol.plan_values import PlanValues, compute_exposures
from blindtune.protocol.roster import Roster, compute_roster_digest
from blindtune.protocol.sessions import SessionTable, SiteSession
from blindtune.protocol.share_holder import RuleViolationError, ShareHolder, restore_share_holder
from blindtune.protocol.site_round import SiteRound
from blindtune.protocol.total_checks import is_in_range
from blindtune.protocol.trial_table import (
    IDS_PER_ROSTER_VERSION,
    find_sorted,
    is_strictly_increasing,
)
from blindtune.protocol.witness import Witness
from blindtune.schema.arrays import FloatArray, IntArray, UInt64Array
from blindtune.site.core.assignments import Assignments
from blindtune.site.core.budgets import SiteBudgets
from blindtune.site.core.fail_stop import forbid_refusals
from blindtune.site.core.round_history import RoundHistory
from blindtune.site.ledger.entries import (
    LedgerEntry,
    PlanAccepted,
    RoundConfirmed,
    RoundSecretsStored,
    RoundsEnded,
)
from blindtune.site.ledger.state import LedgerState

MAX_ROUNDS_IN_FLIGHT = 512


def _check_plan_form(plan: messages.Plan, min_version: int = messages.PLAN_VERSION) -> None:
    if plan.version < min_version or not plan.is_grouped:
        raise RuleViolationError(
            f"the plan has the form of version {plan.version if plan.is_grouped else 1}"
        )
    if not 0 < len(plan.evaluation_ids) <= messages.MAX_PLAN_EVALUATIONS:
        raise RuleViolationError(f"the plan has {len(plan.evaluation_ids)} evaluations")
    if not is_strictly_increasing(plan.evaluation_ids):
        raise RuleViolationError("the plan's evaluations are repeated or out of order")


class OldRoundIdError(RuleViolationError):
    """An `Open` has a round id below one that the site has accepted."""


class SiteRounds:
    """Answers round requests. In a round of an earlier session, it only confirms and reveals."""

    def __init__(
        self,
        roster: Roster,
        site_index: int,
        identity_key: IdentityKey,
        session: SiteSession,
        budgets: SiteBudgets,
        ledger: LedgerState,
        assignments: Assignments,
        persist: Callable[[LedgerEntry], None],
        random_bytes: Callable[[int], bytes],
        noise_source: NoiseSource,
    ) -> None:
        self._roster = roster
        self._site_index = site_index
        self._identity_key = identity_key
        self._budgets = budgets
        self._ledger = ledger
        self._assignments = assignments
        self._persist = persist
        self._random_bytes = random_bytes
        self._noise_source = noise_source
        self.session = session
        # By rank, on the site's clock. They also apply to a repetition before the next clock bound.
        self.share_deadlines: dict[int, list[float]] = {}
        self._table: SessionTable | None = None
        self._history = RoundHistory(ledger.highest_plan_round_id)
        self._rounds: dict[int, ShareHolder] = {
            round_id: restore_share_holder(roster, site_index, round_id, secrets)
            for round_id, secrets in sorted(ledger.rounds.secrets.items())
            if round_id // IDS_PER_ROSTER_VERSION == roster.version
        }
        for round_id in filter(self._history.covers_round, self._rounds):
            self._history.record_opening(round_id)

    @property
    def table_digest(self) -> bytes | None:
        return self._table.digest if self._table else None

    def restore_former_rounds(self, signed_fields: bytes) -> "SiteRounds | None":
        """Return the stored rounds under an earlier roster, if the ledger has no later one yet."""
        digest, ledger = compute_roster_digest(signed_fields), self._ledger
        if not any(secrets.endswith(digest) for secrets in ledger.rounds.secrets.values()):
            return None
        roster = msgspec.json.decode(signed_fields, type=Roster)
        if roster.version >= self._roster.version:
            raise RuleViolationError(
                f"former_roster has version {roster.version}, which is not below this site's"
            )
        if roster.version != ledger.position.roster_version:
            return None
        return SiteRounds(
            roster,
            self._site_index,
            self._identity_key,
            self.session,
            self._budgets,
            ledger,
            self._assignments,
            self._persist,
            self._random_bytes,
            self._noise_source,
        )

    def can_finish_unsynchronized(self, request: messages.RoundRequest) -> bool:
        """Return whether `request` only helps to finish a stored round, and needs no `Sync`."""
        if isinstance(request, messages.LatePlan):
            is_known = self._ledger.select_assigned(request.plan.evaluation_ids).all()
            return request.round_id in self._rounds and bool(is_known)
        return isinstance(request, messages.Commit | messages.RevealRequest | messages.SeedRequest)

    def is_next_request(self, request: messages.CoordinatorMessage) -> bool:
        """Return whether `request` is a new plan or commit that the site could accept now."""
        if not isinstance(request, messages.Plan | messages.Commit):
            return False
        if not isinstance(held := self._rounds.get(request.round_id), SiteRound):
            return False
        if isinstance(request, messages.Commit):
            return held.plan is not None and held.commit is None
        # Plans are accepted in the order of their ids, so none may pass a round that can get one.
        later_ids = (key for key in self._rounds if key > self._ledger.highest_plan_round_id)
        is_open = self._ledger.trials.find_rows(request.evaluation_ids) >= 0
        return min(later_ids, default=None) == request.round_id and bool(is_open.all())

    def list_held_round_ids(self) -> list[int]:
        """Return the rounds that the site can help to finish."""
        stored = self._ledger.rounds
        return [
            round_id
            for round_id in sorted(self._rounds.keys() & stored.secrets.keys())
            if round_id in stored.planned or self._knows_later_contributions(round_id)
        ]

    def _knows_later_contributions(self, round_id: int) -> bool:
        """The ledger has them for rounds that were open here, and the history for missed ones."""
        is_skipped = round_id in self._ledger.rounds.skipped and round_id in self._rounds
        return is_skipped or self._history.covers_round(round_id)

    def find_commit(self, round_id: int) -> messages.Commit | None:
        """Return the latest `Commit` of the round that this process has accepted."""
        return self._rounds[round_id].commit if round_id in self._rounds else None

    def end_rounds(self, round_ids: Iterable[int]) -> None:
        """Erase the secrets and shares of rounds that have ended."""
        for round_id in round_ids:
            self._rounds.pop(round_id, None)
            self.share_deadlines.pop(round_id, None)

    def retain_rounds(self, round_ids: Iterable[int]) -> None:
        """End all rounds but `round_ids`."""
        active_ids, stored = set(round_ids), self._ledger.rounds
        self.end_rounds(self._rounds.keys() - active_ids)
        if ended_ids := {*stored.secrets, *stored.planned, *stored.skipped} - active_ids:
            self._persist(RoundsEnded(sorted(ended_ids)))

    def is_for_earlier_session(self, request: messages.Open | messages.RoundRequest) -> bool:
        """Until it has read `Hello`, a new leader opens rounds with the sessions of its log."""
        if not isinstance(request, messages.Open):
            return False
        if request.sessions is None:
            return self._table is None
        return self.session.session not in request.sessions

    def open_round(self, request: messages.Open) -> messages.Escrow:
        """Escrow once per round id. A repeated request does not change the current table."""
        sessions = request.sessions
        table = self._table if sessions is None else self.session.load_table(sessions)
        if table is None:
            raise RuleViolationError("a round opened before any session table")
        if site_round := self._rounds.get(request.round_id):
            if not isinstance(site_round, SiteRound) or site_round.table_digest != table.digest:
                raise RuleViolationError("a round id was reused with another session table")
            return site_round.escrow
        if request.round_id <= self._history.highest_round_id:
            raise OldRoundIdError(f"the round id is not above {self._history.highest_round_id}")
        self._table = table
        return self._create_round(request.round_id, table, request.share_threshold).escrow

    def _record_opening(self, round_id: int) -> None:
        if round_id // IDS_PER_ROSTER_VERSION != self._roster.version:
            raise RuleViolationError("the request has a round id of another roster version")
        if len(self._rounds) >= MAX_ROUNDS_IN_FLIGHT:
            raise RuleViolationError(f"more than {MAX_ROUNDS_IN_FLIGHT} rounds are in flight")
        self._history.record_opening(round_id)

    def _create_round(self, round_id: int, table: SessionTable, share_threshold: int) -> SiteRound:
        self._record_opening(round_id)
        site_round = self._rounds[round_id] = SiteRound(
            self._roster, self._site_index, round_id, table, self._random_bytes, share_threshold
        )
        return site_round

    def answer_request(
        self, request: messages.RoundRequest, open_rank: int = 0
    ) -> list[messages.RoundResponse]:
        """Return the responses. There are none for a round or a plan that the site never got.

        They have no shares of the deadline ranks below `open_rank`.
        """
        if isinstance(request, messages.LatePlan):
            self._join_committed_round(request)
            return []
        held = self._rounds.get(request.round_id)
        if held is None or (held.plan is None and not isinstance(held, SiteRound)):
            return []
        responses: list[messages.RoundResponse | None] = []
        match request:
            case messages.Shares() if isinstance(held, SiteRound):
                responses = [self._store_shares(held, request)]
            case messages.Plan() if isinstance(held, SiteRound):
                self._accept_plan(held, request)
                responses = [held.submission]
            case messages.RepeatResponses() if isinstance(held, SiteRound) and not held.commit:
                responses = held.list_repeated_responses()
            case messages.Commit() if held.plan and not self._may_be_rolled_back(held, request):
                self._confirm_round(held, held.plan, request)
                responses = (
                    [held.seal_shares(open_rank)]
                    if request.is_sealed and isinstance(held, SiteRound)
                    else [held.confirm_survivors(), held.repeat_reveal(open_rank)]
                )
            case messages.RevealRequest():
                responses = [held.reveal_shares(request, open_rank)]
            case messages.SeedRequest():
                responses = [held.reveal_seeds(request, open_rank)]
        return [response for response in responses if response is not None]

    def _may_be_rolled_back(self, held: ShareHolder, commit: messages.Commit) -> bool:
        """An old disk can lack the site's submission. The site then stays out, with no alarm."""
        if isinstance(held, SiteRound | Witness) or held.has_submitted:
            return False
        return bool(decode_bitmap(commit.survivors, self._roster.site_count)[self._site_index])

    def _store_shares(self, site_round: SiteRound, shares: messages.Shares) -> messages.Acknowledge:
        is_stored = site_round.acknowledgement is not None
        acknowledgement = site_round.store_shares(shares)
        if not is_stored:
            self._persist(RoundSecretsStored(site_round.round_id, site_round.encode_secrets()))
        return acknowledgement

    def _has_accepted(self, plan: messages.Plan) -> bool:
        planned = self._ledger.rounds.planned.get(plan.round_id)
        if planned and planned.plan_digest != plan.digest:
            raise RuleViolationError("the round has another plan already")
        return planned is not None

    def _record_plan(
        self,
        plan: messages.Plan,
        member_ids: IntArray,
        has_submitted: bool,
        superseded_ids: IntArray = messages.NO_IDS,
    ) -> None:
        lowest_id = self._ledger.highest_plan_round_id
        self._persist(
            PlanAccepted(
                plan.round_id,
                plan.digest,
                plan.is_grouped,
                member_ids,
                has_submitted,
                plan.evaluation_ids,
                [round_id for round_id in self._rounds if lowest_id < round_id < plan.round_id],
                superseded_ids,
            )
        )

    def _accept_plan(self, site_round: SiteRound, plan: messages.Plan) -> None:
        if self._has_accepted(plan):
            return
        if plan.round_id <= self._ledger.highest_plan_round_id:
            raise RuleViolationError(
                f"the plan follows that of round {self._ledger.highest_plan_round_id}"
            )
        rows = self._find_planned_rows(site_round, plan)
        cohorts = PlanCohorts(plan, self._roster)
        study_indices = self._ledger.trials.study_indices[rows]
        values = PlanValues(plan, cohorts, self._ledger.catalog, study_indices)
        site_round.accept_plan(plan, cohorts)
        with forbid_refusals():
            self._submit_or_abstain(site_round, plan, rows, cohorts, values)

    def _submit_or_abstain(
        self,
        site_round: SiteRound,
        plan: messages.Plan,
        rows: IntArray,
        cohorts: PlanCohorts,
        values: PlanValues,
    ) -> None:
        study_indices = self._ledger.trials.study_indices[rows]
        is_member = cohorts.select_evaluations(self._site_index)
        member_ids = plan.evaluation_ids[is_member]
        is_overweighted = self._budgets.select_overweighted(plan, study_indices[is_member])
        unserved_ids = member_ids[is_overweighted | ~self._assignments.select_servable(member_ids)]
        if len(unserved_ids) < len(member_ids) and self._budgets.is_overspent(plan.dataset):
            unserved_ids = member_ids
        if not len(unserved_ids):
            unserved_ids = self._charge_exposure(plan, rows, cohorts, values)
        if len(unserved_ids):
            site_round.submission = messages.Abstain(plan.round_id, unserved_ids)
        elif (contribution := self._compute_contribution(plan, rows, values)) is None:
            site_round.report_fault()
        else:
            site_round.submit_values(contribution, self._identity_key)
        self._record_plan(plan, member_ids, site_round.has_submitted)
        if site_round.has_submitted:
            self._history.record_contribution(plan.round_id, member_ids)

    def _charge_exposure(
        self, plan: messages.Plan, rows: IntArray, cohorts: PlanCohorts, values: PlanValues
    ) -> IntArray:
        """Pay as a split member, and for untrusted models. Return the ids that are too costly."""
        index, charges = self._site_index, np.zeros(len(rows))
        if plan.split_members:
            charges = compute_exposures(plan, values.total_noise) * cohorts.split_members[:, index]
        if (is_untrusted := self._budgets.select_untrusted(rows)).any():
            untrusted_charges = values.compute_untrusted_exposures(slice(index, index + 1))[:, 0]
            charges = np.where(is_untrusted, untrusted_charges, charges)
        return self._budgets.charge_exposure(plan.dataset, rows[charges > 0], charges[charges > 0])

    def _find_planned_rows(self, site_round: SiteRound, plan: messages.Plan) -> IntArray:
        """Check that the plan describes open evaluations as this site trained and charged them."""
        trials, catalog = self._ledger.trials, self._ledger.catalog
        _check_plan_form(plan)
        rows = trials.find_rows(plan.evaluation_ids)
        if (rows < 0).any():
            raise RuleViolationError("the plan has an evaluation that is not open")
        if not has_valid_digests(plan, site_round.table.digest, trials, rows, catalog):
            raise RuleViolationError(
                "the plan digest does not match this site's session table, settings or study terms"
            )
        counts = plan.extra_value_counts[: len(rows)]
        tracked_counts = catalog.tracked_metric_counts[trials.study_indices[rows[: len(counts)]]]
        if not trials.is_confirmation[rows[np.flatnonzero(counts > tracked_counts)]].all():
            raise RuleViolationError("the plan has reported metrics outside a confirmation")
        return rows

    def _join_committed_round(self, request: messages.LatePlan) -> None:
        """Prepare to confirm a round without submitting. A site without its shares is a witness."""
        round_id, plan = request.round_id, request.plan
        held = self._rounds.get(round_id)
        if self._has_accepted(plan):
            is_current = round_id // IDS_PER_ROSTER_VERSION == self._roster.version
            if is_current and (held is None or held.plan is None):
                held = self._select_confirmer(held, request)
                self._load_late_plan(held, plan)
                held.has_submitted = self._ledger.rounds.planned[round_id].has_submitted
            return
        if not self._knows_later_contributions(round_id):
            return
        if held is None:
            if self._history.has_opened(round_id):
                return
            if request.sessions is None:
                self._record_opening(round_id)
            else:
                table = self.session.load_table(request.sessions)
                held = self._create_round(round_id, table, plan.share_threshold)
        if request.shares is not None and isinstance(held, SiteRound):
            self._store_shares(held, request.shares)
        self._accept_late_plan(self._select_confirmer(held, request), plan)

    def _select_confirmer(self, held: ShareHolder | None, late: messages.LatePlan) -> ShareHolder:
        if held is not None and (held.plan is not None or held.holds_all_shares(late.plan)):
            return held
        key = self._identity_key
        return Witness(self._roster, self._site_index, late.round_id, late.table_digest, key)

    def _accept_late_plan(self, held: ShareHolder, plan: messages.Plan) -> None:
        """The site adds no score, so it needs no settings, and evaluations may have closed."""
        _check_plan_form(plan, min_version=2)  # It may have been committed before an upgrade.
        if not self._ledger.select_assigned(plan.evaluation_ids).all():
            raise RuleViolationError("the late plan has an evaluation that this site cannot lock")
        stored_ids = self._ledger.rounds.skipped.get(plan.round_id, messages.NO_IDS)
        later_ids = np.append(stored_ids, self._history.list_later_contributions(plan.round_id))
        superseded_ids = np.intersect1d(plan.evaluation_ids, later_ids)
        is_member = self._load_late_plan(held, plan).select_evaluations(self._site_index)
        self._record_plan(plan, plan.evaluation_ids[is_member], False, superseded_ids)

    def _load_late_plan(self, held: ShareHolder, plan: messages.Plan) -> PlanCohorts:
        if plan.digest != compute_plan_digest(plan, held.table_digest):
            raise RuleViolationError("the late plan's digest does not match its content")
        cohorts = PlanCohorts(plan, self._roster)
        held.accept_plan(plan, cohorts, is_late=True)
        # A witness replaces the round's state, so that no shares arrive after it has signed.
        self._rounds[plan.round_id] = held
        return cohorts

    def _compute_contribution(
        self, plan: messages.Plan, rows: IntArray, values: PlanValues
    ) -> UInt64Array | None:
        """Return weighted score plus noise for the values whose cohort has this site, else 0.

        Return None if a value is out of range, which is a fault of this site.
        """
        weights = values.compute_weights(slice(self._site_index, self._site_index + 1))[:, 0]
        indices = np.flatnonzero(weights)
        scores = self._collect_scores(plan, rows)[indices]
        lows, highs = values.lows[indices], values.highs[indices]
        encoded = encode_scores(scores, lows, highs, values.maximizes[indices], weights[indices])
        contribution = np.zeros(len(weights), np.int64)
        contribution[indices] = encoded + self._noise_source(values.sigmas[indices])
        vector = VectorChecksum(plan.digest, plan.get_word_cells()).append_checksum(contribution)
        return vector if is_in_range(contribution, weights, values.sigmas) else None

    def _collect_scores(self, plan: messages.Plan, rows: IntArray) -> FloatArray:
        """Return one score per value. Missing reported scores count as diverged."""
        parts = [self._ledger.trials.score[rows]]
        for position in np.flatnonzero(plan.extra_value_counts).tolist():
            count = int(plan.extra_value_counts[position])
            stored = self._ledger.reported_scores.get(int(plan.evaluation_ids[position]), [])
            parts.append(np.array(stored) if len(stored) == count else np.full(count, np.nan))
        return np.concatenate(parts)

    def _confirm_round(
        self, held: ShareHolder, plan: messages.Plan, commit: messages.Commit
    ) -> None:
        planned = self._ledger.rounds.planned[commit.round_id]
        if planned.survivors not in (None, commit.survivors):
            raise RuleViolationError("the round has other confirmed survivors already")
        if planned.scope not in (None, commit.scope):
            raise RuleViolationError("the round has another confirmed scope already")
        scope_ids = plan.evaluation_ids[plan.select_scope(commit.scope)]
        if (find_sorted(scope_ids, planned.superseded_ids) >= 0).any():
            raise RuleViolationError("this site contributed to its evaluations in a later round")
        held.accept_commit(commit)
        if planned.survivors is None:
            self._persist(
                RoundConfirmed(commit.round_id, commit.survivors, scope_ids, commit.scope)
            )
