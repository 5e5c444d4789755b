"""Sites that only one of two releases has must not decide between them."""

from dataclasses import replace
from itertools import combinations

import msgspec
import numpy as np
import pytest

from blindtune.search.model.offsets import regress_group_offsets
from blindtune.search.results import Population
from blindtune.search.search import Search
from tests.search.driver import DrivenStudy, build_spec

BASELINE_X, OPTIMUM_X = 0.125, 0.875
GROUP_INDICES = np.arange(12) // 4


class TwoLevels:
    """All other settings lead the baseline by `gain`, and the last group scores `offset` higher."""

    site_costs = np.ones(12)

    def __init__(self, gain, offset, direction):
        self.search_space = {"x": {"type": "float", "low": 0, "high": 1}}
        self.gain, self.offset, self.direction = gain, offset, direction

    def compute_scores(self, site_index, params, epochs):
        scores = 0.5 + self.gain * (params["x"] != BASELINE_X) + self.offset * (site_index >= 8)
        return scores if self.direction == "maximize" else 1 - scores


def report_last_group(results, is_late):
    """Name the last group as offline or late in each confirmation that lacks it."""
    trials = np.flatnonzero(results.is_confirmation & ~np.isnan(results.means[:, -1]))
    cohorts = results.unpack_cohorts(trials, -1)
    sites = {
        int(trial): np.flatnonzero(~row).tolist()
        for trial, row in zip(trials, cohorts, strict=True)
    }
    return replace(results, unfinished_sites=sites, late_sites=sites if is_late else {})


class InterruptedStudy(DrivenStudy):
    """The last group does not finish the first `count` confirmations that `select_x` marks."""

    def __init__(self, objective, select_x, count, is_late=False, **fields):
        defaults = {"baseline": {"x": BASELINE_X}, "trial_count": 12, "rung_epochs": (1, 3, 9)}
        super().__init__(objective, build_spec(objective, **defaults | fields))
        self._population = Population(np.ones(12), GROUP_INDICES)
        self._select_x, self._interrupted_count = select_x, count
        self._is_late = is_late

    def get_results(self):
        results = super().get_results()
        is_selected = results.is_confirmation & self._select_x(results.codes[:, 0])
        trials = np.flatnonzero(is_selected & ~np.isnan(results.means[:, -1]))
        trials, means = trials[: self._interrupted_count], results.means.copy()
        means[trials, -1] = self.objective.compute_scores(0, {"x": results.codes[trials, 0]}, 9)
        results.cohorts[trials, -1] = np.packbits(GROUP_INDICES < 2, bitorder="little")
        return report_last_group(replace(results, means=means), self._is_late)


class AbsentGroupStudy(DrivenStudy):
    """The last group is in no release of the trials that `select_trials(results)` marks."""

    def __init__(self, objective, select_trials, is_late=False, **fields):
        defaults = {"enqueued": ({"x": BASELINE_X},), "trial_count": 12, "rung_epochs": (1, 3, 9)}
        super().__init__(objective, build_spec(objective, **defaults | fields))
        self._population = Population(np.ones(12), GROUP_INDICES)
        self._select_trials, self._limit_fields = select_trials, {}
        self._is_late = is_late

    def get_results(self):
        return report_last_group(super().get_results(), self._is_late)

    def _release_evaluations(self, trials, rungs):
        super()._release_evaluations(trials, rungs)
        is_absent = self._select_trials(self.get_results())[trials]
        indices = trials[is_absent], rungs[is_absent]
        scores = self._compute_site_scores(trials, 9)[is_absent]
        self._columns["means"][indices] += scores[:, :8].mean(axis=1) - scores.mean(axis=1)
        self._columns["cohorts"][indices] = np.packbits(GROUP_INDICES < 2, bitorder="little")

    def extend_study(self, trial_count, params):
        """Raise `trial_count`, and enqueue `params` as the next trial."""
        started_count = np.count_nonzero(~self.get_results().is_confirmation)
        self._enqueued = self.space.complete_params([params] * (started_count + 1))
        self._limit_fields = {"is_extended": True, "first_attempt_trial": self._count}
        self.spec = msgspec.structs.replace(self.spec, trial_count=trial_count)
        self.search = Search(self.spec, ())

    def build_limits(self):
        return replace(super().build_limits(), **self._limit_fields)

    def get_recommended_x(self):
        return self.get_results().codes[self.advice.recommendation.trial, 0]


