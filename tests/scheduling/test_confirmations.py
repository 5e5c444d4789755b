"""Which sites a confirmation awaits."""

import numpy as np
import pytest

from blindtune.coordinator.effects import ProposalResult
from blindtune.coordinator.scheduling.confirmations import choose_confirming_sites
from blindtune.coordinator.scheduling.groups import Groups
from blindtune.coordinator.scheduling.site_choice import Candidates, Kind
from blindtune.protocol.records import EvaluationKind
from blindtune.protocol.roster_datasets import build_dataset
from blindtune.schema.study import Recommendation
from blindtune.search.advice import NEW_TRIAL, Advice, Steps
from tests.scheduling.support import (
    build_campaign,
    build_fault,
    get_cohorts,
    get_durations,
    run_campaign,
)

SLOW_GROUP_COSTS = [1] * 8 + [5] * 2


def run_final_stage(exponents, recommended_trial, faults=(), **study_fields):
    """After one complete trial, the search confirms each of `exponents` at every site."""
    codes = np.array([[0.0], *([exponent] for exponent in exponents)])
    is_confirmation = np.arange(len(codes)) > 0

    def answer_request(request):
        trials, flags = np.full(len(codes), NEW_TRIAL), np.ones(len(codes), np.bool_)
        steps = Steps(trials, np.zeros(len(codes), np.int64), codes, flags, is_confirmation)
        study = campaign.leader.state.studies[0]
        proposed_count = len(study.trials) + len(request.limits.queued)
        steps = steps[proposed_count : None if study.progress.release_count else 1]
        steps = steps[: request.limits.step_count]
        has_opened = len(study.trials) > recommended_trial
        result = Recommendation(recommended_trial, 0.5, 0.4, 0.6) if has_opened else None
        return ProposalResult(request.study_index, Advice(steps, np.zeros(0, np.int64), result))

    studies = [{"trial_count": 1} | study_fields]
    campaign = build_campaign(
        SLOW_GROUP_COSTS, 6, 900, studies=studies, faults=faults, training_slots=1
    )
    campaign._context.answer_request = answer_request
    result = campaign.run_campaign()
    assert result.is_finished and result.stalls == [] and result.abandoned_count == 0
    return get_cohorts(result)[result.state.history.trial_number.argsort()][1:]


def test_the_confirmations_of_a_lone_study_await_room_at_the_slow_groups():
    assert run_final_stage([0.5] * 5, recommended_trial=1).all()


@pytest.mark.parametrize(("exponent", "is_awaited"), [(0.5, False), (0.6, True)])
def test_a_repeat_for_a_missing_group_awaits_no_slow_group_that_is_measured(exponent, is_awaited):
    """Site 0 misses the first confirmation. Only the same settings make the second one a repeat."""
    faults = [build_fault("disconnect_sites", 1, 150, sites=[0, 1])]
    first, second = run_final_stage([0.5, exponent], 1, faults, concurrent_trials=1)
    assert first[2:].all() and not first[0]
    assert second[:2].all() and second[8:].all() == is_awaited


def test_the_slow_groups_skip_a_confirmation_that_a_later_winner_has_superseded():
    cohorts = run_final_stage([0.5, 0.6], recommended_trial=2)
    assert not cohorts[0, 8:].any()
    assert cohorts[1].all()


@pytest.mark.parametrize(
    ("recommended_trial", "study_fields"), [(1, {}), (2, {"baseline": {"exponent": 0.5}})]
)
def test_neither_the_result_nor_the_baseline_is_superseded(recommended_trial, study_fields):
    assert run_final_stage([0.5, 0.6], recommended_trial, **study_fields).all()


def run_one_confirmation(site_costs, minimum_size, faults, **site_fields):
    """Its trainings take 300 s times `site_costs`, and it opens at 10 s."""
    return run_campaign(
        site_costs,
        minimum_size,
        4000,
        studies=[{"seconds_per_epoch": 300.0, "concurrent_trials": 1, "arrival_seconds": 10}],
        training_slots=1,
        kinds=[EvaluationKind.CONFIRMATION],
        faults=faults,
        **site_fields,
    )


def test_an_absent_site_is_awaited_only_for_a_few_trainings_after_a_short_search():
    """Half of the deadline would be 1,800 s."""
    faults = [build_fault("disconnect_sites", 1, sites=[0, 1])]
    assert get_durations(run_one_confirmation([0.1] * 12, 6, faults))[0] < 600


@pytest.mark.parametrize(
    ("absent_count", "seconds", "is_awaited"), [(1, 800, False), (3, 800, True), (3, 1400, True)]
)
def test_finished_sites_are_awaited_only_if_most_groups_would_be_split(
    absent_count, seconds, is_awaited
):
    """One member of each of the first groups leaves between its result and the last group's."""
    faults = [
        build_fault("disconnect_sites", 500, seconds, sites=[2 * index, 2 * index + 1])
        for index in range(absent_count)
    ]
    result = run_one_confirmation([1.5] * 10 + [2] * 2, 6, faults)
    assert (get_durations(result)[0] > 1200) == is_awaited
    assert get_cohorts(result)[0].reshape(-1, 2).all(axis=1).mean() > 0.5


