"""However a study ends, its result uses every release, and claims only what was measured."""

import numpy as np
import pytest

from blindtune.coordinator.leader.commands import (
    ConfirmStudy,
    EnqueueTrials,
    ExtendStudy,
    SetStudyState,
)
from blindtune.protocol import records
from blindtune.protocol.roster_changes import change_roster
from blindtune.protocol.trial_table import get_rungs
from blindtune.schema.study import EndReason, Outcome, ProvisionalReason, ResultStatus, StudyState
from tests.studies.support import SPACE, ScriptedCampaign
from tests.studies.test_lifecycle import cancel_study

RUNG_EPOCHS = (1, 3, 9, 27)
LINE = {"x": SPACE["x"]}


def create_campaign(compute_scores):
    """`compute_scores` takes each evaluation's `x` and rung."""
    campaign = ScriptedCampaign()
    campaign.compute_scores = lambda codes: compute_scores(
        codes[:, 0], get_rungs(campaign.state.evaluations.evaluation_ids)
    )
    return campaign


def get_recommended_x(study):
    return study.trials.codes[study.recommendation.trial, 0]


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("sampler", ["gaussian_process", "random"])
@pytest.mark.parametrize("trial_count", [30, 100])
def test_the_result_avoids_settings_that_diverge_at_the_last_rung(trial_count, sampler, seed):
    campaign = create_campaign(lambda x, rungs: (0.4 + 0.5 * x) * ((rungs < 3) | (x <= 0.7)))
    study = campaign.create_study(
        trial_count=trial_count,
        concurrent_trials=16,
        rung_epochs=RUNG_EPOCHS,
        sampler=sampler,
        seed=seed,
        budget_fraction=1,
    )
    campaign.run_to_end()
    assert 0.2 < get_recommended_x(study) <= 0.7


def test_there_is_no_result_if_every_trial_diverged():
    campaign = create_campaign(lambda x, rungs: 0.8 * (rungs < 2))
    study = campaign.create_study(trial_count=2, total_noise=0.01)
    campaign.run_to_end()
    assert study.recommendation is None
    assert "No released trial can be recommended" in campaign.get_notice(study)


def test_repeats_that_diverge_replace_an_unconfirmed_result():
    campaign = create_campaign(lambda x, rungs: (0.4 + 0.5 * x) * ((rungs < 2) | (x < 0.9)))
    enqueued = ({"x": 1.0}, {"x": 0.5})
    study = campaign.create_study(
        search_space=LINE, trial_count=2, enqueued=enqueued, max_seconds=2, total_noise=0.01
    )
    campaign.run_to_end()
    assert (get_recommended_x(study), study.recommendation.confirmation_count) == (1, 0)
    assert campaign.execute_command(ConfirmStudy("study", 2, max_seconds=100))
    campaign.run_to_end()
    assert (get_recommended_x(study), study.recommendation.confirmation_count) == (0.5, 3)


def test_an_extension_that_finds_better_settings_ends_with_them():
    campaign = create_campaign(lambda x, rungs: x * np.where(rungs < 3, 0.9, 0.75))
    study = campaign.create_study(
        search_space=LINE,
        trial_count=2,
        enqueued=({"x": 0.3}, {"x": 0.2}),
        rung_epochs=RUNG_EPOCHS,
        max_epochs=60,
        total_noise=0.01,
    )
    campaign.run_to_end()
    campaign.execute_command(ExtendStudy("study", 30, max_epochs=130))
    campaign.run_to_end()
    assert get_recommended_x(study) > 0.9


