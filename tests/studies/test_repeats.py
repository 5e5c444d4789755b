"""One confirmation describes a trained model, and repeats describe its settings."""

import numpy as np
import pytest
from msgspec.structs import replace

from blindtune.coordinator.api.finish_time import estimate_progress
from blindtune.coordinator.api.results import capture_recommendations
from blindtune.coordinator.leader.commands import (
    ConfirmStudy,
    EnqueueTrials,
    ExtendStudy,
    SetStudyState,
)
from blindtune.coordinator.runtime.snapshot import capture_snapshot, restore_snapshot
from blindtune.protocol import records
from blindtune.protocol.roster_changes import change_roster
from blindtune.schema.api import StudyConflictError
from blindtune.schema.errors import InputError
from blindtune.schema.study import Outcome, ProvisionalReason, StudyState
from tests.studies.support import ScriptedCampaign

BASELINE = {"x": 1.0, "y": 0.5}


def complete_study(**fields):
    campaign = ScriptedCampaign()
    defaults = {"trial_count": 6, "sampler": "random", "baseline": BASELINE}
    study = campaign.create_study(**defaults | fields)
    campaign.run_to_end()
    return campaign, study


def get_width(estimate):
    return estimate.upper_bound - estimate.lower_bound


@pytest.mark.parametrize(
    "fields",
    [
        {},
        {"sampler": "gaussian_process", "concurrent_trials": 1},
        {"trial_count": 60, "plateau_trials": 3},
        {"trial_count": 60, "max_seconds": 12},
        {"trial_count": 60, "max_epochs": 50},
        {"total_noise": 0.1},
    ],
)
def test_repeats_narrow_both_intervals_and_start_no_other_trial(fields):
    campaign, study = complete_study(**fields)
    first, trial_count, end_reason = (
        study.recommendation,
        len(study.trials),
        study.progress.end_reason,
    )

    limits = {name: 200 for name in ("max_seconds", "max_epochs") if name in fields}
    command = ConfirmStudy("study", 3, **limits)
    assert campaign.execute_command(command)
    assert estimate_progress(study, campaign.now) == 0
    assert not campaign.execute_command(command)
    campaign.run_to_end()

    result = study.recommendation
    assert study.trials.is_confirmation[trial_count:].tolist() == [True] * 6
    assert (result.trial, result.confirmation_count) == (first.trial, 4)
    assert get_width(result) < 0.55 * get_width(first)
    assert get_width(result.gain) < 0.55 * get_width(first.gain)
    assert study.progress.end_reason == end_reason
    assert study.spent_precision <= study.precision_budget


def test_a_higher_total_adds_repeats_and_an_extension_searches_again():
    campaign, study = complete_study()
    for repeat_count in (2, 5):
        campaign.execute_command(ConfirmStudy("study", repeat_count))
        campaign.run_to_end()
        assert study.recommendation.confirmation_count == 1 + repeat_count
    with pytest.raises(InputError, match="repeats = 4 is a total, and must be above the 5"):
        campaign.execute_command(ConfirmStudy("study", 4))
    assert restore_snapshot(capture_snapshot(campaign.state)).studies[0].repeat_request.count == 5

    campaign.execute_command(ExtendStudy("study", 12))
    campaign.run_to_end()

    assert (study.progress.finished_count, study.repeat_request) == (12, None)


def test_repeats_overturn_a_lucky_confirmation_of_the_baseline():
    campaign = ScriptedCampaign()
    campaign.compute_scores = lambda codes: np.where(codes[:, 0] == 1, 0.85, 0.8)
    study = campaign.create_study(trial_count=6, sampler="random", baseline=BASELINE)
    campaign.run_to_end()
    assert study.recommendation.is_baseline

    campaign.compute_scores = lambda codes: np.where(codes[:, 0] == 1, 0.7, 0.8)
    campaign.execute_command(ConfirmStudy("study", 9))
    campaign.run_to_end()

    gain = study.recommendation.gain
    assert 0 < gain.lower_bound < gain.estimate == pytest.approx(0.085, abs=0.015)
    assert study.create_end().winner_number == study.recommendation.trial
    numbers = study.create_end().confirmation_numbers
    assert len(set(numbers)) == study.recommendation.confirmation_count == 10
    assert (study.trials.codes[numbers] == study.create_end().winner_codes).all()


