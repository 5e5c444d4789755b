"""The shape of the transition table."""

from blindtune.coordinator.rounds.phases import COMMITTED_PHASES, TRANSITIONS, Phase, RoundEvent


def find_reachable_phases(first_phase, excluded_event=None, excluded_phase=None):
    phases, pending = set(), [first_phase]
    while pending:
        if (phase := pending.pop()) not in phases | {excluded_phase}:
            phases.add(phase)
            pending += [to for event, to in TRANSITIONS[phase].items() if event != excluded_event]
    return phases


def test_every_phase_is_reachable_and_none_repeats():
    resumed_phases = {Phase.RESUMPTION, Phase.RESUBMISSION}
    assert find_reachable_phases(Phase.ESCROW) == set(Phase) - resumed_phases
    assert TRANSITIONS[Phase.RESUMPTION] == TRANSITIONS[Phase.ACKNOWLEDGEMENT]
    assert TRANSITIONS[Phase.RESUBMISSION] == TRANSITIONS[Phase.SUBMISSION]
    for phase, transitions in TRANSITIONS.items():
        assert all(phase not in find_reachable_phases(to) for to in transitions.values())


def test_a_release_needs_a_commit_and_a_commit_keeps_its_open_evaluations():
    uncommitted = find_reachable_phases(Phase.ESCROW, excluded_phase=Phase.SEALED_SHARES)
    assert not uncommitted & {Phase.RELEASED, *COMMITTED_PHASES}
    committed = find_reachable_phases(Phase.SEALED_SHARES, RoundEvent.ALL_EVALUATIONS_CLOSED)
    assert committed == {Phase.RELEASED, *COMMITTED_PHASES}
