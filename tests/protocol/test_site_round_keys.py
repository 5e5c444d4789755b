import os

import numpy as np

from blindtune.protocol.bitmaps import decode_bitmap, encode_bitmap
from blindtune.protocol.messages import SealedShares, Shares, Submit
from blindtune.protocol.sessions import SiteSession
from blindtune.protocol.share_holder import iterate_site_fields
from blindtune.protocol.site_round import SHARE_CIPHERTEXT_SIZE, SiteRound
from tests.lying_coordinator.coordinator import LyingCoordinator
from tests.lying_coordinator.sites import create_roster


def create_tables(site_count):
    roster, keys = create_roster(site_count, site_count - 1, 0)
    sessions = [SiteSession(roster, index, key, os.urandom) for index, key in enumerate(keys)]
    return roster, [own.load_table([item.session for item in sessions]) for own in sessions]


def get_share_keystream(sender, receiver):
    start = receiver._site_index * SHARE_CIPHERTEXT_SIZE
    ciphertext = sender.escrow.share_ciphertexts[start : start + SHARE_CIPHERTEXT_SIZE]
    (plaintext,) = receiver.table.pair_keys.decrypt_messages(
        receiver._context, np.array([sender._site_index]), [ciphertext]
    ).values()
    return bytes(left ^ right for left, right in zip(plaintext[:16], ciphertext[:16], strict=True))


def test_each_round_pair_direction_and_purpose_has_its_own_key():
    roster, tables = create_tables(6)
    keys = []
    for round_id in (1, 2):
        sites = [
            SiteRound(roster, index, round_id, table, os.urandom)
            for index, table in enumerate(tables)
        ]
        for index, site in enumerate(sites):
            for peer in site._peers.tolist():
                other = sites[peer]
                assert site._pair_seeds[peer] == other._pair_seeds[index]
                keys += [site._pair_seeds[peer]] * (index < peer)
                keys.append(get_share_keystream(site, other))
                keys.append(site._confirmation_keys[peer][0])
                assert keys[-1] == other._confirmation_keys[index][1]
    assert len(set(keys)) == 2 * 15 * 5
    assert {len(key) for key in keys} == {16}


def test_no_disclosed_pad_is_another_pad_a_mac_key_or_a_seed():
    coordinator, keys = LyingCoordinator(n=4, k=3, c=0), []
    for _ in range(2):
        coordinator.run_round(coordinator.start_trials())
    for index, site in coordinator.sites.items():
        for response in site.responses:
            if isinstance(response, Submit | SealedShares):
                pads = iterate_site_fields(np.ones(4, np.bool_), response.pads, 16)
                keys += [pad for peer, pad in pads if peer != index]
        for state in site.rounds:
            keys += [outgoing for outgoing, _ in state._confirmation_keys.values()]
            keys += [seed for peer, seed in state._pair_seeds.items() if index < peer]
    assert len(set(keys)) == 2 * 6 * 7


def test_site_fields_keep_trailing_zero_bytes():
    sites = np.array([True, False, True])
    assert list(iterate_site_fields(sites, b"a\0\0\0", 2)) == [(0, b"a\0"), (2, b"\0\0")]
    assert list(iterate_site_fields(np.zeros(3, np.bool_), b"", 2)) == []


def test_only_authentic_shares_of_peers_are_acknowledged():
    roster, tables = create_tables(4)
    size = SHARE_CIPHERTEXT_SIZE
    sites = [SiteRound(roster, i, 1, table, os.urandom) for i, table in enumerate(tables)]
    for receiver, senders, expected in [(1, [0, 1, 2, 3], [0, 1, 3]), (0, [], [0])]:
        fields = [
            bytes(size) if i == 2 else sites[i].escrow.share_ciphertexts[receiver * size :][:size]
            for i in senders
        ]
        bitmap = encode_bitmap(np.isin(np.arange(4), senders))
        answer = sites[receiver].store_shares(Shares(1, bitmap, b"".join(fields)))
        assert np.flatnonzero(decode_bitmap(answer.senders, 4)).tolist() == expected
