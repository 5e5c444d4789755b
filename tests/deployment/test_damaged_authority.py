"""No command signs kits from a damaged `authority.json`."""

import base64
import json
import random
import ssl

import pytest

from blindtune.deployment import changes
from blindtune.deployment.authority import load_authority
from blindtune.deployment.provisioning import provision_consortium
from blindtune.deployment.users import User
from blindtune.schema.errors import InputError


@pytest.fixture
def path(tmp_path, replicas):
    directory = provision_consortium(tmp_path / "consortium", list("abcd"), replicas).directory
    return directory / "authority.json"


def test_a_flipped_bit_is_refused_and_other_formatting_is_not(path):
    content, expected = path.read_bytes(), load_authority(path.parent)
    for bit in random.Random(0).sample(range(8 * len(content)), 300):
        path.write_bytes((int.from_bytes(content) ^ 1 << bit).to_bytes(len(content)))
        with pytest.raises(InputError):
            load_authority(path.parent)
    path.write_text(json.dumps(json.loads(content), indent=2, sort_keys=True))
    assert load_authority(path.parent) == expected


def damage_signature(certificate):
    content = ssl.PEM_cert_to_DER_cert(certificate)
    return ssl.DER_cert_to_PEM_cert(content[:-1] + bytes([content[-1] ^ 1]))


@pytest.mark.parametrize("part", ["ca", "peer_ca", "server", "peer", "key", "site"])
def test_the_credentials_of_a_file_without_a_checksum_are_verified(path, part):
    fields = json.loads(path.read_text())
    fields.pop("checksum", None)
    replica = next(iter(fields["replicas"].values()))
    if part == "site":
        fields["site_certificates"][0] = damage_signature(fields["site_certificates"][0])
    elif part == "key":
        replica["peer"]["key"] = replica["server"]["key"]
    else:
        credential = (fields | replica)[part]
        credential["certificate"] = damage_signature(credential["certificate"])
    path.write_text(json.dumps(fields))

    with pytest.raises(InputError, match="damaged"):
        changes.add_user(path.parent, User("ada"))
    with pytest.raises(InputError, match="damaged"):
        changes.rewrite_kits(path.parent)

    assert json.loads(path.read_text()) == fields
    if part not in fields:
        changes.renew_certificates(path.parent)
        changes.add_user(path.parent, User("ada"))


@pytest.mark.parametrize("key_size", [32, 29])
def test_the_signing_key_of_a_file_without_a_checksum_must_match_a_kit(path, key_size):
    fields = json.loads(path.read_text())
    del fields["checksum"]
    key = bytearray(base64.b64decode(fields["roster_signing_key"])[:key_size])
    key[0] ^= 1
    path.write_text(json.dumps(fields | {"roster_signing_key": base64.b64encode(key).decode()}))

    with pytest.raises(InputError, match="roster_signing_key"):
        changes.add_user(path.parent, User("ada"))

    path.write_text(json.dumps(fields))
    changes.add_user(path.parent, User("ada"))
    assert User("ada") in load_authority(path.parent).users.values()
