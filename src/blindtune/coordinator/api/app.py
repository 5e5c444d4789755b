"""The aiohttp application that a replica serves on its API port."""

from aiohttp import web

from blindtune.coordinator.api.anonymous_limits import AnonymousLimiter
from blindtune.coordinator.api.context import ReplicaInterface
from blindtune.coordinator.api.dashboard_files import CONTENT_SECURITY_POLICY, list_dashboard_routes
from blindtune.coordinator.api.dispatch import Dispatcher, translate_errors
from blindtune.coordinator.api.http_server import create_application
from blindtune.coordinator.api.peers import PeerClient
from blindtune.coordinator.api.routes import ROUTES

LIMITER_KEY = web.AppKey("limiter", AnonymousLimiter)

_SECURITY_HEADERS = {
    "Cache-Control": "no-store",
    "Content-Security-Policy": CONTENT_SECURITY_POLICY,
    "Referrer-Policy": "no-referrer",
    "X-Content-Type-Options": "nosniff",
}


def create_api_application(replica: ReplicaInterface) -> web.Application:
    """Return the API, health checks, metrics and dashboard of `replica`."""
    peers = PeerClient(replica.kit)
    dispatcher = Dispatcher(replica, peers)
    limiter = AnonymousLimiter(dispatcher.has_valid_token)
    application = create_application([translate_errors, limiter.limit_request])
    application[LIMITER_KEY] = limiter
    application.add_routes(map(dispatcher.build_route_definition, ROUTES))
    application.add_routes(list_dashboard_routes())
    application.on_response_prepare.append(_add_security_headers)
    application.cleanup_ctx.append(peers.open_session)
    return application


async def _add_security_headers(request: web.Request, response: web.StreamResponse) -> None:
    response.headers.update(_SECURITY_HEADERS)
