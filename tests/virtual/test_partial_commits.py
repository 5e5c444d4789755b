"""A round releases the cohorts that have their survivors, and no total that has expired."""

import numpy as np
import pytest

from blindtune.coordinator.rounds.submission_phase import SubmissionPhase
from blindtune.coordinator.scheduling import planner
from blindtune.protocol import messages, records, share_holder
from blindtune.protocol.messages import Scope
from blindtune.protocol.plan import PlanCohorts
from blindtune.protocol.round_unmasking import RoundUnmasking
from blindtune.schema.study import Outcome
from blindtune.simulation.scenario_faults import CancelStudy, KillLeader
from blindtune.simulation.sites.traced_core import TracedSiteCore
from tests.deterministic.cluster import VirtualCluster
from tests.deterministic.scenario import build_scenario, build_study_spec
from tests.deterministic.verdict import verify_campaign
from tests.lying_coordinator.mutation import Mutation
from tests.virtual.support import (
    create_study,
    list_events,
    list_times,
    run_without_failures,
    silence_sites,
)
from tests.virtual.test_committed_rounds import call_after_events, delay_messages
from tests.virtual.test_roster_change import audit_events


@pytest.fixture(autouse=True, params=[-1, 8192], ids=["layers in Escrow", "layers in Submit"])
def select_layer_escrows(request, monkeypatch):
    monkeypatch.setattr(share_holder, "MAX_LOGGED_LAYER_BYTES", request.param)


def build_cluster(base_seconds, **fields):
    studies = tuple(
        build_study_spec(f"study-{index}", **create_study(1, deadline_base_seconds=seconds))
        for index, seconds in enumerate(base_seconds)
    )
    return VirtualCluster(build_scenario(studies=studies, latency=0.3, **fields))


def build_cluster_with_short_cohort(monkeypatch):
    """The first plan has cohorts of exactly K. Site 0 is only in the first, and drops out."""
    cluster, choose_cohorts = build_cluster((16, 16)), planner.choose_cohorts

    def choose_different_cohorts(*arguments):
        due = choose_cohorts(*arguments)
        if not list_events(cluster, records.RoundPlanned):
            due.sites[0, 3] = due.sites[1:, 0] = due.is_safe[:] = False
            due.sizes[:] = due.sites.sum(axis=1)
        return due

    monkeypatch.setattr(planner, "choose_cohorts", choose_different_cohorts)
    silence_sites(cluster, {0}, messages.Submit)
    return cluster


@pytest.mark.parametrize("has_failover", [False, True])
def test_a_short_cohort_delays_no_other_of_its_round(has_failover, monkeypatch):
    cluster = build_cluster_with_short_cohort(monkeypatch)
    if has_failover:
        kill = KillLeader(at_seconds=0.0, duration_seconds=1.0)
        call_after_events(cluster, records.RoundCommitted, lambda: cluster.start_fault(kill))
    assert run_without_failures(cluster).counts["abandoned"] == 0
    first, retry, *_ = (event.plan for event in list_events(cluster, records.RoundPlanned))
    releases = {
        event.round_id: event.evaluation_ids.tolist()
        for event in list_events(cluster, records.RoundReleased)
    }
    assert releases[first.round_id] == first.evaluation_ids[1:].tolist()
    assert retry.evaluation_ids.tolist() == first.evaluation_ids[:1].tolist()
    audit_events(cluster)


def record_shares(cluster):
    """Return the list that gets each `Reveal` and `SealedShares`, with its site index."""
    sent = []

    def intercept_message(site_index, message):
        if isinstance(message, messages.Reveal | messages.SealedShares):
            sent.append((site_index, message))
        return message

    cluster.network.intercept_message = intercept_message
    return sent


def verify_only_the_first_expires(cluster):
    verdict = verify_campaign(cluster)
    assert all(failure.startswith(("P4: abandoned", "stall")) for failure in verdict.failures)
    plan = list_events(cluster, records.RoundPlanned)[0].plan
    commit, release = (
        list_events(cluster, event_type)[0]
        for event_type in (records.RoundCommitted, records.RoundReleased)
    )
    assert (commit.round_id, commit.scope) == (plan.round_id, Scope())
    assert release.evaluation_ids.tolist() == plan.evaluation_ids[1:].tolist()
    return plan, commit


def test_the_shares_for_a_later_deadline_do_not_unmask_an_abandoned_total():
    """The first deadline passes between the commit and a new leader's requests."""
    cluster = build_cluster((4, 25, 26))
    sent = record_shares(cluster)

    def lose_commit():
        delay_messages(cluster, 60.0)
        cluster.start_fault(KillLeader(at_seconds=0.02, duration_seconds=1.0))
        cluster.loop.call_later(0.04, delay_handshakes)

    def delay_handshakes():
        cluster.network.added_delays.update(dict.fromkeys(range(4), 2.0))

    call_after_events(cluster, records.RoundCommitted, lose_commit)
    plan, commit = verify_only_the_first_expires(cluster)
    unmasking = RoundUnmasking(cluster.roster, plan, commit)
    for site_index, message in sent:
        if message.round_id == plan.round_id:
            unmasking.add_reveal(site_index, message)
    assert unmasking.recover_seeds() is None
    unmasking.open_rank = 1
    assert unmasking.recover_seeds().is_unmasked[:3].tolist() == [False, True, True]


