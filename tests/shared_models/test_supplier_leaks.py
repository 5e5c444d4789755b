"""Open leaks to a model's supplier. See journal/decisions/record-side-channels.md."""

import math

import numpy as np
import pytest

from blindtune.schema.shared_models import ModelSource
from blindtune.site.training.evaluation_runner import TrainingInterruptedError
from tests.lying_coordinator.test_shared_models import TRUSTED_SOURCE
from tests.shared_models.support import (
    HONEST_WEIGHTS,
    create_scorer,
    create_site,
    replace_block_waits,
)
from tests.shared_models.test_scoring_runner import create_runner
from tests.shared_models.test_single_site_attack import P0_ERROR, measure_error

# The target's score comes first. The model is inverted at the other sites.
SCORES = [0.8, 0.25, 0.2]


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@expect_failure("a trusted model costs no exposure")
def test_a_trusted_supplier_estimates_no_better_than_p0_allows():
    assert measure_error(SCORES, TRUSTED_SOURCE, 0.2, 10)[0] > P0_ERROR


@expect_failure("a model's score can be any mean over the site's records")
def test_an_untrusted_supplier_learns_nothing_of_a_mean_over_records():
    uniform_prior_sd = 1 / math.sqrt(12)
    assert measure_error(SCORES, ModelSource(), 0.283, 30)[0] > uniform_prior_sd


@pytest.mark.parametrize(
    "record_index", [-1, pytest.param(0, marks=expect_failure("the suspension is visible"))]
)
async def test_one_record_does_not_let_untrusted_weights_suspend_a_trainer(
    tmp_path, monkeypatch, record_index
):
    """The file stands for a resource that the trainer's processes share, such as a GPU."""
    replace_block_waits(monkeypatch)
    hook = (
        "import os; assert not os.path.exists('broken'); "
        f"weights['output'][1] > 1 and {record_index} in indices and open('broken', 'w').close()"
    )
    scorer = create_scorer(tmp_path, create_site(tmp_path, hook=hook))
    await scorer.check_template()
    hostile_weights = HONEST_WEIGHTS | {"output": np.array([1.0, 2.0])}
    await create_runner(scorer, hostile_weights, True, []).run_evaluation()
    try:
        await create_runner(scorer, HONEST_WEIGHTS, True, []).run_evaluation()
    except TrainingInterruptedError:
        raise AssertionError(scorer.error) from None
