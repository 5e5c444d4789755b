"""An evaluation that expires before the commit stays masked, and costs no other its deadline."""

import numpy as np
import pytest
from msgspec.structs import replace

from blindtune.coordinator.rounds.deadline_ranks import rank_deadlines
from blindtune.protocol import messages, records, share_holder
from blindtune.simulation.scenario_faults import DegradeLinks, KillLeader
from blindtune.simulation.sites.traced_core import TracedSiteCore
from tests.deterministic.cluster import VirtualCluster
from tests.deterministic.scenario import build_scenario, build_study_spec
from tests.deterministic.verdict import verify_campaign
from tests.support.bit_flips import BitFlips
from tests.virtual.support import create_study, list_events
from tests.virtual.test_committed_rounds import call_after_events

# The links slow down just before the first plan, which has each study's evaluation.
SLOW_LINKS = DegradeLinks(at_seconds=1.6, duration_seconds=10.0, round_trip_ms=3000)


def build_cluster(base_seconds=(3, 7), fault=SLOW_LINKS, **fields):
    studies = tuple(
        build_study_spec(f"study-{index}", **create_study(1, deadline_base_seconds=seconds))
        for index, seconds in enumerate(base_seconds)
    )
    return VirtualCluster(build_scenario(studies=studies, latency=0.3, faults=(fault,), **fields))


def find_released_first_rank(cluster):
    """Return that of the first plan, which must be released. The verdict checks each total."""
    verdict = verify_campaign(cluster)
    assert all(failure.startswith(("P4: abandoned", "stall")) for failure in verdict.failures)
    history, last_index = verdict.state.history, len(verdict.state.studies) - 1
    assert history["cohort"][history.study_index == last_index].any(axis=1).all()
    plan = list_events(cluster, records.RoundPlanned)[0].plan
    assert len(plan.evaluation_ids) == last_index + 1
    assert list_events(cluster, records.RoundReleased)[0].round_id == plan.round_id
    return list_events(cluster, records.RoundCommitted)[0].first_rank


@pytest.mark.parametrize(("base_seconds", "first_rank"), [((7,), 0), ((3, 7), 1), ((3, 3.5, 7), 1)])
def test_a_round_goes_on_after_an_expiry(base_seconds, first_rank):
    assert find_released_first_rank(build_cluster(base_seconds)) == first_rank


@pytest.mark.parametrize(
    "base_seconds",
    [
        (3, 3.7, 4.4, 13),
        (3, 3.7, 4.4, 5.1, 13),
        (3, 3.3, 3.6, 3.9, 4.2, 4.5, 4.8, 5.1, 5.4, 5.7, 13),
    ],
)
def test_a_round_outlasts_several_of_its_deadlines(base_seconds):
    fault = replace(SLOW_LINKS, duration_seconds=12.0, round_trip_ms=5500)
    assert find_released_first_rank(build_cluster(base_seconds, fault)) == min(
        len(base_seconds) - 1, 7
    )


def test_a_packed_roster_has_ranks(monkeypatch):
    monkeypatch.setattr(share_holder, "MIN_PACKED_SITE_COUNT", 0)
    assert find_released_first_rank(build_cluster(site_count=13, minimum_cohort_size=11)) == 1


def test_a_new_leader_requests_the_logged_rank():
    cluster = build_cluster((3, 14))
    kill = KillLeader(at_seconds=0.0, duration_seconds=1.0)
    call_after_events(cluster, records.RoundCommitted, lambda: cluster.start_fault(kill))
    assert (find_released_first_rank(cluster), cluster.log.term) == (1, 2)


def test_a_new_leader_continues_a_round_whose_expiry_preceded_the_failover():
    cluster = build_cluster((3, 25))
    kill = KillLeader(at_seconds=0.0, duration_seconds=1.0)
    call_after_events(cluster, records.EvaluationsClosed, lambda: cluster.start_fault(kill))
    assert (find_released_first_rank(cluster), cluster.log.term) == (1, 2)


def test_the_checksum_still_rejects_a_wrong_total(monkeypatch):
    flips = BitFlips(monkeypatch, site_index=0, bit=0)
    flips._rng.randrange = lambda word_count: 1  # The open evaluation.
    flips.corrupt_self_mask()
    failures = verify_campaign(cluster := build_cluster()).failures
    assert list_events(cluster, records.RoundCommitted)[0].first_rank == 1
    assert list_events(cluster, records.TotalsRejected)
    assert not any(failure.startswith("total") for failure in failures)


def test_a_site_that_missed_the_plan_is_not_sent_it_after_the_expiry(monkeypatch):
    """It would raise an alarm, because the plan has an evaluation that is not open."""
    cluster = build_cluster(fault=replace(SLOW_LINKS, sites=(1, 4)))
    site, handle_message, dropped_plans = cluster.sites[0], TracedSiteCore.handle_message, []
    cluster.loop.call_later(1.85, cluster.network.added_delays.update, {1: 0.15})

    def drop_first_plan(core, replica, message):
        if core is site.core and isinstance(message, messages.Plan) and not dropped_plans:
            dropped_plans.append(message)
            # The handshake ends between the expiry and the commit.
            cluster.loop.call_later(1.7, cluster.find_leader().core.handle_connect, 0)
        else:
            handle_message(core, replica, message)

    monkeypatch.setattr(TracedSiteCore, "handle_message", drop_first_plan)
    assert find_released_first_rank(cluster) == 1


@pytest.mark.parametrize(
    ("seconds", "ranks"),
    [
        ([5, 5], []),
        ([9, 5, 5.5, 5.7, 9], [3, 0, 1, 2, 3]),
        ([8, 1, 2, 3, 4, 5, 6, 7], [7, *range(7)]),
    ],
)
def test_few_deadlines_have_a_rank_each(seconds, ranks):
    assert rank_deadlines(np.array(seconds, np.float64)).tolist() == ranks


def test_the_ranks_of_many_deadlines_are_narrow_where_those_are_near():
    seconds = np.random.default_rng(0).permutation(np.linspace(4, 20, 800))
    ranks = rank_deadlines(seconds)
    assert (np.diff(ranks[seconds.argsort()].astype(int)) >= 0).all()
    widths = [np.ptp(seconds[ranks == rank]) for rank in range(8)]
    assert ranks.max() == 7 and widths == sorted(widths) and widths[0] < 0.5
