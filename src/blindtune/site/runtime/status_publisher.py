"""Writes a running agent's activity to its status file."""

import asyncio
import os

from blindtune.site.runtime.agent import SiteAgent
from blindtune.site.runtime.status import Activity, ReplicaStatus, TrainerStatus, write_activity
from blindtune.site.training.subprocess_backend import SubprocessBackend

STATUS_INTERVAL_SECONDS = 1.0


async def publish_activity(agent: SiteAgent, backend: SubprocessBackend) -> None:
    """Rewrite the status file after changes, at most once per `STATUS_INTERVAL_SECONDS`."""
    await agent.has_opened_ledger.wait()
    while True:
        agent.has_changed.clear()
        activity = describe_activity(agent, backend)
        await asyncio.to_thread(write_activity, agent.data_directory, activity)
        await asyncio.sleep(STATUS_INTERVAL_SECONDS)
        await agent.has_changed.wait()


def describe_activity(agent: SiteAgent, backend: SubprocessBackend) -> Activity:
    problems = map(agent.find_connection_problem, range(len(agent.connections)))
    trainings = dict(backend.get_counts())
    if agent.has_started.is_set():
        trainings["queued"] += agent.core.count_queued_trainings()
    return Activity(
        process_id=os.getpid(),
        profile=agent.rules.profile,
        replicas=[
            ReplicaStatus(connection.endpoint.name, problem is None, problem)
            for connection, problem in zip(agent.connections, problems, strict=True)
        ],
        trainings=trainings,
        trainers=[
            TrainerStatus(
                *trainer_id,
                health.error is None,
                health.list_problems(),
                backend.code.get_version(trainer_id),
            )
            for trainer_id, health in backend.health.items()
        ]
        + [
            TrainerStatus(
                *trainer_id,
                scorer.error is None and backend.model_cache.problem is None,
                list(filter(None, [scorer.error or scorer.warning, backend.model_cache.problem])),
                backend.code.get_version(trainer_id),
            )
            for trainer_id, scorer in backend.scorers.items()
        ],
        notices=list(dict.fromkeys(agent.notices)),
    )
