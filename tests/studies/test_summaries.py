"""What the API says about a study's result and its finish time."""

import numpy as np
import pytest
from msgspec.structs import replace

from blindtune.coordinator.api.finish_time import estimate_end_time, estimate_progress
from blindtune.coordinator.api.result_summary import describe_result
from blindtune.coordinator.api.results import capture_recommendations
from blindtune.protocol.trial_table import get_rungs
from blindtune.schema.study import ProvisionalReason, ResultStatus
from tests.studies.support import ScriptedCampaign


def test_summary_names_the_rung_whose_scores_are_clipped():
    campaign = ScriptedCampaign()
    study = campaign.create_study(total_noise=0.2)
    campaign.run_to_end()
    [best] = capture_recommendations(
        study, campaign.state.roster, study.progress.recommendations[-1:]
    )()
    assert "clip" not in describe_result(study, best, campaign.state.roster)
    means = study.trials.means[:, 1:]
    means[~np.isnan(means)] = 1.0
    assert "at 3 epochs are at the best bound" in describe_result(
        study, best, campaign.state.roster
    )


def test_summary_names_the_sites_that_a_provisional_result_has_not_measured():
    campaign = ScriptedCampaign()
    study, roster = campaign.create_study(total_noise=0.2), campaign.state.roster
    campaign.run_to_end()
    [best] = capture_recommendations(study, roster, study.progress.recommendations[-1:])()
    best = replace(
        best, status=ResultStatus.PROVISIONAL, reasons=(ProvisionalReason.TOO_FEW_RELEASES,)
    )
    assert "site-" not in describe_result(study, best, roster)
    skipped = replace(best, missing_sites=["site-5"])
    assert "did not await site-5." in describe_result(study, skipped, roster)
    study.trials.cohorts[..., 0] &= 0xFE
    names = "site-0, site-1, site-2, site-3"
    assert f"No release has measured {names}." in describe_result(study, best, roster)
    study.trials.cohorts[...] &= 0xEE  # Every group is split.
    assert "site-1," not in describe_result(study, best, roster)


@pytest.mark.parametrize(("overhead", "epoch_seconds"), [(10.0, 0.01), (0.0, 10.0)])
def test_finish_time_separates_the_overhead_from_the_time_per_epoch(overhead, epoch_seconds):
    campaign = ScriptedCampaign()
    study = campaign.create_study(
        trial_count=40, concurrent_trials=1, rung_epochs=(1, 27), seconds_per_epoch=epoch_seconds
    )
    start_time, end_times = campaign.now, []
    while not study.progress.state.is_terminal:
        campaign.open_evaluations()
        trials = campaign.state.evaluations
        epochs = study.count_epochs(get_rungs(trials.evaluation_ids), trials.is_confirmation)
        campaign.now += float((overhead + epoch_seconds * epochs).sum())
        campaign.release_evaluations()
        end_times.append(estimate_end_time(study, campaign.state.history, campaign.now))
    durations = np.array(end_times[3:]) - start_time
    assert durations == pytest.approx(campaign.now - start_time, rel=0.2)


def test_finish_time_follows_further_and_overdue_confirmations():
    campaign = ScriptedCampaign()
    study = campaign.create_study(trial_count=12, total_noise=0.3, baseline={"x": 0.3, "y": 0.4})
    round_count = 0
    while not study.progress.state.is_terminal:
        campaign.open_evaluations(step_limit=1)
        if campaign.state.evaluations.is_confirmation.any():
            round_count += 1
            for now in (campaign.now + 1, campaign.now + 1000):
                assert estimate_end_time(study, campaign.state.history, now) > now + 20
        campaign.now += 100
        campaign.release_evaluations()
    assert round_count > 1


def test_releases_that_took_no_time_give_no_finish_time():
    campaign = ScriptedCampaign()
    study = campaign.create_study(trial_count=40, concurrent_trials=1)
    campaign.open_evaluations()
    campaign.release_evaluations()
    assert estimate_end_time(study, campaign.state.history, campaign.now) is None


@pytest.mark.parametrize("limit", [{}, {"max_epochs": 40}, {"max_seconds": 9}])
def test_progress_rises_steadily_while_trials_wait(limit):
    campaign = ScriptedCampaign()
    study, fractions = campaign.create_study(trial_count=24, concurrent_trials=2, **limit), [0.0]
    while not study.progress.state.is_terminal:
        campaign.run_steps(1)
        fractions.append(estimate_progress(study, campaign.now))
    assert fractions[-2] < fractions[-1] == 1
    assert 0 <= np.diff(fractions).min() <= np.diff(fractions).max() < 0.5
