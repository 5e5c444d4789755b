"""The Pareto front agrees with the releases, and with the recommendation."""

import numpy as np
import pytest

from blindtune.protocol.trial_table import get_rungs
from tests.studies.test_goals import FIELDS, LatencyCampaign

SPACE = {"x": {"type": "float", "low": 0, "high": 1}}


def run_study(compute_scores, seed, select_failing=None):
    campaign = LatencyCampaign(seed)
    campaign.compute_scores = lambda codes: compute_scores(codes[:, 0])
    fields = {"search_space": SPACE, "trial_count": 10, "rung_epochs": (1, 3), "seed": seed}
    xs = np.random.default_rng(seed).permutation(np.arange(1, 11) / 10)
    fields["enqueued"] = tuple({"x": x} for x in xs.tolist())
    study = campaign.create_study(second_objective="minimize latency_ms", **FIELDS | fields)
    campaign.run_to_end(select_failing)
    return campaign.get_result(study)


@pytest.mark.parametrize("seed", range(8, 12))
def test_the_smallest_model_keeps_its_measured_deficit(seed):
    def compute_scores(x):
        return np.where(x < 0.15, 0.6, 0.9)

    for point in run_study(compute_scores, seed).pareto_front.trials:
        assert point.score.lower_bound <= compute_scores(np.array(point.params["x"])) + 0.03


@pytest.mark.parametrize("seed", range(3))
def test_settings_that_failed_are_not_listed(seed):
    failed_xs = set()

    def select_failing(trials):
        is_failing = (trials.codes[:, 0] > 0.75) & (get_rungs(trials.evaluation_ids) == 1)
        failed_xs.update(trials.codes[is_failing, 0].round(1).tolist())
        return is_failing

    best = run_study(lambda x: 0.4 + 0.5 * x, seed, select_failing)
    listed_xs = {round(point.params["x"], 1) for point in best.pareto_front.trials}
    assert failed_xs and listed_xs and not failed_xs & listed_xs


def test_a_tie_goes_to_the_second_objective_and_the_front_has_the_result():
    results = [run_study(lambda x: np.minimum(0.9, 0.3 + 3 * x), seed) for seed in range(10)]
    assert np.mean([best.params["x"] for best in results]) < 0.35
    for best in results:
        assert best.params in [point.params for point in best.pareto_front.trials]
