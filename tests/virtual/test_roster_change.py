"""A roster change loses nothing. One after a restore ends trials."""

import numpy as np
import pytest
from msgspec.structs import replace

from blindtune.audit.log_rules import LogRules
from blindtune.audit.report import RecordError
from blindtune.coordinator.api.views import capture_evaluations
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.protocol import messages, records
from blindtune.protocol.roster_changes import change_roster
from blindtune.protocol.trial_table import (
    convert_evaluation_ids,
)
from blindtune.schema.study import Outcome, StudyState
from blindtune.simulation.trace.events import Alarm
from blindtune.simulation.virtual_loop import START_TIME
from blindtune.site.core import update_rules
from tests.deterministic.faults import (
    ChangeRoster,
    PauseStudy,
)
from tests.deterministic.verdict import verify_campaign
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
    audit_events(cluster)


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
        events = [records.RollbackSuspected(), records.StudyStateChanged(0, StudyState.RUNNING)]
        payloads = [records.encode_record(cluster.loop.now, event) for event in events]
        cluster.log.payloads[:] = backup + payloads

    cluster.loop.call_at(START_TIME + 15.0, save_log)
    cluster.loop.call_at(START_TIME + 19.0, restore_log)
    assert cluster.run_campaign()

    state = cluster.find_leader().core.state
    assert state.roster.version == 2
    assert set(state.studies[0].trials.outcomes[copies[0]]) == {Outcome.PRUNED}


class RunningChange:
    """Restarts the replicas with the next roster once every site has sent a `message_type`.

    The leader receives none of those messages. The sites restart `site_delay` seconds later.
    """

    def __init__(self, message_type, site_delay, revoked_site=0, is_restore=False):
        self.cluster = cluster = build_cluster({"trial_count": 30}, site_count=8)
        self._site_delay, self._revoked_site, self._is_restore = (
            site_delay,
            revoked_site,
            is_restore,
        )
        senders = set()

        def intercept_message(site_index, message):
            if cluster.roster.version > 1 or not isinstance(message, message_type):
                return message
            if not senders and not list_events(cluster, records.TrialsDecided):
                return message
            if site_index not in senders and len(senders) == len(cluster.sites) - 1:
                cluster.loop.call_later(0, self._restart_replicas)
            senders.add(site_index)
            return None

        cluster.network.intercept_message = intercept_message

    def _restart_replicas(self):
        cluster, revoked_site = self.cluster, self._revoked_site
        state = cluster.find_leader().core.state
        self.open_ids = state.evaluations.evaluation_ids.copy()
        self.planned_ids = self.open_ids[state.evaluations.round_id > 0]
        self.committed_ids = self.open_ids[state.select_committed()]
        cluster.roster = cluster.rosters[2] = change_roster(
            cluster.roster,
            added_keys={"added": cluster._add_site()} if revoked_site is None else {},
            revoked_indices=() if revoked_site is None else (revoked_site,),
            allow_isolation=True,
        )
        self._restart_processes(cluster.replicas)
        if self._is_restore:
            seen_index = max(site.core.ledger.position.index for site in cluster.sites)
            del cluster.log.payloads[seen_index:]
            for replica in cluster.replicas:
                replica._snapshot = None
        if revoked_site is None:
            cluster.sites[-1].start_process(cluster.roster)
        else:
            cluster.sites[revoked_site].stop_process()
        sites = [site for site in cluster.sites if site.index != revoked_site]
        for site in sites:  # Until its restart, a site refuses the new roster.
            site.outages.append((cluster.loop.now, cluster.loop.now + self._site_delay))
        cluster.loop.call_later(self._site_delay, self._restart_processes, sites)

    def _restart_processes(self, processes):
        for process in processes:
            process.stop_process()
            process.start_process(self.cluster.roster)


def audit_events(cluster):
    audit = LogRules()
    for event in list_events(cluster, records.Event):
        audit.apply_event(event)


def list_released_ids(cluster):
    events = list_events(cluster, records.RoundReleased)
    return np.concatenate([event.evaluation_ids for event in events])


@pytest.mark.parametrize("revoked_site", [None, 0])
@pytest.mark.parametrize("message_type", [messages.Ready, messages.Submit, messages.SealedShares])
def test_every_open_evaluation_is_released_once(message_type, revoked_site):
    change = RunningChange(message_type, 90.0, revoked_site)

    verdict = run_without_failures(change.cluster)

    assert (verdict.counts["study_completed"], verdict.counts["abandoned"]) == (1, 0)
    assert len(change.planned_ids if message_type is messages.Submit else change.open_ids)
    assert len(change.committed_ids) or message_type is not messages.SealedShares
    released_ids = list_released_ids(change.cluster)
    is_committed = np.isin(change.open_ids, change.committed_ids)
    np.testing.assert_equal(np.isin(change.open_ids, released_ids), is_committed)
    new_ids = convert_evaluation_ids(change.open_ids, 2)
    np.testing.assert_equal(np.isin(new_ids, released_ids), ~is_committed)
    audit_events(change.cluster)


@pytest.mark.parametrize("is_restore", [False, True])
def test_a_committed_round_that_cannot_finish_gets_no_second_total(is_restore):
    change = RunningChange(messages.SealedShares, 0.0, is_restore=is_restore)

    assert change.cluster.run_campaign()

    assert len(change.committed_ids)
    new_ids = convert_evaluation_ids(change.committed_ids, 2)
    for event in list_events(change.cluster, records.RoundPlanned):
        assert not np.isin(new_ids, event.plan.evaluation_ids).any()
    audit_events(change.cluster)


def test_the_audit_and_the_checker_report_a_total_under_each_roster(monkeypatch):
    monkeypatch.setattr(
        CampaignState, "select_committed", lambda self: self.evaluations.round_id < 0
    )
    target = "blindtune.coordinator.leader.restoration.shows_lost_entry"
    monkeypatch.setattr(update_rules, "_check_repeated_trials", lambda *arguments: None)
    monkeypatch.setattr(target, lambda state, hello: False)
    cluster = RunningChange(messages.SealedShares, 0.0).cluster

    assert "two rosters unmask a total" in str(verify_campaign(cluster).failures)
    with pytest.raises(RecordError, match="stays open under a new roster after a committed round"):
        audit_events(cluster)
