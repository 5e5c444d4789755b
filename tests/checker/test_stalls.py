"""The checker reports work that waits without need, and trainings that start without a lease."""

import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace

from blindtune.coordinator.scheduling.leases import Leases
from blindtune.coordinator.studies import drivers
from blindtune.protocol.deadlines import LEASE_SECONDS
from blindtune.simulation.checker import stalls
from blindtune.simulation.checker.promises import check_promises
from blindtune.simulation.scenario_faults import KillLeader, RestartSites, SetDropoutProbability
from blindtune.simulation.trace.events import Trained
from blindtune.simulation.virtual_loop import START_TIME
from blindtune.site.core.assignments import Assignments
from tests.checker.support import run_checker
from tests.deterministic.cluster import VirtualCluster
from tests.deterministic.faults import (
    PauseStudy,
    ResetConnections,
)
from tests.deterministic.scenario import build_scenario, build_study_spec
from tests.deterministic.seeds import run_seed
from tests.deterministic.verdict import build_evidence, publish_results
from tests.virtual.support import build_cluster, create_study, run_without_failures


def collect_evidence(cluster):
    verdict = run_without_failures(cluster)
    return build_evidence(cluster), publish_results(cluster, verdict.state)


def test_a_grid_whose_points_all_have_a_trial_has_no_stall():
    """A point is tried again after its abandonment."""
    assert run_seed(10096002794).failures == []


@pytest.mark.parametrize(
    "fields", [{}, {"search_space": {"depth": {"type": "int", "low": 1, "high": 20}}}]
)
def test_a_running_study_that_opens_nothing_is_a_stall_and_a_paused_one_is_not(fields):
    pause = PauseStudy(at_seconds=1.0, duration_seconds=20.0)
    evidence, results = collect_evidence(
        build_cluster({"trial_count": 20} | fields, faults=(pause,))
    )
    evidence = dataclasses.replace(evidence, running_intervals={"study": [(START_TIME, np.inf)]})
    (stall,) = check_promises(evidence, lambda: results).stalls
    assert "study 'study' opened nothing for 20 s" in stall


@pytest.mark.parametrize("slot_count", [0, 1])
def test_a_free_slot_beside_an_assignment_is_a_stall(monkeypatch, slot_count):
    cluster = build_cluster(training_slots=(slot_count,) * 4)
    monkeypatch.setattr(Assignments, "start_trainings", lambda *arguments: [])
    cluster.loop.call_later(8, monkeypatch.undo)
    assert "with a free slot did not train" in "".join(run_checker(cluster).stalls)


def test_a_report_that_is_withheld_later_excuses_no_wait_for_its_training(monkeypatch):
    dropout = SetDropoutProbability(at_seconds=0.0, duration_seconds=600.0, dropout_probability=1.0)
    cluster = build_cluster(
        create_study(1), mid_round_dropout_fraction=0.0, faults=(dropout,), time_limit_seconds=12.0
    )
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


@pytest.mark.parametrize(
    ("slot_count", "delay_seconds", "is_reported"), [(1, 0.0, False), (2, 5.0, True)]
)
def test_a_dropout_delays_a_deadline_only_until_its_training_starts(
    slot_count, delay_seconds, is_reported
):
    """Site 3 reports no result. With one slot, it queues the second of two trainings."""
    dropout = SetDropoutProbability(
        at_seconds=0.0, duration_seconds=600.0, dropout_probability=1.0, sites=(3, 4)
    )
    cluster = build_cluster(
        create_study(2),
        training_slots=(2, 2, 2, slot_count),
        training_seconds=(6.0,) * 4,
        mid_round_dropout_fraction=0.0,
        faults=(dropout,),
    )
    evidence, results = collect_evidence(cluster)
    delays = np.where(results.trials == 1, delay_seconds, 0)
    results = dataclasses.replace(results, deadline_times=results.deadline_times + delays)
    stalls = check_promises(evidence, lambda: results).stalls
    assert ("a deadline started late" in "".join(stalls)) == is_reported


@pytest.mark.parametrize(("restart_seconds", "is_reported"), [(21.0, True), (38.0, False)])
def test_only_a_recent_restart_lets_a_new_leader_delay_prunes(
    monkeypatch, restart_seconds, is_reported
):
    """The leader is replaced at 60 s, during the last confirmation. Every restart seems recent."""
    restart = RestartSites(at_seconds=restart_seconds, duration_seconds=0.1, sites=(0, 1))
    cluster = build_cluster(
        {"trial_count": 3, "concurrent_trials": 3, "deadline_base_seconds": 60.0},
        training_seconds=(0.5, 20.0, 20.0, 20.0),
        faults=(restart, KillLeader(at_seconds=60.0, duration_seconds=1.0)),
    )
    monkeypatch.setattr(
        Leases, "select_prunable", lambda _, rows, now: np.full(len(rows), now > START_TIME + 75)
    )
    assert ("opened nothing" in "".join(run_checker(cluster).stalls)) == is_reported


@pytest.mark.parametrize(
    ("start_seconds", "duration_seconds", "is_reported"),
    [(39.0, 100.0, False), (39.0, 0.1, True), (1.0, 100.0, True)],
)
def test_only_an_unreachable_site_with_a_lease_delays_prunes(
    monkeypatch, start_seconds, duration_seconds, is_reported
):
    """The leader prunes nothing before 55 s. The study's last release is at about 43 s."""
    fault = ResetConnections(
        at_seconds=start_seconds, duration_seconds=duration_seconds, sites=(0, 1)
    )
    cluster = build_cluster(
        {
            "trial_count": 3,
            "concurrent_trials": 3,
            "deadline_base_seconds": 60.0,
            "max_seconds": 40,
        },
        training_seconds=(0.5, 20.0, 20.0, 20.0),
        faults=(fault,),
    )
    monkeypatch.setattr(
        Leases, "select_prunable", lambda _, rows, now: np.full(len(rows), now > START_TIME + 54)
    )
    assert ("opened nothing" in "".join(run_checker(cluster).stalls)) == is_reported


def test_a_site_outside_the_dataset_delays_no_prune():
    cluster = build_cluster(
        {"dataset": "first"},
        site_count=6,
        minimum_cohort_size=4,
        dataset_groups={"first": [[0, 1], [2, 3]], "second": [[2, 3], [4, 5]]},
        faults=(ResetConnections(at_seconds=1.0, duration_seconds=100.0, sites=(5, 6)),),
    )
    assert run_checker(cluster).stalls == []


@pytest.mark.parametrize(("leader_limit", "is_reported"), [(3, False), (2, True)])
def test_a_queued_study_is_a_stall_only_below_the_limit(monkeypatch, leader_limit, is_reported):
    monkeypatch.setattr(drivers, "compute_active_study_limit", lambda _: leader_limit)
    monkeypatch.setattr(stalls, "compute_active_study_limit", lambda _: 3)
    studies = [build_study_spec(f"study-{index}", priority=1 + index % 2) for index in range(8)]
    scenario = build_scenario(studies=tuple(studies), training_seconds=(3.0,) * 4)
    assert bool(run_checker(VirtualCluster(scenario)).stalls) == is_reported


def test_a_training_that_starts_a_lease_after_an_unseen_prune_breaks_p3():
    evidence, results = collect_evidence(build_cluster())
    evidence.traces.events[0] = [
        replace(event, time=event.time + 2 * LEASE_SECONDS) if isinstance(event, Trained) else event
        for event in evidence.traces.events[0]
    ]
    (violation,) = check_promises(evidence, lambda: results).violations
    assert violation.startswith("P3: site 0 trained a trial more than one lease after its end")
