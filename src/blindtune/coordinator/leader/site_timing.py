"""Summarizes the times that the leader has measured, in a form that researchers may read.

The time of a single training could show that it diverged, so these are rounded averages.
"""

from typing import NamedTuple

import numpy as np

from blindtune.coordinator.leader.core import LeaderCore

STEPS_PER_DOUBLING = 4
# The factor of a site or study until its first training has been timed.
_PRIOR_FACTOR = 1.0


class SiteTiming(NamedTuple):
    """What one leader has measured since its term began.

    Attributes:
        relative_epoch_times: By site index, the time over the median site's, or None.
        epoch_seconds: The median site's time, by the index of each timed study.
    """

    relative_epoch_times: list[float | None]
    epoch_seconds: dict[int, float]
    dropout_probability: float
    round_trip_seconds: float


def measure_site_timing(core: LeaderCore) -> SiteTiming:
    """Only the product of a site's and a study's factor is measured, so the median site gets 1."""
    slots = core.scheduler.slots
    site_factors = slots.times.site_factors
    is_timed = site_factors != _PRIOR_FACTOR
    median = float(np.median(site_factors[is_timed])) if is_timed.any() else _PRIOR_FACTOR
    steps = np.rint(STEPS_PER_DOUBLING * np.log2(site_factors / median)).tolist()
    return SiteTiming(
        [
            2 ** (step / STEPS_PER_DOUBLING) if has_time else None
            for step, has_time in zip(steps, is_timed, strict=True)
        ],
        {
            study.index: float(f"{study.spec.seconds_per_epoch * factor * median:.2g}")
            for study in core.state.studies
            if (factor := slots.times.get_trial_factor(study.index, -1)) != _PRIOR_FACTOR
        },
        round(slots.dropout_probability, 3),
        round(float(core.sites.barriers.base_round_trip), 3),
    )
