"""Verifies many Ed25519 signatures on several cores. `cryptography` releases the GIL for each."""

import functools
import os
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

from blindtune.crypto.keys import verify_signature

_MAX_THREAD_COUNT = 8
_MIN_SIGNATURES_PER_THREAD = 16


class SignedMessage(NamedTuple):
    """The arguments of `verify_signature`."""

    public_key: bytes
    signature: bytes
    message: bytes


def _find_first_invalid(batch: Sequence[SignedMessage], indices: range) -> int | None:
    return next((index for index in indices if not verify_signature(*batch[index])), None)


def find_invalid_signature(batch: Sequence[SignedMessage]) -> int | None:
    """Return the lowest index of an invalid signature, or None. Each is verified by itself."""
    core_count = os.cpu_count() or 1
    thread_count = min(core_count, _MAX_THREAD_COUNT, len(batch) // _MIN_SIGNATURES_PER_THREAD)
    find_first_invalid = functools.partial(_find_first_invalid, batch)
    if thread_count < 2:
        return find_first_invalid(range(len(batch)))
    parts = [range(start, len(batch), thread_count) for start in range(thread_count)]
    with ThreadPoolExecutor(thread_count) as executor:
        results = executor.map(find_first_invalid, parts)
        return min((index for index in results if index is not None), default=None)
