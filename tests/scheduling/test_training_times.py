"""The factors of sites, studies and trials are learned from the reported trainings."""

import numpy as np
import pytest

from blindtune.coordinator.scheduling.training_times import TrainingTimes

SITE_COSTS = np.geomspace(0.25, 4, 12)


def train_trials(times, study_index, costs_by_trial):
    """Each trial is trained by two thirds of the sites, and the fastest report first."""
    rng = np.random.default_rng(0)
    for trial_id, cost in costs_by_trial.items():
        for site_index in np.sort(rng.choice(12, 8, replace=False)).tolist():
            seconds = 10 * cost * SITE_COSTS[site_index]
            times.add_training(site_index, study_index, trial_id, 10.0, seconds)


def test_sites_and_trials_of_unequal_cost_are_told_apart():
    times, costs = TrainingTimes(12), dict(enumerate([3.0, 6.0, 12.0] * 20))
    train_trials(times, 0, costs)
    for trial_id in (57, 58, 59):
        predicted = times.get_trial_factor(0, trial_id) * times.site_factors
        assert predicted == pytest.approx(costs[trial_id] * SITE_COSTS, rel=0.2)


def test_a_new_or_forgotten_trial_has_the_factor_of_its_study():
    times = TrainingTimes(12)
    train_trials(times, 0, dict.fromkeys(range(30), 1.0))
    train_trials(times, 1, dict.fromkeys(range(30, 60), 5.0) | {60: 20.0})
    factor = times.get_trial_factor(1, 61)
    assert factor / times.get_trial_factor(0, 61) == pytest.approx(5.5, rel=0.25)
    assert times.get_trial_factor(1, 60) > 2 * factor
    times.retain_trials(np.array([59]))
    assert times.get_trial_factor(1, 60) == factor


def test_the_first_training_of_a_slow_site_is_not_attributed_to_its_trial():
    times, seconds = TrainingTimes(10), [10.0] * 8 + [50.0] * 2
    for site_index, own_seconds in enumerate(seconds):
        times.add_training(site_index, 0, 0, 10.0, own_seconds)
    predicted = 10 * times.get_trial_factor(0, 1) * times.site_factors
    assert predicted == pytest.approx(seconds, rel=0.1)


@pytest.mark.parametrize("cost", [0.01, 100.0])
def test_a_wrong_declared_time_leaves_the_factors_of_known_sites(cost):
    times = TrainingTimes(12)
    train_trials(times, 0, dict.fromkeys(range(30), 1.0))
    expected_factors = times.site_factors.copy()
    train_trials(times, 1, dict.fromkeys(range(30, 32), cost))
    assert times.site_factors == pytest.approx(expected_factors, rel=0.05)
