"""Replaces an invalid escrow with the seeds that it should have yielded.

A survivor knows its own self-mask secret, and its pair seed with each participant that did not
survive. It sends them only after its `Reveal`, and t of those disclose the same from valid escrows.
"""

import numpy as np

from blindtune.crypto.keys import KEY_SIZE
from blindtune.crypto.shamir import SHARE_TYPE
from blindtune.protocol import messages
from blindtune.protocol.bitmaps import encode_bitmap, split_rows
from blindtune.schema.arrays import BoolArray, UInt8Array, UInt16Array


class SeedRepair:
    """Collects the answers to one `SeedRequest`.

    Attributes:
        owners: The participants whose escrow is invalid.
        is_awaited: The survivors whose answer is missing.
        layer_secrets: That field of each answer.
    """

    def __init__(self, round_id: int, owners: BoolArray, survivors: BoolArray) -> None:
        self.request = messages.SeedRequest(round_id, encode_bitmap(owners))
        self.owners = owners
        self.is_awaited = survivors & (owners | (owners & ~survivors).any())
        self._seeds: dict[int, UInt8Array] = {}
        self.layer_secrets: dict[int, bytes] = {}

    def add_seeds(self, site_index: int, message: messages.Seeds) -> None:
        """Keep a survivor's first answer, unless it is for another leader's request."""
        if self.is_awaited[site_index] and message.owners == self.request.owners:
            self._seeds[site_index] = split_rows(message.seeds, int(self.owners.sum()), KEY_SIZE)
            self.layer_secrets[site_index] = message.layer_secrets
            self.is_awaited[site_index] = False

    def get_self_mask_secret(self, owner: int) -> UInt16Array:
        """Return what an owner that survived states as its base secret."""
        secret: UInt16Array = self._seeds[owner][self.owners[:owner].sum()].view(SHARE_TYPE)
        return secret

    def get_pair_seeds(self, owner: int) -> bytes:
        """Return one seed per roster position, as in the escrow of an owner that dropped out."""
        seeds = np.zeros((len(self.owners), KEY_SIZE), np.uint8)
        for site_index, rows in self._seeds.items():
            seeds[site_index] = rows[self.owners[:owner].sum()]
        return seeds.tobytes()
