"""Settings must not win because a reported failure removes a group from their releases."""

from dataclasses import asdict, replace

import msgspec
import numpy as np
import pytest

from tests.search.test_absent_sites import STABLE_X, select_crashing_trials
from tests.search.test_unequal_cohorts import (
    OPTIMUM_X,
    AbsentGroupStudy,
    NarrowOptimum,
    TwoLevels,
)


class FailingSiteStudy(AbsentGroupStudy):
    """The last site reports a failure of each training that lacks its group."""

    def __init__(self, *args, **fields):
        super().__init__(*args, **fields)
        self._columns["next_trials"] = np.zeros(len(self._columns["codes"]), np.int64)

    def _release_evaluations(self, trials, rungs):
        super()._release_evaluations(trials, rungs)
        is_first = self._columns["next_trials"][trials] == 0
        self._columns["next_trials"][trials[is_first]] = self._count

    def get_results(self):
        results = super().get_results()
        trials = np.flatnonzero(results.is_confirmation & self._select_trials(results))
        trials = trials[~np.isnan(results.means[trials, -1])]
        sites = {trial: [11] for trial in trials.tolist()}
        unfinished_sites = {trial: sites.get(trial, []) for trial in results.unfinished_sites}
        has_failed = self._select_trials(results) & ~np.isnan(results.means[:, 0])
        bitmaps = np.packbits(np.outer(has_failed, np.arange(12) == 11), 1, bitorder="little")
        return replace(
            results, unfinished_sites=unfinished_sites, failed_sites=sites, failure_bitmaps=bitmaps
        )


@pytest.mark.parametrize("baseline", [None, {"x": STABLE_X}, {"x": 0.5}])
@pytest.mark.parametrize("direction", ["maximize", "minimize"])
@pytest.mark.parametrize("sampler", ["gaussian_process", "random"])
def test_worse_settings_do_not_win_by_crashing_a_much_lower_group(sampler, direction, baseline):
    objective = TwoLevels(-0.01, -0.3, direction)
    study = FailingSiteStudy(objective, select_crashing_trials, sampler=sampler, baseline=baseline)
    assert study.run_study().get_recommended_x() == STABLE_X
    assert study.get_results().is_confirmation.sum() <= 11


def run_small_extension(objective, select_trials, added_epochs):
    study = FailingSiteStudy(objective, select_trials, sampler="random").run_study()
    study.spec = msgspec.structs.replace(study.spec, max_epochs=study.epochs + added_epochs)
    study.extend_study(15, {"x": OPTIMUM_X})
    return study.run_study()


@pytest.mark.parametrize("added_epochs", [18, 26, 35, 44])
def test_crashing_settings_do_not_win_an_extension_with_a_small_max_epochs(added_epochs):
    study = run_small_extension(
        NarrowOptimum(-0.01, -0.2, "maximize"),
        lambda results: results.codes[:, 0] == OPTIMUM_X,
        added_epochs,
    )
    assert study.get_recommended_x() != OPTIMUM_X


@pytest.mark.parametrize("baseline", [None, {"x": STABLE_X}])
@pytest.mark.parametrize("failure_count", [1, 99])
def test_failures_that_the_settings_did_not_cause_leave_the_optimum(failure_count, baseline):
    def select_trials(results):
        is_in_extension = results.is_confirmation & ((~results.is_confirmation).cumsum() > 12)
        return is_in_extension & (is_in_extension.cumsum() <= failure_count)

    objective = NarrowOptimum(0.12, 0.0, "maximize")
    study = FailingSiteStudy(objective, select_trials, sampler="random", baseline=baseline)
    study.run_study().extend_study(24, {"x": OPTIMUM_X})
    assert study.run_study().get_recommended_x() == OPTIMUM_X


@pytest.mark.parametrize("max_epochs", range(36, 55, 3))
@pytest.mark.parametrize("baseline_x", [None, STABLE_X, OPTIMUM_X])
def test_one_failure_does_not_discard_the_optimum_with_a_small_max_epochs(baseline_x, max_epochs):
    def select_trials(results):
        is_optimum = results.is_confirmation & (results.codes[:, 0] == OPTIMUM_X)
        return is_optimum & (is_optimum.cumsum() == 1)

    study = FailingSiteStudy(
        NarrowOptimum(0.2, 0.0, "maximize"),
        select_trials,
        sampler="random",
        baseline=baseline_x and {"x": baseline_x},
        enqueued=() if baseline_x == OPTIMUM_X else ({"x": OPTIMUM_X},),
        max_epochs=max_epochs,
    )
    assert study.run_study().get_recommended_x() == OPTIMUM_X


