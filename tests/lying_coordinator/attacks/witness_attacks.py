"""Attacks on the share threshold, and on the sites that confirm a round without its shares.

With n = 7, K = 5 and c = 2, the threshold is 3: one honest share completes the colluders' two.
"""

import numpy as np
from msgspec.structs import replace

from blindtune.protocol import messages, share_holder
from blindtune.protocol.share_holder import ShareHolder
from blindtune.protocol.witness import Witness
from blindtune.site.core.round_history import RoundHistory
from blindtune.site.core.rounds import SiteRounds
from tests.lying_coordinator.attacks.late_plan_attacks import (
    FIRST_COHORT,
    HOLDER,
    NO_HISTORY_LIMIT,
    run_second_round,
    submit_first_round,
)
from tests.lying_coordinator.attacks.registry import (
    COLLUDERS,
    register_attack,
    register_checked_attack,
)
from tests.lying_coordinator.attacks.round_attacks import LOCK_ONLY_COHORT
from tests.lying_coordinator.mutation import Mutation

WITNESS, PARTICIPANTS = HOLDER, [0, 1, 2, 4, *COLLUDERS]


def finish_with_witness(coordinator, planned, survivors=FIRST_COHORT, holders=(0, 1)):
    coordinator.send(coordinator.create_late_plan(planned), [WITNESS])
    confirmations = coordinator.send_commit(planned, survivors, [*holders, WITNESS])
    coordinator.request_reveals(planned, confirmations, holders)
    return confirmations


def submit_without_witness(coordinator):
    round_id = coordinator.open_round(receivers=PARTICIPANTS)
    ids = coordinator.start_trials()
    planned = coordinator.create_plan(round_id, ids, [PARTICIPANTS], PARTICIPANTS)
    coordinator.send_plan(planned, PARTICIPANTS)
    return planned


@register_attack(
    None,
    (
        Mutation(share_holder.compute_share_threshold, "return overlap", "return overlap - 1"),
        "too few sites",
    ),
)
def combine_the_shares_of_the_colluders(coordinator):
    coordinator.submit_round(coordinator.start_trials())


@register_attack(
    None,
    (
        Mutation(
            share_holder.select_round_sharing,
            "max(share_threshold, least_threshold)",
            "share_threshold",
        ),
        "too few sites",
    ),
)
def request_a_threshold_that_the_colluders_reach(coordinator):
    coordinator.share_threshold = len(COLLUDERS)
    coordinator.submit_round(coordinator.start_trials())


@register_attack("but the round opened with 5")
def plan_with_another_threshold(coordinator):
    coordinator.share_threshold = 5
    round_id = coordinator.open_round()
    planned = coordinator.create_plan(round_id, coordinator.start_trials(), share_threshold=3)
    assert coordinator.send_plan(planned) == COLLUDERS


@register_attack(None)
def open_a_round_again_with_a_lower_threshold(coordinator):
    coordinator.share_threshold = 5
    round_id = coordinator.open_round()
    (escrows,) = map(dict, coordinator.escrows.values())
    responses = coordinator.send(messages.Open(round_id, coordinator.get_sessions(), 3))
    for index in coordinator.honest:
        assert responses[index][0].share_ciphertexts == escrows[index].share_ciphertexts


@register_attack(None)
def open_a_round_with_a_threshold_per_site(coordinator):
    """Site 4 derives its share of site 0's secrets under one threshold, and decrypts it under the
    other. It gets only zeros, so its reveal is the keystream itself.
    """
    round_id = coordinator.round_id = coordinator.round_id + 1
    coordinator.send(messages.Open(round_id, coordinator.get_sessions(), 3), [4])
    coordinator.share_threshold = 5
    escrows = coordinator.collect_escrows(round_id, receivers=[0, 1, 2, 3])
    coordinator.route_shares(round_id, escrows, [0, 1, 2, 3])
    size = len(coordinator.sites[4].rounds[0].escrow.share_ciphertexts)
    senders = coordinator.encode_sites(coordinator.everyone)
    coordinator.send(messages.Shares(round_id, senders, bytes(size)), [4])
    dealer, holder = (coordinator.sites[index].rounds[0] for index in (0, 4))
    held = holder._held_shares[0].tobytes()
    shares = dealer._derive_shares(np.array([4]), is_outgoing=True)[0]
    assert not any(share.tobytes() in held for share in shares)
    participants = [0, 1, 2, 3, *COLLUDERS]
    ids = coordinator.start_trials()
    planned = coordinator.create_plan(round_id, ids, [participants], participants)
    coordinator.send_plan(planned, participants)
    coordinator.send(coordinator.create_late_plan(planned), [4])
    coordinator.request_reveals(planned, coordinator.send_commit(planned, participants))


@register_attack(None, (LOCK_ONLY_COHORT, "released twice"))
def retry_with_a_witness(coordinator):
    evaluation_ids = coordinator.start_trials()
    finish_with_witness(coordinator, submit_first_round(coordinator, evaluation_ids))
    run_second_round(coordinator, evaluation_ids)


@register_checked_attack(SiteRounds._confirm_round, "in a later round", "released twice")
def call_a_witness_after_the_retry(coordinator):
    evaluation_ids = coordinator.start_trials()
    first = submit_first_round(coordinator, evaluation_ids)
    run_second_round(coordinator, evaluation_ids)
    finish_with_witness(coordinator, first)