@pytest.mark.parametrize("has_failover", [False, True])
@pytest.mark.parametrize("is_paused", [False, True])
def test_a_stopped_study_uses_its_last_releases(is_paused, has_failover):
    campaign = create_campaign(lambda x, rungs: np.where((rungs == 2) & (x > 0), 0.2, 0.5 + x / 3))
    study = campaign.create_study(
        search_space=LINE, trial_count=4, sampler="random", baseline={"x": 0.0}, total_noise=0.01
    )
    while study.trials.is_confirmation.sum() < 2:
        campaign.release_evaluations()
        campaign.open_evaluations()
    if is_paused:
        campaign.execute_command(SetStudyState("study", StudyState.PAUSED))
    campaign.release_evaluations()
    if has_failover:
        campaign.replace_leader()
    if is_paused:
        campaign.run_steps(3)
    else:
        assert cancel_study(campaign).winner_codes.tolist() == [0]
    assert study.recommendation.is_baseline
    assert not campaign.drivers.list_drivers(campaign.now)


@pytest.mark.parametrize("baseline_score", [0.4, 0.95])
def test_a_baseline_without_a_confirmed_rival_has_no_gain(baseline_score):
    campaign = create_campaign(lambda x, _: np.where(x == 0, baseline_score, 0.4 + 0.5 * x))
    study = campaign.create_study(
        search_space=LINE,
        trial_count=40,
        rung_epochs=(9, 27),
        sampler="random",
        baseline={"x": 0.0},
        total_noise=0.01,
    )
    campaign.run_to_end(lambda trials: trials.is_confirmation & (trials.codes[:, 0] > 0))
    result = study.recommendation
    assert (result.is_baseline, result.gain) == (baseline_score > 0.9, None)
    assert result.estimate > 0.85
    assert result.status == ResultStatus.PROVISIONAL


@pytest.mark.parametrize("trial_count", [11, 14, 23])
def test_the_baseline_is_confirmed_although_the_best_trial_changes(trial_count):
    campaign = create_campaign(
        lambda x, rungs: np.select([x == 0, rungs == 0], [0.95, 0.5 - 0.3 * x], 0.2 + x)
    )
    study = campaign.create_study(
        search_space=LINE,
        trial_count=trial_count,
        concurrent_trials=2,
        sampler="random",
        baseline={"x": 0.0},
        enqueued=tuple({"x": 0.2 + 0.02 * index} for index in range(trial_count)),
        total_noise=0.01,
    )
    campaign.run_to_end()
    assert study.recommendation.is_baseline


@pytest.mark.parametrize("sampler", ["gaussian_process", "random"])
def test_an_extension_uses_only_the_confirmations_of_the_present_sites(sampler):
    def compute_scores(codes):
        return 0.6 - 0.2 * (codes[:, 0] - 0.3) ** 2 + 0.1 * (campaign.state.roster.version == 1)

    campaign = ScriptedCampaign(site_count=12)
    campaign.compute_scores = compute_scores
    fields = {"baseline": {"x": 0.9}, "enqueued": ({"x": 0.6}, {"x": 0.8}), "total_noise": 0.01}
    study = campaign.create_study(
        search_space=LINE, trial_count=2, rung_epochs=(3,), sampler=sampler, **fields
    )
    campaign.run_to_end()
    roster = change_roster(campaign.state.roster, revoked_indices=[11])
    campaign.log_event(records.RosterAdopted(roster))
    campaign.execute_command(ExtendStudy("study", 8))
    campaign.run_to_end()

    result = study.recommendation
    score, baseline_score = compute_scores(np.array([[get_recommended_x(study)], [0.9]]))
    assert abs(get_recommended_x(study) - 0.3) < 0.2
    assert result.lower_bound < score < result.upper_bound < score + 0.02
    assert result.model_score.upper_bound < score + 0.01
    assert result.gain.lower_bound < score - baseline_score < result.gain.upper_bound


@pytest.mark.parametrize("chance_score", [0.1, 0.5])
def test_the_result_avoids_settings_that_collapse_to_chance(chance_score):
    campaign = create_campaign(
        lambda x, rungs: np.where((rungs == 3) & (x > 0.7), chance_score, 0.5 + 0.4 * x)
    )
    fields = {"rung_epochs": RUNG_EPOCHS, "concurrent_trials": 16, "total_noise": 0.01}
    study = campaign.create_study(search_space=LINE, **fields)
    campaign.run_to_end()
    assert get_recommended_x(study) <= 0.7


