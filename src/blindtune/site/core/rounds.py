"""A site's rounds in flight, and the rules across rounds that carry P1. No I/O."""

from collections.abc import Callable, Iterable

import numpy as np

from blindtune.crypto.fixed_point import SCALE, encode_scores
from blindtune.crypto.keys import IdentityKey
from blindtune.privacy.fallback import compute_fallback_offsets
from blindtune.privacy.noise import NoiseSource
from blindtune.protocol import messages
from blindtune.protocol.plan import PlanCohorts, compute_plan_digest, has_valid_digests
from blindtune.protocol.plan_values import PlanValues, compute_exposures
from blindtune.protocol.roster import Roster
from blindtune.protocol.sessions import SessionTable, SiteSession
from blindtune.protocol.site_round import RuleViolationError, SiteRound
from blindtune.protocol.trial_table import (
    IDS_PER_ROSTER_VERSION,
    find_sorted,
    group_indices_by_value,
    is_strictly_increasing,
)
from blindtune.schema.arrays import FloatArray, IntArray
from blindtune.site.core.assignments import Assignments
from blindtune.site.core.budgets import SiteBudgets
from blindtune.site.core.round_history import RoundHistory
from blindtune.site.ledger.entries import LedgerEntry, PlanAccepted, RoundConfirmed
from blindtune.site.ledger.state import CONFIRMATION, LedgerState

MAX_ROUNDS_IN_FLIGHT = 512


def _check_evaluation_order(plan: messages.Plan) -> None:
    if not 0 < len(plan.evaluation_ids) <= messages.MAX_PLAN_EVALUATIONS:
        raise RuleViolationError(f"the plan has {len(plan.evaluation_ids)} evaluations")
    if not is_strictly_increasing(plan.evaluation_ids):
        raise RuleViolationError("the plan's evaluations are repeated or out of order")


