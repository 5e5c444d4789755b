"""The confirm and reveal steps in one message, which saves a round trip.

A site reveals its shares only with K matching confirmations, and a survivor's self-mask share only
with proof of that survivor's submission. `SealedShares` turns both checks into conditions for
decryption (conditional disclosure of secrets, Gertner et al., 1998):

- The site encrypts its shares under a fresh key, and Shamir-shares that key with threshold K. The
  key share of each peer is encrypted with a one-time pad, which that peer discloses by confirming
  the same commit. A packed key has the threshold K + 7, so that K - 1 of its
  shares disclose nothing either.
- Each share of a self mask's base is first encrypted with a pad that its owner discloses by
  submitting. The base covers every word, so the other layers need no such pad.
- A survivor appends its own base secret. The K sites that unlock it also unlock t shares of
  it, so it discloses nothing more. It serves when that survivor's submission pads are wrong.

Pads come from the pair key, and serve nothing else: whoever recovers the key learns all its pads.
Arrays have one row per participant, in roster order.
"""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from blindtune.crypto.keys import KEY_SIZE, TAG_SIZE, decrypt_once, encrypt_once
from blindtune.crypto.pair_keys import KEY_TYPE
from blindtune.crypto.shamir import (
    SECRET_SIZE,
    SECRET_WIDTH,
    SHARE_TYPE,
    Sharing,
    derive_secret_key,
    encode_known_secrets,
    generate_secrets,
    interpolate_secrets,
    split_secrets,
)
from blindtune.protocol import messages
from blindtune.protocol.bitmaps import split_rows
from blindtune.protocol.codec import RemoteProtocolError
from blindtune.protocol.mask_layers import SECRET_COUNT
from blindtune.protocol.roster import Roster
from blindtune.protocol.sessions import SessionTable
from blindtune.protocol.share_holder import select_round_sharing
from blindtune.schema.arrays import BoolArray, IntArray, UInt8Array, UInt16Array

# A key is packed if this fraction of the sites that have just submitted would suffice for it.
_MIN_ANSWER_FRACTION = 0.9


class Pads(NamedTuple):
    """The pads that a site discloses, and those that its peers would. Its own rows are zero."""

    outgoing: UInt8Array
    incoming: UInt8Array

    def truncate_rows(self, size: int) -> "Pads":
        return Pads(self.outgoing[:, :size], self.incoming[:, :size])


class DecryptedShares(NamedTuple):
    """By holder, the fields of a `Reveal`. `shares` has shape (holders, participants, width)."""

    holders: IntArray
    shares: UInt16Array
    layer_shares: list[bytes]


def select_key_sharing(roster: Roster, is_packed: bool) -> Sharing:
    """Return a sharing with the privacy threshold K - 1."""
    return Sharing(roster.minimum_cohort_size + is_packed * (SECRET_WIDTH - 1), is_packed)


def should_pack_key(roster: Roster, submitter_count: int) -> bool:
    """A packed key needs 7 more answers. Without them, the round takes two more round trips."""
    has_margin = (
        select_key_sharing(roster, True).threshold <= _MIN_ANSWER_FRACTION * submitter_count
    )
    return has_margin and select_round_sharing(roster).is_packed


def derive_pads(
    table: SessionTable, site_index: int, participants: BoolArray, statement: bytes
) -> Pads:
    """Return the pads for `statement`, which must cover the plan digest."""
    indices = np.flatnonzero(participants)
    is_peer = indices != site_index
    keys = table.pair_keys.derive_keys(b"pad", statement, indices[is_peer])
    pads = np.zeros((2, len(indices)), KEY_TYPE)
    pads[0, is_peer], pads[1, is_peer] = keys.outgoing, keys.incoming
    return Pads(*pads.view(np.uint8).reshape(2, -1, KEY_SIZE))


def seal_shares(
    round_id: int,
    key_sharing: Sharing,
    participants: BoolArray,
    plaintext: bytes,
    confirmation_pads: Pads,
    random_bytes: Callable[[int], bytes],
) -> messages.SealedShares:
    """Encrypt `plaintext` so that the pads of enough other participants decrypt it."""
    secret = generate_secrets(random_bytes, 1)
    confirmation_pads = confirmation_pads.truncate_rows(key_sharing.share_size)
    key_shares = split_secrets(secret, key_sharing, len(participants), random_bytes)
    key_rows = key_shares[participants, 0].astype(SHARE_TYPE).view(np.uint8)
    return messages.SealedShares(
        round_id,
        pads=confirmation_pads.outgoing.tobytes(),
        key_shares=(key_rows ^ confirmation_pads.incoming).tobytes(),
        ciphertext=encrypt_once(derive_secret_key(secret[0]), plaintext),
    )


