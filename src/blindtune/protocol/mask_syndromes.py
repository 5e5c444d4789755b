"""The coordinator's check of each submission against the mask syndromes that the sites report."""

import numpy as np

from blindtune.crypto.checksums import VectorChecksum
from blindtune.protocol import messages
from blindtune.protocol.mask_layers import sum_self_masks
from blindtune.protocol.mask_removal import MaskRemoval
from blindtune.schema.arrays import BoolArray, IntArray, UInt64Array

SitePair = tuple[int, int]


class MaskSyndromes:
    """A vector's syndrome must be the signed sum of its masks', and both ends of a mask must agree.

    Attributes:
        invalid_indices: The sites whose vector contradicts their own report.
        disputes: The pairs of other sites that report different syndromes for their pair mask.
    """

    def __init__(self, plan: messages.Plan, participants: BoolArray) -> None:
        self._checksum = VectorChecksum(plan.digest, plan.get_word_cells())
        self._site_indices: IntArray = np.flatnonzero(participants)
        count = len(self._site_indices)
        self._reports: UInt64Array = np.zeros((count, count), np.uint64)
        self._has_report = np.zeros(count, np.bool_)
        self.invalid_indices: list[int] = []
        self.disputes: list[SitePair] = []

    def add_submission(self, site_index: int, submission: messages.Submit) -> None:
        """Check a participant's only submission, whose arrays have the right lengths."""
        row, report = self._site_indices.searchsorted(site_index), submission.mask_syndromes
        if not self._checksum.matches_masks(submission.masked_values, report, int(row)):
            self.invalid_indices.append(site_index)
            return
        peers = self._site_indices[self._has_report & (self._reports[:, row] != report)]
        self.disputes += [(site_index, peer) for peer in peers.tolist()]
        self._reports[row], self._has_report[row] = report, True

    def list_rejected_indices(self) -> list[int]:
        """Return the sites whose vector must not be summed. A dispute rejects both of its sites."""
        return self.invalid_indices + [index for pair in self.disputes for index in pair]

    def find_wrong_masks(self, survivors: BoolArray, removal: MaskRemoval) -> list[SitePair]:
        """Return each (survivor, owner) whose reported mask is not that of the recovered seed.

        The owner is the survivor itself for a self mask, and a dropout for a pair mask. A self mask
        can be checked only if all its layers were recovered.
        """
        is_survivor = survivors[self._site_indices]
        rows, dropouts = np.flatnonzero(is_survivor), np.flatnonzero(~is_survivor)
        pairs = np.stack(np.meshgrid(rows, dropouts), axis=-1).reshape(-1, 2)
        is_added = pairs[:, 0] < pairs[:, 1]
        rows = rows if removal.is_unmasked.all() else rows[:0]
        pairs = np.vstack([np.column_stack([rows, rows]), pairs[is_added], pairs[~is_added]])
        self_masks = (
            sum_self_masks(removal.self_seeds[:, [index]], removal.plan_digest, removal.layer_words)
            for index in range(len(rows))
        )
        self_syndromes = np.array(list(map(self._checksum.compute_syndrome, self_masks)), np.uint64)
        seeds = removal.added_seeds.tolist() + removal.subtracted_seeds.tolist()
        syndromes = np.concatenate([self_syndromes, self._checksum.expand_masks(seeds)[1]])
        is_wrong = syndromes != self._reports[*pairs.T]
        return [(site, owner) for site, owner in self._site_indices[pairs[is_wrong]].tolist()]
