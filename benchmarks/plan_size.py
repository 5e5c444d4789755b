"""The bytes and time of plans at 240 sites: `uv run python -m benchmarks.plan_size`."""

import timeit

import numpy as np
import typer

from blindtune.privacy.exposure import ExposureBalances
from blindtune.protocol import plan_builder
from blindtune.protocol.messages import StudyTerms, decode_coordinator_message, encode_message
from blindtune.protocol.plan import PlanCohorts, StudyCatalog
from blindtune.protocol.plan_values import PlanValues
from blindtune.protocol.roster import build_roster
from blindtune.schema.study import MAX_RUNG_COUNT

SITE_COUNT, COHORT_SIZE = 240, 160
# Offline sites, each other site's probability of missing an evaluation, and the cohort's form.
CASES = {
    "12% of groups absent": (0, 0.0315, "whole"),
    "24 offline, 3% absent": (24, 0.0315, "split"),
    "Exactly K sites": (80, 0.0, "split"),
    "15% absent": (0, 0.15, "split"),
    "3% absent, last attempt": (0, 0.0315, "all split"),
}


def measure_case(name, count, repeat_count=1):
    """Return the bytes per evaluation, and the milliseconds to build and to check the plan."""
    (offline_count, probability, form), rng = CASES[name], np.random.default_rng(0)
    keys = [index.to_bytes(32) for index in range(SITE_COUNT)]
    roster, catalog = build_roster("test", [key.hex() for key in keys], keys), StudyCatalog()
    catalog.add_study(
        StudyTerms(
            index=0, name="study", trainer="trainer", search_space={}, maximize=True,
            score_range=(0, 1), rung_epochs=(1,), total_noise=(0.5,), record_cap=None,
        )
    )  # fmt: skip
    is_online, dataset = rng.permutation(SITE_COUNT) >= offline_count, roster.datasets[0]
    ready = is_online & (rng.random((count, SITE_COUNT)) >= probability)
    balances = ExposureBalances(np.full(SITE_COUNT, 50.0), rng.uniform(45, 50, SITE_COUNT), 1e6)
    ids, studies = np.arange(count) * MAX_RUNG_COUNT, np.zeros(count, np.int64)

    def build_plan():
        if form == "all split":
            cohorts = plan_builder.split_all_groups(dataset, ready, balances)
        else:
            size = COHORT_SIZE * (form == "split")
            cohorts = plan_builder.add_split_members(dataset, ready, size, balances)
        return encode_message(
            plan_builder.create_plan(
                1, is_online, dataset, ids, studies, cohorts, 0, catalog, balances, COHORT_SIZE
            )
        )

    def check_plan():
        plan = decode_coordinator_message(payload)
        PlanValues(plan, PlanCohorts(plan, roster), catalog, studies)

    payload = build_plan()
    return len(payload) / count, *(
        1000 * min(timeit.repeat(function, number=1, repeat=repeat_count))
        for function in (build_plan, check_plan)
    )


def print_table(evaluation_count: int = 4000):
    """Print each case's figures. Times are the lowest of 9 runs."""
    print("| Case | Bytes per evaluation | Build, ms | Check, ms |\n|---|---|---|---|")
    for name in CASES:
        figures = (f"{figure:.2f}" for figure in measure_case(name, evaluation_count, 9))
        print("|", " | ".join([name, *figures]), "|")


if __name__ == "__main__":
    typer.run(print_table)
