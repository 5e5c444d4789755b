"""The production leader and search, with slow sites that score lower than the others."""

import numpy as np

from blindtune.protocol.bitmaps import unpack_rows
from blindtune.schema.space import SearchSpace
from blindtune.schema.study import Outcome, StudySpec
from blindtune.simulation.campaign import SimulatedStudy
from blindtune.simulation.model import ModelCampaign
from blindtune.simulation.scenario import Scenario, SitesTable, StudiesTable
from tests.studies.support import SPACE


class SlowLowSites:
    """Nine sites score 0.9, and three that take three times as long score 0.6."""

    direction = "maximize"

    def compute_scores(self, site_index, params, epochs):
        return np.full(len(params["x"]), 0.9 if site_index < 9 else 0.6)

    def compute_epoch_costs(self, site_index, params):
        return np.full(len(params["x"]), 1.0 if site_index < 9 else 3.0)


class HangingBaseline(SlowLowSites):
    def compute_epoch_costs(self, site_index, params):
        return np.where(params["x"] == 0, 1000.0, 1.0)


class SlowGroup(SlowLowSites):
    def compute_epoch_costs(self, site_index, params):
        return np.full(len(params["x"]), 1.0 if site_index < 8 else 5.0)


def run_campaign(objective, trial_count=4, training_slots=0, **fields):
    spec = StudySpec(
        name="study", trainer="net", search_space=SPACE, trial_count=trial_count, **fields
    )
    study = SimulatedStudy(spec, objective, SearchSpace(SPACE), 0.0, range(12))
    table = StudiesTable(name="study", objective="unused", trial_count=4)
    scenario = Scenario(
        time_limit_seconds=2000,
        sites=SitesTable(count=12, training_slots=training_slots),
        studies=(table,),
    )
    return ModelCampaign(scenario, [study], tick_seconds=1.0).run_campaign()


def test_an_abandoned_confirmation_logs_its_late_sites():
    campaign = run_campaign(HangingBaseline(), seconds_per_epoch=1.0, baseline={"x": 0.0, "y": 0.0})
    (study,) = campaign.state.studies
    trial = np.flatnonzero(study.trials.codes[:, 0] == 0)[0]
    assert study.trials.outcomes[trial, -1] == Outcome.ABANDONED
    assert study.progress.late_sites[trial] == list(range(12))


def test_result_includes_the_slow_sites_that_partial_evaluations_lack():
    campaign = run_campaign(SlowLowSites(), seconds_per_epoch=3.0)
    result, columns = campaign.state.studies[0].recommendation, campaign.evaluations["study"]
    is_partial = ~unpack_rows(columns.cohorts, 12)[:, 9:].any(axis=1)
    assert is_partial[columns.rungs < 3].mean() > 0.5 and columns.means[is_partial].mean() > 0.86
    assert (result.confirmation_count, result.missing_site_indices) == (1, ())
    assert abs(result.estimate - 0.825) < 0.05


def test_slow_sites_that_a_rival_does_not_await_are_logged_as_busy():
    campaign = run_campaign(SlowGroup(), 20, 2, seconds_per_epoch=3.0)
    (study,) = campaign.state.studies
    trials = np.flatnonzero(study.trials.is_confirmation & ~study.trials.is_complete[:, -1])
    assert len(trials) and not any(study.progress.late_sites.values())
    assert all(study.progress.busy_sites[trial] == [8, 9, 10, 11] for trial in trials)
