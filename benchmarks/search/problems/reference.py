"""Search for the best true score of real-training problems, without noise or early stopping.

    uv run python -m benchmarks.search.problems.reference digits spirals

A problem takes about 4,000 trainings, or 10 to 30 CPU minutes.
"""

import argparse

from threadpoolctl import threadpool_limits

from benchmarks.search.problems.network import SCHEDULE_EPOCHS
from benchmarks.search.problems.training import TRAINING_PROBLEMS, TrainingObjective
from blindtune.simulation.objectives import estimate_best_score

SITE_COUNT = 12


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="+", choices=TRAINING_PROBLEMS)
    for name in parser.parse_args().names:
        objective = TrainingObjective(name, SITE_COUNT, seed=0)
        with threadpool_limits(1):
            score = estimate_best_score(
                objective, SITE_COUNT, SCHEDULE_EPOCHS, population_count=1, generation_count=60
            )
        print(f"{name}: found {score:.4f}, best_score = {objective.best_score}", flush=True)


if __name__ == "__main__":
    main()
