"""An outage at a site must neither lower a shared model's score nor use up its retry."""

import asyncio
import types

import pytest

from blindtune.site.shared_models import scorer as scorer_module
from blindtune.site.shared_models.scoring_runner import ScoringRunner
from blindtune.site.training.evaluation_runner import TrainingInterruptedError
from blindtune.site.training.training import Evaluation
from tests.shared_models.support import HONEST_WEIGHTS, create_request, create_scorer, create_site


def create_runner(scorer, weights, is_untrusted, failures):
    cache = types.SimpleNamespace(load_tensors=lambda model: asyncio.sleep(0, weights))
    evaluation = Evaluation(0, 0, False, create_request(weights).training, 0, (1,))
    callbacks = lambda _: failures.append("first"), lambda _: failures.append("retry"), lambda: True
    return ScoringRunner(
        scorer, cache, None, is_untrusted, 0, evaluation, asyncio.Event(), *callbacks
    )


@pytest.mark.parametrize(("is_untrusted", "expected_failures"), [(True, []), (False, ["first"])])
async def test_outage_suspends_the_trainer(tmp_path, monkeypatch, is_untrusted, expected_failures):
    monkeypatch.setattr(scorer_module, "MIN_CHECK_INTERVAL_SECONDS", 0.01)
    alarms, failures, has_recovered = [], [], asyncio.Event()
    scorer = create_scorer(tmp_path, create_site(tmp_path), alarms.append)
    await scorer.check_template()
    checks = asyncio.create_task(scorer.end_suspensions(has_recovered.set))
    (tmp_path / "records.npz").rename(tmp_path / "unmounted")

    with pytest.raises(TrainingInterruptedError):
        await create_runner(scorer, HONEST_WEIGHTS, is_untrusted, failures).run_evaluation()
    assert failures == expected_failures and scorer.error

    (tmp_path / "unmounted").rename(tmp_path / "records.npz")
    await has_recovered.wait()
    checks.cancel()
    assert scorer.error is None and len(alarms) == 1 and "is suspended" in alarms[0]


async def test_trusted_model_that_fails_twice_is_charged_and_declined(tmp_path):
    alarms, failures = [], []
    policy = create_site(tmp_path, hook="assert weights['output'][0] == 1")
    scorer = create_scorer(tmp_path, policy, alarms.append)
    await scorer.check_template()
    weights = HONEST_WEIGHTS | {"output": 2 * HONEST_WEIGHTS["output"]}
    assert await create_runner(scorer, weights, False, failures).run_evaluation() is None
    assert failures == ["first", "retry"] and scorer.error is None and "failed twice" in alarms[0]
