"""In a discrete space, a warm start pays again only for its source's best configurations."""

import pytest

from blindtune.search.warm_start import REPEATABLE_COUNT
from tests.studies.support import ScriptedCampaign

SPACE = {name: {"type": "int", "low": 0, "high": 6} for name in "xy"}
GRID_SIZE = 49


def run_studies(sampler, trial_count):
    """Return the configurations of a source of 20 trials, and of its successor."""
    campaign, configurations = ScriptedCampaign(), []
    for name, count, source in (("a", 20, None), ("b", trial_count, "a")):
        fields = {"trial_count": count, "sampler": sampler, "warm_start": source}
        study = campaign.create_study(name, search_space=SPACE, **fields)
        campaign.run_to_end()
        configurations.append({*map(tuple, study.trials.codes.tolist())})
    return configurations


@pytest.mark.parametrize("sampler", ["gaussian_process", "random"])
def test_a_warm_start_repeats_only_its_source_s_best_configurations(sampler):
    source, successor = run_studies(sampler, 20)
    assert len(successor) == 20 and len(source & successor) <= REPEATABLE_COUNT


@pytest.mark.parametrize("sampler", ["gaussian_process", "random"])
def test_a_warm_start_can_still_try_the_whole_space(sampler):
    assert len(run_studies(sampler, GRID_SIZE)[1]) == GRID_SIZE
