"""The base class of each phase's behavior, and the data that one phase leaves for the next."""

from dataclasses import dataclass, field

from blindtune.coordinator.rounds.context import RoundContext
from blindtune.coordinator.rounds.phases import RoundEvent
from blindtune.coordinator.rounds.reveal_exchange import RevealExchange
from blindtune.protocol import messages
from blindtune.protocol.mask_removal import MaskRemoval
from blindtune.protocol.mask_syndromes import MaskSyndromes
from blindtune.protocol.round_preparation import RoundPreparation
from blindtune.protocol.round_submissions import RoundSubmissions
from blindtune.protocol.sealed_shares import DecryptedShares, SealedShareCollector
from blindtune.schema.arrays import BoolArray, UInt64Array


@dataclass
class RoundData:
    """The volatile data of a round. Each field is set before the first phase that reads it.

    Attributes:
        invited: The sites that were sent `Open`.
        max_lag: The longest wait for a submission after the K-th one, in seconds.
        commit_time: From then on, the round waits for no submission that its floors do not need.
        first_rank: Each lower deadline rank precedes or has an evaluation that has closed.
        missing_members: Those that had not submitted, if evaluations leave without a commit.
        syndromes: Only the leader that committed the round has them.
        collector: The sealed shares, from the commit until K of them have been tried.
        sealed_shares: Their content, until t of them have the first rank that is open.
        sealed_ranks: The ranks that the sealed shares were requested for.
        invalid_escrows: The participants whose escrow prevents the unmasking.
    """

    round_id: int
    opened_time: float = field(init=False)
    invited: BoolArray = field(init=False)
    preparation: RoundPreparation = field(init=False)
    plan: messages.Plan = field(init=False)
    max_lag: float = field(init=False)
    commit_time: float = field(init=False)
    submissions: RoundSubmissions = field(init=False)
    exchange: RevealExchange = field(init=False)
    invalid_escrows: BoolArray = field(init=False)
    mask_removal: MaskRemoval = field(init=False)
    first_rank: int = 0
    missing_members: BoolArray | None = None
    syndromes: MaskSyndromes | None = None
    collector: SealedShareCollector | None = None
    sealed_shares: DecryptedShares | None = None
    sealed_ranks: range = range(0)
    totals: UInt64Array | None = None


class PhaseHandler:
    """Exists while a round is in one phase. The constructor sends the phase's requests.

    This base class serves the phases in which a round only waits for the engine.
    """

    def __init__(self, context: RoundContext, data: RoundData, now: float) -> None:
        self._context = context
        self._data = data
        self._start_time = now
        self._barrier_index = context.sites.barriers.sent_index + 1

    def _select_finished(self) -> BoolArray:
        """Return the sites that have sent, or omitted, their response to the phase's request."""
        return self._context.sites.barriers.select_answered(self._barrier_index)

    def handle_response(self, site_index: int, message: messages.RoundResponse) -> None:
        """Keep a response, if it belongs to this phase."""

    def handle_handshakes(self, sites: BoolArray) -> None:
        """React to the new connections, or the new leader, of `sites`."""

    def handle_synchronized(self, sites: BoolArray, restarted: BoolArray) -> None:
        """React to the `Sync` of `sites`. Those in `restarted` have new sessions."""

    def advance_phase(self, now: float) -> RoundEvent | None:
        """Send the requests that are due, and return the event if the phase has ended."""
        return None
