"""The confirm and reveal steps in one message, which saves a round trip.

A site reveals its shares only with K matching confirmations, and a survivor's self-mask share only
with proof of that survivor's submission. `SealedShares` turns both checks into conditions for
decryption (conditional disclosure of secrets, Gertner et al., 1998):

- The site encrypts its shares under a fresh key, and Shamir-shares that key with threshold K. The
  key share of each peer is encrypted with a one-time pad, which that peer discloses by confirming
  the same plan digest and survivors.
- Each self-mask share is first encrypted with a pad that its owner discloses by submitting.
- A survivor appends its own self-mask secret. The K sites that unlock it also unlock t shares of
  it, so it discloses nothing more. It serves when that survivor's submission pads are wrong.

Pads come from the pair key, and serve nothing else: whoever recovers the key learns all its pads.
Arrays have one row per participant, in roster order.
"""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from blindtune.crypto.keys import TAG_SIZE, decrypt_once, encrypt_once
from blindtune.crypto.shamir import (
    SECRET_WIDTH,
    SHARE_SIZE,
    SHARE_TYPE,
    derive_secret_key,
    generate_secrets,
    interpolate_secrets,
    split_secrets,
)
from blindtune.protocol import messages
from blindtune.protocol.bitmaps import split_rows
from blindtune.protocol.roster import Roster
from blindtune.protocol.sessions import SessionTable
from blindtune.schema.arrays import BoolArray, IntArray, UInt8Array, UInt16Array

_ROW_TYPE = np.dtype(f"V{SHARE_SIZE}")


class Pads(NamedTuple):
    """The pads that a site discloses, and those that its peers would. Its own rows are zero."""

    outgoing: UInt8Array
    incoming: UInt8Array


def derive_pads(
    table: SessionTable, site_index: int, participants: BoolArray, statement: bytes
) -> Pads:
    """Return the pads for `statement`, which must cover the plan digest."""
    indices = np.flatnonzero(participants)
    is_peer = indices != site_index
    keys = table.pair_keys.derive_keys(b"pad", statement, indices[is_peer])
    pads = np.zeros((2, len(indices)), _ROW_TYPE)
    pads[0, is_peer], pads[1, is_peer] = keys.outgoing, keys.incoming
    return Pads(*pads.view(np.uint8).reshape(2, -1, SHARE_SIZE))


def seal_shares(
    round_id: int,
    roster: Roster,
    participants: BoolArray,
    plaintext: bytes,
    confirmation_pads: Pads,
    random_bytes: Callable[[int], bytes],
) -> messages.SealedShares:
    """Encrypt `plaintext` so that the pads of K - 1 other participants decrypt it."""
    secret = generate_secrets(random_bytes, 1)
    key_shares = split_secrets(secret, roster.minimum_cohort_size, roster.site_count, random_bytes)
    key_rows = key_shares[participants, 0].astype(SHARE_TYPE).view(np.uint8)
    return messages.SealedShares(
        round_id,
        pads=confirmation_pads.outgoing.tobytes(),
        key_shares=(key_rows ^ confirmation_pads.incoming).tobytes(),
        ciphertext=encrypt_once(derive_secret_key(secret[0]), plaintext),
    )


def _gather_rows(fields: list[bytes], positions: IntArray) -> UInt16Array:
    """Return rows `positions` of each field, with shape (fields, positions, SECRET_WIDTH)."""
    rows = np.empty((len(fields), len(positions)), _ROW_TYPE)
    for output, field in zip(rows, fields, strict=True):
        np.frombuffer(field, _ROW_TYPE).take(positions, out=output, mode="clip")
    return rows.view(SHARE_TYPE).reshape(*rows.shape, SECRET_WIDTH)


def _transpose_rows(rows: UInt16Array) -> UInt16Array:
    transposed = np.ascontiguousarray(rows.view(_ROW_TYPE)[..., 0].T)
    return transposed.view(SHARE_TYPE).reshape(*transposed.shape, SECRET_WIDTH)


