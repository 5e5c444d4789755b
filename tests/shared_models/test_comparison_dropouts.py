"""A site that scores both models and then drops out leaves its group unmeasured."""

import pytest

from tests.shared_models.test_comparison_cohorts import compare_models


@pytest.mark.parametrize("site_count", [8, 16, 28, 48])
def test_a_dropout_s_group_can_reverse_the_difference(site_count):
    share = 4 / site_count
    view = compare_models(site_count, [0], [0.6 + 0.9 * share / (1 - share) / 2, 0.6], True)
    measured = view.comparison.measured_difference.estimate
    assert view.comparison.difference.lower_bound < (1 - share) * measured - 0.9 * share < 0
    assert len(view.comparison.missing_sites) == 4
    assert view.result_summary.startswith("Inconclusive")


def test_usual_dropouts_leave_a_large_consortium_its_verdict():
    view = compare_models(240, list(range(0, 240, 20)), [0.85, 0.8], True)
    assert view.result_summary.startswith("a scores better than b.")


@pytest.mark.parametrize(("site_count", "dropouts"), [(52, [0]), (240, [0]), (240, [0, 4])])
def test_one_dropout_s_group_can_reverse_a_small_difference_above_48_sites(site_count, dropouts):
    """In that group, the second model scores 0.9 higher."""
    share = 4 / site_count
    view = compare_models(site_count, dropouts, [0.6 + 0.85 * share, 0.6], True)
    measured = view.comparison.measured_difference.estimate
    assert view.comparison.difference.lower_bound < (1 - share) * measured - 0.9 * share < 0
    assert view.result_summary.startswith("Inconclusive")
