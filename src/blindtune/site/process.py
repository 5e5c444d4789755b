"""Everything that runs in one site's process."""

from pathlib import Path

from blindtune.concurrency import run_until_first_exit
from blindtune.deployment.kits import SiteKit
from blindtune.deployment.webhook import Webhook
from blindtune.site.alarm_notifier import deliver_alarms
from blindtune.site.policy import SitePolicy
from blindtune.site.runtime.service import create_agent_with_backend
from blindtune.site.runtime.status_publisher import publish_activity
from blindtune.site.traceback_sharing import publish_tracebacks


async def serve_site(
    kit: SiteKit,
    policy: SitePolicy,
    working_directory: Path,
    data_directory: Path,
    webhook: Webhook | None = None,
) -> None:
    """Serve until cancelled. Raises InputError if the policy does not accept the roster."""
    agent, backend = create_agent_with_backend(kit, policy, working_directory, data_directory)
    await run_until_first_exit(
        agent.run(),
        publish_activity(agent, backend),
        publish_tracebacks(agent),
        *([deliver_alarms(agent, webhook)] if webhook else []),
    )
