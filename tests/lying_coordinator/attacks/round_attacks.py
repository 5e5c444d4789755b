"""Attacks that try to unmask two different sums of one evaluation, or a sum of too few sites."""

from msgspec.structs import replace

from blindtune.crypto import masks
from blindtune.protocol import plan, sealed_shares, site_round
from blindtune.protocol.site_round import SiteRound
from blindtune.site.core.assignments import Assignments
from blindtune.site.core.rounds import SiteRounds
from blindtune.site.core.state_machine import SiteCore
from blindtune.site.ledger.state import LedgerState
from tests.lying_coordinator.attacks.registry import (
    COLLUDERS,
    register_attack,
    register_checked_attack,
)
from tests.lying_coordinator.mutation import Mutation

NO_QUORUM = Mutation(SiteRound._verify_evidence, "valid confirmations")
NO_FLOOR = Mutation(SiteRound._check_survivors, "fewer survivors than its floor")
NO_LOCK = Mutation(Assignments.select_servable, "LOCKED")


@register_attack(
    "valid confirmations",
    (Mutation(site_round.compute_confirmation_statement, ", commit.survivors", ""), None),
    (NO_QUORUM, None),
)
def send_different_survivor_sets(coordinator):
    planned = coordinator.submit_round(coordinator.start_trials())
    macs = coordinator.send_commit(planned, coordinator.everyone, [0, 1])
    macs |= coordinator.send_commit(planned, coordinator.everyone[1:], [2, 3])
    coordinator.request_reveals(planned, macs, [0, 1, 2, 3])


@register_attack(
    "valid confirmations",
    (NO_QUORUM, "too few sites"),
    (Mutation(sealed_shares.seal_shares, " ^ confirmation_pads.incoming", ""), "too few sites"),
    (
        Mutation(sealed_shares.select_key_sharing, "roster.minimum_cohort_size", "3"),
        "too few sites",
    ),
    (
        Mutation(site_round.compute_confirmation_statement, ", commit.survivors", ""),
        "too few sites",
    ),
)
def isolate_two_sites_with_a_survivor_set_per_site(coordinator):
    """Requests K shares of the self masks of sites 0 and 1, and of all other escrow keys."""
    planned = coordinator.submit_round(coordinator.start_trials())
    for receiver in coordinator.honest:
        coordinator.finish_round(planned, [0, 1, 2 + receiver % 3, *COLLUDERS], [receiver])


@register_attack("valid confirmations", (NO_QUORUM, None))
def send_different_plans(coordinator):
    evaluation_ids, round_id = coordinator.start_trials(), coordinator.open_round()
    macs = {}
    for receivers, slack in (([0, 1], 2), ([2, 3], 3)):
        planned = coordinator.create_plan(round_id, evaluation_ids, slack=slack)
        coordinator.send_plan(planned, receivers)
        macs |= coordinator.send_commit(planned, coordinator.everyone, receivers)
    coordinator.request_reveals(planned, macs, [2, 3])


@register_checked_attack(SiteRounds._has_accepted, "another plan already")
def send_a_second_plan(coordinator):
    planned = coordinator.submit_round(evaluation_ids := coordinator.start_trials())
    cohorts = [coordinator.everyone[1:]]
    coordinator.send_plan(coordinator.create_plan(planned.round_id, evaluation_ids, cohorts))


@register_checked_attack(SiteRounds._confirm_round, "other confirmed survivors")
def send_a_second_survivor_set(coordinator):
    planned = coordinator.run_round(coordinator.start_trials())
    coordinator.finish_round(planned, coordinator.everyone[1:])


@register_checked_attack(SiteRound._check_survivors, "another plan digest")
def commit_another_plan(coordinator):
    planned = coordinator.submit_round(coordinator.start_trials())
    coordinator.finish_round(replace(planned, digest=bytes(32)), coordinator.everyone)


@register_attack(
    None,
    (NO_LOCK, "released twice"),
    (Mutation(SiteRounds._confirm_round, "RoundConfirmed"), "released twice"),
)
def retry_without_one_site(coordinator):
    coordinator.run_round(evaluation_ids := coordinator.start_trials())
    coordinator.run_round(evaluation_ids, cohorts=[coordinator.everyone[1:]])


