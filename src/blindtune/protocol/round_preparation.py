"""The coordinator's side of a round before its plan. `coordinator.rounds` ends each phase."""

from collections.abc import Iterator

import numpy as np

from blindtune.crypto.keys import KEY_SIZE, TAG_SIZE
from blindtune.crypto.shamir import COMMITMENT_SIZE
from blindtune.protocol import messages
from blindtune.protocol.bitmaps import encode_bitmap, split_rows
from blindtune.protocol.mask_layers import FIRST_RANK_SECRET
from blindtune.protocol.roster import Roster
from blindtune.protocol.share_holder import count_escrowed_secrets, select_round_sharing
from blindtune.schema.arrays import AnyArray, BoolArray, UInt8Array


class RoundPreparation:
    """Collects escrows, routes their shares, and collects the acknowledgements.

    Attributes:
        sessions: The session table, for the sites that miss `Open`.
        unacknowledged_shares: By receiver, from the routing on.
    """

    def __init__(
        self,
        roster: Roster,
        round_id: int,
        table_digest: bytes,
        sessions: list[messages.Session | None] | None = None,
        share_threshold: int = 0,
    ) -> None:
        self.round_id = round_id
        self.share_threshold = share_threshold
        self.sessions = sessions
        self.unacknowledged_shares: dict[int, messages.Shares] = {}
        self.table_digest = table_digest
        self._site_count = site_count = roster.site_count
        self.has_escrowed = np.zeros(site_count, np.bool_)
        self.has_acknowledged = np.zeros(site_count, np.bool_)
        self.seed_ciphertexts: dict[int, bytes] = {}
        self.commitments: dict[int, UInt8Array] = {}
        # Row r has the ciphertexts for site r, from the sites r - `_distances` in cyclic order.
        sharing = select_round_sharing(roster, share_threshold)
        self._distances = np.arange(sharing.privacy_threshold + 1, site_count)
        self._row_size = count_escrowed_secrets(roster) * sharing.share_size
        shape = site_count, len(self._distances)
        self._share_ciphertexts: AnyArray | None = np.zeros(shape, f"V{self._row_size}")

    def add_escrow(self, site_index: int, escrow: messages.Escrow) -> None:
        """Keep a site's first escrow, unless the shares have been routed."""
        shares = split_rows(escrow.share_ciphertexts, len(self._distances), self._row_size)
        commitments = split_rows(escrow.commitments, FIRST_RANK_SECRET, COMMITMENT_SIZE)
        split_rows(escrow.seed_ciphertext, 1, self._site_count * KEY_SIZE + TAG_SIZE)
        if self._share_ciphertexts is not None and not self.has_escrowed[site_index]:
            self.has_escrowed[site_index] = True
            receivers = (site_index + self._distances) % self._site_count
            indices = receivers * len(receivers) + np.arange(len(receivers))
            self._share_ciphertexts.put(indices, shares.view(self._share_ciphertexts.dtype))
            self.seed_ciphertexts[site_index] = escrow.seed_ciphertext
            self.commitments[site_index] = commitments

    def route_shares(self) -> Iterator[tuple[int, messages.Shares]]:
        """Yield the message for each site. One that has not escrowed can still hold shares."""
        ciphertexts, self._share_ciphertexts = self._share_ciphertexts, None
        if ciphertexts is None:
            return
        bitmap = encode_bitmap(self.has_escrowed)
        for receiver, row in enumerate(ciphertexts):
            shares = messages.Shares(self.round_id, bitmap, row.view(np.uint8).data)
            self.unacknowledged_shares[receiver] = shares
            yield receiver, shares

    def free_share_matrix(self) -> None:
        """Copy the unacknowledged shares, which are views of the matrix of all shares."""
        self.unacknowledged_shares = {
            receiver: messages.Shares(
                self.round_id, shares.senders, memoryview(bytes(shares.ciphertexts))
            )
            for receiver, shares in self.unacknowledged_shares.items()
        }

    def add_acknowledgement(self, site_index: int) -> None:
        """Record that the site holds its shares."""
        self.unacknowledged_shares.pop(site_index, None)
        if self._share_ciphertexts is None and self.has_escrowed[site_index]:
            self.has_acknowledged[site_index] = True

    def create_late_plan(self, site_index: int, plan: messages.Plan) -> messages.LatePlan:
        """Return `plan` with whatever else the site may have missed."""
        shares = self.unacknowledged_shares.get(site_index)
        has_table = shares is None or self.has_escrowed[site_index]
        return messages.LatePlan(
            plan, self.table_digest, None if has_table else self.sessions, shares
        )

    def remove_sites(self, sites: BoolArray) -> None:
        """Exclude sites that restarted, and so lost their secrets."""
        self.has_escrowed[sites] = self.has_acknowledged[sites] = False

    def select_participants(self, candidates: BoolArray) -> BoolArray:
        """Return the candidates that have escrowed, and hold the shares of all that have."""
        return candidates & self.has_acknowledged