def run_default_study(compute_scores, **fields):
    campaign = create_campaign(compute_scores)
    defaults = {"rung_epochs": RUNG_EPOCHS, "concurrent_trials": 16, "total_noise": 0.01}
    study = campaign.create_study(search_space=LINE, **defaults | fields)
    campaign.run_to_end()
    return campaign, study


@pytest.mark.parametrize("sampler", ["gaussian_process", "random"])
@pytest.mark.parametrize(
    ("lowest_score", "slope", "chance_score"),
    [
        pytest.param(0.3, 0.6, 0.5, id="chance_is_above_the_poor_trials"),
        pytest.param(0.52, 0.12, 0.5, id="small_lead"),
        pytest.param(0.02, 0.06, 0.02, id="wide_score_range"),
    ],
)
def test_a_collapse_is_relative_to_the_observed_scores(lowest_score, slope, chance_score, sampler):
    _, study = run_default_study(
        lambda x, rungs: np.where((rungs == 3) & (x > 0.7), chance_score, lowest_score + slope * x),
        sampler=sampler,
        total_noise=0.001,
        trial_count=100,
    )
    assert 0.2 < get_recommended_x(study) <= 0.7


@pytest.mark.parametrize("sampler", ["gaussian_process", "random"])
def test_there_is_no_result_if_every_last_rung_diverged(sampler):
    campaign, study = run_default_study(
        lambda x, rungs: (0.6 + 0.3 * x) * (rungs < 3), sampler=sampler
    )
    assert study.recommendation is None
    assert "extend study --trial-count 31" in campaign.get_notice(study)


@pytest.mark.parametrize("sampler", ["gaussian_process", "random"])
@pytest.mark.parametrize("last_score", [0, 0.1, 0.5])
def test_a_study_finds_the_stable_minority_of_the_settings(last_score, sampler):
    _, study = run_default_study(
        lambda x, rungs: np.where((rungs == 3) & (x > 0.4), last_score, 0.6 + 0.3 * x),
        sampler=sampler,
    )
    assert get_recommended_x(study) <= 0.4 and study.recommendation.confirmation_count


def test_settings_at_chance_level_win_only_provisionally_while_no_trial_is_stable():
    campaign, study = run_default_study(
        lambda x, rungs: np.where((rungs == 3) & (x > 0.1), 0.5, 0.6 + x / 3)
    )
    assert study.trials.codes.min() > 0.1
    assert ProvisionalReason.LOW_SCORE in study.recommendation.reasons
    assert study.recommendation.estimate == pytest.approx(0.5, abs=0.01)
    campaign.execute_command(EnqueueTrials("study", [{"x": 0.05}]))
    campaign.run_to_end()
    assert (get_recommended_x(study), study.recommendation.reasons) == (0.05, ())


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("fields", [{"max_epochs": 90}, {"total_noise": 0.04}])
def test_overfitting_that_exceeds_the_lead_leaves_a_confirmed_result(fields, seed):
    _, study = run_default_study(
        lambda x, rungs: 0.3 + 0.1 * (x - 0.3) ** 2 + 0.1 * (rungs == 3),
        direction="minimize",
        trial_count=24,
        seed=seed,
        **fields,
    )
    assert study.recommendation.confirmation_count
    assert abs(get_recommended_x(study) - 0.3) < 0.15


def test_a_running_study_withdraws_a_diverged_recommendation():
    campaign = create_campaign(lambda x, rungs: (0.6 + 0.3 * x) * (rungs < 3))
    study = campaign.create_study(search_space=LINE, rung_epochs=RUNG_EPOCHS, total_noise=0.01)
    while study.trials.is_confirmation.sum() < 3:
        campaign.release_evaluations()
        campaign.open_evaluations()
    campaign.request_advice()
    assert study.progress.state == StudyState.RUNNING
    assert get_recommended_x(study) not in study.trials.codes[study.trials.means[:, -1] == 0]
    assert study.recommendation.status == ResultStatus.PROVISIONAL


