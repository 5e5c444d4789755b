"""Rule 1: a leader hands over to a replica that serves more studies, or has sites it needs."""

import math

from blindtune.coordinator.leader.core import LeaderCore
from blindtune.coordinator.scheduling.serving import Serving
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.crypto.fixed_point import MAX_SITE_COUNT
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
        self._rank_key: tuple[bytes, int] | None = None
        self._rank = self._site_count = 0

    def compute_priority(
        self, state: CampaignState, sites: BoolArray, core: LeaderCore | None = None
    ) -> int:
        """Return the election priority of a replica that `sites` reach.

        The count of sites breaks ties. Only a leader knows the declines, so its count matters only
        if declines make it need an absent site.
        """
        is_sufficient = core and not core.scheduler.needs_absent_sites()
        site_count = MAX_SITE_COUNT if is_sufficient else int(sites.sum())
        rank = self._compute_rank(state, sites)
        return rank and rank * (MAX_SITE_COUNT + 1) + site_count

    def _compute_rank(self, state: CampaignState, sites: BoolArray) -> int:
        """Subtract unservable studies, so that a replica that lacks the newest ranks the same."""
        if (key := (sites.tobytes(), state.study_change_index)) == self._rank_key:
            return self._rank
        if (site_count := int(sites.sum())) > self._site_count:
            self._outranked_time = math.inf  # The sites are returning, here too.
        self._rank_key, self._site_count = key, site_count
        self._rank = (MAX_STUDY_COUNT + 1) * count_reachable_datasets(self._roster, sites)
        if self._rank and state.studies and state.roster.digest == self._roster.digest:
            serving = Serving(state)
            self._rank -= sum(
                not serving.can_serve(study, sites) for study in state.running_studies.values()
            )
        return self._rank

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
        has_quorum = self._rank > 0 and count_reachable_datasets(self._roster, synchronized) > 0
        if now < self._outranked_time + self._delay + has_quorum * _QUORUM_DELAY_SECONDS:
            return False
        self._delay = min(2 * self._delay, _MAX_DELAY_SECONDS)
        return True
