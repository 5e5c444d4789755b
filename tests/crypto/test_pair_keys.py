import hashlib

import numpy as np
import pytest

from blindtune.crypto.pair_keys import PairKey, PairKeys

CONTEXT, OTHER_CONTEXT = bytes(40), bytes(39) + b"\1"


def create_keys(site_index, peer, pair_key=bytes(32)):
    return PairKeys(site_index, {peer: PairKey(pair_key, site_index, peer)})


def derive_keys(pair_key, purpose, context, site_index, peer):
    keys = create_keys(site_index, peer, pair_key).derive_keys(purpose, context, np.array([peer]))
    return [column.tobytes() for column in keys]


def test_every_argument_and_direction_changes_the_derived_key():
    arguments = [
        (bytes(32), b"ab", b"c", 1, 2),
        (b"\x01" + bytes(31), b"ab", b"c", 1, 2),
        (bytes(32), b"a", b"bc", 1, 2),
        (bytes(32), b"ax", b"c", 1, 2),
        (bytes(32), b"ab", b"d", 1, 2),
        (bytes(32), b"ab", b"c", 1, 3),
        (bytes(32), b"ab", b"c", 3, 2),
    ]
    derived = {key for entry in arguments for key in derive_keys(*entry)}
    assert len(derived) == 3 * len(arguments)
    assert {len(key) for key in derived} == {16}


def test_both_sites_derive_slices_of_one_keyed_hash():
    pair_key, message = bytes(range(32)), b"\1\0\0\0\2\0\0\0\5\0\0\0shareround"
    digest = hashlib.blake2b(message, key=pair_key, digest_size=48).digest()
    upward, downward, shared = digest[:16], digest[16:32], digest[32:]
    assert derive_keys(pair_key, b"share", b"round", 1, 2) == [upward, downward, shared]
    assert derive_keys(pair_key, b"share", b"round", 2, 1) == [downward, upward, shared]


def derive_stream(context, site_index, peer, is_outgoing=True):
    return create_keys(site_index, peer).derive_streams(context, np.array([peer]), is_outgoing, 32)


def test_each_context_pair_and_direction_has_its_own_keystream():
    pairs = [(1, 2), (2, 1), (1, 3)]
    arguments = [(context, *pair) for context in (CONTEXT, OTHER_CONTEXT) for pair in pairs]
    assert len({derive_stream(*entry) for entry in arguments}) == len(arguments)
    for context, sender, receiver in arguments:
        incoming = derive_stream(context, receiver, sender, is_outgoing=False)
        assert incoming == derive_stream(context, sender, receiver)


def test_a_site_without_a_pair_key_gets_no_key():
    with pytest.raises(KeyError):
        create_keys(0, 1).derive_keys(b"share", b"round", np.array([1, 2]))
