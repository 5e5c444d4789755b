"""The error of released means while sites are offline: `uv run python -m benchmarks.exposure`.

The leader's own functions choose the split members and the noise. Each case runs with fixed split
weights and with the leader's, the lowest that sites accept, so the table compares a lower weight
with more noise at equal exposure budgets.
"""

import numpy as np
import typer

from blindtune.privacy.effective_size import compute_min_split_weights
from blindtune.privacy.exposure import (
    BASE_SPLIT_WEIGHT,
    DEFAULT_EXPOSURE_BUDGET,
    REFERENCE_NOISE,
    ExposureBalances,
    compute_noise_factors,
    update_split_rates,
)
from blindtune.protocol.plan_builder import add_split_members
from blindtune.protocol.roster_datasets import build_dataset
from blindtune.protocol.roster_groups import DEFAULT_GROUP_SIZE

# Sites, K, offline sites, total noise, releases.
CASES = [
    (8, 6, 0, 0.2, 300),
    (8, 6, 1, 0.2, 300),
    (8, 6, 1, 0.2, 3000),
    (12, 8, 1, 0.2, 300),
    (12, 8, 2, 0.2, 300),
    (24, 16, 3, 0.2, 300),
    (24, 16, 3, 0.2, 3000),
    (240, 160, 24, 0.5, 30_000),
    (240, 160, 24, 0.5, 296_000),
    (240, 160, 24, 2.9, 296_000),
]
SPLIT_WEIGHTS = (1.0, 0.1, "lowest")
ROUND_COUNT = 300


def measure_case(case, split_weight, dropout_probability, is_paced, seed):
    """Return the split fraction, median and RMS noise, effective size and lowest balance."""
    site_count, cohort_size, offline_count, total_noise, release_count = case
    rng = np.random.default_rng(seed)
    groups = np.arange(site_count).reshape(-1, DEFAULT_GROUP_SIZE)
    dataset = build_dataset("default", site_count, groups)
    is_online = rng.permutation(site_count) >= offline_count
    balances = ExposureBalances(*np.full((2, site_count), DEFAULT_EXPOSURE_BUDGET))
    columns = []
    for _ in range(ROUND_COUNT):
        shape = release_count // ROUND_COUNT, site_count
        ready = is_online & (rng.random(shape) >= dropout_probability)
        ready = ready[ready.sum(axis=1) >= cohort_size]
        whole_groups, members = add_split_members(dataset, ready, cohort_size, balances)
        is_whole = whole_groups[:, dataset.group_indices]
        floors = (is_whole | members).sum(axis=1)
        split_weights = compute_min_split_weights(
            1.0 * is_whole, 1.0 * members, floors, cohort_size
        )
        if split_weight != "lowest":
            split_weights[:] = split_weight
        # No release is planned with a higher charge than the base weight has at the noise floor.
        least_noise = REFERENCE_NOISE * split_weights.max(initial=0) / BASE_SPLIT_WEIGHT
        balances = balances._replace(
            study_precision=is_paced * release_count / max(total_noise, least_noise) ** 2,
            split_rates=update_split_rates(balances.split_rates, members, split_weights),
        )
        charges = (split_weights / total_noise) ** 2
        factors = compute_noise_factors(charges, members, balances)
        balances.remaining[:] -= charges / factors**2 @ members
        weights = is_whole + split_weights[:, None] * members
        totals = weights.sum(axis=1)
        sizes = totals**2 / (weights**2).sum(axis=1)
        columns.append([members.any(axis=1), total_noise * factors / totals, sizes])
    is_split, noise, sizes = np.concatenate(columns, axis=1)
    return (
        is_split.mean(),
        np.median(noise),
        np.sqrt(np.mean(noise**2)),
        sizes.mean(),
        balances.remaining.min(),
    )


def print_table(seed_count: int = 5, dropout_probability: float = 0.05, pacing: bool = True):
    """Print the median over seeds of each figure."""
    print(
        "| Sites | K | Offline | Noise | Releases | Weight | Split | Median | RMS | Size | Left |"
    )
    print("|---" * 11 + "|")
    for case in CASES:
        for weight in SPLIT_WEIGHTS:
            runs = [
                measure_case(case, weight, dropout_probability, pacing, seed)
                for seed in range(seed_count)
            ]
            figures = map(format, np.median(runs, axis=0), (".0%", ".3g", ".3g", ".1f", ".2g"))
            print("|", " | ".join(map(str, [*case, weight, *figures])), "|", flush=True)


if __name__ == "__main__":
    typer.run(print_table)