@pytest.mark.parametrize(("slope", "loss"), [(0.08, 0.2), (0.4, 0.3)])
def test_a_study_in_which_all_settings_overfit_keeps_its_best(slope, loss):
    _, study = run_default_study(lambda x, rungs: 0.5 + slope * x - loss * (rungs == 3))
    assert get_recommended_x(study) > 0.9 and study.recommendation.confirmation_count


@pytest.mark.parametrize("shortfall", [0.15, 0.18])
def test_releases_that_confirmations_do_not_reproduce_cannot_win(shortfall):
    def compute_scores(x, rungs):
        return 0.65 + 0.15 * x + shortfall * ~campaign.state.evaluations.is_confirmation

    campaign = create_campaign(compute_scores)
    fields = {"rung_epochs": (9, 27), "sampler": "random", "total_noise": 0.01}
    study = campaign.create_study(search_space=LINE, baseline={"x": 1.0}, **fields)
    campaign.run_to_end()
    assert study.recommendation.is_baseline


def test_another_confirmed_candidate_replaces_a_winner_whose_repeats_diverge():
    campaign = ScriptedCampaign()
    space = {"x": LINE["x"] | {"step": 0.1}}
    campaign.compute_scores = lambda codes: 0.6 + 0.03 * codes[:, 0]
    study = campaign.create_study(search_space=space, trial_count=100, total_noise=0.01)
    campaign.run_to_end()
    winner_x = get_recommended_x(study)
    campaign.compute_scores = lambda codes: (0.6 + 0.03 * codes[:, 0]) * (codes[:, 0] != winner_x)
    campaign.execute_command(ConfirmStudy("study", 2))
    campaign.run_to_end()
    assert get_recommended_x(study) != winner_x
    assert study.recommendation.confirmation_count >= 3


def test_a_pause_that_an_earlier_release_logged_gets_its_result():
    campaign = ScriptedCampaign()
    study = campaign.create_study()
    campaign.open_evaluations()
    campaign.log_event(records.StudyStateChanged(study.index, StudyState.PAUSED))
    campaign.run_steps(4)
    assert study.recommendation


def adopt_roster_change(campaign, **changes):
    campaign.log_event(records.RosterAdopted(change_roster(campaign.state.roster, **changes)))


REVOCATION = {"revoked_indices": [11]}
KEY_REPLACEMENT = REVOCATION | {"added_keys": {"site-11": bytes(range(32))}}


@pytest.mark.parametrize("changes", [REVOCATION, KEY_REPLACEMENT], ids=["revocation", "new_key"])
def test_a_roster_change_keeps_a_baseline_that_is_not_confirmed_again(changes):
    campaign = ScriptedCampaign(site_count=12)
    campaign.compute_scores = lambda codes: np.where(codes[:, 0] == 0, 0.94, 0.79)
    fields = {"baseline": {"x": 0.0}, "sampler": "random", "total_noise": 0.01}
    study = campaign.create_study(search_space=LINE, trial_count=60, max_epochs=60, **fields)
    campaign.run_to_end()
    assert study.recommendation.is_baseline
    adopt_roster_change(campaign, **changes)
    campaign.execute_command(ExtendStudy("study", None, max_epochs=72))
    campaign.run_to_end()
    baseline_count = (study.trials.codes[study.trials.is_confirmation, 0] == 0).sum()
    assert baseline_count == (1 if changes is KEY_REPLACEMENT else 2)
    assert study.recommendation.is_baseline


