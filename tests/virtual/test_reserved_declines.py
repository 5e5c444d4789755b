"""A decline for reserved budget lasts only until the refund."""

import pytest
from msgspec.structs import replace

from blindtune.privacy.planner import SiteBudget
from blindtune.protocol import messages
from tests.deterministic.scenario import EVALUATION_RHO, LARGE_BUDGET
from tests.deterministic.verdict import verify_campaign
from tests.virtual.support import build_cluster, create_study


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a site never reconsiders it")
def test_a_site_accepts_a_declined_evaluation_after_its_refund():
    """Site 3 can pay for two of three evaluations. One is released without it, and one needs it."""
    budgets = (LARGE_BUDGET,) * 3 + (SiteBudget(2.5 * EVALUATION_RHO, 2000, 0.0),)
    cluster = build_cluster(create_study(3, deadline_base_seconds=30.0), budgets=budgets)

    def withhold_reports(site_index, message):
        if site_index < 2 or not isinstance(message, messages.Ready):
            return message
        is_withheld = message.evaluation_ids % 2**32 == (16 if site_index == 2 else 8)
        return replace(message, evaluation_ids=message.evaluation_ids[~is_withheld])

    cluster.network.intercept_message = withhold_reports
    history = verify_campaign(cluster).state.history
    assert history["cohort"][history.evaluation_id % 2**32 == 16].any()
