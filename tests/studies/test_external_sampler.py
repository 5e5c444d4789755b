"""A study with `sampler = "external"` trains each requested configuration once, and no other."""

import numpy as np
import pytest

from blindtune.coordinator.api.request_handlers import build_request_view
from blindtune.coordinator.leader.commands import ConfirmStudy, ExtendStudy, SetStudyState
from blindtune.coordinator.leader.enqueueing import EnqueueTrials
from blindtune.coordinator.leader.requesting import FinishSearch, RequestEvaluation
from blindtune.coordinator.studies.requested import tabulate_requests
from blindtune.schema.api import StudyConflictError
from blindtune.schema.errors import InputError
from blindtune.schema.study import EndReason, Outcome, ResultStatus, StudyState
from tests.studies.support import ScriptedCampaign


@pytest.fixture
def campaign():
    return ScriptedCampaign()


def create_study(campaign, **fields):
    return campaign.create_study(sampler="external", **fields)


def send_request(campaign, x, epochs=None):
    return campaign.execute_command(RequestEvaluation("study", {"x": x, "y": 0.5}, epochs))


def get_request(study, index, epochs):
    rung = study.spec.rung_epochs.index(epochs)
    return build_request_view(study, tabulate_requests(study), index, rung)


def list_releases(study):
    """Return each release outside the confirmations as (x, rung)."""
    trials = study.trials
    rows, rungs = np.nonzero(~np.isnan(trials.means) & ~trials.is_confirmation[:, None])
    return sorted(zip(trials.codes[rows, 0].tolist(), rungs.tolist(), strict=True))


def finish_study(campaign):
    campaign.execute_command(FinishSearch("study"))
    campaign.run_to_end()


def test_only_requested_rungs_run_and_the_best_is_confirmed(campaign):
    study = create_study(campaign)
    campaign.run_steps(20)
    assert not len(study.trials) and "Waiting for requests" in campaign.get_notice(study)
    assert [driver.count_demand() for driver in campaign.drivers.list_drivers(campaign.now)] == [0]

    for x, epochs in [(0.3, None), (0.9, 1), (0.7, 3)]:
        send_request(campaign, x, epochs)
    campaign.run_steps(30)

    expected = [(0.3, 0), (0.3, 1), (0.3, 2), (0.7, 0), (0.7, 1), (0.9, 0)]
    assert list_releases(study) == expected and len(study.trials) == 3
    assert get_request(study, 2, 3).score == pytest.approx(0.82, abs=1e-4)
    finish_study(campaign)
    assert list_releases(study) == expected
    assert study.progress.end_reason == EndReason.FINISHED
    assert study.recommendation.status == ResultStatus.CONFIRMED
    assert study.trials.codes[study.recommendation.trial, 0] == 0.3


@pytest.mark.parametrize("seed", range(10))
def test_repeated_and_reordered_requests_across_leaders_train_each_rung_once(campaign, seed):
    study, rng, highest_rungs = create_study(campaign), np.random.default_rng(seed), {}
    for _ in range(60):
        x, rung = int(rng.integers(8)) / 8, int(rng.integers(3))
        send_request(campaign, x, study.spec.rung_epochs[rung])
        highest_rungs[x] = max(highest_rungs.get(x, 0), rung)
        actions = [campaign.replace_leader, campaign.open_evaluations, campaign.release_evaluations]
        actions[rng.integers(3)]()
        assert study.progress.open_count <= study.spec.concurrent_trials
    finish_study(campaign)

    expected = sorted((x, rung) for x, last in highest_rungs.items() for rung in range(last + 1))
    assert list_releases(study) == expected
    assert sum(study.progress.charged_counts[:3]) == len(expected)
    assert send_request(campaign, expected[0][0], 1) is None


def test_every_trial_can_reach_the_last_rung_within_the_budget(campaign):
    study = create_study(campaign, trial_count=40, baseline={"x": 0.0, "y": 0.0})
    for index in range(40):
        send_request(campaign, index / 40)
    with pytest.raises(StudyConflictError, match=r"trial_count = 40.*--trial-count 41"):
        send_request(campaign, 1.0)
    finish_study(campaign)
    assert len(list_releases(study)) == 120
    assert study.recommendation.status == ResultStatus.CONFIRMED
    assert study.spent_precision <= study.precision_budget


def test_requests_leave_the_epochs_of_a_confirmation(campaign):
    study = create_study(campaign, max_epochs=28)
    send_request(campaign, 0.3)
    send_request(campaign, 0.5)
    send_request(campaign, 0.9, 1)
    with pytest.raises(StudyConflictError, match=r"max_epochs = 28.*--max-epochs 30"):
        send_request(campaign, 0.9, 3)
    finish_study(campaign)
    assert study.progress.assigned_epochs == 28 and study.recommendation.confirmation_count == 1


def test_a_lost_trial_that_no_longer_fits_the_limits_ends_the_study(campaign):
    study = create_study(campaign, max_epochs=27)
    send_request(campaign, 0.3)
    campaign.run_steps(5)
    send_request(campaign, 0.5)
    campaign.run_steps(1)
    campaign.open_evaluations()
    campaign.abandon_evaluations()
    campaign.run_to_end()
    assert study.progress.end_reason == EndReason.MAX_EPOCHS
    assert study.progress.assigned_epochs <= 27 and study.recommendation.confirmation_count == 1
    assert get_request(study, 1, 9).state == "cancelled"


