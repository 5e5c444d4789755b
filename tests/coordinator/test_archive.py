"""A state whose ended studies are archived answers like one that keeps everything in memory."""

import contextlib
import gc
import shutil
import tracemalloc
from unittest.mock import Mock

import numpy as np
import pytest

from blindtune.coordinator.api.views import build_study, capture_evaluations
from blindtune.coordinator.leader.announcements import SyncBuilder
from blindtune.coordinator.leader.commands import ExtendStudy, SetStudyState
from blindtune.coordinator.runtime import state_loader
from blindtune.coordinator.runtime.snapshot import SnapshotError
from blindtune.coordinator.runtime.snapshot_archive import FileArchive, capture_ended_studies
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.crypto.hash_chain import GENESIS_HASH
from blindtune.protocol import array_format, messages, records
from blindtune.protocol.codec import encode_struct
from blindtune.protocol.roster_changes import change_roster
from blindtune.schema.study import Recommendation, StudyState
from blindtune.store.log_file import LogFile, chain_payloads
from tests.studies.support import PROFILE, ScriptedCampaign


@pytest.fixture(scope="module")
def log():
    """The entries and the state of overlapping studies, an extension and a larger roster."""
    campaign = ScriptedCampaign()
    for name, trial_count in (("extended", 6), ("long", 30), ("empty", 6)):
        campaign.create_study(name, trial_count=trial_count, sampler="random")
    campaign.execute_command(SetStudyState("empty", StudyState.CANCELLED))
    campaign.run_to_end()
    campaign.create_study("warm", trial_count=12, sampler="random", warm_start="long")
    campaign.run_steps(3)
    campaign.execute_command(ExtendStudy("extended", 12))
    campaign.run_to_end()
    campaign.create_study("running", sampler="random")
    campaign.run_steps(3)
    keys = {f"added-{index}": bytes([100 + index]) * 32 for index in range(4)}
    campaign.log_event(records.RosterAdopted(change_roster(campaign.state.roster, added_keys=keys)))
    payloads = campaign.payloads + campaign.outbox.effects.payloads
    return chain_payloads(GENESIS_HASH, 1, payloads), campaign.state


@pytest.fixture
def load_state(log, tmp_path, monkeypatch):
    monkeypatch.setattr(state_loader, "_MIN_LOG_BYTES", 0)
    monkeypatch.setattr(state_loader, "_LOG_TO_SNAPSHOT_RATIO", 0)
    monkeypatch.setattr(state_loader, "_KEPT_HASH_COUNT", 8)
    with contextlib.closing(LogFile(tmp_path / "log", is_writable=True)) as file:
        file.insert_entries(log[0])

    async def apply_log(entries_per_snapshot=5, loader=None):
        loader = loader or state_loader.StateLoader(tmp_path, tmp_path / "log")
        await loader.reset_state()
        for entry in log[0][loader.state.log_index :]:
            loader.apply_entry(entry)
            if entry.index % entries_per_snapshot == 0:
                await loader.wait_for_snapshot()
        await loader.wait_for_snapshot()
        return loader.state

    return apply_log


def describe_sync(state, log_index):
    hello = messages.Hello(1, state.sessions[0], PROFILE, log_index, 1, 0, 0)
    sync = SyncBuilder(state).build_sync(0, hello)
    charges = sync.charged_ids, sync.rho_accounts, encode_struct(sync.shares)
    return charges, sync.site_entry_hash, encode_struct(sync.update)


def describe_state(state):
    """Return what exports, warm starts, the list of studies and returning sites receive."""
    return {
        "exports": [vars(capture_evaluations(state, study)()) for study in state.studies],
        "sources": [vars(study.copy_results()) | {"population": 0} for study in state.studies],
        "views": [
            build_study(Mock(get_time=lambda: state.time), state, study)
            for study in state.studies[:-1]
        ],
        "recommendations": [study.read_recommendations() for study in state.studies],
        "syncs": [describe_sync(state, index) for index in range(0, state.log_index, 40)],
        "closed_count": state.count_closed_evaluations(),
    }


