"""Time a leader's steps beside ended studies: `uv run python -m experiments.leader_step`.

The production cores run ten short studies in virtual time. Steps count once a trial has started.
"""

import time

import numpy as np
import typer
from msgspec.structs import replace

from blindtune.coordinator.effects import LeaderEffects
from blindtune.coordinator.leader.core import LeaderCore
from blindtune.protocol import records
from blindtune.schema.study import StudyState
from tests.deterministic.cluster import VirtualCluster
from tests.deterministic.scenario import build_scenario, build_study_spec


def measure_steps(ended_study_count: int = 9990) -> None:
    specs = tuple(build_study_spec(name=f"study-{index}", trial_count=40) for index in range(10))
    cluster = VirtualCluster(build_scenario(studies=specs))
    events: list[records.LogEvent] = [records.RosterAdopted(cluster.roster)]
    for index in range(ended_study_count):
        spec = replace(specs[0], name=f"ended-{index}")
        events.append(records.StudyCreated(spec, (0.5,) * len(spec.rung_epochs)))
        events.append(records.StudyStateChanged(index, StudyState.COMPLETED))
    cluster.log.payloads += [records.encode_record(cluster.loop.now, event) for event in events]
    run_step, milliseconds = LeaderCore.run_step, []

    def time_step(self: LeaderCore, now: float) -> LeaderEffects:
        has_trials, start_time = len(self.state.evaluations), time.thread_time()
        effects = run_step(self, now)
        if has_trials:
            milliseconds.append(1000 * (time.thread_time() - start_time))
        return effects

    LeaderCore.run_step = time_step  # type: ignore[method-assign]
    cluster.run_campaign()
    median, high = np.percentile(milliseconds, [50, 99])
    print(
        f"{len(milliseconds)} steps: "
        f"mean {np.mean(milliseconds):.2f} ms, p50 {median:.2f} ms, p99 {high:.2f} ms"
    )


if __name__ == "__main__":
    typer.run(measure_steps)
