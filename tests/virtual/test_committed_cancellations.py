"""A study that ends after a round's commit leaves no total that is unmasked but not reported."""

from collections import deque
from functools import partial
from types import SimpleNamespace

import numpy as np
import pytest

from blindtune.coordinator.api import request_handlers
from blindtune.coordinator.leader.core import LeaderCore
from blindtune.coordinator.runtime.replica import Replica
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.protocol import records
from blindtune.protocol.mask_removal import MaskRemoval
from blindtune.schema.life_cycle import StudyPhase
from blindtune.schema.requests import RequestState
from blindtune.schema.study import Outcome, StudyState
from blindtune.simulation.scenario_faults import CancelStudy, KillLeader
from tests.deterministic.faults import ResetConnections
from tests.deterministic.verdict import verify_campaign
from tests.virtual.support import list_events, list_times, run_without_failures
from tests.virtual.test_committed_rounds import call_after_events, delay_messages
from tests.virtual.test_partial_commits import build_cluster
from tests.virtual.test_roster_change import audit_events

DEADLINE_BASE_SECONDS = 20, 21, 22


def start_faults_after_commit(cluster, *faults):
    call_after_events(
        cluster, records.RoundCommitted, lambda: list(map(cluster.start_fault, faults))
    )


def replay_until(cluster, event_type):
    """Return the state after the first record of `event_type`."""
    state = CampaignState()
    for payload in cluster.log.payloads:
        state.apply_payload(payload)
        if isinstance(records.decode_record(payload).event, event_type):
            return state
    raise AssertionError(f"the log has no {event_type.__name__}")


@pytest.mark.parametrize("has_failover", [False, True])
@pytest.mark.parametrize("study_index", [0, 2])
def test_a_total_that_is_cancelled_after_its_commit_is_reported(
    study_index, has_failover, monkeypatch
):
    cluster = build_cluster(DEADLINE_BASE_SECONDS)
    cancel = CancelStudy(at_seconds=0.05, study=f"study-{study_index}")
    kill = KillLeader(at_seconds=0.3, duration_seconds=1.0)
    start_faults_after_commit(cluster, cancel, *[kill] * has_failover)
    removals, compute_totals = [], MaskRemoval.compute_totals
    monkeypatch.setattr(
        MaskRemoval, "compute_totals", lambda item: removals.append(item) or compute_totals(item)
    )
    study = run_without_failures(cluster).state.studies[study_index]

    ids = list_events(cluster, records.RoundPlanned)[0].plan.evaluation_ids
    released_ids = list_events(cluster, records.RoundReleased)[0].evaluation_ids
    assert released_ids.tolist() == ids[removals[0].is_unmasked[:3]].tolist() == ids.tolist()
    cancel_time = list_times(cluster, records.StudyStateChanged)[0]
    assert cancel_time < list_times(cluster, records.RoundReleased)[0]
    assert (study.progress.phase, len(study.trials)) == (StudyPhase.CANCELLED, 1)
    assert (study.recommendation.trial, cluster.log.term) == (0, 1 + has_failover)
    audit_events(cluster)


def test_a_request_is_not_reported_as_cancelled_before_its_release():
    cluster = build_cluster(DEADLINE_BASE_SECONDS)
    start_faults_after_commit(cluster, CancelStudy(at_seconds=0.05, study="study-2"))
    cluster.run_campaign()
    study = replay_until(cluster, records.StudyStateChanged).studies[2]
    table = SimpleNamespace(has_failed=[False], is_abandoned=[False], trials=[0])
    assert study.progress.state == StudyState.CANCELLED
    assert request_handlers._find_state(study, table, 0) == RequestState.RUNNING


def test_a_cancellation_ends_at_the_deadline_of_a_commit_that_no_site_gets():
    cluster = build_cluster(DEADLINE_BASE_SECONDS[:1])
    cut = ResetConnections(at_seconds=0.02, duration_seconds=40.0, sites=(0, 4))
    start_faults_after_commit(cluster, cut, CancelStudy(at_seconds=0.05, study="study-0"))
    call_after_events(cluster, records.RoundCommitted, lambda: delay_messages(cluster, 60.0))
    run_without_failures(cluster)
    cluster.loop.run_until(cluster.loop.now + 1)
    state = cluster.find_leader().core.state
    assert state.studies[0].progress.phase == StudyPhase.CANCELLED
    assert state.studies[0].trials.outcomes[0, 0] == Outcome.ABANDONED
    assert 0 <= state.history.closed_time[0] - state.history.deadline_time[0] < 1


def test_a_total_of_a_study_that_fails_after_its_commit_is_reported():
    def fail_study():
        core = cluster.find_leader().core
        core.fail_study(core.state.studies[2], KeyError("injected"))

    cluster = build_cluster(DEADLINE_BASE_SECONDS)
    call_after_events(cluster, records.RoundCommitted, fail_study)
    verdict = verify_campaign(cluster)
    stop_failure, end_failure = verdict.failures
    assert "'study-2' stop" in stop_failure and "study-2 has failed" in end_failure
    failure_time = list_times(cluster, records.StudyStateChanged)[0]
    assert failure_time < list_times(cluster, records.RoundReleased)[0]
    study = verdict.state.studies[2]
    assert study.progress.release_count == 1 and study.is_settled


def start_terms_after_errors(study_count, error_count):
    """Return the state after a commit and `error_count` terms that an error in study 0 ended."""
    cluster = build_cluster(DEADLINE_BASE_SECONDS[:study_count])
    cluster.run_campaign()
    state = replay_until(cluster, records.RoundCommitted)
    replica = SimpleNamespace(_term_errors=deque(maxlen=2), _loader=SimpleNamespace(state=state))
    replica._log_event = partial(Replica._log_event, replica)
    for term in range(2, 2 + error_count):
        replica._term_errors.append((0, ""))
        Replica._end_failing_study(replica, SimpleNamespace(add_payloads=list), state.time)
        LeaderCore(state, cluster.roster, term, state.time)
    assert state.studies[0].progress.state == StudyState.FAILED
    return state


RECURRING_ERROR = pytest.mark.xfail(strict=True, raises=AssertionError, reason="its release fails")


@pytest.mark.parametrize("error_count", [2, pytest.param(3, marks=RECURRING_ERROR)])
def test_a_study_that_ends_terms_keeps_its_committed_evaluations(error_count):
    state = start_terms_after_errors(3, error_count)
    assert state.evaluations.study_indices[state.select_committed()].tolist() == [0, 1, 2]


@pytest.mark.parametrize("study_count", [1, 3])
def test_a_study_that_ends_every_term_loses_its_committed_evaluations(study_count):
    state = start_terms_after_errors(study_count, error_count=3)
    assert np.sort(state.evaluations.study_indices).tolist() == list(range(1, study_count))
    assert any(item.commit for item in state.rounds.values()) == (study_count > 1)
