"""Statements of the manual about barriers, clocks, alarms and noise, in virtual time."""

import numpy as np
import pytest

from blindtune.protocol import messages
from blindtune.schema.study import EndReason
from blindtune.simulation.trace import events
from blindtune.simulation.virtual_loop import START_TIME
from tests.deterministic.faults import ResetConnections, StepClocks
from tests.deterministic.verdict import verify_campaign
from tests.virtual.support import build_cluster, corrupt_field, create_study, run_without_failures


def list_receive_times(cluster, site_index, kinds):
    return np.array(
        [
            event.time - START_TIME
            for event in cluster.traces.events[site_index]
            if isinstance(event, events.Received) and event.kind in kinds
        ]
    )


def test_an_idle_leader_sends_a_barrier_every_two_seconds():
    cluster = build_cluster(create_study(1), training_seconds=(12.0,) * 4)
    run_without_failures(cluster)
    times = list_receive_times(cluster, 0, {"Barrier"})
    assert times[-1] > 12
    assert np.diff(times).max() < 2.3  # The leader notices the interval's end at its next step.


def test_a_site_that_falls_far_behind_gets_no_updates_until_it_has_caught_up():
    """The messages of site 0 are blocked from 2 s to 11 s."""
    cluster = build_cluster({"trial_count": 16, "concurrent_trials": 1, "rung_epochs": (1,)})

    cluster.loop.call_later(2.0, lambda: cluster.network.added_delays.update({0: 9.0}))
    cluster.loop.call_later(2.5, cluster.network.added_delays.clear)
    assert cluster.run_campaign()
    lagging, prompt = (list_receive_times(cluster, index, {"Update"}) for index in (0, 1))
    assert ((prompt > 8) & (prompt < 11)).any()
    assert not ((lagging > 8) & (lagging < 11)).any()
    assert lagging[-1] > 12


@pytest.mark.parametrize("replica_count", [1, 3])
def test_a_step_of_the_wall_clocks_ends_no_study_early(replica_count):
    step = StepClocks(at_seconds=2.0, seconds=3600.0, replica_count=replica_count)
    cluster = build_cluster({"trial_count": 20, "max_seconds": 600.0}, faults=(step,))
    progress = run_without_failures(cluster).state.studies[0].progress
    assert cluster.fault_counts["step_clocks"] == 1
    assert progress.end_reason == EndReason.TRIAL_COUNT


def test_wrong_macs_of_several_sites_raise_an_alarm_that_names_both_causes():
    cluster = build_cluster(create_study(1), time_limit_seconds=10.0)

    def corrupt_macs(site_index, message):
        if isinstance(message, messages.SealedShares):
            return corrupt_field(message, "ciphertext")
        is_corrupt = site_index < 2 and isinstance(message, messages.Confirm)
        return corrupt_field(message, "macs") if is_corrupt else message

    cluster.network.intercept_message = corrupt_macs
    failures = "\n".join(verify_campaign(cluster).failures)
    assert "either those sites are faulty, or the coordinator sent them another plan" in failures


@pytest.mark.parametrize(
    ("site_count", "colluder_count", "absent_sites", "expected_noise"),
    [(3, 0, (), 0.12), (8, 0, (), 0.032), (8, 0, (0,), 0.055), (20, 2, (0, 4), 0.02)],
)
def test_the_noise_at_the_floor_is_as_tabulated(
    site_count, colluder_count, absent_sites, expected_noise
):
    """The table is in docs/how-to-plan-budgets.md."""
    cluster = build_cluster(
        create_study(1, total_noise=0.2),
        site_count=site_count,
        minimum_cohort_size=-(-2 * site_count // 3),
        colluder_count=colluder_count,
        group_size=min(site_count, 4),
        faults=tuple(
            ResetConnections(at_seconds=0.0, sites=(index, index + 1)) for index in absent_sites
        ),
    )
    noise_sds = run_without_failures(cluster).state.studies[0].trials.noise_sds
    assert 0.7 * expected_noise < np.nanmax(noise_sds) < 1.03 * expected_noise
