"""Sites that install a new roster late cost no trial."""

import numpy as np
from msgspec.structs import replace

from blindtune.coordinator.leader import core
from blindtune.coordinator.leader.commands import CreateStudy
from blindtune.schema.study import Outcome
from blindtune.simulation.virtual_loop import START_TIME
from tests.deterministic.faults import PauseStudy
from tests.deterministic.scenario import build_study_spec
from tests.virtual.support import build_cluster


def restart_processes(cluster, processes):
    for process in processes:
        process.stop_process()
        process.start_process(cluster.roster)


def reissue_roster(cluster, restarted_sites):
    version = cluster.roster.version + 1
    cluster.roster = cluster.rosters[version] = replace(cluster.roster, version=version)
    restart_processes(cluster, [*cluster.replicas, *restarted_sites])


def check_late_site_ends_no_trial(upgrade_replicas=lambda: None, end_seconds=30):
    pause = PauseStudy(at_seconds=11.5, duration_seconds=end_seconds - 10.0, study="later")
    cluster, waiting_counts = build_cluster(site_count=8, faults=(pause,)), []

    def restore_empty_log():
        assert cluster.sites[0].core.ledger.position.index > 1
        cluster.sites[0].stop_process()
        for replica in cluster.replicas:
            replica.stop_process()
            replica._snapshot = None
        del cluster.log.payloads[1:]
        reissue_roster(cluster, cluster.sites[1:])

    def count_waiting_trials():
        waiting_counts.append(len(cluster.find_leader().core.state.waiting))

    creation = CreateStudy(build_study_spec("later", trial_count=30))
    cluster.loop.call_at(START_TIME + 2, restore_empty_log)
    cluster.loop.call_at(START_TIME + 10, cluster.commands.append, creation)
    cluster.loop.call_at(START_TIME + 19, count_waiting_trials)
    cluster.loop.call_at(START_TIME + 19.5, upgrade_replicas)
    cluster.loop.call_at(START_TIME + 20, reissue_roster, cluster, cluster.sites)
    cluster.loop.call_at(START_TIME + end_seconds, count_waiting_trials)
    cluster.run_campaign()
    cluster.loop.run_until(START_TIME + end_seconds + 1)

    assert cluster.sites[0].core.ledger.position.roster_version == 3
    assert waiting_counts[1] == waiting_counts[0] > 0


def test_an_entry_lost_in_an_earlier_restore_ends_no_later_trial():
    check_late_site_ends_no_trial()


def test_an_entry_lost_before_the_upgrade_ends_no_later_trial(monkeypatch):
    monkeypatch.setattr(core, "shows_unrecorded_restore", lambda state, hello: False)
    check_late_site_ends_no_trial(monkeypatch.undo, end_seconds=50)  # Prunes await the leases.


def test_open_evaluations_wait_for_the_sites_of_their_own_dataset():
    groups = {"ct": [[index] for index in range(6)], "mri": [[index] for index in range(2, 6)]}
    cluster = build_cluster(
        {"dataset": "mri"},
        site_count=6,
        minimum_cohort_size=4,
        dataset_groups=groups,
        training_seconds=(3.0,) * 6,
    )
    open_counts = []

    def change_roster():
        open_counts.append(len(cluster.find_leader().core.state.evaluations))
        for site in cluster.sites[4:]:
            site.stop_process()
        reissue_roster(cluster, cluster.sites[:4])

    cluster.loop.call_at(START_TIME + 2, change_roster)
    cluster.loop.call_at(START_TIME + 90, restart_processes, cluster, cluster.sites[4:])
    assert cluster.run_campaign()

    (study,) = cluster.find_leader().core.state.studies
    assert open_counts[0] > 0
    assert not np.any(study.trials.outcomes == Outcome.ABANDONED)
