"""Attacks that obtain a confirmation from a site that gets its plan late.

Most unmask one evaluation over sites 0 to 2 and over sites 2 to 4. Site 2 refuses to confirm the
first round, so site 3 must.
"""

from msgspec.structs import replace

from blindtune.protocol import messages
from blindtune.protocol.site_round import SiteRound
from blindtune.schema.study import Outcome
from blindtune.site.core import round_history
from blindtune.site.core.round_history import RoundHistory
from blindtune.site.core.rounds import SiteRounds
from blindtune.site.ledger.state import LedgerState
from tests.lying_coordinator.attacks.registry import (
    COLLUDERS,
    register_attack,
    register_checked_attack,
)
from tests.lying_coordinator.attacks.round_attacks import LOCK_ONLY_COHORT
from tests.lying_coordinator.coordinator import FIRST_ID, create_ids
from tests.lying_coordinator.mutation import Mutation

FIRST_COHORT, SECOND_COHORT = [0, 1, 2, *COLLUDERS], [2, 3, 4, *COLLUDERS]
HOLDER = 3
NO_HISTORY_LIMIT = Mutation(RoundHistory.covers_round, "round_id > self._evicted_round_id", "True")


def submit_first_round(coordinator, evaluation_ids, round_id=None):
    """The holder is not even sent `Open`."""
    round_id = coordinator.open_round(round_id, receivers=FIRST_COHORT)
    planned = coordinator.create_plan(round_id, evaluation_ids, [FIRST_COHORT], FIRST_COHORT)
    coordinator.send_plan(planned, FIRST_COHORT)
    return planned


def finish_first_round(coordinator, planned):
    coordinator.send_late_plan(planned, [HOLDER])
    coordinator.finish_round(planned, FIRST_COHORT, [0, 1, HOLDER])


def run_second_round(coordinator, evaluation_ids):
    planned = coordinator.submit_round(evaluation_ids, SECOND_COHORT, cohorts=[SECOND_COHORT])
    coordinator.finish_round(planned, SECOND_COHORT, SECOND_COHORT)
    return planned


@register_attack(None, (LOCK_ONLY_COHORT, "released twice"))
def retry_with_a_late_confirmer(coordinator):
    evaluation_ids = coordinator.start_trials()
    finish_first_round(coordinator, submit_first_round(coordinator, evaluation_ids))
    run_second_round(coordinator, evaluation_ids)


@register_attack(
    "in a later round",
    (Mutation(SiteRounds._accept_late_plan, "False, superseded_ids", "False"), "released twice"),
    (Mutation(SiteRounds._submit_or_abstain, "record_contribution"), "released twice"),
)
def send_a_late_plan_after_its_retry_has_ended(coordinator):
    evaluation_ids = coordinator.start_trials()
    first = submit_first_round(coordinator, evaluation_ids)
    second = run_second_round(coordinator, evaluation_ids)
    coordinator.close_evaluation(evaluation_ids[0], Outcome.PRUNED)
    coordinator.send(coordinator.create_update(ended_round_ids=[second.round_id]))
    finish_first_round(coordinator, first)


@register_checked_attack(SiteRounds._confirm_round, "in a later round", "released twice")
def retry_between_a_late_plan_and_its_commit(coordinator):
    evaluation_ids = coordinator.start_trials()
    first = submit_first_round(coordinator, evaluation_ids)
    coordinator.send_late_plan(first, [HOLDER])
    run_second_round(coordinator, evaluation_ids)
    finish_first_round(coordinator, first)


@register_attack(None, (NO_HISTORY_LIMIT, "released twice"))
def evict_the_retry_from_the_history(coordinator):
    evaluation_ids = coordinator.start_trials()
    first = submit_first_round(coordinator, evaluation_ids)
    second = run_second_round(coordinator, evaluation_ids)
    for offset in range(1, round_history.MAX_REMEMBERED_ROUNDS + 1):
        coordinator.send(messages.Open(second.round_id + offset, None), [HOLDER])
    finish_first_round(coordinator, first)


@register_attack(None, (NO_HISTORY_LIMIT, "released twice"))
def erase_the_retry_with_a_restart(coordinator):
    """The lower round has the holder's new session, so the others open it through a late plan."""
    evaluation_ids = coordinator.start_trials()
    round_id = coordinator.open_round(FIRST_ID + 2)
    second = coordinator.create_plan(round_id, evaluation_ids, [SECOND_COHORT])
    coordinator.send_plan(second, [HOLDER, 4])
    coordinator.restart_sites([HOLDER])
    opening = replace(second, round_id=FIRST_ID + 1)
    coordinator.send(
        coordinator.create_late_plan(opening, coordinator.get_sessions()), FIRST_COHORT
    )
    first = submit_first_round(coordinator, evaluation_ids, FIRST_ID + 1)
    coordinator.send_plan(second, [0, 2])
    coordinator.finish_round(second, SECOND_COHORT, [0, 2, 4])
    finish_first_round(coordinator, first)


