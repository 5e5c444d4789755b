"""Expansion of seeds into additive masks over the integers modulo 2**64."""

from collections.abc import Iterator, Sequence

import numpy as np
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from blindtune.crypto.keys import TAG_SIZE
from blindtune.schema.arrays import UInt64Array

_WORD = np.dtype("<u8")
# One NumPy call sums this many masks, while they are still in the processor's cache.
_MASKS_PER_BATCH = 16


def generate_masks(
    seeds: Sequence[bytes], plan_digest: bytes, length: int
) -> Iterator[UInt64Array]:
    """Yield batches with one row of `length` words per seed. Each overwrites the previous one.

    A mask is the keystream of AES-128-GCM (NIST SP 800-38D) with the seed as the key and the whole
    `plan_digest` as the nonce, read as little-endian words. A seed must key nothing else. The tag
    is discarded: `cryptography` initializes GCM several times faster than plain counter mode.
    """
    zeros = bytes(_WORD.itemsize * length)
    ciphertexts = np.empty((_MASKS_PER_BATCH, len(zeros) + TAG_SIZE), np.uint8)
    buffers = [ciphertext.data for ciphertext in ciphertexts]
    masks = ciphertexts.view(_WORD)[:, :length]
    for start in range(0, len(seeds), _MASKS_PER_BATCH):
        batch = seeds[start : start + _MASKS_PER_BATCH]
        for seed, buffer in zip(batch, buffers, strict=False):
            AESGCM(seed).encrypt_into(plan_digest, zeros, None, buffer)
        yield masks[: len(batch)]


def sum_masks(seeds: Sequence[bytes], plan_digest: bytes, length: int) -> UInt64Array:
    """Return the sum modulo 2**64 of one mask of `length` words per seed."""
    total = np.zeros(length, dtype=np.uint64)
    for masks in generate_masks(seeds, plan_digest, length):
        total += masks.sum(axis=0)
    return total
