"""One round: its phase, and the handler that does the phase's work."""

from blindtune.coordinator.rounds import preparation_phases, unmasking_phases
from blindtune.coordinator.rounds.context import RoundContext
from blindtune.coordinator.rounds.phase_handler import PhaseHandler, RoundData
from blindtune.coordinator.rounds.phases import TRANSITIONS, Phase, RoundEvent
from blindtune.coordinator.rounds.release_phase import MaskRemovalPhase
from blindtune.coordinator.rounds.submission_phase import ResubmissionPhase, SubmissionPhase
from blindtune.schema.errors import BlindtuneError

_HANDLER_TYPES: dict[Phase, type[PhaseHandler]] = {
    Phase.ESCROW: preparation_phases.EscrowPhase,
    Phase.ACKNOWLEDGEMENT: preparation_phases.AcknowledgementPhase,
    Phase.RESUMPTION: preparation_phases.ResumptionPhase,
    Phase.PREPARED: preparation_phases.PreparedPhase,
    Phase.SUBMISSION: SubmissionPhase,
    Phase.RESUBMISSION: ResubmissionPhase,
    Phase.SEALED_SHARES: unmasking_phases.SealedSharesPhase,
    Phase.REVEAL: unmasking_phases.RevealPhase,
    Phase.REPAIR: unmasking_phases.RepairPhase,
    Phase.MASK_REMOVAL: MaskRemovalPhase,
}


class InvalidTransitionError(BlindtuneError):
    """The leader applied an event that `TRANSITIONS` does not allow in the round's phase."""


class Round:
    """Changes its phase only through `TRANSITIONS`."""

    def __init__(self, context: RoundContext, data: RoundData, phase: Phase, now: float) -> None:
        self._context = context
        self.data = data
        self._enter_phase(phase, now)

    def apply_event(self, event: RoundEvent, now: float) -> None:
        """Enter the phase that follows `event`."""
        if event not in TRANSITIONS[self.phase]:
            raise InvalidTransitionError(
                f"round {self.data.round_id} cannot handle {event} in {self.phase}"
            )
        self._enter_phase(TRANSITIONS[self.phase][event], now)

    def advance_phases(self, now: float) -> None:
        """Pass through every phase that has ended."""
        while event := self.handler.advance_phase(now):
            self.apply_event(event, now)

    def _enter_phase(self, phase: Phase, now: float) -> None:
        self.phase = phase
        self.handler = _HANDLER_TYPES.get(phase, PhaseHandler)(self._context, self.data, now)