@pytest.mark.parametrize("direction", ["maximize", "minimize"])
@pytest.mark.parametrize("is_baseline", [False, True])
@pytest.mark.parametrize("offset", [-0.2, 0.2])
@pytest.mark.parametrize("gain", [-0.03, 0.03])
def test_a_confirmation_is_repeated_if_its_missing_group_can_reverse_the_order(
    gain, offset, is_baseline, direction
):
    objective = TwoLevels(gain, offset, direction)
    study = InterruptedStudy(objective, lambda x: (x == BASELINE_X) == is_baseline, 1).run_study()
    result = study.advice.recommendation
    assert result.is_baseline == (gain < 0)
    assert result.gain.estimate == pytest.approx(gain, abs=0.01)


@pytest.mark.parametrize("direction", ["maximize", "minimize"])
@pytest.mark.parametrize(("gain", "max_count"), [(-0.03, 11), (0.2, 11)])
def test_a_candidate_that_always_lacks_a_low_group_needs_a_larger_lead(gain, max_count, direction):
    objective = TwoLevels(gain, -0.2, direction)
    study = InterruptedStudy(objective, lambda x: x != BASELINE_X, 99, is_late=True).run_study()
    assert study.advice.recommendation.is_baseline == (gain < 0)
    assert study.get_results().is_confirmation.sum() <= max_count


@pytest.mark.parametrize("direction", ["maximize", "minimize"])
@pytest.mark.parametrize("sampler", ["gaussian_process", "random"])
@pytest.mark.parametrize(("gain", "offset"), [(0.03, 0.0), (-0.03, 0.18)])
def test_an_outage_after_the_first_confirmation_does_not_decide_the_result(
    gain, offset, sampler, direction
):
    """In both cases, the candidate's first confirmation exceeds the baseline's by 0.03."""
    study = InterruptedStudy(
        TwoLevels(gain, offset, direction),
        lambda x: (x == BASELINE_X).cumsum() > 0,
        99,
        sampler=sampler,
    ).run_study()
    assert study.advice.recommendation.is_baseline == (gain < 0)
    assert study.get_results().is_confirmation.sum() <= 7


def run_with_outage(start_index, end_index, is_baseline_first=False, **fields):
    """Equal groups. The last misses the confirmations in `range(start_index, end_index)`."""

    def select_trials(results):
        indices = results.is_confirmation.cumsum() - 1  # The search has index -1.
        if is_baseline_first:  # The first two are concurrent, so either can be released first.
            indices = np.where(np.isin(indices, (0, 1)), 1 - indices, indices)
        return (start_index <= indices) & (indices < end_index)

    fields |= {"baseline": {"x": BASELINE_X}, "enqueued": ()}
    return AbsentGroupStudy(TwoLevels(0.03, 0.0, "maximize"), select_trials, **fields).run_study()


@pytest.mark.parametrize("sampler", ["gaussian_process", "random"])
@pytest.mark.parametrize("is_baseline_first", [False, True])
@pytest.mark.parametrize(("start_index", "end_index"), list(combinations(range(-1, 7), 2)))
def test_no_outage_interval_makes_a_worse_baseline_win(
    start_index, end_index, is_baseline_first, sampler
):
    study = run_with_outage(start_index, end_index, is_baseline_first, sampler=sampler)
    assert study.get_recommended_x() != BASELINE_X
    assert study.get_results().is_confirmation.sum() <= 7


def test_an_outage_does_not_decide_the_result_if_no_repeat_is_affordable():
    assert run_with_outage(1, 99, max_epochs=45).get_recommended_x() != BASELINE_X


def test_without_a_repeat_a_better_and_a_worse_baseline_have_the_same_releases():
    study = run_with_outage(1, 99, max_epochs=45)
    fields = {"baseline": {"x": BASELINE_X}, "enqueued": (), "max_epochs": 45}
    other = AbsentGroupStudy(TwoLevels(-0.03, 0.18, "maximize"), study._select_trials, **fields)
    np.testing.assert_allclose(study.get_results().means, other.run_study().get_results().means)
    result = study.advice.recommendation
    assert (result.status, result.gain_verdict) == ("provisional", "inconclusive")


@pytest.mark.parametrize("sampler", ["gaussian_process", "random"])
@pytest.mark.parametrize("gain", [-0.1, 0.1])
def test_an_outage_does_not_decide_the_result_at_the_lowest_max_epochs(gain, sampler):
    fields = {"baseline": {"x": BASELINE_X}, "enqueued": (), "rung_epochs": (9,), "max_epochs": 27}
    study = AbsentGroupStudy(
        TwoLevels(gain, 0.0, "maximize"),
        lambda results: results.codes[:, 0] >= 0,
        sampler=sampler,
        **fields,
    )
    assert study.run_study().advice.recommendation.is_baseline == (gain < 0)


class NarrowOptimum(TwoLevels):
    """Only `OPTIMUM_X` has the `gain`, so no study finds it before it is enqueued."""

    def compute_scores(self, site_index, params, epochs):
        return 0.5 + self.gain * (params["x"] == OPTIMUM_X) + self.offset * (site_index >= 8)


