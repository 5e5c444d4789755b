"""A site returns after the rounds were prepared, and is then one of exactly K sites (P4)."""

import pytest
from msgspec.structs import replace

from blindtune.coordinator.leader.announcements import SyncBuilder
from blindtune.coordinator.rounds import submission_phase
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.privacy.planner import SiteBudget
from blindtune.protocol import messages, records
from blindtune.simulation.scenario_faults import (
    DisconnectLeader,
    KillLeader,
    RestartSites,
)
from blindtune.simulation.trace.events import Received
from blindtune.simulation.virtual_loop import START_TIME
from tests.deterministic.cluster import VirtualCluster
from tests.deterministic.faults import (
    ResetConnections,
)
from tests.deterministic.scenario import (
    LARGE_BUDGET,
    build_scenario,
    build_study_spec,
)
from tests.virtual.support import (
    build_cluster,
    create_study,
    list_events,
    list_times,
    run_without_failures,
    silence_sites,
)

DROPOUTS = range(8, 12)
STUDY_FIELDS = {"trial_count": 1, "rung_epochs": (1,)}


def build_returning_site_cluster(absence_kind, has_failover, base_seconds=10.0, colluder_count=4):
    """Site 0 is back for the only trial. One of 12 sites is too few to make a round stale.

    With 4 colluders the share threshold is K, so the site must get the round's shares.
    """
    scenario = build_scenario(
        site_count=12,
        minimum_cohort_size=8,
        colluder_count=colluder_count,
        # With 10 s, the closing window begins at once, and the leader awaits no later round.
        studies=(build_study_spec(**STUDY_FIELDS, deadline_base_seconds=base_seconds),),
        faults=(absence_kind(at_seconds=0.85, duration_seconds=0.2, sites=(0, 1)),),
        latency=0.3,
        training_seconds=(0.01,) * 12,
    )
    cluster = VirtualCluster(scenario)
    command = cluster.commands.pop()

    def intercept_message(site_index, message):
        if isinstance(message, messages.Hello) and cluster.fault_counts and site_index == 0:
            cluster.loop.call_later(0.35, create_study)
        if isinstance(message, messages.SealedShares) and not cluster.sites[-1].outages:
            cluster.start_fault(
                ResetConnections(
                    at_seconds=0.0, duration_seconds=40.0, sites=(DROPOUTS.start, DROPOUTS.stop)
                )
            )
            if has_failover:
                cluster.start_fault(KillLeader(at_seconds=0.0, duration_seconds=1.0))
        return message

    def create_study():
        if not list_events(cluster, records.StudyCreated):
            cluster.commands.append(command)

    cluster.network.intercept_message = intercept_message
    is_finished = cluster._is_finished
    cluster._is_finished = lambda: cluster.loop.now > START_TIME + 5 and is_finished()
    return cluster


@pytest.mark.parametrize("has_failover", [False, True])
@pytest.mark.parametrize("absence_kind", [ResetConnections, RestartSites])
@pytest.mark.parametrize("base_seconds", [10.0, 16.0])
def test_a_site_that_is_back_when_an_evaluation_opens_has_its_shares(
    absence_kind, has_failover, base_seconds
):
    cluster = build_returning_site_cluster(absence_kind, has_failover, base_seconds)
    verdict = run_without_failures(cluster)
    assert (verdict.counts["abandoned"], verdict.counts["study_completed"]) == (0, 1)


def test_a_stale_round_does_not_keep_its_replacements_waiting_for_a_slow_site():
    """The cohort needs sites 0 and 1, which miss the first rounds. Site 5 is usually 5 s late."""
    cluster = build_cluster(
        STUDY_FIELDS | {"deadline_base_seconds": 5.0},
        site_count=6,
        budgets=(LARGE_BUDGET,) * 2 + (SiteBudget(0.0, 2000, 0.0),) * 2,
        faults=(ResetConnections(at_seconds=0.01, duration_seconds=0.5, sites=(0, 2)),),
    )
    cluster.sites[5].outages.append((START_TIME, START_TIME + 60))

    def report_slow_site():
        core = cluster.find_leader().core
        core.sites.barriers.lags[5] = 5.0
        old_escrow = messages.Escrow(0, b"", b"", b"")
        core.handle_message(5, old_escrow, cluster.loop.now)
        cluster.loop.call_later(0.05, report_slow_site)

    cluster.loop.call_later(0.3, report_slow_site)
    cluster.network.intercept_message = lambda site_index, message: (
        message if site_index != 5 or isinstance(message, messages.Hello) else None
    )
    assert run_without_failures(cluster).counts["abandoned"] == 0


def test_a_new_leader_prepares_its_first_rounds_during_the_handshakes():
    crash = KillLeader(at_seconds=2.0, duration_seconds=1.0)
    cluster = build_cluster(STUDY_FIELDS, latency=0.3, training_seconds=(1.0,) * 4, faults=(crash,))
    run_without_failures(cluster)
    trace = [event for event in cluster.traces.events[0] if isinstance(event, Received)]
    kinds = [event.kind for event in trace]
    kinds = kinds[kinds.index("Lead", 1) :]
    assert kinds.index("Open") < kinds.index("Sync") < kinds.index("Plan")
    assert kinds[: kinds.index("Plan")].count("Open") == kinds[: kinds.index("Sync")].count("Open")


