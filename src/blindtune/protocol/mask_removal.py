"""The last step of unmasking, as a value that worker processes can compute in parts."""

from dataclasses import dataclass, replace

import numpy as np

from blindtune.crypto.masks import sum_masks
from blindtune.protocol.deadline_ranks import sum_self_masks
from blindtune.schema.arrays import AnyArray, UInt8Array, UInt64Array

# Initializing the cipher for a mask takes as long as generating and adding this many words.
_MASK_SETUP_WORDS = 1000


@dataclass(frozen=True)
class MaskRemoval:
    """A masked sum and the seeds of its remaining masks, as arrays of 16-byte elements.

    Attributes:
        self_seeds: Shape (the highest ranks, survivors). The lower ranks stay masked.
        added_seeds, subtracted_seeds: By dropout and survivor, one per pair of those.
    """

    round_id: int
    plan_digest: bytes
    masked_sum: UInt64Array
    word_ranks: UInt8Array
    self_seeds: AnyArray
    added_seeds: AnyArray
    subtracted_seeds: AnyArray

    @property
    def first_rank(self) -> int:
        return int(self.word_ranks.max()) + 1 - len(self.self_seeds)

    def estimate_cost(self) -> int:
        """Return the cost of `compute_totals` in mask words. A word takes 1 to 2 ns."""
        mask_count = len(self.self_seeds[0]) + len(self.added_seeds) + len(self.subtracted_seeds)
        return mask_count * (len(self.masked_sum) + _MASK_SETUP_WORDS)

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
        """Return `masked_sum` without the masks, and with 0 for the words below `first_rank`."""
        length = len(self.masked_sum)
        return (self.word_ranks >= self.first_rank) * (
            self.masked_sum
            - sum_self_masks(self.self_seeds, self.plan_digest, self.word_ranks)
            - sum_masks(self.added_seeds.tolist(), self.plan_digest, length)
            + sum_masks(self.subtracted_seeds.tolist(), self.plan_digest, length)
        )
