"""A change of the sites shifts every score, and must not decide which trial is best."""

import numpy as np
import pytest

from blindtune.coordinator.leader.commands import EnqueueTrials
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
