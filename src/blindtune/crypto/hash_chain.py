"""The hash chain over the coordinator's log. Log indices start at 1."""

from blindtune.crypto.keys import DIGEST_SIZE, compute_digest
from blindtune.crypto.redaction import redact_payload

GENESIS_HASH = bytes(DIGEST_SIZE)


def compute_entry_hash(previous_hash: bytes, index: int, payload: bytes) -> bytes:
    """Return the hash that commits to the entry at `index` and to every earlier entry."""
    return compute_digest(
        b"blindtune log entry", previous_hash, index.to_bytes(8, "little"), redact_payload(payload)
    )
