"""Everything that runs in one site's process."""

from blindtune.concurrency import run_until_first_exit
from blindtune.deployment.webhook import Webhook
from blindtune.site.alarm_notifier import deliver_alarms
from blindtune.site.runtime.agent import SiteAgent
from blindtune.site.runtime.status_publisher import publish_activity
from blindtune.site.traceback_sharing import publish_tracebacks
from blindtune.site.training.subprocess_backend import SubprocessBackend


async def run_agent(
    agent: SiteAgent, backend: SubprocessBackend, webhook: Webhook | None = None
) -> None:
    """Serve until cancelled."""
    await run_until_first_exit(
        agent.run(),
        publish_activity(agent, backend),
        publish_tracebacks(agent),
        backend.model_cache.maintain_files(
            agent.download_model,
            agent.request_effects,
            agent.raise_alarm,
            lambda: any(connection.is_connected for connection in agent.connections),
        ),
        *([deliver_alarms(agent, webhook)] if webhook else []),
    )
