"""Attacks that alter a plan, or the terms that its digest covers."""

import numpy as np
from msgspec.structs import replace

from blindtune.protocol import plan
from blindtune.protocol.frozen_encoding import encode_plan
from blindtune.protocol.noise_floor import check_noise_floor
from blindtune.protocol.site_round import SiteRound
from blindtune.site.core import rounds, update_rules
from blindtune.site.core.rounds import SiteRounds
from blindtune.site.ledger.state import LedgerState
from tests.lying_coordinator.attacks.registry import (
    COLLUDERS,
    register_attack,
    register_checked_attack,
)
from tests.lying_coordinator.attacks.round_attacks import NO_FLOOR
from tests.lying_coordinator.coordinator import (
    create_terms,
)
from tests.lying_coordinator.mutation import Mutation


@register_attack("fewer survivors than its floor", (NO_FLOOR, "too little noise"))
def lower_sigma_with_zero_slack(coordinator):
    coordinator.run_round(coordinator.start_trials(), [0, 1, 2, *COLLUDERS], slack=0)


@register_attack(
    "plan digest does not match",
    (Mutation(encode_plan, ", plan.slack", ""), "too little noise"),
)
def alter_slack_for_some_sites(coordinator):
    evaluation_ids, round_id = coordinator.start_trials(), coordinator.open_round()
    planned = coordinator.create_plan(round_id, evaluation_ids)
    coordinator.send_plan(replace(planned, slack=0), [0, 1])
    coordinator.send_plan(planned, [2, 3, 4])
    coordinator.finish_round(planned, [0, 1, 2, *COLLUDERS], [2, 3, 4])


@register_attack(
    "plan digest does not match",
    (Mutation(encode_plan, "plan.cohorts, ", ""), "too few sites"),
)
def alter_the_cohort_for_some_sites(coordinator):
    evaluation_ids, round_id = coordinator.start_trials(), coordinator.open_round()
    planned = coordinator.create_plan(round_id, evaluation_ids)
    for index in coordinator.honest[1:]:
        others = coordinator.encode_sites(set(coordinator.everyone) - {index})
        coordinator.send_plan(replace(planned, cohorts=others), [index])
    coordinator.finish_round(planned, coordinator.send_plan(planned, [0]))


@register_attack(
    "plan digest does not match",
    (Mutation(SiteRounds._find_planned_rows, "digest does not match"), "mixed evaluations"),
    (
        Mutation(plan.compute_terms_digest, "np.isnan(codes), np.inf, codes", "True, 0, codes"),
        "mixed evaluations",
    ),
)
def alter_settings_for_one_site(coordinator):
    update = coordinator.create_trials()
    coordinator.send(update, [0, 1, 2, 3])
    coordinator.send(replace(update, codes=np.array([0.25])), [4])
    coordinator.run_round(update.opened_ids.tolist())


@register_attack(
    "plan digest does not match",
    (
        Mutation(plan.compute_terms_digest, "trials.get_public_numbers(rows)", "rows"),
        "mixed evaluations",
    ),
    (Mutation(LedgerState._apply_update, "numbers < 0", "True"), "mixed evaluations"),
)
def alter_the_trial_number_until_one_site_has_trained(coordinator):
    update = coordinator.create_trials()
    coordinator.send(update, [0, 1, 2, 3])
    coordinator.send(replace(update, trial_numbers=np.array([7])), [4])
    coordinator.send(coordinator.create_update())
    coordinator.sites[4].restart()
    coordinator.synchronize(
        [4],
        coordinator.create_update(opened_ids=update.opened_ids, trial_numbers=update.trial_numbers),
    )
    coordinator.run_round(update.opened_ids.tolist())


@register_attack(
    "plan digest does not match",
    (
        Mutation(plan.compute_terms_digest, "trials.is_confirmation[rows]", "rows"),
        "mixed evaluations",
    ),
)
def request_a_confirmation_from_one_site(coordinator):
    update = coordinator.create_trials(
        1, 1, studies=[replace(create_terms(1), rung_epochs=(3,), total_noise=(0.2,))]
    )
    coordinator.send(update, [0, 1, 2, 3])
    coordinator.send(replace(update, confirmation_ids=update.opened_ids), [4])
    coordinator.run_round(update.opened_ids.tolist())


@register_checked_attack(update_rules._check_trial_numbers, "missing or negative trial_numbers")
def omit_the_trial_number(coordinator):
    coordinator.start_trials(trial_numbers=np.arange(0))


@register_attack(
    "plan digest does not match",
    (Mutation(plan.compute_terms_digest, "catalog.digests[index]", "b''"), "too little noise"),
)
def alter_study_noise_for_one_site(coordinator):
    """Site 4 is charged for a total noise of 100, while its peers add 0.2."""
    update = coordinator.create_trials(study_index=1, studies=[create_terms(1)])
    coordinator.send(update, [0, 1, 2, 3])
    coordinator.send(replace(update, studies=[create_terms(1, 100.0)]), [4])
    coordinator.run_round(update.opened_ids.tolist())


@register_attack(None, (Mutation(check_noise_floor, "is below"), "too little noise"))
def create_a_study_below_the_noise_floor(coordinator):
    coordinator.run_round(coordinator.start_trials(1, 1, studies=[create_terms(1, 0.1)]))


@register_checked_attack(update_rules.check_update, "redefines or skips a study")
def redefine_a_study(coordinator):
    coordinator.send(coordinator.create_update(studies=[create_terms(0, 100.0)]))


@register_attack(
    "fewer than K",
    (Mutation(SiteRound.accept_plan, "fewer than K"), None),
    (Mutation(SiteRound.accept_plan, "fewer than K"), NO_FLOOR, "too few sites"),
)
def plan_a_small_cohort(coordinator):
    coordinator.run_round(coordinator.start_trials(), cohorts=[[0, *COLLUDERS]])


@register_checked_attack(SiteRound.accept_plan, "a cohort has a site that is not a participant")
def shrink_the_participants(coordinator):
    coordinator.submit_round(coordinator.start_trials(), [0], participants=[0, *COLLUDERS])


@register_checked_attack(SiteRound.accept_plan, "does not list this site as a participant")
def omit_the_receiver_from_the_participants(coordinator):
    others = coordinator.everyone[1:]
    coordinator.submit_round(coordinator.start_trials(), [0], participants=others, cohorts=[others])


@register_checked_attack(SiteRound._check_survivors, "a survivor is not a participant")
def list_survivors_that_are_not_participants(coordinator):
    others = coordinator.everyone[1:]
    evaluation_ids = coordinator.start_trials()
    planned = coordinator.submit_round(
        evaluation_ids, others, participants=others, cohorts=[others]
    )
    coordinator.send_commit(planned, coordinator.everyone, others)


@register_checked_attack(
    SiteRound._check_survivors, "split a group", "split group", n=8, k=6, group_size=2
)
def split_a_group(coordinator):
    coordinator.run_round(coordinator.start_trials(), coordinator.everyone[1:])


@register_checked_attack(rounds._check_plan_form, "repeated or out of order", "released twice")
def repeat_an_evaluation_in_a_plan(coordinator):
    cohorts = [coordinator.everyone, coordinator.everyone[1:]]
    coordinator.run_round(coordinator.start_trials() * 2, cohorts=cohorts)
