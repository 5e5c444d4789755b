"""A `ConsortiumScenario` with what only a virtual run has."""

from collections.abc import Sequence
from typing import Any

from blindtune.privacy.planner import SiteBudget
from blindtune.protocol.messages import DatasetProfile
from blindtune.protocol.roster_datasets import DEFAULT_DATASET
from blindtune.protocol.trainer_limits import TrainerLimits
from blindtune.schema.shared_models import SharedModelLimits
from blindtune.schema.study import StudySpec
from blindtune.simulation import scenario as tables
from blindtune.simulation.scenario_faults import Fault
from blindtune.site.core.effects import SiteRules
from tests.deterministic.faults import SendCommand

LARGE_BUDGET = SiteBudget(1000.0, 2000, 0.0)
# With `LARGE_BUDGET.validation_records`, an evaluation at this noise costs `EVALUATION_RHO`.
TOTAL_NOISE = 0.01
EVALUATION_RHO = 0.00125
LARGE_EXPOSURE_BUDGET = 1e12


def build_study_spec(name: str = "study", **fields: object) -> StudySpec:
    """Return a tiny study with the random sampler. `fields` replace its defaults."""
    defaults = {
        "trainer": "virtual",
        "trainer_version": "any",
        "search_space": {
            "rate": {"type": "float", "low": 0.0, "high": 1.0},
            "depth": {"type": "int", "low": 1, "high": 4},
        },
        "trial_count": 6,
        "concurrent_trials": 4,
        "rung_epochs": (1, 2),
        "seconds_per_epoch": 0.5,
        "deadline_base_seconds": 16.0,
        "deadline_cost_factor": 2.0,
        "total_noise": TOTAL_NOISE,
        "sampler": "random",
    }
    return StudySpec(name=name, **(defaults | fields))  # type: ignore[arg-type]


class VirtualScenario(tables.ConsortiumScenario, frozen=True, kw_only=True):
    """Times are in seconds.

    Attributes:
        budgets: By site index, instead of `privacy.epsilon`. Further sites have `LARGE_BUDGET`.
        dataset_groups: Each dataset's groups of site indices. Empty for one dataset of all sites.
        shares_budgets: A site's datasets spend one pair of budgets, instead of one each.
        training_seconds: The median duration of a training, by site index; 0.5 for other sites.
        training_fault_probability: A training diverges with this probability, and fails with it.
        max_clock_skew: Each replica's clock differs from the virtual time by up to this.
        effect_counts: A process performs one of these numbers of effects before a fault hits it.
        handshake_round_trips: What a new connection takes. TCP, TLS and WebSocket take 3.
        overcommits_budgets: Studies are created before any site connects, and beyond what the
            sites can pay. Only the sites' own filters then keep P2.
        has_production_noise: The sites draw their noise with `sample_discrete_gaussian`.
        has_clients: `VirtualClients` train the jobs, act as external samplers, and send `requests`.
        distrusting_sites: They score shared models as untrusted ones.
        deadline_faults: Each starts its `at_seconds` before the first deadline that comes so close.
    """

    studies: tuple[StudySpec, ...] = (build_study_spec(),)
    budgets: tuple[SiteBudget, ...] = ()
    dataset_groups: dict[str, list[list[int]]] = {}  # noqa: RUF012
    shares_budgets: bool = False
    training_seconds: tuple[float, ...] = ()
    training_fault_probability: float = 0.0
    max_clock_skew: float = 0.0
    effect_counts: Sequence[int] = (0,)
    handshake_round_trips: int = 0
    overcommits_budgets: bool = False
    has_production_noise: bool = False
    has_clients: bool = False
    requests: tuple[SendCommand, ...] = ()
    job_failure_probability: float = 0.0
    distrusting_sites: tuple[int, ...] = ()
    deadline_faults: tuple[Fault, ...] = ()

    def get_training_seconds(self, site_index: int) -> float:
        return self.training_seconds[site_index] if site_index < len(self.training_seconds) else 0.5

    def get_budget(self, site_index: int) -> SiteBudget:
        return self.budgets[site_index] if site_index < len(self.budgets) else LARGE_BUDGET

    def build_rules(self, site_index: int) -> SiteRules:
        limits = {}
        if source := next(
            (spec.shared_models for spec in self.studies if spec.shared_models), None
        ):
            suppliers = source.suppliers * (site_index not in self.distrusting_sites)
            shared = SharedModelLimits(suppliers, accept_untrusted=True)
            limits["joint"] = TrainerLimits({}, ("accuracy",), (0, 1), 1, shared_models=shared)
        datasets = {
            name: DatasetProfile(
                self.get_budget(site_index),
                self.privacy.exposure_budget,
                DEFAULT_DATASET if self.shares_budgets else name,
                trainer_limits=limits,
            )
            for name in self.dataset_groups or [DEFAULT_DATASET]
        }
        slot_count = self.sites.get_training_slots(site_index)
        return SiteRules(None, slot_count, lambda terms: None, datasets)


def build_scenario(
    *,
    site_count: int = 4,
    minimum_cohort_size: int = 3,
    colluder_count: int = 0,
    group_size: int = 1,
    training_slots: Sequence[int] = (),
    speed_spread: float = 0.0,
    dropout_probability: float = 0.0,
    mid_round_dropout_fraction: float = 1.0,
    latency: float = 0.05,
    megabits_per_second: float = 1000.0,
    exposure_budget: float = LARGE_EXPOSURE_BUDGET,
    **fields: Any,
) -> VirtualScenario:
    """Fill the tables of a small scenario. `latency` is one way; `training_slots` is by site."""
    return VirtualScenario(
        sites=tables.SitesTable(
            count=site_count,
            group_size=group_size,
            training_time_log_sigma=speed_spread,
            dropout_probability=dropout_probability,
            mid_round_dropout_fraction=mid_round_dropout_fraction,
            overrides=tuple(
                tables.SiteOverride(sites=(index, index + 1), training_slots=count)
                for index, count in enumerate(training_slots)
            ),
        ),
        links=tables.LinksTable(
            megabits_per_second=megabits_per_second, round_trip_ms=2000 * latency
        ),
        aggregation=tables.AggregationTable(
            minimum_cohort_size=minimum_cohort_size, colluder_count=colluder_count
        ),
        privacy=tables.PrivacyTable(exposure_budget=exposure_budget),
        **{"replica_count": 3, "time_limit_seconds": 600.0} | fields,
    )
