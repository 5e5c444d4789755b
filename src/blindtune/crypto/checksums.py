"""A linear checksum modulo 2**64, which detects faults in masked vectors and in their sums.

A vector ends with one checksum word per cell, which makes the *syndrome* of that cell's words zero.
Masks cover those words too, so a mask's syndrome is uniform, and independent of its other words.
The factors are public: this is an error-detecting code, and no authentication.
See journal/decisions/checked-totals.md.
"""

from collections.abc import Sequence

import numpy as np

from blindtune.crypto.keys import KEY_SIZE, compute_digest
from blindtune.crypto.masks import generate_masks, sum_masks
from blindtune.schema.arrays import AnyArray, UInt8Array, UInt64Array


class VectorChecksum:
    """The code of one plan. Its factors are odd, so an error in one word is always detected."""

    def __init__(self, plan_digest: bytes, word_cells: UInt8Array) -> None:
        """`word_cells` ends with each cell from 0 to the highest, for the checksum words."""
        self._plan_digest, self._word_cells = plan_digest, word_cells
        self._cell_count = int(word_cells[-1]) + 1
        seed = compute_digest(b"blindtune checksum factors", plan_digest)[:KEY_SIZE]
        self._factors = sum_masks([seed], plan_digest, len(word_cells)) | np.uint64(1)
        self._factors[-self._cell_count :] = 2**64 - 1

    def append_checksum(self, values: AnyArray) -> UInt64Array:
        """Return the integers `values` in two's complement, followed by the checksum words."""
        words, checksums = values.astype(np.uint64), np.zeros(self._cell_count, np.uint64)
        np.add.at(checksums, self._word_cells[: len(words)], words * self._factors[: len(words)])
        return np.append(words, checksums)

    def compute_syndrome(self, vector: UInt64Array) -> int:
        return int(np.einsum("i,i", vector, self._factors))

    def matches_masks(self, vector: UInt64Array, syndromes: UInt64Array, first_added: int) -> bool:
        """Return whether `vector` is a code word plus masks, the first of which are subtracted."""
        expected = int(syndromes[first_added:].sum()) - int(syndromes[:first_added].sum())
        return self.compute_syndrome(vector) == expected % 2**64

    def expand_masks(self, seeds: Sequence[bytes]) -> tuple[UInt64Array, UInt64Array]:
        """Return the sum of the masks of `seeds`, and each mask's syndrome."""
        total, syndromes = np.zeros_like(self._factors), [np.zeros(0, np.uint64)]
        for masks in generate_masks(seeds, self._plan_digest, len(total)):
            total += masks.sum(axis=0)
            syndromes.append(np.einsum("ij,j->i", masks, self._factors))
        return total, np.concatenate(syndromes)
