"""What the seeds from `FIRST_FEATURE_SEED` on add to a scenario. Lower seeds have none of it."""

import math
import random
from collections.abc import Callable

from msgspec.structs import replace

from blindtune.schema.study import StudySpec
from blindtune.simulation import scenario_faults as faults
from tests.deterministic import faults as virtual_faults
from tests.deterministic.clients import COMMAND_NAMES
from tests.deterministic.scenario import TOTAL_NOISE, VirtualScenario
from tests.shared_models.campaign import SOURCE, create_model

FIRST_FEATURE_SEED = 10**10
# One seed in this many has a packed roster, which takes about ten times as long.
_PACKED_INTERVAL = 25
_FEATURE_PROBABILITY = 0.15
_ACCURACY = {"metric": "accuracy", "direction": "maximize", "score_range": (0.0, 1.0)}

FaultSource = Callable[[type[faults.Fault]], list[faults.Fault]]


def draw_packed_site_count(seed: int) -> int | None:
    """Return a number of sites from 64 on, for the seeds that have a packed roster."""
    if seed >= FIRST_FEATURE_SEED and seed % _PACKED_INTERVAL == _PACKED_INTERVAL - 1:
        return random.Random(f"packed {seed}").randint(64, 70)
    return None


class FeatureGenerator:
    """Each seed has the feature of its remainder, and any other with a small probability."""

    def __init__(
        self, scenario: VirtualScenario, rng: random.Random, draw_faults: FaultSource
    ) -> None:
        self._scenario = replace(scenario, has_production_noise=True, has_clients=True)
        self._rng, self._draw_faults = rng, draw_faults

    def add_features(self) -> VirtualScenario:
        rng, seed = self._rng, self._scenario.seed
        kinds = [
            self._add_external_sampler,
            self._add_joint_study,
            self._add_comparison,
            self._add_goals,
            self._add_limit,
            self._add_many_offers,
        ]
        others = [self._add_commands, self._add_slew, self._add_clock_steps, self._add_stragglers]
        features = [*kinds, *others]
        main_feature = features[seed % len(features)]
        if draw_packed_site_count(seed):
            self._shrink_packed_roster()
            main_feature = (self._add_stragglers, self._add_commands)[seed % 2]
        elif main_feature in kinds:
            main_feature()
        elif rng.random() < 2 * _FEATURE_PROBABILITY:
            rng.choice(kinds[:-1])()
        for add_feature in others:
            if add_feature == main_feature or rng.random() < _FEATURE_PROBABILITY:
                add_feature()
        return self._scenario

    def _change_study(self, **fields: object) -> StudySpec:
        first, *others = self._scenario.studies
        self._scenario = replace(
            self._scenario, studies=(spec := replace(first, **fields), *others)
        )
        return spec

    def _add_faults(self, *scheduled: faults.Fault) -> None:
        self._scenario = replace(self._scenario, faults=(*self._scenario.faults, *scheduled))

    def _shrink_packed_roster(self) -> None:
        """Shares are packed only at K = 2n / 3. Two studies give a round different deadlines."""
        scenario = self._scenario
        spec = self._change_study(
            trial_count=3, concurrent_trials=3, rung_epochs=(1,), total_noise=TOTAL_NOISE
        )
        second = replace(spec, name="study-1", deadline_base_seconds=spec.deadline_base_seconds + 2)
        size = math.ceil(2 * scenario.sites.count / 3)
        datasets = scenario.dataset_groups.items()
        self._scenario = replace(
            scenario,
            dataset_groups={key: item for key, item in datasets if sum(map(len, item)) >= size},
            studies=(spec, second),
            aggregation=replace(scenario.aggregation, minimum_cohort_size=size),
            time_limit_seconds=600.0,
        )

    def _add_external_sampler(self) -> None:
        self._change_study(sampler="external")

    def _add_joint_study(self) -> None:
        rng, site_count = self._rng, self._scenario.sites.count
        self._change_study(trainer="joint", shared_models=SOURCE, reported_metrics=(), **_ACCURACY)
        self._scenario = replace(
            self._scenario,
            job_failure_probability=rng.choice((0.0, 0.2)),
            distrusting_sites=tuple(
                rng.sample(range(site_count), rng.choice((0, 0, 1, site_count)))
            ),
        )

    def _add_comparison(self) -> None:
        self._add_joint_study()
        models = {label: create_model(label) for label in "ab"}
        self._change_study(compared_models=models, baseline=None)

    def _add_goals(self) -> None:
        """The sites' dice is 1 less their score."""
        goals = self._rng.choice(({"constraints": ("dice >= 0.3",)}, {"second_objective": "dice"}))
        self._change_study(reported_metrics=(), **goals, **_ACCURACY)

    def _add_limit(self) -> None:
        last_epochs = self._scenario.studies[0].rung_epochs[-1]
        limits = (
            {"max_epochs": 7 * last_epochs},
            {"max_seconds": 15.0},
            {"plateau_trials": 2, "concurrent_trials": 6},
            {"search_space": {"depth": {"type": "int", "low": 1, "high": 4}}, "baseline": None},
        )
        self._change_study(**{"trial_count": 30} | self._rng.choice(limits))

    def _add_many_offers(self) -> None:
        """The limit on offers applies beyond 64 evaluations."""
        count = self._rng.choice((100, 300))
        self._change_study(trial_count=count, concurrent_trials=count, rung_epochs=(1,))
        sites = replace(self._scenario.sites, overrides=())
        self._scenario = replace(self._scenario, sites=sites)

    def _add_commands(self) -> None:
        rng = self._rng
        requests = [
            virtual_faults.SendCommand(
                at_seconds=rng.uniform(0, 10),
                study=rng.choice(self._scenario.studies).name,
                command=command,
                awaits_end=command in ("confirm", "accept") or rng.random() < 0.5,
            )
            for command in rng.sample(COMMAND_NAMES, rng.randint(2, len(COMMAND_NAMES)))
        ]
        self._scenario = replace(self._scenario, requests=tuple(requests))

    def _add_slew(self) -> None:
        """The followers' clocks are slewed at chrony's rate, and one of them then takes over."""
        rng, seconds = self._rng, self._rng.uniform(15, 60)
        self._add_faults(
            virtual_faults.SlewClocks(
                at_seconds=0.0, duration_seconds=seconds, rate=rng.choice((-1, 1, 1)) / 12
            ),
            virtual_faults.PauseStudy(
                at_seconds=rng.uniform(1, 4), duration_seconds=seconds - 4, study="study-0"
            ),
            faults.KillLeader(at_seconds=seconds + rng.uniform(0, 2), duration_seconds=1.0),
        )

    def _add_clock_steps(self) -> None:
        """The wall clocks step near a failover, and a restart of sites or a new roster."""
        rng = self._rng
        kind = rng.choice((faults.RestartSites, faults.WipeSites, virtual_faults.ChangeRoster))
        restarts = self._draw_faults(kind)
        start_times = [max(restarts[0].at_seconds + rng.uniform(-1, 1), 0.0) for _ in range(2)]
        self._add_faults(
            *restarts,
            faults.KillLeader(at_seconds=start_times[0], duration_seconds=1.0),
            virtual_faults.StepClocks(
                at_seconds=start_times[1],
                duration_seconds=rng.choice((1.0, 30.0, math.inf)),
                seconds=rng.choice((-1, 1)) * rng.choice((5.0, 55.0, 7200.0)),
                replica_count=rng.choice((1, self._scenario.replica_count)),
            ),
        )

    def _add_stragglers(self) -> None:
        """Slow sites keep evaluations open until one fault hits their closing window."""
        rng, scenario = self._rng, self._scenario
        spare_count = scenario.sites.count - scenario.minimum_cohort_size
        slow_sites = rng.sample(range(scenario.sites.count), spare_count + rng.choice((0, 1, 1)))
        seconds = max(scenario.studies[0].deadline_base_seconds - rng.uniform(2, 14), 1.0)
        kind = rng.choice(
            (
                faults.KillLeader,
                faults.PauseLeader,
                faults.IsolateLeader,
                faults.DisconnectLeader,
                faults.RestartSites,
                faults.DisconnectSites,
            )
        )
        lead_seconds = rng.uniform(0, 12)
        self._scenario = replace(
            scenario,
            training_seconds=tuple(
                seconds * (1 + slow_sites.index(index) / len(slow_sites))
                if index in slow_sites
                else 0.5
                for index in range(scenario.sites.count)
            ),
            deadline_faults=tuple(
                replace(fault, at_seconds=lead_seconds) for fault in self._draw_faults(kind)
            ),
            time_limit_seconds=10 * scenario.time_limit_seconds,
        )
