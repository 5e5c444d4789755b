"""Whole workloads on modelled sites, judged by their cohorts and their use of the slots."""

from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from blindtune.protocol.records import EvaluationKind
from blindtune.simulation.model import ModelCampaign
from blindtune.simulation.scenario import load_scenario
from tests.scheduling.support import get_cohorts, run_campaign


def test_groups_train_in_proportion_to_their_speed():
    result = run_campaign([1] * 6 + [2] * 6, 4, 300, training_slots=1)
    counts = get_cohorts(result).sum(axis=0)
    assert counts[:6].mean() / counts[6:].mean() == pytest.approx(2, rel=0.25)
    assert result.useful_slot_share > 0.7


@pytest.mark.parametrize("cost_base", [1.0, 1.6])
def test_complete_evaluations_of_a_small_study_wait_for_slow_groups(cost_base):
    kinds = [EvaluationKind.COMPLETE]
    result = run_campaign([1] * 10 + [6] * 2, 4, 200, kinds=kinds, cost_base=cost_base)
    assert get_cohorts(result).all(axis=1).mean() > 0.95


def test_a_later_study_gets_its_share_of_the_offers_at_once():
    studies = [{"seconds_per_epoch": 20.0, "priority": 2}, {"arrival_seconds": 150}]
    result = run_campaign([1] * 6, 4, 450, studies=studies, training_slots=2)
    history = result.state.history
    counts = np.bincount(history.study_index[history.opened_time > result.start_time + 150])
    assert counts[0] == pytest.approx(counts[1], rel=0.25)


IDLE_TAIL = pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="Sites idle while the slowest one confirms"
)


@pytest.mark.parametrize(
    ("name", "seed_count", "min_share"),
    [("scarce_slots", 4, 0.57), pytest.param("scarce_slots_slow_tail", 1, 0.3, marks=IDLE_TAIL)],
)
def test_most_slot_time_of_a_whole_campaign_goes_into_released_scores(name, seed_count, min_share):
    """Only the target of 0.6 is expected to fail. See journal/bugs/rounds/slot-share-target.md."""
    shares = []
    for seed in range(1, 1 + seed_count):
        scenario = load_scenario(Path(__file__).parents[2] / "scenarios" / f"{name}.toml", seed)
        studies = tuple(replace(table, sampler="random") for table in scenario.studies)
        result = ModelCampaign(replace(scenario, studies=studies)).run_campaign()
        assert result.is_finished and result.abandoned_count == 0
        busy_share = result.busy_seconds.mean() / (2 * result.duration_seconds)
        assert result.useful_slot_share <= busy_share
        shares.append(result.useful_slot_share)
    mean_share = sum(shares) / seed_count
    assert mean_share >= min_share
    if mean_share < 0.6:
        pytest.fail(f"mean_share = {mean_share:.3f} is below the target of 0.6")
