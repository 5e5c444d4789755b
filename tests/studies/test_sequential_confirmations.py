"""A rival that idle slots let every site train needs no second confirmation when it wins."""

import numpy as np
import pytest

from blindtune.schema.space import SearchSpace
from blindtune.schema.study import ProvisionalReason, StudySpec
from blindtune.search.final_stage import stage
from blindtune.simulation.campaign import SimulatedStudy
from blindtune.simulation.model import ModelCampaign
from blindtune.simulation.scenario import Scenario, SiteOverride, SitesTable, StudiesTable
from tests.search.test_result_rule import LAST_GROUP, build_results, compute_advice, report_sites
from tests.studies.support import SPACE

SITE_COUNT, TRIAL_COUNT = 12, 20


class SlowLastSite:
    """Only the last rung shows which `x` is better."""

    direction = "maximize"

    def __init__(self, slow_cost):
        self._slow_cost = slow_cost

    def compute_scores(self, site_index, params, epochs):
        return 0.7 + 0.04 * np.sin(1000 * params["x"]) * (epochs == 27)

    def compute_epoch_costs(self, site_index, params):
        return np.full(len(params["x"]), self._slow_cost if site_index == SITE_COUNT - 1 else 1.0)


def run_study(slow_cost, common_seed=False, **site_fields):
    fields = {"trial_count": TRIAL_COUNT, "seconds_per_epoch": 3.0, "common_seed": common_seed}
    spec = StudySpec(name="study", trainer="net", search_space=SPACE, **fields)
    scenario = Scenario(
        time_limit_seconds=5000,
        sites=SitesTable(count=SITE_COUNT, dropout_probability=0, **site_fields),
        studies=(StudiesTable(name="study", objective="unused", trial_count=TRIAL_COUNT),),
    )
    study = SimulatedStudy(spec, SlowLastSite(slow_cost), SearchSpace(SPACE), 0, range(SITE_COUNT))
    return ModelCampaign(scenario, [study], tick_seconds=1.0).run_campaign().state.studies[0]


def limit_slots(site_index, slot_count):
    return SiteOverride(sites=(site_index, site_index + 1), training_slots=slot_count)


def list_partial_confirmations(study):
    return np.flatnonzero(study.trials.is_confirmation & ~study.trials.is_complete[:, -1]).tolist()


def test_the_repeats_of_a_common_seed_train_at_the_slow_site_if_every_site_has_idle_slots():
    study = run_study(4.0, common_seed=True, training_slots=64)
    trials = np.flatnonzero(study.trials.is_confirmation)[:3].tolist()
    assert np.array_equal(*study.trials.codes[trials[::2]])
    assert not any(study.progress.unfinished_sites[trial] for trial in trials)


def test_a_rival_trains_at_the_slow_site_if_every_site_has_idle_slots():
    study = run_study(4.0, training_slots=64)
    winner, rival = np.flatnonzero(study.trials.is_confirmation)[:2].tolist()
    assert study.progress.unfinished_sites[winner] == study.progress.unfinished_sites[rival] == []


def test_a_rival_does_not_queue_at_a_slow_site_with_one_slot():
    study = run_study(4.0, training_slots=64, overrides=(limit_slots(SITE_COUNT - 1, 1),))
    assert SITE_COUNT - 1 in study.progress.busy_sites[list_partial_confirmations(study)[0]]


def test_a_confirmation_at_k_sites_that_awaits_its_deadline_logs_the_late_site(monkeypatch):
    """Without a limit on the slots, the scheduler gives it every site."""
    monkeypatch.setattr(stage, "MAX_IDLE_COUNT", 0)
    study = run_study(50.0, common_seed=True)
    trials = list_partial_confirmations(study)
    assert trials and all(study.progress.late_sites[trial] == [SITE_COUNT - 1] for trial in trials)


@pytest.mark.parametrize("site_count", [12, 240])
def test_a_rival_that_a_site_finishes_too_late_wins_without_a_repeat(site_count):
    confirmations = [(1, 0.7, LAST_GROUP), (9, 0.8, LAST_GROUP)]
    results = build_results({1: 0.7, 9: 0.7}, confirmations, site_count=site_count)
    results.is_complete[3] = False
    for trial in (2, 3):
        report_sites(results, trial, late=LAST_GROUP)
    advice = compute_advice(results, trial_count=2)
    assert advice.recommendation.trial == 3 and not len(advice.steps)
    assert advice.recommendation.reasons == (ProvisionalReason.LATE_SITES,)
