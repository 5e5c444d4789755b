"""P4: an offer that K sites cannot serve is abandoned, although its deadline never starts."""

from collections.abc import Sequence

import numpy as np

from blindtune.schema.arrays import FloatArray
from blindtune.simulation.checker.decisions import DecisionTable
from blindtune.simulation.checker.evidence import Evidence, describe_evaluations
from blindtune.simulation.checker.intervals import Interval, list_overlaps
from blindtune.simulation.checker.liveness import Deadlines


def check_offers(
    evidence: Evidence,
    decisions: DecisionTable,
    deadlines: Deadlines,
    site_outages: Sequence[Sequence[Interval]],
) -> list[str]:
    """Report offers that outlast a whole deadline without K sites, and the time to notice that.

    `site_outages` has each site's disjoint intervals without any message from a leader. At a
    change of the roster, the offers start again once K sites have installed it.
    """
    offer_end_times: FloatArray = np.fmin(deadlines.closed_times, decisions.closed_times)
    offer_end_times = np.fmin(offer_end_times, deadlines.times - decisions.deadline_seconds)
    is_overdue, seconds = np.zeros(len(decisions.ids), np.bool_), evidence.closing_seconds
    roster_times = [
        decisions.roster_times.get(version, evidence.end_time)
        for version in sorted(evidence.rosters)[1:]
    ]
    for version, roster in evidence.rosters.items():
        for dataset in roster.datasets:
            members = np.flatnonzero(dataset.active_mask).tolist()
            outages = [interval for index in members for interval in site_outages[index]]
            spare_count = len(members) - roster.minimum_cohort_size
            is_own = decisions.select_datasets([dataset.name])
            is_own &= decisions.roster_versions == version
            for start, end in list_overlaps(outages, spare_count + 1):
                end = min(end, evidence.end_time)
                if any(start - seconds <= time <= end + seconds for time in roster_times):
                    continue
                times = np.maximum(start, deadlines.opened_times) + decisions.deadline_seconds
                due_times = evidence.find_step_times(times + seconds)
                is_overdue |= is_own & (due_times < np.minimum(offer_end_times, end))
    return describe_evaluations(
        "P4", "not abandoned after a whole deadline without K sites", decisions.ids[is_overdue]
    )
