"""The declaration of an endpoint. It drives both dispatch and the OpenAPI description."""

import enum
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from functools import cached_property
from typing import Any, get_type_hints

JSON_MEDIA_TYPE = "application/json"
BINARY_MEDIA_TYPE = "application/octet-stream"


class Access(enum.Enum):
    """Who may call an endpoint."""

    PUBLIC = enum.auto()
    READ = enum.auto()
    WRITE = enum.auto()


class Server(enum.Enum):
    """Which replica answers. A request that allows stale reads is never forwarded."""

    LOCAL = enum.auto()
    SYNCHRONIZED = enum.auto()  # The local replica, once it has applied the leader's last entry.
    LEADER = enum.auto()


@dataclass(frozen=True)
class Route:
    """An endpoint.

    Attributes:
        handler: Takes the `ApiContext`, then `name`, `body` and `query` as keyword arguments where
            the route has them. Its docstring is the summary. Its return annotation is the
            response type, unless it returns encoded bytes of `media_type`.
        is_expensive: Whether the handler's work grows with the campaign. Such handlers run one at
            a time, which bounds the memory and the CPU time that they take from the round engine.
        describes_replica: Whether a replica answers a stale read even before it has caught up.
        depends_on_user: Whether a GET's handler needs the user. Otherwise it gets an anonymous one
            and any caller's token, and concurrent requests of all users share its answer.
        is_repeated: Whether a write is a poll or a chunk, which the replica's output omits.
    """

    method: str
    path: str
    handler: Callable[..., Awaitable[Any]]
    access: Access = Access.READ
    server: Server = Server.SYNCHRONIZED
    media_type: str = JSON_MEDIA_TYPE
    is_expensive: bool = False
    describes_replica: bool = False
    depends_on_user: bool = False
    is_repeated: bool = False

    @cached_property
    def types(self) -> dict[str, Any]:
        """The handler's annotations, by parameter name and "return"."""
        return get_type_hints(self.handler)
