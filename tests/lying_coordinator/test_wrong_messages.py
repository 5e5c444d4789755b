"""Both cores get the messages of a real campaign, with wrong values in some fields."""

import functools
import random
import tracemalloc

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from blindtune.coordinator.leader.commands import CreateStudy
from blindtune.protocol import messages, records
from blindtune.protocol.codec import RemoteProtocolError
from blindtune.protocol.plan import add_plan_digests, compute_plan_digest
from blindtune.protocol.round_submissions import RoundSubmissions
from blindtune.site.core import update_rules
from blindtune.site.ledger.entries import encode_entry
from tests.lying_coordinator.campaign import DEADLINE_SECONDS, STUDY, Campaign
from tests.lying_coordinator.corruption import corrupt_value
from tests.lying_coordinator.mutation import Mutation
from tests.lying_coordinator.sites import ObservedSite, replay_ledger
from tests.virtual.support import corrupt_field

MAX_ALLOCATED_BYTES = 20 * 2**20
# `Sync` and `Update` have the most fields, so they are drawn more often.
COORDINATOR_TYPES = [*messages.CoordinatorMessage.__args__, *[messages.Sync, messages.Update] * 4]
SITE_TYPES = messages.SiteMessage.__args__
SEPARATE_STEP_TYPES = (messages.Confirm, messages.RejectMacs, messages.Reveal, messages.Seeds)


@functools.cache
def record_honest_site():
    """Return site 0 after a campaign with failovers, so that a `Sync` has open evaluations."""
    campaign = Campaign()
    for event_type in (records.RoundPlanned, records.RoundCommitted):
        campaign.run_until_event(event_type)
        campaign.elect_leader()
    campaign.run_until_event(records.StudyStateChanged)
    planned = replace(STUDY, name="planned", total_noise=None, allow_high_noise=True)
    campaign.leader.execute_command(CreateStudy(planned), campaign.now)
    campaign.run_until_event(records.EvaluationsAssigned)
    assert not campaign.sites[0].alarms
    return campaign.sites[0]


@functools.cache
def record_site_in_faulty_campaign(request_type):
    """Return site 0 after a round in which it got a `LatePlan`, or a `SeedRequest`."""

    def miss_round(index, message):
        missed_types = {0: messages.Escrow | messages.Acknowledge}.get(index, ())
        is_vanished = index > 2 and isinstance(message, messages.SealedShares | messages.Confirm)
        return [] if is_vanished or isinstance(message, missed_types) else [message]

    def corrupt_escrow(index, message):
        is_corrupt = index == 0 and isinstance(message, messages.Escrow)
        return [
            replace(message, commitments=bytes(len(message.commitments))) if is_corrupt else message
        ]

    campaign = Campaign(miss_round if request_type is messages.LatePlan else corrupt_escrow)
    campaign.run_until_event(records.RoundReleased)
    assert any(isinstance(message, request_type) for message in campaign.sites[0].received)
    return campaign.sites[0]


def record_site(wrong_type):
    is_rare = wrong_type in (messages.LatePlan, messages.SeedRequest)
    return record_site_in_faulty_campaign(wrong_type) if is_rare else record_honest_site()


def recompute_digest(site, plan):
    """Let a changed plan, or one about changed terms, pass the comparison of digests."""
    ledger, state = site.core.ledger, site.core._rounds._rounds.get(plan.round_id)
    if state is None:
        return plan
    rows = ledger.trials.find_open_rows(plan.evaluation_ids)
    return add_plan_digests(plan, state.table.digest, ledger.trials, rows, ledger.catalog)


def run_site_with_wrong_messages(wrong_type, rng):
    honest = record_site(wrong_type)
    assert any(isinstance(message, wrong_type) for message in honest.received)
    site = ObservedSite(honest.roster, 0, honest.identity_key, 0)
    for message in honest.received:
        versions = [message]
        while isinstance(message, wrong_type) and rng.random() < 0.6:
            versions.insert(0, corrupt_value(versions[0], rng))
        for version in versions:
            is_plan = isinstance(version, messages.Plan)
            if isinstance(version, messages.LatePlan) and rng.random() < 0.7:
                (state,) = [
                    round_ for round_ in honest.rounds if round_.round_id == message.round_id
                ]
                digest = compute_plan_digest(version.plan, state.table.digest)
                version = replace(version, plan=replace(version.plan, digest=digest))
            connection = site.core.leader, site.core.is_synchronized
            try:
                site.receive_message(recompute_digest(site, version) if is_plan else version)
            except RemoteProtocolError:
                continue
            if site.core.leader is None:
                # Stands for a reconnection, so that the later messages still reach the core.
                site.core.leader, site.core.is_synchronized = connection
    checkpoint = encode_entry(site.core.ledger.create_checkpoint())
    for entries in (site.entries, [checkpoint]):
        replayed = replay_ledger(entries)
        # Counters are equal whether a dataset without a charge has no item, or the value 0.
        assert replayed.rho_units == site.core.ledger.rho_units
        replayed.rho_units = site.core.ledger.rho_units
        assert encode_entry(replayed.create_checkpoint()) == checkpoint
    assert site.core.ledger.spent_units >= 0
    site.restart()


@settings(max_examples=225, deadline=None, derandomize=True)
@given(st.sampled_from(COORDINATOR_TYPES), st.randoms(use_true_random=True))
def test_wrong_coordinator_messages_never_crash_a_site_or_corrupt_its_ledger(wrong_type, rng):
    run_site_with_wrong_messages(wrong_type, rng)