@pytest.mark.parametrize("baseline", [None, {"x": BASELINE_X}])
@pytest.mark.parametrize("is_start", [False, True])
@pytest.mark.parametrize("boundary_trial", range(24))
def test_no_start_or_end_of_an_outage_discards_the_optimum_of_an_extension(
    boundary_trial, is_start, baseline
):
    def select_trials(results):
        return (np.arange(len(results.codes)) >= boundary_trial) == is_start

    fields = {"baseline": baseline, "enqueued": (), "sampler": "random", "trial_count": 6}
    study = AbsentGroupStudy(NarrowOptimum(0.03, 0.0, "maximize"), select_trials, **fields)
    study.run_study().extend_study(18, {"x": OPTIMUM_X})
    assert study.run_study().get_recommended_x() == OPTIMUM_X


@pytest.mark.parametrize("has_outage_ended", [False, True])
def test_a_narrow_optimum_that_is_released_during_an_outage_is_confirmed(has_outage_ended):
    def select_trials(results):
        return (np.arange(len(results.codes)) > 12) & ~(results.is_confirmation & has_outage_ended)

    objective = NarrowOptimum(0.12, 0.0, "maximize")
    for seed in range(6):
        study = AbsentGroupStudy(objective, select_trials, enqueued=(), seed=seed)
        study.run_study().extend_study(36, {"x": OPTIMUM_X})
        assert study.run_study().get_recommended_x() == OPTIMUM_X


def test_a_narrow_optimum_with_partial_releases_wins_with_a_small_max_epochs():
    objective = NarrowOptimum(0.12, 0.0, "maximize")
    for seed in range(6):
        study = AbsentGroupStudy(
            objective, lambda results: np.arange(len(results.codes)) > 12, enqueued=(), seed=seed
        ).run_study()
        study.spec = msgspec.structs.replace(study.spec, max_epochs=study.epochs + 50)
        study.extend_study(36, {"x": OPTIMUM_X})
        assert study.run_study().get_recommended_x() == OPTIMUM_X


def test_a_better_baseline_wins_although_its_only_confirmation_lacks_a_high_group():
    fields = {"baseline": {"x": BASELINE_X}, "enqueued": (), "rung_epochs": (9,), "max_epochs": 27}
    objective = TwoLevels(-0.03, 0.18, "maximize")
    study = AbsentGroupStudy(objective, lambda results: results.is_confirmation, **fields)
    assert study.run_study().advice.recommendation.is_baseline


def test_a_group_that_both_confirmations_lack_causes_no_margin():
    study = InterruptedStudy(TwoLevels(0.02, -0.2, "maximize"), lambda x: x >= 0, 99).run_study()
    assert not study.advice.recommendation.is_baseline
    assert study.advice.recommendation.missing_sites.offline == (8, 9, 10, 11)
    assert study.get_results().is_confirmation.sum() <= 7


def test_settings_that_one_site_cannot_train_do_not_win_without_a_baseline():
    class FailingStudy(InterruptedStudy):
        def get_results(self):
            results = super().get_results()
            return replace(results, failed_sites=results.unfinished_sites)

    objective, enqueued = TwoLevels(0.01, -0.2, "maximize"), ({"x": BASELINE_X},)
    study = FailingStudy(objective, lambda x: x != BASELINE_X, 99, baseline=None, enqueued=enqueued)
    assert not study.run_study().advice.recommendation.missing_site_indices


class SlowGroup(TwoLevels):
    """Partial evaluations lack the last two sites, and the scores fall with the distance in `x`."""

    site_costs = np.repeat([1.0, 2.0], [10, 2])

    def compute_scores(self, site_index, params, epochs):
        scores = super().compute_scores(site_index - 2, params, epochs)
        return scores - 0.05 * (params["x"] - BASELINE_X) ** 2


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("rung_epochs", [(9,), (1, 3, 9)])
def test_the_random_sampler_does_not_favor_releases_without_a_low_group(rung_epochs, seed):
    objective = SlowGroup(-0.04, -0.4, "maximize")
    fields = {"sampler": "random", "trial_count": 27, "concurrent_trials": 4, "seed": seed}
    spec = build_spec(objective, enqueued=({"x": BASELINE_X},), rung_epochs=rung_epochs, **fields)
    study = DrivenStudy(objective, spec).run_study()
    assert study.get_results().codes[study.advice.recommendation.trial, 0] == BASELINE_X


@pytest.mark.parametrize("outlier", [0.1, 0.9])
def test_one_outlier_with_a_dropout_gives_no_group_an_offset(outlier):
    shares = np.vstack([[0.5, 0.5, 0], np.full((26, 3), 1 / 3)])
    assert not regress_group_offsets(shares, np.r_[outlier, np.linspace(0.5, 0.52, 26)]).any()
