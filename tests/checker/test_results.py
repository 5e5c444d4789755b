"""Alters the published results of a correct run, and expects the checker to report each change."""

import dataclasses
import shutil

import msgspec
import numpy as np
import pytest

from blindtune.schema.study import Outcome
from blindtune.simulation.campaign import build_studies
from blindtune.simulation.campaign_record import load_campaign
from blindtune.simulation.checker.promises import check_promises
from blindtune.simulation.layout import RunLayout
from blindtune.simulation.report import promise_check
from blindtune.simulation.scenario import load_scenario
from blindtune.simulation.trace.events import Started
from tests.deterministic.faults import (
    PowerOffSites,
)
from tests.deterministic.verdict import build_evidence, publish_results
from tests.simulation.simulation_support import run_simulation, write_scenario
from tests.virtual.support import build_cluster, run_without_failures


@pytest.fixture(scope="module")
def finished_run():
    cluster = build_cluster({"trial_count": 100, "concurrent_trials": 100})
    state = run_without_failures(cluster).state
    return build_evidence(cluster), publish_results(cluster, state)


@pytest.mark.parametrize(
    ("column", "change", "expected"),
    [
        ("means", lambda mean: mean + 0.05, "P1: the results have a mean that differs"),
        ("means", lambda mean: np.nan, "P1: the results have a decision without a total"),
        ("noise_sds", lambda sd: 0.99 * sd, "P2: the results have another noise_sd"),
        ("cohorts", lambda cohort: cohort ^ 1, "P1: the results have another cohort"),
        ("is_fallback", lambda value: not value, "P0: the results have a wrong is_fallback"),
        ("ids", lambda value: 8, "P1: the results have a total that no site was assigned"),
        ("outcomes", lambda _: Outcome.COMPLETED, "P3: the results have another decision"),
        ("outcomes", lambda _: Outcome.ABANDONED, "P4: the results have a total without"),
        ("params", lambda params: params | {"depth": 9}, "P3: the results have other settings"),
        ("epochs", lambda epochs: 7, "P3: the results have other settings"),
        ("trials", lambda trial: trial + 1, "P1: the results have two rows"),
        ("ids", lambda value: value - 8, "P3: the results lack a decision that a site saw"),
        ("closed_times", lambda time: time + 60, "P4: the results have a release after"),
        ("deadline_times", lambda time: time + 1, "P4: the results have a wrong deadline"),
    ],
)
def test_one_altered_value_is_reported(finished_run, column, change, expected):
    evidence, results = finished_run
    values = getattr(results, column).copy()
    values[0] = change(values[0])
    altered = dataclasses.replace(results, **{column: values})
    assert any(
        text.startswith(expected) for text in check_promises(evidence, lambda: altered).violations
    )


def test_a_bias_within_the_noise_of_each_mean_is_reported(finished_run):
    evidence, results = finished_run
    altered = dataclasses.replace(results, means=results.means + results.noise_sds)
    assert any("biased" in text for text in check_promises(evidence, lambda: altered).violations)


def test_a_wrong_mean_of_a_tracked_metric_is_reported():
    cluster = build_cluster({"metric": "accuracy", "constraints": ("dice >= 0.3",)})
    results = publish_results(cluster, run_without_failures(cluster).state)
    results.tracked_means[0] += 0.05
    assert "P1: the results have a tracked metric that differs" in "".join(
        check_promises(build_evidence(cluster), lambda: results).violations
    )


def test_lost_ledgers_raise_no_false_alarm(finished_run):
    evidence, results = finished_run
    reduced = dataclasses.replace(
        evidence, read_ledger=lambda index: evidence.read_ledger(index) if index else ()
    )
    assert check_promises(reduced, lambda: results, batch_count=3).violations == []


def test_the_files_of_a_real_simulation_are_checked_in_worker_processes(tmp_path, monkeypatch):
    scenario_path, layout = write_scenario(tmp_path), RunLayout(tmp_path / "output")
    report, _ = run_simulation(scenario_path, layout.output_directory)
    assert report["promise_violations"] == []
    content = layout.evaluations_path.read_text()
    layout.evaluations_path.write_text(content.replace(",pruned,", ",promoted,", 1))
    shutil.rmtree(layout.get_data_directory("site-0"))
    monkeypatch.setattr(promise_check, "SITES_PER_WORKER", 2)
    scenario, record = load_scenario(scenario_path), load_campaign(layout.campaign_directory)[0]
    (violation,) = promise_check.check_simulation(
        scenario, build_studies(scenario), layout, record
    ).violations
    assert violation.startswith("P3: the results have another decision than the sites saw (1 ")


def test_a_trace_that_lost_its_tail_in_a_power_loss_raises_no_false_alarm():
    restart = PowerOffSites(at_seconds=1.9, duration_seconds=0.1, sites=(0, 1))
    cluster = build_cluster({"trial_count": 12}, site_count=3, faults=(restart,))
    state = run_without_failures(cluster).state
    evidence, results = build_evidence(cluster), publish_results(cluster, state)
    site_events = cluster.traces.events[0]
    restart_index = [type(event) for event in site_events].index(Started, 1)
    del site_events[1:restart_index]
    assert check_promises(evidence, lambda: results).violations == []
    site_events[1] = msgspec.structs.replace(site_events[1], log_index=0)
    violations = "".join(check_promises(evidence, lambda: results).violations)
    assert "a decision has no total with K confirmations and t reveals" in violations
    assert "the results have a total without K confirmations and t reveals" in violations


def test_a_truncated_trace_excuses_no_later_round():
    restart = PowerOffSites(at_seconds=1.9, duration_seconds=0.1, sites=(0, 1))
    cluster = build_cluster({"trial_count": 40}, site_count=3, faults=(restart,))
    results = publish_results(cluster, run_without_failures(cluster).state)
    site_events = cluster.traces.events[0]
    del site_events[1 : [type(event) for event in site_events].index(Started, 1)]
    site_events[:] = [event for event in site_events if getattr(event, "kind", "") != "Submit"]
    violations = check_promises(build_evidence(cluster), lambda: results).violations
    assert "with a survivor that did not submit" in "".join(violations)
