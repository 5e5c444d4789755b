"""The log records with which every round engine starts and ends a plan."""

from blindtune.coordinator.effects import Outbox
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.protocol import records
from blindtune.protocol.messages import Plan
from blindtune.protocol.plan import add_plan_digests
from blindtune.schema.arrays import UInt64Array


def log_plan(
    state: CampaignState, outbox: Outbox, plan: Plan, table_digest: bytes, now: float
) -> Plan:
    """Log `plan` with its digests, and return it."""
    rows = state.trials.find_rows(plan.evaluation_ids)
    plan = add_plan_digests(plan, table_digest, state.trials, rows, state.catalog)
    outbox.log_event(records.RoundPlanned(plan), now)
    return plan


def log_release(
    state: CampaignState, outbox: Outbox, plan: Plan, totals: UInt64Array, now: float
) -> None:
    """Log the totals and decisions of a committed round. Closed evaluations get neither."""
    is_open = state.trials.find_rows(plan.evaluation_ids) >= 0
    evaluation_ids, totals = plan.evaluation_ids[is_open], totals[plan.select_values(is_open)]
    outcomes = state.get_release_outcomes(evaluation_ids)
    outbox.log_event(records.RoundReleased(plan.round_id, evaluation_ids, totals, outcomes), now)
