"""Under load, a round's requests do not wait for the offers of their step."""

import itertools

import pytest

from blindtune.coordinator.leader.core import LeaderCore
from blindtune.coordinator.scheduling import scheduler
from blindtune.protocol import messages
from tests.deterministic.seeds import run_seed
from tests.scheduling.support import run_campaign

HEAVY_LOAD = {"studies": [{"seconds_per_epoch": 1.0, "concurrent_trials": 600}], "cost_base": 2.0}


def list_loaded_steps(monkeypatch):
    """Return whether each step has a plan, a commit and offers."""
    steps, run_step = [], LeaderCore.run_step

    def record_step(core, now):
        is_loaded, effects = len(core.state.evaluations) > 300, run_step(core, now)
        sent = [message for _, message in effects.messages]
        has_offers = any(isinstance(item, messages.Update) and item.assignments for item in sent)
        types = set(map(type, sent))
        if is_loaded and len(core.state.evaluations) > 100:
            steps.append((messages.Plan in types, messages.Commit in types, has_offers))
        return effects

    monkeypatch.setattr(scheduler, "_MIN_DEFERRAL_EVALUATION_COUNT", 100)
    monkeypatch.setattr(LeaderCore, "run_step", record_step)
    run_campaign([1] * 160, 80, 10, **HEAVY_LOAD)
    return steps


def test_offers_follow_each_plan_in_a_step_of_their_own(monkeypatch):
    steps = list_loaded_steps(monkeypatch)
    assert not any(has_plan and has_offers for has_plan, _, has_offers in steps)
    followers = [second[2] for first, second in itertools.pairwise(steps) if first[0]]
    assert sum(followers) > max(len(followers) / 2, 5)


@pytest.mark.parametrize("seed", range(2, 8))
def test_deferred_offers_break_no_promise(monkeypatch, seed):
    monkeypatch.setattr(scheduler, "_MIN_DEFERRAL_EVALUATION_COUNT", 0)
    assert run_seed(seed).failures == []