def test_abandoned_repeats_are_replaced():
    campaign, study = complete_study()
    campaign.execute_command(ConfirmStudy("study", 2))
    campaign.open_evaluations()
    ids = campaign.state.evaluations.evaluation_ids[:2].copy()
    campaign.log_event(records.EvaluationsClosed(ids, Outcome.ABANDONED))
    campaign.run_to_end()
    assert (len(ids), study.recommendation.confirmation_count) == (2, 3)


def test_the_result_stays_if_every_repeat_fails():
    campaign, study = complete_study()
    result = study.recommendation
    campaign.execute_command(ConfirmStudy("study", 2))
    campaign.run_to_end(lambda trials: trials.is_confirmation)
    assert study.recommendation.trial == result.trial
    assert study.recommendation.estimate == pytest.approx(result.estimate, abs=0.001)
    assert ProvisionalReason.TOO_FEW_RELEASES in study.recommendation.reasons


def test_repeats_are_refused_beyond_the_budget_that_other_studies_leave():
    campaign, study = complete_study(budget_fraction=0.4)
    with pytest.raises(StudyConflictError, match="repeats = 100 is not affordable"):
        campaign.execute_command(ConfirmStudy("study", 100))
    assert study.progress.state == StudyState.COMPLETED


def test_only_a_study_that_has_ended_with_a_result_is_confirmed():
    campaign, _ = complete_study(trial_count=60, plateau_trials=3)
    campaign.execute_command(ConfirmStudy("study", 2))
    with pytest.raises(StudyConflictError, match="is running"):
        campaign.execute_command(ConfirmStudy("study", 3))
    with pytest.raises(StudyConflictError, match="is repeating its confirmations"):
        campaign.execute_command(EnqueueTrials("study", [{"x": 0.5}]))
    campaign.execute_command(SetStudyState("study", StudyState.CANCELLED))
    with pytest.raises(StudyConflictError, match="was cancelled"):
        campaign.execute_command(ConfirmStudy("study", 3))


def test_reported_metrics_keep_an_interval_and_include_the_seeds():
    campaign, study = complete_study(baseline=None)
    campaign.execute_command(ConfirmStudy("study", 2))
    campaign.run_to_end()
    study.spec = replace(study.spec, metric="accuracy", reported_metrics=("dice",))
    trials = study.progress.winner_confirmation_rows

    def pool_releases(releases):
        study.progress.reported = {trials[row]: [release] for row, release in enumerate(releases)}
        history = study.progress.recommendations[-1:]
        return capture_recommendations(study, campaign.state.roster, history)()[0].metrics["dice"]

    assert pool_releases([(1.6, 0.3)]).lower_bound == pytest.approx(1 - 1.645 * 0.3, abs=1e-3)
    rng = np.random.default_rng(0)
    for count, seed_sd in ((1, 0.04), (2, 0.04), (3, 0.01), (3, 0.1)):
        runs = rng.normal(0.6, seed_sd, (200, count))
        intervals = [pool_releases([(mean, 1e-4) for mean in means]) for means in runs]
        assert np.mean([item.lower_bound <= 0.6 <= item.upper_bound for item in intervals]) >= 0.87
    pooled = pool_releases([(0.5, 1e-4), (0.6, 1e-4), (0.7, 1e-4)])
    assert pooled.upper_bound <= 0.6 + 2.92 * 0.1 / 3**0.5


@pytest.mark.parametrize(
    "change",
    [
        {"added_keys": {f"new-{index}": bytes([200 + index]) * 32 for index in range(4)}},
        {"revoked_indices": [7], "allow_isolation": True},
    ],
)
def test_a_change_of_the_sites_leaves_an_ended_study_as_it_was(change):
    campaign, study = complete_study(baseline=None)
    campaign.execute_command(ConfirmStudy("study", 2))
    campaign.run_to_end()
    trials = np.flatnonzero(study.trials.is_confirmation).tolist()
    study.progress.reported = {trial: [(0.5, 1e-3)] for trial in trials}

    def describe_study():
        (study,) = campaign.state.studies
        study.spec = replace(study.spec, metric="accuracy", reported_metrics=("dice",))
        history = study.progress.recommendations[-1:]
        (result,) = capture_recommendations(study, campaign.state.roster, history)()
        return result.metrics["dice"], campaign.get_notice(study)

    expected = describe_study()
    for fields in (change, {}):
        campaign.log_event(records.RosterAdopted(change_roster(campaign.state.roster, **fields)))
        assert describe_study() == expected
    campaign.state = restore_snapshot(capture_snapshot(campaign.state))
    assert describe_study() == expected
