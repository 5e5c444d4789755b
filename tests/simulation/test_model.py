"""The production leader and search in virtual time, with epochs of minutes."""

import msgspec
import numpy as np
import pytest
from msgspec.structs import astuple, replace

from blindtune.coordinator.scheduling.planner import RoundPlanner
from blindtune.coordinator.scheduling.window import Window
from blindtune.protocol import records
from blindtune.protocol.bitmaps import unpack_rows
from blindtune.simulation.checker.liveness import UNEXCUSED
from blindtune.simulation.model import ModelCampaign
from blindtune.simulation.model.promise_check import check_model
from blindtune.simulation.model.queues import TrainingQueues
from blindtune.simulation.model.report import build_model_report, measure_studies
from blindtune.simulation.objectives import compute_site_scores
from blindtune.simulation.report.promise_check import read_results
from blindtune.simulation.report.schema import Report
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


def create_queues(offer_indices):
    """One site with one slot and epochs of 10 s. Trial i is offered at `offer_indices[i]`."""
    queues = TrainingQueues(np.array([1]), 0.0, np.random.default_rng(0))
    queues.has_leader[:], queues.log_indices[:] = True, 300
    queues.add_trials(
        8 * np.arange(len(offer_indices)), (1, 3), np.full((len(offer_indices), 1), 10.0)
    )
    for trial_id, offer_index in enumerate(offer_indices):
        assign_evaluation(queues, 8 * trial_id, offer_index)
    queues.fill_slots(0.0)
    return queues


def assign_evaluation(queues, evaluation_id, offer_index):
    queues.open_evaluations(np.array([evaluation_id]))
    queues.assign_evaluations(np.array([evaluation_id]), ONE_SITE, offer_index, 0.0)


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


def test_a_site_starts_only_the_offers_that_it_has_received():
    assert list_finished_ids(create_queues([300, 301]), 99) == [0]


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


def test_the_command_prints_a_summary_and_refuses_a_fault_of_a_ledger(tmp_path, run_cli):
    faults = [{"kind": "disconnect_sites", "at_seconds": 0, "duration_seconds": 5}]
    assert "completed" in run_cli("simulation", "model", write_scenario(tmp_path, faults=faults))
    path = write_scenario(tmp_path, faults=[{"kind": "wipe_sites", "at_seconds": 1}])
    assert "wipe_sites" in run_cli("simulation", "model", path, expected_exit_code=2)


def run_with_faults(tmp_path, *faults, **links):
    """Return the result of a study with several releases per second, at 12 sites with K = 8."""
    study = create_study_table(trial_count=2000, concurrent_trials=100, seconds_per_epoch=1.0)
    path = write_scenario(
        tmp_path,
        time_limit_seconds=25,
        replica_count=3,
        sites={"count": 12, "dropout_probability": 0.0},
        links={"round_trip_ms": 600, "megabits_per_second": 2.0} | links,
        aggregation={"minimum_cohort_size": 8, "rung_epochs": [1]},
        studies=[study | {"sampler": "random"}],
        faults=list(faults),
    )
    result = ModelCampaign(load_scenario(path)).run_campaign()
    assert result.abandoned_count == 0 and result.release_times.max() > result.start_time + 22
    return result


def list_event_times(result, event_type):
    logged = map(records.decode_record, result.payloads)
    return np.array([record.time for record in logged if isinstance(record.event, event_type)])


@pytest.mark.parametrize(
    ("kind", "min_seconds", "max_seconds"),
    [
        ("kill_leader", 1.8, 4),
        ("pause_leader", 1.8, 4),
        ("isolate_leader", 1.8, 4),
        ("disconnect_leader", 2.9, 4.5),
        ("power_loss_replicas", 9, 13),
    ],
)
def test_the_next_leader_releases_a_committed_round(tmp_path, kind, min_seconds, max_seconds):
    """The lower bounds are the detection time or the outage, and two round trips."""
    fault = {"kind": kind, "at_seconds": 5, "duration_seconds": 7, "at_message": "SealedShares"}
    result = run_with_faults(tmp_path, fault)
    [fault_time], commit_times = (
        result.leader_fault_times,
        list_event_times(result, records.RoundCommitted),
    )
    release_time = result.release_times[result.release_times > fault_time].min()
    assert min_seconds < release_time - fault_time < max_seconds
    logged = [record.event for record in map(records.decode_record, result.payloads)]
    committed_ids, released_ids = (
        np.array([event.round_id for event in logged if isinstance(event, event_type)])
        for event_type in (records.RoundCommitted, records.RoundReleased)
    )
    is_later = list_event_times(result, records.RoundReleased) > fault_time
    assert released_ids[is_later][0] in committed_ids[commit_times <= fault_time]


@pytest.mark.parametrize("kind", ["disconnect_sites", "restart_sites"])
def test_releases_stop_during_an_outage_of_all_sites_and_replay_exactly(tmp_path, kind):
    fault = {"kind": kind, "at_seconds": 5, "duration_seconds": 4}
    result = run_with_faults(tmp_path, fault)
    assert np.diff(result.release_times).max() > 4 + 3 * 0.6
    join_times = list_event_times(result, records.SitesJoined)
    assert (join_times.max() > result.start_time) == (kind == "restart_sites")
    assert run_with_faults(tmp_path, fault).payloads == result.payloads


