"""Runs studies whose constrained measurement changes with the epochs, and prints their results.

    python -m experiments.result_rule.growing_constraints FIRST_SEED COUNT WORKER_COUNT [CURVE...]

Every curve ends at 27 (1 + 6x) ms, and the bound is 80 ms, so the best feasible x is 0.327.
See journal/bugs/results/growing-measurement.md.
"""

import itertools
import sys
from concurrent.futures import ProcessPoolExecutor

import numpy as np

from tests.studies.test_goals import FIELDS, LatencyCampaign

RUNG_EPOCHS, BOUND_MS = (1, 3, 9, 27), 80
CURVES = {
    "constant": lambda last, epochs: last,
    "linear": lambda last, epochs: last * epochs / 27,
    "doubling": lambda last, epochs: last * (0.5 + epochs / 54),
    "root": lambda last, epochs: last * np.sqrt(epochs / 27),
    "quadratic": lambda last, epochs: last * (epochs / 27) ** 2,
    "additive": lambda last, epochs: last - 27 + epochs,
    "saturating": lambda last, epochs: last * (1 - 0.6 / epochs) / (1 - 0.6 / 27),
    "first_rung": lambda last, epochs: last * np.where(epochs == 1, 0.6, 1),
    "last_rung": lambda last, epochs: last * np.where(epochs == 27, 1, 0.4),
    "falling": lambda last, epochs: np.minimum(last * (27 / epochs) ** 0.25, 200),
    "falling_offset": lambda last, epochs: last + (epochs**-0.5 - 27**-0.5) * (189 - last) / 2,
}
VARIANTS = (
    {"trial_count": 40},
    {"trial_count": 40, "sampler": "random"},
    {"trial_count": 100, "second_objective": "minimize latency_ms"},
    {"trial_count": 60, "total_noise": 0.1},
)


def run_study(name, fields, seed):
    """Return the table's figures for one study."""
    campaign, FIELDS["total_noise"] = LatencyCampaign(seed), fields.get("total_noise", 0.02)
    campaign.compute_delays = lambda codes, rungs: (
        CURVES[name](27 * (1 + 6 * codes[:, 0]), np.take(RUNG_EPOCHS, rungs)) - 100 * codes[:, 0]
    )
    constraints = [f"latency_ms <= {BOUND_MS}"]
    study = campaign.run_study(
        constraints=constraints, rung_epochs=RUNG_EPOCHS, seed=seed, **fields
    )
    best = campaign.get_result(study)
    front = best.pareto_front.trials if best.pareto_front else []
    latency, *front_latencies = (27 * (1 + 6 * item.params["x"]) for item in [best, *front])
    optimum, score = campaign.compute_scores(np.array([[0.327, 0.5], [*best.params.values()]]))
    return (
        best.status == "confirmed",
        latency > 1.05 * BOUND_MS,
        abs(optimum - score),
        study.trials.is_confirmation.sum(),
        len(front),
        sum(value > 1.05 * BOUND_MS for value in front_latencies),
    )


if __name__ == "__main__":
    first_seed, count, worker_count = map(int, sys.argv[1:4])
    print("| Curve | Study | Confirmed | Violated | Regret | Confirmations | Front | Violated |")
    with ProcessPoolExecutor(worker_count) as pool:
        for name, (index, fields) in itertools.product(sys.argv[4:] or CURVES, enumerate(VARIANTS)):
            seeds = range(first_seed, first_seed + count)
            rows = list(pool.map(run_study, [name] * count, [fields] * count, seeds))
            cells = " | ".join(f"{value:.3f}" for value in np.mean(rows, axis=0))
            print(f"| {name} | {index} | {cells} |", flush=True)
