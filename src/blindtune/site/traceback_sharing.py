"""The tracebacks that a site's administrator has approved, which the agent sends to the replicas.

Only `share_traceback` writes one, and no message of the coordinator leads to it.
"""

import asyncio
import contextlib
from pathlib import Path

import msgspec

from blindtune.protocol.messages import SharedTracebacks, encode_message
from blindtune.protocol.messages.tracebacks import MAX_TRACEBACK_COUNT, Traceback
from blindtune.schema.errors import InputError
from blindtune.schema.files import create_private_directory, sync_path
from blindtune.site.runtime.agent import SiteAgent
from blindtune.site.training.checksums import read_json_file, write_json_file
from blindtune.site.training.directories import compute_path_key
from blindtune.site.training.failure_output import get_output_path, read_failures

DIRECTORY_NAME = "shared-tracebacks"
POLL_INTERVAL_SECONDS = 2.0
_ID_LENGTH = 10


class LocalTraceback(msgspec.Struct, frozen=True):
    """`id` covers the content, so it stands for nothing but what the administrator has read.

    Attributes:
        output_path: The trainer's whole output, which is never shared. None once it is deleted.
    """

    id: str
    traceback: Traceback
    is_shared: bool
    output_path: str | None


def compute_traceback_id(traceback: Traceback) -> str:
    return compute_path_key(traceback)[:_ID_LENGTH]


def read_shared_tracebacks(data_directory: Path) -> dict[str, Traceback]:
    """Return them by id. A damaged file is not shared."""
    tracebacks = {}
    for path in sorted((data_directory / DIRECTORY_NAME).glob("*.json"))[:MAX_TRACEBACK_COUNT]:
        with contextlib.suppress(OSError, InputError):
            tracebacks[path.stem] = read_json_file(path, Traceback)
    return tracebacks


def list_tracebacks(data_directory: Path, includes_messages: bool) -> list[LocalTraceback]:
    """Return those of the kept failures, the latest first, and then the other shared ones."""
    shared, items = read_shared_tracebacks(data_directory), {}
    for failure in read_failures(data_directory):
        traceback = failure.create_traceback(includes_messages)
        path = get_output_path(data_directory, failure.training)
        key = compute_traceback_id(traceback)
        items[key] = LocalTraceback(
            key, traceback, key in shared, str(path) if path.exists() else None
        )
    for key, traceback in shared.items():
        items.setdefault(key, LocalTraceback(key, traceback, True, None))
    return list(items.values())


def find_traceback(data_directory: Path, traceback_id: str) -> LocalTraceback:
    for includes_messages in (False, True):
        for item in list_tracebacks(data_directory, includes_messages):
            if item.id == traceback_id.strip().lower():
                return item
    raise InputError(
        f"there is no traceback with the id {traceback_id!r} in {data_directory}; "
        "`blindtune site tracebacks` lists them"
    )


def share_traceback(data_directory: Path, item: LocalTraceback) -> None:
    if len(read_shared_tracebacks(data_directory).keys() - {item.id}) >= MAX_TRACEBACK_COUNT:
        raise InputError(
            f"the site shares {MAX_TRACEBACK_COUNT} tracebacks, which is the limit; "
            "run `blindtune site withdraw-traceback` first"
        )
    create_private_directory(directory := data_directory / DIRECTORY_NAME)
    write_json_file(directory / f"{item.id}.json", item.traceback)


def withdraw_traceback(data_directory: Path, item: LocalTraceback) -> None:
    if item.is_shared:
        (path := data_directory / DIRECTORY_NAME / f"{item.id}.json").unlink(missing_ok=True)
        sync_path(path.parent)


async def publish_tracebacks(agent: SiteAgent) -> None:
    """Keep the approved tracebacks current on every connection, until cancelled."""
    await agent.has_started.wait()
    sent: dict[object, list[Traceback]] = {}
    while True:
        shared = await asyncio.to_thread(read_shared_tracebacks, agent.data_directory)
        tracebacks = list(shared.values())
        outboxes = [connection.outbox for connection in agent.connections if connection.outbox]
        for outbox in outboxes:
            if sent.get(outbox, []) != tracebacks:
                outbox.put_payload(encode_message(SharedTracebacks(tracebacks)))
        sent = dict.fromkeys(outboxes, tracebacks)
        await asyncio.sleep(POLL_INTERVAL_SECONDS)
