"""A roster change while the studies are paused loses nothing. One after a restore ends trials."""

import numpy as np
import pytest
from msgspec.structs import replace

from blindtune.audit.log_rules import LogRules
from blindtune.coordinator.api.views import capture_evaluations
from blindtune.protocol import records
from blindtune.schema.study import Outcome, StudyState
from blindtune.simulation.trace.events import Alarm
from blindtune.simulation.virtual_loop import START_TIME
from tests.deterministic.faults import (
    ChangeRoster,
    PauseStudy,
)
from tests.virtual.support import build_cluster, list_events, run_without_failures

PAUSE = PauseStudy(at_seconds=1.5, duration_seconds=14.0)


def copy_waiting_outcomes(cluster, copies):
    (study,) = cluster.find_leader().core.state.studies
    assert not study.progress.open_count
    copies.append(np.nonzero(study.trials.outcomes == Outcome.WAITING))


@pytest.mark.parametrize("revoked_sites", [[None], [0], [0, None]])
def test_waiting_trials_continue_under_the_next_roster_without_an_alarm(revoked_sites):
    changes = [
        ChangeRoster(at_seconds=6.0 + 4 * index, duration_seconds=2.0, revoked_site=site_index)
        for index, site_index in enumerate(revoked_sites)
    ]
    cluster, copies = build_cluster({"trial_count": 30}, site_count=8, faults=(PAUSE, *changes)), []
    for seconds in (5.9, 15.0):
        cluster.loop.call_at(START_TIME + seconds, copy_waiting_outcomes, cluster, copies)

    verdict = run_without_failures(cluster)

    (study,), (before, after) = verdict.state.studies, copies
    assert verdict.state.roster.version == 1 + len(changes)
    np.testing.assert_equal(after, before)
    assert Outcome.PROMOTED in study.trials.outcomes[before]
    assert (study.progress.state, verdict.counts["abandoned"]) == (StudyState.COMPLETED, 0)
    events = [event for events in cluster.traces.events.values() for event in events]
    assert [event.text for event in events if isinstance(event, Alarm)] == []
    exported = capture_evaluations(verdict.state, study)()
    np.testing.assert_equal((exported.trials, exported.rungs), np.nonzero(study.trials.outcomes))
    audit = LogRules()
    for event in list_events(cluster, records.Event):
        audit.apply_event(event)


def test_trials_that_waited_in_a_restored_log_are_not_released_again():
    cluster, copies = build_cluster({"trial_count": 60}, faults=(PAUSE,)), []
    backup = []

    def save_log():
        copy_waiting_outcomes(cluster, copies)
        backup.extend(cluster.log.payloads)

    def restore_log():
        (study,) = cluster.find_leader().core.state.studies
        assert Outcome.PROMOTED in study.trials.outcomes[copies[0]]
        cluster.roster = cluster.rosters[2] = replace(cluster.roster, version=2)
        for replica in cluster.replicas:
            replica.stop_process()
            replica._snapshot = None
            replica.start_process(cluster.roster)
        for site in cluster.sites:
            site.stop_process()
            site.start_process(cluster.roster)
        resumption = records.StudyStateChanged(0, StudyState.RUNNING)
        cluster.log.payloads[:] = [*backup, records.encode_record(cluster.loop.now, resumption)]

    cluster.loop.call_at(START_TIME + 15.0, save_log)
    cluster.loop.call_at(START_TIME + 19.0, restore_log)
    assert cluster.run_campaign()

    state = cluster.find_leader().core.state
    assert state.roster.version == 2
    assert set(state.studies[0].trials.outcomes[copies[0]]) == {Outcome.PRUNED}
