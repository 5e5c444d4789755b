"""Evaluations without time for a retry: near K, after an outage, and under a slow leader (P4)."""

import msgspec
import numpy as np
import pytest

from blindtune.coordinator.leader import core
from blindtune.coordinator.leader.core import LeaderCore
from blindtune.coordinator.scheduling import planner
from blindtune.protocol import messages, records
from blindtune.simulation.model import ModelCampaign
from blindtune.simulation.model.replica import ModelReplica
from blindtune.simulation.scenario import Scenario
from tests.scheduling.support import build_fault, list_plan_times


def build_campaign(site_count, seconds, concurrent_trials, faults=(), dropout_probability=0.0):
    """Return a campaign with a round trip of 0.6 s, trainings of 1 s and deadlines of 12 s."""
    study = {
        "name": "study",
        "objective": "tests.scheduling.support:ConstantScores",
        "sampler": "random",
        "trial_count": 100_000,
        "concurrent_trials": concurrent_trials,
    }
    tables = {
        "time_limit_seconds": seconds,
        "replica_count": 3,
        "sites": {"count": site_count, "dropout_probability": dropout_probability},
        "links": {"round_trip_ms": 600, "megabits_per_second": 2.0},
        "aggregation": {"rung_epochs": [1], "deadline_base_seconds": 8, "deadline_cost_factor": 4},
        "studies": [study],
        "faults": faults,
    }
    return ModelCampaign(msgspec.convert(tables, Scenario))


def slow_down_leader(monkeypatch, campaign, factor, start_seconds):
    add_work = ModelReplica._add_work

    def add_slow_work(replica, seconds):
        is_slow = campaign.loop.get_elapsed_seconds() > start_seconds
        add_work(replica, seconds * (factor if is_slow else 1))

    monkeypatch.setattr(ModelReplica, "_add_work", add_slow_work)


def count_offers(result, start_seconds, end_seconds):
    return sum(
        len(record.event.evaluation_ids)
        for record in map(records.decode_record, result.payloads)
        if isinstance(record.event, records.EvaluationsAssigned)
        and start_seconds < record.time - result.start_time < end_seconds
    )


def run_with_slow_leader(monkeypatch, factor):
    """The leader slows down at 8 s, a sixth of the sites is cut at 9 s, and it dies at 15 s."""
    faults = [build_fault("disconnect_sites", 9, sites=[80, 96]), build_fault("kill_leader", 15, 5)]
    campaign = build_campaign(96, 24, 8000, faults, dropout_probability=0.05)
    slow_down_leader(monkeypatch, campaign, factor, 8)
    return campaign.run_campaign()


@pytest.mark.parametrize(
    "factor",
    [
        7,
        pytest.param(
            20,
            marks=pytest.mark.xfail(
                strict=True,
                raises=AssertionError,
                reason="the started deadlines exceed what the slower leader can release",
            ),
        ),
    ],
)
def test_a_sudden_loss_of_the_leaders_capacity_abandons_nothing(monkeypatch, factor):
    result = run_with_slow_leader(monkeypatch, factor)
    assert (result.abandoned_count, result.state.release_count > 1000) == (0, True)


def test_few_offers_leave_while_returning_sites_catch_up():
    outage = build_fault("disconnect_sites", 8, 4, sites=[12, 24])
    result = build_campaign(24, 22, 6000, [outage]).run_campaign()
    assert 0 < count_offers(result, 14, 17) < count_offers(result, 5, 8) / 2


def test_few_offers_leave_between_the_plan_and_the_commit_of_last_attempts():
    """The first 2,000 offers get their K-th results 3 s before their deadlines."""
    outage = build_fault("disconnect_sites", 1.5, 5, sites=[12, 24])
    result = build_campaign(24, 14, 6000, [outage]).run_campaign()
    plans, commit_seconds = [], {}
    for record in map(records.decode_record, result.payloads):
        if isinstance(event := record.event, records.RoundPlanned):
            size, round_id = len(event.plan.evaluation_ids), event.plan.round_id
            plans.append((size, round_id, record.time - result.start_time))
        elif isinstance(event, records.RoundCommitted):
            commit_seconds[event.round_id] = record.time - result.start_time
    size, round_id, plan_seconds = max(plans)
    assert size > 1000
    assert count_offers(result, plan_seconds, commit_seconds[round_id]) < 100
    assert count_offers(result, commit_seconds[round_id], 14) > 1000


def test_retries_take_at_most_half_of_a_link(monkeypatch):
    """With 120 sites, four rounds in 0.264 s fill a link. Each plan here requests four."""
    monkeypatch.setattr(
        planner,
        "pack_rounds",
        lambda _, rows: np.array_split(rows, min(len(rows), 4)) if len(rows) else [],
    )
    outage = build_fault("disconnect_sites", 0.5, sites=[86, 120])
    result = build_campaign(120, 12, 1000, [outage], dropout_probability=0.1).run_campaign()
    plan_count = (np.array(list_plan_times(result)) > result.start_time + 6).sum()
    assert 20 < plan_count <= 6 * 2 / 0.264 + 4


def test_a_preparation_for_last_attempts_awaits_no_slow_link():
    """K = 16, and the prepared rounds lack the sessions of 10 sites."""
    faults = [
        build_fault("restart_sites", 0.5, 4, sites=[6, 16]),
        build_fault("degrade_links", 0, sites=[21, 24], round_trip_ms=2400),
    ]
    result = build_campaign(24, 14, 40, faults).run_campaign()
    assert (result.abandoned_count, result.state.release_count) == (0, 40)


def test_a_new_leaders_lead_and_reveal_requests_await_no_offers(monkeypatch):
    steps, run_step = [], LeaderCore.run_step

    def record_step(leader, now):
        effects = run_step(leader, now)
        if leader.term > 1:
            steps.append({type(message) for _, message in effects.messages})
            steps[-1] |= {"deferral"} if effects.defers_offers else set()
        return effects

    monkeypatch.setattr(core, "_MIN_LOADED_EVALUATION_COUNT", 100)
    monkeypatch.setattr(LeaderCore, "run_step", record_step)
    crash = build_fault("kill_leader", 3, 5, at_message="SealedShares")
    build_campaign(24, 9, 1000, [crash]).run_campaign()
    for kind in messages.Lead, messages.RevealRequest:
        assert "deferral" in next(step for step in steps if kind in step)
