"""Replaces the per-site values of a log record by salted digests, which the hash chain covers.

It handles the encoded values, so a hash does not depend on the definitions in `protocol.records`.
The encoding is frozen. See journal/bugs/log/exported-log-has-profiles.md.
"""

from collections.abc import Collection
from typing import NamedTuple

import msgspec
from msgspec import Raw, msgpack

from blindtune.crypto.keys import DIGEST_SIZE, compute_digest

SALT_SIZE = 16
_EMPTY_PROFILE = msgpack.encode([None, 0])
_EMPTY_MAP = msgpack.encode({})
_CHARGE_FIELDS = "rho_accounts", "study_rho", "paid_rho"


class _Record(msgspec.Struct):
    format_version: Raw
    time: Raw
    event: dict[str, Raw]


class _SiteValues(NamedTuple):
    """After a redaction, `salt` is the digest and each of `values` is `placeholder`."""

    site_index: int
    salt: bytes
    values: list[bytes]
    placeholder: bytes

    def redact_values(self) -> "_SiteValues":
        placeholders = [self.placeholder] * len(self.values)
        if len(self.salt) == DIGEST_SIZE and self.values == placeholders:
            return self
        digest = compute_digest(b"blindtune redacted values", self.salt, *self.values)
        return self._replace(salt=digest, values=placeholders)


_decode_record = msgpack.Decoder(_Record).decode


def _get_field_names(event: dict[str, Raw]) -> tuple[str, ...]:
    """Return the redacted fields of an event that concerns one site."""
    return ("causes",) if "causes" in event else _CHARGE_FIELDS


def _list_site_values(event: dict[str, Raw]) -> list[_SiteValues]:
    salts = msgpack.decode(event["salts"], type=list[bytes])
    if "profiles" not in event:
        (salt,), values = salts, [bytes(event[name]) for name in _get_field_names(event)]
        site_index = msgpack.decode(event["site_index"], type=int)
        return [_SiteValues(site_index, salt, values, _EMPTY_MAP)]
    site_indices = msgpack.decode(event["site_indices"], type=list[int])
    profiles = msgpack.decode(event["profiles"], type=list[Raw])
    return [
        _SiteValues(site_index, salt, [bytes(profile)], _EMPTY_PROFILE)
        for site_index, salt, profile in zip(site_indices, salts, profiles, strict=True)
    ]


def _encode_record(record: _Record, sites: list[_SiteValues]) -> bytes:
    values = [Raw(value) for site in sites for value in site.values]
    event = record.event | {"salts": Raw(msgpack.encode([site.salt for site in sites]))}
    if "profiles" in event:
        event["profiles"] = Raw(msgpack.encode(values))
    else:
        event.update(zip(_get_field_names(event), values, strict=True))
    return msgpack.encode(_Record(record.format_version, record.time, event))


def _parse_payload(payload: bytes) -> tuple[_Record, list[_SiteValues]] | None:
    """Return None unless `payload` is a record with `salts` whose parts give back every byte."""
    try:
        record = _decode_record(payload)
        if "salts" not in record.event:
            return None
        sites = _list_site_values(record.event)
    except (msgspec.DecodeError, ValueError, KeyError, RecursionError):
        return None  # The hash then covers the payload as it is, and so shows the damage.
    return (record, sites) if _encode_record(record, sites) == payload else None


def redact_payload(payload: bytes, kept_site_indices: Collection[int] = ()) -> bytes:
    """Return `payload` without other sites' profiles, charges and declines. Its hash stays."""
    if (parsed := _parse_payload(payload)) is None:
        return payload
    record, sites = parsed
    return _encode_record(
        record,
        [site if site.site_index in kept_site_indices else site.redact_values() for site in sites],
    )


def is_redacted(payload: bytes) -> bool:
    """Return whether `payload` lacks the values of any site."""
    parsed = _parse_payload(payload)
    return parsed is not None and any(len(site.salt) == DIGEST_SIZE for site in parsed[1])
