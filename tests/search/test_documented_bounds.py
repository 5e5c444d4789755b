"""The documented bounds on a study's epochs, and the documented ways to halve its noise."""

import numpy as np
import pytest

from blindtune.privacy.planner import compute_evaluation_counts, plan_study
from blindtune.simulation.objectives import SmoothBowl
from tests.privacy.test_planner import GROUP_INDICES, create_budget, create_spec
from tests.search.driver import DrivenStudy, build_spec


@pytest.mark.parametrize("trial_count", [300, 25])
def test_only_confirmations_exceed_the_epochs_of_successive_halving(trial_count):
    objective = SmoothBowl(4, 0)
    spec = build_spec(objective, trial_count=trial_count, sampler="random")

    study = DrivenStudy(objective, spec).run_study()

    epochs = compute_evaluation_counts(spec) * np.diff(spec.rung_epochs, prepend=0)
    confirmation_epochs = 27 * study.get_results().is_confirmation.sum()
    assert study.epochs <= epochs[:-1].sum() + max(epochs[-1], confirmation_epochs)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/results/epochs-exceed-halving.md"
)
def test_a_study_uses_at_most_the_epochs_of_successive_halving():
    objective = SmoothBowl(4, 0)
    spec = build_spec(objective, trial_count=25, sampler="random")

    study = DrivenStudy(objective, spec).run_study()

    assert study.epochs <= compute_evaluation_counts(spec) @ np.diff(spec.rung_epochs, prepend=0)


def plan_noise(epsilon=3.0, records=2000, trial_count=100, budget_fraction=0.025):
    spec = create_spec(trial_count=trial_count, budget_fraction=budget_fraction)
    budgets = [create_budget(epsilon, records, floor=0)] * len(GROUP_INDICES)
    return np.array(plan_study(spec, budgets, GROUP_INDICES, 160).total_noise)


@pytest.mark.parametrize(
    "change",
    [
        {"budget_fraction": 0.1},
        {"records": 4000},
        {"epsilon": 6.6},
        pytest.param(
            {"trial_count": 25},
            marks=pytest.mark.xfail(
                strict=True,
                raises=AssertionError,
                reason="journal/bugs/budgets/quarter-trials-noise.md",
            ),
        ),
    ],
)
def test_a_documented_change_halves_the_noise(change):
    assert plan_noise(**change) / plan_noise() == pytest.approx(0.5, abs=0.02)


@pytest.mark.parametrize(("trial_count", "ratio"), [(1000, 0.5), (100, 0.58)])
def test_a_quarter_of_the_trials_has_the_documented_noise(trial_count, ratio):
    ratios = plan_noise(trial_count=trial_count // 4) / plan_noise(trial_count=trial_count)
    assert ratios == pytest.approx(ratio, abs=0.05)
