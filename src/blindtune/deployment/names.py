"""Names of sites, users and consortia, and the directory names derived from them."""

import hashlib
import re
import unicodedata
from collections.abc import Sequence

from blindtune.schema.errors import InputError

MAX_NAME_LENGTH = 200
MAX_LISTED_NAME_COUNT = 8
MAX_SLUG_LENGTH = 48
_LAYOUT_CHANGING_CLASSES = {"LRE", "RLE", "LRO", "RLO", "PDF", "LRI", "RLI", "FSI", "PDI"}


def normalize_name(name: str, description: str) -> str:
    """Return `name` in Unicode NFC with single spaces. Errors call it `description`."""
    normalized = " ".join(unicodedata.normalize("NFC", name).split())
    if not 1 <= len(normalized) <= MAX_NAME_LENGTH:
        raise InputError(
            f"{description} {normalized[:40]!r} has {len(normalized)} characters; "
            f"it must have between 1 and {MAX_NAME_LENGTH}"
        )
    if normalized.isprintable():
        return normalized
    for character in normalized:
        if (
            unicodedata.category(character) in {"Cc", "Cs"}
            or unicodedata.bidirectional(character) in _LAYOUT_CHANGING_CLASSES
        ):
            raise InputError(
                f"{description} {normalized!r} contains the control character "
                f"U+{ord(character):04X}"
            )
    return normalized


def derive_directory_name(name: str) -> str:
    """Return one lower-case ASCII path component that is distinct for distinct names.

    A name that is already in that form is kept. Any other gets a hash suffix after `_`, which a
    kept name cannot contain.
    """
    ascii_name = unicodedata.normalize("NFKD", name).encode("ascii", "ignore").decode().lower()
    slug = "-".join(re.findall("[a-z0-9]+", ascii_name))[:MAX_SLUG_LENGTH]
    if slug == name:
        return slug
    return f"{slug}_{hashlib.sha256(name.encode()).hexdigest()[:12]}"


def format_fingerprint(content: bytes) -> str:
    """Return 160 bits of the SHA-256 of `content`, grouped for reading aloud."""
    return hashlib.sha256(content).digest()[:20].hex("-", 2)


def match_fingerprint(typed: str, actual: str) -> bool:
    """Compare two fingerprints, ignoring letter case and separators."""
    return re.sub(r"[\s:-]", "", typed.lower()) == actual.replace("-", "")


def join_names(names: Sequence[str]) -> str:
    omitted_count = len(names) - MAX_LISTED_NAME_COUNT
    suffix = f" and {omitted_count} more" if omitted_count > 0 else ""
    return ", ".join(names[:MAX_LISTED_NAME_COUNT]) + suffix
