"""Compares when a partial evaluation stops waiting, on training times alone.

    python -m experiments.closing_rules

The production rule counts its timeout from the last report. The others count a multiple of it from
the last group that became whole. See journal/decisions/release-path.md.
"""

import numpy as np

from blindtune.simulation.objectives.hospitals import compute_site_slowness

GROUP_SIZE, EVALUATION_COUNT = 4, 1000
# Sites, median seconds of a training, the interval of plans, and the safe cohort size.
CASES = [(240, 1.2, 0.55, 184), (240, 4, 0.55, 184), (240, 10, 0.55, 184), (1000, 60, 1.6, 728)]
# None stands for the production rule.
TIMEOUT_FACTORS = [None, 1, 2, 3]


def find_latest(times, now):
    return np.where(times <= now[:, None], times, 0).max(axis=1)


def compare_rules(site_count, seconds, interval, safe_size, rng):
    shape = EVALUATION_COUNT, site_count // GROUP_SIZE, GROUP_SIZE
    slowness = np.sort(compute_site_slowness(site_count)).reshape(shape[1:])
    slowness = 0.4 * slowness + 0.05 * rng.standard_normal(shape[1:])
    trained = seconds * np.exp(slowness + 0.1 * rng.standard_normal(shape))
    is_lost = rng.random(shape) < 0.03
    reported = np.where(is_lost, np.inf, trained + 0.35 + site_count / 1000 * rng.random(shape))
    lost = np.where(is_lost, trained + 0.6 + 1.2 * interval * rng.random(shape), np.inf).min(axis=2)
    whole, phases = reported.max(axis=2), interval * rng.random(EVALUATION_COUNT)
    for factor in TIMEOUT_FACTORS:
        closed, now = np.full(EVALUATION_COUNT, np.inf), phases + seconds // interval * interval
        while np.isinf(closed).any():
            counts = GROUP_SIZE * (whole <= now[:, None]).sum(axis=1)
            expected_counts = GROUP_SIZE * (lost > now[:, None]).sum(axis=1)
            report_times = find_latest(reported.reshape(EVALUATION_COUNT, -1), now)
            timeouts = (factor or 1) * (0.3 + 4 / site_count * report_times)
            is_quiet = now >= (find_latest(whole, now) if factor else report_times) + timeouts
            is_due = (counts >= expected_counts) | (is_quiet & (counts >= safe_size))
            closed, now = np.where(is_due, np.minimum(closed, now), closed), now + interval
        is_member = whole <= closed[:, None]
        waits = closed - (is_member * trained.max(axis=2)).max(axis=1)
        median, high = np.percentile(waits, [50, 99])
        print(
            f"{site_count} sites, {seconds:g} s, factor {factor}: wait {median:.2f}, {high:.2f} s;"
            f" closes at {closed.mean():.1f} s;"
            f" slowest tenth {is_member[:, -shape[1] // 10 :].mean():.0%}"
        )


if __name__ == "__main__":
    for case in CASES:
        compare_rules(*case, np.random.default_rng(0))
