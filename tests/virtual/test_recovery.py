"""Failovers in mid-study, snapshots, and faults that seeded schedules have found."""

import contextlib

import numpy as np
import pytest

from blindtune.coordinator.runtime.snapshot import capture_snapshot, write_snapshot
from blindtune.coordinator.runtime.state_loader import SNAPSHOT_FILE_NAME, StateLoader
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.crypto.hash_chain import GENESIS_HASH
from blindtune.privacy.planner import SiteBudget
from blindtune.protocol import messages, records
from blindtune.schema.study import Outcome, StudyState
from blindtune.simulation.scenario_faults import (
    DegradeLinks,
    KillLeader,
    PauseLeader,
    PowerLossReplicas,
    RestartSites,
    RollbackSites,
    WipeSites,
)
from blindtune.simulation.virtual_loop import START_TIME
from blindtune.store.log_file import LogFile, chain_payloads
from tests.deterministic.faults import (
    ResetConnections,
)
from tests.deterministic.verdict import compute_state_digest
from tests.virtual.support import build_cluster, list_events, run_without_failures, silence_sites


@pytest.mark.parametrize("effect_count", range(0, 72, 2))
def test_a_leader_crash_between_any_two_effects_abandons_nothing(effect_count):
    crash = KillLeader(at_seconds=0.7, duration_seconds=1.0)
    verdict = run_without_failures(
        build_cluster(site_count=3, faults=(crash,), effect_counts=(effect_count,))
    )
    assert verdict.counts["kill_leader"] == 1
    assert (verdict.counts["study_completed"], verdict.counts["abandoned"]) == (1, 0)


def test_halving_continues_across_restarts_and_ends_its_last_trials():
    crashes = tuple(
        PowerLossReplicas(at_seconds=start, duration_seconds=0.3) for start in (2.0, 4.5, 7.0)
    )
    study = {"trial_count": 27, "concurrent_trials": 6, "rung_epochs": (1, 3, 9)}
    verdict = run_without_failures(build_cluster(study, faults=crashes))
    trials = verdict.state.studies[0].trials
    assert verdict.counts["power_loss_replicas"] == 3
    is_searched = trials["outcomes"][:, 0] > 0  # A confirmation has only the last rung.
    assert is_searched.sum() == len(np.unique(trials["codes"], axis=0)) == 27
    assert not (trials["outcomes"] == Outcome.OPEN).any()
    release_counts = np.isfinite(trials["means"][is_searched]).sum(axis=0)
    assert release_counts[0] == 27
    assert 1 <= release_counts[2] <= release_counts[1] <= 14


@pytest.mark.parametrize("kind", [WipeSites, RollbackSites])
def test_budgets_run_out_across_failovers_and_lost_disks(kind):
    faults = (
        kind(at_seconds=1.5, duration_seconds=0.2, sites=(0, 4)),
        KillLeader(at_seconds=2.5, duration_seconds=1.0),
        kind(at_seconds=4.0, duration_seconds=0.2, sites=(1, 3)),
    )
    budgets = tuple(SiteBudget(rho, 2000, 0.0) for rho in (0.004, 0.012, 0.02, 0.03))
    cluster = build_cluster({"trial_count": 40}, budgets=budgets, faults=faults)
    progress = run_without_failures(cluster).state.studies[0].progress
    assert progress.state == StudyState.BUDGET_EXHAUSTED
    assert progress.recommendations


def test_a_site_that_missed_one_step_is_asked_again():
    cluster = build_cluster(site_count=3)
    silence_sites(cluster, {0}, messages.Submit, end_seconds=1.3)
    drop_message, delayed_reports = cluster.network.intercept_message, []

    def delay_reports(site_index, message):
        """An open connection loses no `Ready`. They arrive only once the site is asked again."""
        result = drop_message(site_index, message)
        if result is None and isinstance(message, messages.Ready):
            delayed_reports.append(message)
        while result is not None and site_index == 0 and delayed_reports:
            cluster.find_leader().core.handle_message(0, delayed_reports.pop(0), cluster.loop.now)
        return result

    cluster.network.intercept_message = delay_reports
    verdict = run_without_failures(cluster)
    assert (verdict.counts["study_completed"], verdict.counts["abandoned"]) == (1, 0)


def test_a_past_congestion_does_not_block_plans_forever():
    congestion = DegradeLinks(at_seconds=0, duration_seconds=12, round_trip_ms=2800)
    cluster = build_cluster({"deadline_base_seconds": 5.0}, faults=(congestion,))
    for site in cluster.sites:
        site.outages.append((START_TIME, START_TIME + 15))
    assert run_without_failures(cluster).counts["study_completed"] == 1


def flip_bit(content, position):
    return content[:position] + bytes([content[position] ^ 1]) + content[position + 1 :]


