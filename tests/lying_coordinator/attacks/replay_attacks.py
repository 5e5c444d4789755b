"""Attacks that reuse messages, round ids or sessions."""

from blindtune.crypto.keys import TAG_SIZE
from blindtune.crypto.pair_keys import PairKeys
from blindtune.protocol import messages, sessions, site_round
from blindtune.protocol.site_round import SiteRound
from blindtune.site.core.rounds import SiteRounds
from blindtune.site.ledger.state import LedgerState
from tests.lying_coordinator.attacks.registry import (
    COLLUDERS,
    register_attack,
    register_checked_attack,
)
from tests.lying_coordinator.coordinator import (
    FIRST_ID,
)
from tests.lying_coordinator.mutation import Mutation


@register_attack(
    "valid confirmations",
    (Mutation(PairKeys.derive_keys, "keys[:, 1]", "keys[:, 0]"), None),
)
def reflect_confirmations(coordinator):
    planned = coordinator.submit_round(coordinator.start_trials())
    own_macs = coordinator.send_commit(planned, coordinator.everyone, [0])[0].macs
    reflected = {
        peer: messages.Confirm(planned.round_id, own_macs[peer * TAG_SIZE :])
        for peer in coordinator.everyone
    }
    coordinator.request_reveals(planned, reflected, [0])


@register_attack(
    "valid confirmations",
    (Mutation(SiteRound._verify_confirmations, "hmac.compare_digest", "max"), None),
)
def replay_confirmations_of_an_earlier_round(coordinator):
    first, second = ([evaluation_id] for evaluation_id in coordinator.start_trials(2))
    macs = coordinator.send_commit(coordinator.submit_round(first), coordinator.everyone)
    planned = coordinator.submit_round(second)
    coordinator.send_commit(planned, coordinator.everyone, [0])
    coordinator.request_reveals(planned, macs, [0])


@register_attack(
    None,
    (
        Mutation(site_round.create_round_context, "round_id.to_bytes(8, 'little') + ", ""),
        "too few sites",
    ),
)
def combine_the_secrets_of_two_rounds(coordinator):
    """The first discloses the escrowed pair seeds of site 0, and the second its self mask."""
    coordinator.run_round(coordinator.start_trials(), coordinator.everyone[1:])
    coordinator.run_round(coordinator.start_trials())


@register_checked_attack(SiteRound.accept_plan, "whose shares this site lacks")
def omit_the_shares_of_a_participant(coordinator):
    evaluation_ids, escrows = coordinator.start_trials(), coordinator.collect_escrows(FIRST_ID + 1)
    coordinator.route_shares(FIRST_ID + 1, {i: escrows[i] for i in coordinator.everyone[1:]})
    coordinator.send_plan(coordinator.create_plan(FIRST_ID + 1, evaluation_ids))


@register_attack(None)
def replay_shares_of_an_earlier_round(coordinator):
    evaluation_ids = coordinator.start_trials()
    escrows = coordinator.collect_escrows(FIRST_ID + 1)
    coordinator.collect_escrows(FIRST_ID + 2)
    coordinator.route_shares(FIRST_ID + 2, escrows)
    planned = coordinator.create_plan(FIRST_ID + 2, evaluation_ids)
    coordinator.finish_round(planned, coordinator.send_plan(planned))


@register_attack("plan digest does not match")
def send_different_session_tables(coordinator):
    evaluation_ids, round_id = coordinator.start_trials(), FIRST_ID + 1
    stale_sessions = coordinator.get_sessions()
    coordinator.restart_sites([4])
    escrows = coordinator.collect_escrows(round_id, stale_sessions, [2])
    escrows = escrows | coordinator.collect_escrows(round_id, None, [0, 1, 3])
    coordinator.route_shares(round_id, escrows, [0, 1, 2, 3])
    others = [0, 1, 2, 3, *COLLUDERS]
    planned = coordinator.create_plan(round_id, evaluation_ids, [others], others)
    coordinator.finish_round(planned, coordinator.send_plan(planned, others), others)


@register_attack("no proof of a submission")
def list_a_participant_that_has_not_escrowed(coordinator):
    """Sites 1 to 4 derive their shares of site 0, so they cannot tell that it dealt none."""
    (first, second), others = coordinator.start_trials(2), [1, 2, 3, 4]
    for round_id, evaluation_id, survivors in [
        (FIRST_ID + 1, first, coordinator.everyone),
        (FIRST_ID + 2, second, coordinator.everyone[1:]),
    ]:
        escrows = coordinator.collect_escrows(round_id, None, others)
        coordinator.route_shares(round_id, escrows | {0: escrows[1]}, others)
        planned = coordinator.create_plan(round_id, [evaluation_id])
        assert coordinator.send_plan(planned, others) == coordinator.everyone[1:]
        coordinator.finish_round(planned, survivors, others)
    coordinator.route_shares(round_id, coordinator.collect_escrows(round_id, None, [0]), [0])
    assert coordinator.send_plan(planned, [0]) == coordinator.everyone
    coordinator.finish_round(planned, coordinator.everyone)


REUSED_ID = Mutation(SiteRounds.open_round, "is not above")


@register_attack(
    "round id is not above",
    (REUSED_ID, None),
    (REUSED_ID, Mutation(SiteRounds._accept_plan, "follows that of round"), "too few sites"),
)
def reuse_the_id_of_an_ended_round(coordinator):
    """The first use discloses the escrowed pair seeds of site 0, the second its self mask."""
    first = coordinator.start_trials()
    planned = coordinator.run_round(first, coordinator.everyone[1:])
    second = coordinator.start_trials(ended_round_ids=[planned.round_id])
    coordinator.open_round(planned.round_id)
    planned = coordinator.create_plan(planned.round_id, second)
    coordinator.finish_round(planned, coordinator.send_plan(planned))


@register_attack(
    "round id is not above",
    (Mutation(LedgerState.apply_entry, "entry.round_id"), None),
)
def reuse_a_round_id_after_restarts(coordinator):
    planned = coordinator.submit_round(coordinator.start_trials())
    coordinator.send(coordinator.create_update(ended_round_ids=[planned.round_id]))
    coordinator.restart_sites(coordinator.honest)
    coordinator.open_round(planned.round_id)


@register_checked_attack(SiteRounds.open_round, "reused with another session table")
def reuse_a_round_id_with_another_table(coordinator):
    round_id = coordinator.open_round()
    coordinator.restart_sites([0])
    coordinator.open_round(round_id, receivers=coordinator.honest[1:])


@register_checked_attack(SiteRounds._record_opening, "round id of another roster version")
def exhaust_the_round_ids(coordinator):
    """A plan with this id would make the ledger refuse all rounds, under later rosters too."""
    coordinator.open_round(2**62)


@register_checked_attack(sessions.SiteSession.load_table, "does not list this site's session")
def send_a_site_its_stale_session(coordinator):
    stale_sessions = coordinator.get_sessions()
    coordinator.restart_sites([0])
    coordinator.open_round(sessions=stale_sessions)


@register_checked_attack(sessions.verify_session, "has an invalid signature")
def substitute_a_session_key(coordinator):
    table = coordinator.get_sessions()
    table[1] = table[6]
    coordinator.send(messages.Open(FIRST_ID + 1, table), [0])