@register_attack(
    None,
    (Mutation(LedgerState.apply_entry, "|= LOCKED"), "released twice"),
    (
        Mutation(
            SiteCore._persist,
            "not isinstance(entry, ScoresStored)",
            "not hasattr(entry, 'survivors')",
        ),
        "released twice",
    ),
)
def retry_after_restarts(coordinator):
    coordinator.run_round(evaluation_ids := coordinator.start_trials())
    coordinator.restart_sites(coordinator.honest)
    coordinator.run_round(evaluation_ids, cohorts=[coordinator.everyone[1:]])


LOCK_ONLY_COHORT = Mutation(
    SiteRounds._confirm_round,
    "survivors, scope_ids",
    "survivors, scope_ids[held.cohorts.select_evaluations(self._site_index)]",
)


@register_attack(None, (LOCK_ONLY_COHORT, "released twice"))
def retry_with_confirmers_from_outside_the_cohort(coordinator):
    evaluation_ids = coordinator.start_trials()
    planned = coordinator.submit_round(evaluation_ids, cohorts=[[0, 1, 2, *COLLUDERS]])
    coordinator.finish_round(planned, coordinator.everyone, [2, 3, 4])
    coordinator.run_round(evaluation_ids, cohorts=[[0, 1, 3, *COLLUDERS]])


@register_checked_attack(SiteRounds._confirm_round, "in a later round", "released twice")
def finish_a_round_after_its_retry(coordinator):
    first = coordinator.submit_round(evaluation_ids := coordinator.start_trials())
    coordinator.run_round(evaluation_ids, cohorts=[coordinator.everyone[1:]])
    coordinator.finish_round(first, coordinator.everyone)


@register_checked_attack(SiteRounds._accept_plan, "follows that of round", "released twice")
def send_plans_in_decreasing_order(coordinator):
    evaluation_ids, lower_round_id = coordinator.start_trials(), coordinator.open_round()
    higher = coordinator.submit_round(evaluation_ids)
    lower = coordinator.create_plan(lower_round_id, evaluation_ids, [coordinator.everyone[1:]])
    coordinator.send_plan(lower)
    for planned in (lower, higher):
        coordinator.finish_round(planned, coordinator.everyone)


NO_PROOF = Mutation(SiteRound._verify_evidence, "no proof of a submission")


@register_attack(
    "no proof of a submission",
    (NO_PROOF, "too few sites"),
    (Mutation(SiteRound.seal_shares, " ^ proof_pads.ravel()", ""), "too few sites"),
)
def list_phantom_survivors(coordinator):
    """Site 0 submits under another plan, whose other honest participants do not survive."""
    evaluation_ids, round_id = coordinator.start_trials(), coordinator.open_round()
    few = [0, 1, 2, *COLLUDERS]
    coordinator.send_plan(coordinator.create_plan(round_id, evaluation_ids, [few], few), [0])
    planned = coordinator.create_plan(round_id, evaluation_ids)
    coordinator.send_plan(planned, [1, 2, 3, 4])
    coordinator.finish_round(planned, [0, 3, 4, *COLLUDERS], [1, 2, 3, 4])


UNBOUND_MASKS = Mutation(masks.generate_masks, "(plan_digest, zeros", "(bytes(32), zeros")
UNBOUND_PADS = Mutation(sealed_shares.derive_pads, "b'pad', statement", "b'pad', b''")


@register_attack(
    "no proof of a submission",
    (NO_PROOF, UNBOUND_MASKS, "too few sites"),
    (UNBOUND_PADS, UNBOUND_MASKS, "too few sites"),
)
def add_a_vector_of_another_plan(coordinator):
    (first, second), round_id = coordinator.start_trials(2), coordinator.open_round()
    coordinator.send_plan(coordinator.create_plan(round_id, [first]), [0])
    planned = coordinator.create_plan(round_id, [second])
    coordinator.send_plan(planned, [1, 2, 3, 4])
    coordinator.finish_round(planned, coordinator.everyone, [1, 2, 3, 4])


