"""Each leader learns of a suspension by a declined offer, which must not count as an attempt."""

import dataclasses
import math

import numpy as np
import pytest

from blindtune.coordinator.leader.commands import ConfirmStudy
from blindtune.schema.study import Outcome
from blindtune.search.codes import encode_baseline, match_codes
from blindtune.simulation.scenario_faults import KillLeader
from tests.deterministic import site
from tests.deterministic.scenario import VirtualScenario
from tests.virtual.support import build_cluster, create_study

PARAMS = {"rate": 0.5, "depth": 2}
FAILOVER_COUNT, FAILOVER_INTERVAL_SECONDS = 6, 4.0


def run_with_suspension(monkeypatch, study_fields, should_suspend, command=None, healthy_count=0):
    """Suspend the trainers once `should_suspend(study)` holds, throughout several failovers.

    The first `healthy_count` sites are never suspended.
    `command` follows the study's first end. Return the study after its last end.
    """
    build_rules, end_time = VirtualScenario.build_rules, math.inf

    def get_study():
        leader = cluster.find_leader()
        return leader and next(iter(leader.core.state.studies), None)

    def is_suspended(terms):
        nonlocal end_time
        if end_time == math.inf and should_suspend(get_study()):
            end_time = cluster.loop.now + (FAILOVER_COUNT + 1) * FAILOVER_INTERVAL_SECONDS
            for index in range(1, FAILOVER_COUNT + 1):
                seconds = index * FAILOVER_INTERVAL_SECONDS
                cluster.start_fault(KillLeader(at_seconds=seconds, duration_seconds=1.0))
        return cluster.loop.now < end_time < math.inf

    def build_site_rules(scenario, site_index):
        rules = build_rules(scenario, site_index)
        if site_index < healthy_count:
            return rules
        return dataclasses.replace(rules, is_suspended=is_suspended)

    monkeypatch.setattr(VirtualScenario, "build_rules", build_site_rules)
    cluster = build_cluster(study_fields)
    assert cluster.run_campaign()
    if command:
        cluster.commands.append(command)
        cluster.loop.run_until(cluster.loop.now + 60)
    study = get_study()
    assert study.progress.state.is_terminal
    assert np.count_nonzero(study.trials.outcomes == Outcome.CANCELLED) >= (
        2 if healthy_count else 3
    )
    return study


def select_released(study):
    return ~np.isnan(study.trials.means).all(axis=1)


def test_confirmations_outlast_a_suspension_with_failovers(monkeypatch):
    study = run_with_suspension(
        monkeypatch,
        create_study(2, baseline=PARAMS),
        lambda study: study.trials.is_confirmation.any(),
    )
    codes = study.trials.codes[select_released(study) & study.trials.is_confirmation]
    assert set(match_codes(codes, encode_baseline(study.spec))) == {False, True}


def test_repeats_outlast_a_suspension_with_failovers(monkeypatch):
    study = run_with_suspension(
        monkeypatch,
        create_study(2),
        lambda study: study.progress.first_attempt_trial > 0,
        ConfirmStudy("study", 2),
    )
    assert study.recommendation.confirmation_count == 3


@pytest.mark.parametrize(
    "fields",
    [{"enqueued": (PARAMS,)}, {"baseline": PARAMS, "rung_epochs": (1, 20), "max_epochs": 79}],
    ids=["enqueued", "baseline"],
)
def test_a_requested_trial_outlasts_a_suspension_with_failovers(monkeypatch, fields):
    study = run_with_suspension(monkeypatch, create_study(2, **fields), lambda study: True)
    codes = study.trials.codes[select_released(study)]
    assert match_codes(codes, study.space.encode_params([PARAMS])).any()


def test_declined_confirmations_do_not_use_up_max_epochs(monkeypatch):
    study = run_with_suspension(
        monkeypatch,
        create_study(2, baseline=PARAMS, rung_epochs=(2,), max_epochs=8),
        lambda study: study.trials.is_confirmation.any(),
    )
    assert np.count_nonzero(select_released(study) & study.trials.is_confirmation) == 2
    assert study.progress.assigned_epochs == 8


@pytest.mark.parametrize(
    "should_suspend",
    [
        pytest.param(lambda study: True, id="trials"),
        pytest.param(lambda study: study.trials.is_confirmation.any(), id="confirmations"),
    ],
)
def test_a_healthy_site_stays_within_max_epochs_while_others_decline(monkeypatch, should_suspend):
    compute_scores, trained_ids = site.compute_scores, set()

    def record_trainings(site_index, batch):
        if site_index == 0:
            trained_ids.update(batch.evaluation_ids.tolist())
        return compute_scores(site_index, batch)

    monkeypatch.setattr(site, "compute_scores", record_trainings)
    study_fields = create_study(4, baseline=PARAMS, rung_epochs=(2,), max_epochs=12)
    run_with_suspension(monkeypatch, study_fields, should_suspend, healthy_count=2)
    assert 0 < 2 * len(trained_ids) <= 12


def test_trials_that_all_sites_decline_do_not_use_up_max_epochs(monkeypatch):
    study_fields = create_study(4, rung_epochs=(2,), max_epochs=12)
    study = run_with_suspension(monkeypatch, study_fields, lambda study: True)
    assert np.count_nonzero(select_released(study) & ~study.trials.is_confirmation) == 4
