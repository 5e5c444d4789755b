"""How a seed determines a scenario."""

import functools
import math
import random
from collections.abc import Iterable
from typing import Any

from msgspec.structs import asdict, replace

from blindtune.privacy.planner import SiteBudget
from blindtune.schema.study import StudySpec
from blindtune.simulation import scenario_faults as faults
from tests.deterministic import faults as virtual_faults
from tests.deterministic.features import (
    FIRST_FEATURE_SEED,
    FeatureGenerator,
    draw_packed_site_count,
)
from tests.deterministic.scenario import (
    EVALUATION_RHO,
    LARGE_BUDGET,
    LARGE_EXPOSURE_BUDGET,
    TOTAL_NOISE,
    VirtualScenario,
    build_scenario,
    build_study_spec,
)

# At `TOTAL_NOISE`, this lasts as long as the default budget does at the default noise floor.
_USUAL_EXPOSURE_BUDGET = 20_000.0
_DATASETS_PROBABILITY = 0.15
_EXACT_QUORUM_PROBABILITY = 0.3
_SITE_COUNT_WEIGHTS = {(3, 4): 50, (5, 6): 20, (7, 12): 22, (13, 24): 8}
FAULT_WEIGHTS: dict[type[faults.Fault], int] = {
    faults.KillLeader: 6,
    faults.PowerLossReplicas: 2,
    faults.PauseLeader: 4,
    faults.IsolateLeader: 2,
    faults.DisconnectLeader: 4,
    faults.RestartSites: 3,
    virtual_faults.PowerOffSites: 3,
    faults.RollbackSites: 4,
    faults.WipeSites: 4,
    faults.DisconnectSites: 3,
    virtual_faults.ResetConnections: 3,
    faults.DegradeLinks: 3,
    faults.SlowTraining: 2,
    virtual_faults.DelayMessages: 2,
    virtual_faults.DuplicateMessages: 2,
    faults.CancelStudy: 2,
    virtual_faults.PauseStudy: 2,
    virtual_faults.ChangeRoster: 3,
}


