"""P4: a site that declines is excused, so each decline needs the cause that it names."""

import numpy as np

from blindtune.protocol.messages import DeclineReason
from blindtune.simulation.checker.availability import SiteActivity
from blindtune.simulation.checker.decisions import DecisionTable
from blindtune.simulation.checker.evidence import describe_evaluations
from blindtune.simulation.checker.spending import SiteSpending


def check_declines(
    decisions: DecisionTable, site_index: int, activity: SiteActivity, spending: SiteSpending
) -> list[str]:
    """Return one violation per reason that the site has given without cause."""
    rows, times, reasons = activity.list_declines()
    has_cause = reasons == DeclineReason.TRAINER_FAILURE
    has_cause &= activity.find_failure_times(rows) <= times
    for index in np.unique(decisions.study_indices[rows]).tolist():
        is_own = decisions.study_indices[rows] == index
        if not spending.accepts_study(index):
            has_cause |= is_own
            continue
        is_selected = is_own & (reasons == DeclineReason.TRAINER_SUSPENDED)
        has_cause[is_selected] = activity.select_suspended(index, times[is_selected])
        for reason in DeclineReason.BUDGET, DeclineReason.BUDGET_RESERVED:
            if not (is_selected := is_own & (reasons == reason)).any():
                continue
            own_rows, own_times = rows[is_selected], times[is_selected]
            has_cause[is_selected] = spending.select_over_budget(
                index,
                spending.max_costs[own_rows],
                own_times,
                with_reserved=reason == DeclineReason.BUDGET_RESERVED,
            ) | spending.select_over_exposure(
                index,
                decisions.precisions[own_rows],
                own_times,
                with_reserved=reason == DeclineReason.BUDGET_RESERVED,
            )
    return [
        violation
        for reason in np.unique(reasons[~has_cause]).tolist()
        for violation in describe_evaluations(
            "P4",
            f"site {site_index} declined without cause, with reason {DeclineReason(reason).name}",
            np.unique(decisions.ids[rows[~has_cause & (reasons == reason)]]),
        )
    ]
