"""The workloads of journal/decisions/partial-commits.md, in virtual time with 96 sites.

python experiments/partial_commits.py FIRST_SEED SEED_COUNT [WORKLOAD...]
"""

import sys
from collections import Counter

import msgspec
import numpy as np

from blindtune.protocol import records
from blindtune.simulation.model import ModelCampaign
from blindtune.simulation.model.promise_check import check_model
from blindtune.simulation.scenario import Scenario


def create_fault(kind: str, at_seconds: float, duration_seconds: float, **fields: object) -> dict:
    return {"kind": kind, "at_seconds": at_seconds, "duration_seconds": duration_seconds} | fields


def list_faults(name: str, time: float) -> list[dict]:
    return {
        "steady": [],
        "failover": [
            create_fault("disconnect_sites", 4, 99, sites=[82, 96]),
            create_fault("kill_leader", time, 5),
            create_fault("disconnect_leader", time + 13, 8),
        ],
        "near_k": [create_fault("disconnect_sites", time - 4, 99, sites=[67, 96])],
        "returning": [create_fault("disconnect_sites", time - 4, 11, sites=[60, 96])],
        "degraded": [create_fault("degrade_links", time, 12, sites=[76, 96], round_trip_ms=5000)],
    }[name]


def measure_workload(name: str, seed: int) -> dict[str, float]:
    studies = [
        {
            "name": f"study-{index}",
            "objective": "blindtune.simulation.objectives:SmoothBowl",
            "sampler": "random",
            "trial_count": 100_000,
            "concurrent_trials": 250,
            "seconds_per_epoch": seconds,
        }
        for index, seconds in enumerate((0.3, 0.5, 1.0, 2.0))
    ]
    tables = {
        "seed": seed,
        "time_limit_seconds": 40,
        "replica_count": 5,
        "sites": {"count": 96, "dropout_probability": 0.05},
        "links": {"round_trip_ms": 600, "megabits_per_second": 2.0},
        "aggregation": {"rung_epochs": [1], "deadline_base_seconds": 8, "deadline_cost_factor": 4},
        "studies": studies,
        "faults": list_faults(name, 10 + 3 * np.random.default_rng(seed).random()),
    }
    result = ModelCampaign(msgspec.convert(tables, Scenario)).run_campaign()
    events = [records.decode_record(payload).event for payload in result.payloads]
    return {
        "released": result.state.release_count,
        "abandoned": result.abandoned_count,
        "against_p4": len(check_model(result).unexcused_ids),
        "plans": sum(isinstance(event, records.RoundPlanned) for event in events),
        "p50": np.median(result.release_latencies),
        "p99": np.quantile(result.release_latencies, 0.99),
        "exposure_percent": 100 * result.exposure_fractions.mean(),
        "kilobytes": np.sum(result.byte_counts) / 96_000,
    }


if __name__ == "__main__":
    first_seed, seed_count = map(int, sys.argv[1:3])
    for workload in sys.argv[3:] or ("steady", "failover", "near_k", "returning", "degraded"):
        rows = [measure_workload(workload, first_seed + index) for index in range(seed_count)]
        sums = Counter[str]()
        for row in rows:
            sums.update(row)
        means = " ".join(f"{key} {value / seed_count:.4g}" for key, value in sums.items())
        print(workload, means, [row["against_p4"] for row in rows], flush=True)