@register_attack(
    None,
    (
        Mutation(
            SiteRound.submit_values, "sum_self_masks(self_seeds", "sum_self_masks(self_seeds[:, :0]"
        ),
        "too few sites",
    ),
    (
        Mutation(masks.generate_masks, "yield masks", "masks[:, -1] = 0; yield masks"),
        "too few sites",
    ),
    (Mutation(SiteRound.submit_values, "cohorts.participants", "[]"), "too few sites"),
    (
        Mutation(
            SiteRound._create_reveal,
            "*self._select_shares(layers)",
            "self._held_shares.tobytes()",
        ),
        "too few sites",
    ),
    (Mutation(SiteRound.seal_shares, "if is_survivor", "if True"), "too few sites"),
    (
        Mutation(SiteRound._derive_shares, "return ", "return self._secrets + 0 * "),
        "too few sites",
    ),
)
def declare_a_submitter_as_a_dropout(coordinator):
    """Needs both kinds of mask, on the checksum too, and only one share per participant."""
    coordinator.run_round(coordinator.start_trials(), coordinator.everyone[1:])


@register_attack(
    None,
    (
        Mutation(plan.PlanCohorts.compute_sigmas, " - colluder_count", ""),
        "too little noise",
    ),
)
def subtract_the_noise_of_the_colluders(coordinator):
    coordinator.run_round(coordinator.start_trials(), [0, 1, 2, *COLLUDERS])


@register_attack(
    None,
    (Mutation(plan.PlanCohorts.compute_sigmas, "max(colluder_count, 1)"), "too little noise"),
    n=3,
    k=2,
    c=0,
)
def subtract_the_noise_of_one_member(coordinator):
    """The roster declares no colluder, but each member knows its own noise."""
    coordinator.run_round(coordinator.start_trials(), [0, 1])
    coordinator.sites[1].submissions[0].sigmas[:] = 0


@register_checked_attack(SiteRound.accept_commit, "which did not submit")
def list_abstainers_as_survivors(coordinator):
    evaluation_ids = coordinator.start_trials()
    coordinator.send_commit(coordinator.submit_round(evaluation_ids), coordinator.everyone, [1, 2])
    coordinator.run_round(evaluation_ids, coordinator.everyone)


@register_attack("fewer survivors than its floor", (NO_FLOOR, "too few sites"))
def commit_one_honest_survivor(coordinator):
    coordinator.run_round(coordinator.start_trials(), [0, *COLLUDERS])


@register_attack(
    "fewer survivors than its floor",
    (Mutation(plan.PlanCohorts.meets_floors, ".any()", ".all()"), "too few sites"),
)
def shorten_one_cohort_of_two(coordinator):
    cohorts = [coordinator.everyone, [0, 1, 2, *COLLUDERS]]
    coordinator.run_round(coordinator.start_trials(2), [0, 3, 4, *COLLUDERS], cohorts=cohorts)


@register_attack(
    "valid confirmations",
    (Mutation(sealed_shares.seal_shares, " ^ confirmation_pads.incoming", ""), "too few sites"),
)
def mix_sealed_shares_seeds_and_late_plans_for_two_survivor_sets(coordinator):
    """Site 0 seals its own secret as a survivor, while a quorum with a late site drops it."""
    planned = coordinator.submit_round(coordinator.start_trials(), [0, 1, 2, 3])
    coordinator.finish_round(planned, [0, 1, 2, 3, *COLLUDERS], [0])
    coordinator.send_late_plan(planned)
    coordinator.finish_round(planned, [1, 2, 3, *COLLUDERS], [1, 2, 3, 4])
    coordinator.request_seeds(planned)


@register_checked_attack(
    SiteRound.reveal_seeds, "before this site revealed", "too few sites", n=9, k=5, c=0
)
def request_seeds_without_a_quorum(coordinator):
    """Sites 1 to 8 each count site 0 as a dropout, which itself counts as a survivor."""
    planned = coordinator.submit_round(coordinator.start_trials())
    coordinator.send_commit(planned, coordinator.everyone, [0])
    for half in ([1, 2, 3, 4], [5, 6, 7, 8]):
        coordinator.send_commit(planned, sorted({*half, 4, 5}), half)
    coordinator.request_seeds(planned)


@register_attack(
    "is not a survivor",
    (Mutation(SiteRound.reveal_seeds, "is not a survivor"), "too few sites"),
    (
        Mutation(SiteRound.reveal_seeds, " & ~survivors", ""),
        "too few sites",
    ),
)
def request_every_seed_of_a_finished_round(coordinator):
    coordinator.request_seeds(
        coordinator.run_round(coordinator.start_trials(), coordinator.everyone[1:])
    )
