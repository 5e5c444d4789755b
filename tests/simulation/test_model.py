"""The production leader and search in virtual time, with epochs of minutes."""

import numpy as np
import pytest
from msgspec.structs import replace

from blindtune.protocol.bitmaps import unpack_rows
from blindtune.simulation.model import ModelCampaign
from blindtune.simulation.model.queues import TrainingQueues
from blindtune.simulation.objectives import compute_site_scores
from blindtune.simulation.scenario import load_scenario
from tests.simulation.simulation_support import (
    SCENARIO_DIRECTORY,
    create_study_table,
    write_scenario,
)

ONE_SITE = np.array([True])


def run_model(scenario):
    result = ModelCampaign(scenario).run_campaign()
    assert result.is_finished and result.abandoned_count == 0
    return result


def create_queues(offer_times):
    """One site with one slot and epochs of 10 s. Trial i has `offer_times[i]` at its first rung."""
    queues = TrainingQueues(np.array([1]), 0.0, np.random.default_rng(0))
    queues.has_leader[:] = True
    queues.add_trials(8 * np.arange(len(offer_times)), (1, 3), np.full((len(offer_times), 1), 10.0))
    for trial_id, offer_time in enumerate(offer_times):
        assign_evaluation(queues, 8 * trial_id, offer_time)
    queues.fill_slots(0.0)
    return queues


def assign_evaluation(queues, evaluation_id, offer_time):
    queues.open_evaluations(np.array([evaluation_id]))
    queues.assign_evaluations(np.array([evaluation_id]), ONE_SITE, offer_time)


def list_finished_ids(queues, time):
    return queues.finish_trainings(time).evaluation_ids.tolist()


def test_a_slot_serves_the_oldest_offer_without_a_gap():
    queues = create_queues([300, 100, 200])
    assert list_finished_ids(queues, 29.9) == [8, 16]
    assert list_finished_ids(queues, 30) == [0]


def test_nothing_starts_without_a_leader():
    queues = create_queues([100, 200])
    queues.has_leader[:] = False
    assert list_finished_ids(queues, 99) == [0]


def test_a_promoted_trial_keeps_its_progress_and_an_ended_one_frees_its_slot():
    queues = create_queues([100, 300])
    assign_evaluation(queues, 1, 200)
    assert list_finished_ids(queues, 30) == [0, 1]
    queues.end_trials(np.array([1]), 34.0)
    assert list_finished_ids(queues, 99) == []
    assert queues.busy_seconds.tolist() == [34]


def test_releases_are_the_cohorts_means_with_the_stated_noise_and_replay_exactly(tmp_path):
    study = create_study_table(trial_count=200, concurrent_trials=200, enrolled_sites=[0, 20])
    path = write_scenario(tmp_path, sites={"count": 24}, studies=[study])
    result = run_model(load_scenario(path))
    study, columns = result.studies[0], result.evaluations["main"]
    params = study.space.decode_columns(columns.codes[columns.trials])
    epochs = np.array(study.spec.rung_epochs)[columns.rungs]
    scores = compute_site_scores(study.objective, 24, params, epochs)
    cohorts = unpack_rows(columns.cohorts, 24)
    errors = (columns.means - scores.mean(axis=1, where=cohorts)) / columns.noise_sds
    assert not cohorts[:, 20:].any()
    assert np.sqrt(np.mean(errors**2)) == pytest.approx(1, abs=0.15)
    assert run_model(load_scenario(path)).payloads == result.payloads


def test_the_command_prints_a_summary_and_refuses_a_fault_of_a_process(tmp_path, run_cli):
    faults = [{"kind": "disconnect_sites", "at_seconds": 0, "duration_seconds": 5}]
    assert "completed" in run_cli("simulation", "model", write_scenario(tmp_path, faults=faults))
    path = write_scenario(tmp_path, faults=[{"kind": "kill_leader", "at_seconds": 1}])
    assert "kill_leader" in run_cli("simulation", "model", path, expected_exit_code=2)


def test_no_evaluation_expires_behind_the_epochs_of_another_study():
    run_model(load_scenario(SCENARIO_DIRECTORY / "faults/mixed_epochs.toml"))


@pytest.mark.parametrize(
    ("name", "is_whole"), [("scarce_slots", True), ("scarce_slots_slow_tail", False)]
)
def test_most_slot_time_goes_into_released_scores(name, is_whole):
    """With the slow tail, only the search meets the goal: see journal/scheduler.md."""
    scenario = load_scenario(SCENARIO_DIRECTORY / f"{name}.toml")
    fields = {"sampler": "random", "trial_count": 150 if is_whole else 500}
    studies = tuple(replace(each, **fields) for each in scenario.studies)
    scenario = replace(scenario, studies=studies, time_limit_seconds=1800.0 if is_whole else 100.0)
    result = ModelCampaign(scenario, tick_seconds=0.25).run_campaign()
    assert (result.abandoned_count, result.is_finished) == (0, is_whole)
    busy_share = result.busy_seconds.mean() / (2 * result.duration_seconds)
    assert 0.6 <= result.useful_slot_share <= busy_share
