"""A site's pair keys: key derivation with keyed BLAKE2b (RFC 7693), and keystreams of AES-GCM.

A round needs several operations per peer, whose cost is mostly the initialization of a hash or a
cipher. So each pair key is initialized once per session.
"""

import hashlib
import struct
from collections.abc import Mapping
from typing import NamedTuple

import numpy as np
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from blindtune.crypto.keys import KEY_SIZE
from blindtune.schema.arrays import AnyArray, IntArray

KEY_TYPE = np.dtype(f"V{KEY_SIZE}")

_UPWARD_STREAM, _DOWNWARD_STREAM = b"\2", b"\3"
_pack_pair = struct.Struct("<II").pack


class DerivedKeys(NamedTuple):
    """Three independent keys per peer. A site's `outgoing` key is its peer's `incoming` key."""

    outgoing: AnyArray
    incoming: AnyArray
    shared: AnyArray


class PairKey:
    """The key of two sessions, bound to both site indices.

    Attributes:
        state: A keyed hash that has absorbed the indices. Derivations extend a copy of it.
        cipher: Its key is the digest of `state` itself, which no derivation returns.
    """

    __slots__ = ("cipher", "state")

    def __init__(self, key: bytes, site_index: int, peer: int) -> None:
        indices = _pack_pair(min(site_index, peer), max(site_index, peer))
        size = len(DerivedKeys._fields) * KEY_SIZE
        self.state = hashlib.blake2b(indices, key=key, digest_size=size)
        self.cipher = AESGCM(self.state.digest()[:KEY_SIZE])


class PairKeys:
    """One site's pair keys. Its methods raise KeyError for a peer without one.

    Attributes:
        peers: The sites that have a pair key, in increasing order.
    """

    def __init__(self, site_index: int, keys_by_peer: Mapping[int, PairKey]) -> None:
        self._site_index = site_index
        self.peers: IntArray = np.array(sorted(keys_by_peer), np.int64)
        self._states = {peer: key.state for peer, key in keys_by_peer.items()}
        self._ciphers = {peer: key.cipher for peer, key in keys_by_peer.items()}

    def derive_keys(self, purpose: bytes, context: bytes, peers: IntArray) -> DerivedKeys:
        """Return keys that are independent for each distinct purpose, context and pair of sites.

        They are disjoint slices of one hash per pair, as with the output of HKDF.
        """
        message = len(purpose).to_bytes(4, "little") + purpose + context
        digests = []
        for peer in peers.tolist():
            state = self._states[peer].copy()
            state.update(message)
            digests.append(state.digest())
        keys = np.frombuffer(b"".join(digests), KEY_TYPE).reshape(-1, len(DerivedKeys._fields))
        upward, downward, shared = keys[:, 0], keys[:, 1], keys[:, 2]
        is_higher = peers > self._site_index
        return DerivedKeys(
            outgoing=np.where(is_higher, upward, downward),
            incoming=np.where(is_higher, downward, upward),
            shared=shared,
        )

    def derive_streams(
        self, context: bytes, peers: IntArray, is_outgoing: bool, size: int
    ) -> bytes:
        """Return `size` pseudorandom bytes per peer. An outgoing stream is the peer's incoming one.

        A stream is the pair cipher's keystream, with `context` and the direction as the nonce.
        """
        nonces, zeros = (context + _DOWNWARD_STREAM, context + _UPWARD_STREAM), bytes(size)
        ciphers, site_index = self._ciphers, self._site_index
        streams = [
            ciphers[peer].encrypt(nonces[(peer > site_index) == is_outgoing], zeros, None)[:size]
            for peer in peers.tolist()
        ]
        return b"".join(streams)
