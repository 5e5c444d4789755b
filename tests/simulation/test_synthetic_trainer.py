import asyncio
from collections import Counter
from types import SimpleNamespace

import numpy as np
import pytest

from blindtune.protocol import messages
from blindtune.simulation.campaign import build_studies
from blindtune.simulation.conditions import compute_training_conditions
from blindtune.simulation.scenario import load_scenario
from blindtune.simulation.sites.backend import SyntheticBackend
from blindtune.simulation.sites.checkpoints import CheckpointTable
from blindtune.simulation.sites.dropouts import DropoutFilter
from blindtune.simulation.sites.traced_core import SiteEnvironment
from blindtune.simulation.sites.trainer import SyntheticTrainer
from blindtune.simulation.trace.packing import unpack_integers
from blindtune.simulation.trace.recorder import TraceRecorder
from blindtune.site.core.effects import TrainingBatch
from tests.simulation.simulation_support import create_study_table, write_scenario


class VirtualSite:
    """Site 1 of 3, whose epoch cost is exactly 1, with 10 seconds per epoch."""

    def __init__(self, directory, faults=(), **site_keys):
        sites = {"count": 3, "training_time_log_sigma": 0} | site_keys
        studies = [create_study_table(seconds_per_epoch=10)]
        scenario = load_scenario(
            write_scenario(directory, sites=sites, studies=studies, faults=list(faults))
        )
        self.time, self.events = 0.0, []
        environment = SiteEnvironment(
            TraceRecorder(SimpleNamespace(append_events=self.events.extend)),
            DropoutFilter(0, 1),
            lambda: self.time,
            lambda: compute_training_conditions(scenario, 1, self.time),
        )
        checkpoints = CheckpointTable(directory / "checkpoints")
        studies_by_name = {"main": build_studies(scenario)[0]}
        self.trainer = SyntheticTrainer(scenario, studies_by_name, 1, environment, checkpoints)

    def assign_trials(self, trials, epochs):
        self.submit_batch(trials, epochs)
        self.trainer.advance_time()

    def submit_batch(self, trials, epochs):
        trial_ids = np.array(trials)
        codes = np.tile([0.6, 0.0], (len(trials), 1))
        terms, total_epochs = SimpleNamespace(name="main"), np.full(len(trials), epochs)
        ids = trial_ids * 8 + (epochs > 1)
        numbers, is_confirmation = np.zeros_like(ids), np.zeros(len(ids), np.bool_)
        self.trainer.start_trainings(
            TrainingBatch(
                terms,
                ids,
                trial_ids,
                codes,
                total_epochs,
                numbers,
                is_confirmation,
                is_retry=np.zeros(len(ids), np.bool_),
            )
        )

    def collect_trials(self, time):
        self.time = time
        evaluation_ids, self.scores = self.trainer.advance_time()
        return (evaluation_ids // 8).tolist()


def test_training_continues_from_the_sites_own_checkpoint_after_a_restart(tmp_path):
    site = VirtualSite(tmp_path)
    site.assign_trials([0, 1, 9000], epochs=1)
    site.trainer.cancel_evaluations(np.array([8]))
    assert site.collect_trials(9.9) == []
    assert site.collect_trials(10) == [0, 9000]
    assert site.scores == pytest.approx([0.65, 0.65])
    site.trainer.end_trials(np.array([0]))
    site = VirtualSite(tmp_path)
    site.assign_trials([0, 1, 9000], epochs=3)
    assert site.collect_trials(20) == [9000]
    assert site.collect_trials(30) == [0, 1]


async def test_new_trainings_start_at_once_and_cause_no_report_before_the_next_tick(tmp_path):
    """The agent would hold such a report, and later results would then wait for both timers."""
    site, reports = VirtualSite(tmp_path), []
    backend = SyntheticBackend(site.trainer, tick_seconds=3600)
    await backend.open(SimpleNamespace(report_results=lambda ids, _: reports.append(ids.tolist())))
    site.trainer, task = backend, asyncio.create_task(backend.run_trainings())
    for trial in (0, 1):
        site.submit_batch([trial], epochs=1)
        for _ in range(10):
            site.time += 10
            await asyncio.sleep(0)
    task.cancel()
    assert (len(site.events), reports) == (2, [[0]])


async def test_a_training_whose_lease_expired_during_the_write_returns_to_the_queue(tmp_path):
    site, interrupted_ids = VirtualSite(tmp_path), []
    backend = SyntheticBackend(site.trainer, tick_seconds=3600, has_lease=lambda: False)
    await backend.open(SimpleNamespace(report_interruptions=interrupted_ids.extend))
    site.trainer, task = backend, asyncio.create_task(backend.run_trainings())
    site.submit_batch([0, 1], epochs=1)
    await asyncio.sleep(0)
    task.cancel()
    assert (site.events, len(interrupted_ids)) == ([], 2)


def test_a_slow_training_fault_applies_to_the_trainings_that_start_during_it(tmp_path):
    fault = {"kind": "slow_training", "at_seconds": 0, "duration_seconds": 5, "cost_factor": 3}
    site = VirtualSite(tmp_path, [fault])
    site.assign_trials([0], epochs=1)
    assert site.collect_trials(10) == []
    site.assign_trials([1], epochs=1)
    assert site.collect_trials(29) == [1]
    assert site.collect_trials(30) == [0]


def test_a_training_that_is_cancelled_before_the_next_tick_never_starts(tmp_path):
    site = VirtualSite(tmp_path)
    site.submit_batch([0, 1, 2], epochs=1)
    site.trainer.cancel_evaluations(np.array([0]))
    site.trainer.cancel_evaluations(np.array([8]))
    assert site.collect_trials(0) == []
    (start,) = site.events
    assert unpack_integers(start.evaluation_ids).tolist() == [16]


def test_evaluations_are_silent_with_probability_p_times_one_minus_f(tmp_path):
    site = VirtualSite(tmp_path, dropout_probability=0.25, mid_round_dropout_fraction=0.2)
    site.assign_trials(list(range(20_000)), epochs=1)
    silent_count = len(unpack_integers(site.events[0].silent_ids))
    assert silent_count / 20_000 == pytest.approx(0.2, abs=0.01)


def test_a_round_dropout_starts_at_each_step_equally_often_and_lasts():
    dropouts, patterns = DropoutFilter(1, 2), Counter()
    for round_id in range(6000):
        steps = [
            messages.Acknowledge(round_id),
            messages.Submit(round_id, None, b"", b"", None),
            messages.Confirm(round_id, b""),
            messages.Reveal(round_id, b""),
            messages.SealedShares(round_id, b"", b"", b""),
        ]
        patterns["".join("sd"[dropouts.is_message_dropped(step, 0.3)] for step in steps)] += 1
    assert patterns == pytest.approx(
        {"sssss": 4200, "sdddd": 600, "ssddd": 600, "sssdd": 600}, abs=110
    )


def test_sites_and_seeds_drop_independently():
    evaluation_ids = np.arange(2**35, 2**35 + 160_000, 8)
    draws = [
        DropoutFilter(seed, site).select_silent_evaluations(evaluation_ids, 0.5)
        for seed, site in [(1, 0), (1, 1), (2, 0)]
    ]
    assert np.corrcoef(draws) == pytest.approx(np.eye(3), abs=0.03)
