"""The ends of studies that the policy forbids. The coordinator sends an end only once."""

from collections.abc import Callable, Iterator
from pathlib import Path

import msgspec

from blindtune.protocol.codec import StructDecoder, encode_struct
from blindtune.protocol.messages import StudyEnd, StudyTerms
from blindtune.schema.files import create_private_directory, sync_path, write_file_atomically
from blindtune.site.training.checksums import ChecksumHeader, encode_with_checksum
from blindtune.site.training.directories import compute_path_key

DIRECTORY_NAME = "deferred-ends"


class DeferredEnd(msgspec.Struct, frozen=True):
    terms: StudyTerms
    end: StudyEnd


_header_decoder = StructDecoder[ChecksumHeader](ChecksumHeader, ValueError, "checksum")
_decoder = StructDecoder[DeferredEnd](DeferredEnd, ValueError, "deferred end")


class DeferredEnds:
    """Keeps the latest end of each study in a file. Writes are durable, and raise OSError."""

    def __init__(self, data_directory: Path) -> None:
        self._directory = data_directory / DIRECTORY_NAME

    def save_end(self, terms: StudyTerms, end: StudyEnd) -> None:
        create_private_directory(self._directory)
        encoded = encode_with_checksum(DeferredEnd(terms, end), encode_struct)
        write_file_atomically(self._get_path(terms), encoded)

    def delete_end(self, terms: StudyTerms) -> None:
        if (path := self._get_path(terms)).exists():
            path.unlink()
            sync_path(self._directory)

    def read_ends(self, raise_alarm: Callable[[str], None]) -> Iterator[DeferredEnd]:
        for path in sorted(self._directory.glob("*.msgpack")):
            if deferred := _read_end(path):
                yield deferred
            else:
                raise_alarm(
                    f"{DIRECTORY_NAME}/{path.name} is damaged or unreadable, so the site does not "
                    "train that study's winner; restore it from a backup, or delete it"
                )

    def _get_path(self, terms: StudyTerms) -> Path:
        return self._directory / f"{compute_path_key(terms.name, terms.creation_id)}.msgpack"


def _read_end(path: Path) -> DeferredEnd | None:
    try:
        encoded = path.read_bytes()
        is_intact = _header_decoder.decode(encoded).matches_content(encoded)
        return _decoder.decode(encoded) if is_intact else None
    except (OSError, ValueError):
        return None
