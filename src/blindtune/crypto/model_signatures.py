"""The keys of a shared model's supplier, and its signatures of models."""

import os
from pathlib import Path
from typing import TypeAlias

from cryptography.exceptions import UnsupportedAlgorithm
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from blindtune.crypto.keys import compute_digest, verify_signature
from blindtune.schema.errors import InputError
from blindtune.schema.files import read_file_bytes, sync_path
from blindtune.schema.shared_models import ModelReference, ModelSource

SigningKey: TypeAlias = Ed25519PrivateKey


def create_signing_key(path: Path) -> SigningKey:
    """Write a new key as PEM. Raises FileExistsError instead of replacing one."""
    key = Ed25519PrivateKey.generate()
    encoded = key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )
    with open(path, "xb", opener=lambda name, flags: os.open(name, flags, 0o600)) as file:
        file.write(encoded)
    sync_path(path)
    sync_path(path.parent)
    return key


def load_signing_key(path: Path) -> SigningKey:
    message = f"{path} is not an unencrypted Ed25519 private key; use `blindtune model create-key`"
    try:
        key = serialization.load_pem_private_key(read_file_bytes(path), None)
    except (ValueError, TypeError, UnsupportedAlgorithm) as error:
        raise InputError(message) from error
    if not isinstance(key, Ed25519PrivateKey):
        raise InputError(message)
    return key


def get_supplier_key(key: SigningKey) -> str:
    """Return the public key, as policies and studies name it."""
    return key.public_key().public_bytes_raw().hex()


def _encode_statement(digest: str, trainer_name: str) -> bytes:
    return compute_digest(b"blindtune shared model", digest.encode(), trainer_name.encode())


def sign_model(model: ModelReference, trainer_name: str, key: SigningKey) -> ModelReference:
    """Return `model` with a signature, which is valid only for the trainer `trainer_name`."""
    signature = key.sign(_encode_statement(model.digest, trainer_name))
    return replace(model, supplier=get_supplier_key(key), signature=signature.hex())


def is_from_source(model: ModelReference, trainer_name: str, source: ModelSource) -> bool:
    """Return whether `source` lists the model's digest, or the supplier of its valid signature."""
    if model.digest in source.digests:
        return True
    if not model.supplier or not model.signature or model.supplier not in source.suppliers:
        return False
    statement = _encode_statement(model.digest, trainer_name)
    return verify_signature(
        bytes.fromhex(model.supplier), bytes.fromhex(model.signature), statement
    )
