"""Times the leader's steps up to the stated limits, in virtual time.

    python -m benchmarks.leader_limits --site-count 1000 --open-count 250000

The leader is the production core, without masks or sockets. The sites are those of the model, with
queues whose cost follows the reports instead of the open evaluations. The leader is killed once.
"""

import math
import tempfile
import time
import zlib
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path
from typing import Any
from unittest import mock

import numpy as np
import typer

from blindtune.coordinator.leader.core import LeaderCore
from blindtune.coordinator.runtime.gateway.hub import _create_message_encoder
from blindtune.protocol import messages
from blindtune.protocol.trial_table import IDS_PER_ROSTER_VERSION, get_rungs, get_trial_ids
from blindtune.simulation.model import sites
from blindtune.simulation.model.campaign import ModelCampaign
from blindtune.simulation.model.queues import TrainingQueues, Trainings
from blindtune.simulation.scenario import load_scenario

SCENARIO = """
name = "leader_limits"
seed = {seed}
time_limit_seconds = {seconds}
replica_count = 3
sites = {{count = {site_count}, dropout_probability = 0.05, mid_round_dropout_fraction = 0.4}}
links = {{megabits_per_second = 2.0, round_trip_ms = 600}}
privacy = {{epsilon = 3.0, validation_records = 2000}}
faults = [{{kind = "kill_leader", at_seconds = {kill_seconds}, duration_seconds = 15}}]
[[studies]]
name = "chest"
objective = "blindtune.simulation.objectives:SmoothBowl"
count = {study_count}
trial_count = {trial_count}
concurrent_trials = {concurrent_trials}
seconds_per_epoch = {epoch_seconds}
arrival_interval_seconds = 0.2
sampler = "random"
"""
JITTER_PATTERN_COUNT = 16
MAX_TRIAL_COUNT = 2**22


class UnlimitedQueues(TrainingQueues):
    """Every site starts every evaluation at once. A trial has one of a few patterns of jitter."""

    def __init__(self, slot_counts: np.ndarray, log_sigma: float, rng: np.random.Generator) -> None:
        super().__init__(slot_counts, log_sigma, rng)
        self._jitter = rng.lognormal(0, log_sigma, (JITTER_PATTERN_COUNT, len(slot_counts)))
        self._ids, self._finished_counts = np.zeros((2, MAX_TRIAL_COUNT), np.int64)
        self._epoch_seconds, self._start_times, self._seconds = np.zeros((3, MAX_TRIAL_COUNT))
        self._is_open, self._is_running = np.zeros((2, MAX_TRIAL_COUNT), np.bool_)
        self._row_count, self._factors = 0, np.zeros(0)

    def _find_rows(self, evaluation_ids: np.ndarray) -> np.ndarray:
        return get_trial_ids(evaluation_ids) % IDS_PER_ROSTER_VERSION

    def list_trial_ids(self) -> np.ndarray:
        return get_trial_ids(self._ids[self._is_open])

    def add_trials(self, ids: np.ndarray, rung_epochs: tuple, epoch_seconds: np.ndarray) -> None:
        if not len(self._factors):
            self._factors = self._jitter * epoch_seconds[0] / epoch_seconds[0, 0]
            self._order, self._sorted_factors = self._factors.argsort(), np.sort(self._factors)
            self._added_epochs = np.diff(rung_epochs, prepend=0)
        rows = self._find_rows(ids)
        self._epoch_seconds[rows], self._is_open[rows] = epoch_seconds[:, 0], True
        self._row_count = max(self._row_count, rows.max() + 1)

    def open_evaluations(self, evaluation_ids: np.ndarray) -> None:
        pass

    def assign_evaluations(self, ids: np.ndarray, _: Any, __: int, now: float, ___: float) -> None:
        ids = ids[self._ids[self._find_rows(ids)] != ids]
        rows = self._find_rows(ids)
        self._ids[rows], self._start_times[rows], self._finished_counts[rows] = ids, now, 0
        self._seconds[rows] = self._epoch_seconds[rows] * self._added_epochs[get_rungs(ids)]
        self._is_running[rows] = True

    def dequeue_evaluations(self, evaluation_ids: np.ndarray) -> None:
        self._is_running[self._find_rows(evaluation_ids)] = False

    def end_trials(self, trial_ids: np.ndarray, now: float) -> None:
        rows = trial_ids % IDS_PER_ROSTER_VERSION
        self._is_open[rows] = self._is_running[rows] = False

    def get_next_finish_time(self) -> float:
        return -math.inf if self._row_count else math.inf

    def get_finish_times(self, evaluation_ids: np.ndarray) -> np.ndarray:
        rows = self._find_rows(evaluation_ids)
        factors = self._factors[rows % JITTER_PATTERN_COUNT]
        return self._start_times[rows, None] + self._seconds[rows, None] * factors

    def select_pending(self, evaluation_ids: np.ndarray, report_time: float) -> np.ndarray:
        if not len(evaluation_ids):
            return np.zeros((len(self.has_leader), 0), np.bool_)
        is_unknown = self._ids[self._find_rows(evaluation_ids)] != evaluation_ids
        return (self.get_finish_times(evaluation_ids) > report_time).T | is_unknown

    def _list_cells(self, rows: np.ndarray, starts: np.ndarray, ends: np.ndarray) -> Trainings:
        counts = ends - starts
        ranks = np.arange(counts.sum()) + np.repeat(starts - counts.cumsum() + counts, counts)
        rows = np.repeat(rows, counts)
        return Trainings(self._ids[rows], self._order[rows % JITTER_PATTERN_COUNT, ranks])

    def list_finished(self, is_listed: np.ndarray) -> Trainings:
        rows = np.flatnonzero(self._is_running[: self._row_count])
        if not len(rows) or not is_listed.any():
            return Trainings(messages.NO_IDS, messages.NO_IDS)
        ids, site_indices = self._list_cells(rows, 0 * rows, self._finished_counts[rows])
        return Trainings(ids[is_listed[site_indices]], site_indices[is_listed[site_indices]])

    def finish_trainings(self, now: float) -> Trainings:
        if not len(rows := np.flatnonzero(self._is_running[: self._row_count])):
            return Trainings(messages.NO_IDS, messages.NO_IDS)
        elapsed, ends = (now - self._start_times[rows]) / self._seconds[rows], 0 * rows
        for pattern, factors in enumerate(self._sorted_factors):
            is_selected = rows % JITTER_PATTERN_COUNT == pattern
            ends[is_selected] = factors.searchsorted(elapsed[is_selected], "right")
        starts, self._finished_counts[rows] = self._finished_counts[rows], ends
        return self._list_cells(rows, starts, ends)


