"""What a scenario asks for: its studies with their objectives, and each site's budget."""

from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path

import msgspec
import numpy as np

from blindtune.privacy.accounting import compute_rho_budget
from blindtune.privacy.planner import SiteBudget
from blindtune.protocol.messages import DatasetProfile, StudyTerms
from blindtune.protocol.roster_datasets import DEFAULT_DATASET
from blindtune.schema.arrays import FloatArray
from blindtune.schema.errors import InputError
from blindtune.schema.files import convert_mapping
from blindtune.schema.space import SearchSpace
from blindtune.schema.study import ANY_TRAINER_VERSION, StudySpec
from blindtune.simulation.objectives import Objective, load_objective
from blindtune.simulation.scenario import Scenario, StudiesTable
from blindtune.site.core.effects import SiteRules

SPEED_PROBE_COUNT = 16


@dataclass(frozen=True)
class SimulatedStudy:
    """One study of a scenario. Equal objectives and seeds share an instance and a trainer."""

    spec: StudySpec
    objective: Objective
    space: SearchSpace
    arrival_seconds: float
    enrolled_sites: range


def build_studies(scenario: Scenario) -> list[SimulatedStudy]:
    """Load the objectives and define the studies, dividing the budget by trial count."""
    objectives: dict[tuple[str, int], Objective] = {}
    studies: list[SimulatedStudy] = []
    for table_index, table in enumerate(scenario.studies):
        seed = scenario.seed if table.objective_seed is None else table.objective_seed
        key = (table.objective, seed)
        try:
            if key not in objectives:
                objectives[key] = load_objective(
                    table.objective, Path(scenario.objective_directory), scenario.sites.count, seed
                )
            trainer = f"synthetic-{list(objectives).index(key)}"
            table_spec = _build_spec(scenario, table, objectives[key], trainer)
        except InputError as error:
            raise InputError(f"studies[{table_index}].{error}") from error
        space = SearchSpace(table_spec.search_space)
        enrolled_sites = range(*table.enrolled_sites or (0, scenario.sites.count))
        for number, name in enumerate(table.list_names()):
            search_seed = np.random.SeedSequence([scenario.seed, len(studies)]).generate_state(1)
            spec = msgspec.structs.replace(table_spec, name=name, seed=int(search_seed[0]))
            arrival_seconds = table.arrival_seconds + number * table.arrival_interval_seconds
            studies.append(
                SimulatedStudy(spec, objectives[key], space, arrival_seconds, enrolled_sites)
            )
    return studies


def _build_spec(
    scenario: Scenario, table: StudiesTable, objective: Objective, trainer: str
) -> StudySpec:
    total_trial_count = sum(other.count * other.trial_count for other in scenario.studies)
    fields = {
        "name": table.name,
        "trainer": trainer,
        "trainer_version": ANY_TRAINER_VERSION,
        "search_space": objective.search_space,
        "direction": objective.direction,
        "trial_count": table.trial_count,
        "concurrent_trials": table.concurrent_trials,
        "rung_epochs": scenario.aggregation.rung_epochs,
        "seconds_per_epoch": table.seconds_per_epoch,
        "deadline_base_seconds": scenario.aggregation.deadline_base_seconds,
        "deadline_cost_factor": scenario.aggregation.deadline_cost_factor,
        "budget_fraction": table.trial_count / total_trial_count,
        "total_noise": scenario.privacy.total_noise,
        "record_cap": table.record_cap,
        "baseline": table.baseline,
        "sampler": table.sampler,
        "priority": table.priority,
        "allow_high_noise": True,
    }
    return convert_mapping(fields, StudySpec, f"objective = {table.objective!r}")


def build_site_budget(scenario: Scenario, site_index: int) -> SiteBudget:
    """Return one site's budget. Of several overrides that include the site, the last one wins."""
    privacy = scenario.privacy
    epsilon, validation_records = privacy.epsilon, privacy.validation_records
    for override in privacy.overrides:
        if site_index in range(*override.sites):
            epsilon = epsilon if override.epsilon is None else override.epsilon
            validation_records = override.validation_records or validation_records
    return SiteBudget(
        compute_rho_budget(epsilon, privacy.delta), validation_records, privacy.minimum_total_noise
    )


def build_site_budgets(scenario: Scenario) -> list[SiteBudget]:
    """Return every site's budget, in roster order."""
    return [build_site_budget(scenario, index) for index in range(scenario.sites.count)]


def build_site_rules(
    scenario: Scenario, studies_by_name: Mapping[str, SimulatedStudy], site_index: int
) -> SiteRules:
    """Return the policy of a simulated site: its budget, and the studies that enrolled it."""

    def check_study(terms: StudyTerms) -> str | None:
        study = studies_by_name.get(terms.name)
        if study is None or site_index not in study.enrolled_sites:
            return f"the scenario does not enroll site {site_index} in it"
        return None

    dataset = DatasetProfile(
        build_site_budget(scenario, site_index), scenario.privacy.exposure_budget
    )
    slot_count = scenario.sites.get_training_slots(site_index)
    return SiteRules(None, slot_count, check_study, {DEFAULT_DATASET: dataset})


def measure_site_speeds(scenario: Scenario, studies: list[SimulatedStudy]) -> FloatArray:
    """Return each site's speed on random configurations, as the site would benchmark itself.

    The speed is the inverse of the geometric mean epoch cost, with objectives weighted by their
    trial counts. Raises InputError if an objective fails on these configurations.
    """
    rng = np.random.default_rng(scenario.seed)
    log_costs_by_objective: dict[int, FloatArray] = {}
    for study in studies:
        if id(study.objective) not in log_costs_by_objective:
            costs = _probe_objective(study, scenario.sites.count, rng)
            log_costs_by_objective[id(study.objective)] = np.log(costs + 1e-12).mean(axis=1)
    log_costs = np.average(
        [log_costs_by_objective[id(study.objective)] for study in studies],
        weights=[study.spec.trial_count for study in studies],
        axis=0,
    )
    speeds: FloatArray = np.exp(-log_costs)
    return speeds


def _probe_objective(
    study: SimulatedStudy, site_count: int, rng: np.random.Generator
) -> FloatArray:
    objective = study.objective
    description = f"objective = {type(objective).__name__!r} of study {study.spec.name!r}"
    params = study.space.decode_columns(study.space.sample_codes(rng, SPEED_PROBE_COUNT))
    epochs = np.full(SPEED_PROBE_COUNT, study.spec.rung_epochs[0])
    try:
        scores = np.asarray(objective.compute_scores(0, params, epochs), dtype=np.float64)
        costs = np.array(
            [objective.compute_epoch_costs(index, params) for index in range(site_count)],
            dtype=np.float64,
        )
    except Exception as error:
        raise InputError(f"{description} raised {type(error).__name__}: {error}") from error
    for method, shape in (
        ("compute_scores", scores.shape),
        ("compute_epoch_costs", costs.shape[1:]),
    ):
        if shape != epochs.shape:
            raise InputError(f"{description}: {method} returned shape {shape}, not {epochs.shape}")
    invalid_costs = costs[~(np.isfinite(costs) & (costs >= 0))]
    if len(invalid_costs):
        raise InputError(
            f"{description}: compute_epoch_costs returned {invalid_costs[0]}; "
            "costs must be finite and at least 0"
        )
    return costs