@pytest.mark.parametrize(
    ("changes", "later_score", "is_step", "is_extended"),
    [
        (REVOCATION, 0.4, False, False),
        (REVOCATION, 0.4, True, True),
        (REVOCATION, 0.4, True, False),
        (KEY_REPLACEMENT, 0.9, False, False),
        (KEY_REPLACEMENT, 0.9, True, False),
    ],
)
def test_a_roster_change_keeps_a_winner_that_is_clearly_better(
    changes, later_score, is_step, is_extended
):
    """The later trials lead at the first rung, and there are epochs for one more confirmation.

    After a revocation, an equal lead of all later trials counts as a shift, so the winner gets it.
    """
    campaign = ScriptedCampaign(site_count=12)
    campaign.compute_scores = lambda codes: np.where(
        campaign.state.evaluations.is_confirmation,
        np.where(codes[:, 0] == 0, 0.94, later_score),
        np.where(codes[:, 0] == 0, 0.2, 0.3) if is_step else 0.2 + 0.5 * codes[:, 0],
    )
    fields = {"enqueued": ({"x": 0.0},), "sampler": "random", "total_noise": 0.01}
    study = campaign.create_study(search_space=LINE, trial_count=1, rung_epochs=(1, 9), **fields)
    campaign.run_to_end()
    adopt_roster_change(campaign, **changes)
    max_epochs = study.progress.assigned_epochs + 12
    campaign.execute_command(ExtendStudy("study", 4, max_epochs=max_epochs))
    campaign.run_to_end()
    assert study.trials.is_confirmation.sum() == 2
    result = study.recommendation
    if is_extended:  # The first rungs contradict the confirmations, and only more of those decide.
        assert (result.status, result.blocking_limit) == ("provisional", EndReason.MAX_EPOCHS)
        campaign.execute_command(ExtendStudy("study", max_epochs=200))
        campaign.run_to_end()
        result = study.recommendation
    assert get_recommended_x(study) == 0
    is_confirmed_again = (study.trials.codes[study.trials.is_confirmation] == 0).sum() > 1
    is_current = changes is KEY_REPLACEMENT or is_confirmed_again
    assert (ProvisionalReason.TOO_FEW_RELEASES not in result.reasons) == is_current


def test_confirmations_whose_noise_reaches_the_worst_score_leave_a_result():
    """Each last rung is 0.33 with a noise of 0.13."""
    _, study = run_default_study(
        lambda x, rungs: np.where(rungs < 3, 0.9 + 0.1 * x, 0.33),
        sampler="random",
        total_noise=0.12 * 8,
        allow_high_noise=True,
    )
    assert study.recommendation is not None


def run_study_with_a_late_loss(radius):
    """Settings within `radius` of the lower rungs' optimum, x = 0.3, lose 0.2 at the last rung."""
    return run_default_study(
        lambda x, rungs: 0.7 - 0.1 * (x - 0.3) ** 2 - 0.2 * (rungs == 3) * (abs(x - 0.3) < radius),
        trial_count=24,
        concurrent_trials=4,
        max_epochs=90,
    )


def test_a_local_collapse_has_the_releases_of_a_common_overfit_and_does_not_win():
    (_, study), (_, overfitting_study) = map(run_study_with_a_late_loss, (0.1, 1))
    np.testing.assert_equal(study.trials.means, overfitting_study.trials.means)
    assert abs(get_recommended_x(study) - 0.3) >= 0.1


def test_a_large_common_overfit_leaves_the_optimum_once_the_limits_allow_the_evidence():
    """Within `max_epochs` = 90, the releases are those of a local collapse."""
    campaign, study = run_study_with_a_late_loss(1)
    assert study.recommendation.status == ResultStatus.PROVISIONAL
    assert study.recommendation.blocking_limit == EndReason.MAX_EPOCHS
    campaign.execute_command(ExtendStudy("study", max_epochs=300))
    campaign.run_to_end()
    assert study.recommendation.status == ResultStatus.CONFIRMED
    assert abs(get_recommended_x(study) - 0.3) < 0.15


