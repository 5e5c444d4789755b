"""What an exception costs a real replica: one request, or its term, but never its log."""

import contextlib
from unittest import mock

import numpy as np
import pytest

from blindtune.coordinator.api.notices import list_notices
from blindtune.coordinator.leader import command_order
from blindtune.coordinator.leader.commands import CreateStudy, ExtendStudy, SetStudyState
from blindtune.coordinator.leader.core import LeaderCore
from blindtune.coordinator.leader.resignation import ResignationPolicy
from blindtune.coordinator.runtime import state_loader
from blindtune.coordinator.runtime.search_router import SearchRouter
from blindtune.coordinator.scheduling.scheduler import Scheduler
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.coordinator.state.jobs import JobTable
from blindtune.coordinator.state.study import Study
from blindtune.protocol import messages, records
from blindtune.schema.api import InternalError, UnavailableError
from blindtune.schema.study import EndReason, StudyState
from tests.coordinator.replicas import RunningReplicas, wait_until_closed
from tests.deterministic.scenario import build_study_spec
from tests.shared_models.campaign import SOURCE
from tests.support.waiting import wait_until


@pytest.fixture
async def running(tmp_path):
    async with RunningReplicas(tmp_path) as running:
        await running.start_replica()
        await running.wait_for_leader()
        yield running
        assert not running.tasks[0].done()


@pytest.fixture
def replica(running):
    return running.replicas[0]


async def wait_for_term(replica, term):
    await wait_until(lambda: replica._core and replica._core.term >= term)


async def assert_state_matches_log(replica, expected_names):
    await replica.execute_command(CreateStudy(build_study_spec("last")))
    async with replica.read_state() as state:
        assert list(state.studies_by_name) == [*expected_names, "last"]
        index, entry_hash = state.log_index, state.get_entry_hash(state.log_index)
    assert (await replica.store.read_entries(0))[index - 1].entry_hash == entry_hash


async def test_an_error_before_any_change_fails_only_its_request(replica):
    with (
        mock.patch.object(command_order, "convert_command", side_effect=OverflowError("injected")),
        pytest.raises(InternalError, match="OverflowError"),
    ):
        await replica.execute_command(CreateStudy(build_study_spec()))
    await assert_state_matches_log(replica, [])
    assert replica._core.term == 1


async def test_an_error_after_a_change_ends_the_term_and_discards_the_change(replica):
    with (
        mock.patch.object(CampaignState, "_update_running_studies", side_effect=KeyError),
        pytest.raises(InternalError, match="KeyError"),
    ):
        await replica.execute_command(CreateStudy(build_study_spec()))
    await wait_for_term(replica, 2)
    await assert_state_matches_log(replica, [])


@pytest.mark.parametrize("replaces_hash", [False, True])
async def test_a_state_that_differs_from_the_log_acknowledges_nothing(replica, replaces_hash):
    await assert_state_matches_log(replica, [])
    hashes = replica._loader.state.entry_hashes
    hashes[len(hashes) - 32 * replaces_hash :] = bytes(32)
    with pytest.raises(UnavailableError):
        await replica.execute_command(ExtendStudy("last", 7))
    await wait_for_term(replica, 2)
    await assert_state_matches_log(replica, [])


async def test_an_error_in_a_message_ends_its_connection_and_the_term(running, replica):
    connection = await running.join(0)
    with mock.patch.object(LeaderCore, "handle_message", side_effect=IndexError):
        await connection.send_bytes(messages.encode_message(messages.Ready(messages.NO_IDS)))
        await wait_until_closed(connection)
    await wait_for_term(replica, 2)


@pytest.mark.parametrize("is_deleted", [False, True])
@pytest.mark.parametrize(
    ("table_name", "command"),
    [
        ("history", ExtendStudy("ended", 9)),
        ("trials", CreateStudy(build_study_spec("warm", warm_start="ended"))),
    ],
)
async def test_a_damaged_cache_is_rebuilt_from_the_log(
    replica, tmp_path, table_name, command, is_deleted
):
    await replica.execute_command(CreateStudy(build_study_spec("ended")))
    end = records.StudyStateChanged(0, StudyState.COMPLETED, end_reason=EndReason.TRIAL_COUNT)
    with (
        mock.patch.object(state_loader, "_MIN_LOG_BYTES", 0),
        mock.patch.object(command_order, "convert_command", return_value=end),
    ):
        await wait_until(lambda: not replica._tasks)
        await replica.execute_command(command)
        await wait_until(lambda: replica._loader.state.studies[0].archived)
    (path,) = tmp_path.glob(f"*/ended-studies/*.{table_name}.npz")
    path.unlink() if is_deleted else path.write_bytes(path.read_bytes().replace(b"NUMPY", b"NUMPZ"))

    with contextlib.suppress(UnavailableError):
        await replica.execute_command(command)
    await wait_for_term(replica, 2)
    await replica.execute_command(command)

    await assert_state_matches_log(replica, ["ended", "warm"][: 1 + (table_name == "trials")])
    assert replica._loader.state.studies[-2].progress.state == StudyState.RUNNING