@register_attack(None, (NO_HISTORY_LIMIT, "released twice"))
def call_a_witness_after_the_retry_and_a_restart(coordinator):
    evaluation_ids = coordinator.start_trials()
    first = submit_first_round(coordinator, evaluation_ids)
    second = run_second_round(coordinator, evaluation_ids)
    coordinator.send(coordinator.create_update(ended_round_ids=[second.round_id]), [WITNESS])
    coordinator.restart_sites([WITNESS])
    finish_with_witness(coordinator, first)


def run_two_quorums(coordinator, reset_witness):
    """The witness is in two quorums, of which only one counts site 0 as a survivor."""
    planned = submit_without_witness(coordinator)
    finish_with_witness(coordinator, planned, PARTICIPANTS, [0, 1])
    reset_witness(coordinator.create_update(ended_round_ids=[planned.round_id]))
    finish_with_witness(coordinator, planned, PARTICIPANTS[1:], [2, 4])


@register_checked_attack(SiteRounds._confirm_round, "other confirmed survivors", "too few sites")
def send_a_restarted_witness_a_second_survivor_set(coordinator):
    run_two_quorums(coordinator, lambda _: coordinator.restart_sites([WITNESS]))


@register_attack(
    None,
    (Mutation(RoundHistory.has_opened, "round_id in", "None in"), "too few sites"),
    (Mutation(SiteRounds._join_committed_round, "_record_opening"), "too few sites"),
)
def reopen_an_ended_round_at_a_witness(coordinator):
    run_two_quorums(coordinator, lambda update: coordinator.send(update, [WITNESS]))


@register_attack(None, (NO_HISTORY_LIMIT, "too few sites"))
def reopen_an_ended_round_at_a_restarted_witness(coordinator):
    def reset_witness(update):
        coordinator.send(update, [WITNESS])
        coordinator.restart_sites([WITNESS])

    run_two_quorums(coordinator, reset_witness)


@register_attack(
    "valid confirmations",
    (
        Mutation(
            share_holder.compute_witness_statement,
            "compute_confirmation_statement(commit)",
            "commit.plan_digest",
        ),
        "too few sites",
    ),
    (
        Mutation(ShareHolder._verify_witnesses, "verify_signature(", "any(signature) or ("),
        "too few sites",
    ),
)
def reuse_a_signature_for_other_survivors(coordinator):
    planned = submit_without_witness(coordinator)
    signed = finish_with_witness(coordinator, planned, PARTICIPANTS, [0, 1])[WITNESS]
    confirmations = coordinator.send_commit(planned, PARTICIPANTS[1:], [2, 4])
    coordinator.request_reveals(planned, confirmations | {WITNESS: signed}, [2, 4])


@register_attack(
    "valid confirmations",
    (
        Mutation(
            ShareHolder._verify_evidence,
            "confirmers | self._verify_witnesses(request, commit)",
            "confirmers * 1 + self._verify_witnesses(request, commit)",
        ),
        None,
    ),
)
def count_each_colluder_as_a_holder_and_as_a_witness(coordinator):
    planned = coordinator.submit_round(coordinator.start_trials())
    confirmations = coordinator.send_commit(planned, coordinator.everyone, [0])
    coordinator.request_reveals(planned, confirmations, [0])
    site = coordinator.sites[0]
    statement = share_holder.compute_witness_statement(coordinator.roster, site.rounds[0].commit)
    site.alarms.clear()
    request = replace(
        site.received[-1],
        witnesses=coordinator.encode_sites(COLLUDERS),
        witness_signatures=b"".join(coordinator.keys[i].sign(statement) for i in COLLUDERS),
    )
    coordinator.send(request, [0])


@register_attack(
    "no proof of a submission",
    (
        Mutation(ShareHolder._verify_evidence, "survivors & ~confirmers", "survivors & ~quorum"),
        None,
    ),
)
def list_a_witness_as_a_survivor(coordinator):
    """The witness has escrowed, but is sent no shares."""
    evaluation_ids, round_id = coordinator.start_trials(), coordinator.round_id + 1
    coordinator.route_shares(round_id, coordinator.collect_escrows(round_id), PARTICIPANTS)
    planned = coordinator.create_plan(round_id, evaluation_ids)
    coordinator.send_plan(planned, PARTICIPANTS)
    finish_with_witness(coordinator, planned, coordinator.everyone)


@register_checked_attack(Witness.reveal_shares, "holds none")
def send_a_witness_its_shares_after_it_has_signed(coordinator):
    evaluation_ids, round_id = coordinator.start_trials(), coordinator.round_id + 1
    coordinator.route_shares(
        round_id, escrows := coordinator.collect_escrows(round_id), PARTICIPANTS
    )
    planned = coordinator.create_plan(round_id, evaluation_ids)
    confirmations = finish_with_witness(coordinator, planned, coordinator.everyone, [])
    coordinator.route_shares(round_id, escrows, [WITNESS])
    coordinator.send_late_plan(planned, [WITNESS])
    assert coordinator.send_plan(planned, [WITNESS]) == COLLUDERS
    coordinator.request_reveals(planned, confirmations, [WITNESS])
    assert not any(isinstance(r, messages.Reveal) for r in coordinator.sites[WITNESS].responses)


@register_attack(
    "fewer survivors than its floor", (Mutation(Witness.accept_commit, "_check_survivors"), None)
)
def send_a_witness_too_few_survivors(coordinator):
    finish_with_witness(coordinator, submit_without_witness(coordinator), [0, *COLLUDERS], [])
