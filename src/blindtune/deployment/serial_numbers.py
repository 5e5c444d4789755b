"""The serial numbers of a replica's server certificates.

They are consecutive, and a replacement also revokes the next unused ones. It thereby covers the
certificates that an outdated `authority.json` lacks, and repeating it gives the same list.
"""

import hashlib
import math
from collections.abc import Iterable

MAX_LOST_CERTIFICATE_COUNT = 32
_BLOCK_SIZE = 2 * MAX_LOST_CERTIFICATE_COUNT
_INDEX_BITS = 32


def compute_next_serial_number(replica_name: str, used_numbers: Iterable[int]) -> int:
    """`used_numbers` may include those of other replicas, and the random ones of format 1."""
    sequence = _derive_sequence(replica_name)
    return max((number + 1 for number in used_numbers if number in sequence), default=sequence[0])


def compute_revoked_range(replica_name: str, used_numbers: Iterable[int]) -> range:
    sequence = _derive_sequence(replica_name)
    used_count = sequence.index(compute_next_serial_number(replica_name, used_numbers))
    block_count = math.ceil((used_count + MAX_LOST_CERTIFICATE_COUNT) / _BLOCK_SIZE)
    return sequence[: block_count * _BLOCK_SIZE]


def is_replica_serial_number(replica_name: str, number: int) -> bool:
    return number in _derive_sequence(replica_name)


def _derive_sequence(replica_name: str) -> range:
    prefix = int.from_bytes(hashlib.sha256(replica_name.encode()).digest()[:12])
    return range(prefix << _INDEX_BITS, (prefix + 1) << _INDEX_BITS)