async def test_ended_studies_leave_memory_and_the_snapshot(log, load_state, tmp_path, caplog):
    for _ in ("from the log", "from the snapshot"):
        state = await load_state()
        assert [bool(study.archived) for study in state.studies] == [True] * 4 + [False]
        assert set(state.history.study_index) == {4}
        assert len(state.entry_hashes) < 20 * len(GENESIS_HASH)
        np.testing.assert_equal(describe_state(state), describe_state(log[1]))
    assert len(list(tmp_path.glob("ended-studies/*"))) == 3 * 4
    with np.load(tmp_path / "snapshot.npz") as snapshot:
        assert [name for name in snapshot if name.endswith("/means")] == ["4/means"]
    assert caplog.text == ""


async def test_ended_studies_leave_memory_however_little_the_log_grows(load_state, monkeypatch):
    monkeypatch.setattr(state_loader, "_MIN_LOG_BYTES", 2**40)
    assert not any(study.archived for study in (await load_state(1)).studies)
    monkeypatch.setattr(state_loader, "_MIN_ENDED_RELEASE_COUNT", 20)
    assert (await load_state(1)).studies[1].archived


async def test_a_study_that_is_extended_while_its_tables_are_written_loses_nothing(log, load_state):
    events = [type(records.decode_record(entry.payload).event) for entry in log[0]]
    state = await load_state(entries_per_snapshot=events.index(records.StudyExtended) - 1)
    assert [bool(study.archived) for study in state.studies[:2]] == [False, True]
    np.testing.assert_equal(describe_state(state), describe_state(log[1]))


@pytest.mark.parametrize("is_deleted", [False, True])
async def test_a_reload_rebuilds_a_damaged_archive(log, load_state, tmp_path, is_deleted):
    loader = state_loader.StateLoader(tmp_path, tmp_path / "log")
    state = await load_state(loader=loader)
    (path,) = tmp_path.glob("ended-studies/1-*.trials.npz")
    means = state.studies[1].trials.means.tobytes()
    path.write_bytes(path.read_bytes().replace(means, bytes(len(means))))
    if is_deleted:
        shutil.rmtree(path.parent)

    with pytest.raises(SnapshotError, match=r"cannot read .*trials\.npz"):
        describe_state(state)

    assert loader.has_damaged_archive
    np.testing.assert_equal(describe_state(await load_state(50, loader)), describe_state(log[1]))
    assert not loader.has_damaged_archive
    np.testing.assert_equal(describe_state(await load_state(50)), describe_state(log[1]))


def test_an_ended_study_keeps_about_17_kilobytes(tmp_path):
    campaign, state, study_count = ScriptedCampaign(), CampaignState(), 10
    space = {f"x{index}": {"type": "float", "low": 0.0, "high": 1.0} for index in range(12)}
    for payload in campaign.outbox.collect_effects().payloads:
        state.apply_payload(payload)
    for index in range(study_count):
        campaign.create_study(f"study-{index}", search_space=space)
        first_id, codes = campaign.state.evaluations.trial_limit, np.zeros(100 * len(space))
        campaign.log_event(records.TrialsStarted(first_id, np.full(100, index), codes))
        for trial in range(100):
            recommendation = Recommendation(trial, 0.5, 0.4, 0.6)
            campaign.log_event(records.RecommendationChanged(index, recommendation))
        campaign.fail_evaluations(campaign.state.evaluations.evaluation_ids.copy())
        campaign.log_event(records.StudyStateChanged(index, StudyState.COMPLETED))
    state.archive = archive = FileArchive(tmp_path, tmp_path / "log")
    tracemalloc.start()
    try:
        for payload in campaign.outbox.effects.payloads:
            state.apply_payload(payload)
        state.archive_studies(
            dict(enumerate(map(archive.write_study, capture_ended_studies(state))))
        )
        state.archive_entry_hashes(state.log_index)
        array_format._recently_decoded.clear()  # Its size does not depend on the studies.
        gc.collect()
        retained_bytes, _ = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    if not all(study.archived for study in state.studies):
        pytest.fail("a study was not archived")
    assert [len(study.read_recommendations()) for study in state.studies] == [100] * study_count
    assert retained_bytes / study_count < 1.2 * 17_000
