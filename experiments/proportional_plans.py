"""Prints what plans cost whose noise halves exactly with a quarter of the trials.

Run `python -m experiments.proportional_plans`. See journal/bugs/budgets/quarter-trials-noise.md.
"""

from blindtune.privacy.planner import count_confirmations, count_planned_values, divide_capacity
from tests.privacy.test_planner import create_spec

TRIAL_COUNTS = (1, 4, 16, 64, 256, 1024, 4096)


def print_plans(reference_count: int) -> None:
    """Scale the plan of `reference_count` trials to every other size, at a capacity of 1."""
    reference = count_planned_values(create_spec(trial_count=reference_count))
    for trial_count in TRIAL_COUNTS:
        spec = create_spec(trial_count=trial_count)
        counts = count_planned_values(spec)
        noise = divide_capacity(1.0, reference * trial_count / reference_count, 0.0)
        minimum_cost = trial_count / noise[0] ** 2 + count_confirmations(spec) / noise[-1] ** 2
        print(
            f"reference {reference_count}, {trial_count} trials: "
            f"noise ratios {(noise / divide_capacity(1.0, counts, 0.0)).round(2)}, "
            f"planned cost {counts @ noise**-2:.2f}, minimum cost {minimum_cost:.2f}"
        )


if __name__ == "__main__":
    for count in (1, 16, 4096):
        print_plans(count)
