"""When a leader hands over to a replica that reaches K sites where it does not (P4)."""

import math

from blindtune.protocol.roster import Roster
from blindtune.schema.arrays import BoolArray

# Replicas notice an outage of the sites, or its end, at slightly different times.
_MIN_DELAY_SECONDS = 0.5
_MAX_DELAY_SECONDS = 60.0


def count_reachable_datasets(roster: Roster, sites: BoolArray) -> int:
    """Return how many datasets have K of `sites`. It is a replica's priority in elections."""
    return sum(
        int((sites & dataset.active_mask).sum()) >= roster.minimum_cohort_size
        for dataset in roster.datasets
    )


class ResignationPolicy:
    """One replica's state across its terms. Times are in seconds.

    Sites that refuse every leader, such as those with an older roster, disconnect only from the
    leader. So the delay doubles with each consecutive term in which no K sites synchronized.
    """

    def __init__(self) -> None:
        self._delay = _MIN_DELAY_SECONDS
        self._outranked_since = math.inf

    def start_term(self) -> None:
        """Begin to observe a new term."""
        self._outranked_since = math.inf

    def should_resign(self, is_outranked: bool, has_synchronized_quorum: bool, now: float) -> bool:
        """Observe one step. The caller ends the term if the result is True."""
        if has_synchronized_quorum:
            self._delay = _MIN_DELAY_SECONDS
        self._outranked_since = min(self._outranked_since, now) if is_outranked else math.inf
        if now < self._outranked_since + self._delay:
            return False
        self._delay = min(2 * self._delay, _MAX_DELAY_SECONDS)
        return True
