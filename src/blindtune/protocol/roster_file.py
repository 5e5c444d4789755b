"""The signed roster file."""

import msgspec
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

from blindtune.protocol.roster import Roster, encode_signed_fields, validate_format_version
from blindtune.schema.errors import InputError, escape_control_characters


class _FormatHeader(msgspec.Struct):
    format_version: int = 1


class _SignedHeader(msgspec.Struct):
    roster: _FormatHeader


class _SignedRoster(msgspec.Struct, forbid_unknown_fields=True):
    """Releases 0.2.0 to 0.4.0 stored the roster in `content`, and only a header in `roster`."""

    roster: msgspec.Raw
    signature: bytes
    content: Roster | None = None


def sign_roster(roster: Roster, signing_key: Ed25519PrivateKey) -> bytes:
    """Return the content of a signed roster file."""
    fields = msgspec.Raw(encode_signed_fields(roster))
    return msgspec.json.encode({"roster": fields, "signature": signing_key.sign(roster.digest)})


def decode_signed_roster(content: bytes, verification_key: Ed25519PublicKey, source: str) -> Roster:
    """Return the roster in `content` if its signature is valid. Errors name `source`."""
    try:
        header = msgspec.json.decode(content, type=_SignedHeader).roster
        validate_format_version(header.format_version)
        signed = msgspec.json.decode(content, type=_SignedRoster)
        roster = signed.content or msgspec.json.decode(signed.roster, type=Roster)
        verification_key.verify(signed.signature, roster.digest)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError, InputError) as error:
        cause = escape_control_characters(str(error))
        raise InputError(f"{source}: invalid roster: {cause}") from error
    except InvalidSignature as error:
        raise InputError(
            f"{source}: the roster is not signed by the consortium's pinned roster key"
        ) from error
    return roster