def _gather_rows(fields: list[bytes], positions: IntArray, sharing: Sharing) -> UInt16Array:
    """Return rows `positions` of each field, with shape (fields, positions, share_width)."""
    rows = np.empty((len(fields), len(positions)), f"V{sharing.share_size}")
    for output, field in zip(rows, fields, strict=True):
        np.frombuffer(field, rows.dtype).take(positions, out=output, mode="clip")
    return rows.view(SHARE_TYPE).reshape(*rows.shape, -1)


def _transpose_rows(rows: UInt16Array) -> UInt16Array:
    transposed = np.ascontiguousarray(rows.view(f"V{rows[0, 0].nbytes}")[..., 0].T)
    return transposed.view(SHARE_TYPE).reshape(*transposed.shape, -1)


class SealedShareCollector:
    """Decrypts a quorum of `SealedShares`: those of the required sites, and the first others.

    The submission pads are in memory only, so only the leader that committed the round can use it.

    Attributes:
        suspect_indices: After a failed decryption, the site that probably caused it.
    """

    def __init__(
        self,
        roster: Roster,
        is_key_packed: bool,
        participants: BoolArray,
        submission_pads: dict[int, bytes],
        ignored: BoolArray,
        required: BoolArray,
    ) -> None:
        """`submission_pads` has the `Submit.pads` of each survivor.

        The survivors in `required` supply their own secrets, unless they are too many.
        """
        self.is_key_packed = is_key_packed
        self._sharing = select_round_sharing(roster)
        self._key_sharing = select_key_sharing(roster, is_key_packed)
        self._threshold = threshold = self._key_sharing.threshold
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
        """Keep a participant's first message, until there are enough."""
        count = len(self._participant_indices)
        split_rows(message.pads, count, self._key_sharing.share_size)
        split_rows(message.key_shares, count, self._key_sharing.share_size)
        size = count * self._sharing.share_size
        if not size <= len(message.ciphertext) - SECRET_SIZE - TAG_SIZE <= size * SECRET_COUNT:
            raise RemoteProtocolError(
                f"a ciphertext of {len(message.ciphertext)} bytes does not fit {count} participants"
            )
        slot_count = 0 if self._required[site_index] else 1
        is_awaited = self._senders[site_index] and not self._has_sealed[site_index]
        if is_awaited and slot_count <= self._free_slot_count:
            self._free_slot_count -= slot_count
            self._messages[site_index] = message
            self._has_sealed[site_index] = True

    def decrypt_shares(self) -> DecryptedShares | None:
        """Return the holders and their shares, or None if a message is corrupt.

        A wrong submission pad yields wrong shares, which the commitments then reject.
        """
        holders, sealed = np.array(list(self._messages)), list(self._messages.values())
        positions = self._participant_indices.searchsorted(holders)
        key_rows = _gather_rows([item.key_shares for item in sealed], positions, self._key_sharing)
        key_shares = _transpose_rows(key_rows)
        key_pads = _gather_rows([item.pads for item in sealed], positions, self._key_sharing)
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
        no_pads = bytes(len(self._participant_indices) * self._sharing.share_size)
        pads = [self._submission_pads.get(i, no_pads) for i in self._participant_indices.tolist()]
        shares = _transpose_rows(_gather_rows(pads, positions, self._sharing))
        base_parts = (item[: len(no_pads)] + item[-SECRET_SIZE:] for item in plaintexts)
        rows = np.frombuffer(b"".join(base_parts), SHARE_TYPE).reshape(len(holders), -1)
        shares ^= rows[:, :-SECRET_WIDTH].reshape(shares.shape)
        if (is_required := self._required[holders]).any():
            shares[:, positions[is_required]] = encode_known_secrets(
                rows[is_required, -SECRET_WIDTH:], holders, self._sharing.share_width
            )
        layer_shares = [item[len(no_pads) : -SECRET_SIZE] for item in plaintexts]
        return DecryptedShares(holders, shares, layer_shares)
