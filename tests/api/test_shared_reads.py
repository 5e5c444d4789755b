"""Concurrent reads share their work, and cached views follow the log."""

import asyncio
import json

import numpy as np
import pytest
from msgspec.structs import replace

from blindtune.client import AsyncClient
from blindtune.coordinator.api import study_handlers, views
from blindtune.coordinator.api.coalescing import CallCoalescer
from blindtune.coordinator.api.study_cache import StudyCache
from blindtune.protocol import records
from blindtune.protocol.messages.tracebacks import Traceback
from blindtune.schema.study import Outcome, Recommendation, StudyState
from tests.api.campaign import CampaignWriter, build_spec
from tests.api.names import MARKUP_NAME


class VersionReader:
    """Reads `version` at the start of a call, and answers once `may_answer` is set."""

    def __init__(self):
        self.version = self.call_count = 0
        self.has_started, self.may_answer = asyncio.Event(), asyncio.Event()

    async def read_version(self):
        version, self.call_count = self.version, self.call_count + 1
        self.has_started.set()
        await self.may_answer.wait()
        if version < 0:
            raise ValueError(version)
        return version


@pytest.mark.parametrize("first_version", [0, -1])
async def test_callers_share_only_a_call_that_starts_after_them(first_version):
    coalescer, reader = CallCoalescer(), VersionReader()
    reader.version = first_version

    def start_calls():
        calls = (coalescer.share_call("key", reader.read_version) for _ in range(50))
        return [asyncio.create_task(call) for call in calls]

    earlier = start_calls()
    await reader.has_started.wait()
    reader.version = 1
    later = start_calls()
    await asyncio.sleep(0)
    earlier.pop(0).cancel()
    later.pop(0).cancel()
    reader.may_answer.set()

    results = await asyncio.gather(*earlier, return_exceptions=True)
    assert {repr(result) for result in results} == {"ValueError(-1)" if first_version else "0"}
    assert await asyncio.gather(*later) == [1] * 49
    assert reader.call_count == 2
    assert await coalescer.share_call("key", reader.read_version) == 1


async def test_concurrent_users_get_only_their_own_tracebacks(cluster, campaign):
    for replica in cluster.replicas:
        replica.shared_tracebacks[1] = [Traceback("chest", b"", 7, 3, "KeyError")]

    async with (
        AsyncClient(cluster.kits["operator"]) as operator,
        AsyncClient(cluster.kits["viewer"]) as viewer,
    ):
        clients = [operator, viewer] * 40
        answers = await asyncio.gather(*(client.list_failures("chest") for client in clients))

    assert [len(answer.tracebacks) for answer in answers] == [1, 0] * 40


def test_a_cached_analysis_equals_a_new_one_after_every_change(
    cluster, campaign, client, monkeypatch
):
    def get_analysis():
        analysis = client.get_analysis(MARKUP_NAME)
        return replace(analysis, study=replace(analysis.study, expected_end_time=None))

    previous = get_analysis()
    ids = cluster.replicas[0].state.evaluations.evaluation_ids.copy()
    codes, kinds = cluster.replicas[0].state.evaluations.codes[0], np.array([2], np.uint8)
    for event in (
        records.EvaluationsClosed(ids[:1], Outcome.ABANDONED),
        records.TrialsStarted(int(ids[-1]) // 8 + 1, np.array([1]), codes[:6], kinds),
        records.DeadlinesStarted(ids[-1:] + 8 + 3),
        records.RecommendationChanged(1, Recommendation(3, 1.0, 0.5, 1.5)),
        records.ClockRead(3600.0, True),
        records.CommandAccepted(1, bytes(16)),
        records.StudyStateChanged(1, StudyState.PAUSED),
    ):
        cluster.append_event(event)
        analysis = get_analysis()
        with monkeypatch.context() as patch:
            patch.setattr(views, "_views", StudyCache(0))
            patch.setattr(views, "_estimates", StudyCache(0))
            patch.setattr(study_handlers, "_analyses", StudyCache(0))
            patch.setattr(study_handlers, "_setting_fits", StudyCache(0))
            assert previous != analysis == get_analysis(), event
        previous = analysis

    monkeypatch.setattr(study_handlers, "build_analysis", None)
    cluster.append_event(records.CommandAccepted(0, bytes(16)))
    assert get_analysis() == previous


async def test_a_forwarded_read_does_not_share_another_users_refusal(cluster, campaign):
    users_path = cluster.replicas[-1].kit.directory / "users.json"
    table = json.loads(users_path.read_text())
    table["users"] = {key: user for key, user in table["users"].items() if user["name"] != "viewer"}
    users_path.write_text(json.dumps(table))

    async with (
        AsyncClient(cluster.kits["viewer"]) as viewer,
        AsyncClient(cluster.kits["operator"]) as operator,
    ):
        calls = (client.get_status() for client in [viewer, operator] * 40)
        answers = await asyncio.gather(*calls, return_exceptions=True)

    assert {answer.replica_name for answer in answers[1::2]} == {cluster.leader_name}


def test_a_release_changes_the_counts_at_once_and_the_importances_after_a_growth_of_12_percent(
    cluster, client
):
    writer, spec = CampaignWriter(cluster), build_spec(trial_count=1000)
    writer.add_study(spec, batch_count=0, batch_size=0, open_count=1)

    def release_trials(count):
        first_trial = len(writer.params[spec.name])
        ids, qualities = writer._start_trials(spec, 0, count)
        writer._release_rung(spec, 0, first_trial + np.arange(count), ids, qualities)
        return client.get_analysis(spec.name)

    first, second, third = map(release_trials, (128, 15, 1))
    assert [item.released_trial_count for item in (first, second, third)] == [128, 143, 144]
    rung = second.study.rungs[0]
    assert rung.promoted_count + rung.pruned_count == len(second.trials) == 143
    assert first.settings == second.settings != third.settings
