"""Converts the charges that sites report after a restore to the precision of the lost releases."""

import msgspec
import numpy as np

from blindtune.coordinator.state.site_costs import compute_rho_per_precision
from blindtune.coordinator.state.study import Study
from blindtune.protocol.messages import SiteProfile
from blindtune.schema.arrays import FloatArray


class LostPrecision(msgspec.Struct):
    """A lost charge can have the record counts of the backup or those of the report.

    Attributes:
        former_profiles: By site index, one that a site has replaced since a restore, until it
            reports.
        bounds: By study and site index, the lowest and highest precision of the lost charges.
    """

    former_profiles: dict[int, SiteProfile | None] = {}
    bounds: dict[int, dict[int, tuple[float, float]]] = {}

    def add_charge(
        self, study: Study, site_index: int, profile: SiteProfile | None, rho: float
    ) -> None:
        """Count `rho`, which the log lacked when the site reported it under `profile`."""
        profiles: list[SiteProfile | None] = [None] * len(study.population.weights)
        precisions = []
        for candidate in (profile, self.former_profiles.get(site_index)):
            profiles[site_index] = candidate
            if candidate and (rate := compute_rho_per_precision(study, profiles)[site_index]):
                precisions.append(rho / float(rate))
        if precisions:
            by_site = self.bounds.setdefault(study.index, {})
            low, high = by_site.get(site_index, (0.0, 0.0))
            by_site[site_index] = low + min(precisions), high + max(precisions)

    def estimate_unreported_precision(self, study: Study) -> FloatArray:
        """Return what each site has yet to report if it was in as many lost releases as any."""
        lows = np.zeros(len(study.population.weights))
        by_site = self.bounds.get(study.index, {})
        lows[list(by_site)] = [low for low, _ in by_site.values()]
        lowest_high = min((high for _, high in by_site.values()), default=0.0)
        return np.asarray(lows.max(initial=lowest_high) - lows)
