"""A release that an outage made very noisy is no evidence for or against any settings."""

from dataclasses import replace

import numpy as np
import pytest

from blindtune.schema.study import EndReason, Outcome, ProvisionalReason
from blindtune.search.search import Search
from tests.search.driver import DrivenStudy, build_spec
from tests.search.test_search import SAMPLERS, Hill

HIGH_NOISE, LOW_NOISE = (340.0, 106.0), (-420.0, 125.0)
parametrize_samplers = pytest.mark.parametrize("sampler", SAMPLERS)


class FinishedStudy(DrivenStudy):
    """Has no budget left. A row is `x`, and per rung None, a mean, or a mean and its `noise_sd`."""

    def __init__(self, rows, **fields):
        objective = Hill(names="x")
        spec = build_spec(objective, trial_count=len(rows), rung_epochs=(1, 4), **fields)
        super().__init__(objective, spec, precision=0)
        self._count = len(rows)
        results = self.get_results()
        for trial, (x, *releases) in enumerate(rows):
            results.codes[trial], results.is_confirmation[trial] = x, releases[0] is None
            for rung, release in enumerate(releases):
                if release is not None:
                    values = release if isinstance(release, tuple) else (release, 0.005)
                    results.means[trial, rung], results.noise_sds[trial, rung] = values
                    results.outcomes[trial, rung] = Outcome.COMPLETED if rung else Outcome.PRUNED
                    results.cohorts[trial, rung] = np.packbits(self._members[1], bitorder="little")
                    results.is_complete[trial, rung] = True

    def compute_result(self):
        advice = Search(self.spec).compute_advice(self.get_results(), self.build_limits())
        return advice.recommendation


@parametrize_samplers
@pytest.mark.parametrize("first_release", [0.7, LOW_NOISE])
@pytest.mark.parametrize("releases", [(HIGH_NOISE,), (0.3, HIGH_NOISE), ((1.9, 0.6),)])
def test_noise_does_not_replace_a_confirmation(releases, first_release, sampler):
    rows = [(0.6, first_release), (0.0, *releases), (0.6, None, 0.73)]
    result = FinishedStudy(rows, sampler=sampler).compute_result()
    assert (result.trial, result.confirmation_count) == (2, 1)


@parametrize_samplers
def test_noise_does_not_replace_a_confirmed_baseline(sampler):
    rows = [(0.0, HIGH_NOISE), (0.6, None, 0.73)]
    assert FinishedStudy(rows, sampler=sampler, baseline={"x": 0.6}).compute_result().is_baseline


@parametrize_samplers
@pytest.mark.parametrize("last_releases", [(HIGH_NOISE, 0.9), (None, LOW_NOISE)])
def test_noise_does_not_hide_a_clearly_better_trial(last_releases, sampler):
    rows = [(0.1, 0.5, last_releases[0]), (0.6, 0.9, last_releases[1]), (0.1, None, 0.5)]
    result = FinishedStudy(rows, sampler=sampler).compute_result()
    assert result.trial == 1 and result.lower_bound <= 0.9 <= result.upper_bound


@parametrize_samplers
@pytest.mark.parametrize("noise", [HIGH_NOISE, LOW_NOISE])
def test_the_best_trial_keeps_its_rank_after_a_noisy_promotion(noise, sampler):
    rows = [(0.1, 0.5), (0.3, 0.6, 0.62), (0.6, 0.8, noise), (0.9, 0.65, 0.67)]
    result = FinishedStudy(rows, sampler=sampler).compute_result()
    assert (result.trial, result.lower_bound) == (2, 0)
    assert 0.7 < result.estimate < 0.9


@parametrize_samplers
def test_confirmations_of_pure_noise_do_not_decide_the_result(sampler):
    rows = [(0.1, 0.3), (0.6, 0.8, 0.82), (0.6, None, LOW_NOISE), (0.1, None, HIGH_NOISE)]
    result = FinishedStudy(rows, sampler=sampler, baseline={"x": 0.1}).compute_result()
    assert (result.trial, result.confirmation_count, result.gain) == (1, 0, None)


@parametrize_samplers
@pytest.mark.parametrize("releases", [(HIGH_NOISE, 0.8), (0.8, LOW_NOISE)])
def test_noise_is_no_collapse(releases, sampler):
    result = FinishedStudy([(0.1, 0.5), (0.6, *releases)], sampler=sampler).compute_result()
    assert result.trial == 1 and ProvisionalReason.LOW_SCORE not in result.reasons


@parametrize_samplers
def test_a_last_rung_of_pure_noise_does_not_show_stability(sampler):
    rows = [(0.1, 0.5), (0.9, 0.8, 0.0), (0.92, 0.8, 0.0), (0.91, 0.8, HIGH_NOISE)]
    assert FinishedStudy(rows, sampler=sampler).compute_result().trial == 0


@pytest.mark.parametrize(("release", "is_plateau"), [(0.5, True), (LOW_NOISE, False)])
def test_trials_of_pure_noise_are_no_plateau(release, is_plateau):
    rows = [(0.6, 0.8), (0.1, release), (0.2, release), (0.3, release)]
    study = FinishedStudy(rows, sampler="random", concurrent_trials=1, plateau_trials=3)
    limits = replace(study.build_limits(), trial_count=10)
    advice = study.search.compute_advice(study.get_results(), limits)
    assert (advice.end_reason == EndReason.PLATEAU) == is_plateau
