"""Rounds with packed shares release exact totals on every path. A key needs 31 of 36 sites."""

from collections import defaultdict

import pytest

from blindtune.protocol import messages, records, share_holder
from tests.virtual.support import (
    build_cluster,
    corrupt_field,
    create_study,
    list_cohorts,
    list_events,
    run_without_failures,
)

SITE_COUNT, COHORT_SIZE = 36, 24


@pytest.fixture(autouse=True)
def pack_small_rosters(monkeypatch):
    monkeypatch.setattr(share_holder, "MIN_PACKED_SITE_COUNT", SITE_COUNT)


def run_campaign(change_message, deadline_base_seconds=30, excluded_sites=()):
    """Return the cohorts, the sizes of the key shares, and the rounds with separate reveals."""
    study = create_study(2, concurrent_trials=1, deadline_base_seconds=deadline_base_seconds)
    cluster = build_cluster(
        study, site_count=SITE_COUNT, minimum_cohort_size=COHORT_SIZE, group_size=1
    )
    received = defaultdict(list)

    def intercept_message(site_index, message):
        received[type(message)].append(message)
        return change_message(site_index, message)

    cluster.network.intercept_message = intercept_message
    verdict = run_without_failures(cluster)
    assert (verdict.counts["study_completed"], verdict.counts["abandoned"]) == (1, 0)
    counts = {item.round_id: len(item.mask_syndromes) for item in received[messages.Submit]}
    assert {len(item.pads) / counts[item.round_id] for item in received[messages.Submit]} == {2}
    exclusions = list_events(cluster, records.SiteExcluded)
    assert {event.site_index for event in exclusions} <= set(excluded_sites)
    assert set(counts.values()) <= {SITE_COUNT, SITE_COUNT - len(exclusions)}
    sealed = received[messages.SealedShares]
    sizes = {len(item.key_shares) / counts[item.round_id] for item in sealed}
    return list_cohorts(verdict.state), sizes, {item.round_id for item in received[messages.Reveal]}


def drop_messages(message_type, site_count):
    return lambda index, message: (
        None if index < site_count and isinstance(message, message_type) else message
    )


def corrupt_messages(message_type, field_name):
    return lambda index, message: (
        corrupt_field(message, field_name)
        if index == 0 and isinstance(message, message_type)
        else message
    )


@pytest.mark.parametrize(("dropout_count", "key_share_size"), [(0, 2), (1, 2), (12, 16)])
def test_the_key_is_unpacked_near_k(dropout_count, key_share_size):
    cohorts, sizes, revealed_ids = run_campaign(drop_messages(messages.Submit, dropout_count))
    assert cohorts[0] == set(range(dropout_count, SITE_COUNT))
    assert (sizes, revealed_ids) == ({key_share_size}, set())


@pytest.mark.parametrize(("silent_count", "needs_reveals"), [(5, False), (6, True), (12, True)])
def test_any_k_sites_finish_a_round_with_a_packed_key(silent_count, needs_reveals):
    types = messages.SealedShares, messages.Confirm, messages.Reveal
    _, sizes, revealed_ids = run_campaign(drop_messages(types, silent_count))
    assert (sizes, bool(revealed_ids)) == ({2}, needs_reveals)


def test_any_k_sealed_messages_suffice_in_the_closing_window():
    change_message = drop_messages(messages.SealedShares, SITE_COUNT - COHORT_SIZE)
    _, sizes, revealed_ids = run_campaign(change_message, deadline_base_seconds=5)
    assert (sizes, revealed_ids) == ({16}, set())


def test_wrong_submission_pads_delay_one_round():
    cohorts, _, revealed_ids = run_campaign(corrupt_messages(messages.Submit, "pads"))
    assert all(0 in cohort for cohort in cohorts)
    assert len(revealed_ids) == 1


def test_wrong_packed_shares_of_one_holder_are_corrected():
    corrupt_reveals = corrupt_messages(messages.Reveal, "shares")
    drop_sealed_shares = drop_messages(messages.SealedShares, SITE_COUNT)
    _, _, revealed_ids = run_campaign(
        lambda index, message: drop_sealed_shares(index, corrupt_reveals(index, message)),
        excluded_sites=(0,),
    )
    assert revealed_ids
