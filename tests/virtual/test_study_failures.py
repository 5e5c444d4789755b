"""An exception that follows from one study's state ends only that study."""

import pytest

from blindtune.coordinator.effects import ProposalResult
from blindtune.coordinator.runtime.proposal_worker import ProposalWorker
from blindtune.coordinator.runtime.snapshot import SnapshotError
from blindtune.coordinator.studies.study_driver import StudyDriver
from blindtune.simulation.scenario_faults import DisconnectSites
from tests.deterministic.cluster import VirtualCluster
from tests.deterministic.scenario import build_scenario, build_study_spec
from tests.deterministic.verdict import verify_campaign
from tests.virtual.support import build_cluster


@pytest.fixture
def cluster():
    studies = (build_study_spec("broken", trial_count=40), build_study_spec("healthy"))
    return VirtualCluster(build_scenario(studies=studies))


def inject_error(monkeypatch, method_name, error):
    method = getattr(StudyDriver, method_name)

    def raise_in_broken_study(driver, *arguments):
        if driver.study.spec.name == "broken" and driver.study.progress.release_count:
            raise error
        return method(driver, *arguments)

    monkeypatch.setattr(StudyDriver, method_name, raise_in_broken_study)


def assert_one_study_fails(cluster):
    verdict = verify_campaign(cluster)
    stop, failure = (
        text for text in verdict.failures if not text.startswith("stall: study 'broken'")
    )
    assert stop.startswith("P4: study 'broken' stopped without cause")
    assert "study broken has failed" in failure and "injected" in failure
    assert verdict.counts["study_completed"] == 1
    state = cluster.replicas[0].load_state()
    assert len(state.evaluations) == len(state.waiting) == 0


@pytest.mark.parametrize(
    "method_name", ["advance_study", "apply_result", "get_steps", "get_waiting_rows"]
)
def test_an_error_in_a_driver_ends_its_study(cluster, monkeypatch, method_name):
    inject_error(monkeypatch, method_name, OverflowError("injected"))
    assert_one_study_fails(cluster)


def test_a_search_that_keeps_raising_ends_its_study(cluster, monkeypatch):
    answer_request = ProposalWorker.answer_request
    failure = ProposalResult(0, None, "ValueError('injected')", has_raised=True)
    monkeypatch.setattr(
        ProposalWorker,
        "answer_request",
        lambda worker, request: answer_request(worker, request) if request.study_index else failure,
    )
    assert_one_study_fails(cluster)


def test_a_storage_error_is_left_to_the_replica(cluster, monkeypatch):
    inject_error(monkeypatch, "advance_study", SnapshotError("injected"))
    with pytest.raises(SnapshotError):
        cluster.run_campaign()
    assert cluster.replicas[0].load_state().studies[0].progress.state == "running"


def test_a_study_with_a_subnormal_time_limit_ends_at_once():
    cluster = build_cluster({"max_seconds": 5e-324})
    assert cluster.run_campaign()
    assert cluster.replicas[0].load_state().studies[0].progress.end_reason == "max_seconds"


@pytest.mark.parametrize("outage_seconds", [5, 200])
def test_a_study_with_max_seconds_outlasts_an_outage(outage_seconds):
    outage = DisconnectSites(at_seconds=0.3, duration_seconds=outage_seconds)
    studies = (build_study_spec(max_seconds=60),)
    cluster = VirtualCluster(build_scenario(studies=studies, faults=(outage,)))
    cluster.run_campaign()
    assert cluster.replicas[0].load_state().studies[0].progress.release_count > 0
