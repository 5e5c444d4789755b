"""Syne Tune's MOBSTER (Klein et al., 2020) and DyHPO (Wistuba et al., 2022), both pausing."""

import datetime
from typing import Any

from syne_tune import config_space
from syne_tune.backend.trial_status import Trial
from syne_tune.optimizer.baselines import MOBSTER, DyHPO

from benchmarks.search.peers.spaces import encode_active_params
from benchmarks.search.peers.study import PeerStudy, Release, Step
from benchmarks.search.results import StudyTrace
from benchmarks.search.settings import REDUCTION_FACTOR, RUNG_EPOCHS, RunSettings
from blindtune.schema.arrays import FloatArray
from blindtune.simulation.objectives import Objective


def _convert_definition(definition: dict[str, Any]) -> config_space.Domain:
    if definition["type"] == "categorical":
        return config_space.choice(definition["choices"])
    create_domain = {
        ("float", False): config_space.uniform,
        ("float", True): config_space.loguniform,
        ("int", False): config_space.randint,
        ("int", True): config_space.lograndint,
    }[definition["type"], definition.get("log", False)]
    return create_domain(definition["low"], definition["high"])


class _SyneTuneTuner:
    def __init__(self, objective: Objective, scheduler_class: type, **options: Any) -> None:
        self._definitions = objective.search_space
        domains = {name: _convert_definition(item) for name, item in self._definitions.items()}
        self._scheduler = scheduler_class(
            domains | {"epochs": RUNG_EPOCHS[-1]},
            metric="loss",
            mode="min",
            resource_attr="epoch",
            max_resource_attr="epochs",
            search_options={"debug_log": False},
            **options,
        )
        self._trials: list[Trial] = []
        self._codes: list[FloatArray] = []

    def suggest_step(self) -> Step:
        suggestion = self._scheduler.suggest(len(self._trials))
        trial = suggestion.checkpoint_trial_id
        if suggestion.spawn_new_trial_id:
            trial = len(self._trials)
            self._trials.append(Trial(trial, suggestion.config, datetime.datetime.min))
            self._codes.append(encode_active_params(self._definitions, suggestion.config))
            self._scheduler.on_trial_add(self._trials[trial])
        return Step(trial, suggestion.config["epochs"], self._codes[trial])

    def record_release(self, release: Release) -> None:
        result = {"loss": release.loss, "epoch": release.step.epochs}
        self._scheduler.on_trial_result(self._trials[release.step.trial], result)


def run_mobster(settings: RunSettings, objective: Objective) -> StudyTrace:
    options = {
        "type": "promotion",
        "grace_period": settings.rung_epochs[0],
        "reduction_factor": REDUCTION_FACTOR,
    }
    tuner = _SyneTuneTuner(objective, MOBSTER, random_seed=settings.seed, **options)
    return PeerStudy(settings, objective, tuner).run_to_completion()


def run_dyhpo(settings: RunSettings, objective: Objective) -> StudyTrace:
    """DyHPO needs evenly spaced rungs, so it alone has other ones: a release every 3 epochs."""
    options = {"grace_period": 3, "rung_increment": 3}
    tuner = _SyneTuneTuner(objective, DyHPO, random_seed=settings.seed, **options)
    return PeerStudy(settings, objective, tuner).run_to_completion()
