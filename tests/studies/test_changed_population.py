"""A change of the sites shifts every score, and must not decide which trial is best."""

import numpy as np
import pytest

from blindtune.coordinator.leader.commands import EnqueueTrials, ExtendStudy
from blindtune.protocol import records
from blindtune.protocol.roster_changes import change_roster
from tests.studies.support import SPACE, ScriptedCampaign


def run_study(compute_scores, shifts, enqueued=None, **fields):
    """Each period has an equal share of the trials, one of `shifts`, and its `enqueued` params."""
    campaign = ScriptedCampaign(site_count=20)
    campaign.compute_scores = lambda codes: (
        compute_scores(codes) + shifts[campaign.state.roster.version - 1]
    )
    study = campaign.create_study(total_noise=0.01, **fields)
    for period in range(len(shifts)):
        if period:
            group = range(20 - 4 * period, 24 - 4 * period)
            roster = change_roster(campaign.state.roster, revoked_indices=group)
            campaign.log_event(records.RosterAdopted(roster))
            campaign.replace_leader()
        if params := (enqueued or {}).get(period):
            campaign.execute_command(EnqueueTrials("study", [params]))
        while len(study.trials) < study.spec.trial_count * (period + 1) // len(shifts) - 4:
            campaign.run_steps(1)
    campaign.run_to_end()
    return study


@pytest.mark.parametrize(
    ("shifts", "best_period"),
    [((0, -0.15), 1), ((0, 0.15), 0), ((0, -0.15, 0.15), 1), ((0, 0.15), 1), ((0, -0.15), 0)],
)
def test_the_trial_that_is_best_at_every_site_completes_and_wins(shifts, best_period):
    def compute_scores(codes):
        return 0.6 - 0.5 * (codes[:, 0] - 0.6) ** 2 + 0.08 * (codes[:, 1] == 0.5)

    enqueued = {best_period: {"x": 0.6, "y": 0.5}}
    study = run_study(compute_scores, shifts, enqueued, sampler="random", seed=1, trial_count=60)

    result = study.recommendation
    assert study.trials.codes[result.trial].tolist() == [0.6, 0.5]
    assert result.estimate == pytest.approx(0.68 + shifts[-1], abs=0.01)
    assert not np.isnan(study.trials.means[study.trials.enqueued_index == 0]).any()


def test_the_surrogate_does_not_attribute_a_shift_to_the_settings():
    def compute_scores(codes):
        return 0.7 - 0.25 * ((codes - np.linspace(0.25, 0.75, 6)) ** 2).sum(axis=1)

    fields = {"search_space": dict.fromkeys("abcdef", SPACE["x"]), "trial_count": 80}
    studies = [
        run_study(compute_scores, (0, -0.15, 0.15), seed=seed, **fields) for seed in range(3)
    ]

    codes = np.array([study.trials.codes[study.recommendation.trial] for study in studies])
    assert compute_scores(codes).mean() > 0.695


@pytest.mark.parametrize("seed", range(3))
def test_an_isolated_optimum_at_the_start_of_a_period_is_confirmed(seed):
    def compute_scores(codes):
        return 0.6 - 0.5 * (codes[:, 0] - 0.6) ** 2 + 0.04 * (codes[:, 1] == 0.5)

    study = run_study(
        compute_scores, (0, -0.15), {1: {"x": 0.6, "y": 0.5}}, seed=seed, trial_count=60
    )

    assert study.trials.codes[study.recommendation.trial].tolist() == [0.6, 0.5]


def test_the_periods_confirmations_get_at_most_half_of_max_epochs():
    fields = {"baseline": {"x": 0.7, "y": 0.5}, "sampler": "random", "max_epochs": 60}
    study = run_study(
        lambda codes: 0.6 - 0.3 * (codes[:, 0] - 0.3) ** 2, (0, 0), **fields | {"trial_count": 16}
    )

    assert 9 * study.trials.is_confirmation.sum() <= 30


@pytest.mark.parametrize(("shift", "best_period"), [(-0.15, 1), (0.15, 0), (-0.15, 0), (0.15, 1)])
def test_the_only_candidate_is_the_best_trial_of_all_periods(shift, best_period):
    study = run_study(
        lambda codes: 0.6 - 0.5 * (codes[:, 0] - 0.6) ** 2 + 0.08 * (codes[:, 1] == 0.5),
        (0, shift),
        {best_period: {"x": 0.6, "y": 0.5}},
        baseline={"x": 0.2, "y": 0.2},
        sampler="random",
        rung_epochs=(1, 3, 9, 27),
        trial_count=40,
        max_epochs=150,
    )

    assert study.trials.is_confirmation.sum() == 2
    assert study.trials.codes[study.recommendation.trial].tolist() == [0.6, 0.5]


def extend_after_a_change(slope, shift, epoch_gain, **fields):
    """x = 0.125 wins with 0.6 at the last rung. The extension has epochs for one confirmation."""

    def compute_scores(codes):
        x, is_confirmation = codes[:, 0], campaign.state.evaluations.is_confirmation
        scores = np.where((x == 0.125) & is_confirmation, 0.6, 0.3 + slope * x)
        return scores + shift * (campaign.state.roster.version > 1) - epoch_gain * ~is_confirmation

    campaign = ScriptedCampaign(site_count=20)
    campaign.compute_scores = compute_scores
    defaults = {"baseline": {"x": 0.125}, "enqueued": ({"x": 0.02}, {"x": 0.05}), "trial_count": 2}
    study = campaign.create_study(
        search_space={"x": SPACE["x"]}, rung_epochs=(1, 27), total_noise=0.01, **defaults | fields
    )
    campaign.run_to_end()
    assert study.trials.codes[study.recommendation.trial, 0] == 0.125
    roster = change_roster(campaign.state.roster, revoked_indices=range(12, 20))
    campaign.log_event(records.RosterAdopted(roster))
    max_epochs = study.progress.assigned_epochs + 40
    campaign.execute_command(ExtendStudy("study", 8, max_epochs=max_epochs))
    campaign.run_to_end()
    return study.trials.codes[study.recommendation.trial, 0]