@pytest.mark.parametrize("max_epochs", [36, 45])
def test_one_failure_at_a_slow_site_does_not_discard_the_optimum(max_epochs):
    objective = NarrowOptimum(0.2, 0.0, "maximize")
    objective.site_costs = np.repeat([1.0, 2.0], [10, 2])
    study = FailingSiteStudy(
        objective,
        lambda results: results.is_confirmation & (results.is_confirmation.cumsum() == 1),
        sampler="random",
        baseline={"x": STABLE_X},
        enqueued=({"x": 0.5}, {"x": OPTIMUM_X}),
        rung_epochs=(9,),
        max_epochs=max_epochs,
    )
    assert study.run_study().get_recommended_x() == OPTIMUM_X


class OverfittingLeader(TwoLevels):
    """`STABLE_X` leads until the last rung, and loses too little there to count as collapsed."""

    def compute_scores(self, site_index, params, epochs):
        leader_scores = np.where(np.asarray(epochs) < 9, 0.92, 0.7)
        return np.select(
            [params["x"] == STABLE_X, params["x"] == OPTIMUM_X], [leader_scores, 0.89], 0.3
        )


@pytest.mark.parametrize("sampler", ["gaussian_process", "random"])
def test_a_site_that_fails_at_all_settings_suppresses_no_challenger(sampler):
    study = FailingSiteStudy(
        OverfittingLeader(0.0, 0.0, "maximize"),
        lambda results: results.codes[:, 0] >= 0,
        enqueued=({"x": STABLE_X}, {"x": OPTIMUM_X}),
        trial_count=4,
        sampler=sampler,
    )
    assert study.run_study().get_recommended_x() == OPTIMUM_X


def test_crashing_settings_do_not_win_with_the_only_affordable_confirmation():
    objective = TwoLevels(-0.01, -0.3, "maximize")
    study = FailingSiteStudy(objective, select_crashing_trials, sampler="random", max_epochs=30)
    assert study.run_study().get_recommended_x() == STABLE_X


def select_extension_confirmations(results):
    return results.is_confirmation & ((~results.is_confirmation).cumsum() > 12)


@pytest.mark.parametrize("added_epochs", [18, 26, 35, 44])
@pytest.mark.parametrize("is_failing", [False, True])
def test_a_site_that_starts_to_fail_all_settings_leaves_the_optimum(is_failing, added_epochs):
    study = run_small_extension(
        NarrowOptimum(0.12, 0.0, "maximize"),
        lambda results: select_extension_confirmations(results) & is_failing,
        added_epochs,
    )
    assert study.get_recommended_x() == OPTIMUM_X


def test_with_one_repeat_crashing_settings_and_a_failing_site_have_the_same_results():
    objective = NarrowOptimum(0.12, 0.0, "maximize")
    results, other_results = (
        run_small_extension(objective, select_trials, 26).get_results()
        for select_trials in (
            select_extension_confirmations,
            lambda results: results.is_confirmation & (results.codes[:, 0] == OPTIMUM_X),
        )
    )
    assert len(results.failed_sites) == 2
    np.testing.assert_equal(asdict(results), asdict(other_results))


@pytest.mark.parametrize("failure_count", [1, 2, 3, 99])
@pytest.mark.parametrize(
    "fields",
    [
        {"trial_count": 100},
        *({"baseline": {"x": STABLE_X}, "max_epochs": epochs} for epochs in (45, 54, 70, None)),
    ],
)
def test_failures_that_start_between_concurrent_confirmations_leave_the_optimum(
    fields, failure_count
):
    def select_trials(results):
        """The site finishes the second confirmation before it fails the first."""
        is_later = results.is_confirmation & (results.is_confirmation.cumsum() != 2)
        return is_later & (is_later.cumsum() <= failure_count)

    objective, enqueued = NarrowOptimum(0.2, 0.0, "maximize"), ({"x": OPTIMUM_X},)
    study = FailingSiteStudy(
        objective, select_trials, sampler="random", enqueued=enqueued, **fields
    )
    assert study.run_study().get_recommended_x() == OPTIMUM_X


def test_intermittent_failures_leave_the_optimum():
    def select_trials(results):
        return results.is_confirmation & np.isin(results.is_confirmation.cumsum(), (1, 3, 5))

    fields = {"sampler": "random", "baseline": {"x": STABLE_X}, "enqueued": ({"x": OPTIMUM_X},)}
    study = FailingSiteStudy(NarrowOptimum(0.2, 0.0, "maximize"), select_trials, **fields)
    assert study.run_study().get_recommended_x() == OPTIMUM_X
