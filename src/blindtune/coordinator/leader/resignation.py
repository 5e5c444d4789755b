"""Rule 1: a leader hands over to a replica that serves more studies, or has sites it needs."""

import math

import numpy as np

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
# Sites that stay synchronized for this long have accepted the leader's roster and log.
_ACCEPTANCE_SECONDS = 3.0
# Up to this fraction of K, plus one, spare sites may all drop out of a round after its commit.
_SPARE_SITE_FRACTION = 0.1


def count_reachable_datasets(roster: Roster, sites: BoolArray, spare_count: int = 0) -> int:
    """Return how many datasets have K + `spare_count` of `sites`."""
    return sum(
        int((sites & dataset.active_mask).sum()) >= roster.minimum_cohort_size + spare_count
        for dataset in roster.datasets
    )


class ResignationPolicy:
    """One replica's state across its terms. Times are in seconds.

    Sites that refuse every leader, such as those with an older roster, disconnect only from the
    leader. So the delay doubles with each resignation, until a term has lasted. That does not apply
    to a leader that K sites have accepted, and that then reaches under half as many: it is cut off.
    """

    def __init__(self, roster: Roster) -> None:
        self._roster = roster
        self._delay = _MIN_DELAY_SECONDS
        self._outranked_time = self._start_time = math.inf
        self._rank_key: tuple[bytes, int] | None = None
        self._rank = self._site_count = 0
        self._spare_count = math.ceil(_SPARE_SITE_FRACTION * roster.minimum_cohort_size) + 1
        self._is_urgent = self._is_silent = self._was_accepted = False
        self._quorum_time = self._silence_time = math.inf

    def compute_priority(
        self,
        state: CampaignState,
        sites: BoolArray,
        core: LeaderCore | None = None,
        can_store_models: bool = True,
    ) -> int:
        """Return the election priority of a replica that `sites` reach.

        The count of sites breaks ties. A leader's count matters only if declines or the check of
        the log make it need an absent site, or if it has few spare sites. A site that it does not
        reach gets no shares, so no later leader could use it to finish a committed round (P4).
        Every upload needs the leader's disk, so `can_store_models` precedes that count.
        """
        roster = self._roster
        is_short = count_reachable_datasets(roster, sites, self._spare_count) < len(roster.datasets)
        is_sufficient = core and not (
            is_short or state.suspected_rosters or core.scheduler.needs_absent_sites()
        )
        # The gateway has already waited for a site that is connected, but not in `sites`.
        connected_indices = np.flatnonzero(core.sites.is_connected if core else [])
        self._is_urgent = not sites[connected_indices].all() and (
            is_short or bool(core and core.scheduler.lacks_cohort_sites())
        )
        self._is_silent = len(connected_indices) >= roster.minimum_cohort_size and not sites.any()
        site_count = MAX_SITE_COUNT if is_sufficient else int(sites.sum())
        rank = self._compute_rank(state, sites)
        return rank and (2 * rank + can_store_models) * (MAX_SITE_COUNT + 1) + site_count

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
            short_names = {  # The other datasets can serve every study.
                name
                for name, groups in serving.groups.items()
                if groups.count_whole(sites) < groups.minimum_size
            }
            self._rank -= sum(
                study.terms.dataset in short_names and not serving.can_serve(study, sites)
                for study in state.running_studies.values()
            )
        return self._rank

    def start_term(self, now: float) -> None:
        """Begin to observe a new term."""
        self._outranked_time, self._start_time = math.inf, now
        self._quorum_time, self._silence_time, self._was_accepted = math.inf, math.inf, False

    def should_resign(self, is_outranked: bool, synchronized: BoolArray, now: float) -> bool:
        """Observe one step. The caller ends the term if the result is True."""
        self._outranked_time = min(self._outranked_time, now) if is_outranked else math.inf
        self._silence_time = min(self._silence_time, now) if self._is_silent else math.inf
        has_quorum = self._rank > 0 and count_reachable_datasets(self._roster, synchronized) > 0
        self._quorum_time = min(self._quorum_time, now) if has_quorum else math.inf
        self._was_accepted |= now >= self._quorum_time + _ACCEPTANCE_SECONDS
        if not is_outranked:
            if now >= self._start_time + _MAX_DELAY_SECONDS:
                self._delay = _MIN_DELAY_SECONDS
            return False
        # The followers notice the silence of all their sites sooner than the leader does.
        if self._silence_time <= now < self._silence_time + _MIN_DELAY_SECONDS:
            return True
        if self._was_accepted and 2 * self._site_count < self._roster.minimum_cohort_size:
            return now >= self._outranked_time + _MIN_DELAY_SECONDS
        delay = self._delay + (has_quorum and not self._is_urgent) * _QUORUM_DELAY_SECONDS
        if now < self._outranked_time + delay:
            return False
        self._delay = min(2 * self._delay, _MAX_DELAY_SECONDS)
        return True
