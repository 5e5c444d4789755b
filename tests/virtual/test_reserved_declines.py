"""A decline with `BUDGET_RESERVED` ends with the refund that it has waited for (P4)."""

from msgspec.structs import replace

from blindtune.privacy.planner import SiteBudget
from blindtune.protocol import messages
from blindtune.schema.study import MAX_RUNG_COUNT
from tests.deterministic.scenario import EVALUATION_RHO, LARGE_BUDGET
from tests.deterministic.seeds import run_seed
from tests.deterministic.verdict import verify_campaign
from tests.virtual.support import build_cluster, create_study


def test_a_site_accepts_a_declined_evaluation_after_its_refund():
    """Site 3 can pay for two of three evaluations. One is released without it, and one needs it."""
    budgets = (LARGE_BUDGET,) * 3 + (SiteBudget(2.5 * EVALUATION_RHO, 2000, 0.0),)
    cluster = build_cluster(create_study(3, deadline_base_seconds=30.0), budgets=budgets)
    withheld_offsets, reasons = {2: 2 * MAX_RUNG_COUNT, 3: MAX_RUNG_COUNT}, []

    def withhold_reports(site_index, message):
        if isinstance(message, messages.Decline) and 2 * MAX_RUNG_COUNT in (
            message.evaluation_ids % 2**32
        ):
            reasons.append(message.reason)
        if site_index not in withheld_offsets or not isinstance(message, messages.Ready):
            return message
        is_withheld = message.evaluation_ids % 2**32 == withheld_offsets[site_index]
        return replace(message, evaluation_ids=message.evaluation_ids[~is_withheld])

    cluster.network.intercept_message = withhold_reports
    history = verify_campaign(cluster).state.history
    assert reasons == [messages.DeclineReason.BUDGET_RESERVED]
    assert history["cohort"][history.evaluation_id % 2**32 == 2 * MAX_RUNG_COUNT].any()


def test_a_new_leader_gets_no_outdated_decline():
    assert run_seed(10000001153).failures == []
