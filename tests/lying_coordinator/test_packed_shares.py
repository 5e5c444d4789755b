"""Attacks on packed shares, where a disclosed bit of a secret counts as the whole secret.

With n = 24, K = 17 and c = 2, t - 8 = c, and a packed key needs all 24 sites.
"""

import numpy as np
import pytest
from msgspec.structs import replace

from blindtune.crypto.shamir import Sharing
from blindtune.protocol import messages, sealed_shares, share_holder, site_round
from blindtune.protocol.site_round import SiteRound
from tests.lying_coordinator.coordinator import FIRST_ID, LyingCoordinator
from tests.lying_coordinator.mutation import Mutation
from tests.lying_coordinator.packed import (
    decrypt_sealed_shares,
    find_exposed_secrets,
    list_dealt_pairs,
)
from tests.lying_coordinator.rank import find_computable_sums, find_violations

N, K, C = 24, 17, 2


@pytest.fixture(autouse=True)
def pack_small_rosters(monkeypatch):
    monkeypatch.setattr(share_holder, "MIN_PACKED_SITE_COUNT", 0)


def submit_round(colluder_count=C):
    coordinator = LyingCoordinator(N, K, colluder_count)
    return coordinator, coordinator.submit_round(coordinator.start_trials())


def count_open_messages(coordinator):
    states = (state for site in coordinator.sites.values() for state in site.rounds)
    return sum(bool(decrypt_sealed_shares(coordinator, state)) for state in states)


def combine_the_shares_of_one_more_colluder():
    return submit_round(C + 1)[0]


def confirm_two_survivor_sets():
    """Each set has fewer than K confirmers, and both have at least K - 7."""
    coordinator, planned = submit_round()
    coordinator.send_commit(planned, coordinator.everyone, range(14), is_key_packed=True)
    coordinator.send_commit(planned, coordinator.everyone[1:], range(14, 22), is_key_packed=True)
    return coordinator


def list_a_phantom_survivor():
    """Site 0 submits under another plan, whose other honest participants send no vector."""
    coordinator = LyingCoordinator(N, K, C)
    evaluation_ids, round_id = coordinator.start_trials(), coordinator.open_round()
    planned = coordinator.create_plan(round_id, evaluation_ids)
    coordinator.send_plan(coordinator.create_plan(round_id, evaluation_ids, slack=23), [0])
    coordinator.send_plan(planned, coordinator.honest[1:])
    coordinator.send_commit(planned, coordinator.everyone, coordinator.honest[1:], True)
    return coordinator


def is_self_mask_known(coordinator, site_index):
    secrets = find_exposed_secrets(coordinator)[coordinator.sites[site_index].rounds[0]]
    return secrets[0] is not None


def test_the_colluders_have_exactly_the_privacy_threshold():
    coordinator, _ = submit_round()
    sharing = share_holder.select_round_sharing(coordinator.roster)
    assert sharing.is_packed
    assert sharing.privacy_threshold == C
    assert find_computable_sums(coordinator) == []


@pytest.mark.parametrize("packing_sites", [range(N), range(0, N, 2), []])
@pytest.mark.parametrize("confirmer_count", [K - 1, K])
def test_sealed_keys_of_either_form_are_independent_of_fewer_than_k_confirmations(
    packing_sites, confirmer_count
):
    coordinator, planned = submit_round()
    for index in range(confirmer_count - C):
        coordinator.send_commit(planned, coordinator.everyone[1:], [index], index in packing_sites)
    has_quorum = confirmer_count == K
    assert count_open_messages(coordinator) == has_quorum * (K - C)
    assert [len(terms) for terms in find_computable_sums(coordinator)] == has_quorum * [N - C - 1]
    assert find_violations(coordinator) == set()


def test_the_separate_steps_yield_exactly_the_cohort_total():
    coordinator, planned = submit_round()
    coordinator.finish_round(planned, coordinator.everyone[1:])
    assert [len(terms) for terms in find_computable_sums(coordinator)] == [N - C - 1]
    assert coordinator.get_alarms() == []


def test_the_escrow_shares_of_a_single_survivor_count_as_disclosed(monkeypatch):
    wrong_indices = ", indices + (np.arange(len(indices)) == 0)]"
    Mutation(share_holder.ShareHolder._select_shares, ", indices]", wrong_indices).apply(
        monkeypatch
    )
    coordinator, planned = submit_round()
    coordinator.finish_round(planned, coordinator.everyone)
    secrets = find_exposed_secrets(coordinator)
    is_exposed = [secrets[coordinator.sites[i].rounds[0]][1] is not None for i in (0, 1)]
    assert is_exposed == [True, False]