class SiteRounds:
    """Answers round requests. Secrets stay in memory, so a restart drops the rounds in flight."""

    def __init__(
        self,
        roster: Roster,
        site_index: int,
        identity_key: IdentityKey,
        budgets: SiteBudgets | int,
        ledger: LedgerState,
        assignments: Assignments,
        persist: Callable[[LedgerEntry], None],
        random_bytes: Callable[[int], bytes],
        noise_source: NoiseSource,
    ) -> None:
        self._roster = roster
        self._site_index = site_index
        self._identity_key = identity_key
        if isinstance(budgets, int):
            budgets = SiteBudgets(roster, site_index, assignments._rules, ledger, persist)
        self._budgets = budgets
        self._ledger = ledger
        self._assignments = assignments
        self._persist = persist
        self._random_bytes = random_bytes
        self._noise_source = noise_source
        self.session = SiteSession(roster, site_index, identity_key, random_bytes)
        self._table: SessionTable | None = None
        self._rounds: dict[int, SiteRound] = {}
        self._superseded_round_ids: set[int] = set()
        self._history = RoundHistory(ledger.highest_plan_round_id)

    def end_rounds(self, round_ids: Iterable[int]) -> None:
        """Erase the secrets and shares of rounds that have ended."""
        for round_id in round_ids:
            self._rounds.pop(round_id, None)
            self._superseded_round_ids.discard(round_id)

    def retain_rounds(self, round_ids: Iterable[int]) -> None:
        """End all rounds but `round_ids`."""
        self.end_rounds(self._rounds.keys() - set(round_ids))

    def open_round(self, request: messages.Open) -> messages.Escrow:
        """Escrow once per round id."""
        if request.sessions is not None:
            self._table = self.session.load_table(request.sessions)
        if self._table is None:
            raise RuleViolationError("a round opened before any session table")
        if site_round := self._rounds.get(request.round_id):
            if site_round.table.digest != self._table.digest:
                raise RuleViolationError("a round id was reused with another session table")
            return site_round.escrow
        if request.round_id <= self._history.highest_round_id:
            raise RuleViolationError(f"the round id is not above {self._history.highest_round_id}")
        return self._create_round(request.round_id, self._table).escrow

    def _create_round(self, round_id: int, table: SessionTable) -> SiteRound:
        if round_id // IDS_PER_ROSTER_VERSION != self._roster.version:
            raise RuleViolationError("the request has a round id of another roster version")
        if len(self._rounds) >= MAX_ROUNDS_IN_FLIGHT:
            raise RuleViolationError(f"more than {MAX_ROUNDS_IN_FLIGHT} rounds are in flight")
        self._history.record_opening(round_id)
        site_round = self._rounds[round_id] = SiteRound(
            self._roster, self._site_index, round_id, table, self._random_bytes
        )
        return site_round

    def answer_request(self, request: messages.RoundRequest) -> list[messages.RoundResponse]:
        """Return the responses. There are none for a round or a plan that the site never got."""
        if isinstance(request, messages.LatePlan):
            self._join_committed_round(request)
            return []
        site_round = self._rounds.get(request.round_id)
        if site_round is None:
            return []
        responses: list[messages.RoundResponse | None] = []
        if isinstance(request, messages.Shares):
            responses = [site_round.store_shares(request)]
        elif isinstance(request, messages.Plan):
            self._accept_plan(site_round, request)
            responses = [site_round.submission]
        elif isinstance(request, messages.Commit):
            if site_round.plan is not None:
                self._confirm_round(site_round, site_round.plan, request)
                responses = (
                    [site_round.seal_shares()]
                    if request.is_sealed
                    else [site_round.confirm_survivors(), site_round.reveal]
                )
        elif isinstance(request, messages.RevealRequest):
            responses = [site_round.reveal_shares(request)]
        else:
            responses = [site_round.reveal_seeds(request)]
        return [response for response in responses if response is not None]

    def _accept_plan(self, site_round: SiteRound, plan: messages.Plan) -> None:
        if site_round.plan is not None:
            if site_round.plan.digest != plan.digest:
                raise RuleViolationError("the round has another plan already")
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
        is_member = cohorts.select_evaluations(self._site_index)
        member_ids = plan.evaluation_ids[is_member]
        unserved_ids = member_ids[~self._assignments.select_servable(member_ids)]
        if plan.split_members and not len(unserved_ids):
            is_split = cohorts.split_members[:, self._site_index]
            charges = compute_exposures(plan, values.total_noise)[is_split]
            unserved_ids = self._budgets.charge_exposure(plan.dataset, rows[is_split], charges)
        will_submit = not len(unserved_ids)
        self._persist(
            PlanAccepted(plan.round_id, plan.digest, plan.is_grouped, member_ids, will_submit)
        )
        if will_submit:
            self._supersede_earlier_rounds(plan.round_id, member_ids)
            self._history.record_contribution(plan.round_id, member_ids)
            contribution = self._compute_contribution(plan, rows, values)
            site_round.submit_values(contribution, self._identity_key)
        else:
            site_round.submission = messages.Abstain(plan.round_id, unserved_ids)

    def _find_planned_rows(self, site_round: SiteRound, plan: messages.Plan) -> IntArray:
        """Check that the plan describes open evaluations as this site trained and charged them."""
        trials, catalog = self._ledger.trials, self._ledger.catalog
        _check_evaluation_order(plan)
        rows = trials.find_rows(plan.evaluation_ids)
        if (rows < 0).any():
            raise RuleViolationError("the plan has an evaluation that is not open")
        if not has_valid_digests(plan, site_round.table.digest, trials, rows, catalog):
            raise RuleViolationError(
                "the plan digest does not match this site's session table, settings or study terms"
            )
        extra_rows = rows[np.flatnonzero(plan.extra_value_counts[: len(rows)])]
        if not self._ledger.select_flag(extra_rows, CONFIRMATION).all():
            raise RuleViolationError("the plan has reported metrics outside a confirmation")
        return rows

    def _join_committed_round(self, request: messages.LatePlan) -> None:
        """Prepare to confirm a round without submitting. A site that lacks its shares stays out."""
        round_id = request.round_id
        if not self._history.covers_round(round_id):
            return
        site_round = self._rounds.get(round_id)
        if site_round is None:
            if request.sessions is None or self._history.has_opened(round_id):
                return
            site_round = self._create_round(round_id, self.session.load_table(request.sessions))
        if site_round.plan is not None:
            self._accept_plan(site_round, request.plan)
            return
        if request.shares is not None:
            site_round.store_shares(request.shares)
        if site_round.holds_all_shares(request.plan):
            self._accept_late_plan(site_round, request.plan)

    def _accept_late_plan(self, site_round: SiteRound, plan: messages.Plan) -> None:
        """The site adds no score, so it needs no settings, and evaluations may have closed."""
        _check_evaluation_order(plan)
        if plan.digest != compute_plan_digest(plan, site_round.table.digest):
            raise RuleViolationError("the late plan's digest does not match its content")
        if not self._ledger.select_assigned(plan.evaluation_ids).all():
            raise RuleViolationError("the late plan has an evaluation that this site cannot lock")
        if self._history.has_later_contribution(plan.round_id, plan.evaluation_ids):
            raise RuleViolationError("this site contributed to the late plan's evaluations since")
        cohorts = PlanCohorts(plan, self._roster)
        site_round.accept_plan(plan, cohorts, is_late=True)
        member_ids = plan.evaluation_ids[cohorts.select_evaluations(self._site_index)]
        self._persist(PlanAccepted(plan.round_id, plan.digest, plan.is_grouped, member_ids, False))

    def _supersede_earlier_rounds(self, round_id: int, contributed_ids: IntArray) -> None:
        """Never confirm a round with a lower id that has one of `contributed_ids`."""
        self._superseded_round_ids.update(
            earlier.round_id
            for earlier in self._rounds.values()
            if earlier.round_id < round_id
            and earlier.plan is not None
            and earlier.commit is None
            and (find_sorted(earlier.plan.evaluation_ids, contributed_ids) >= 0).any()
        )

    def _compute_contribution(
        self, plan: messages.Plan, rows: IntArray, values: PlanValues
    ) -> IntArray:
        """Return weighted score plus noise for the values whose cohort has this site, else 0."""
        weights = values.compute_weights(slice(self._site_index, self._site_index + 1))[:, 0]
        catalog, studies = self._ledger.catalog, self._ledger.trials.study_indices[rows]
        if plan.version == 1:
            caps = catalog.record_caps[studies]
            count = self._budgets._datasets[plan.dataset].budget.validation_records
            weights = (
                values._cohorts.select_evaluations(self._site_index)
                * np.minimum(count, caps)
                / caps
            )
        indices = np.flatnonzero(weights)
        scores = self._collect_scores(plan, rows)[indices]
        lows, highs = values.lows[indices], values.highs[indices]
        encoded = encode_scores(scores, lows, highs, values.maximizes[indices], weights[indices])
        if not plan.is_grouped:
            for study_index, part in group_indices_by_value(studies[indices]):
                encoded[part] += compute_fallback_offsets(
                    self._identity_key.private_bytes_raw(),
                    catalog.terms[study_index].trainer,
                    encoded[part],
                    ~np.isfinite(scores[part]),
                    weights[indices[part[0]]],
                    SCALE,
                )
        contribution = np.zeros(len(weights), np.int64)
        contribution[indices] = encoded + self._noise_source(values.sigmas[indices])
        return contribution

    def _collect_scores(self, plan: messages.Plan, rows: IntArray) -> FloatArray:
        """Return one score per value. Missing reported scores count as diverged."""
        parts = [self._ledger.trials["score"][rows]]
        for position in np.flatnonzero(plan.extra_value_counts).tolist():
            count = int(plan.extra_value_counts[position])
            stored = self._ledger.reported_scores.get(int(plan.evaluation_ids[position]), [])
            parts.append(np.array(stored) if len(stored) == count else np.full(count, np.nan))
        return np.concatenate(parts)

    def _confirm_round(
        self, site_round: SiteRound, plan: messages.Plan, commit: messages.Commit
    ) -> None:
        if earlier := site_round.commit:
            if (earlier.plan_digest, earlier.survivors) != (commit.plan_digest, commit.survivors):
                raise RuleViolationError("the round has other confirmed survivors already")
            return
        if commit.round_id in self._superseded_round_ids:
            raise RuleViolationError("this site contributed to its evaluations in a later round")
        site_round.accept_commit(commit)
        self._persist(RoundConfirmed(commit.round_id, commit.survivors, plan.evaluation_ids))
