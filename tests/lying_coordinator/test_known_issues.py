"""What the sites cannot enforce. journal/ has the arguments."""

import numpy as np
import pytest

from blindtune.crypto.fixed_point import SCALE
from blindtune.crypto.shamir import SHARE_TYPE, commit_secret, interpolate_secrets
from blindtune.protocol.mask_layers import SECRET_COUNT
from tests.lying_coordinator.coordinator import LyingCoordinator


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a group's sum can be learned")
def test_a_score_stays_hidden_where_all_mates_diverge():
    coordinator = LyingCoordinator(12, 8, 0, group_size=4)
    for index, site in coordinator.sites.items():
        site.compute_score = lambda _, index=index: np.nan if index in (1, 2, 3) else 0.7
    totals = []
    for cohort in (tuple(range(12)), tuple(range(4, 12))):
        coordinator.run_round(coordinator.start_trials(2000), cohorts=[cohort] * 2000)
        parts = (coordinator.sites[index].submissions[-1].remove_masks() for index in cohort)
        totals.append(sum(parts) / SCALE)
    estimates = (totals[0] - totals[1]).reshape(10, -1).mean(axis=1)
    assert np.sqrt(np.mean((estimates - 0.7) ** 2)) > 0.07


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a group's sum can be learned")
def test_no_trial_can_be_selected_in_which_all_mates_have_diverged():
    coordinator = LyingCoordinator(12, 8, 0, group_size=4)
    is_intact = np.random.default_rng(0).random((400, 4)) > 0.3
    for index, row in enumerate(is_intact.T):
        scores = iter(np.where(row, 0.8, np.nan))
        coordinator.sites[index].compute_score = lambda _, scores=scores: next(scores)
    for index in range(4, 12):
        coordinator.sites[index].compute_score = lambda _: 0.8
    coordinator.run_round(coordinator.start_trials(400))
    totals = sum(site.submissions[-1].remove_masks() for site in coordinator.sites.values()) / SCALE
    is_selected = np.abs(totals - 9 * 0.8) < 0.4
    assert (is_intact[is_selected].sum(axis=1) == 1).sum() <= 0.5 * is_selected.sum()


LEAST_THRESHOLD = pytest.mark.xfail(strict=True, raises=AssertionError, reason="P4 needs 2K - n")


@pytest.mark.parametrize(
    ("share_threshold", "holders"),
    [(4, [4, 5]), (4, [3, 4, 5]), pytest.param(2, [4, 5], marks=LEAST_THRESHOLD)],
)
def test_the_shares_of_fewer_than_k_sites_yield_no_secret(share_threshold, holders):
    coordinator = LyingCoordinator(6, 4, 0)
    coordinator.share_threshold = share_threshold
    coordinator.open_round()
    rows = b"".join(coordinator.sites[i].rounds[0]._held_shares[0].tobytes() for i in holders)
    shares = np.frombuffer(rows, SHARE_TYPE).reshape(len(holders), SECRET_COUNT, -1)[:, :2]
    commitments = b"".join(map(commit_secret, interpolate_secrets(np.array(holders), shares)))
    assert commitments != coordinator.sites[0].rounds[0].escrow.commitments


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a group's sum can be learned")
def test_a_score_stays_hidden_from_colluders_that_are_chosen_as_all_mates():
    coordinator, totals = LyingCoordinator(12, 8, 3, group_size=4), []
    for site in coordinator.sites.values():
        site.compute_score = lambda _: 0.7
    for cohort in (range(12), range(8)):
        coordinator.run_round(coordinator.start_trials(2000), cohorts=[list(cohort)] * 2000)
        honest = (coordinator.sites[index] for index in cohort if index in coordinator.sites)
        totals.append(sum(site.submissions[-1].remove_masks() for site in honest) / SCALE)
    estimates = (totals[0] - totals[1]).reshape(10, -1).mean(axis=1)
    assert np.sqrt(np.mean((estimates - 0.7) ** 2)) > 0.07
