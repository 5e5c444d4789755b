"""Prints why the slots of a modelled campaign idle until its last search step opens.

    python experiments/idle_slots.py SCENARIO.toml SEED

See journal/decisions/mid-sized-consortia.md.
"""

import sys
from collections import Counter
from pathlib import Path

import numpy as np
from hospital_results import run_campaign

SAMPLE_COUNT = 400


def find_limit(tables, concurrency_limits, time):
    """Return why no further evaluation is open at `time`."""
    is_full = [
        ((table.opened_times <= time) & (time < table.closed_times)).sum() >= limit
        for table, limit in zip(tables, concurrency_limits, strict=True)
        if table.opened_times.min() <= time < table.opened_times[~table.is_confirmation].max()
    ]
    if not is_full:
        return "no study is searching"
    return "concurrent_trials" if all(is_full) else "queues at other sites"


def measure_idle_shares(tables, concurrency_limits, trainings, slot_counts, outages):
    """Return the shares of the slot time. `trainings` has the columns of `TrainingLog`."""
    ids, opened_times, closed_times = (
        np.concatenate([getattr(table, name) for table in tables])
        for name in ("evaluation_ids", "opened_times", "closed_times")
    )
    end_time = max(table.opened_times[~table.is_confirmation].max() for table in tables)
    sites, counts = trainings["site_index"], Counter()
    for time in np.linspace(opened_times.min(), end_time, SAMPLE_COUNT):
        open_ids = ids[(opened_times <= time) & (time < closed_times)]
        has_started = trainings["start_time"] <= time
        is_running = has_started & (time < trainings["end_time"])
        has_begun = has_started & np.isin(trainings["evaluation_id"], open_ids)
        limit = find_limit(tables, concurrency_limits, time)
        for index, slot_count in enumerate(slot_counts):
            busy_count = (is_running & (sites == index)).sum()
            if any(start <= time < end for start, end in outages.get(index, ())):
                cause = "offline"
            elif (has_begun & (sites == index)).sum() < len(open_ids):
                cause = "K does not need the site for the other open evaluations"
            else:
                cause = f"has begun all open evaluations; {limit}"
            counts["training"] += busy_count
            counts[cause] += slot_count - busy_count
    return {cause: count / counts.total() for cause, count in counts.most_common()}


def print_shares(scenario_path, seed):
    result = run_campaign(Path(scenario_path), int(seed))
    sites = result.scenario.sites
    shares = measure_idle_shares(
        [result.evaluations[study.spec.name] for study in result.studies],
        [study.spec.concurrent_trials for study in result.studies],
        result.trainings.get_columns(),
        list(map(sites.get_training_slots, range(sites.count))),
        result.site_outages,
    )
    for cause, share in shares.items():
        print(f"| {cause} | {share:.1%} |")


if __name__ == "__main__":
    print_shares(*sys.argv[1:])