async def test_a_damaged_snapshot_never_changes_the_state(tmp_path):
    cluster = build_cluster()
    expected_digest = compute_state_digest(run_without_failures(cluster).state)
    entries = chain_payloads(GENESIS_HASH, 1, cluster.log.payloads)
    with contextlib.closing(LogFile(tmp_path / "log", is_writable=True)) as log_file:
        log_file.insert_entries(entries)
    state, path = CampaignState(), tmp_path / SNAPSHOT_FILE_NAME
    for entry in entries[: len(entries) // 2]:
        state.apply_payload(entry.payload)
    write_snapshot(path, capture_snapshot(state))
    intact = path.read_bytes()
    other_state = run_without_failures(build_cluster(seed=1)).state
    write_snapshot(path, capture_snapshot(other_state))

    async def load_snapshot(content):
        path.write_bytes(content)
        loader = StateLoader(tmp_path, tmp_path / "log")
        await loader.reset_state()
        snapshot_index = loader.state.log_index
        for entry in entries[snapshot_index:]:
            loader.apply_entry(entry)
        assert compute_state_digest(loader.state) == expected_digest
        return snapshot_index

    for content in (path.read_bytes(), b"", intact[:-30], bytes(len(intact))):
        assert await load_snapshot(content) == 0
    assert await load_snapshot(intact) == state.log_index
    # The end of the archive is its directory, which no checksum covers.
    for position in [*range(0, len(intact), 251), *range(len(intact) - 100, len(intact))]:
        await load_snapshot(flip_bit(intact, position))
    # With a comment of 32 KiB, the directory's last entry but one hides the last.
    last_entry = intact.rindex(b"PK\x01\x02")
    position = intact.rindex(b"PK\x01\x02", 0, last_entry) + 33
    assert await load_snapshot(intact[:position] + b"\x80" + intact[position + 1 :]) == 0


def test_a_long_pause_of_the_only_replica_costs_no_later_trial():
    pause = PauseLeader(at_seconds=0.1, duration_seconds=30.0)
    cluster = build_cluster(replica_count=1, faults=(pause,), effect_counts=(9,))
    run_without_failures(cluster)
    assert cluster.loop.now < START_TIME + 38


def test_rounds_whose_requests_were_lost_are_replaced_at_once():
    cluster = build_cluster(
        faults=(ResetConnections(at_seconds=0.14, duration_seconds=0.01, sites=(0, 4)),)
    )
    assert run_without_failures(cluster).state.history["closed_time"][0] < START_TIME + 2.5


def test_a_slow_link_joins_the_cohorts_that_need_it():
    """Only sites 2 to 5 have a budget, and K = 4."""
    budgets = (SiteBudget(0.0, 2000, 0.0),) * 2
    cluster = build_cluster(site_count=6, minimum_cohort_size=4, budgets=budgets)
    cluster.network.added_delays[5] = 0.5
    verdict = run_without_failures(cluster)
    assert (verdict.counts["study_completed"], verdict.counts["abandoned"]) == (1, 0)


def test_a_round_trip_far_above_the_timeout_is_learned():
    cluster = build_cluster({"deadline_base_seconds": 150.0, "trial_count": 2})
    cluster.loop.call_at(START_TIME + 0.5, setattr, cluster.network, "latency", 5.0)
    assert run_without_failures(cluster).counts["study_completed"] == 1


def test_a_leader_notices_silent_sites_while_they_train():
    cluster = build_cluster({"deadline_base_seconds": 30.0})
    silence_sites(cluster, range(len(cluster.sites)), messages.Ready, end_seconds=20)
    for site in cluster.sites:
        site.outages.append((START_TIME, START_TIME + 31))
    observations = []

    def observe_leader():
        observations.append(cluster.find_leader().core.sites.is_responding.sum() < 3)

    for seconds in (3, 15):
        cluster.loop.call_at(START_TIME + seconds, observe_leader)
    assert run_without_failures(cluster).counts["study_completed"] == 1
    assert observations == [False, True]


def test_the_confirmation_completes_after_a_restart():
    study = {"trial_count": 30, "concurrent_trials": 30, "sampler": "gaussian_process"}
    crash = PowerLossReplicas(at_seconds=1.0, duration_seconds=0.3)
    cluster = build_cluster(study | {"rung_epochs": (1, 3, 9)}, faults=(crash,))
    verdict = run_without_failures(cluster)
    outcomes = verdict.state.studies[0].trials["outcomes"]
    recommendation = verdict.state.studies[0].progress.recommendations[-1][1]
    assert verdict.counts["power_loss_replicas"] == 1
    kinds = list_events(cluster, records.TrialsStarted)[-1].kinds
    # The last batch has the winner and the repeats of its seed, for which every site is idle.
    codes = verdict.state.studies[0].trials["codes"]
    assert records.select_confirmations(kinds).all() and records.select_complete(kinds).all()
    assert len(kinds) == 5 and (codes[-len(kinds) :] == codes[recommendation.trial]).all()
    assert (outcomes[np.r_[-len(kinds) : 0, recommendation.trial], -1] == Outcome.COMPLETED).all()


@pytest.mark.parametrize("start_seconds", [0.15, 3.0])
def test_sites_that_respond_late_keep_no_round_from_the_others(start_seconds):
    """Their reports keep arriving, so they are never suspected, but they miss every escrow."""
    study = {"trial_count": 30, "deadline_base_seconds": 8.0}
    cluster = build_cluster(study, site_count=7, minimum_cohort_size=5)
    delays = cluster.network.added_delays
    cluster.loop.call_at(START_TIME + start_seconds, delays.update, {5: 4.0, 6: 4.0})

    def send_reports():
        for site_index in (5, 6):
            report = messages.Ready(messages.NO_IDS)
            cluster.find_leader().core.handle_message(site_index, report, cluster.loop.now)
        cluster.loop.call_later(0.2, send_reports)

    cluster.loop.call_at(START_TIME + start_seconds, send_reports)
    verdict = run_without_failures(cluster)
    assert (verdict.counts["study_completed"], verdict.counts["abandoned"]) == (1, 0)


def test_a_round_does_not_await_the_submissions_of_restarted_sites():
    cluster, restart_times = build_cluster(), []

    def restart_sites(site_index, message):
        if isinstance(message, messages.Submit) and not restart_times:
            restart_times.append(cluster.loop.now)
            cluster.start_fault(RestartSites(at_seconds=0.0, duration_seconds=0.1, sites=(0, 4)))
        return message

    cluster.network.intercept_message = restart_sites
    history = run_without_failures(cluster).state.history
    assert history.closed_time[history.evaluation_id.argmin()] < restart_times[0] + 2