def test_a_sync_omits_the_trial_numbers_that_the_site_has():
    crash = KillLeader(at_seconds=2.0, duration_seconds=1.0)
    cluster = build_cluster(STUDY_FIELDS, training_seconds=(4.0,) * 4, faults=(crash,))
    run_without_failures(cluster)
    trace = [event for event in cluster.traces.events[0] if isinstance(event, Received)]
    digests = [event.digest for event in trace if event.kind == "Sync"]
    update = cluster.traces.load_message(digests[1]).update
    assert (len(update.opened_ids), len(update.trial_numbers)) == (1, 0)


@pytest.mark.parametrize(("slot_count", "expected_order"), [(0, [0, 1]), (1, [1, 0])])
def test_only_a_site_with_a_queue_gets_the_order_of_the_offers(slot_count, expected_order):
    fields = STUDY_FIELDS | {"trial_count": 8, "concurrent_trials": 2}
    cluster, state = build_cluster(fields, training_slots=(0,) * 4), CampaignState()
    run_without_failures(cluster)
    payloads = iter(cluster.log.payloads)
    while len(state.evaluations) < 2:
        state.apply_payload(next(payloads))
    state.evaluations.opened_time[:], state.evaluations.assigned[:] = [2, 1], 15
    profile = replace(state.profiles[0], training_slots=slot_count)
    hello = messages.Hello(1, state.sessions[0], profile, 0, 1, 0, 0)
    (assignment,) = SyncBuilder(state).build_sync(0, hello).update.assignments
    assert assignment.evaluation_ids.argsort().tolist() == expected_order


def test_the_kth_site_gets_new_rounds_as_soon_as_it_returns():
    """Site 3 is silent, so a preparation without site 2 is always under way, and times out."""
    outage = ResetConnections(at_seconds=0.15, duration_seconds=6.0, sites=(2, 3))
    cluster = build_cluster(STUDY_FIELDS, faults=(outage,))
    silence_sites(cluster, {3}, messages.Escrow)
    cluster.sites[3].outages.append((START_TIME, START_TIME + 60))
    run_without_failures(cluster)
    trace = [event for event in cluster.traces.events[2] if isinstance(event, Received)]
    lead_time = [event.time for event in trace if event.kind == "Lead"][-1]
    opens = [item for item in trace if item.kind == "Open" and 0 <= item.time - lead_time < 0.2]
    assert opens[0].round_id == list_events(cluster, records.RoundOpened)[0].round_id  # Repeated.
    assert len(opens[1:]) == 4


def test_an_old_round_that_lacks_few_sites_is_used_until_its_replacement_is_prepared():
    """Site 0 misses the first rounds. It returns just before the others have trained."""
    cluster = build_cluster(
        STUDY_FIELDS | {"deadline_base_seconds": 30.0},
        site_count=12,
        latency=0.3,
        training_seconds=(6.0,) * 12,
        budgets=(SiteBudget(0.0, 2000, 0.0),),
        faults=(ResetConnections(at_seconds=0.85, duration_seconds=5.8, sites=(0, 1)),),
    )
    run_without_failures(cluster)
    first_opening = list_events(cluster, records.RoundOpened)[0]
    assert list_events(cluster, records.RoundPlanned)[0].plan.round_id < first_opening.round_id + 4


def test_a_survivor_that_restarts_before_the_commit_gets_the_plan_again():
    cluster = build_cluster(create_study(1), site_count=3)
    delays = cluster.network.added_delays

    def restart_after_first_submission(site_index, message):
        if isinstance(message, messages.Submit) and not delays:
            delays[1] = 1.0
            cluster.loop.call_later(0.1, delays.update, {1: 0.0})
            cluster.loop.call_later(0.1, cluster.sites[0].stop_process)
            cluster.loop.call_later(0.2, cluster.sites[0].start_process, cluster.roster)
        return message

    cluster.network.intercept_message = restart_after_first_submission
    assert not run_without_failures(cluster).counts["abandoned"]


def test_rounds_that_lack_a_late_site_are_replaced_when_it_responds_again():
    cluster = build_cluster(create_study(1), training_seconds=(6.0,) * 4)

    def delay_escrows(site_index, message):
        if site_index == 0 and isinstance(message, messages.Escrow):
            cluster.network.added_delays[0] = max(START_TIME + 4.0 - cluster.loop.now, 0)
            cluster.loop.call_later(0, cluster.network.added_delays.clear)
        return message

    cluster.network.intercept_message = delay_escrows
    run_without_failures(cluster)
    opened_seconds = list_times(cluster, records.RoundOpened) - START_TIME
    assert ((opened_seconds > 4.0) & (opened_seconds < 4.3)).sum() > 1


def test_no_round_without_a_spare_site_is_committed_before_a_cut_leader_hands_over():
    cut = DisconnectLeader(at_seconds=0.15, sites=(0, 1))
    cluster = build_cluster(create_study(4), site_count=3, minimum_cohort_size=2, faults=(cut,))
    silence_sites(cluster, [1], messages.SealedShares, end_seconds=30.0)
    assert not run_without_failures(cluster).counts["abandoned"]


def test_a_returned_site_gets_its_shares_with_the_plan_if_the_log_lacks_them(monkeypatch):
    monkeypatch.setattr(submission_phase, "_MAX_LOGGED_SHARES_SITE_COUNT", 0)
    cluster = build_returning_site_cluster(ResetConnections, has_failover=True)
    assert run_without_failures(cluster).counts["abandoned"] == 0
