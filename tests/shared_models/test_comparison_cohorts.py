"""A comparison's verdict is about all sites, whichever of them its releases have."""

from types import SimpleNamespace

import numpy as np
import pytest

from blindtune.coordinator.api.views import build_study
from tests.shared_models.campaign import JointCampaign


def compare_models(site_count, offline_sites, scores, has_finished=False):
    """The mates of `offline_sites` have almost no weight, and the other sites have `scores`."""
    campaign = JointCampaign(site_count=site_count)
    campaign.compute_scores = lambda codes: np.array(scores)
    study = campaign.create_comparison()
    campaign.run_to_end()
    is_online = ~np.isin(np.arange(site_count), offline_sites)
    study.trials.cohorts[:] = np.packbits(is_online, bitorder="little")
    study.trials.split_weights[:] = 0.01
    study.progress.unfinished_sites = dict.fromkeys(range(2), [] if has_finished else offline_sites)
    roster = campaign.state.roster
    replica = SimpleNamespace(
        kit=SimpleNamespace(roster=roster),
        get_connected_mask=lambda: roster.active_mask,
        get_awaited_sites=lambda _: [],
        get_time=lambda: campaign.state.time,
    )
    return build_study(replica, campaign.state, study)


def test_a_down_weighted_group_can_reverse_the_difference():
    view = compare_models(8, [0], [0.95, 0.65])
    comparison, summary = view.comparison, view.result_summary
    assert comparison.difference.lower_bound < (0.3 - 0.65) / 2
    assert comparison.measured_difference.estimate == pytest.approx(0.3, abs=1e-3)
    assert len(comparison.missing_sites) == 4 and "site-0" in comparison.missing_sites
    assert summary.startswith("Inconclusive") and "little or no weight" in summary


@pytest.mark.parametrize("offline_sites", [[], [0]])
def test_a_large_difference_survives_a_small_outage(offline_sites):
    view = compare_models(40, offline_sites, [0.95, 0.65])
    assert view.result_summary.startswith("a scores better than b.")
    assert len(view.comparison.missing_sites) == 4 * len(offline_sites)