@pytest.mark.parametrize("last_score", [0, 0.16])
def test_the_only_trial_is_the_result_if_its_noisy_confirmation_is_above_the_worst(last_score):
    _, study = run_default_study(
        lambda x, rungs: np.where(rungs < 3, 0.9, last_score),
        trial_count=1,
        total_noise=0.5,
        allow_high_noise=True,
    )
    assert 0.16 < 3 * study.trials.noise_sds[-1, -1] < 0.25
    assert (study.recommendation is not None) == (last_score > 0)


def run_study_with_low_confirmations(scores, **fields):
    """The only trial's confirmations have `scores`, and by default a noise of about 0.04."""
    last_scores = iter(scores)
    return run_default_study(
        lambda x, rungs: np.array([next(last_scores) if rung == 3 else 0.9 for rung in rungs]),
        **{"trial_count": 1, "total_noise": 0.32, "allow_high_noise": True} | fields,
    )[1]


def test_repeats_distinguish_a_low_score_from_a_divergence():
    result = run_study_with_low_confirmations([0.09, 0.09]).recommendation
    assert (result.confirmation_count, result.estimate) == (2, pytest.approx(0.09, abs=0.01))
    study = run_study_with_low_confirmations([0.09, 0.0])
    assert study.recommendation is None and study.trials.is_confirmation.sum() == 2


def test_a_score_near_the_worst_is_a_result_with_a_small_max_epochs():
    assert run_study_with_low_confirmations([0.09, 0.09], max_epochs=54).recommendation


def test_a_noisy_result_pools_its_low_confirmations_too():
    last_scores = iter([0.16, 0.02, 0.06])
    campaign, study = run_default_study(
        lambda x, rungs: np.array([next(last_scores) if rung == 3 else 0.9 for rung in rungs]),
        trial_count=1,
        total_noise=0.5,
        allow_high_noise=True,
    )
    campaign.execute_command(ConfirmStudy("study", 2))
    campaign.run_to_end()
    result = study.recommendation
    assert result.confirmation_count == 3 and result.estimate < 0.09 < result.upper_bound
    assert ProvisionalReason.LOW_SCORE in result.reasons


def test_the_results_show_which_confirmations_were_concurrent():
    _, study = run_default_study(lambda x, rungs: 0.5 + 0.2 * x, baseline={"x": 0.0})
    results = study.get_results()
    first_trial, *_, last_trial = np.flatnonzero(results.is_confirmation)
    assert results.next_trials[first_trial] == last_trial + 1


@pytest.mark.parametrize("step_count", [0, 1])
def test_a_discrete_study_retries_the_configurations_that_the_sites_declined(step_count):
    campaign = create_campaign(lambda x, rungs: 0.5 + 0.1 * x)
    space = {"x": {"type": "int", "low": 0, "high": 3}}
    study = campaign.create_study(search_space=space, total_noise=0.01)
    campaign.run_steps(step_count)
    campaign.open_evaluations()
    ids = campaign.state.evaluations.evaluation_ids.copy()
    campaign.log_event(records.EvaluationsClosed(ids, Outcome.CANCELLED))
    campaign.run_to_end()
    assert study.progress.finished_count == 4 and get_recommended_x(study) == 3


@pytest.mark.parametrize("direction", ["maximize", "minimize"])
@pytest.mark.parametrize("sampler", ["gaussian_process", "random"])
def test_an_unconfirmed_interval_allows_for_the_gain_of_unreleased_rungs(sampler, direction):
    def compute_scores(x, rungs):
        scores = 0.3 + 0.05 * x + 0.2 * rungs
        return scores if direction == "maximize" else 1 - scores

    _, study = run_default_study(
        compute_scores, max_seconds=3, sampler=sampler, direction=direction
    )
    result = study.recommendation
    assert result.confirmation_count == 0
    assert result.lower_bound <= compute_scores(get_recommended_x(study), 3) <= result.upper_bound


