"""A linear checksum modulo 2**64, which detects faults in masked vectors and in their sums.

A vector ends with a checksum word, which makes its *syndrome* zero. Masks cover that word too, so a
mask's syndrome is uniform, and independent of its other words. The factors are public: this is an
error-detecting code, and no authentication. See journal/decisions/checked-totals.md.
"""

from collections.abc import Sequence

import numpy as np

from blindtune.crypto.keys import KEY_SIZE, compute_digest
from blindtune.crypto.masks import generate_masks, sum_masks
from blindtune.schema.arrays import AnyArray, UInt64Array


class VectorChecksum:
    """The code of one plan. Its factors are odd, so an error in one word is always detected."""

    def __init__(self, plan_digest: bytes, value_count: int) -> None:
        self._plan_digest = plan_digest
        seed = compute_digest(b"blindtune checksum factors", plan_digest)[:KEY_SIZE]
        self._factors = sum_masks([seed], plan_digest, value_count + 1) | np.uint64(1)
        self._factors[-1] = 2**64 - 1

    def append_checksum(self, values: AnyArray) -> UInt64Array:
        """Return the integers `values` in two's complement, followed by their checksum word."""
        vector = np.append(values.astype(np.uint64), np.uint64(0))
        vector[-1] = self.compute_syndrome(vector)
        return vector

    def compute_syndrome(self, vector: UInt64Array) -> int:
        return int(np.einsum("i,i", vector, self._factors))

    def expand_masks(self, seeds: Sequence[bytes]) -> tuple[UInt64Array, UInt64Array]:
        """Return the sum of the masks of `seeds`, and each mask's syndrome."""
        total, syndromes = np.zeros_like(self._factors), [np.zeros(0, np.uint64)]
        for masks in generate_masks(seeds, self._plan_digest, len(total)):
            total += masks.sum(axis=0)
            syndromes.append(np.einsum("ij,j->i", masks, self._factors))
        return total, np.concatenate(syndromes)
