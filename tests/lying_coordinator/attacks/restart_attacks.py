"""Attacks on sites that restart in mid-round, and so have only what their disks hold."""

from msgspec.structs import replace

from blindtune.site.core.rounds import SiteRounds
from blindtune.site.ledger.rounds import OpenRounds
from tests.lying_coordinator.attacks.late_plan_attacks import (
    FIRST_COHORT,
    HOLDER,
    finish_first_round,
    run_second_round,
    submit_first_round,
)
from tests.lying_coordinator.attacks.registry import register_attack, register_checked_attack
from tests.lying_coordinator.mutation import Mutation


def _restart_in_round(coordinator, plan):
    coordinator.restart_sites(coordinator.honest)
    coordinator.send_late_plan(plan)


@register_attack(
    "other confirmed survivors",
    (Mutation(OpenRounds.apply_entry, "survivors=entry.survivors"), "too few sites"),
)
def send_a_second_survivor_set_after_restarts(coordinator):
    plan = coordinator.run_round(coordinator.start_trials())
    _restart_in_round(coordinator, plan)
    coordinator.finish_round(plan, coordinator.everyone[1:])


@register_attack(
    "in a later round",
    (Mutation(OpenRounds.apply_entry, "_supersede_earlier_rounds"), "released twice"),
)
def finish_a_round_after_its_retry_and_restarts(coordinator):
    first = coordinator.submit_round(evaluation_ids := coordinator.start_trials())
    coordinator.run_round(evaluation_ids, cohorts=[coordinator.everyone[1:]])
    _restart_in_round(coordinator, first)
    coordinator.finish_round(first, coordinator.everyone)


@register_checked_attack(SiteRounds._has_accepted, "another plan already")
def send_a_second_plan_after_restarts(coordinator):
    first, second = coordinator.start_trials(2)
    plan = coordinator.submit_round([first])
    _restart_in_round(coordinator, coordinator.create_plan(plan.round_id, [second]))


@register_attack(
    "in a later round",
    (Mutation(OpenRounds.apply_entry, "_record_later_contributions"), "released twice"),
)
def send_a_late_plan_for_stored_shares_after_its_retry(coordinator):
    evaluation_ids = coordinator.start_trials()
    first = coordinator.submit_round(evaluation_ids, FIRST_COHORT, cohorts=[FIRST_COHORT])
    run_second_round(coordinator, evaluation_ids)
    coordinator.restart_sites([HOLDER])
    finish_first_round(coordinator, first)


@register_attack(
    "digest does not match",
    (Mutation(SiteRounds._record_plan, "lowest_id < round_id", "round_id"), "released twice"),
)
def skip_a_round_that_opened_after_its_retry(coordinator):
    evaluation_id, other_id = coordinator.start_trials(2)
    first = submit_first_round(coordinator, [evaluation_id])
    run_second_round(coordinator, [evaluation_id])
    refused = replace(first, digest=bytes(32))  # It still opens the round.
    coordinator.send(coordinator.create_late_plan(refused, coordinator.get_sessions()), [HOLDER])
    run_second_round(coordinator, [other_id])
    escrows = coordinator.escrows[first.round_id, coordinator.table_digests[first.round_id]]
    coordinator.route_shares(first.round_id, escrows, [HOLDER])
    coordinator.restart_sites([HOLDER])
    finish_first_round(coordinator, first)
