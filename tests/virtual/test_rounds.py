"""Dropouts, quorums and corrupt shares, with every total compared with its plaintext sum."""

import gc

import msgspec
import pytest

from blindtune.protocol import messages, records
from blindtune.schema.study import StudyState
from blindtune.simulation.virtual_loop import START_TIME
from tests.deterministic.faults import (
    ResetConnections,
)
from tests.virtual.support import (
    build_cluster,
    corrupt_field,
    list_cohorts,
    list_events,
    run_without_failures,
    silence_sites,
)

STEPS = [
    messages.Hello,
    messages.Escrow,
    messages.Acknowledge,
    messages.Ready,
    messages.Submit,
    messages.SealedShares,
    messages.Confirm,
    messages.Reveal,
]


@pytest.mark.parametrize("step", STEPS)
@pytest.mark.parametrize(
    ("silent_sites", "total_kind"), [({2, 3}, "grouped_total"), ({1, 2}, "fallback_total")]
)
def test_exactly_k_sites_release_exact_totals_when_the_others_vanish(
    step, silent_sites, total_kind
):
    cluster = build_cluster(site_count=6, minimum_cohort_size=4, colluder_count=1, group_size=2)
    silenced_sites = silence_sites(cluster, silent_sites, step)
    verdict = run_without_failures(cluster)
    assert silenced_sites == silent_sites
    assert verdict.counts["study_completed"] == 1
    assert verdict.counts["abandoned"] == 0
    assert verdict.counts[total_kind] > 0
    assert list_cohorts(verdict.state)[-1] == set(range(6)) - silent_sites


@pytest.mark.parametrize("step", [messages.SealedShares, messages.Confirm, messages.Reveal])
def test_a_dropout_after_the_commit_stays_in_the_total(step):
    cluster = build_cluster()
    silenced_sites = silence_sites(cluster, {0}, step)
    assert list_cohorts(run_without_failures(cluster).state)[0] == {0, 1, 2, 3}
    assert silenced_sites == {0}


@pytest.mark.parametrize("step", STEPS[1:])
def test_low_k_survives_the_loss_of_most_sites(step):
    cluster = build_cluster(site_count=8, minimum_cohort_size=2)
    silence_sites(cluster, set(range(2, 8)), step)
    verdict = run_without_failures(cluster)
    assert (verdict.counts["study_completed"], verdict.counts["abandoned"]) == (1, 0)


@pytest.mark.parametrize("step", STEPS[1:])
def test_k_minus_one_sites_release_nothing_until_the_others_return(step):
    """Once K = 3 sites have confirmed, t = 2 reveals suffice."""
    silent_count = 3 if step is messages.Reveal else 2
    reconnection = ResetConnections(at_seconds=40.0, duration_seconds=0.1, sites=(0, silent_count))
    cluster = build_cluster(faults=(reconnection,))
    silence_sites(cluster, set(range(silent_count)), step, end_seconds=40.0)
    verdict = run_without_failures(cluster)
    history, progress = verdict.state.history, verdict.state.studies[0].progress
    assert history["closed_time"][history["cohort"].any(axis=1)].min() > START_TIME + 40
    assert verdict.counts["abandoned"] > 0
    assert (progress.state, progress.finished_count) == (StudyState.COMPLETED, 6)


def corrupt_reveals(cluster, site_indices):
    def intercept_message(site_index, message):
        is_corrupt = cluster.loop.now < START_TIME + 10
        if is_corrupt and isinstance(message, messages.SealedShares):
            return corrupt_field(message, "ciphertext")
        if is_corrupt and site_index in site_indices and isinstance(message, messages.Reveal):
            shares = bytes([message.shares[0] ^ 1]) + message.shares[1:]
            return msgspec.structs.replace(message, shares=shares)
        return message

    cluster.network.intercept_message = intercept_message


@pytest.mark.parametrize(
    ("message_type", "field_name"),
    [
        (None, None),
        (messages.Submit, "pads"),
        (messages.SealedShares, "pads"),
        (messages.SealedShares, "key_shares"),
        (messages.SealedShares, "ciphertext"),
    ],
)
def test_the_reveal_step_runs_only_after_corrupt_sealed_shares(message_type, field_name):
    cluster, sent_types = build_cluster(site_count=3), set()

    def intercept_message(site_index, message):
        sent_types.add(type(message))
        is_corrupt = site_index == 0 and type(message) is message_type
        return corrupt_field(message, field_name) if is_corrupt else message

    cluster.network.intercept_message = intercept_message
    verdict = run_without_failures(cluster)
    assert (verdict.counts["study_completed"], verdict.counts["abandoned"]) == (1, 0)
    assert (messages.Reveal in sent_types) == (message_type is not None)


@pytest.mark.parametrize(("site_count", "corrupt_sites"), [(4, {0}), (7, {0, 3})])
def test_spare_shares_replace_corrupt_ones(site_count, corrupt_sites):
    cluster = build_cluster(site_count=site_count)
    corrupt_reveals(cluster, corrupt_sites)
    verdict = run_without_failures(cluster)
    assert (verdict.counts["study_completed"], verdict.counts["abandoned"]) == (1, 0)


def test_a_corrupt_share_without_a_spare_never_becomes_a_total():
    cluster = build_cluster(site_count=3)
    corrupt_reveals(cluster, {0})
    # The site's only share of the first round is invalid, up to that round's deadline.
    cluster.sites[0].outages.append((START_TIME, START_TIME + 18))
    verdict = run_without_failures(cluster)
    first_round_id = list_events(cluster, records.RoundCommitted)[0].round_id
    released_ids = [event.round_id for event in list_events(cluster, records.RoundReleased)]
    assert released_ids
    assert first_round_id not in released_ids
    assert verdict.counts["abandoned"] == 4


def test_hundreds_of_rounds_are_exact_and_leave_no_round_state():
    cluster = build_cluster(
        {"trial_count": 200, "concurrent_trials": 1, "rung_epochs": (1,)},
        site_count=3,
        minimum_cohort_size=2,
        replica_count=1,
    )
    object_counts = []

    def count_round_objects():
        gc.collect()
        names = ("SiteRound", "RoundPreparation", "RoundSubmissions", "RoundUnmasking", "StepTimer")
        object_counts.append(sum(type(instance).__name__ in names for instance in gc.get_objects()))

    for seconds in (20, 150):
        cluster.loop.call_at(START_TIME + seconds, count_round_objects)
    verdict = run_without_failures(cluster)
    trial_count = len(verdict.state.studies[0].trials)  # It includes the confirmations.
    assert len(list_events(cluster, records.RoundReleased)) == trial_count >= 200
    assert verdict.counts["grouped_total"] == trial_count
    assert object_counts[1] < object_counts[0] + 30
    assert all(len(site.core.ledger.trials) == 0 for site in cluster.sites)
