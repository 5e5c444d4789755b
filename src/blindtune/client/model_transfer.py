"""Uploads and downloads a shared model in chunks, each of which is retried across elections."""

import asyncio
import tempfile
import time
from pathlib import Path

import msgspec

from blindtune.client.transport import FailoverTransport
from blindtune.schema.api import MAX_REQUEST_BYTES
from blindtune.schema.chunk_sizes import ChunkSizer
from blindtune.schema.errors import BlindtuneError, InputError
from blindtune.schema.files import sync_path
from blindtune.schema.jobs import UploadProgress
from blindtune.schema.model_files import (
    compute_file_digest,
    compute_layout_digest,
    read_model_layout,
)
from blindtune.schema.shared_models import ModelReference

# Well below an attempt's timeout, which covers the chunk's transmission.
_CHUNK_SECONDS = 1.0


def describe_model_file(path: Path) -> ModelReference:
    """Return an unsigned reference. Raises InputError unless the coordinator accepts the file."""
    try:
        if path.exists() and not path.is_file():
            raise InputError("a model must be a regular file")
        layout = compute_layout_digest(read_model_layout(path))
        return ModelReference(compute_file_digest(path), path.stat().st_size, layout=layout)
    except (InputError, OSError) as error:
        raise InputError(f"{path}: {getattr(error, 'strerror', None) or error}") from error


def _build_path(action: str, model: ModelReference, offset: int) -> str:
    return f"/models/{action}?digest={model.digest}&size={model.size}&offset={offset}"


async def upload_file(transport: FailoverTransport, path: Path, model: ModelReference) -> None:
    """The first, empty chunk finds what the leader already has."""
    offset, data, sizer = 0, b"", ChunkSizer(_CHUNK_SECONDS, MAX_REQUEST_BYTES)
    with path.open("rb") as file:
        while True:
            start_time = time.monotonic()
            response = await transport.send_request(
                "POST", _build_path("upload", model, offset), data
            )
            sizer.record_chunk(len(data), time.monotonic() - start_time)
            progress = msgspec.json.decode(response, type=UploadProgress)
            if progress.is_stored:
                return
            offset = file.seek(progress.received_bytes)
            data = file.read(min(sizer.size_bytes, model.size - offset))
            if not data and offset < model.size:
                raise InputError(f"{path} has changed during its upload")


async def download_file(transport: FailoverTransport, model: ModelReference, path: Path) -> None:
    """Replace `path` only with a complete and intact file."""
    with tempfile.TemporaryDirectory(dir=path.parent, prefix=".") as directory:
        with (partial_path := Path(directory, "model")).open("wb") as file:
            while file.tell() < model.size:
                url_path = _build_path("download", model, file.tell())
                file.write(await transport.send_request("POST", url_path))
        if (digest := await asyncio.to_thread(compute_file_digest, partial_path)) != model.digest:
            raise BlindtuneError(
                f"the download has the SHA-256 {digest}, not {model.digest}; a replica's copy is "
                "damaged until that replica has checked it, so repeat the download later"
            )
        await asyncio.to_thread(sync_path, partial_path)
        partial_path.replace(path)
