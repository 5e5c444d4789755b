"""The dashboard's static files. They hold no data, so they need no token."""

from pathlib import Path

from aiohttp import web
from aiohttp.typedefs import Handler

DASHBOARD_DIRECTORY = Path(__file__).with_name("dashboard")
CONTENT_SECURITY_POLICY = (
    "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; "
    "base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
    "require-trusted-types-for 'script'; trusted-types sign-out-worker"
)

# The second is the scope of sign-out-worker.js.
_PAGE_PATHS = ("/", "/dashboard/sign-out/")
_MEDIA_TYPES = {
    ".css": "text/css",
    ".html": "text/html",
    ".js": "text/javascript",
    ".svg": "image/svg+xml",
}


def list_dashboard_routes() -> list[web.RouteDef]:
    """Return the files' routes. Files are read now, so no request path reaches the disk."""
    paths = [path for path in DASHBOARD_DIRECTORY.iterdir() if path.suffix in _MEDIA_TYPES]
    return [
        web.get(url_path, _create_handler(path))
        for path in paths
        for url_path in (_PAGE_PATHS if path.suffix == ".html" else [f"/dashboard/{path.name}"])
    ]


def _create_handler(path: Path) -> Handler:
    content = path.read_bytes()

    async def serve_file(request: web.Request) -> web.Response:
        return web.Response(body=content, content_type=_MEDIA_TYPES[path.suffix], charset="utf-8")

    return serve_file
