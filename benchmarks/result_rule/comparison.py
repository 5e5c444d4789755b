"""Compares two models with `evaluate`, at the sites and under the outages of a mixture."""

import hashlib
from typing import NamedTuple

import numpy as np

from benchmarks.result_rule.campaign import NAME, MixtureCampaign
from benchmarks.result_rule.mixture import LAST_EPOCHS, Mixture
from blindtune.coordinator.api.model_views import build_comparison
from blindtune.privacy.planner import SiteBudget
from blindtune.protocol import messages
from blindtune.protocol.trainer_limits import TrainerLimits
from blindtune.schema.arrays import BoolArray, FloatArray, IntArray
from blindtune.schema.shared_models import ModelReference, ModelSource, SharedModelLimits
from blindtune.schema.study import StudySpec

MODELS = {label: ModelReference(hashlib.sha256(label.encode()).hexdigest(), 1) for label in "ab"}
DIGESTS = tuple(model.digest for model in MODELS.values())
METRIC, TOTAL_NOISE = "accuracy", 0.05
# A verdict is wrong if the other model is better by this much.
WRONG_DIFFERENCE = 0.01


class Verdict(NamedTuple):
    is_conclusive: bool = False
    is_wrong: bool = False
    is_covered: bool | None = None


class ComparisonCampaign(MixtureCampaign):
    """Both models are scored in one round, so their releases have the same sites."""

    def build_profile(self) -> messages.SiteProfile:
        shared = SharedModelLimits(trusted_digests=DIGESTS)
        limits = TrainerLimits({}, (METRIC,), (0, 1), 1, version="0" * 16, shared_models=shared)
        dataset = messages.DatasetProfile(
            SiteBudget(0.185, 2000, 0.2, 300, 1700),
            trainers={"trainer": (METRIC,)},
            trainer_limits={"trainer": limits},
        )
        return messages.SiteProfile(None, 0, {"default": dataset})

    def build_spec(self) -> StudySpec:
        return StudySpec(
            name=NAME,
            trainer="trainer",
            metric=METRIC,
            search_space={},
            shared_models=ModelSource(digests=DIGESTS),
            compared_models=MODELS,
            total_noise=TOTAL_NOISE,
            allow_high_noise=True,
        )

    def run_training(
        self, trial: int, epochs: int, key: int, is_confirmation: bool
    ) -> tuple[FloatArray, IntArray, BoolArray]:
        mixture, points = self.mixture, self.mixture.compared_points
        _, statuses, is_present = mixture.run_training(points[0], LAST_EPOCHS, key // 2, True)
        point = points[self.study.trials.enqueued_index[trial]]
        return mixture.compute_site_scores(point, LAST_EPOCHS), statuses, is_present

    def inject_events(self) -> None:
        """A comparison accepts none of the commands."""


def judge_comparison(seed: int) -> Verdict:
    mixture = Mixture(seed)
    mixture.properties.discard("constraint")
    (campaign := ComparisonCampaign(mixture)).run_to_end()
    roster = campaign.state.roster
    if (interval := build_comparison(campaign.study, roster).difference) is None:
        return Verdict()
    first, second = (
        mixture.compute_site_scores(point, LAST_EPOCHS)[: roster.site_count].mean()
        for point in mixture.compared_points
    )
    is_conclusive = not interval.lower_bound <= 0 <= interval.upper_bound
    is_reversed = (first - second) * np.sign(interval.estimate) < -WRONG_DIFFERENCE
    is_covered = interval.lower_bound <= first - second <= interval.upper_bound
    return Verdict(is_conclusive, bool(is_conclusive and is_reversed), bool(is_covered))
