"""The table of endpoints."""

import functools
from typing import Any

from blindtune.coordinator.api import cluster_handlers as cluster
from blindtune.coordinator.api import failure_handlers as failures
from blindtune.coordinator.api import model_handlers as models
from blindtune.coordinator.api import quota_handlers as quotas
from blindtune.coordinator.api import request_handlers as requests
from blindtune.coordinator.api import study_handlers as studies
from blindtune.coordinator.api.context import ApiContext
from blindtune.coordinator.api.metrics import METRICS_MEDIA_TYPE, get_metrics
from blindtune.coordinator.api.openapi import build_openapi_description
from blindtune.coordinator.api.route import BINARY_MEDIA_TYPE, Access, Route, Server
from blindtune.schema.api import API_PREFIX

_STUDY = f"{API_PREFIX}/studies/{{name}}"

_declare_public = functools.partial(Route, "GET", access=Access.PUBLIC, server=Server.LOCAL)
_declare_read = functools.partial(Route, "GET")
_declare_write = functools.partial(Route, "POST", access=Access.WRITE, server=Server.LEADER)


async def get_openapi_description(context: ApiContext) -> dict[str, Any]:
    """Return this description."""
    return _OPENAPI_DESCRIPTION


ROUTES = (
    _declare_write(f"{API_PREFIX}/studies", studies.create_study),
    _declare_read(f"{API_PREFIX}/studies", studies.list_studies),
    _declare_read(_STUDY, studies.get_study),
    _declare_write(f"{_STUDY}/pause", studies.pause_study),
    _declare_write(f"{_STUDY}/resume", studies.resume_study),
    _declare_write(f"{_STUDY}/cancel", studies.cancel_study),
    _declare_write(f"{_STUDY}/extend", studies.extend_study),
    _declare_write(f"{_STUDY}/confirm", studies.confirm_study),
    _declare_write(f"{_STUDY}/accept", studies.accept_result),
    _declare_write(f"{_STUDY}/queue", studies.enqueue_trials),
    _declare_write(f"{_STUDY}/requests", requests.request_evaluation),
    _declare_read(f"{_STUDY}/requests", requests.list_requests),
    _declare_write(f"{_STUDY}/finish", requests.finish_study),
    _declare_write(f"{_STUDY}/jobs/lease", models.lease_job, is_repeated=True),
    _declare_write(f"{_STUDY}/jobs/result", models.finish_job),
    _declare_write(f"{API_PREFIX}/models/upload", models.upload_model, is_repeated=True),
    _declare_write(
        f"{API_PREFIX}/models/download",
        models.download_model,
        server=Server.LOCAL,
        media_type=BINARY_MEDIA_TYPE,
        is_repeated=True,
    ),
    _declare_write(f"{API_PREFIX}/noise", models.forecast_noise, is_repeated=True),
    _declare_read(f"{_STUDY}/recommendations", studies.list_recommendations),
    _declare_read(f"{_STUDY}/analysis", studies.get_analysis, is_expensive=True),
    _declare_read(f"{_STUDY}/failures", failures.list_failures, depends_on_user=True),
    _declare_read(f"{_STUDY}/evaluations", studies.list_evaluations, is_expensive=True),
    _declare_read(
        f"{_STUDY}/evaluations.npz",
        studies.download_evaluations,
        media_type=BINARY_MEDIA_TYPE,
        is_expensive=True,
    ),
    _declare_read(
        f"{API_PREFIX}/status", cluster.get_status, server=Server.LEADER, describes_replica=True
    ),
    _declare_read(f"{API_PREFIX}/sites", cluster.list_sites, server=Server.LEADER),
    _declare_read(f"{API_PREFIX}/quotas", quotas.list_quotas),
    _declare_write(f"{API_PREFIX}/quotas", quotas.set_quota),
    _declare_read(f"{API_PREFIX}/offers", cluster.list_offers),
    _declare_write(f"{API_PREFIX}/workload", cluster.get_workload),
    _declare_read(f"{API_PREFIX}/replicas", cluster.check_replicas, server=Server.LOCAL),
    _declare_public(f"{API_PREFIX}/log/position", cluster.get_log_position, server=Server.LEADER),
    _declare_read(
        f"{API_PREFIX}/log",
        cluster.download_log_page,
        media_type="application/vnd.msgpack",
        is_expensive=True,
    ),
    _declare_read("/metrics", get_metrics, server=Server.LOCAL, media_type=METRICS_MEDIA_TYPE),
    _declare_public("/healthz", cluster.check_liveness),
    _declare_public("/readyz", cluster.check_readiness, server=Server.SYNCHRONIZED),
    _declare_public(f"{API_PREFIX}/openapi.json", get_openapi_description),
)

_OPENAPI_DESCRIPTION = build_openapi_description(ROUTES)
