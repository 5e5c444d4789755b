"""Measures whether a substitute for a diverged score hides the score of a group's last member.

Run `python -m experiments.diverged_substitutes`.
See journal/bugs/deployment/mates-bound-by-name.md.
"""

from collections.abc import Callable

import numpy as np

from blindtune.crypto.fixed_point import SCALE
from tests.lying_coordinator.coordinator import LyingCoordinator

PAIR_COUNT = 1000
SCORE = 0.7


def estimate_group_sum(compute_score: Callable[[int], float]) -> float:
    """Subtract the totals of cohorts that differ by the group of sites 0 to 3."""
    coordinator = LyingCoordinator(12, 8, 0, group_size=4)
    for index, site in coordinator.sites.items():
        site.compute_score = lambda _, index=index: compute_score(index) if index < 4 else SCORE
    totals = []
    for cohort in (tuple(range(12)), tuple(range(4, 12))):
        coordinator.run_round(coordinator.start_trials(PAIR_COUNT), cohorts=[cohort] * PAIR_COUNT)
        parts = [coordinator.sites[index].submissions[-1].remove_masks() for index in cohort]
        totals.append(np.sum(parts, axis=0) / SCALE)
    return float((totals[0] - totals[1]).mean())


def print_errors(name: str, get_substitute: Callable[[int], float], expected_value: float) -> None:
    partial_sum = estimate_group_sum(lambda index: get_substitute(index) if index else SCORE)
    diverged_sum = estimate_group_sum(get_substitute)
    other_sum = estimate_group_sum(lambda index: get_substitute(index) if index else SCORE - 0.2)
    print(
        f"{name}: error of the score {abs(partial_sum - 3 * expected_value - SCORE):.3f}, "
        f"of a difference of scores {abs(partial_sum - other_sum - 0.2):.3f}; "
        f"mean where all diverge {diverged_sum / 4:.2f}"
    )


if __name__ == "__main__":
    rng = np.random.default_rng(0)
    constants = rng.random(4)
    print_errors("worst score", lambda _: 0.0, 0.0)
    print_errors("random score", lambda _: rng.random(), 0.5)
    print_errors("secret constant", lambda index: float(constants[index]), 0.5)