def test_a_round_takes_the_link_time_of_its_messages(tmp_path):
    """`Submit` and `SealedShares` have over 1,000 bytes together, or 0.16 s at 0.05 Mbit/s."""
    fault = {"kind": "degrade_links", "at_seconds": 0, "megabits_per_second": 0.05}
    override = {"sites": [0, 12], "megabits_per_second": 0.05}
    latency = run_with_faults(tmp_path).release_latencies.min()
    assert 2.5 * 0.6 < latency < 3 * 0.6
    for result in run_with_faults(tmp_path, fault), run_with_faults(tmp_path, overrides=[override]):
        assert result.release_latencies.min() > latency + 0.16


def test_no_evaluation_expires_behind_the_epochs_of_another_study():
    run_model(load_scenario(SCENARIO_DIRECTORY / "faults/mixed_epochs.toml"))


@pytest.mark.parametrize(
    ("name", "is_whole"), [("scarce_slots", True), ("scarce_slots_slow_tail", False)]
)
def test_most_slot_time_goes_into_released_scores(name, is_whole):
    """With the slow tail, only the search meets the goal: see journal/decisions/scheduler.md."""
    scenario = load_scenario(SCENARIO_DIRECTORY / f"{name}.toml")
    fields = {"sampler": "random", "trial_count": 150 if is_whole else 500}
    studies = tuple(replace(table, **fields) for table in scenario.studies)
    scenario = replace(scenario, studies=studies, time_limit_seconds=1800.0 if is_whole else 100.0)
    shares = []
    for seed in range(1, 5):  # Single seeds of a whole campaign range from 0.59 to 0.67.
        result = ModelCampaign(replace(scenario, seed=seed), tick_seconds=0.25).run_campaign()
        assert (result.abandoned_count, result.is_finished) == (0, is_whole)
        busy_share = result.busy_seconds.mean() / (2 * result.duration_seconds)
        assert result.useful_slot_share <= busy_share
        shares.append(result.useful_slot_share)
    assert np.mean(shares) >= 0.6


def run_on_single_slots(tmp_path, **fields):
    study = create_study_table(trial_count=12, seconds_per_epoch=10.0, sampler="random")
    tables = {
        "time_limit_seconds": 10_000,
        "sites": {"count": 8, "group_size": 2, "training_slots": 1, "dropout_probability": 0.0},
        "aggregation": {"minimum_cohort_size": 4, "rung_epochs": [1, 3]},
        "studies": [study],
    }
    return ModelCampaign(load_scenario(write_scenario(tmp_path, **tables | fields))).run_campaign()


def build_report(result):
    return build_model_report(result, measure_studies(result))


def test_every_slot_second_has_one_cause_and_no_campaign_beats_its_rooflines(tmp_path):
    outage = {"kind": "disconnect_sites", "at_seconds": 0, "duration_seconds": 40, "sites": [0, 2]}
    result = run_on_single_slots(tmp_path, faults=[outage, outage | {"at_seconds": 10}])
    report = build_report(result)
    shares, rooflines = report.slot_time.shares, report.slot_time.roofline_seconds
    total_seconds = 8 * report.duration_seconds
    assert report.is_success and min(astuple(shares)) >= 0
    assert sum(astuple(shares)[:4]) == pytest.approx(
        result.busy_seconds.sum() / total_seconds, 0.02
    )
    assert shares.needed + shares.beyond_k == pytest.approx(report.useful_slot_share, rel=0.1)
    assert shares.offline == pytest.approx(2 * 50 / total_seconds, rel=0.01)
    assert 0 < rooflines.slowest_site < report.duration_seconds
    assert 0 < rooflines.pooled <= rooflines.distinct_sites < rooflines.whole_groups
    assert rooflines.whole_groups == rooflines.whole_groups_with_dropouts < report.duration_seconds


@pytest.mark.parametrize(
    ("column", "change_values", "text"),
    [
        ("evaluation_id", lambda ids: ids[0], "P1: a total was released twice"),
        ("cohort", lambda cohorts: 7, "P1: a cohort has fewer than K = 4"),
        ("opened_time", lambda times: times.min(), "P3: a rung opened without a promotion"),
        ("deadline", lambda times: times - 1000, "P4: a total was released after"),
    ],
)
def test_the_check_finds_a_broken_promise(tmp_path, column, change_values, text):
    result = run_on_single_slots(tmp_path)
    result.state.history[column][:] = change_values(result.state.history[column])
    assert any(violation.startswith(text) for violation in check_model(result).violations)


def test_an_abandonment_is_excused_only_without_k_responding_sites(tmp_path, monkeypatch):
    outage = {"kind": "disconnect_sites", "at_seconds": 3, "duration_seconds": 300, "sites": [0, 6]}
    report = build_report(run_on_single_slots(tmp_path, faults=[outage]))
    assert report.excused_abandonments["too_few_sites"] == report.abandoned_count > 0
    monkeypatch.setattr(RoundPlanner, "plan_rounds", lambda planner, now: False)
    report = build_report(run_on_single_slots(tmp_path, time_limit_seconds=200))
    assert UNEXCUSED in report.promise_violations[0]


def test_a_leader_that_offers_nothing_is_a_stall(tmp_path, monkeypatch):
    monkeypatch.setattr(Window, "count_free_offers", lambda window, now: 0)
    report = build_report(run_on_single_slots(tmp_path, time_limit_seconds=60))
    assert "'main' opened nothing" in report.stalls[0]


def test_the_command_writes_the_files_of_simulate(tmp_path, run_cli):
    directory = tmp_path / "results"
    run_cli("simulation", "model", write_scenario(tmp_path), "--output-directory", directory)
    report = msgspec.json.decode((directory / "report.json").read_bytes(), type=Report)
    results = read_results(directory / "evaluations.csv", len(report.sites), 0.0)
    assert report.is_success and report.decision_count == np.isfinite(results.means).sum() > 0
