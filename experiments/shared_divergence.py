"""Measures rules by which a whole group submits the worst score if too few members are intact.

    uv run python -m experiments.shared_divergence

The sites are production cores. The mates' bits reach them through an ideal channel, so the figures
omit the exchange's cost. See journal/decisions/diverged-mates.md.
"""

import numpy as np

from blindtune.crypto.fixed_point import SCALE
from tests.lying_coordinator.coordinator import LyingCoordinator

GROUP_SIZE, GROUP_COUNT, TRIAL_COUNT, SCORE = 5, 3, 2000, 0.8
SITE_COUNT = GROUP_SIZE * GROUP_COUNT


def release_totals(scores, minimum_count):
    """Return one noised total per row of `scores`, which has a column per site. NaN is diverged."""
    coordinator = LyingCoordinator(SITE_COUNT, 10, 0, group_size=GROUP_SIZE)
    intact_counts = np.isfinite(scores).reshape(-1, GROUP_COUNT, GROUP_SIZE).sum(axis=2)
    is_hidden = (intact_counts < minimum_count).repeat(GROUP_SIZE, axis=1)
    scores = np.where(is_hidden, np.nan, scores)
    for site, column in zip(coordinator.sites.values(), map(iter, scores.T), strict=True):
        site.compute_score = lambda _, column=column: next(column)
    coordinator.run_round(coordinator.start_trials(len(scores)))
    return sum(site.submissions[-1].remove_masks() for site in coordinator.sites.values()) / SCALE


def estimate_score(mate_score, minimum_count):
    """Return the error about site 0, for a coordinator that knows the other groups' sum."""
    scores = np.full((TRIAL_COUNT, SITE_COUNT), SCORE)
    scores[:, 1:GROUP_SIZE] = mate_score
    known = np.nansum(scores[:, 1:], axis=1)
    return abs((release_totals(scores, minimum_count) - known).mean() - SCORE)


def measure_record_shift(minimum_count):
    """One finite prediction of 2,000 makes a mate intact, and gives it a score of 1/2,000."""
    scores = np.full((2, TRIAL_COUNT, SITE_COUNT), SCORE)
    scores[:, :, minimum_count - 1 : GROUP_SIZE] = np.nan
    scores[1, :, minimum_count - 1] = 1 / 2000
    lost, intact = (release_totals(rows, minimum_count).mean() for rows in scores)
    return abs(intact - lost)


def estimate_with_colluders(minimum_count):
    """All mates diverge, but `minimum_count` - 1 of them claim to be intact."""
    scores = np.full((TRIAL_COUNT, SITE_COUNT), SCORE)
    scores[:, 1:minimum_count], scores[:, minimum_count:GROUP_SIZE] = 0.0, np.nan
    return abs(
        (release_totals(scores, minimum_count) - np.nansum(scores[:, 1:], axis=1)).mean() - SCORE
    )


def draw_scores(rate, site_count):
    scores = np.full((TRIAL_COUNT, SITE_COUNT), SCORE)
    scores[:, :site_count][np.random.default_rng(0).random((TRIAL_COUNT, site_count)) < rate] = (
        np.nan
    )
    return scores


def count_isolating_trials(minimum_count):
    """Return how many trials the coordinator selects, and how many have one intact member."""
    scores = draw_scores(0.3, GROUP_SIZE)
    sums = release_totals(scores, minimum_count) - (SITE_COUNT - GROUP_SIZE) * SCORE
    selected = scores[np.abs(sums - SCORE) < SCORE / 2, :GROUP_SIZE]
    return len(selected), int((np.isfinite(selected).sum(axis=1) == 1).sum())


def main():
    for minimum_count in (1, 2, 3, GROUP_SIZE):
        print(f"a group needs {minimum_count} intact members")
        print(f"  shift of a total by one mate's record: {measure_record_shift(minimum_count):.3f}")
        print(f"  error with colluding mates: {estimate_with_colluders(minimum_count):.3f}")
        print(f"  error where all mates diverge: {estimate_score(np.nan, minimum_count):.3f}")
        print(f"  error where all mates score 0.5: {estimate_score(0.5, minimum_count):.3f}")
        print(
            "  selected trials: {}, with one intact member: {}".format(
                *count_isolating_trials(minimum_count)
            )
        )
        for rate in (0.01, 0.05, 0.3):
            scores = draw_scores(rate, SITE_COUNT)
            mean, expected = (
                release_totals(scores, minimum_count).mean() / SITE_COUNT,
                np.nan_to_num(scores).mean(),
            )
            print(f"  {rate:.0%} diverge: released mean {mean:.3f}, the sites' mean {expected:.3f}")


if __name__ == "__main__":
    main()