@pytest.mark.parametrize("sampler", ["gaussian_process", "random"])
@pytest.mark.parametrize("epoch_gain", [-0.12, 0, 0.1])
@pytest.mark.parametrize("shift", [-0.15, 0, 0.15])
@pytest.mark.parametrize("slope", [0.22, 0.55])
def test_only_better_settings_replace_a_former_baseline(slope, shift, epoch_gain, sampler):
    x = extend_after_a_change(slope, shift, epoch_gain, sampler=sampler)

    assert x == 0.125 if slope < 0.3 else 0.3 + slope * x > 0.6


@pytest.mark.parametrize("shift", [-0.15, 0, 0.15])
@pytest.mark.parametrize("slope", [0.15, 0.55])
def test_only_better_settings_replace_a_former_winner(slope, shift):
    enqueued = ({"x": 0.02}, {"x": 0.125})
    x = extend_after_a_change(slope, shift, 0.1, baseline=None, enqueued=enqueued)

    assert x == 0.125 if slope < 0.3 else 0.3 + slope * x > 0.6


@pytest.mark.parametrize("sampler", ["gaussian_process", "random"])
def test_a_trial_of_the_former_sites_does_not_replace_the_baseline_that_beat_it(sampler):
    campaign = ScriptedCampaign(site_count=20)
    campaign.compute_scores = lambda codes: (
        np.where(codes[:, 0] == 0, 0.7, 0.6 + 0.05 * codes[:, 0])
        - 0.15 * (campaign.state.roster.version > 1)
    )
    study = campaign.create_study(baseline={"x": 0, "y": 0}, sampler=sampler, total_noise=0.01)
    campaign.run_to_end()
    roster = change_roster(campaign.state.roster, revoked_indices=range(12, 20))
    campaign.log_event(records.RosterAdopted(roster))
    max_epochs = study.progress.assigned_epochs + 10
    campaign.execute_command(ExtendStudy("study", 31, max_epochs=max_epochs))
    campaign.run_to_end()

    assert study.trials.is_confirmation.sum() == 4
    assert study.recommendation.is_baseline


@pytest.mark.parametrize(("shift", "later_x", "expected_x"), [(0.15, 0.3, 0.5), (-0.15, 0.7, 0.7)])
def test_a_former_baseline_is_confirmed_again_where_no_trial_shows_the_shift(
    shift, later_x, expected_x
):
    choices, campaign = np.array([0.1, 0.2, 0.5, later_x]), ScriptedCampaign(site_count=20)
    campaign.compute_scores = lambda codes: (
        0.4
        + 0.4 * choices[codes[:, 0].astype(int)]
        + shift * (campaign.state.roster.version > 1)
        - 0.005 * campaign.state.evaluations.is_confirmation
    )
    study = campaign.create_study(
        search_space={"x": {"type": "categorical", "choices": choices.tolist()}},
        baseline={"x": 0.5},
        enqueued=({"x": 0.1}, {"x": 0.2}),
        rung_epochs=(1, 27),
        trial_count=2,
        max_epochs=108,
        total_noise=0.01,
    )
    campaign.run_to_end()
    roster = change_roster(campaign.state.roster, revoked_indices=range(12, 20))
    campaign.log_event(records.RosterAdopted(roster))
    campaign.execute_command(ExtendStudy("study", 4))
    campaign.run_to_end()

    result = study.recommendation
    assert choices[int(study.trials.codes[result.trial, 0])] == expected_x
    assert result.is_baseline == (expected_x == 0.5)


@pytest.mark.parametrize("sampler", ["gaussian_process", "random"])
@pytest.mark.parametrize(("error_factor", "first_baseline_score"), [(0.6, 0.3), (1, 0)])
def test_a_large_change_of_the_baseline_is_not_added_to_a_former_winner(
    error_factor, first_baseline_score, sampler
):
    def compute_scores(codes):
        scores = 0.3 + 0.65 * codes[:, 0]
        if campaign.state.roster.version == 1:
            return np.where(codes[:, 0] == 0, first_baseline_score, scores)
        return 1 - error_factor * (1 - scores)

    campaign = ScriptedCampaign(site_count=20)
    campaign.compute_scores = compute_scores
    fields = {"baseline": {"x": 0}, "enqueued": ({"x": 0.6}, {"x": 0.7}), "total_noise": 0.01}
    study = campaign.create_study(
        search_space={"x": SPACE["x"]},
        rung_epochs=(1, 27),
        trial_count=2,
        sampler=sampler,
        **fields,
    )
    campaign.run_to_end()
    roster = change_roster(campaign.state.roster, revoked_indices=range(12, 20))
    campaign.log_event(records.RosterAdopted(roster))
    campaign.execute_command(
        ExtendStudy("study", 3, max_epochs=study.progress.assigned_epochs + 64)
    )
    campaign.execute_command(EnqueueTrials("study", [{"x": 0.9}]))
    campaign.run_to_end()

    assert study.trials.codes[study.recommendation.trial, 0] == 0.9
