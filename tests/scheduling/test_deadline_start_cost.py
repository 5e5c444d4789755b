"""A step must not read every site's status of every offer that awaits its deadline."""

from unittest import mock

import pytest

from blindtune.coordinator.scheduling import deadlines, scheduler
from blindtune.coordinator.scheduling.progress import Progress
from blindtune.coordinator.scheduling.window import Window
from blindtune.simulation.model.campaign import ModelCampaign
from blindtune.simulation.scenario import load_scenario
from tests.simulation.simulation_support import create_study_table, write_scenario

OFFER_COUNT = 40


def create_campaign(tmp_path, slot_count):
    study = create_study_table(sampler="random", trial_count=80, concurrent_trials=OFFER_COUNT)
    sites = {"count": 8} | ({"training_slots": slot_count} if slot_count else {})
    path = write_scenario(tmp_path, studies=[study], sites=sites, time_limit_seconds=10)
    return ModelCampaign(load_scenario(path))


@pytest.mark.parametrize("slot_count", [None, OFFER_COUNT])
def test_offers_without_room_for_a_deadline_are_not_read(tmp_path, slot_count):
    """Those with K results need no room."""
    read_counts, get_statuses = [], Progress.get_statuses

    def count_and_get_statuses(progress, rows):
        size = progress._context.state.roster.minimum_cohort_size
        read_counts.append(int((progress.ready_count[rows] < size).sum()))
        return get_statuses(progress, rows)

    def start_deadlines(*arguments):
        with mock.patch.object(Progress, "get_statuses", count_and_get_statuses):
            return deadlines.start_deadlines(*arguments)

    with (
        mock.patch.object(scheduler, "start_deadlines", start_deadlines),
        mock.patch.object(Window, "count_free_deadlines", return_value=0) as count_free_deadlines,
    ):
        create_campaign(tmp_path, slot_count).run_campaign()

    assert count_free_deadlines.call_count > 1
    assert sum(read_counts) == 0


def test_the_batch_size_does_not_change_the_log(tmp_path):
    with mock.patch.object(Window, "count_free_deadlines", return_value=2):
        expected = create_campaign(tmp_path, 3).run_campaign()
        with mock.patch.object(deadlines, "_BATCH_SIZE", 1):
            result = create_campaign(tmp_path, 3).run_campaign()

    assert expected.state.release_count > 0
    assert result.payloads == expected.payloads
