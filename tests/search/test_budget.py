"""The choice of rungs, for a whole study in one advice with constant gains."""

import numpy as np
import pytest

from blindtune.schema.arrays import IntArray
from blindtune.search.advice import SearchLimits, Steps
from blindtune.search.budget import Budget
from blindtune.simulation.objectives import SmoothBowl
from tests.search.driver import DrivenStudy, build_spec

TRIAL_COUNT = 300
ADDED_EPOCHS = np.array([1, 2, 6, 18])
# Those of successive halving: 300, 100, 34 and 12 evaluations.
EPOCH_BUDGET = 920
CONFIRMATION_EPOCHS = 2 * 27
RUNG_PRECISIONS = np.array([1.0, 2.0, 3.0, 5.0])


def plan_rungs(
    gains: list[float], precision: float = np.inf, trial_count: int = TRIAL_COUNT, **fields: int
) -> IntArray:
    """Return each step's rung, if every promotion to rung `i + 1` has the gain `gains[i]`."""
    objective, step_count = SmoothBowl(4, 0), 4 * trial_count
    spec = build_spec(objective, trial_count=trial_count, **fields)
    study = DrivenStudy(objective, spec)
    no_steps = Steps.create_empty(len(study.space.names))
    limits = SearchLimits(
        step_count, no_steps, no_steps.codes, trial_count, precision, RUNG_PRECISIONS, 5.0
    )
    budget = Budget(study.spec, study.get_results(), limits, confirmation_count=2)
    queues = [np.full(step_count, gain) for gain in [0.0, *gains]]
    return budget.charge_steps(queues, step_count, step_count)[0]


@pytest.mark.parametrize("rung", [1, 2, 3])
def test_rung_with_much_higher_gains_gets_most_epochs(rung: int) -> None:
    rungs = plan_rungs([100.0 if other == rung else 1.0 for other in (1, 2, 3)])
    epochs = np.bincount(rungs, minlength=4) * ADDED_EPOCHS
    assert epochs[rung] > 0.8 * epochs[1:].sum()
    assert epochs[0] == TRIAL_COUNT
    assert 0 <= EPOCH_BUDGET - CONFIRMATION_EPOCHS - epochs.sum() < ADDED_EPOCHS[1]


def test_rung_with_a_lower_gain_per_epoch_is_still_sampled() -> None:
    assert np.bincount(plan_rungs([1.0, 1.0, 1.0]), minlength=4)[3] >= 2


@pytest.mark.parametrize("gains", [[1.0, 0.0, 0.0], [0.0, 0.0, 1.0], [1.0, 3.0, 9.0]])
def test_scarce_precision_covers_every_trial_and_the_confirmations(gains: list[float]) -> None:
    rungs = plan_rungs(gains, precision=420.0)
    assert np.count_nonzero(rungs == 0) == TRIAL_COUNT
    assert 380.0 < RUNG_PRECISIONS[rungs].sum() + 2 * 5.0 <= 420.0


def test_trials_start_throughout_the_study() -> None:
    rungs = plan_rungs([1.0, 1.0, 1.0])
    spent_shares = np.cumsum(ADDED_EPOCHS[rungs]) / ADDED_EPOCHS[rungs].sum()
    assert 0.4 < np.median(spent_shares[rungs == 0]) < 0.5
    assert rungs[-1] > 0


def test_large_study_gives_rungs_with_equal_gains_equal_epochs() -> None:
    epochs = (
        np.bincount(plan_rungs([1.0, 1.0, 1.0], trial_count=1000, concurrent_trials=100))
        * ADDED_EPOCHS
    )
    assert np.ptp(epochs[1:]) <= 2 * ADDED_EPOCHS[-1]


def test_large_study_ends_its_promotions_before_its_overlapping_trials() -> None:
    rungs = plan_rungs([1.0, 1.0, 1.0], trial_count=1000, concurrent_trials=100)
    assert 80 <= np.argmax(rungs[::-1] > 0) <= 120
