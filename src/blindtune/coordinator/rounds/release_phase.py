"""The last phase of a round, which removes its masks and checks its totals."""

import numpy as np

from blindtune.coordinator.rounds.context import RoundContext
from blindtune.coordinator.rounds.phase_handler import PhaseHandler, RoundData
from blindtune.coordinator.rounds.phases import RoundEvent
from blindtune.coordinator.state.release import restrict_plan
from blindtune.protocol import records
from blindtune.protocol.plan import PlanCohorts
from blindtune.protocol.plan_values import PlanValues
from blindtune.protocol.site_faults import SiteFault
from blindtune.protocol.total_checks import extract_totals, is_in_range
from blindtune.protocol.trial_table import find_sorted
from blindtune.schema.arrays import IntArray, UInt64Array

# A `MaskRemoval` of a higher cost, about 40 ms, would stall the leader, so a worker computes it.
_MAX_INLINE_REMOVAL_COST = 30_000_000


class MaskRemovalPhase(PhaseHandler):
    """Waits for the totals, and logs the release. One failed check withholds all of them."""

    def __init__(self, context: RoundContext, data: RoundData, now: float) -> None:
        super().__init__(context, data, now)
        if data.mask_removal.estimate_cost() <= _MAX_INLINE_REMOVAL_COST:
            data.totals = data.mask_removal.compute_totals()
        else:
            context.outbox.effects.mask_removals.append(data.mask_removal)

    def advance_phase(self, now: float) -> RoundEvent | None:
        context, data = self._context, self._data
        # Sites repeat the shares of an earlier term, so fewer than K sites can yield totals.
        if data.totals is None or context.state.awaits_time_confirmation:
            return None
        evaluations = context.state.evaluations
        ids = evaluations.evaluation_ids[evaluations.round_id == data.round_id]
        is_open = find_sorted(ids, data.plan.evaluation_ids) >= 0
        if (totals := extract_totals(data.plan, data.totals)) is None:
            self._locate_wrong_masks()
        elif self._are_in_range(ids, totals := totals[data.plan.select_values(is_open)]):
            outcomes = context.state.get_release_outcomes(ids)
            release = records.RoundReleased(data.round_id, ids, totals, outcomes)
            context.outbox.log_event(release, now)
            return RoundEvent.COMPLETED
        context.outbox.log_event(records.TotalsRejected(data.round_id), now)
        return RoundEvent.FAILED

    def _are_in_range(self, evaluation_ids: IntArray, totals: UInt64Array) -> bool:
        state, survivors = self._context.state, self._data.exchange.unmasking.survivors
        plan = restrict_plan(self._data.plan, evaluation_ids)
        if plan.version == 1:  # Its sites added secret offsets, and chose their own weights.
            return True
        cohorts, evaluations = PlanCohorts(plan, state.roster), state.evaluations
        study_indices = evaluations.study_indices[evaluations.find_rows(evaluation_ids)]
        values = PlanValues(plan, cohorts, state.catalog, study_indices)
        # No weight exceeds 1.
        counts = cohorts.count_members(survivors)[values.positions].astype(np.float64)
        return is_in_range(totals.view(np.int64), counts, values.sigmas * np.sqrt(counts))

    def _locate_wrong_masks(self) -> None:
        """The submissions agreed, so some recovered seed is not that of the mask in the sum."""
        context, data = self._context, self._data
        if data.syndromes:
            survivors = data.exchange.unmasking.survivors
            pairs = data.syndromes.find_wrong_masks(survivors, data.mask_removal)
            site_indices = [survivor for survivor, owner in pairs if survivor == owner]
            context.record_faults(data.round_id, site_indices, SiteFault.WRONG_SELF_MASK)
            disputes = [(survivor, owner) for survivor, owner in pairs if survivor != owner]
            context.record_disputes(data.round_id, disputes, is_about_masks=True)
