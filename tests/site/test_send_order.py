"""The order in which a site sends the messages of one batch."""

from blindtune.protocol import messages
from tests.lying_coordinator.coordinator import LyingCoordinator


def test_the_messages_closest_to_a_release_are_sent_first_and_the_barrier_answer_last():
    coordinator = LyingCoordinator(n=4, k=3, c=0)
    first_id, second_id = coordinator.start_trials(2)
    committed = coordinator.submit_round([first_id])
    plan = coordinator.create_plan(coordinator.open_round(), [second_id])
    core = coordinator.sites[0].core
    for request in (
        messages.Barrier(1, messages.NO_IDS),
        messages.Open(plan.round_id + 1, None),
        plan,
        messages.Commit(committed.round_id, committed.digest, plan.participants, is_sealed=True),
    ):
        core.handle_message(0, request)
    names = [type(message).__name__ for _, message in core.collect_effects().messages]
    assert names == ["SealedShares", "Submit", "Escrow", "BarrierAnswer"]
