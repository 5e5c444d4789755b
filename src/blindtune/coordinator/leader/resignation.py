"""Rule 1: a leader hands over only to a replica whose sites can serve strictly more (P4)."""

import math

from blindtune.coordinator.scheduling.serving import Serving
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.protocol.roster import Roster
from blindtune.schema.arrays import BoolArray
from blindtune.schema.study import MAX_STUDY_COUNT

# Replicas notice an outage of the sites, or its end, at slightly different times.
_MIN_DELAY_SECONDS = 0.5
_MAX_DELAY_SECONDS = 60.0
# A leader with K sites keeps its deadlines, so it can wait for a brief disconnection to end.
_QUORUM_DELAY_SECONDS = 3.0


def count_reachable_datasets(roster: Roster, sites: BoolArray) -> int:
    """Return how many datasets have K of `sites`."""
    return sum(
        int((sites & dataset.active_mask).sum()) >= roster.minimum_cohort_size
        for dataset in roster.datasets
    )


class ResignationPolicy:
    """One replica's state across its terms. Times are in seconds.

    Sites that refuse every leader, such as those with an older roster, disconnect only from the
    leader. So the delay doubles with each resignation, until a term has lasted.
    """

    def __init__(self, roster: Roster) -> None:
        self._roster = roster
        self._delay = _MIN_DELAY_SECONDS
        self._outranked_time = self._start_time = math.inf
        self._priority_key: tuple[bytes, int] | None = None
        self._priority = self._site_count = 0

    def compute_priority(self, state: CampaignState, sites: BoolArray) -> int:
        """Return the election priority of a replica that `sites` reach.

        It counts the studies that they cannot serve, so that a replica whose state lacks the
        newest study, or its end, ranks the same as the others.
        """
        if (key := (sites.tobytes(), state.study_change_index)) == self._priority_key:
            return self._priority
        if (site_count := int(sites.sum())) > self._site_count:
            self._outranked_time = math.inf  # The sites are returning, here too.
        self._priority_key, self._site_count = key, site_count
        self._priority = (MAX_STUDY_COUNT + 1) * count_reachable_datasets(self._roster, sites)
        if self._priority and state.studies and state.roster.digest == self._roster.digest:
            serving = Serving(state)
            self._priority -= sum(
                not serving.can_serve(study, sites) for study in state.running_studies.values()
            )
        return self._priority

    def start_term(self, now: float) -> None:
        """Begin to observe a new term."""
        self._outranked_time, self._start_time = math.inf, now

    def should_resign(self, is_outranked: bool, synchronized: BoolArray, now: float) -> bool:
        """Observe one step. The caller ends the term if the result is True."""
        self._outranked_time = min(self._outranked_time, now) if is_outranked else math.inf
        if not is_outranked:
            if now >= self._start_time + _MAX_DELAY_SECONDS:
                self._delay = _MIN_DELAY_SECONDS
            return False
        has_quorum = self._priority > 0 and count_reachable_datasets(self._roster, synchronized) > 0
        if now < self._outranked_time + self._delay + has_quorum * _QUORUM_DELAY_SECONDS:
            return False
        self._delay = min(2 * self._delay, _MAX_DELAY_SECONDS)
        return True
