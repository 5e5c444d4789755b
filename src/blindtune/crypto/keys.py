"""Identity signatures, session key agreement, MACs and single-use encryption.

MACs use keyed BLAKE2b (RFC 7693). A site makes such calls for every peer, and one call costs a
fraction of an HMAC-SHA-256 call through OpenSSL.
"""

import functools
import hashlib
from collections.abc import Callable
from typing import TypeAlias

from cryptography.exceptions import InvalidSignature, InvalidTag
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

IdentityKey: TypeAlias = Ed25519PrivateKey

KEY_SIZE = 16
TAG_SIZE = 16
DIGEST_SIZE = 32
PUBLIC_KEY_SIZE = 32
SIGNATURE_SIZE = 64
SINGLE_USE_NONCE = bytes(12)

_parse_identity_key = functools.lru_cache(maxsize=8192)(Ed25519PublicKey.from_public_bytes)


def verify_signature(public_key: bytes, signature: bytes, message: bytes) -> bool:
    """Return whether `signature` is a valid Ed25519 signature. Malformed input is invalid."""
    try:
        _parse_identity_key(public_key).verify(signature, message)
    except (InvalidSignature, ValueError):
        return False
    return True


class SessionKey:
    """The X25519 key of one site process. It is never persisted."""

    def __init__(self, random_bytes: Callable[[int], bytes]) -> None:
        self._private_key = X25519PrivateKey.from_private_bytes(random_bytes(PUBLIC_KEY_SIZE))
        self.public_key: bytes = self._private_key.public_key().public_bytes_raw()

    def derive_pair_key(self, peer_public_key: bytes) -> bytes:
        """Return the 32-byte key that both sessions derive.

        Raises:
            ValueError: `peer_public_key` has the wrong length or is a point of low order.
        """
        shared_secret = self._private_key.exchange(
            X25519PublicKey.from_public_bytes(peer_public_key)
        )
        return compute_digest(
            b"blindtune pair key", shared_secret, *sorted([self.public_key, peer_public_key])
        )


def has_low_order(public_key: bytes) -> bool:
    """Return whether no session can agree on a key with the X25519 `public_key`."""
    try:
        SessionKey(bytes).derive_pair_key(public_key)
    except ValueError:
        return True
    return False


def compute_mac(key: bytes, message: bytes) -> bytes:
    """Return a 16-byte tag. Compare tags with `hmac.compare_digest`."""
    return hashlib.blake2b(message, key=key, digest_size=TAG_SIZE, person=b"mac").digest()


def compute_digest(*parts: bytes) -> bytes:
    """Return the SHA-256 digest of `parts`, each prefixed with its 8-byte little-endian length."""
    digest = hashlib.sha256()
    for part in parts:
        digest.update(len(part).to_bytes(8, "little"))
        digest.update(part)
    return digest.digest()


def encrypt_once(key: bytes, plaintext: bytes) -> bytes:
    """Encrypt with AES-GCM. The nonce is fixed, so `key` must encrypt no other plaintext."""
    return AESGCM(key).encrypt(SINGLE_USE_NONCE, plaintext, None)


def decrypt_once(key: bytes, ciphertext: bytes) -> bytes | None:
    """Return the plaintext, or None if `ciphertext` is not authentic under `key`."""
    try:
        return AESGCM(key).decrypt(SINGLE_USE_NONCE, ciphertext, None)
    except InvalidTag:
        return None