def generate_scenario(seed: int) -> VirtualScenario:
    """Draw a scenario. Each feature is off in many of them, so that none hides another's fault."""
    rng = random.Random(f"scenario {seed}")
    (bounds,) = rng.choices(list(_SITE_COUNT_WEIGHTS), list(_SITE_COUNT_WEIGHTS.values()))
    site_count = draw_packed_site_count(seed) or rng.randint(*bounds)
    minimum_size = rng.choice((-(-2 * site_count // 3), rng.randint(2, site_count)))
    latency = rng.choice((0.05, 0.1, 0.3))
    has_small_budgets = rng.random() < 0.3
    scenario = build_scenario(
        seed=seed,
        site_count=site_count,
        minimum_cohort_size=minimum_size,
        colluder_count=rng.randint(0, min(minimum_size - 2, 1)),
        group_size=rng.randint(1, min(site_count // 2, 4)),
        replica_count=rng.choice((1, 3, 3, 3, 5)),
        budgets=tuple(
            SiteBudget(EVALUATION_RHO * rng.uniform(0, 10), rng.choice((1500, 2000, 4000)), 0.0)
            if has_small_budgets and rng.random() < 0.7
            else LARGE_BUDGET
            for _ in range(site_count)
        ),
        exposure_budget=rng.choice((LARGE_EXPOSURE_BUDGET, _USUAL_EXPOSURE_BUDGET)),
        studies=tuple(_generate_study(rng, index) for index in range(rng.choice((1, 1, 1, 2)))),
        training_slots=rng.choices(
            rng.choice(((0,), (0,), (1,), (2,), (0, 1, 2, 4))), k=site_count
        ),
        latency=latency,
        # At the lowest rate, a round takes as much of a link as with 240 sites at 2 Mbit/s.
        megabits_per_second=rng.choice((1000.0, 2.0, site_count / 120)),
        handshake_round_trips=rng.choice((0, 3)),
        speed_spread=rng.choice((0.0, 0.0, 0.5)),
        dropout_probability=rng.choice((0.0, 0.0, 0.1)),
        mid_round_dropout_fraction=rng.choice((0.4, 1.0)),
        training_fault_probability=rng.choice((0.0, 0.0, 0.0, 0.05)),
        max_clock_skew=rng.choice((0.0, 0.0, 2.0)),
        effect_counts=range(rng.choice((1, 4, 16))),
    )
    if rng.random() < _DATASETS_PROBABILITY:
        scenario = _add_datasets(scenario, rng)
    # A larger roster gets enough trials for rounds to overlap.
    sizes = {"trial_count": 14, "concurrent_trials": 7} if site_count > 6 else {}
    studies = [replace(spec, **sizes) for spec in scenario.studies]
    kinds = rng.choices(list(FAULT_WEIGHTS), list(FAULT_WEIGHTS.values()), k=3)
    scheduled = [
        fault
        for _ in range(rng.randint(1, 5))
        for fault in _generate_faults(scenario, rng.choice(kinds), latency, rng)
    ]
    if rng.random() < _EXACT_QUORUM_PROBABILITY:
        scheduled += _generate_exact_quorum(scenario, latency, rng)
    scheduled += _generate_clock_steps(scenario, scheduled)
    scenario = replace(
        scenario,
        studies=tuple(_add_metrics(spec) if rng.random() < 0.2 else spec for spec in studies),
        faults=tuple(scheduled),
        time_limit_seconds=_compute_time_limit(scenario),
    )
    if seed < FIRST_FEATURE_SEED:
        return scenario
    draw_faults = functools.partial(_generate_faults, scenario, latency=latency, rng=rng)
    return FeatureGenerator(scenario, rng, draw_faults).add_features()


def freeze_paused_leaders(scenario: VirtualScenario) -> VirtualScenario:
    """Return `scenario` with a `FreezeLeader` instead of each `PauseLeader`."""
    scheduled = [
        virtual_faults.FreezeLeader(**asdict(fault))
        if isinstance(fault, faults.PauseLeader)
        else fault
        for fault in scenario.faults
    ]
    return replace(scenario, faults=tuple(scheduled))


def _generate_clock_steps(
    scenario: VirtualScenario, scheduled: list[faults.Fault]
) -> list[faults.Fault]:
    """Step wall clocks near other faults. A separate generator leaves the other draws unchanged.

    `FeatureGenerator` adds steps to restarts of sites, and to changes of the roster.
    """
    if any(
        isinstance(item, faults.RestartSites | virtual_faults.ChangeRoster) for item in scheduled
    ):
        return []
    rng = random.Random(f"clocks {scenario.seed}")
    return [
        virtual_faults.StepClocks(
            at_seconds=max(fault.at_seconds + rng.uniform(-1, 1), 0.0),
            duration_seconds=rng.choice((1.0, 30.0, math.inf)),
            seconds=rng.choice((-1, 1)) * rng.choice((0.7, 5.0, 55.0, 7200.0)),
            replica_count=rng.choice((1, scenario.replica_count)),
        )
        for fault in rng.choices(scheduled, k=rng.choice((0, 1, 2, 3)))
    ]


def _compute_time_limit(scenario: VirtualScenario) -> float:
    """The usual limit allows four attempts per evaluation. With K near n, dropouts need more."""
    count, probability = scenario.sites.count, scenario.sites.dropout_probability
    success_probability = sum(
        math.comb(count, size) * (1 - probability) ** size * probability ** (count - size)
        for size in range(scenario.minimum_cohort_size, count + 1)
    )
    return scenario.time_limit_seconds * max(0.25 / success_probability, 1.0)


def _repeat_fault(fault: faults.Fault, site_indices: Iterable[int]) -> list[faults.Fault]:
    return [replace(fault, sites=(index, index + 1)) for index in site_indices]


def _generate_faults(
    scenario: VirtualScenario, kind: type[faults.Fault], latency: float, rng: random.Random
) -> list[faults.Fault]:
    if kind is faults.DisconnectLeader and scenario.replica_count == 1:
        kind = faults.DisconnectSites
    site_count = scenario.sites.count
    count = rng.choice((1, 2, rng.randint(1, site_count), site_count))
    first_index = rng.randint(0, site_count - count)
    fields: dict[str, Any] = {
        "at_seconds": rng.uniform(0, 2 + (25 + 2 * scenario.handshake_round_trips) * latency),
        "duration_seconds": rng.choice((0.02, 0.3, 0.3, 1, 3, 3, 20)) * rng.uniform(0.5, 1.5),
        "sites": (first_index, first_index + count),
        "megabits_per_second": site_count / rng.choice((120, 240)),
        "round_trip_ms": scenario.links.round_trip_ms * rng.uniform(1, 3),
        "cost_factor": rng.choice((3.0, 10.0, 100.0)),
        "study": rng.choice(scenario.studies).name,
        "revoked_site": rng.choice((None, first_index)),
    }
    fault = kind(**{name: fields[name] for name in kind.__struct_fields__ if name in fields})
    if isinstance(fault, faults.SiteFault):
        return _repeat_fault(fault, rng.sample(range(site_count), count))
    return [fault]


def _add_metrics(spec: StudySpec) -> StudySpec:
    """Give each confirmation a second value, with the same range and direction as its score."""
    metrics = {"metric": "accuracy", "reported_metrics": ("dice",)}
    return replace(spec, direction="maximize", score_range=(0.0, 1.0), **metrics)


def _add_datasets(scenario: VirtualScenario, rng: random.Random) -> VirtualScenario:
    """Run one study on each of two datasets, which differ in their sites and their groups."""
    dataset_groups = {}
    for name in ("first", "second"):
        member_count = rng.randint(scenario.minimum_cohort_size, scenario.sites.count)
        members = rng.sample(range(scenario.sites.count), scenario.sites.count)
        members = members[:member_count] if name == "second" else members
        group_count = max(len(members) // scenario.sites.group_size, 1)
        dataset_groups[name] = [sorted(members[index::group_count]) for index in range(group_count)]
    studies = tuple(
        replace(_generate_study(rng, index), dataset=name)
        for index, name in enumerate(dataset_groups)
    )
    return replace(
        scenario, dataset_groups=dataset_groups, studies=studies, shares_budgets=rng.random() < 0.5
    )


def _generate_exact_quorum(
    scenario: VirtualScenario, latency: float, rng: random.Random
) -> list[faults.Fault]:
    """Cut off all but K sites at about the first commit.

    One of the K has just missed a step, or else restarts on its own disk.
    """
    sites = rng.sample(range(scenario.sites.count), scenario.sites.count)
    cut_time = 0.55 + latency * (rng.uniform(7.5, 10.5) + 2 * scenario.handshake_round_trips)
    absence_time = rng.uniform(3 * latency, cut_time)
    absence = (
        virtual_faults.ResetConnections(
            at_seconds=absence_time, duration_seconds=cut_time - absence_time
        )
        if rng.random() < 0.5
        else virtual_faults.PowerOffSites(at_seconds=cut_time, duration_seconds=0.3)
    )
    cut = virtual_faults.ResetConnections(at_seconds=cut_time, duration_seconds=20.0)
    return _repeat_fault(absence, sites[:1]) + _repeat_fault(
        cut, sites[scenario.minimum_cohort_size :]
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
