"""A site that sends invalid escrows, MACs or sealed shares costs the others no evaluation."""

from collections import Counter

import numpy as np
import pytest

from blindtune.protocol import messages, records, site_round
from blindtune.protocol.site_round import SiteRound
from blindtune.simulation.virtual_loop import START_TIME
from tests.deterministic.verdict import verify_campaign
from tests.virtual.support import (
    build_cluster,
    corrupt_field,
    list_cohorts,
    list_events,
    run_without_failures,
)

FAULTY_SITE = 0
SEQUENTIAL_STUDY = {"trial_count": 5, "concurrent_trials": 1, "rung_epochs": (1,)}
ROUND_COUNT = 6  # Five trials and one confirmation.


def corrupt_escrows(monkeypatch, parts):
    """Invalid shares are authentic ciphertexts, so every peer acknowledges them."""
    create_escrow, complete = SiteRound._create_escrow, site_round.complete_shares

    def create_invalid_escrow(state, random_bytes):
        is_faulty = state._site_index == FAULTY_SITE
        with monkeypatch.context() as patch:
            if is_faulty and "shares" in parts:
                patch.setattr(site_round, "complete_shares", lambda *args: complete(*args) // 2)
            escrow = create_escrow(state, random_bytes)
        for field_name in (parts - {"shares"}) if is_faulty else ():
            escrow = corrupt_field(escrow, field_name)
        return escrow

    monkeypatch.setattr(SiteRound, "_create_escrow", create_invalid_escrow)


def drop_messages(cluster, dropped_types):
    cluster.network.intercept_message = lambda site_index, message: (
        None if isinstance(message, dropped_types.get(site_index, ())) else message
    )


@pytest.mark.parametrize(
    ("parts", "is_survivor"),
    [
        ({"commitments"}, True),
        ({"shares"}, True),
        ({"commitments"}, False),
        ({"seed_ciphertext"}, False),
        ({"shares", "commitments", "seed_ciphertext"}, False),
    ],
)
def test_an_invalid_escrow_is_repaired_and_its_site_excluded(monkeypatch, parts, is_survivor):
    corrupt_escrows(monkeypatch, parts)
    cluster = build_cluster(site_count=5)
    drop_messages(cluster, {} if is_survivor else {FAULTY_SITE: messages.Submit})
    verdict = run_without_failures(cluster)
    cohorts = list_cohorts(verdict.state)
    assert (verdict.counts["study_completed"], verdict.counts["abandoned"]) == (1, 0)
    assert (FAULTY_SITE in cohorts[0]) == is_survivor
    assert not cluster.find_leader().core.sites.is_synchronized[FAULTY_SITE]


@pytest.mark.parametrize(
    ("parts", "dropped_types"),
    [
        ({"shares", "commitments"}, {}),
        ({"seed_ciphertext"}, {FAULTY_SITE: messages.Submit, 1: messages.Seeds}),
    ],
)
def test_a_repair_without_proof_or_answer_abandons_one_round(monkeypatch, parts, dropped_types):
    corrupt_escrows(monkeypatch, parts)
    cluster = build_cluster(SEQUENTIAL_STUDY, site_count=5)
    drop_messages(cluster, dropped_types)
    verdict = verify_campaign(cluster)
    # No K sites can unmask this round, although K respond. Nothing else may be violated.
    assert all(failure.startswith("P4") for failure in verdict.failures)
    assert (verdict.counts["study_completed"], verdict.counts["abandoned"]) == (1, 1)
    assert verdict.state.history["closed_time"][0] < START_TIME + 8


@pytest.mark.parametrize("site_count", [4, 8])
def test_wrong_macs_cost_one_round_trip_once_and_raise_no_alarm(site_count):
    cluster, sent_counts = build_cluster(SEQUENTIAL_STUDY, site_count=site_count), Counter()

    def corrupt_macs(site_index, message):
        sent_counts[type(message), site_index] += 1
        if isinstance(message, messages.SealedShares):
            return corrupt_field(message, "ciphertext")
        is_corrupt = site_index == FAULTY_SITE and isinstance(message, messages.Confirm)
        return corrupt_field(message, "macs") if is_corrupt else message

    cluster.network.intercept_message = corrupt_macs
    history = run_without_failures(cluster).state.history
    assert max(sent_counts[messages.RejectMacs, index] for index in range(site_count)) == 1
    # The retransmission timeout alone is above 2 s.
    assert (history["closed_time"] - history["opened_time"]).max() < 2


@pytest.mark.parametrize("field_name", ["pads", "key_shares", "ciphertext"])
def test_corrupt_sealed_shares_delay_one_round(field_name):
    cluster, confirmed_ids = build_cluster(SEQUENTIAL_STUDY), set()
    # The faulty site's message is always among the first K.
    cluster.network.added_delays = {3: 0.006}

    def corrupt_sealed_shares(site_index, message):
        if isinstance(message, messages.Confirm):
            confirmed_ids.add(message.round_id)
        is_corrupt = site_index == FAULTY_SITE and isinstance(message, messages.SealedShares)
        return corrupt_field(message, field_name) if is_corrupt else message

    cluster.network.intercept_message = corrupt_sealed_shares
    run_without_failures(cluster)
    assert (len(list_events(cluster, records.RoundReleased)), len(confirmed_ids)) == (
        ROUND_COUNT,
        1,
    )


@pytest.mark.parametrize(("site_count", "delay_seconds"), [(3, 0), (4, 0), (4, 0.05)])
def test_wrong_submission_pads_delay_one_round_and_exclude_no_site(site_count, delay_seconds):
    cluster, confirmed_ids = build_cluster(SEQUENTIAL_STUDY, site_count=site_count), set()

    def corrupt_pads(site_index, message):
        # With a delay, the faulty site's sealed shares are never among the first K.
        is_sealed = isinstance(message, messages.SealedShares)
        cluster.network.added_delays = {FAULTY_SITE: delay_seconds * is_sealed}
        if isinstance(message, messages.Confirm):
            confirmed_ids.add(message.round_id)
        is_corrupt = site_index == FAULTY_SITE and isinstance(message, messages.Submit)
        return corrupt_field(message, "pads") if is_corrupt else message

    cluster.network.intercept_message = corrupt_pads
    cohorts = list_cohorts(run_without_failures(cluster).state)
    assert [FAULTY_SITE in cohort for cohort in cohorts] == [True] * ROUND_COUNT
    assert len(confirmed_ids) == 1


def test_a_site_with_wrong_submission_pads_and_no_sealed_shares_costs_no_evaluation():
    cluster = build_cluster(SEQUENTIAL_STUDY)

    def corrupt_pads_and_drop_sealed_shares(site_index, message):
        if site_index == FAULTY_SITE and isinstance(message, messages.Submit):
            return corrupt_field(message, "pads")
        is_dropped = site_index == FAULTY_SITE and isinstance(message, messages.SealedShares)
        return None if is_dropped else message

    cluster.network.intercept_message = corrupt_pads_and_drop_sealed_shares
    verdict = run_without_failures(cluster)
    assert (verdict.counts["study_completed"], verdict.counts["abandoned"]) == (1, 0)


def test_a_site_that_rejects_valid_macs_delays_nobody():
    cluster, revealed_counts = build_cluster(SEQUENTIAL_STUDY), Counter()

    def reject_all_macs(site_index, message):
        if isinstance(message, messages.SealedShares):
            return corrupt_field(message, "ciphertext")
        if isinstance(message, messages.Reveal):
            revealed_counts[site_index] += 1
            if site_index == FAULTY_SITE:
                return messages.RejectMacs(message.round_id, b"\x0f")
        return message

    cluster.network.intercept_message = reject_all_macs
    history = run_without_failures(cluster).state.history
    assert revealed_counts == {FAULTY_SITE: 1} | dict.fromkeys((1, 2, 3), ROUND_COUNT)
    assert np.max(history["closed_time"] - history["opened_time"]) < 2


@pytest.mark.parametrize("is_submitting", [True, False])
@pytest.mark.parametrize("sender_index", range(4))
def test_corrupt_share_ciphertexts_exclude_at_most_their_sender(sender_index, is_submitting):
    def corrupt_shares(site_index, message):
        if site_index == sender_index and isinstance(message, messages.Escrow):
            return corrupt_field(message, "share_ciphertexts")
        is_withheld = site_index == sender_index and isinstance(message, messages.Submit)
        return None if is_withheld and not is_submitting else message

    cluster = build_cluster(SEQUENTIAL_STUDY)
    cluster.network.intercept_message = corrupt_shares
    result = run_without_failures(cluster)
    assert result.counts["abandoned"] == 0
    assert result.state.site_faults.keys() <= {sender_index}
    cohorts = [cohort | {sender_index} for cohort in list_cohorts(result.state)]
    assert cohorts == [set(range(4))] * ROUND_COUNT