@pytest.mark.parametrize("has_fault_passed", [False, True])
@pytest.mark.parametrize("baseline", [None, {"x": 0.8}])
@pytest.mark.parametrize("sampler", ["gaussian_process", "random"])
def test_repeats_retry_the_best_candidate_after_all_confirmations_failed(
    sampler, baseline, has_fault_passed
):
    campaign = create_campaign(lambda x, rungs: 0.3 + 0.4 * x + 0.1 * rungs)
    enqueued = tuple({"x": x} for x in (1, 0, 0.1, 0.3, 0.4, 0.5))
    fields = {"trial_count": 6, "total_noise": 0.01, "sampler": sampler, "baseline": baseline}
    study = campaign.create_study(search_space=LINE, enqueued=enqueued, **fields)
    campaign.run_to_end(lambda trials: trials.is_confirmation)
    failure_count = study.trials.has_failed.sum()
    campaign.execute_command(ConfirmStudy("study", 2))
    campaign.run_to_end(lambda trials: (trials.codes[:, 0] == 1) & (not has_fault_passed))
    assert (get_recommended_x(study) == 1) == has_fault_passed
    assert study.recommendation.confirmation_count == 3
    assert study.progress.state == StudyState.COMPLETED
    assert (study.trials.has_failed.sum() == failure_count) == has_fault_passed


@pytest.mark.parametrize("sampler", ["gaussian_process", "random"])
@pytest.mark.parametrize("seed", range(3))
def test_settings_at_which_a_quarter_of_the_sites_diverge_do_not_win(seed, sampler):
    def compute_scores(x, rungs):
        scores = 0.85 - 0.8 * (x - 0.75) ** 2 - 0.1 / 3**rungs
        return scores * np.where((rungs == 2) & (x > 0.5), 0.75, 1)

    campaign = create_campaign(compute_scores)
    fields = {"baseline": {"x": 0.2}, "enqueued": ({"x": 0.48},), "total_noise": 0.02}
    study = campaign.create_study(
        search_space=LINE, trial_count=12, seed=seed, sampler=sampler, **fields
    )
    campaign.run_to_end()
    assert 0.3 < get_recommended_x(study) <= 0.5


def test_a_region_whose_confirmations_are_always_abandoned_stops_being_a_rival():
    campaign = create_campaign(lambda x, rungs: 0.85 - 0.8 * (x - 0.75) ** 2)
    study = campaign.create_study(
        search_space=LINE, trial_count=12, enqueued=({"x": 0.48},), total_noise=0.02
    )
    for repeat_count in (0, 2, 3):
        if repeat_count:
            campaign.execute_command(ConfirmStudy("study", repeat_count))
        while not study.progress.state.is_terminal:
            campaign.open_evaluations()
            evaluations = campaign.state.evaluations
            is_last = get_rungs(evaluations.evaluation_ids) == 2
            campaign.time_out_evaluations(is_last & (evaluations.codes[:, 0] > 0.5))
            campaign.release_evaluations()
    assert 0.4 < get_recommended_x(study) <= 0.5 and study.recommendation.reasons == ()


def test_max_epochs_leaves_a_confirmation_for_the_successor_of_the_planned_candidates():
    campaign = create_campaign(lambda x, rungs: 0.85 - 0.3 * (x - 0.75) ** 2)
    compute_scores = campaign.compute_scores
    study = campaign.create_study(
        search_space=LINE, trial_count=90, max_epochs=200, sampler="random", total_noise=0.02
    )

    def fail_planned_candidates(codes):
        numbers = np.flatnonzero(study.trials.is_confirmation)[:2]
        is_planned = np.isin(campaign.state.evaluations.trial_number, numbers)
        return compute_scores(codes) * ~is_planned

    campaign.compute_scores = fail_planned_candidates
    campaign.run_to_end()
    assert study.recommendation.confirmation_count == 1
    assert study.recommendation.model_score.lower_bound > 0.8
