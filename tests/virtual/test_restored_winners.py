"""A site whose last entry a restore has lost learns every study's winner again."""

import pytest
from msgspec.structs import replace

from blindtune.coordinator.leader.announcements import SyncBuilder
from blindtune.coordinator.leader.commands import ExtendStudy
from blindtune.protocol.messages import Hello
from tests.virtual.support import build_cluster


@pytest.mark.parametrize("is_running", [False, True])
def test_a_sync_after_a_restore_replaces_the_winners_of_lost_entries(is_running):
    cluster = build_cluster()
    cluster.run_campaign()
    state = cluster.find_leader().core.state
    (study,) = state.studies
    winner_number = study.recommendation.trial
    if is_running:
        cluster.commands.append(ExtendStudy(study.spec.name, 1000))
        cluster.loop.run_until(cluster.loop.now + 2)
    assert study.progress.is_final != is_running
    position = state.get_position()
    hello = Hello(
        term=1,
        session=state.sessions[0],
        profile=state.profiles[0],
        log_index=position.index,
        ledger_roster_version=1,
        trial_limit=state.evaluations.trial_limit,
        study_count=1,
        entry_hash=position.entry_hash,
    )
    assert SyncBuilder(state).build_sync(0, hello).update.study_ends == []

    for lost in (
        replace(hello, log_index=position.index + 9),
        replace(hello, entry_hash=bytes(32)),
    ):
        (end,) = SyncBuilder(state).build_sync(0, lost).update.study_ends
        assert end.winner_number == (None if is_running else study.recommendation.trial)
        assert end.previous_winner_number == (winner_number if is_running else None)

    state.restored_version = 2  # The ledger can be as old as the log, and `studies/` newer.
    ends = SyncBuilder(state).build_sync(0, hello).update.study_ends
    assert [item.winner_number for item in ends] == [end.winner_number]
    current = replace(hello, ledger_roster_version=2)
    assert SyncBuilder(state).build_sync(0, current).update.study_ends == []
