import dataclasses
import itertools
import os

import numpy as np
import pytest
from msgspec.structs import replace

from blindtune.crypto.shamir import SECRET_SIZE, SHARE_TYPE, interpolate_secrets
from blindtune.protocol import share_holder
from blindtune.protocol.mask_layers import SECRET_COUNT
from blindtune.protocol.messages import SealedShares, Submit
from blindtune.protocol.round_preparation import RoundPreparation
from blindtune.protocol.sessions import SiteSession
from blindtune.protocol.share_holder import iterate_site_fields
from blindtune.protocol.site_round import SiteRound
from tests.lying_coordinator.coordinator import LyingCoordinator
from tests.lying_coordinator.sites import create_roster

SHARE_CIPHERTEXT_SIZE = SECRET_COUNT * SECRET_SIZE


@pytest.fixture(autouse=True)
def escrow_every_layer(monkeypatch):
    monkeypatch.setattr(share_holder, "MAX_LOGGED_LAYER_BYTES", -1)


def create_tables(site_count):
    roster, keys = create_roster(site_count, site_count - 1, 0)
    sessions = [SiteSession(roster, index, key, os.urandom) for index, key in enumerate(keys)]
    return roster, [own.load_table([item.session for item in sessions]) for own in sessions]


def route_shares(roster, escrows):
    preparation = RoundPreparation(roster, 1, b"")
    for index, escrow in escrows.items():
        preparation.add_escrow(index, escrow)
    return dict(preparation.route_shares())


def list_share_keys(sender, peer):
    """Return the derived shares of all secrets."""
    return list(map(bytes, sender._derive_shares(np.array([peer]), is_outgoing=True)[0]))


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
                keys += list_share_keys(site, peer)
                keys.append(site._confirmation_keys[peer][0])
                assert keys[-1] == other._confirmation_keys[index][1]
    assert len(set(keys)) == 2 * 15 * (3 + 2 * SECRET_COUNT)
    assert {len(key) for key in keys} == {16}


def test_each_session_table_has_its_own_keys():
    roster, (table, *_) = create_tables(4)
    tables = table, dataclasses.replace(table, digest=bytes(32))
    sites = [SiteRound(roster, 0, 1, table, os.urandom) for table in tables]
    assert len({key for s in sites for key in (s._pair_seeds[1], *list_share_keys(s, 1))}) == 2 * (
        1 + SECRET_COUNT
    )


def test_each_threshold_has_its_own_keys():
    roster, (table, *_) = create_tables(4)
    sites = [SiteRound(roster, 0, 1, table, os.urandom, threshold) for threshold in (2, 3)]
    keys = {key for site in sites for key in (site._pair_seeds[1], *list_share_keys(site, 1))}
    assert len(keys) == 2 * (1 + SECRET_COUNT)


def test_an_altered_ciphertext_alters_only_the_same_bits_of_the_held_shares():
    """So a reveal of it discloses no more than that of the true share."""
    roster, tables = create_tables(4)
    dealer = SiteRound(roster, 0, 1, tables[0], os.urandom)
    offsets, held = np.frombuffer(os.urandom(2 * SHARE_CIPHERTEXT_SIZE), np.uint8), []
    for offset in (0, offsets):
        ciphertexts = np.frombuffer(dealer.escrow.share_ciphertexts, np.uint8) ^ offset
        escrow = replace(dealer.escrow, share_ciphertexts=ciphertexts.tobytes())
        holder = SiteRound(roster, 2, 1, tables[2], os.urandom)
        holder.store_shares(route_shares(roster, {0: escrow})[2])
        held.append(np.frombuffer(holder._held_shares[0].tobytes(), np.uint8))
    assert (held[0] ^ held[1]).tolist() == offsets[:SHARE_CIPHERTEXT_SIZE].tolist()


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


@pytest.mark.parametrize(
    ("cohort_size", "colluder_count", "threshold", "absent"),
    [(4, 1, 2, {}), (4, 0, 2, {0, 3}), (4, 2, 4, {}), (3, 0, 3, {}), (5, 1, 4, {5}), (6, 0, 6, {})],
)
def test_any_t_held_shares_and_no_fewer_yield_a_dealers_secrets(
    cohort_size, colluder_count, threshold, absent
):
    roster, keys = create_roster(6, cohort_size, colluder_count)
    own = {i: SiteSession(roster, i, keys[i], os.urandom) for i in range(6) if i not in absent}
    sessions = [own[index].session if index in own else None for index in range(6)]
    sites = {i: SiteRound(roster, i, 1, own[i].load_table(sessions), os.urandom) for i in own}
    routed = route_shares(roster, {index: site.escrow for index, site in sites.items()})
    for index, site in sites.items():
        site.store_shares(routed[index])
        assert len(routed[index].ciphertexts) == (6 - threshold) * SHARE_CIPHERTEXT_SIZE
    for dealer, count in itertools.product(sites, (threshold - 1, threshold)):
        for holders in itertools.combinations(sites, count):
            held = b"".join(sites[holder]._held_shares[dealer].tobytes() for holder in holders)
            shares = np.frombuffer(held, SHARE_TYPE).reshape(count, SECRET_COUNT, -1)
            is_equal = interpolate_secrets(np.array(holders), shares) == sites[dealer]._secrets
            assert is_equal.all(axis=1).tolist() == [count == threshold] * SECRET_COUNT
