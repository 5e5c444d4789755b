"""An extension can follow a study's end while its driver still has the steps advised before it."""

import pytest

from tests.deterministic.seeds import run_seed


@pytest.mark.parametrize("seed", [10097000266, 10097002667, 10097002876])
def test_no_trial_is_promoted_that_the_end_has_pruned(seed):
    assert run_seed(seed).failures == []