@pytest.mark.parametrize(
    ("attack", "mutation"),
    [
        (
            combine_the_shares_of_one_more_colluder,
            Mutation(share_holder.select_round_sharing, "is_private and ", ""),
        ),
        (
            confirm_two_survivor_sets,
            Mutation(sealed_shares.select_key_sharing, "SECRET_WIDTH - 1", "0"),
        ),
        (
            confirm_two_survivor_sets,
            Mutation(sealed_shares.seal_shares, " ^ confirmation_pads.incoming", ""),
        ),
        (
            confirm_two_survivor_sets,
            Mutation(site_round.compute_confirmation_statement, ", commit.survivors", ""),
        ),
    ],
)
def test_sites_withstand_an_attack_only_with_their_rule(attack, mutation, monkeypatch):
    assert find_violations(attack()) == set()
    mutation.apply(monkeypatch)
    assert "too few sites" in find_violations(attack())


def test_a_key_threshold_of_k_plus_6_discloses_bits_without_a_quorum(monkeypatch):
    assert count_open_messages(confirm_two_survivor_sets()) == 0
    Mutation(sealed_shares.select_key_sharing, "WIDTH - 1", "WIDTH - 2").apply(monkeypatch)
    assert count_open_messages(confirm_two_survivor_sets()) == K - 1 - C


@pytest.mark.parametrize(
    "mutation",
    [
        Mutation(SiteRound.seal_shares, " ^ proof_pads.ravel()", ""),
        Mutation(sealed_shares.derive_pads, "b'pad', statement", "b'pad', b''"),
    ],
)
def test_short_pads_hide_the_self_mask_of_a_phantom_survivor(mutation, monkeypatch):
    coordinator = list_a_phantom_survivor()
    assert [is_self_mask_known(coordinator, index) for index in (0, 1)] == [False, True]
    assert find_computable_sums(coordinator) == []
    mutation.apply(monkeypatch)
    assert is_self_mask_known(list_a_phantom_survivor(), 0)


@pytest.mark.parametrize("forms", [(True, False), (False, True)])
def test_a_site_seals_in_only_one_form(forms):
    coordinator, planned = submit_round()
    for is_key_packed in forms:
        coordinator.send_commit(planned, coordinator.everyone, [0], is_key_packed)
    responses = coordinator.sites[0].responses
    first, second = (item for item in responses if isinstance(item, messages.SealedShares))
    assert messages.encode_message(first) == messages.encode_message(second)
    assert coordinator.get_alarms() == []


def test_a_site_treats_an_altered_share_outside_the_field_like_any_other():
    """Otherwise its reactions to altered ciphertexts would disclose a share of 2 bytes."""
    coordinator, round_id = LyingCoordinator(N, K, C), FIRST_ID + 1
    evaluation_ids, escrows = coordinator.start_trials(), coordinator.collect_escrows(round_id)
    dealer = coordinator.sites[1].rounds[0]
    pair = list_dealt_pairs(dealer)[0][: dealer._escrowed_size]
    ciphertexts = np.frombuffer(escrows[1].share_ciphertexts, np.uint8).copy()
    ciphertexts[-len(pair) :] ^= ~np.frombuffer(pair, np.uint8)
    escrows[1] = replace(escrows[1], share_ciphertexts=ciphertexts.tobytes())
    coordinator.route_shares(round_id, escrows)
    coordinator.send_plan(planned := coordinator.create_plan(round_id, evaluation_ids))
    coordinator.finish_round(planned, coordinator.everyone)
    assert coordinator.sites[0].responses[-1].shares[2:4] == b"\xff\xff"
    assert len({tuple(map(type, site.responses)) for site in coordinator.sites.values()}) == 1
    assert coordinator.get_alarms() == []


def test_a_packed_key_for_too_few_participants_is_refused():
    coordinator = LyingCoordinator(N, K, C)
    sites = coordinator.everyone[:-1]
    planned = coordinator.submit_round(
        coordinator.start_trials(), cohorts=[sites], participants=sites
    )
    coordinator.send_commit(planned, sites, [0], is_key_packed=True)
    (alarm,) = coordinator.get_alarms()
    assert "threshold 24 from 23 participants" in alarm


@pytest.mark.parametrize("was_packed", [False, True])
def test_a_restarted_site_reveals_its_shares_in_their_stored_form(was_packed, monkeypatch):
    """Before format 5, a round had only two secrets, whose shares were never packed."""
    monkeypatch.setattr(share_holder, "MIN_PACKED_SITE_COUNT", 0 if was_packed else N + 1)
    if not was_packed:
        new = "self._rows.astype(create_row_type(SECRET_SIZE, 2)).tobytes()"
        Mutation(SiteRound.encode_secrets, "self._rows.tobytes()", new).apply(monkeypatch)
    coordinator, planned = submit_round()
    held, size = coordinator.sites[0].rounds[0]._held_shares, Sharing(K, was_packed).share_size
    expected = b"".join(shares[:size] for shares in held.tolist())
    monkeypatch.setattr(share_holder, "MIN_PACKED_SITE_COUNT", 0)
    coordinator.restart_sites(coordinator.honest)
    coordinator.send(coordinator.create_late_plan(planned))
    coordinator.finish_round(planned, coordinator.everyone)
    assert coordinator.sites[0].responses[-1].shares == expected
    assert len(expected) == N * Sharing(K, was_packed).share_size