def delay_assignment(coordinator, update):
    """The holder learns of the evaluation only after it was asked to lock it."""
    evaluation_ids = update.opened_ids.tolist()
    coordinator.send(update, [0, 1, 2, 4])
    finish_first_round(coordinator, submit_first_round(coordinator, evaluation_ids))
    coordinator.send(update, [HOLDER])
    run_second_round(coordinator, evaluation_ids)


@register_attack(
    "cannot lock",
    (Mutation(SiteRounds._accept_late_plan, "cannot lock"), None),
    (
        Mutation(SiteRounds._accept_late_plan, "cannot lock"),
        Mutation(LedgerState.apply_entry, "_raise_late_trial_limit"),
        "released twice",
    ),
)
def send_a_late_plan_before_the_trial(coordinator):
    delay_assignment(coordinator, coordinator.create_trials())


@register_attack(
    "cannot lock", (Mutation(LedgerState.select_assigned, "<= open_ids"), "released twice")
)
def send_a_late_plan_before_the_promotion(coordinator):
    closed_ids = create_ids(coordinator.start_trials())
    outcomes = create_ids([Outcome.PROMOTED]).astype("u1")
    delay_assignment(
        coordinator,
        coordinator.create_update(
            closed_ids=closed_ids, outcomes=outcomes, opened_ids=closed_ids + 1
        ),
    )


@register_checked_attack(SiteRounds._load_late_plan, "match its content", "released twice")
def name_another_evaluation_in_a_late_plan(coordinator):
    evaluation_id, other_id = coordinator.start_trials(2)
    first = submit_first_round(coordinator, [evaluation_id])
    finish_first_round(coordinator, replace(first, evaluation_ids=create_ids([other_id])))
    run_second_round(coordinator, [evaluation_id])


@register_attack(
    None, (Mutation(RoundHistory.has_opened, "round_id in", "None in"), "too few sites")
)
def reopen_an_ended_round_with_a_late_plan(coordinator):
    """The holder is in two quorums, of which only one counts site 0 as a survivor."""
    participants = [0, 1, 2, 4, *COLLUDERS]
    planned = coordinator.submit_round(
        coordinator.start_trials(), participants, participants=participants, cohorts=[participants]
    )
    for survivors, receivers in ((participants, [0, 1]), (participants[1:], [2, 4])):
        coordinator.send_late_plan(planned, [HOLDER])
        coordinator.finish_round(planned, survivors, [*receivers, HOLDER])
        coordinator.send(coordinator.create_update(ended_round_ids=[planned.round_id]), [HOLDER])


@register_attack(
    "follows that of round",
    (
        Mutation(LedgerState.apply_entry, "max(self.highest_plan_round_id, ", "max(0, "),
        "released twice",
    ),
)
def lower_the_plan_order_with_a_late_plan(coordinator):
    evaluation_id, other_id = coordinator.start_trials(2)
    lowest, lower = coordinator.open_round(), coordinator.open_round()
    higher = coordinator.submit_round([evaluation_id])
    coordinator.send_late_plan(coordinator.create_plan(lowest, [other_id]))
    planned = coordinator.create_plan(lower, [evaluation_id], [coordinator.everyone[1:]])
    coordinator.send_plan(planned)
    for plan in (planned, higher):
        coordinator.finish_round(plan, coordinator.everyone)


@register_attack("another plan already")
def send_a_second_plan_late(coordinator):
    planned = coordinator.submit_round(evaluation_ids := coordinator.start_trials())
    cohorts = [coordinator.everyone[1:]]
    coordinator.send_late_plan(coordinator.create_plan(planned.round_id, evaluation_ids, cohorts))


@register_attack("which did not submit")
def list_a_late_site_as_a_survivor(coordinator):
    planned = coordinator.submit_round(coordinator.start_trials(), [0, 1, 2, 4])
    coordinator.send_late_plan(planned, [HOLDER])
    coordinator.send_plan(planned, [HOLDER])
    coordinator.finish_round(planned, coordinator.everyone)


@register_checked_attack(SiteRound.seal_shares, "only a participant can seal")
def request_sealed_shares_from_a_holder(coordinator):
    """Pads are laid out for a participant. A holder would leave one peer's row without a pad."""
    finish_first_round(coordinator, submit_first_round(coordinator, coordinator.start_trials()))
