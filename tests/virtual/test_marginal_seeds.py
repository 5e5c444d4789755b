"""Pinned seeds of `test_known_gaps.py` that keep P4 only with their own random draws."""

import pytest

from tests.deterministic.draws import has_failures


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="other draws abandon or stall")
@pytest.mark.parametrize(
    "seeds", [[84020608], [87049087], [82013302, 91500440, 7036577], [930030220]], ids=str
)
def test_a_schedule_keeps_p4_with_other_draws(seeds):
    """Of 10 draws, 6 and 7 fail for the first two seeds, and 2 or 3 for each of the others."""
    assert not any(has_failures(seed, index) for seed in seeds for index in range(10))
