"""What it costs that a roster can end the earlier trials. docs/known-issues.md lists it."""

import pytest

from tests.deterministic.seeds import run_seed


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K sites could miss a release (P1)")
def test_a_roster_that_ends_the_earlier_trials_abandons_nothing():
    assert not run_seed(802).failures
