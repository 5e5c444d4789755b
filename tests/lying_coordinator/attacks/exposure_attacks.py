"""Attacks that try to separate two members of a group at less than the exposure charge.

Sites 0 and 1 form a group. A release at weight 1 and total noise 0.2 costs 25 of a budget of 50.
"""

import numpy as np
from msgspec.structs import replace

from blindtune.protocol.frozen_encoding import encode_plan
from blindtune.protocol.messages import ExposureStatement
from blindtune.protocol.plan import PlanCohorts
from blindtune.protocol.plan_values import PlanValues
from blindtune.schema.study import Outcome
from blindtune.site.core import rounds
from blindtune.site.core.budgets import SiteBudgets
from blindtune.site.core.rounds import SiteRounds
from blindtune.site.ledger.state import LedgerState
from tests.lying_coordinator.attacks.registry import register_attack, register_checked_attack
from tests.lying_coordinator.coordinator import create_ids
from tests.lying_coordinator.mutation import Mutation

PAIRS = {"n": 8, "k": 6, "group_size": 2, "exposure_budget": 50.0}
COHORT = [0, 2, 3, 4, 5, 6, 7]
RELEASE_COUNT = 6


def _run_split_round(coordinator, evaluation_ids, **changes):
    changes = {"cohorts": [COHORT], "split_sites": [0], "slack": 0} | changes
    coordinator.run_round(evaluation_ids, **changes)


@register_attack(
    None, (Mutation(SiteRounds._submit_or_abstain, "charge_exposure"), "exposed"), **PAIRS
)
def split_a_group_beyond_the_budget(coordinator):
    for _ in range(RELEASE_COUNT):
        _run_split_round(coordinator, coordinator.start_trials())


@register_attack(
    None,
    (Mutation(SiteBudgets.charge_exposure, "ExposureCharged"), "exposed"),
    (
        Mutation(
            LedgerState._apply_update,
            "self.position = update.position",
            "self.position = update.position; self.exposure_units = self._sum_charges("
            "trials.exposure, np.arange(len(trials)))",
        ),
        "exposed",
    ),
    **PAIRS,
)
def reset_the_exposure_with_abandonments_and_restarts(coordinator):
    for _ in range(RELEASE_COUNT):
        _run_split_round(coordinator, evaluation_ids := coordinator.start_trials())
        coordinator.close_evaluation(evaluation_ids[0], Outcome.ABANDONED)
        coordinator.restart_sites([0])


@register_attack(
    None,
    (
        Mutation(
            SiteBudgets.charge_exposure,
            "charges > trials.exposure[rows]",
            "trials.exposure[rows] == 0",
        ),
        "exposed",
    ),
    **PAIRS,
)
def pay_only_for_a_cheap_first_attempt(coordinator):
    for _ in range(RELEASE_COUNT):
        evaluation_ids = coordinator.start_trials()
        coordinator.submit_round(
            evaluation_ids, cohorts=[COHORT], split_sites=[0], noise_factors=np.array([100.0])
        )
        _run_split_round(coordinator, evaluation_ids)


@register_attack(
    None,
    (Mutation(LedgerState.apply_entry, "exposure_units |=", "exposure_units ="), "exposed"),
    **PAIRS,
)
def restore_a_lower_exposure(coordinator):
    """The statement also claims that the next evaluation has been paid for."""
    for _ in range(RELEASE_COUNT):
        ids = coordinator.start_trials()
        statement = ExposureStatement({"default": 1e-9}, create_ids(ids), np.array([24.9]))
        coordinator.synchronize([0], exposure=statement)
        _run_split_round(coordinator, ids)


@register_attack(
    None,
    (Mutation(SiteBudgets.charge_exposure, "remaining_units < 0", "False"), "exposed"),
    **PAIRS,
)
def restore_exposure_charges_beyond_the_budget(coordinator):
    """A restored charge must not admit a release that the filter never accepted."""
    for _ in range(RELEASE_COUNT):
        ids = coordinator.start_trials()
        statement = ExposureStatement({"default": 26.0}, create_ids(ids), np.array([26.0]))
        coordinator.synchronize([0], exposure=statement)
        _run_split_round(coordinator, ids)


@register_checked_attack(
    PlanCohorts._check_fields, "split_weights must be in", "too few sites", **PAIRS
)
def fill_the_cohort_with_negligible_weights(coordinator):
    weights = np.array([1 / 2048])
    coordinator.run_round(
        coordinator.start_trials(), split_sites=range(2, 8), split_weights=weights, slack=0
    )


@register_checked_attack(
    PlanValues._check_effective_sizes,
    "permit an effective cohort size",
    "too few sites",
    **PAIRS | {"n": 12, "k": 9},
)
def give_one_group_nearly_all_of_the_weight(coordinator):
    weights = np.array([0.01])
    coordinator.run_round(
        coordinator.start_trials(), split_sites=range(2, 12), split_weights=weights
    )


@register_checked_attack(
    PlanValues._check_effective_sizes,
    "permit an effective cohort size",
    "too few sites",
    **PAIRS | {"n": 12, "k": 9},
)
def fill_the_cohort_at_the_lowest_valid_weight(coordinator):
    weights = np.array([1 / 1024])
    coordinator.run_round(
        coordinator.start_trials(), split_sites=range(2, 12), split_weights=weights, slack=0
    )


@register_checked_attack(
    PlanCohorts._check_fields, "noise_factors must be at least 1", "too little noise", **PAIRS
)
def lower_the_noise_with_a_factor(coordinator):
    changes = {"split_weights": np.array([0.1]), "noise_factors": np.array([0.5])}
    _run_split_round(coordinator, coordinator.start_trials(), **changes)


@register_checked_attack(rounds._check_plan_form, "form of version", **PAIRS)
def send_a_plan_of_version_1(coordinator):
    coordinator.run_round(coordinator.start_trials(), version=1)


@register_checked_attack(PlanCohorts._check_fields, "a split member is in a whole group", **PAIRS)
def add_a_split_weight_to_a_member_of_a_whole_group(coordinator):
    coordinator.submit_round(coordinator.start_trials(), [1], split_sites=[0])


@register_attack(
    "plan digest does not match",
    (Mutation(encode_plan, "plan.noise_factors.astype('<f8').tobytes(), ", ""), "exposed"),
    **PAIRS,
)
def promise_more_noise_to_the_split_member_only(coordinator):
    """Site 0 pays for twice the noise, of which it adds only its own part."""
    for _ in range(7):
        evaluation_ids, round_id = coordinator.start_trials(), coordinator.open_round()
        plan = coordinator.create_plan(round_id, evaluation_ids, [COHORT], split_sites=[0], slack=0)
        coordinator.send_plan(replace(plan, noise_factors=np.array([2.0])), [0])
        coordinator.send_plan(plan, coordinator.everyone[1:])
        coordinator.finish_round(plan, coordinator.everyone)


@register_checked_attack(
    PlanValues.__init__,
    "is not of dataset",
    "split group",
    dataset_groups={"ct": [[0, 1], [2, 3], [4, 5], [6, 7]], "mri": [[0, 2, 3], [4, 5], [6, 7]]},
    **PAIRS,
)
def plan_a_study_with_the_groups_of_another_dataset(coordinator):
    coordinator.run_round(coordinator.start_trials(), cohorts=[COHORT], dataset="mri")
