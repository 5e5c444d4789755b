"""The charges cover a split member's contribution at the lowest weight that sites accept."""

import numpy as np
import pytest

from blindtune.crypto.fixed_point import SCALE, encode_scores
from blindtune.privacy.accounting import convert_units_to_amount
from blindtune.privacy.effective_size import MIN_SPLIT_WEIGHT
from blindtune.privacy.exposure import DEFAULT_EXPOSURE_BUDGET, MAX_SPLIT_NOISE
from tests.lying_coordinator.coordinator import LyingCoordinator, create_terms


@pytest.mark.parametrize("site_weight", [1.0, 0.1])
@pytest.mark.parametrize("total_noise", [0.25, MAX_SPLIT_NOISE])
def test_site_adds_full_noise_and_pays_both_charges(site_weight, total_noise):
    coordinator = LyingCoordinator(8, 6, 0, group_size=4)
    terms = create_terms(1, 0.25, site_weights=(site_weight,) * 8)
    ids = coordinator.start_trials(1, 1, studies=[terms])
    coordinator.run_round(
        ids,
        cohorts=[range(6)],
        split_sites=[4, 5],
        split_weights=np.array([MIN_SPLIT_WEIGHT]),
        noise_factors=np.array([total_noise / 0.25]),
    )
    whole_member, split_member = coordinator.sites[0], coordinator.sites[4]
    (submission,), ledger = split_member.submissions, split_member.core.ledger
    expected = split_member.trainings[ids[0]].score * site_weight * MIN_SPLIT_WEIGHT * SCALE
    assert (submission.remove_masks() - submission.noise).item() == round(expected) > 0
    assert 5 * (submission.sigmas.item() / SCALE) ** 2 >= total_noise**2
    assert ledger.spent_units == whole_member.core.ledger.spent_units > 0
    exposure = convert_units_to_amount(ledger.exposure_units.total())
    assert exposure == (MIN_SPLIT_WEIGHT / total_noise) ** 2


def test_rounding_lowers_the_bound_on_the_standard_error_by_under_1_percent():
    """The Hammersley-Chapman-Robbins bound, when both mates spend their budgets at that weight."""
    scores = np.linspace(0, 0.9, 100_000)
    standard_errors = []
    for difference in np.linspace(0.01, 0.011, 100):
        before, after = encode_scores(
            np.array([scores, scores + difference]), 0, 1, True, MIN_SPLIT_WEIGHT
        )
        largest_change = (after - before).max() / (MIN_SPLIT_WEIGHT * SCALE)
        rho = DEFAULT_EXPOSURE_BUDGET * largest_change**2
        standard_errors.append(difference / np.sqrt(np.expm1(2 * rho)))
    assert min(standard_errors) > 0.099
