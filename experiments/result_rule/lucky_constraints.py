"""Measures how often noise confirms a constraint whose metric rests on one rarely measured group.

    python -m experiments.result_rule.lucky_constraints FIRST_SEED COUNT WORKER_COUNT

The search has that group in 30% of its releases, and every confirmation has it. All settings have
the same latency, or one that rises with the score. See journal/decisions/undetectable-faults.md.
"""

import itertools
import sys
from concurrent.futures import ProcessPoolExecutor

import numpy as np

from tests.search.test_result_rule import build_results, compute_advice, get_x
from tests.search.test_unmeasured_sites import MEASUREMENTS, add_latencies

BOUND_MS, FAST_MS, NOISE_MS, TRIAL_COUNT = 40, 10, 3.5, 12
# The mean latency over all sites at x = 0 and at x = 20.
LATENCY_RANGES = (45, 45), (42.1, 42.1), (35, 35), (28, 28), (25, 55)


def run_study(latency_range, seed):
    """Return whether the result is confirmed, its latency and score, and the confirmations."""
    rng = np.random.default_rng([63, seed])
    xs = rng.permutation(21)[:TRIAL_COUNT].tolist()
    is_complete = [index % 10 in (0, 3, 6) for index in range(TRIAL_COUNT)]
    true_latencies, scores = np.linspace(*latency_range, 21), np.linspace(0.5, 0.8, 21)
    latencies = [*rng.normal(np.where(is_complete, true_latencies[xs], FAST_MS), NOISE_MS)]
    fields = {"sampler": ["gaussian_process", "random"][seed % 2], "trial_count": TRIAL_COUNT}
    confirmations = []
    while True:
        results = build_results({x: scores[x] for x in xs}, confirmations, site_count=16)
        is_partial = np.logical_not(is_complete)
        results.cohorts[is_partial] = np.packbits(np.arange(16) < 12, bitorder="little")
        results.is_complete[is_partial] = False
        for trial in np.flatnonzero(is_partial & results.is_confirmation).tolist():
            results.unfinished_sites[trial] = results.busy_sites[trial] = [12, 13, 14, 15]
        results = add_latencies(results, latencies, NOISE_MS)
        constraints = [f"latency_ms <= {BOUND_MS}"]
        advice = compute_advice(results, constraints=constraints, **fields, **MEASUREMENTS)
        if not len(advice.steps):
            x, reasons = (
                int(get_x(results, advice.recommendation.trial)),
                advice.recommendation.reasons,
            )
            return not reasons, true_latencies[x], scores[x], len(confirmations)
        for (x,), has_all in zip(
            advice.steps.codes.astype(int), advice.steps.is_complete, strict=True
        ):
            confirmations.append((x, scores[x]))
            latencies.append(rng.normal(true_latencies[x] if has_all else FAST_MS, NOISE_MS))
            is_complete.append(has_all)


if __name__ == "__main__":
    first_seed, count, worker_count = map(int, sys.argv[1:])
    print("| Latency | Confirmed | Confirmed 5% beyond the bound | Score | Confirmations |")
    with ProcessPoolExecutor(worker_count) as pool:
        for item in LATENCY_RANGES:
            seeds = range(first_seed, first_seed + count)
            rows = np.array(list(pool.map(run_study, itertools.repeat(item), seeds)))
            is_wrong = rows[:, 0] * (rows[:, 1] > 1.05 * BOUND_MS)
            means = rows[:, 0].mean(), is_wrong.mean(), *rows[:, 2:].mean(axis=0)
            print(f"| {item} | {' | '.join(f'{value:.3f}' for value in means)} |", flush=True)
