"""The OpenAPI 3.1 description, generated from the routes and their types."""

import inspect
from collections.abc import Sequence
from importlib.metadata import version
from typing import Any

import msgspec

from blindtune.coordinator.api.route import (
    BINARY_MEDIA_TYPE,
    JSON_MEDIA_TYPE,
    Access,
    Route,
    Server,
)
from blindtune.schema.api import ALLOW_STALE_HEADER, ErrorResponse

_REFERENCE_TEMPLATE = "#/components/schemas/{name}"


def build_openapi_description(routes: Sequence[Route]) -> dict[str, Any]:
    """Return the description of `routes` as a JSON-compatible dictionary."""
    components: dict[str, Any] = {}
    paths: dict[str, dict[str, Any]] = {}
    for route in routes:
        paths.setdefault(route.path, {})[route.method.lower()] = _build_operation(route, components)
    return {
        "openapi": "3.1.0",
        "info": {"title": "blindtune", "version": version("blindtune")},
        "paths": paths,
        "components": {
            "schemas": components,
            "securitySchemes": {"token": {"type": "http", "scheme": "bearer"}},
        },
    }


def _build_operation(route: Route, components: dict[str, Any]) -> dict[str, Any]:
    def describe_content(content_type: Any) -> dict[str, Any]:
        if content_type is bytes:
            return {route.media_type: {}}
        (schema,), used = msgspec.json.schema_components(
            [content_type], ref_template=_REFERENCE_TEMPLATE
        )
        components.update(used)
        return {JSON_MEDIA_TYPE: {"schema": schema}}

    summary, _, details = (inspect.getdoc(route.handler) or "").partition("\n")
    query_details = route.types["query"].__doc__ if "query" in route.types else None
    operation: dict[str, Any] = {
        "operationId": route.handler.__name__,
        "summary": summary,
        "description": " ".join(f"{details} {query_details or ''}".split()),
        "security": [] if route.access is Access.PUBLIC else [{"token": []}],
        "parameters": _list_parameters(route),
        "responses": {
            "200": {"description": "Success.", "content": describe_content(route.types["return"])},
            "default": {
                "description": "An error. After status 429 or 503, retry on any replica.",
                "content": describe_content(ErrorResponse),
            },
        },
    }
    if "body" in route.types:
        is_binary = route.types["body"] is bytes
        content = {BINARY_MEDIA_TYPE: {}} if is_binary else describe_content(route.types["body"])
        operation["requestBody"] = {"required": True, "content": content}
    return operation


def _list_parameters(route: Route) -> list[dict[str, Any]]:
    parameters: list[dict[str, Any]] = []
    if "{name}" in route.path:
        schema = {"type": "string"}
        parameters.append({"name": "name", "in": "path", "required": True, "schema": schema})
    if "query" in route.types:
        (definition,) = msgspec.json.schema(route.types["query"])["$defs"].values()
        for name, schema in definition["properties"].items():
            parameters.append({"name": name, "in": "query", "schema": schema})
    if route.access is Access.READ and route.server is not Server.LOCAL:
        parameters.append(
            {
                "name": ALLOW_STALE_HEADER,
                "in": "header",
                "description": "Answer from this replica's log, without contacting the leader.",
                "schema": {"type": "boolean", "default": False},
            }
        )
    return parameters
