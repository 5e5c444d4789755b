"""What one virtual run consists of, and how a seed generates it."""

import dataclasses
import enum
import random
from dataclasses import dataclass

import msgspec

from blindtune.privacy.planner import SiteBudget
from blindtune.protocol.messages import DatasetProfile
from blindtune.protocol.roster_datasets import DEFAULT_DATASET
from blindtune.schema.study import StudySpec
from blindtune.site.core.effects import SiteRules

LARGE_BUDGET = SiteBudget(1000.0, 2000, 0.0)
# With `LARGE_BUDGET.validation_records`, an evaluation at this noise costs `_EVALUATION_RHO`.
TOTAL_NOISE = 0.01
_EVALUATION_RHO = 0.00125
LARGE_EXPOSURE_BUDGET = 1e12
# At `TOTAL_NOISE`, this lasts as long as the default budget does at the default noise floor.
_USUAL_EXPOSURE_BUDGET = 20_000.0
_DATASETS_PROBABILITY = 0.15
_LARGE_PROBABILITY = 0.04
_EXACT_QUORUM_PROBABILITY = 0.3


class FaultKind(enum.StrEnum):
    """A crash or a pause takes effect after `Fault.effect_count` more effects of its process."""

    CRASH_LEADER = "crash_leader"
    CRASH_REPLICAS = "crash_replicas"
    PAUSE_LEADER = "pause_leader"
    DEPOSE_LEADER = "depose_leader"
    RESTART_SITES = "restart_sites"
    POWER_OFF_SITES = "power_off_sites"
    ROLL_BACK_SITES = "roll_back_sites"
    WIPE_SITES = "wipe_sites"
    DISCONNECT_SITES = "disconnect_sites"
    DELAY_MESSAGES = "delay_messages"
    DUPLICATE_MESSAGES = "duplicate_messages"
    CANCEL_STUDY = "cancel_study"
    PAUSE_STUDY = "pause_study"
    ADD_SITE = "add_site"
    REVOKE_SITE = "revoke_site"


_FAULT_WEIGHTS = (6, 2, 4, 2, 3, 3, 4, 4, 4, 2, 2, 1, 1, 1, 1)


@dataclass(frozen=True)
class Fault:
    """`start` is in seconds since the start of the run."""

    kind: FaultKind
    start: float
    duration: float = 1.0
    sites: tuple[int, ...] = ()
    effect_count: int = 0


