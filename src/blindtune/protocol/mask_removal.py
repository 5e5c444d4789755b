"""The last step of unmasking, as a value that worker processes can compute in parts."""

from dataclasses import dataclass, replace

import numpy as np

from blindtune.crypto.masks import sum_masks
from blindtune.protocol.mask_layers import sum_self_masks
from blindtune.schema.arrays import AnyArray, BoolArray, UInt64Array

# Initializing the cipher for a mask takes as long as generating and adding this many words.
_MASK_SETUP_WORDS = 1000


@dataclass(frozen=True)
class MaskRemoval:
    """A masked sum and the seeds of its remaining masks, as arrays of 16-byte elements.

    Attributes:
        is_unmasked: Per word, whether all of its layers are known.
        layer_words: Shape (known layers, words): which words a layer masks.
        self_seeds: Shape (known layers, survivors).
        added_seeds, subtracted_seeds: By dropout and survivor, one per pair of those.
    """

    round_id: int
    plan_digest: bytes
    masked_sum: UInt64Array
    is_unmasked: BoolArray
    layer_words: BoolArray
    self_seeds: AnyArray
    added_seeds: AnyArray
    subtracted_seeds: AnyArray

    def estimate_cost(self) -> int:
        """Return the cost of `compute_totals` in mask words. A word takes 1 to 2 ns."""
        pair_count = len(self.added_seeds) + len(self.subtracted_seeds)
        self_cost = int(self.layer_words.sum()) + len(self.layer_words) * _MASK_SETUP_WORDS
        pair_cost = len(self.masked_sum) + _MASK_SETUP_WORDS
        return len(self.self_seeds[0]) * self_cost + pair_count * pair_cost

    def split_seeds(self, part_count: int) -> list["MaskRemoval"]:
        """Return parts of equal cost, whose totals add up to this one's modulo 2**64."""
        return [
            replace(
                self,
                masked_sum=np.zeros_like(self.masked_sum) if index else self.masked_sum,
                self_seeds=self.self_seeds[:, index::part_count],
                added_seeds=self.added_seeds[index::part_count],
                subtracted_seeds=self.subtracted_seeds[index::part_count],
            )
            for index in range(part_count)
        ]

    def compute_totals(self) -> UInt64Array:
        """Return `masked_sum` without the masks, and with 0 for the words that stay masked."""
        length = len(self.masked_sum)
        return self.is_unmasked * (
            self.masked_sum
            - sum_self_masks(self.self_seeds, self.plan_digest, self.layer_words)
            - sum_masks(self.added_seeds.tolist(), self.plan_digest, length)
            + sum_masks(self.subtracted_seeds.tolist(), self.plan_digest, length)
        )
