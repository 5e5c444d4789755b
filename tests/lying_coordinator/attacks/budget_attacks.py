"""Attacks on a site's budget and memory."""

from blindtune.protocol.rho_accounts import OVERLAP_ACCOUNT
from blindtune.schema.space import MAX_SETTING_COUNT
from blindtune.schema.study import Outcome
from blindtune.site.core import update_rules
from blindtune.site.core.budgets import SiteBudgets, _select_affordable
from blindtune.site.ledger.state import LedgerState
from tests.lying_coordinator.attacks.registry import (
    COLLUDERS,
    SMALL_BUDGET,
    register_attack,
    register_checked_attack,
)
from tests.lying_coordinator.coordinator import (
    create_terms,
)
from tests.lying_coordinator.mutation import Mutation

NO_BALANCE_CHECK = Mutation(SiteBudgets.is_overspent, "< 0", "is None")


def _release_each(coordinator, evaluation_ids):
    for evaluation_id in evaluation_ids:
        coordinator.run_round([evaluation_id], [0, 1, 2, *COLLUDERS])


@register_attack(
    None,
    (Mutation(_select_affordable, "= False"), NO_BALANCE_CHECK, "overspent"),
    **SMALL_BUDGET,
)
def assign_more_than_the_budget(coordinator):
    for _ in range(3):
        _release_each(coordinator, coordinator.start_trials())


@register_attack(
    None, (Mutation(LedgerState.apply_entry, "|= PLANNED"), "overspent"), **SMALL_BUDGET
)
def free_charges_by_reporting_abandonment(coordinator):
    for _ in range(3):
        _release_each(coordinator, evaluation_ids := coordinator.start_trials())
        coordinator.close_evaluation(evaluation_ids[0], Outcome.ABANDONED)
        coordinator.restart_sites([0])


@register_attack(
    None,
    (NO_BALANCE_CHECK, "overspent"),
    **SMALL_BUDGET,
)
def restore_charges_beyond_the_budget(coordinator):
    """A restored charge must not admit an evaluation that the privacy filter never accepted."""
    update = coordinator.create_trials(3)
    coordinator.synchronize(update=update, charged_ids=update.opened_ids)
    _release_each(coordinator, update.opened_ids.tolist())


@register_attack(
    None,
    (Mutation(LedgerState._restore_accounts, "due_units[name] - increase", "0"), "overspent"),
    **SMALL_BUDGET,
)
def declare_evaluations_charged_without_their_sum(coordinator):
    update = coordinator.create_trials(3)
    coordinator.synchronize(update=update, charged_ids=update.opened_ids)
    _release_each(coordinator, update.opened_ids.tolist())


@register_attack(
    None,
    (Mutation(LedgerState._restore_accounts, "due_units[name] - increase", "0"), "overspent"),
    **SMALL_BUDGET,
)
def cancel_charges_through_the_overlap_account(coordinator):
    coordinator.synchronize(rho_accounts={"default": {OVERLAP_ACCOUNT: 1.0}})
    _release_each(coordinator, coordinator.start_trials(3))


@register_checked_attack(update_rules.check_search_spaces, "a study has more than")
def widen_the_trial_table(coordinator):
    """The ledger pads the settings of every open trial to the width of the widest study."""
    space = {f"x{index}": {} for index in range(MAX_SETTING_COUNT + 1)}
    coordinator.send(coordinator.create_update(studies=[create_terms(1, search_space=space)]))
