"""Faults in a site's values, masks and shares change no total, and exclude only that site.

The verdict compares every released total with its plaintext sum.
"""

import numpy as np
import pytest
from msgspec.structs import replace

from blindtune.crypto.checksums import VectorChecksum
from blindtune.crypto.fixed_point import SCALE
from blindtune.protocol import messages, records
from blindtune.protocol.mask_removal import MaskRemoval
from blindtune.protocol.site_faults import SiteFault
from blindtune.protocol.site_round import SiteRound
from blindtune.simulation.scenario_faults import KillLeader
from tests.deterministic.verdict import verify_campaign
from tests.support.bit_flips import BitFlips
from tests.virtual.support import build_cluster, list_cohorts, list_events, run_without_failures

FAULTY_SITE = 1
STUDY = {"trial_count": 16, "concurrent_trials": 1, "rung_epochs": (1,)}


def list_exclusions(cluster):
    return [(event.site_index, event.fault) for event in list_events(cluster, records.SiteExcluded)]


def run_with_lost_rounds(cluster):
    """A rejected total breaks P4, because K sites respond. Nothing else may be violated."""
    verdict = verify_campaign(cluster)
    assert all(failure.startswith("P4") for failure in verdict.failures), verdict.failures
    assert verdict.counts["abandoned"] == len(list_events(cluster, records.TotalsRejected))
    return verdict


@pytest.mark.parametrize(
    ("fault", "bit", "site_count", "expected"),
    [
        ("values", 0, 4, SiteFault.INVALID_SUBMISSIONS),
        ("values", 63, 4, SiteFault.INVALID_SUBMISSIONS),
        ("values", 20, 9, SiteFault.INVALID_SUBMISSIONS),
        ("scores", 30, 4, SiteFault.INVALID_SUBMISSIONS),
        ("all_masked_values", 5, 4, SiteFault.INVALID_SUBMISSIONS),
        ("masks", 0, 4, SiteFault.DISPUTES),
        ("masks", 40, 9, SiteFault.DISPUTES),
        ("dealt_shares", 3, 5, SiteFault.INVALID_ESCROW),
        ("held_shares", 3, 5, SiteFault.DISPUTES),
    ],
)
def test_a_persistent_fault_excludes_its_site_and_costs_no_evaluation(
    monkeypatch, fault, bit, site_count, expected
):
    getattr(BitFlips(monkeypatch, FAULTY_SITE, bit), f"corrupt_{fault}")()
    cluster = build_cluster(STUDY, site_count=site_count)
    cluster.network.added_delays = dict.fromkeys(range(3, site_count), 0.006)
    verdict = run_without_failures(cluster)
    assert (verdict.counts["study_completed"], verdict.counts["abandoned"]) == (1, 0)
    assert list_exclusions(cluster) == [(FAULTY_SITE, expected)]
    assert list_cohorts(verdict.state)[-1] == set(range(site_count)) - {FAULTY_SITE}
    # The confirmation does not await the site, although it keeps reconnecting.
    history = verdict.state.history
    assert history.closed_time[-1] - history.opened_time[-1] < 2


def test_errors_that_cancel_in_the_highest_bit_change_no_total(monkeypatch):
    BitFlips(monkeypatch, FAULTY_SITE, 63).corrupt_all_masked_values()
    assert run_without_failures(build_cluster(STUDY)).counts["abandoned"] == 0


