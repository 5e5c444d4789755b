"""Extreme scores, ranges, weights and noise, through whole rounds."""

import numpy as np
import pytest

from blindtune.crypto.fixed_point import SCALE
from blindtune.privacy.planner import SiteBudget
from blindtune.protocol import messages, records
from blindtune.schema.study import MAX_TOTAL_NOISE
from tests.virtual.support import build_cluster, list_events, run_without_failures, silence_sites

NEGLIGIBLE_NOISE = {"total_noise": 1e-7}
UNLIMITED_BUDGETS = (SiteBudget(1e12, 2000, 0.0),) * 4


def set_constant_scores(cluster, scores):
    for site in cluster.sites:
        site.compute_scores = lambda index, batch: np.full(len(batch.epochs), scores[index])


@pytest.mark.parametrize(
    ("direction", "scores", "expected_mean"),
    [
        ("maximize", [-5.0, -5.0, -5.0, -5.0], -5.0),
        ("maximize", [20.0, 20.0, 20.0, 20.0], 20.0),
        ("maximize", [-4.25, -0.5, 0.0, 19.75], 3.75),
        ("maximize", [-1e300, 1e300, 1.0, 4.0], 5.0),
        ("maximize", [np.nan, np.inf, -np.inf, 19.0], 1.0),
        ("minimize", [np.nan, np.inf, -np.inf, 0.0], 15.0),
    ],
)
def test_means_are_exact_within_rounding(direction, scores, expected_mean):
    study = NEGLIGIBLE_NOISE | {"score_range": (-5.0, 20.0), "direction": direction}
    cluster = build_cluster(study, budgets=UNLIMITED_BUDGETS)
    set_constant_scores(cluster, scores)
    means = run_without_failures(cluster).state.studies[0].trials["means"][:6, 0]
    assert means == pytest.approx([expected_mean] * 6, abs=25 * 20 / SCALE)


@pytest.mark.parametrize("is_split", [False, True])
def test_the_largest_score_noise_and_weight_do_not_overflow(is_split):
    study = {"total_noise": MAX_TOTAL_NOISE, "score_range": (-1e12, 1e12), "record_cap": 2000}
    cluster = build_cluster(study, colluder_count=1, group_size=2)
    set_constant_scores(cluster, [1e12] * 4)
    silence_sites(cluster, {0} if is_split else set(), messages.Hello)
    verdict = run_without_failures(cluster)
    assert verdict.counts["fallback_total" if is_split else "grouped_total"] > 0
    events = list_events(cluster, records.RoundReleased)
    totals = np.concatenate([event.totals for event in events]).astype(np.int64)
    assert totals.min() < -(2**32) < 2**32 < totals.max()


def test_a_diverged_run_changes_only_its_own_trial():
    def run_study(score):
        study = NEGLIGIBLE_NOISE | {"concurrent_trials": 6}
        cluster = build_cluster(study, budgets=UNLIMITED_BUDGETS)
        compute_scores = cluster.sites[0].compute_scores
        cluster.sites[0].compute_scores = lambda index, batch: np.where(
            batch.trial_ids % 2**32 == 2, score, compute_scores(index, batch)
        )
        run_without_failures(cluster)
        return cluster.log.payloads

    assert run_study(np.nan) == run_study(0.0) != run_study(1.0)