def test_a_failure_is_final_and_an_abandonment_gets_three_attempts(campaign):
    study = create_study(campaign)
    send_request(campaign, 0.1)
    assert get_request(study, 0, 9).state == "pending"
    campaign.open_evaluations()
    assert get_request(study, 0, 9).state == "running"
    campaign.fail_evaluations(campaign.state.evaluations.evaluation_ids.copy())
    send_request(campaign, 0.2)
    for _ in range(10):
        campaign.open_evaluations()
        campaign.abandon_evaluations()

    assert study.trials.codes[:, 0].tolist() == [0.1, 0.2, 0.2, 0.2]
    assert [get_request(study, index, 9).state for index in (0, 1)] == [
        "failed",
        "abandoned",
    ]
    assert send_request(campaign, 0.1) is send_request(campaign, 0.2) is None


def test_waiting_trials_are_bounded_and_a_pruned_one_starts_again(campaign):
    study = create_study(campaign, trial_count=60)
    for index in range(50):
        send_request(campaign, 1 - index / 50, 1)
    campaign.run_steps(20)
    first_score = get_request(study, 0, 1).score
    assert study.progress.waiting_count <= 20
    assert study.trials.outcomes[[0, 35, 49], 0].tolist() == [
        Outcome.PRUNED,
        *[Outcome.WAITING] * 2,
    ]

    send_request(campaign, 1.0, 3)
    campaign.run_steps(5)

    assert (get_request(study, 0, 3).state, get_request(study, 0, 3).trial) == (
        "released",
        50,
    )
    assert (get_request(study, 0, 1).score, get_request(study, 0, 1).trial) == (
        first_score,
        0,
    )


def test_a_finished_study_refuses_new_requests_until_it_is_extended(campaign):
    study = create_study(campaign)
    send_request(campaign, 0.8)
    campaign.execute_command(FinishSearch("study"))
    with pytest.raises(StudyConflictError, match="is confirming its result"):
        send_request(campaign, 0.3)
    campaign.run_to_end()
    assert campaign.execute_command(FinishSearch("study")) is None
    campaign.execute_command(ConfirmStudy("study", 2))
    campaign.run_to_end()
    assert study.recommendation.confirmation_count == 3
    with pytest.raises(StudyConflictError, match="study extend` reopens it"):
        send_request(campaign, 0.3)

    campaign.execute_command(ExtendStudy("study", trial_count=30))
    campaign.run_steps(20)
    assert study.progress.state == StudyState.RUNNING
    send_request(campaign, 0.3)
    finish_study(campaign)

    assert study.progress.end_reason == EndReason.FINISHED
    assert study.trials.codes[study.recommendation.trial, 0] == 0.3
    assert study.recommendation.status == ResultStatus.CONFIRMED


def test_a_paused_study_keeps_requests_and_its_finish(campaign):
    study = create_study(campaign)
    campaign.execute_command(SetStudyState("study", StudyState.PAUSED))
    send_request(campaign, 0.3)
    campaign.execute_command(FinishSearch("study"))
    campaign.run_steps(10)
    assert not len(study.trials)
    campaign.execute_command(SetStudyState("study", StudyState.RUNNING))
    campaign.run_to_end()
    assert study.recommendation.status == ResultStatus.CONFIRMED


def test_max_seconds_ends_a_study_whose_sampler_has_gone(campaign):
    study = create_study(campaign, max_seconds=100)
    send_request(campaign, 0.3)
    campaign.run_steps(76)
    with pytest.raises(StudyConflictError, match="75% of max_seconds"):
        send_request(campaign, 0.4)
    campaign.run_to_end()
    assert study.progress.end_reason == EndReason.MAX_SECONDS
    assert study.recommendation.status == ResultStatus.CONFIRMED


def test_a_study_without_requests_finishes_without_a_result(campaign):
    study = create_study(campaign)
    finish_study(campaign)
    assert (study.progress.state, study.recommendation) == (StudyState.COMPLETED, None)


def test_invalid_requests_name_their_cause(campaign):
    create_study(campaign)
    campaign.create_study("own")
    for command, error_type, message in [
        (RequestEvaluation("study", {"x": 0.5}), InputError, "y"),
        (RequestEvaluation("study", {"x": 2, "y": 0}), InputError, "x = 2"),
        (RequestEvaluation("study", {"x": 0, "y": 0}, 2), InputError, r"rung_epochs = \[1, 3, 9\]"),
        (RequestEvaluation("own", {"x": 0, "y": 0}), StudyConflictError, "needs sampler"),
        (FinishSearch("own"), StudyConflictError, "needs sampler"),
        (EnqueueTrials("study", [{"x": 0}]), StudyConflictError, "study evaluate"),
    ]:
        with pytest.raises(error_type, match=message):
            campaign.execute_command(command)
    with pytest.raises(InputError, match="omit enqueued"):
        create_study(campaign, name="other", enqueued=({"x": 0},))
