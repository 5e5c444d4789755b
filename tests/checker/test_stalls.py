"""The checker reports work that waits without need, and trainings that start without a lease."""

import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace

from blindtune.protocol.deadlines import LEASE_SECONDS
from blindtune.simulation.checker.promises import check_promises
from blindtune.simulation.trace.events import Trained
from blindtune.simulation.virtual_loop import START_TIME
from blindtune.site.core.assignments import Assignments
from tests.checker.support import run_checker
from tests.deterministic.faults import (
    PauseStudy,
)
from tests.deterministic.verdict import build_evidence, publish_results
from tests.virtual.support import build_cluster, run_without_failures


def collect_evidence(cluster):
    verdict = run_without_failures(cluster)
    return build_evidence(cluster), publish_results(cluster, verdict.state)


def test_a_running_study_that_opens_nothing_is_a_stall_and_a_paused_one_is_not():
    pause = PauseStudy(at_seconds=1.0, duration_seconds=20.0)
    evidence, results = collect_evidence(build_cluster({"trial_count": 20}, faults=(pause,)))
    evidence = dataclasses.replace(evidence, running_intervals={"study": [(START_TIME, np.inf)]})
    (stall,) = check_promises(evidence, lambda: results).stalls
    assert "study 'study' opened nothing for 20 s" in stall


@pytest.mark.parametrize("slot_count", [0, 1])
def test_a_free_slot_beside_an_assignment_is_a_stall(monkeypatch, slot_count):
    cluster = build_cluster(training_slots=(slot_count,) * 4)
    monkeypatch.setattr(Assignments, "start_trainings", lambda *arguments: [])
    cluster.loop.call_later(8, monkeypatch.undo)
    assert "with a free slot did not train" in "".join(run_checker(cluster).stalls)


@pytest.mark.parametrize(("delay_seconds", "is_reported"), [(1.0, False), (5.0, True)])
def test_a_deadline_that_starts_after_all_trainings_is_a_stall(delay_seconds, is_reported):
    evidence, results = collect_evidence(build_cluster(training_seconds=(6.0,) * 4))
    results = dataclasses.replace(results, deadline_times=results.deadline_times + delay_seconds)
    result = check_promises(evidence, lambda: results)
    assert result.violations == []
    assert ("a deadline started late" in "".join(result.stalls)) == is_reported


def test_a_training_that_starts_a_lease_after_an_unseen_prune_breaks_p3():
    evidence, results = collect_evidence(build_cluster())
    evidence.traces.events[0] = [
        replace(event, time=event.time + 2 * LEASE_SECONDS) if isinstance(event, Trained) else event
        for event in evidence.traces.events[0]
    ]
    (violation,) = check_promises(evidence, lambda: results).violations
    assert violation.startswith("P3: site 0 trained a trial more than one lease after its end")