async def test_a_deposed_leader_answers_no_read_until_it_has_replayed_its_log(replica):
    await replica.execute_command(CreateStudy(build_study_spec()))
    read_entries, indices, may_read = replica.store.read_entries, [], False

    async def read_later(after_index):
        indices.append(after_index)
        await wait_until(lambda: may_read)
        return await read_entries(after_index)

    with mock.patch.object(replica.store, "read_entries", read_later):
        await replica.store.resign_leadership()
        await wait_until(lambda: indices)
        with pytest.raises(UnavailableError, match="reloading"):
            async with replica.read_state():
                pass
        may_read = True
    await wait_for_term(replica, 2)
    await assert_state_matches_log(replica, ["study"])


async def wait_for_failure(replica, index):
    def has_failed():
        studies = replica._loader.state.studies
        return replica._core and studies[index].progress.end_reason == EndReason.INTERNAL_ERROR

    await wait_until(has_failed)
    assert "injected" in replica._loader.state.studies[index].progress.end_detail


async def test_a_study_whose_record_cannot_be_applied_fails_alone(replica):
    for name in ("healthy", "broken"):
        await replica.execute_command(CreateStudy(build_study_spec(name)))
    run_step = LeaderCore.run_step

    def run_step_with_record(core, now):
        if 1 in core.state.running_studies:
            core.log_events([records.TrialsEnqueued(1, np.full(2, 0.5))], now)
        return run_step(core, now)

    def enqueue_codes(study, codes):
        if len(codes):
            raise IndexError("injected")

    with (
        mock.patch.object(LeaderCore, "run_step", run_step_with_record),
        mock.patch.object(Study, "enqueue_codes", enqueue_codes),
    ):
        await wait_for_failure(replica, 1)
        await assert_state_matches_log(replica, ["healthy", "broken"])
    assert replica._loader.state.studies[0].progress.state == StudyState.RUNNING


async def test_an_error_in_the_maintenance_of_models_fails_only_its_study(replica):
    spec = build_study_spec("broken", shared_models=SOURCE, metric="accuracy")
    await replica.execute_command(CreateStudy(spec))
    with mock.patch.object(JobTable, "list_used_models", side_effect=KeyError("injected")):
        await wait_for_failure(replica, 0)
    assert replica._core.term == 1


async def test_an_error_in_the_election_priority_ends_no_replica(replica):
    with mock.patch.object(ResignationPolicy, "compute_priority", side_effect=KeyError) as compute:
        await wait_until(lambda: compute.call_count > 2)
    await assert_state_matches_log(replica, [])


async def test_an_error_in_the_route_of_a_search_ends_no_term(replica):
    with mock.patch.object(SearchRouter, "answer_request", side_effect=KeyError("injected")):
        await replica.execute_command(CreateStudy(build_study_spec()))
        await wait_until(lambda: replica._loader.state.studies[0].search_error)
    assert replica._core.term == 1


async def test_an_error_in_shared_planning_does_not_end_every_term(replica):
    plan_rounds = Scheduler.plan_rounds

    def plan_rounds_or_raise(scheduler, now):
        if replica._loader.state.running_studies:
            raise IndexError("injected")
        plan_rounds(scheduler, now)

    def has_failed():
        state = replica._loader.state
        return state.studies and not state.running_studies

    terms, lead_term = [], replica._lead_term

    async def record_term(term):
        terms.append(term)
        await lead_term(term)

    await replica.execute_command(CreateStudy(build_study_spec()))
    with (
        mock.patch.object(Scheduler, "plan_rounds", plan_rounds_or_raise),
        mock.patch.object(replica, "_lead_term", record_term),
    ):
        await wait_until(lambda: has_failed() or len(terms) > 2)
    assert len(terms) <= 2


async def test_an_error_in_shared_planning_pauses_the_latest_studies_until_it_stops(replica):
    names, plan_rounds = ["earlier", "broken", "later"], Scheduler.plan_rounds
    for name in names:
        await replica.execute_command(CreateStudy(build_study_spec(name)))

    def plan_rounds_or_raise(scheduler, now):
        if 1 in replica._loader.state.running_studies:
            raise IndexError("injected")
        plan_rounds(scheduler, now)

    with mock.patch.object(Scheduler, "plan_rounds", plan_rounds_or_raise):
        await wait_until(lambda: replica._core and 1 not in replica._core.state.running_studies)
        await assert_state_matches_log(replica, names)
        studies = replica._loader.state.studies
        assert [study.progress.state for study in studies[:3]] == ["running", "paused", "paused"]
        assert "IndexError('injected')" in next(list_notices(studies[2]))
        await replica.execute_command(SetStudyState("later", StudyState.RUNNING))
        assert list(list_notices(studies[2])) == []


async def test_a_recurring_error_in_a_message_pauses_no_study(running, replica):
    await replica.execute_command(CreateStudy(build_study_spec()))
    for term in 2, 3:
        connection = await running.join(0)
        with mock.patch.object(LeaderCore, "handle_message", side_effect=IndexError):
            await connection.send_bytes(messages.encode_message(messages.Ready(messages.NO_IDS)))
            await wait_until_closed(connection)
        await wait_for_term(replica, term)
    assert replica._loader.state.studies[0].progress.state == StudyState.RUNNING
