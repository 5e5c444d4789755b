"""While the demand bound admits few offers, an earlier large batch starves no study."""

import numpy as np

from blindtune.coordinator.scheduling.window import Window
from tests.scheduling.support import build_campaign

STUDY_COUNT = IDLE_STEP_COUNT = 20


def count_offers(monkeypatch, limits, priorities):
    """Return the offers by step and study, for steps with `limits` once all studies have advice."""
    studies = [{"concurrent_trials": 2000, "priority": priority} for priority in priorities]
    campaign = build_campaign([1] * 4, 4, 600, studies=studies)
    remaining_limits, totals = [0] * IDLE_STEP_COUNT + limits, []

    def count_free_offers(window, now):
        indices = window._context.state.evaluations.study_indices
        totals.append(np.bincount(indices, minlength=len(studies)))
        return remaining_limits.pop(0) if remaining_limits else 0

    monkeypatch.setattr(Window, "count_free_offers", count_free_offers)
    monkeypatch.setattr(Window, "count_paced", lambda *_: 4000)
    campaign.run_campaign(lambda _: len(totals) > len(limits) + IDLE_STEP_COUNT)
    return np.diff(totals, axis=0)[IDLE_STEP_COUNT:][: len(limits)]


def test_every_study_shares_the_few_offers_after_a_large_batch(monkeypatch):
    limits = [1010, 0, 2 * STUDY_COUNT + 10, 0, 2 * STUDY_COUNT + 10]

    counts = count_offers(monkeypatch, limits, [1.0] * STUDY_COUNT)

    assert counts.sum(axis=1).tolist() == limits
    assert counts[2].min() > 0
    assert counts[4].min() > 0


def test_few_offers_follow_the_priorities(monkeypatch):
    counts = count_offers(monkeypatch, [1, 0] * 40, [4.0, 1.0])

    high_count, low_count = counts.sum(axis=0)
    assert low_count >= 5
    assert abs(high_count - 4 * low_count) <= 4
