"""If K sites could miss a release, sites see the unfinished trials as new ones (P1 and P4)."""

import numpy as np
import pytest

from blindtune.coordinator.runtime.snapshot import capture_snapshot, restore_snapshot
from blindtune.protocol.roster_changes import change_roster
from blindtune.protocol.trial_table import NUMBERS_PER_ROSTER_VERSION
from blindtune.schema.study import Outcome, StudyState
from blindtune.simulation.trace.events import Alarm
from blindtune.simulation.virtual_loop import START_TIME
from tests.deterministic.seeds import run_seed
from tests.virtual.support import build_cluster
from tests.virtual.test_roster_change import audit_events


@pytest.mark.parametrize("seed", [489, 802, 1434])
def test_a_roster_that_restarts_the_earlier_trials_abandons_nothing(seed):
    assert not run_seed(seed).failures


def run_with_new_sites(is_due):
    """Add 8 sites to 4 once `is_due(state)`. Return the cluster, and the outcomes at that time."""
    cluster, outcomes = build_cluster({"trial_count": 30}), []

    def add_sites_if_due():
        leader = cluster.find_leader()
        state = leader.core.state if leader and leader.core else None
        if not (state and state.studies and is_due(state)) or state.select_committed().any():
            cluster.loop.call_later(0.01, add_sites_if_due)
            return
        outcomes.append(state.studies[0].trials.outcomes.copy())
        keys = {f"new-{index}": cluster._add_site() for index in range(8)}
        cluster.roster = cluster.rosters[2] = change_roster(cluster.roster, added_keys=keys)
        for process in [*cluster.replicas, *cluster.sites]:
            process.stop_process()
            process.start_process(cluster.roster)

    cluster.loop.call_at(START_TIME + 1.5, add_sites_if_due)
    assert cluster.run_campaign()
    state = cluster.find_leader().core.state
    assert (cluster.roster.first_trial_version, state.roster.version) == (2, 2)
    assert state.studies[0].progress.state == StudyState.COMPLETED
    assert Outcome.ABANDONED not in state.studies[0].trials.outcomes
    events = [event for events in cluster.traces.events.values() for event in events]
    assert [event.text for event in events if isinstance(event, Alarm)] == []
    audit_events(cluster)
    return state, outcomes[0]


def test_open_and_waiting_trials_go_on_after_k_new_sites_have_joined():
    state, outcomes = run_with_new_sites(lambda state: len(state.waiting) > 3)

    (study,), rows = state.studies, np.arange(len(outcomes))
    final_outcomes = study.trials.outcomes[rows]
    assert Outcome.PROMOTED in final_outcomes[outcomes == Outcome.WAITING]
    assert np.isfinite(study.trials.means[rows][outcomes == Outcome.OPEN]).any()
    np.testing.assert_equal(study.get_public_numbers(rows), rows)
    restored = restore_snapshot(capture_snapshot(state), getattr(state, "archive", None))
    assert restored.evaluations.min_number_offset == NUMBERS_PER_ROSTER_VERSION
    assert restored.studies[0].progress.restarted_offsets == study.progress.restarted_offsets


def test_a_study_end_names_a_restarted_confirmation_as_the_sites_saw_it():
    state, outcomes = run_with_new_sites(lambda state: state.evaluations.is_confirmation.sum() > 3)

    (study,) = state.studies
    rows = np.array(study.progress.winner_confirmation_rows)
    assert rows.min() < len(outcomes)
    numbers = study.create_end().confirmation_numbers
    np.testing.assert_equal(numbers, rows + NUMBERS_PER_ROSTER_VERSION)
