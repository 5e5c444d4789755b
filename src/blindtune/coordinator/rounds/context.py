"""What all rounds of a term share."""

from dataclasses import dataclass

from blindtune.coordinator.effects import Outbox
from blindtune.coordinator.rounds.estimates import RoundEstimates
from blindtune.coordinator.rounds.site_directory import SiteDirectory
from blindtune.coordinator.state.campaign import CampaignState


@dataclass(frozen=True)
class RoundContext:
    """The leader's state, its sites, its outbox and its estimates."""

    state: CampaignState
    sites: SiteDirectory
    outbox: Outbox
    estimates: RoundEstimates

    @property
    def threshold(self) -> int:
        """K: the number of sites that each phase needs."""
        return self.state.roster.minimum_cohort_size
