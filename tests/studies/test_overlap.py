"""A large study's confirmations run beside its last trials."""

import numpy as np
import pytest

from blindtune.coordinator.api.finish_time import estimate_end_time, estimate_progress
from blindtune.coordinator.leader.commands import ConfirmStudy, ExtendStudy
from blindtune.coordinator.runtime.proposal_worker import ProposalWorker
from blindtune.coordinator.studies.drivers import StudyDrivers
from blindtune.protocol import records
from blindtune.schema.study import Outcome
from tests.studies.support import ScriptedCampaign


def start_confirmations(**fields):
    campaign = ScriptedCampaign()
    defaults = {"trial_count": 1000, "concurrent_trials": 60, "sampler": "random"}
    study = campaign.create_study(**defaults | fields, allow_high_noise=True)
    while not study.trials.is_confirmation.any():
        campaign.release_evaluations()
        campaign.open_evaluations(step_limit=20)
    return campaign, study


@pytest.mark.parametrize("fields", [{}, {"rung_epochs": (1,)}, {"baseline": {"x": 1.0, "y": 0.5}}])
def test_a_new_leader_starts_the_last_trials_and_repeats_no_confirmation(fields):
    campaign, study = start_confirmations(**fields)
    assert 940 <= study.progress.started_count < 1000

    campaign.drivers = StudyDrivers(campaign.state, campaign.outbox)
    campaign.answer_request = ProposalWorker().answer_request
    campaign.run_to_end()

    assert study.progress.finished_count == 1000
    assert study.trials.is_confirmation.sum() == 4 + ("baseline" in fields)
    assert study.recommendation.confirmation_count == 1


def test_confirmations_wait_for_most_epochs_if_all_trials_start_at_once():
    study = start_confirmations(concurrent_trials=1000)[1]
    assert study.progress.assigned_epochs > 0.85 * 2300


def test_a_smaller_study_confirms_after_its_last_trial():
    assert start_confirmations(trial_count=999)[1].progress.started_count == 999


@pytest.mark.parametrize("includes_confirmations", [False, True])
def test_only_abandoned_confirmations_are_repeated(includes_confirmations):
    campaign, study = start_confirmations()
    trials = campaign.state.evaluations
    ids = trials.evaluation_ids[~trials.is_confirmation | includes_confirmations]

    campaign.log_event(records.EvaluationsClosed(ids, Outcome.ABANDONED))
    campaign.run_to_end()

    assert study.progress.finished_count == 1000
    assert study.trials.is_confirmation.sum() == 4 + 4 * includes_confirmations
    assert study.recommendation.confirmation_count == 1
    assert study.spent_precision <= study.precision_budget


@pytest.mark.parametrize("max_epochs", [None, 2340])
def test_a_better_trial_that_starts_after_the_confirmations_wins(max_epochs):
    campaign, study = start_confirmations(max_epochs=max_epochs, total_noise=0.02)
    while study.progress.started_count < 1000:
        campaign.release_evaluations()
        campaign.open_evaluations()
    best_code, compute_scores = study.trials.codes[-1].copy(), campaign.compute_scores
    campaign.compute_scores = lambda codes: np.where(
        (codes[:, :2] == best_code).all(axis=1), 0.99, compute_scores(codes)
    )

    campaign.run_to_end()

    assert study.trials.is_confirmation.sum() == 5
    assert study.recommendation.confirmation_count == 1
    np.testing.assert_equal(study.trials.codes[study.recommendation.trial], best_code)


def test_an_extension_by_one_trial_confirms_anew():
    campaign, study = start_confirmations(total_noise=0.02)
    campaign.run_to_end()

    campaign.execute_command(ExtendStudy("study", 1001))
    campaign.run_to_end()

    assert study.trials.is_confirmation[-5:].tolist() == [False] + [True] * 4


def test_estimates_count_confirmations_that_precede_the_last_trials():
    campaign, study = start_confirmations()
    start_time = campaign.now
    campaign.run_steps(3)
    assert not study.trials.is_confirmation[-1]
    end_time = estimate_end_time(study, campaign.state.history, campaign.now)
    assert end_time == campaign.now > start_time
    campaign.run_to_end()

    campaign.execute_command(ConfirmStudy("study", 4))
    campaign.open_evaluations(step_limit=2)
    campaign.release_evaluations()

    assert estimate_progress(study, campaign.now) == 0.5


def queue_confirmations():
    """Return a study whose confirmations await a slot, while its last trials are open."""
    campaign = ScriptedCampaign()
    fields = {"trial_count": 1000, "concurrent_trials": 60, "sampler": "random"}
    study = campaign.create_study(rung_epochs=(1,), total_noise=0.02, **fields)
    while True:
        campaign.request_advice()
        (driver,) = campaign.drivers.list_drivers(campaign.now)
        if (steps := driver.get_steps(campaign.now)).is_confirmation.any():
            indices = np.flatnonzero(~steps.is_confirmation)
            campaign.drivers.open_steps([(driver, indices)], campaign.now)
            return campaign, study, driver
        campaign.open_queued_steps()
        campaign.release_evaluations()


def test_a_release_replaces_the_confirmations_that_await_a_slot():
    campaign, study, driver = queue_confirmations()
    best_code = study.trials.codes[-1].copy()
    campaign.compute_scores = lambda codes: np.where(codes[:, 0] == best_code[0], 0.99, 0.8)

    campaign.release_evaluations()
    campaign.request_advice()
    campaign.drivers.list_drivers(campaign.now)

    steps = driver.get_steps(campaign.now)
    assert steps.codes[steps.is_confirmation & steps.is_complete].tolist() == [best_code.tolist()]


def test_confirmations_that_open_during_a_request_are_not_advised_again():
    campaign, study, driver = queue_confirmations()
    campaign.release_evaluations()
    campaign.request_advice()

    campaign.drivers.open_steps([(driver, np.arange(4))], campaign.now)
    campaign.run_to_end()

    assert (study.trials.is_confirmation.sum(), study.progress.finished_count) == (4, 1000)
