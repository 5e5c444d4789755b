"""What the leader and its scheduler need from the rounds. Times are in seconds."""

import math
from collections.abc import Callable
from dataclasses import dataclass
from typing import NamedTuple, Protocol, TypeAlias

from blindtune.coordinator.effects import Outbox
from blindtune.coordinator.rounds.site_directory import SiteDirectory
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.protocol import messages
from blindtune.schema.arrays import BoolArray, IntArray, UInt64Array


@dataclass(frozen=True)
class PreparedRound:
    """A round that awaits its plan. Its `participants` hold each other's shares.

    Attributes:
        opened_before: The round must not have an evaluation that opened at or after this time. A
            site that restarted then may be one of its K, and can never get the round's shares (P4).
    """

    round_id: int
    participants: BoolArray
    opened_before: float = math.inf


class FailedPlan(NamedTuple):
    """A plan that fell below a floor, because `missing_members` did not submit."""

    evaluation_ids: IntArray
    missing_members: BoolArray


class RoundEngine(Protocol):
    """Prepares rounds, and runs each plan to `RoundReleased` or `RoundsAborted`.

    A new engine takes over the committed rounds of the log, and aborts all its other rounds.
    """

    @property
    def dropout_probability(self) -> float:
        """The probability that a connected cohort member does not submit."""

    @property
    def is_active(self) -> bool:
        """Whether a timer runs, so that `advance_rounds` must be called at short intervals."""

    def get_next_round(self) -> PreparedRound | None:
        """Return the prepared round for the next plan."""

    def start_round(self, plan: messages.Plan, max_lag: float, now: float) -> None:
        """Add the digests to a plan for the next round, log it and send it.

        The round waits at most `max_lag` for a submission that is later than the K-th one.
        """

    def request_rounds(self, missing_count: int, now: float) -> None:
        """Prepare `missing_count` more rounds, and replace those that lack a responding site."""

    def handle_response(self, site_index: int, message: messages.RoundResponse) -> None:
        """Pass a response to its round. One for a phase that has ended is ignored."""

    def handle_totals(self, round_id: int, totals: UInt64Array) -> None:
        """Take the result of a `MaskRemoval`."""

    def handle_handshakes(self, sites: BoolArray) -> None:
        """Repeat the requests of committed rounds for `sites`, which have been sent `Lead`."""

    def handle_synchronized(self, sites: BoolArray, restarted: BoolArray) -> None:
        """Include `sites`, which are being sent `Sync`. Those in `restarted` have new sessions."""

    def advance_rounds(self, now: float) -> list[FailedPlan]:
        """End each phase that is complete or has timed out."""

    def open_rounds(self, now: float) -> None:
        """Open enough rounds for the plans that are expected while the new ones are prepared."""

    def find_unfinishable_round_ids(self) -> list[int]:
        """Return the committed rounds that can never be unmasked."""

    def abort_closed_rounds(self, now: float) -> None:
        """After evaluations closed without a release, end the rounds that must not release."""


RoundEngineFactory: TypeAlias = Callable[[CampaignState, SiteDirectory, Outbox, float], RoundEngine]