def main(
    site_count: int = 1000,
    open_count: int = 80_000,
    study_count: int = 200,
    epoch_seconds: float = 30.0,
    seconds: float = 130.0,
    seed: int = 1,
) -> None:
    durations: defaultdict[str, list[float]] = defaultdict(list)
    peaks = {"open evaluations": 0, "evaluations in a round": 0}

    def measure_calls(name: str, function: Callable[..., Any]) -> Callable[..., Any]:
        def call_function(*arguments: Any) -> Any:
            start_time = time.thread_time()
            result = function(*arguments)
            durations[name].append(time.thread_time() - start_time)
            return result

        return call_function

    def run_step(core: LeaderCore, now: float, run: Any = LeaderCore.run_step) -> Any:
        """The gateway encodes a step's messages on the same thread."""
        effects, encode_message = run(core, now), _create_message_encoder()
        peaks["open evaluations"] = max(peaks["open evaluations"], len(core.state.evaluations))
        for _, message in effects.messages:
            encode_message(message)
            if isinstance(message, messages.Plan):
                count = max(peaks["evaluations in a round"], len(message.evaluation_ids))
                peaks["evaluations in a round"] = count
        return effects

    concurrent_trials, kill_seconds = math.ceil(open_count / study_count), seconds - 15
    trial_count = 10 * concurrent_trials
    with tempfile.TemporaryDirectory() as directory:
        (path := Path(directory, "scenario.toml")).write_text(SCENARIO.format_map(locals()))
        scenario = load_scenario(path)
    methods = {name: getattr(LeaderCore, name) for name in ("execute_command", "handle_message")}
    methods = {name: measure_calls(name, item) for name, item in methods.items()}
    with (
        mock.patch.object(sites, "TrainingQueues", UnlimitedQueues),
        mock.patch.multiple(LeaderCore, run_step=measure_calls("run_step", run_step), **methods),
    ):
        result = ModelCampaign(scenario, tick_seconds=max(site_count / 1000, 0.25)).run_campaign()
    checksum = zlib.crc32(b"".join(result.payloads))
    print(f"{result.state.release_count} releases; log checksum {checksum:08x}; at most", peaks)
    for name, values in durations.items():
        median, high, highest = 1000 * np.percentile(values, [50, 99, 100])
        print(
            f"{name}: {len(values)} calls, {sum(values):.1f} s; "
            f"p50 {median:.2f} ms, p99 {high:.1f} ms, longest {highest:.0f} ms"
        )


if __name__ == "__main__":
    typer.run(main)
