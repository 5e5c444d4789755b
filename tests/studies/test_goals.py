"""Studies with constraints or two objectives, on the production state, drivers and search."""

import numpy as np
import pytest
from msgspec.structs import replace

from blindtune.coordinator.api.results import capture_recommendations
from blindtune.coordinator.leader.commands import ConfirmStudy, ExtendStudy
from blindtune.crypto.fixed_point import SCALE
from blindtune.protocol import messages, records
from blindtune.protocol.bitmaps import encode_bitmap
from blindtune.protocol.trial_table import get_rungs
from blindtune.schema.study import ProvisionalReason, ResultStatus
from blindtune.search.goals.pareto import compute_improvements, find_front, thin_front
from tests.studies.support import ScriptedCampaign

FIELDS = {"measurements": {"latency_ms": (0, 200)}, "trial_count": 40, "total_noise": 0.02}
SEED_COUNT = 20


class LatencyCampaign(ScriptedCampaign):
    """The score peaks at x = 0.8 and y = 0.5, and the latency is 100 x. Releases have noise."""

    confirmation_delay_ms = rung_delay_ms = seed_sd = 0

    def __init__(self, seed=0):
        super().__init__()
        self._rng = np.random.default_rng(seed)
        self._seed_effects = np.random.default_rng([seed, 1]).normal(size=1000)

    def compute_delays(self, codes, rungs):
        return 0

    def compute_scores(self, codes):
        return 0.9 - 0.5 * (codes[:, 0] - 0.8) ** 2 - 0.3 * (codes[:, 1] - 0.5) ** 2

    def release_evaluations(self):
        trials, (dataset,) = self.state.evaluations, self.state.roster.datasets
        if not len(ids := trials.evaluation_ids.copy()):
            return
        latencies = 100 * trials.codes[:, 0] + self.confirmation_delay_ms * trials.is_confirmation
        latencies *= 1 + self.seed_sd * self._seed_effects[trials.trial_number]
        latencies += self.compute_delays(trials.codes, get_rungs(ids))
        latencies += self.rung_delay_ms * get_rungs(ids)
        values = np.r_[self.compute_scores(trials.codes), latencies / 200]
        totals = self._rng.normal(values * dataset.active_count, FIELDS["total_noise"]) * SCALE
        totals, round_id = totals.astype(np.int64).view(np.uint64), self.state.highest_round_id + 1
        sites, groups = map(encode_bitmap, (dataset.active_mask, dataset.group_sizes > 0))
        plan = messages.Plan(round_id, sites, True, 0, ids, groups * len(ids))
        counts = np.ones(len(ids), np.uint8)
        self.log_event(records.RoundOpened(round_id))
        self.log_event(
            records.RoundPlanned(
                replace(plan, version=messages.PLAN_VERSION, extra_value_counts=counts)
            )
        )
        self.log_event(records.RoundCommitted(round_id, sites, b"", totals, b"", []))
        self.log_event(
            records.RoundReleased(round_id, ids, totals, self.state.get_release_outcomes(ids))
        )

    def run_study(self, **fields):
        study = self.create_study(**FIELDS | fields)
        self.run_steps(8)
        self.replace_leader()
        self.run_to_end()
        return study

    def get_result(self, study):
        return capture_recommendations(study, self.state.roster, study.progress.recommendations)()[
            -1
        ]


@pytest.mark.parametrize(("sampler", "lowest_x"), [("gaussian_process", 0.35), ("random", 0.2)])
def test_the_result_lies_just_inside_the_constraint(sampler, lowest_x):
    campaign = LatencyCampaign()
    study = campaign.run_study(
        constraints=["latency_ms <= 40"], sampler=sampler, baseline={"x": 0.8, "y": 0.5}
    )
    best = campaign.get_result(study)
    assert best.status == ResultStatus.CONFIRMED and best.feasibility >= 0.9
    assert lowest_x < best.params["x"] <= 0.4 and best.gain_verdict == "worse"
    assert best.metrics["latency_ms"].estimate == pytest.approx(100 * best.params["x"], abs=1.5)
    assert best.baseline_metrics["latency_ms"].estimate == pytest.approx(80, abs=2)
    assert best.pareto_front is None


def test_the_search_concentrates_on_feasible_settings():
    study = LatencyCampaign().run_study(constraints=["latency_ms <= 20"], trial_count=60)
    assert np.median(study.trials.codes[30:, 0]) < 0.22
    assert np.median(study.trials.codes[~np.isnan(study.trials.means[:, -1]), 0]) < 0.22


def test_confirmations_that_violate_the_constraint_overrule_the_search():
    campaign = LatencyCampaign()
    campaign.confirmation_delay_ms = 12
    best = campaign.get_result(campaign.run_study(constraints=["latency_ms <= 40"]))
    assert best.status == ResultStatus.PROVISIONAL or best.params["x"] <= 0.28


