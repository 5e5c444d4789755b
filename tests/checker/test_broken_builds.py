"""Deliberately broken builds, which the verdict of the seeds must catch without any fault.

`test_mutations.py` removes single protections of P0 to P4 in scripted runs.
"""

import numpy as np
import pytest
from msgspec.structs import replace

from blindtune.coordinator.effects import Outbox
from blindtune.coordinator.scheduling import leases
from blindtune.coordinator.scheduling.planner import RoundPlanner
from blindtune.privacy import noise
from blindtune.protocol import records
from blindtune.protocol.messages import DeclineReason
from blindtune.protocol.trial_table import get_trial_ids
from blindtune.schema.study import EndReason, StudyState
from blindtune.simulation.checker.liveness import UNEXCUSED
from blindtune.simulation.checker.promises import check_promises
from blindtune.simulation.scenario_faults import CancelStudy, DisconnectSites
from blindtune.site.core.assignments import Assignments
from tests.checker.support import find_violations
from tests.deterministic.cluster import VirtualCluster
from tests.deterministic.generator import generate_scenario
from tests.deterministic.verdict import build_evidence, publish_results, verify_campaign
from tests.virtual.support import build_cluster, create_study
from tests.virtual.test_shared_models import build_comparison_cluster

# These have at most 6 sites, and no dropouts.
SEEDS = 6, 13, 15, 17


def find_seed_failures(seed, base_seconds=16.0, **fields):
    scenario = generate_scenario(seed)
    studies = tuple(replace(spec, deadline_base_seconds=base_seconds) for spec in scenario.studies)
    scenario = replace(scenario, faults=(), studies=studies, time_limit_seconds=90.0, **fields)
    return "\n".join(verify_campaign(VirtualCluster(scenario)).failures)


@pytest.mark.parametrize("seed", SEEDS)
def test_the_unchanged_build_passes(seed):
    assert find_seed_failures(seed, 5.0, max_clock_skew=2.0, has_production_noise=True) == ""


@pytest.mark.parametrize("seed", SEEDS)
def test_a_sampler_that_returns_no_noise(monkeypatch, seed):
    monkeypatch.setattr(noise, "sample_discrete_gaussian", lambda sigmas, _: 0 * sigmas)
    failures = find_seed_failures(seed, has_production_noise=True)
    assert "submitted values is 0.000 times the required standard deviation" in failures


def test_a_few_releases_without_noise(monkeypatch):
    """`simulate` has only the published means, and not the sites' draws."""
    monkeypatch.setattr(noise, "sample_discrete_gaussian", lambda sigmas, _: 0 * sigmas)
    cluster = build_cluster(create_study(4), has_production_noise=True)
    assert "releases is 0.000 times the required standard deviation" in find_violations(cluster)


@pytest.mark.parametrize("seed", SEEDS)
def test_a_ready_trial_that_is_never_planned(monkeypatch, seed):
    """The deadline is short, and the replicas' clocks are skewed."""
    plan_dataset = RoundPlanner._plan_dataset

    def omit_trial(planner, groups, rows, *arguments):
        ids = planner._context.state.evaluations.evaluation_ids[rows]
        rows = rows[get_trial_ids(ids) % 2**20 != 1]
        return plan_dataset(planner, groups, rows, *arguments) if len(rows) else 0

    monkeypatch.setattr(RoundPlanner, "_plan_dataset", omit_trial)
    assert UNEXCUSED in find_seed_failures(seed, 5.0, max_clock_skew=2.0)


def decline_evaluations(monkeypatch, reason, select_ids):
    accept_evaluations = Assignments.accept_evaluations

    def accept_fewer_evaluations(assignments, effects):
        is_selected = select_ids(assignments._ledger.trials.evaluation_ids)
        assignments._columns.status[is_selected] = reason.value
        accept_evaluations(assignments, effects)

    monkeypatch.setattr(Assignments, "accept_evaluations", accept_fewer_evaluations)


@pytest.mark.parametrize("reason", DeclineReason)
def test_sites_that_decline_one_trial_without_cause(monkeypatch, reason):
    decline_evaluations(monkeypatch, reason, lambda ids: get_trial_ids(ids) % 2**20 == 1)
    violations = find_violations(build_cluster(time_limit_seconds=20.0))
    assert f"P4: site 0 declined without cause, with reason {reason.name}" in violations


@pytest.mark.parametrize("seed", SEEDS)
def test_sites_that_decline_everything_although_they_have_budget(monkeypatch, seed):
    decline_evaluations(monkeypatch, DeclineReason.BUDGET, np.isfinite)
    failures = find_seed_failures(seed)
    assert "declined without cause, with reason BUDGET" in failures
    assert "stopped without cause" in failures


def stop_study_at_first_offer(monkeypatch, state, reason):
    log_event = Outbox.log_event

    def log_false_stop(outbox, event, now):
        log_event(outbox, event, now)
        if isinstance(event, records.DeadlinesStarted):
            monkeypatch.setattr(Outbox, "log_event", log_event)
            log_event(outbox, records.StudyStateChanged(0, state, "false", reason), now)

    monkeypatch.setattr(Outbox, "log_event", log_false_stop)


@pytest.mark.parametrize("reason", [*EndReason, None])
def test_a_study_that_stops_without_cause(monkeypatch, reason):
    """The study has every limit, and has reached none."""
    stop_study_at_first_offer(monkeypatch, reason.state if reason else StudyState.PAUSED, reason)
    study = {"max_seconds": 60.0, "max_epochs": 100, "plateau_trials": 9, "total_noise": None}
    cluster = build_cluster(study | {"concurrent_trials": 2}, time_limit_seconds=10.0)
    violations = find_violations(cluster)
    assert "P4: study 'study' stopped without cause" in violations
    assert f"with reason {reason or 'paused'}" in violations


@pytest.mark.parametrize("ignores_leases", [False, True])
def test_a_leader_that_prunes_without_awaiting_a_lease(monkeypatch, ignores_leases):
    """No seed has this schedule: site 0 is cut off, and starts a queued training 10 s later."""
    if ignores_leases:
        monkeypatch.setattr(leases, "LEASE_EXPIRY_SECONDS", 0.0)
    faults = (
        DisconnectSites(at_seconds=1.0, duration_seconds=100.0, sites=(0, 1)),
        CancelStudy(at_seconds=7.0, study="study"),
    )
    fields = {"training_slots": (1,) * 4, "training_seconds": (10.0,), "faults": faults}
    cluster = build_cluster({"trial_count": 100}, **fields)
    cluster.run_campaign()
    cluster.loop.run_until(cluster.loop.now + 15)
    results = publish_results(cluster, cluster.find_leader().core.state)
    violations = check_promises(build_evidence(cluster), lambda: results).violations
    assert ("trained a trial after its prune" in str(violations)) == ignores_leases


@pytest.mark.parametrize("reason", [DeclineReason.BUDGET, DeclineReason.BUDGET_RESERVED])
def test_sites_that_decline_an_untrusted_model_although_they_have_exposure_left(
    monkeypatch, reason
):
    def build_untrusted_cluster():
        return build_comparison_cluster(trusts=False, exposure_budget=50, time_limit_seconds=60.0)

    assert find_violations(build_untrusted_cluster()) == ""
    decline_evaluations(monkeypatch, reason, lambda ids: get_trial_ids(ids) % 2**20 == 1)
    violations = find_violations(build_untrusted_cluster())
    assert f"P4: site 0 declined without cause, with reason {reason.name}" in violations