@pytest.mark.parametrize("is_in_flight", [False, True])
def test_an_expiry_after_the_commit_costs_the_later_ranks_no_round_trip(is_in_flight):
    """The commit arrives after the first deadline, or else the shares do."""
    cluster = build_cluster((4, 25, 26))
    sent = record_shares(cluster)
    call_after_events(
        cluster,
        records.RoundCommitted,
        lambda: (
            cluster.loop.call_later(0.29, delay_messages, cluster, 0.1)
            if is_in_flight
            else delay_messages(cluster, 0.1)
        ),
    )
    plan, _ = verify_only_the_first_expires(cluster)
    lengths = {
        len(item.ciphertext)
        for _, item in sent
        if isinstance(item, messages.SealedShares) and item.round_id == plan.round_id
    }
    layer_count = 2 if is_in_flight else 1
    assert lengths == {4 * 16 * (1 + layer_count) + 32}
    expiry_time = list_times(cluster, records.EvaluationsClosed)[0]
    assert np.isclose(list_times(cluster, records.RoundReleased)[0], expiry_time, atol=0.9)


def test_a_packed_roster_releases_a_round_with_several_ranks(monkeypatch):
    monkeypatch.setattr(share_holder, "MIN_PACKED_SITE_COUNT", 0)
    cluster = build_cluster((20, 21, 22, 23), site_count=13, minimum_cohort_size=11)
    assert run_without_failures(cluster).counts["abandoned"] == 0
    assert list_events(cluster, records.RoundPlanned)[0].plan.rank_count == 4


def test_the_checker_finds_a_short_cohort_in_the_scope_of_a_partial_commit(monkeypatch):
    """The leader withholds the wrong class, and the sites check no floor."""
    cluster = build_cluster_with_short_cohort(monkeypatch)
    Mutation(SubmissionPhase._select_releasable, "is_short) == 0", "is_short) > 0").apply(
        monkeypatch
    )
    monkeypatch.setattr(PlanCohorts, "meets_floors", lambda *_: True)
    assert "unmasks a total of fewer than K" in "".join(verify_campaign(cluster).failures)


@pytest.mark.parametrize("event_type", [records.RoundPlanned, records.RoundCommitted])
@pytest.mark.parametrize("study", ["study-0", "study-2"])
def test_a_cancelled_study_costs_no_other_of_its_round_a_release(event_type, study):
    cluster, cancel = build_cluster((20, 21, 22)), CancelStudy(at_seconds=0.05, study=study)
    call_after_events(cluster, event_type, lambda: cluster.start_fault(cancel))
    assert run_without_failures(cluster).counts["abandoned"] == 0
    outcomes = [event.outcome for event in list_events(cluster, records.EvaluationsClosed)]
    assert outcomes == [Outcome.CANCELLED] * (event_type is records.RoundPlanned)


@pytest.mark.parametrize(
    "near_count",
    [
        6,
        pytest.param(
            9,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="the last two deadlines share a rank"
            ),
        ),
    ],
)
def test_a_committed_evaluation_outlasts_the_earlier_deadlines_of_its_round(near_count):
    """The commit arrives just after the deadline of 20 s, and 6 s before the last one."""
    cluster = build_cluster((*(4 + 0.5 * np.arange(near_count)).tolist(), 20, 26))
    call_after_events(cluster, records.RoundCommitted, lambda: delay_messages(cluster, 16.1))
    history = verify_campaign(cluster).state.history
    assert history["cohort"][history.study_index == near_count + 1].any(axis=1).all()


def test_a_committed_evaluation_outlasts_a_far_earlier_deadline_of_its_round():
    """The round has nine deadlines. Its commit arrives 8 s after the second to last one."""
    cluster = build_cluster((4.2, 4.9, 5.8, 7, 9, 12, 20, 62, 1000), time_limit_seconds=200.0)
    call_after_events(cluster, records.RoundCommitted, lambda: delay_messages(cluster, 66.0))
    history = verify_campaign(cluster).state.history
    assert len(list_events(cluster, records.RoundPlanned)[0].plan.evaluation_ids) == 9
    assert history["cohort"][history.study_index == 8].any(axis=1).all()


def test_an_inherited_round_awaits_the_answers_to_its_repeated_plan(monkeypatch):
    """Sites 0 and 2 miss the plan, and the floor needs them. `Sync` delays them by 0.8 s."""
    cluster = build_cluster((16,), site_count=12, minimum_cohort_size=10, group_size=2)
    handle_message, missing_cores = TracedSiteCore.handle_message, []

    def drop_first_plan(core, replica, message):
        if cluster.log.term == 1 and isinstance(message, messages.Plan) and core in missing_cores:
            return
        if cluster.log.term == 2 and isinstance(message, messages.Sync):
            cluster.network.added_delays.update({0: 0.8, 2: 0.8})
            cluster.loop.call_later(0.1, cluster.network.added_delays.clear)
        handle_message(core, replica, message)

    def start_faults():
        missing_cores.extend(cluster.sites[index].core for index in (0, 2))
        cluster.start_fault(KillLeader(at_seconds=0.1, duration_seconds=1.0))

    monkeypatch.setattr(TracedSiteCore, "handle_message", drop_first_plan)
    call_after_events(cluster, records.RoundPlanned, start_faults)
    assert run_without_failures(cluster).counts["abandoned"] == 0
    round_id = list_events(cluster, records.RoundPlanned)[0].plan.round_id
    assert list_events(cluster, records.RoundReleased)[0].round_id == round_id