def test_a_study_says_that_no_trial_meets_its_constraint():
    campaign = LatencyCampaign()
    study = campaign.run_study(constraints=["latency_ms >= 150"])
    best = campaign.get_result(study)
    assert best.reasons == (ProvisionalReason.CONSTRAINTS_NOT_MET,) and best.feasibility < 0.01
    assert best.params["x"] > 0.9 and "weaker constraints" in campaign.get_notice(study)


def test_a_feasible_baseline_wins_if_no_trial_is_feasible():
    campaign, enqueued = LatencyCampaign(), ({"x": 0.7, "y": 0.5}, {"x": 0.8, "y": 0.5})
    fields = {"trial_count": 2, "enqueued": enqueued, "baseline": {"x": 0.1, "y": 0.5}}
    best = campaign.get_result(campaign.run_study(constraints=["latency_ms <= 40"], **fields))
    assert best.is_baseline and best.feasibility > 0.99


def test_repeats_and_an_extension_keep_the_constraint():
    campaign = LatencyCampaign(1)
    study = campaign.run_study(constraints=["latency_ms <= 40"], trial_count=20)
    for command in (ConfirmStudy("study", 3), ExtendStudy("study", 30)):
        campaign.execute_command(command)
        campaign.run_to_end()
        best = campaign.get_result(study)
        assert best.status == ResultStatus.CONFIRMED and best.confirmation_count >= 4
        assert 0.25 < best.params["x"] <= 0.4


def test_two_objectives_give_a_front_that_spans_their_conflict():
    campaign = LatencyCampaign()
    study = campaign.run_study(second_objective="minimize latency_ms", trial_count=60)
    front = campaign.get_result(study).pareto_front
    codes = np.array([[trial.params["x"], trial.params["y"]] for trial in front.trials])
    scores = [trial.score.estimate for trial in front.trials]
    latencies = [trial.second_objective.estimate for trial in front.trials]
    assert (front.metric, front.direction) == ("latency_ms", "minimize") and len(codes) >= 10
    assert scores == sorted(scores, reverse=True) and latencies == sorted(latencies, reverse=True)
    assert codes[0, 0] > 0.7 and codes[-1, 0] < 0.15 and np.median(abs(codes[:, 1] - 0.5)) < 0.1
    assert scores == pytest.approx(campaign.compute_scores(codes), abs=0.02)


def test_the_expected_hypervolume_improvement_matches_sampling():
    def compute_hypervolume(points):
        front = points.clip(0)[find_front(points.clip(0))]
        return front[:, 0] @ np.diff(front[:, 1], prepend=0)

    rng = np.random.default_rng(0)
    front = np.array([[0.9, -0.1], [0.8, 0.2], [0.5, 0.6], [0.1, 0.7]])
    means, sds = np.array([[0.6, 0.4]]), np.array([[0.2, 0.3]])
    samples = rng.normal(means, sds, (10_000, 2))
    expected = np.mean([compute_hypervolume(np.vstack([front, row])) for row in samples])
    improvement = compute_improvements(means, sds, front, np.zeros(2))
    assert improvement == pytest.approx(expected - compute_hypervolume(front), rel=0.05)
    assert thin_front(front, 3).tolist() == [0, 2, 3]


def test_a_measurement_that_grows_with_the_epochs_is_judged_at_the_last_rung():
    campaign = LatencyCampaign()
    campaign.rung_delay_ms = 10
    best = campaign.get_result(campaign.run_study(constraints=["latency_ms <= 60"], trial_count=80))
    assert best.status == ResultStatus.CONFIRMED and 0.3 < best.params["x"] <= 0.4


@pytest.mark.parametrize("sampler", ["gaussian_process", "random"])
def test_a_metric_that_varies_with_the_seed_is_rarely_confirmed_beyond_its_bound(sampler):
    feasible_counts, covered_count = [0, 0], 0
    for seed in range(SEED_COUNT):
        campaign = LatencyCampaign(seed)
        campaign.seed_sd = 0.12
        fields = {"trial_count": 16, "sampler": sampler, "seed": seed}
        best = campaign.get_result(campaign.run_study(constraints=["latency_ms <= 50"], **fields))
        latency, interval = 100 * best.params["x"], best.metrics["latency_ms"]
        feasible_counts[latency <= 50] += best.status == ResultStatus.CONFIRMED
        covered_count += interval.lower_bound <= latency <= interval.upper_bound
    assert feasible_counts[0] <= 0.1 * sum(feasible_counts) and covered_count >= 0.7 * SEED_COUNT


@pytest.mark.parametrize("seed", range(3))
def test_confirmations_that_contradict_the_search_cast_doubt_on_their_neighbors(seed):
    campaign = LatencyCampaign(seed)
    campaign.compute_delays = lambda codes, rungs: (
        20 - 100 * codes[:, 0] + 60 * (codes[:, 0] > 0.5) * (rungs == 2)
    )
    study = campaign.run_study(constraints=["latency_ms <= 50"], trial_count=16, seed=seed)
    best = campaign.get_result(study)
    assert best.params["x"] <= 0.5 or best.feasibility < 0.9
