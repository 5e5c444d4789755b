"""The process behind `blindtune site run`: an agent with a policy and real trainers."""

import asyncio
import contextlib
import logging
import signal
from pathlib import Path

from blindtune.concurrency import run_until_first_exit
from blindtune.deployment.kits import SiteKit
from blindtune.site.core.effects import SiteRules
from blindtune.site.core.state_machine import SiteCore
from blindtune.site.policy import SitePolicy
from blindtune.site.runtime.agent import SiteAgent
from blindtune.site.runtime.connection import ConnectionSettings
from blindtune.site.runtime.status import publish_activity
from blindtune.site.training.subprocess_backend import SubprocessBackend

logger = logging.getLogger(__name__)


def create_agent(
    kit: SiteKit, policy: SitePolicy, working_directory: Path, data_directory: Path
) -> SiteAgent:
    """Return the agent. Raises InputError if the policy does not accept the roster."""

    def delete_orphan_checkpoints(core: SiteCore) -> None:
        trial_ids = backend.get_checkpointed_trial_ids()
        backend.end_trials(trial_ids[core.select_ended_trials(trial_ids)])

    policy.check_roster(kit.roster)
    backend = SubprocessBackend(policy, working_directory, data_directory)
    return SiteAgent(
        kit,
        data_directory,
        SiteRules(policy.budget, policy.training_slots, policy.find_violation),
        backend,
        on_synchronized=delete_orphan_checkpoints,
        settings=ConnectionSettings(proxy_url=policy.proxy),
    )


async def serve_until_signal(agent: SiteAgent) -> None:
    """Run `agent` until SIGINT or SIGTERM."""
    task = asyncio.create_task(run_until_first_exit(agent.run(), publish_activity(agent)))
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        asyncio.get_running_loop().add_signal_handler(
            signal_number, lambda: task.cancelling() or task.cancel()
        )
    with contextlib.suppress(asyncio.CancelledError):
        await task
    logger.info("stopped")
