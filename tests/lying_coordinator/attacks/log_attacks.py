"""Attacks on the order of the log, on decisions and on the roster."""

from msgspec.structs import replace

from blindtune.protocol import messages
from blindtune.schema.study import Outcome
from blindtune.site.core import update_rules
from blindtune.site.core.state_machine import SiteCore
from tests.lying_coordinator.attacks.registry import register_attack, register_checked_attack
from tests.lying_coordinator.coordinator import (
    FIRST_EVALUATION,
    FIRST_ID,
    create_ids,
    create_terms,
)
from tests.lying_coordinator.mutation import Mutation


@register_checked_attack(SiteCore._follow_leader, "its log ends at index")
def announce_a_rolled_back_log(coordinator):
    coordinator.send_lead(log_index=1)


@register_checked_attack(update_rules.check_update, "an update has log index")
def roll_back_the_log_in_an_update(coordinator):
    coordinator.log_index = 0
    coordinator.start_trials()


@register_checked_attack(update_rules.check_update, "another hash for log index")
def fork_the_log_in_an_update(coordinator):
    position = replace(coordinator.sites[0].core.ledger.position, entry_hash=bytes(32))
    coordinator.send(coordinator.create_update(position=position))


@register_attack(
    "refused replica number 1 of the kit: its log lacks entry",
    (Mutation(SiteCore._check_log_history, "raise RuleViolationError"), None),
)
def synchronize_a_forked_log(coordinator):
    coordinator.synchronize(site_entry_hash=bytes(32))


@register_checked_attack(update_rules._find_promoted_rows, "assigns a trial that has ended")
def assign_a_pruned_trial_again(coordinator):
    coordinator.run_round(coordinator.start_trials(2))
    coordinator.close_evaluation(FIRST_EVALUATION, Outcome.PRUNED)
    coordinator.restart_sites([0, 1])
    coordinator.send(coordinator.create_update(opened_ids=create_ids([FIRST_EVALUATION + 1])))


@register_checked_attack(update_rules._find_promoted_rows, "without a promotion")
def promote_a_pruned_trial(coordinator):
    coordinator.start_trials()
    coordinator.close_evaluation(FIRST_EVALUATION, Outcome.PRUNED, [FIRST_EVALUATION + 1])


@register_checked_attack(
    update_rules._find_promoted_rows, "a rung that is not above", "released twice"
)
def reopen_a_released_rung(coordinator):
    coordinator.run_round(evaluation_ids := coordinator.start_trials())
    coordinator.close_evaluation(FIRST_EVALUATION, Outcome.PROMOTED, evaluation_ids)
    coordinator.run_round(evaluation_ids, cohorts=[coordinator.everyone[1:]])


@register_checked_attack(
    update_rules.check_update, "lowers the limit of trial ids", "released twice"
)
def reuse_a_trial_id(coordinator):
    coordinator.run_round(coordinator.start_trials())
    coordinator.trial_limit -= 1
    coordinator.close_evaluation(FIRST_EVALUATION, Outcome.PRUNED)
    evaluation_ids = coordinator.start_trials(trial_numbers=create_ids([1]))
    coordinator.run_round(evaluation_ids, cohorts=[coordinator.everyone[1:]])


@register_checked_attack(SiteCore._follow_leader, "differs from this site")
def lead_with_another_roster(coordinator):
    coordinator.send_lead(roster_digest=replace(coordinator.roster, colluder_count=0).digest)


@register_checked_attack(update_rules.check_update, "an update is for another roster version")
def claim_a_new_roster_version(coordinator):
    position = messages.LogPosition(100, bytes(32), 2)
    coordinator.send(coordinator.create_update(position=position))


@register_checked_attack(update_rules.check_update, "trial ids of another roster version")
def exhaust_the_trial_ids(coordinator):
    coordinator.send(coordinator.create_update(trial_limit=2**62))


def _install_next_roster(coordinator):
    coordinator.roster = replace(coordinator.roster, version=2)
    coordinator.trial_limit = coordinator.round_id = 2 * FIRST_ID
    for site in coordinator.sites.values():
        site.roster = coordinator.roster
        site.restart()


@register_checked_attack(update_rules.check_update, "earlier roster version is still open")
def keep_an_evaluation_open_across_rosters(coordinator):
    opened_ids = create_ids(coordinator.start_trials())
    _install_next_roster(coordinator)
    update = coordinator.create_update(opened_ids=opened_ids, studies=[create_terms(0)])
    coordinator.synchronize(update=update)