def test_no_group_is_omitted_for_its_own_training_time():
    """The slowest group is too small a share to be worth any wait, and has no free slot."""
    kinds = {0: [EvaluationKind.COMPLETE], 1: [EvaluationKind.CONFIRMATION]}
    studies = [
        {"seconds_per_epoch": 10.0, "trial_count": 12},
        {"seconds_per_epoch": 300.0, "concurrent_trials": 1, "arrival_seconds": 100},
    ]
    costs = [1] * 98 + [4] * 2
    result = run_campaign(costs, 66, 1600, studies=studies, training_slots=1, kinds=kinds)
    assert get_cohorts(result)[result.state.history.is_confirmation][0].all()


def test_a_long_confirmation_repeats_its_round_instead_of_losing_a_site():
    dropouts = {"dropout_probability": 0.15, "mid_round_dropout_fraction": 1.0}
    result = run_one_confirmation([1] * 16, 8, [], **dropouts)
    assert result.state.release_count >= 10
    assert get_cohorts(result).all()


def test_a_confirmation_outlasts_an_outage_of_its_last_pending_site():
    faults = [build_fault("disconnect_sites", 500, 400, sites=[10, 11])]
    assert get_cohorts(run_one_confirmation([1] * 10 + [2, 1], 6, faults))[0].all()


@pytest.mark.parametrize(
    ("remaining_seconds", "is_overdue", "is_kept"),
    [(1100, False, False), (1100, True, True), (200, False, True)],
)
def test_the_last_member_of_an_omitted_group_does_not_prolong_a_confirmation(
    remaining_seconds, is_overdue, is_kept
):
    """Site 0 has started late, its mates have left for good, and site 4 needs 300 s more."""
    indices = np.arange(240)
    dataset = build_dataset("default", 240, list(map(tuple, indices.reshape(-1, 4).tolist())))
    times = np.r_[remaining_seconds, [np.inf] * 3, 300, [0] * 235]
    flags = np.ones(240, np.bool_)
    candidates = Candidates(
        kind=Kind.ALL_SITES,
        times=times,
        absent_times=np.full(240, np.inf),
        absence_seconds=np.zeros(240),
        has_ended=times == 0,
        is_overdue=(indices == 0) & is_overdue,
        durations=np.where(indices < 4, 1200.0, 300.0),
        probabilities=np.ones(240),
        weights=np.ones(240),
        is_assigned=flags,
        is_spare=np.isfinite(times),
        can_split=flags,
        needs_margin=False,
        deadline_seconds=3600,
        search_seconds=0,
        age=1200,
        remaining_seconds=3000,
    )
    sites = choose_confirming_sites(Groups(dataset, 160), candidates).sites
    assert sites[4:].all() and sites[0] == is_kept


def test_a_confirmation_awaits_an_outage_that_lasts_over_half_of_its_deadline():
    """The outage takes 2,400 s of the deadline's 3,615 s, and a training 300 s."""
    faults = [build_fault("disconnect_sites", 2000, 2400, sites=[0, 1])]
    studies = [{"seconds_per_epoch": 300.0, "concurrent_trials": 1}]
    kinds = [EvaluationKind.CONFIRMATION]
    result = run_campaign(
        [1] * 12, 6, 5000, studies=studies, kinds=kinds, faults=faults, training_slots=1
    )
    assert get_cohorts(result).all()


def run_beside_long_confirmation(kind):
    """Return the cohorts of a study that arrives while the slow group has 1,400 s left to train."""
    studies = [
        {"trial_count": 1, "concurrent_trials": 1, "seconds_per_epoch": 300.0},
        {"trial_count": 3, "concurrent_trials": 1, "arrival_seconds": 100},
    ]
    kinds = {0: [EvaluationKind.CONFIRMATION], 1: [kind]}
    result = run_campaign(SLOW_GROUP_COSTS, 6, 2500, studies=studies, kinds=kinds, training_slots=1)
    return get_cohorts(result)[result.state.history.study_index == 1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="No training can be suspended")
@pytest.mark.parametrize("kind", [EvaluationKind.CONFIRMATION, EvaluationKind.COMPLETE])
def test_a_short_study_measures_the_group_that_trains_a_long_confirmation(kind):
    assert run_beside_long_confirmation(kind)[0, 8:].all()


def test_later_confirmations_do_not_await_a_site_that_has_been_gone_for_too_long():
    """Site 0 leaves for good at 50 s. A training takes 10 s, and a wait for it up to 90 s."""
    faults = [build_fault("disconnect_sites", 50, sites=[0, 1])]
    studies = [{"concurrent_trials": 1}]
    kinds = [EvaluationKind.CONFIRMATION]
    result = run_campaign(
        [1] * 12, 6, 400, studies=studies, kinds=kinds, faults=faults, training_slots=1
    )
    assert np.count_nonzero(~get_cohorts(result)[:, 0]) > 10