@settings(max_examples=15, deadline=None, derandomize=True)
@given(st.sampled_from(COORDINATOR_TYPES), st.randoms(use_true_random=True))
def test_wrong_coordinator_messages_allocate_bounded_memory(wrong_type, rng):
    record_site(wrong_type)
    tracemalloc.start()
    try:
        run_site_with_wrong_messages(wrong_type, rng)
        assert tracemalloc.get_traced_memory()[1] < MAX_ALLOCATED_BYTES
    finally:
        tracemalloc.stop()


def run_leader_with_a_faulty_site(wrong_type, rng):
    faulty_index = rng.randrange(5)
    sent = []

    def corrupt_messages(index, message):
        if wrong_type in SEPARATE_STEP_TYPES and isinstance(message, messages.SealedShares):
            return []
        if index != faulty_index:
            return [message]
        versions = [message]
        if wrong_type is messages.RejectMacs and isinstance(message, messages.Reveal):
            versions[0] = messages.RejectMacs(message.round_id, b"\x01")
        if wrong_type is messages.Seeds and isinstance(message, messages.Reveal):
            versions.append(messages.Seeds(message.round_id, b"\x01", bytes(16)))
        if wrong_type is messages.Decline and isinstance(message, messages.Ready):
            versions.append(messages.Decline(message.evaluation_ids, messages.DeclineReason.BUDGET))
        if wrong_type is messages.Abstain and isinstance(message, messages.Submit):
            versions[0] = messages.Abstain(message.round_id, np.array([2**35]))
        versions = [
            corrupt_value(version, rng)
            if isinstance(version, wrong_type) and rng.random() < 0.7
            else version
            for version in versions
        ]
        sent.append(message)
        return versions + rng.sample(sent, rng.random() < 0.2)

    campaign = Campaign(corrupt_messages)
    campaign.run_until_event(records.StudyStateChanged)
    assert campaign.disconnected_indices <= {faulty_index}
    for release in campaign.get_events(records.RoundReleased):
        totals = release.totals.astype(np.int64).tolist()
        assert totals == campaign.compute_expected_totals(release)
    assert campaign.replay_log().get_position() == campaign.leader.state.get_position()
    assert campaign.leader.state.studies[0].progress.state == "completed", wrong_type
    assert wrong_type is messages.Escrow or not campaign.get_events(records.EvaluationsClosed)
    planned_study = replace(STUDY, name="planned", total_noise=None)
    campaign.leader.execute_command(CreateStudy(planned_study), campaign.now)
    campaign.run_step()


@settings(max_examples=54, deadline=None, derandomize=True)
@given(st.sampled_from(SITE_TYPES), st.randoms(use_true_random=True))
def test_one_faulty_site_neither_stops_the_study_nor_changes_a_total(wrong_type, rng):
    run_leader_with_a_faulty_site(wrong_type, rng)


@pytest.mark.parametrize(
    ("run_core", "mutation"),
    [
        (
            functools.partial(run_site_with_wrong_messages, messages.Update),
            Mutation(update_rules._check_opened_evaluations, "wrong number of settings"),
        ),
        (
            functools.partial(run_leader_with_a_faulty_site, messages.Submit),
            Mutation(RoundSubmissions.add_submission, "mask_syndromes, expected"),
        ),
    ],
)
def test_wrong_messages_find_a_removed_size_check(run_core, mutation, monkeypatch):
    mutation.apply(monkeypatch)
    with pytest.raises(ValueError, match=r"cannot assign|broadcast"):
        for seed in range(1000):
            run_core(random.Random(seed))


@pytest.mark.parametrize("seed", range(8))
def test_wrong_seeds_from_the_owner_of_an_invalid_escrow_change_no_total(seed):
    """The leader ignores `Seeds` unless it has requested them, which takes an invalid escrow."""
    rng, answers = random.Random(seed), []

    def corrupt_escrows_and_seeds(index, message):
        if index == 2 and isinstance(message, messages.Escrow):
            return [replace(message, commitments=bytes(len(message.commitments)))]
        if isinstance(message, messages.Seeds):
            answers.append(message)
            return [corrupt_value(message, rng) if seed else corrupt_field(message, "seeds")]
        return [message]

    campaign = Campaign(corrupt_escrows_and_seeds)
    campaign.run_until_event(records.RoundReleased)
    (release, *_) = campaign.get_events(records.RoundReleased)
    assert answers
    assert release.totals.astype(np.int64).tolist() == campaign.compute_expected_totals(release)


@pytest.mark.parametrize("field_name", ["commitments", "seed_ciphertext"])
def test_site_with_invalid_escrows_is_excluded_until_it_restarts(field_name):
    """Such an escrow shows only after the commit, and the survivors then send its seeds."""

    def corrupt_escrows(index, message):
        if index == 2 and isinstance(message, messages.Escrow):
            return [replace(message, **{field_name: getattr(message, field_name)[::-1]})]
        is_dropout = index == 2 and field_name == "seed_ciphertext"
        return [] if is_dropout and isinstance(message, messages.Submit) else [message]

    campaign = Campaign(corrupt_escrows)
    campaign.run_until_event(records.RoundReleased)
    while any(logged.commit for logged in campaign.leader.state.rounds.values()):
        campaign.run_step()
    assert campaign.now < DEADLINE_SECONDS
    assert not campaign.get_events(records.EvaluationsClosed)
    campaign.run_step()
    assert campaign.disconnected_indices == {2}
    assert not campaign.leader.sites.is_synchronized[2]
    campaign.filter_message = lambda index, message: [message]
    campaign.sites[2].restart()
    campaign.reconnect_site(2)
    campaign.run_until_event(records.StudyStateChanged)
    assert campaign.leader.sites.is_synchronized.all()
    assert campaign.leader.state.studies[0].progress.state == "completed"
