"""Sites train towards the next rung in their free slots, before the decision. In the model only.

    uv run python experiments/training_ahead.py SCENARIO.toml {never,release,decision} SEED

The second argument says until when a site trains ahead. An offer takes the slot at once, and the
interrupted training keeps its progress, which favors the idea.
See journal/decisions/training-ahead.md.
"""

import functools
import json
import math
import sys
from pathlib import Path
from unittest import mock

import numpy as np

from blindtune.protocol.trial_table import get_rungs
from blindtune.simulation.model import ModelCampaign, sites
from blindtune.simulation.model.queues import TrainingQueues
from blindtune.simulation.objectives import compute_true_scores, estimate_best_score
from blindtune.simulation.report.metrics import find_time_to_target
from blindtune.simulation.scenario import load_scenario


class AheadQueues(TrainingQueues):
    """Idle slot time becomes a credit, by which the trial's next training at that site shrinks."""

    def __init__(self, until, *arguments):
        super().__init__(*arguments)
        self.ahead_seconds = self.used_seconds = self._credit_time = 0.0
        self._until = until
        self._credits = np.zeros((0, len(self._free_counts)))

    def add_trials(self, evaluation_ids, *arguments):
        super().add_trials(evaluation_ids, *arguments)
        if added_count := len(self._trials) - len(self._credits):
            self._credits = np.pad(self._credits, ((0, added_count), (0, 0)))
        self._credits[self._find_rows(evaluation_ids)] = 0

    def finish_trainings(self, now):
        finished = super().finish_trainings(now)
        if self._until != "never":
            self._add_credits(now)
        return finished

    def _add_credits(self, now):
        trials, rows = self._trials, np.fromiter(self._rows_by_trial.values(), np.int64)
        rungs = get_rungs(trials["evaluation_id"][rows])
        epochs = trials["rung_epochs"][rows, rungs + 1] - trials["rung_epochs"][rows, rungs]
        remaining = epochs[:, None] * trials["epoch_seconds"][rows] - self._credits[rows]
        is_ahead = (trials["checkpoint_rungs"][rows] == rungs[:, None]) & (remaining > 1e-9)
        if self._until == "release":
            is_ahead &= trials["is_assigned"][rows]
        is_ahead &= (is_ahead.cumsum(axis=0) <= self._free_counts) & self.has_leader
        seconds = now - np.maximum(trials["finish_times"][rows], self._credit_time)
        credits = np.minimum(seconds, remaining) * is_ahead
        self._credits[rows] += credits
        self.ahead_seconds += credits.sum()
        self._credit_time = now

    def _record_changes(self, rows, site_indices, free_change, busy_changes):
        if free_change < 0:
            credits = np.minimum(self._credits[rows, site_indices], busy_changes)
            self._credits[rows, site_indices] = 0
            self._trials["finish_times"][rows, site_indices] -= credits
            self.used_seconds += credits.sum()
        super()._record_changes(rows, site_indices, free_change, busy_changes)


def compute_target_seconds(result):
    """Return each study's time to target, as the report of a real run defines it."""
    site_count, seconds = result.scenario.sites.count, []
    epochs = result.scenario.aggregation.rung_epochs[-1]
    studies, best_scores = {study.spec.name: study for study in result.studies}, {}
    for study in result.state.studies:
        objective, space = studies[study.spec.name].objective, studies[study.spec.name].space
        if id(objective) not in best_scores:
            best_scores[id(objective)] = estimate_best_score(objective, site_count, epochs, [])
        changes = study.progress.recommendations
        codes = study.get_results().codes[[change.trial for _, change in changes]]
        scores = compute_true_scores(objective, site_count, space.decode_columns(codes), epochs)
        times = [time - study.progress.created_time for time, _ in changes]
        regrets = abs(best_scores[id(objective)] - scores).tolist()
        seconds.append(find_time_to_target(times, regrets, result.scenario.target_regret))
    return [round(value or math.inf, 1) for value in seconds]


def main():
    path, until, seed = sys.argv[1:]
    with mock.patch.object(sites, "TrainingQueues", functools.partial(AheadQueues, until)):
        campaign = ModelCampaign(load_scenario(Path(path), int(seed)))
    result, queues = campaign.run_campaign(), campaign.sites.queues
    figures = {
        "scenario": result.scenario.name,
        "until": until,
        "seed": int(seed),
        "abandoned_count": result.abandoned_count,
        "training_seconds": result.busy_seconds.sum(),
        "wasted_seconds": queues.ahead_seconds - queues.used_seconds,
        "target_seconds": compute_target_seconds(result),
        "end_seconds": [
            round((study.progress.ended_time or math.inf) - study.progress.created_time, 1)
            for study in result.state.studies
        ],
    }
    print(json.dumps(figures))


if __name__ == "__main__":
    main()
