"""Runs a workload once under the production leader, with a generic objective for every study."""

import math

import numpy as np
import threadpoolctl

from blindtune.coordinator.state.campaign import CampaignState
from blindtune.prediction.extrapolation import StudyTotals, extrapolate_studies
from blindtune.prediction.site_sample import SiteSample, sample_sites
from blindtune.schema.arrays import FloatArray
from blindtune.schema.space import SearchSpace
from blindtune.schema.study import ANY_TRAINER_VERSION, StudySpec
from blindtune.schema.workload import Workload, WorkloadStudy
from blindtune.simulation.campaign import SimulatedStudy
from blindtune.simulation.model import ModelCampaign
from blindtune.simulation.objectives import (
    ConditionalOptimizers,
    FourBasins,
    RidgeAndCliff,
    SmoothBowl,
)
from blindtune.simulation.objectives.synthetic import NUMERIC_COUNT
from blindtune.simulation.scenario import (
    AggregationTable,
    LinksTable,
    PrivacyTable,
    Scenario,
    SiteOverride,
    SitesTable,
    StudiesTable,
)

# A round trip below this fraction of a tick is left out, which saves most of the leader's steps.
MIN_ROUND_TRIP_FRACTION = 0.02
# A run stops at this cost: one per tick and running study, plus `RELEASE_COST` per release.
MAX_COST, RELEASE_COST = 15_000, 10
# Each run gives a study another of these, because the landscape decides how many confirmations it
# needs. A smooth one alone would need too few.
_OBJECTIVE_CLASSES = (SmoothBowl, RidgeAndCliff, FourBasins, ConditionalOptimizers)
# The fields of a study that determine its work. The others get their defaults.
_COPIED_FIELDS = (
    "name",
    "concurrent_trials",
    "rung_epochs",
    "seconds_per_epoch",
    "deadline_base_seconds",
    "deadline_cost_factor",
    "priority",
    "max_seconds",
    "max_epochs",
)


def run_model(workload: Workload, seed: int) -> StudyTotals:
    """Return the planned studies. `seed` draws the sites, objectives, trials and dropouts."""
    rng = np.random.default_rng(seed)
    sample = sample_sites(workload, rng)
    factors = np.array([site.epoch_time_factor for site in sample.sites])
    first_seed = len(_OBJECTIVE_CLASSES) * int(rng.integers(2**60)) + seed
    studies = [
        _build_study(study, factors, first_seed + index)
        for index, study in enumerate(workload.studies)
    ]
    planned = [index for index, study in enumerate(workload.studies) if study.is_planned]
    planned_names = {studies[index].spec.name for index in planned}
    tick_seconds = min(
        study.spec.rung_epochs[0] * study.spec.seconds_per_epoch for study in studies
    )
    tick_cost = 0

    def should_stop(state: CampaignState) -> bool:
        nonlocal tick_cost
        tick_cost += len(state.running_studies) or 1
        ended_names = {s.spec.name for s in state.studies if s.progress.state.is_terminal}
        cost = tick_cost + RELEASE_COST * state.release_count
        return planned_names <= ended_names or cost > MAX_COST

    campaign = ModelCampaign(
        _build_scenario(workload, sample, tick_seconds, seed),
        studies,
        tick_seconds=tick_seconds,
        groups=[site.group for site in sample.sites],
    )
    with threadpoolctl.threadpool_limits(1):  # The search's matrices are too small for threads.
        result = campaign.run_campaign(should_stop)
    durations, slot_seconds, is_extrapolated = extrapolate_studies(result)
    own_factors = [site.epoch_time_factor for site in workload.sites]
    slot_seconds = (slot_seconds / factors)[:, sample.representatives] * own_factors
    return StudyTotals(durations[planned], slot_seconds[planned], is_extrapolated[planned])


def _build_study(study: WorkloadStudy, factors: FloatArray, seed: int) -> SimulatedStudy:
    objective = _OBJECTIVE_CLASSES[seed % len(_OBJECTIVE_CLASSES)](len(factors), seed)
    # Nothing says whether the best settings train slowly, so all take `seconds_per_epoch`.
    objective.site_costs, objective.log_cost_weights = factors, np.zeros(NUMERIC_COUNT)
    space, original = SearchSpace(objective.search_space), study.spec
    center = space.convert_from_unit(np.full((1, len(space.names)), 0.5))
    spec = StudySpec(
        trainer="generic",
        trainer_version=ANY_TRAINER_VERSION,
        search_space=objective.search_space,
        direction="maximize" if objective.direction == "maximize" else "minimize",
        trial_count=int(
            min(original.trial_count, SearchSpace(original.search_space).count_grid_points())
        ),
        baseline=None if original.baseline is None else space.decode_params(center)[0],
        total_noise=PrivacyTable().minimum_total_noise,
        allow_high_noise=True,
        # Without a surrogate, a study needs more confirmations.
        sampler="random" if original.sampler == "random" else "gaussian_process",
        seed=seed,
        **{field: getattr(original, field) for field in _COPIED_FIELDS},
    )
    return SimulatedStudy(spec, objective, space, study.arrival_seconds, range(len(factors)))


def _build_scenario(
    workload: Workload, sample: SiteSample, tick_seconds: float, seed: int
) -> Scenario:
    overrides = tuple(
        SiteOverride(sites=(index, index + 1), training_slots=site.training_slots)
        for index, site in enumerate(sample.sites)
    )
    round_trip = workload.round_trip_seconds
    round_trip *= round_trip >= MIN_ROUND_TRIP_FRACTION * tick_seconds
    return Scenario(
        seed=seed,
        time_limit_seconds=math.inf,
        sites=SitesTable(
            count=len(overrides),
            dropout_probability=workload.dropout_probability,
            overrides=overrides,
        ),
        links=LinksTable(round_trip_ms=1000 * round_trip),
        aggregation=AggregationTable(
            minimum_cohort_size=sample.minimum_cohort_size, colluder_count=0
        ),
        privacy=PrivacyTable(epsilon=1e6),
        studies=(StudiesTable(name="unused", objective="unused", trial_count=1),),
    )
