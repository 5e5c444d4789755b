"""A site's link and training conditions, as pure functions of the scenario and the time.

Link and site processes evaluate the fault schedule themselves, so a restarted process needs no
state from the harness. `elapsed_seconds` is negative infinity until the campaign starts.
"""

from collections.abc import Mapping
from dataclasses import dataclass

from blindtune.simulation.scenario import ConsortiumScenario, LinkOverride
from blindtune.simulation.scenario_faults import (
    DegradeLinks,
    DisconnectLeader,
    DisconnectSites,
    SetDropoutProbability,
    SiteFault,
    SlowTraining,
)


@dataclass(frozen=True)
class LinkConditions:
    """The conditions of each direction of one link.

    Attributes:
        is_exempt: The last `disconnect_leader` fault does not include the site.
    """

    bytes_per_second: float
    delay_seconds: float
    is_cut: bool = False
    is_exempt: bool = False


@dataclass(frozen=True)
class TrainingConditions:
    """The dropout probabilities p(1 - f) and pf, and the factor on every training time."""

    evaluation_dropout_probability: float
    round_dropout_probability: float
    cost_factor: float


def compute_link_conditions(
    scenario: ConsortiumScenario,
    site_index: int,
    elapsed_seconds: float,
    step_seconds: Mapping[str, float] | None = None,
) -> LinkConditions:
    """Apply the overrides in file order, then the active faults in the order of their starts.

    Without `step_seconds`, from `CampaignClock`, no cut waits for its `at_message`.
    """
    faults = list_active_faults(scenario, site_index, elapsed_seconds)
    changes: list[LinkOverride | DegradeLinks] = [
        override for override in scenario.links.overrides if site_index in range(*override.sites)
    ]
    changes += [fault for fault in faults if isinstance(fault, DegradeLinks)]
    megabits_per_second = scenario.links.megabits_per_second
    round_trip_ms = scenario.links.round_trip_ms
    for change in changes:
        megabits_per_second = change.megabits_per_second or megabits_per_second
        round_trip_ms = round_trip_ms if change.round_trip_ms is None else change.round_trip_ms
    leader_cuts = [
        (fault.at_seconds, fault.sites is not None and site_index not in range(*fault.sites))
        for fault in scenario.faults
        if isinstance(fault, DisconnectLeader) and fault.at_seconds <= elapsed_seconds
    ]
    return LinkConditions(
        is_exempt=max(leader_cuts, default=(0.0, False))[1],
        bytes_per_second=megabits_per_second * 1e6 / 8,
        delay_seconds=round_trip_ms / 2000,
        is_cut=any(
            not (step_seconds and cut.at_message) or step_seconds[cut.at_message] >= cut.at_seconds
            for cut in faults
            if isinstance(cut, DisconnectSites)
        ),
    )


def compute_training_conditions(
    scenario: ConsortiumScenario, site_index: int, elapsed_seconds: float
) -> TrainingConditions:
    """Overlapping cost factors multiply. Of overlapping probabilities, the latest applies."""
    probability, cost_factor = scenario.sites.dropout_probability, 1.0
    for fault in list_active_faults(scenario, site_index, elapsed_seconds):
        if isinstance(fault, SetDropoutProbability):
            probability = fault.dropout_probability
        elif isinstance(fault, SlowTraining):
            cost_factor *= fault.cost_factor
    fraction = scenario.sites.mid_round_dropout_fraction
    return TrainingConditions(probability * (1 - fraction), probability * fraction, cost_factor)


def list_active_faults(
    scenario: ConsortiumScenario, site_index: int, elapsed_seconds: float
) -> list[SiteFault]:
    """Return the faults of a site, in the order of their starts."""
    faults = [
        fault
        for fault in scenario.faults
        if isinstance(fault, SiteFault)
        and fault.includes_site(site_index)
        and fault.is_active(elapsed_seconds)
    ]
    return sorted(faults, key=lambda fault: fault.at_seconds)
