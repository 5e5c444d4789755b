"""What an outage that splits every group leaves behind, with the production leader and search."""

import numpy as np
import pytest
from msgspec.structs import replace

from blindtune.simulation.model import ModelCampaign
from blindtune.simulation.scenario import Scenario, SitesTable, StudiesTable
from blindtune.simulation.scenario_faults import DisconnectSites

STUDY = StudiesTable(
    name="study",
    objective="blindtune.simulation.objectives:SmoothBowl",
    trial_count=200,
    concurrent_trials=50,
    sampler="random",
)
SCENARIO = Scenario(sites=SitesTable(count=24, dropout_probability=0.0), studies=(STUDY,))


@pytest.mark.parametrize(("duration_seconds", "outlasts_deadline"), [(100, False), (600, True)])
def test_an_outage_during_the_confirmations_costs_neither_the_result_nor_the_budget(
    duration_seconds, outlasts_deadline
):
    healthy = ModelCampaign(SCENARIO).run_campaign()
    (columns,) = healthy.evaluations.values()
    seconds = columns.opened_times[columns.is_confirmation].max() - healthy.start_time
    faults = tuple(
        DisconnectSites(
            at_seconds=seconds + 1, duration_seconds=duration_seconds, sites=(first, first + 1)
        )
        for first, *_ in healthy.state.roster.datasets[0].list_groups()
    )
    result = ModelCampaign(replace(SCENARIO, faults=faults)).run_campaign()
    (columns,) = result.evaluations.values()
    assert (np.nanmax(columns.noise_sds[columns.is_confirmation]) > 0.1) == outlasts_deadline
    final = result.state.studies[0].recommendation
    assert (result.abandoned_count, final.missing_site_indices) == (0, ())
    assert final.upper_bound - final.lower_bound < 0.05
    assert result.state.exposure.spent["default"].max() < 5