def test_a_wrong_self_mask_costs_one_round(monkeypatch):
    BitFlips(monkeypatch, FAULTY_SITE, 0).corrupt_self_mask()
    verdict = run_with_lost_rounds(cluster := build_cluster(STUDY))
    assert (verdict.counts["study_completed"], verdict.counts["abandoned"]) == (1, 1)
    assert list_exclusions(cluster) == [(FAULTY_SITE, SiteFault.WRONG_SELF_MASK)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it shows only after the commit")
def test_a_wrong_self_mask_costs_no_evaluation(monkeypatch):
    BitFlips(monkeypatch, FAULTY_SITE, 0).corrupt_self_mask()
    assert run_without_failures(build_cluster(STUDY)).counts["abandoned"] == 0


def test_a_dropout_that_escrows_wrong_seeds_costs_one_round(monkeypatch):
    create_escrow = SiteRound._create_escrow

    def escrow_wrong_seeds(state, random_bytes):
        if state._site_index == FAULTY_SITE:
            state._rows["seed"][state._peers] = bytes(16)
        return create_escrow(state, random_bytes)

    monkeypatch.setattr(SiteRound, "_create_escrow", escrow_wrong_seeds)
    cluster = build_cluster(STUDY, site_count=5)
    cluster.network.intercept_message = lambda site_index, message: (
        None if site_index == FAULTY_SITE and isinstance(message, messages.Submit) else message
    )
    verdict = run_with_lost_rounds(cluster)
    assert (verdict.counts["study_completed"], verdict.counts["abandoned"]) == (1, 1)
    assert list_exclusions(cluster) == [(FAULTY_SITE, SiteFault.DISPUTES)]


def test_two_transient_faults_exclude_no_site():
    cluster, round_ids = build_cluster(STUDY), []

    def shift_values(site_index, message):
        if site_index == FAULTY_SITE and isinstance(message, messages.Submit):
            round_ids.append(message.round_id)
            if len(round_ids) in (1, 5):
                return replace(message, masked_values=message.masked_values + np.uint64(2**20))
        return message

    cluster.network.intercept_message = shift_values
    cohorts = list_cohorts(run_without_failures(cluster).state)
    assert [FAULTY_SITE in cohort for cohort in cohorts].count(False) == 2
    assert list_exclusions(cluster) == []


def test_two_sites_that_always_disagree_take_turns_and_neither_is_blamed(monkeypatch):
    BitFlips(monkeypatch, FAULTY_SITE, 7).corrupt_masks(lambda state: [state._pair_seeds[2]])
    cohorts = list_cohorts(run_without_failures(cluster := build_cluster(STUDY)).state)
    assert set(map(frozenset, cohorts)) == {frozenset({0, 1, 3}), frozenset({0, 2, 3})}
    assert list_exclusions(cluster) == []


def test_an_exclusion_outlasts_a_failover_and_ends_with_the_session(monkeypatch):
    BitFlips(monkeypatch, FAULTY_SITE, 0).corrupt_values()
    cluster = build_cluster(STUDY, replica_count=3, faults=(KillLeader(at_seconds=8.0),))
    verdict = run_without_failures(cluster)
    assert len(cluster.leader_fault_times) == len(list_exclusions(cluster)) == 1
    assert verdict.state.site_faults == {FAULTY_SITE: SiteFault.INVALID_SUBMISSIONS}
    joined = records.SitesJoined([FAULTY_SITE], [None], [verdict.state.profiles[FAULTY_SITE]])
    verdict.state.apply_payload(records.encode_record(verdict.state.time, joined))
    assert verdict.state.site_faults == {}


def test_a_fault_of_the_leader_releases_nothing_and_blames_no_site(monkeypatch):
    compute_totals, errors = MaskRemoval.compute_totals, [np.uint64(1)]
    monkeypatch.setattr(
        MaskRemoval,
        "compute_totals",
        lambda removal: compute_totals(removal) + (errors.pop() if errors else np.uint64(0)),
    )
    assert run_with_lost_rounds(cluster := build_cluster(STUDY)).counts["abandoned"] == 1
    assert list_exclusions(cluster) == []


def shift_first_submission(monkeypatch, shift):
    submit_values, shifts = SiteRound.submit_values, [shift]

    def submit_shifted_values(state, vector, key):
        if state._site_index == FAULTY_SITE and shifts:
            checksum = VectorChecksum(state.plan.digest, state.plan.get_word_cells())
            values = vector[: state.plan.value_count].view(np.int64)
            vector = checksum.append_checksum(values + shifts.pop())
        submit_values(state, vector, key)

    monkeypatch.setattr(SiteRound, "submit_values", submit_shifted_values)


@pytest.mark.parametrize(("shift", "is_detected"), [(2**30, True), (-(2**30), True), (1, False)])
def test_only_the_range_limits_a_site_that_cheats_deliberately(monkeypatch, shift, is_detected):
    shift_first_submission(monkeypatch, shift)
    failures = verify_campaign(cluster := build_cluster(STUDY)).failures
    assert len(list_events(cluster, records.TotalsRejected)) == is_detected
    assert any(failure.startswith("total") for failure in failures) != is_detected


@pytest.mark.parametrize("is_one_peer", [True, False])
def test_no_evaluation_awaits_a_disputant_until_its_closing_window(monkeypatch, is_one_peer):
    select_seeds = (lambda state: [state._pair_seeds[2]]) if is_one_peer else None
    BitFlips(monkeypatch, FAULTY_SITE, 18).corrupt_masks(select_seeds)
    cluster = build_cluster(STUDY | {"deadline_base_seconds": 300.0}, site_count=5)
    (study,) = run_without_failures(cluster).state.studies
    assert study.progress.ended_time - study.progress.created_time < 200


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="masked values have no range proof")
def test_a_cheating_site_shifts_a_total_by_no_more_than_its_own_range(monkeypatch):
    shift_first_submission(monkeypatch, -3 * SCALE // 2)
    failures = verify_campaign(build_cluster(STUDY, site_count=9)).failures
    assert not any(failure.startswith("total") for failure in failures)