def build_study_spec(name: str = "study", **fields: object) -> StudySpec:
    """Return a tiny study with the random sampler. `fields` replace its defaults."""
    defaults = {
        "trainer": "virtual",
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


@dataclass(frozen=True, kw_only=True)
class VirtualScenario:
    """Times are in seconds.

    Attributes:
        budgets: By site index. Further sites have `LARGE_BUDGET`.
        training_slots: By site index. Further sites have no limit, as with 0.
        dataset_groups: Each dataset's groups of site indices. Empty for one dataset of all sites.
        shares_budgets: A site's datasets spend one pair of budgets, instead of one each.
        latency: The one-way delay of a link.
        training_seconds: The median duration of a training, by site index; 0.5 for other sites.
        speed_spread: The standard deviation of the logarithm of a training's duration.
        round_dropout_probability: A site goes silent at a random step of a round.
        training_fault_probability: A training diverges, fails, or never reports.
        max_clock_skew: Each replica's clock differs from the virtual time by up to this.
    """

    seed: int = 0
    site_count: int = 4
    minimum_cohort_size: int = 3
    colluder_count: int = 0
    group_size: int = 1
    replica_count: int = 2
    budgets: tuple[SiteBudget, ...] = ()
    exposure_budget: float = LARGE_EXPOSURE_BUDGET
    training_slots: tuple[int, ...] = ()
    dataset_groups: dict[str, list[list[int]]] = dataclasses.field(default_factory=dict)
    shares_budgets: bool = False
    studies: tuple[StudySpec, ...] = (build_study_spec(),)
    faults: tuple[Fault, ...] = ()
    latency: float = 0.05
    training_seconds: tuple[float, ...] = ()
    speed_spread: float = 0.0
    round_dropout_probability: float = 0.0
    training_fault_probability: float = 0.0
    max_clock_skew: float = 0.0

    def get_training_seconds(self, site_index: int) -> float:
        return self.training_seconds[site_index] if site_index < len(self.training_seconds) else 0.5

    def get_budget(self, site_index: int) -> SiteBudget:
        return self.budgets[site_index] if site_index < len(self.budgets) else LARGE_BUDGET

    def build_rules(self, site_index: int) -> SiteRules:
        datasets = {
            name: DatasetProfile(
                self.get_budget(site_index),
                self.exposure_budget,
                DEFAULT_DATASET if self.shares_budgets else name,
            )
            for name in self.dataset_groups or [DEFAULT_DATASET]
        }
        slot_count = self.training_slots[site_index] if site_index < len(self.training_slots) else 0
        return SiteRules(None, slot_count, lambda terms: None, datasets)


def generate_scenario(seed: int) -> VirtualScenario:
    """Draw a scenario. Each feature is off in many of them, so that none hides another's fault."""
    rng = random.Random(f"scenario {seed}")
    site_count = rng.choice((3, 3, 3, 4, 4, 4, 5, 6))
    minimum_size = rng.choice((-(-2 * site_count // 3), rng.randint(2, site_count)))
    latency = rng.choice((0.05, 0.1, 0.3))
    studies = tuple(_generate_study(rng, index) for index in range(rng.choice((1, 1, 1, 2))))
    has_small_budgets = rng.random() < 0.3
    budgets = tuple(
        SiteBudget(_EVALUATION_RHO * rng.uniform(0, 10), rng.choice((1500, 2000, 4000)), 0.0)
        if has_small_budgets and rng.random() < 0.7
        else LARGE_BUDGET
        for _ in range(site_count)
    )
    kinds = rng.choices(list(FaultKind), _FAULT_WEIGHTS, k=3)
    faults = tuple(
        Fault(
            kind=rng.choice(kinds),
            start=rng.uniform(0, 2 + 25 * latency),
            duration=rng.choice((0.02, 0.3, 0.3, 1.0, 1.0, 3.0, 20.0)) * rng.uniform(0.5, 1.5),
            sites=tuple(rng.sample(range(site_count), rng.choice((1, 1, 2, site_count)))),
            effect_count=rng.randrange(rng.choice((1, 4, 16))),
        )
        for _ in range(rng.randint(1, 5))
    )
    scenario = VirtualScenario(
        seed=seed,
        site_count=site_count,
        minimum_cohort_size=minimum_size,
        colluder_count=rng.randint(0, min(minimum_size - 2, 1)),
        group_size=rng.choice((1, 2)) if site_count >= 4 else 1,
        replica_count=rng.choice((1, 2, 2, 3)),
        budgets=budgets,
        exposure_budget=rng.choice((LARGE_EXPOSURE_BUDGET, _USUAL_EXPOSURE_BUDGET)),
        studies=studies,
        faults=faults,
        latency=latency,
        speed_spread=rng.choice((0.0, 0.0, 0.5)),
        round_dropout_probability=rng.choice((0.0, 0.0, 0.0, 0.1)),
        training_fault_probability=rng.choice((0.0, 0.0, 0.0, 0.15)),
        max_clock_skew=rng.choice((0.0, 0.0, 2.0)),
    )
    if rng.random() < _LARGE_PROBABILITY:
        scenario = _enlarge_scenario(scenario, rng)
    if rng.random() < _EXACT_QUORUM_PROBABILITY:
        scenario = _add_exact_quorum(scenario, rng)
    if rng.random() < _DATASETS_PROBABILITY:
        scenario = _add_datasets(scenario, rng)
    slot_choices = rng.choice(((0,), (0,), (1,), (2,), (0, 1, 2, 4)))
    slot_counts = tuple(rng.choices(slot_choices, k=scenario.site_count))
    studies = tuple(_add_metrics(each) if rng.random() < 0.2 else each for each in scenario.studies)
    return dataclasses.replace(scenario, training_slots=slot_counts, studies=studies)


def _add_metrics(spec: StudySpec) -> StudySpec:
    """Give each confirmation a second value, with the same range and direction as its score."""
    metrics = {"metric": "accuracy", "reported_metrics": ("dice",)}
    return msgspec.structs.replace(spec, direction="maximize", score_range=(0.0, 1.0), **metrics)


def _add_datasets(scenario: VirtualScenario, rng: random.Random) -> VirtualScenario:
    """Run one study on each of two datasets, which differ in their sites and their groups."""
    dataset_groups = {}
    for name in ("first", "second"):
        member_count = rng.randint(scenario.minimum_cohort_size, scenario.site_count)
        members = rng.sample(range(scenario.site_count), scenario.site_count)
        members = members[:member_count] if name == "second" else members
        group_count = max(len(members) // scenario.group_size, 1)
        dataset_groups[name] = [sorted(members[index::group_count]) for index in range(group_count)]
    studies = tuple(
        msgspec.structs.replace(_generate_study(rng, index), dataset=name)
        for index, name in enumerate(dataset_groups)
    )
    return dataclasses.replace(
        scenario, dataset_groups=dataset_groups, studies=studies, shares_budgets=rng.random() < 0.5
    )


def _add_exact_quorum(scenario: VirtualScenario, rng: random.Random) -> VirtualScenario:
    """Cut off all but K sites at about the first commit.

    One of the K has just missed a step, or else restarts on its own disk.
    """
    sites = rng.sample(range(scenario.site_count), scenario.site_count)
    cut_time = 0.55 + scenario.latency * rng.uniform(7.5, 10.5)
    absence_time = rng.uniform(3 * scenario.latency, cut_time)
    faults = (
        Fault(FaultKind.DISCONNECT_SITES, absence_time, cut_time - absence_time, (sites[0],))
        if rng.random() < 0.5
        else Fault(FaultKind.POWER_OFF_SITES, cut_time, 0.3, (sites[0],), rng.randrange(3)),
        Fault(
            FaultKind.DISCONNECT_SITES, cut_time, 20.0, tuple(sites[scenario.minimum_cohort_size :])
        ),
    )
    return dataclasses.replace(scenario, faults=scenario.faults + faults)


def _enlarge_scenario(scenario: VirtualScenario, rng: random.Random) -> VirtualScenario:
    """Use larger groups, and enough trials for rounds to overlap."""
    site_count = rng.randint(7, 12)
    return dataclasses.replace(
        scenario,
        site_count=site_count,
        minimum_cohort_size=rng.choice((-(-2 * site_count // 3), 3)),
        group_size=rng.choice((1, 2, 3)),
        studies=tuple(
            msgspec.structs.replace(spec, trial_count=14, concurrent_trials=7)
            for spec in scenario.studies
        ),
        faults=tuple(
            dataclasses.replace(
                fault, sites=tuple(rng.sample(range(site_count), rng.randint(1, site_count)))
            )
            for fault in scenario.faults
        ),
    )


def _generate_study(rng: random.Random, index: int) -> StudySpec:
    trial_count = rng.randint(2, 6)
    return build_study_spec(
        f"study-{index}",
        seed=rng.randrange(2**32),
        direction=rng.choice(("maximize", "minimize")),
        score_range=rng.choice(((0.0, 1.0), (-5.0, 20.0))),
        trial_count=trial_count,
        concurrent_trials=rng.choice((trial_count, trial_count, trial_count // 2 + 1)),
        rung_epochs=rng.choice(((1,), (1, 2), (1, 2), (1, 2, 3))),
        deadline_base_seconds=rng.choice((5.0, 16.0, 16.0)),
        total_noise=rng.choice((TOTAL_NOISE, TOTAL_NOISE, 0.7 * TOTAL_NOISE, None)),
        budget_fraction=0.5,
        allow_high_noise=True,
        baseline=rng.choice((None, None, {"rate": 0.5, "depth": 2})),
        record_cap=rng.choice((None, None, 3000)),
    )
