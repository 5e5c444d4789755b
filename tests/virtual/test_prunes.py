"""P3: no site starts a trial after its prune, even if the site cannot learn of it."""

import numpy as np
import pytest

from blindtune.coordinator.rounds.barriers import Barriers
from blindtune.coordinator.scheduling.leases import Leases
from blindtune.protocol import records
from blindtune.protocol.deadlines import SITE_LEASE_SECONDS
from blindtune.schema.study import Outcome
from blindtune.simulation import scenario_faults as faults
from blindtune.simulation.trace.events import Trained
from tests.deterministic.faults import ChangeRoster, PauseStudy
from tests.virtual.support import build_cluster, list_events, list_times, run_without_failures

CANCELLATION = faults.CancelStudy(at_seconds=4.0, study="study")


def list_prune_times(cluster):
    events = list_events(cluster, records.TrialsDecided)
    has_prunes = [Outcome.PRUNED in event.outcomes for event in events]
    return list_times(cluster, records.TrialsDecided)[has_prunes]


@pytest.mark.parametrize("leader_faults", [(), (faults.PauseLeader(at_seconds=7.5),)])
def test_a_prune_awaits_the_lease_of_a_disconnected_site(leader_faults):
    cluster = build_cluster(
        {"trial_count": 100},
        training_slots=(1, 1, 1, 1),
        training_seconds=(SITE_LEASE_SECONDS - 0.5,),  # The second one starts as the lease ends.
        faults=(
            faults.DisconnectSites(at_seconds=1.0, duration_seconds=100.0, sites=(0, 1)),
            faults.CancelStudy(at_seconds=7.0, study="study"),
            *leader_faults,
        ),
    )
    cluster.run_campaign()
    cluster.loop.run_until(cluster.loop.now + 15)
    start_times = [event.time for event in cluster.traces.events[0] if isinstance(event, Trained)]
    assert len(start_times) == 2
    assert start_times[1] < list_prune_times(cluster).min()


@pytest.mark.parametrize("fault_type", [faults.KillLeader, faults.PauseLeader])
def test_a_failover_does_not_restart_the_wait_for_a_lease(fault_type):
    cut = faults.DisconnectSites(at_seconds=1.0, duration_seconds=100.0, sites=(0, 1))
    failovers = [fault_type(at_seconds=seconds, duration_seconds=1.0) for seconds in (9.0, 15.0)]
    cluster = build_cluster(
        {"trial_count": 100},
        faults=(cut, faults.CancelStudy(at_seconds=7.0, study="study"), *failovers),
    )
    cluster.run_campaign()
    release_times = list_times(cluster, records.RoundReleased)
    prune_times = list_prune_times(cluster)
    assert prune_times.min() > release_times[0] + 15
    assert prune_times.max() < release_times[-1] + 20


def test_a_prune_awaits_no_lease_of_a_site_that_has_seen_the_release():
    cluster = build_cluster({"trial_count": 100}, faults=(CANCELLATION,))
    run_without_failures(cluster)
    cancellation_time = list_times(cluster, records.StudyStateChanged)[0]
    assert list_prune_times(cluster).max() < cancellation_time + 1


@pytest.mark.parametrize("leader_faults", [(), (faults.KillLeader(at_seconds=2.0),)])
def test_a_prune_awaits_the_lease_of_a_replaced_process(leader_faults):
    restart = faults.RestartSites(at_seconds=0.7, duration_seconds=0.1, sites=(0, 1))
    cluster = build_cluster({"trial_count": 100}, faults=(restart, CANCELLATION, *leader_faults))
    run_without_failures(cluster)
    assert list_prune_times(cluster).min() > list_times(cluster, records.SitesJoined)[0] + 15


def test_a_prune_awaits_the_lease_of_a_revoked_site():
    revocation = ChangeRoster(at_seconds=2.0, duration_seconds=0.1, revoked_site=0)
    cluster = build_cluster({"trial_count": 100}, site_count=5, faults=(revocation, CANCELLATION))
    state = run_without_failures(cluster).state
    assert not state.studies[0].dataset.active_mask[0]
    adoption_time, times = list_times(cluster, records.RosterAdopted)[-1], list_prune_times(cluster)
    assert times[times >= adoption_time].min() > adoption_time + 15


def test_the_members_acknowledgements_do_not_end_the_lease_of_a_revoked_site():
    revocation = ChangeRoster(at_seconds=3.0, duration_seconds=0.1, revoked_site=0)
    pause = PauseStudy(at_seconds=0.5, duration_seconds=100.0)
    cluster = build_cluster(site_count=5, faults=(pause, revocation), time_limit_seconds=8.0)
    cluster.run_campaign()
    state = cluster.find_leader().core.state
    state.site_restart_times = {}  # The members' restarts would delay the prunes too.
    leases = Leases(state, barriers := Barriers(5, 3), 0.0)
    barriers.answered_indices[1:] = barriers.start_barrier(0.0)
    rows = np.arange(len(state.waiting))
    assert len(rows)
    assert not leases.select_prunable(rows, 15.0).any()
    assert leases.select_prunable(rows, 16.0).all()


@pytest.mark.parametrize("has_failover", [False, True])
def test_a_prune_awaits_no_replaced_process_outside_the_dataset(has_failover):
    failover = faults.KillLeader(at_seconds=1.5, duration_seconds=1.0)
    restart = faults.RestartSites(at_seconds=0.7, duration_seconds=0.1, sites=(5, 6))
    cluster = build_cluster(
        {"trial_count": 100, "dataset": "first"},
        site_count=6,
        minimum_cohort_size=4,
        dataset_groups={"first": [[0, 1], [2, 3]], "second": [[2, 3], [4, 5]]},
        faults=(restart, CANCELLATION, *[failover] * has_failover),
    )
    run_without_failures(cluster)
    assert list_prune_times(cluster).max() < list_times(cluster, records.StudyStateChanged)[0] + 1


def test_the_end_of_a_study_does_not_prune_its_recommendation():
    cluster = build_cluster(
        {"trial_count": 100},
        faults=(PauseStudy(at_seconds=0.5, duration_seconds=100.0), CANCELLATION),
    )
    study = run_without_failures(cluster).state.studies[0]
    is_stopped = (study.trials.outcomes == Outcome.STOPPED).any(axis=1)
    assert np.flatnonzero(is_stopped).tolist() == [study.recommendation.trial]
    assert not study.create_end().is_winner_confirmed
