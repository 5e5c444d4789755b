"""The model's array of queues must train what the real site core trains."""

import random

import numpy as np
import pytest
from msgspec.structs import replace

from blindtune.protocol.trial_table import get_trial_ids
from blindtune.schema.study import MAX_RUNG_COUNT, Outcome
from blindtune.simulation.model.queues import TrainingQueues
from tests.scheduling.test_site_queue import IDS, OTHER_SITES, Site, build_assignment

RUNG_EPOCHS = 1, 3, 9
DEADLINE_TIMES = 1e12, 2e12, np.inf


class SitePair:
    """A real and a modelled site that get the same updates."""

    def __init__(self, slot_count, rng):
        self.site, self.finished_ids = Site(rho_budget=100.0, slot_count=slot_count), []
        self.queues = TrainingQueues(
            np.array([slot_count]), 0.3, np.random.default_rng(rng.randrange(99))
        )
        self.queues.has_leader[:], self.queues.log_indices[:] = True, np.inf
        self.queues.add_trials(np.array(IDS), RUNG_EPOCHS, np.ones((len(IDS), 1)))
        self.queues.open_evaluations(np.array(IDS))
        self.now, self.log_index = 0.0, 0

    def assign_evaluation(self, key, is_assigned, deadline_time):
        self.log_index += 1
        assignment = build_assignment(key) if is_assigned else build_assignment(key, OTHER_SITES)
        self.site.apply_update(assignments=[replace(assignment, deadline_time=deadline_time)])
        sites = np.array([is_assigned])
        self.queues.assign_evaluations(
            np.array([key]), sites, self.log_index, self.now, deadline_time
        )

    def release_evaluation(self, key):
        self.site.apply_update(waiting_ids=[key])
        self.queues.dequeue_evaluations(np.array([key]))

    def promote_trial(self, key):
        self.site.apply_update(closed_ids=[key], outcomes=[Outcome.PROMOTED], opened_ids=[key + 1])
        self.queues.open_evaluations(np.array([key + 1]))

    def prune_trial(self, key):
        self.site.apply_update(closed_ids=[key], outcomes=[Outcome.PRUNED])
        self.queues.end_trials(get_trial_ids(np.array([key])), self.now)

    def finish_next_training(self):
        if (time := self.queues.get_next_finish_time()) < np.inf:
            self.now = time
            ids = self.queues.finish_trainings(time).evaluation_ids
            self.finished_ids += ids.tolist()
            self.site.core.handle_results(ids, np.full(len(ids), 0.5))
            self.site.collect_effects()

    def check_running_trainings(self):
        self.queues.preempt_trainings(self.now)
        self.queues.fill_slots(self.now)
        expected_ids = list(self.site.started_ids)
        for key in self.site.cancelled_ids + self.finished_ids:
            expected_ids.remove(key)
        running_ids = self.queues.list_running(np.array([True])).evaluation_ids
        assert sorted(running_ids) == sorted(expected_ids)


@pytest.mark.parametrize("slot_count", [1, 2])
def test_random_updates_leave_the_same_trainings_running(slot_count):
    finished_count = cancelled_count = 0
    for seed in range(40):
        rng = random.Random(seed)
        pair, open_ids, waiting_ids = SitePair(slot_count, rng), list(IDS), []
        while open_ids or waiting_ids:
            key, draw = rng.choice(open_ids + waiting_ids), rng.random()
            if draw < 0.2:
                pair.finish_next_training()
            elif key in open_ids and draw < 0.8:
                pair.assign_evaluation(key, draw < 0.7, rng.choice(DEADLINE_TIMES))
            elif key in open_ids:
                open_ids.remove(key)
                waiting_ids.append(key)
                pair.release_evaluation(key)
            else:
                waiting_ids.remove(key)
                if draw < 0.9 and key % MAX_RUNG_COUNT + 1 < len(RUNG_EPOCHS):
                    open_ids.append(key + 1)
                    pair.promote_trial(key)
                else:
                    pair.prune_trial(key)
            pair.check_running_trainings()
        finished_count += len(pair.finished_ids)
        cancelled_count += len(pair.site.cancelled_ids)
    assert min(finished_count, cancelled_count) > 40