class SealedShareCollector:
    """Decrypts K `SealedShares` of a round: those of the required sites, and the first others.

    The submission pads are in memory only, so only the leader that committed the round can use it.

    Attributes:
        suspect_indices: After a failed decryption, the site that probably caused it.
    """

    def __init__(
        self,
        threshold: int,
        participants: BoolArray,
        submission_pads: dict[int, bytes],
        ignored: BoolArray,
        required: BoolArray,
    ) -> None:
        """`submission_pads` has the `Submit.pads` of each survivor.

        The survivors in `required` supply their own secrets, unless there are more than K of them.
        """
        self._threshold = threshold
        self._senders = participants & ~ignored
        required = required & self._senders
        self._required = required & (required.sum() <= threshold)
        self._free_slot_count = threshold - int(self._required.sum())
        self.suspect_indices: IntArray = np.zeros(0, np.int64)
        self._participant_indices = np.flatnonzero(participants)
        self._submission_pads = submission_pads
        self._messages: dict[int, messages.SealedShares] = {}
        self._has_sealed = np.zeros_like(participants)

    @property
    def has_quorum(self) -> bool:
        return len(self._messages) == self._threshold

    def can_reach_quorum(self, is_connected: BoolArray) -> bool:
        """Return whether the messages so far and those of the connected sites suffice."""
        possible = self._has_sealed | self._senders & is_connected
        return bool(possible.sum() >= self._threshold and possible[self._required].all())

    def add_message(self, site_index: int, message: messages.SealedShares) -> None:
        """Keep a participant's first message, until there are K."""
        count = len(self._participant_indices)
        split_rows(message.pads, count, SHARE_SIZE)
        split_rows(message.key_shares, count, SHARE_SIZE)
        split_rows(message.ciphertext, 1, (count + 1) * SHARE_SIZE + TAG_SIZE)
        slot_count = 0 if self._required[site_index] else 1
        is_awaited = self._senders[site_index] and not self._has_sealed[site_index]
        if is_awaited and slot_count <= self._free_slot_count:
            self._free_slot_count -= slot_count
            self._messages[site_index] = message
            self._has_sealed[site_index] = True

    def decrypt_shares(self) -> tuple[IntArray, UInt16Array] | None:
        """Return the K holders and their shares, or None if a message is corrupt.

        A wrong submission pad yields wrong shares, which the commitments then reject.
        """
        holders, sealed = np.array(list(self._messages)), list(self._messages.values())
        positions = self._participant_indices.searchsorted(holders)
        key_shares = _transpose_rows(_gather_rows([item.key_shares for item in sealed], positions))
        key_pads = _gather_rows([item.pads for item in sealed], positions)
        key_pads[np.diag_indices(len(holders))] = 0
        key_shares ^= key_pads
        plaintexts = [
            decrypt_once(derive_secret_key(secret), item.ciphertext) or b""
            for secret, item in zip(interpolate_secrets(holders, key_shares), sealed, strict=True)
        ]
        has_failed = np.array([not plaintext for plaintext in plaintexts])
        if has_failed.any():
            # A wrong ciphertext or key share spoils its own message, and wrong pads all others.
            is_suspect = has_failed if 2 * has_failed.sum() <= len(holders) else ~has_failed
            self.suspect_indices = holders[is_suspect]
            return None
        no_pads = bytes(len(self._participant_indices) * SHARE_SIZE)
        pads = [self._submission_pads.get(i, no_pads) for i in self._participant_indices.tolist()]
        shares = _transpose_rows(_gather_rows(pads, positions))
        rows = np.frombuffer(b"".join(plaintexts), SHARE_TYPE)
        rows = rows.reshape(len(holders), -1, SECRET_WIDTH)
        shares ^= rows[:, :-1]
        # Shares that all equal a secret are those of a constant polynomial.
        is_required = self._required[holders]
        shares[:, positions[is_required]] = rows[is_required, -1]
        return holders, shares
