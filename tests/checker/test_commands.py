"""The checker recomputes what other studies and the researchers' commands leave a study."""

import pytest

from blindtune.coordinator.leader import study_creation
from blindtune.coordinator.studies import study_driver
from blindtune.coordinator.studies.holdings import Holdings
from blindtune.coordinator.studies.study_end import Ending
from blindtune.privacy.planner import SiteBudget
from blindtune.protocol.messages import DeclineReason
from blindtune.protocol.trial_table import get_trial_ids
from blindtune.schema.study import EndReason
from tests.checker.support import find_violations
from tests.checker.test_broken_builds import decline_evaluations
from tests.deterministic.cluster import VirtualCluster
from tests.deterministic.faults import SendCommand
from tests.deterministic.scenario import EVALUATION_RHO, build_scenario, build_study_spec
from tests.deterministic.seeds import run_seed
from tests.virtual.support import build_cluster, create_study

FALSE_DECLINE = "declined without cause, with reason BUDGET"
PLANNED = {"total_noise": None, "allow_high_noise": True}


def build_competing_cluster(budget_fraction):
    """Each budget pays for 20 evaluations of the first study. The planned one stays open."""
    studies = (
        build_study_spec(**create_study(3, concurrent_trials=1)),
        build_study_spec("planned", budget_fraction=budget_fraction, sampler="external", **PLANNED),
    )
    budgets = (SiteBudget(20 * EVALUATION_RHO, 2000, 0.0),) * 4
    return VirtualCluster(build_scenario(studies=studies, budgets=budgets, time_limit_seconds=20.0))


def test_a_leader_that_leaves_total_noise_less_than_the_planned_shares_do(monkeypatch):
    assert find_violations(build_competing_cluster(0.5)) == ""
    compute_limits = Holdings.compute_site_limits
    monkeypatch.setattr(Holdings, "compute_site_limits", lambda *args: compute_limits(*args) / 4)
    assert FALSE_DECLINE in find_violations(build_competing_cluster(0.5))


@pytest.mark.parametrize(("budget_fraction", "is_reported"), [(0.94, True), (0.96, False)])
def test_total_noise_may_end_at_once_only_if_k_sites_cannot_pay(
    monkeypatch, budget_fraction, is_reported
):
    """An evaluation costs 0.05. The leader accepts the study, and opens none."""
    monkeypatch.setattr(study_creation, "require_budget", lambda *_: None)
    monkeypatch.setattr(study_driver, "compute_remaining_precision", lambda *_: 0.0)
    cluster = build_competing_cluster(budget_fraction)
    cluster.commands.reverse()
    assert ("'study' stopped without cause" in find_violations(cluster)) == is_reported


@pytest.mark.parametrize(("budget_fraction", "is_reported"), [(0.8, True), (0.9, False)])
def test_only_what_exceeds_the_rest_of_the_planned_shares_may_be_declined(
    monkeypatch, budget_fraction, is_reported
):
    """The third evaluation takes the study to 0.15. The leader's own checks are removed."""
    monkeypatch.setattr(Holdings, "list_protected_studies", lambda *_: [])
    monkeypatch.setattr(study_creation, "require_budget", lambda *_: None)
    decline_evaluations(
        monkeypatch, DeclineReason.BUDGET, lambda ids: get_trial_ids(ids) % 2**20 == 2
    )
    violations = find_violations(build_competing_cluster(budget_fraction))
    assert (FALSE_DECLINE in violations) == is_reported


def build_commanded_cluster(command, **study):
    request = SendCommand(at_seconds=0.0, study="study", command=command, awaits_end=True)
    return build_cluster(study, has_clients=True, requests=(request,), time_limit_seconds=60.0)


def test_a_leader_that_gives_repeats_too_small_a_share(monkeypatch):
    assert find_violations(build_commanded_cluster("confirm", **PLANNED)) == ""
    compute_fraction = study_creation.compute_extended_fraction
    monkeypatch.setattr(
        study_creation,
        "compute_extended_fraction",
        lambda state, study, _: compute_fraction(
            state, study, study.spent_precision + 1.5 * study.confirmation_precision
        ),
    )
    assert FALSE_DECLINE in find_violations(build_commanded_cluster("confirm", **PLANNED))


def end_studies_early(monkeypatch, reason, should_end):
    find_ending = study_driver.StudyDriver._find_ending
    get_steps = study_driver.StudyDriver.get_steps
    monkeypatch.setattr(
        study_driver.StudyDriver,
        "_find_ending",
        lambda driver, now: (
            Ending(reason) if should_end(driver.study) else find_ending(driver, now)
        ),
    )
    monkeypatch.setattr(
        study_driver.StudyDriver,
        "get_steps",
        lambda driver, now: get_steps(driver, now)[: 0 if should_end(driver.study) else None],
    )


@pytest.mark.parametrize("reason", [EndReason.TRIAL_COUNT, EndReason.ABANDONED_TRIALS])
def test_a_leader_that_ends_a_study_before_its_enqueued_trials(monkeypatch, reason):
    """The plateau ends the study first, so `enqueue` lowers its `trial_count`."""
    study = create_study(60, concurrent_trials=2, plateau_trials=2)
    assert find_violations(build_commanded_cluster("enqueue", **study)) == ""
    end_studies_early(monkeypatch, reason, lambda study: study.is_enqueued_only)
    violations = find_violations(build_commanded_cluster("enqueue", **study))
    assert "stopped without cause" in violations and f"with reason {reason}" in violations


def test_an_enqueue_before_the_first_end_excuses_no_early_end_of_an_extension(monkeypatch):
    """The plateau ends the study first, and `extend` raises its `trial_count` above 60."""
    requests = (
        SendCommand(at_seconds=0.0, study="study", command="enqueue"),
        SendCommand(at_seconds=0.0, study="study", command="extend", awaits_end=True),
    )
    study = create_study(60, concurrent_trials=2, plateau_trials=2)
    fields = {"has_clients": True, "requests": requests, "time_limit_seconds": 200.0}
    assert find_violations(build_cluster(study, **fields)) == ""
    end_studies_early(
        monkeypatch,
        EndReason.TRIAL_COUNT,
        lambda study: study.progress.extension and study.progress.finished_count >= 30,
    )
    assert "stopped without cause" in find_violations(build_cluster(study, **fields))


@pytest.mark.parametrize("seed", [10096100106, 10097002313, 10097003494])
def test_a_study_that_runs_again_for_enqueued_trials_ends_for_its_cause(seed):
    assert run_seed(seed).failures == []
