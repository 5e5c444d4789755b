"""Rules 1, 7 and 8: what is offered, when its deadline starts, and when it is withdrawn."""

import numpy as np
import pytest
from msgspec.structs import replace

from blindtune.coordinator.scheduling import admission
from blindtune.coordinator.scheduling.progress import LOST
from blindtune.coordinator.scheduling.serving import Serving
from blindtune.protocol import messages, records
from blindtune.schema.study import EndReason, Outcome
from blindtune.simulation.scenario_faults import DegradeLinks, DisconnectSites, RestartSites
from blindtune.simulation.virtual_loop import START_TIME
from tests.deterministic.faults import ResetConnections
from tests.deterministic.scenario import LARGE_BUDGET
from tests.virtual.support import (
    build_cluster,
    create_study,
    list_events,
    run_with_withdrawals,
    run_without_failures,
)
from tests.virtual.test_liveness import build_budgets, build_default_cluster

SINGLE_SLOTS = {"training_slots": (1,) * 4, "training_seconds": (8.0,) * 4}
DEADLINE_SECONDS = 17.0


def run_until_time_limit(cluster):
    cluster.run_campaign()
    return cluster.find_leader().core.state


def test_an_offer_without_k_sites_gets_no_deadline_and_is_abandoned_after_the_length_of_one():
    cut = DisconnectSites(at_seconds=1, duration_seconds=60, sites=(0, 2))
    cluster = build_cluster(create_study(2), faults=(cut,), **SINGLE_SLOTS)
    history = run_without_failures(cluster).state.history
    [closed_seconds] = history.closed_time[np.isinf(history.deadline_time)] - START_TIME
    assert 1 + DEADLINE_SECONDS < closed_seconds < 8 + DEADLINE_SECONDS


def test_a_returning_site_does_not_make_a_silent_one_count_as_present():
    """K is 3. Site 0 is silent, site 1 is disconnected, and site 2 restarts."""
    faults = (
        DisconnectSites(at_seconds=1, duration_seconds=60, sites=(0, 1)),
        ResetConnections(at_seconds=1, duration_seconds=60, sites=(1, 2)),
        RestartSites(at_seconds=2, duration_seconds=5, sites=(2, 3)),
    )
    cluster = build_cluster(create_study(2), faults=faults, **SINGLE_SLOTS)
    run_without_failures(cluster)
    events = list_events(cluster, records.OfferTimeoutsChanged)
    assert len(events[0].started_ids) and not any(
        events[0].started_ids[0] in item.stopped_ids for item in events
    )


def test_a_deadline_starts_once_the_responding_sites_have_started():
    cut = DisconnectSites(at_seconds=1, sites=(0, 1))
    cluster = build_cluster(create_study(2), faults=(cut,), **SINGLE_SLOTS)
    first_deadline_time, second_deadline_time = run_without_failures(
        cluster
    ).state.history.deadline_time[:2]
    assert second_deadline_time - first_deadline_time == pytest.approx(8, abs=0.5)


@pytest.mark.parametrize("slow_site_count", [2, 4])
def test_trainings_that_outlast_their_deadlines_in_a_slot_end_the_study(slow_site_count):
    fields = SINGLE_SLOTS | {"training_seconds": (100.0,) * slow_site_count}
    cluster = build_cluster(create_study(4, deadline_base_seconds=4.0), **fields)
    progress = run_without_failures(cluster).state.studies[0].progress
    assert progress.end_reason == EndReason.DEADLINE_TOO_SHORT


def test_no_more_evaluations_open_than_a_site_accepts(monkeypatch):
    monkeypatch.setattr(admission, "MAX_OPEN_EVALUATIONS", 30)
    cluster = build_cluster(create_study(50), training_seconds=(9.0,) * 4, time_limit_seconds=3.0)
    assert len(run_until_time_limit(cluster).evaluations) == 30


def run_large_study(seconds, **fields):
    """Return the open evaluations after `seconds`, before any training has finished."""
    fields |= {"training_seconds": (15.0,) * 4, "time_limit_seconds": seconds}
    return run_until_time_limit(build_cluster(create_study(30_000), **fields)).evaluations


def test_few_deadlines_start_before_the_sites_have_shown_how_many_they_can_release():
    trials = run_large_study(7.0, latency=0.3)
    assert 1000 < np.isfinite(trials.deadline_time).sum() <= 3000 < len(trials) < 12_000
    assert np.histogram(trials.opened_time - START_TIME, range(8))[0].max() < 4500


def test_slow_links_get_no_more_evaluations_than_a_closing_window_can_release():
    trials = run_large_study(10.0, latency=0.3, megabits_per_second=0.03)
    assert 0 < np.isfinite(trials.deadline_time).sum() <= len(trials) <= 2000


def test_offers_continue_when_the_round_trip_itself_grows():
    study = create_study(10**5, concurrent_trials=400, deadline_base_seconds=30.0)
    faults = (DegradeLinks(at_seconds=2, round_trip_ms=3000),)
    state = run_until_time_limit(build_cluster(study, faults=faults, time_limit_seconds=150.0))
    assert state.release_count == len(state.history)
    assert (state.history.closed_time > START_TIME + 90).sum() > 1000


def test_a_study_that_sites_decline_takes_no_evaluation_of_another_with_it():
    strict_budget = replace(LARGE_BUDGET, minimum_total_noise=0.3)
    cluster = build_default_cluster({}, {"total_noise": 0.3}, budgets=(strict_budget,) * 2)
    declined, accepted = run_without_failures(cluster).state.studies
    assert set(declined.trials.outcomes[:, 0]) == {Outcome.CANCELLED}
    assert set(accepted.trials.outcomes[:, 0]) == {Outcome.COMPLETED}


def test_a_single_group_with_one_empty_budget_ends_its_study_without_a_charge():
    """K sites have a budget, but the noise of their releases would be 0.4 of the score range."""
    budgets = build_budgets([0] + [1e4] * 5)
    cluster = build_default_cluster({}, site_count=6, minimum_cohort_size=4, budgets=budgets)
    progress = run_with_withdrawals(cluster).state.studies[0].progress
    assert progress.end_reason == EndReason.SITE_BUDGETS
    assert "fewer than K = 4 in whole groups" in progress.end_detail
    cluster.loop.run_until(cluster.loop.now + 2)
    assert {site.core.ledger.spent_units for site in cluster.sites} == {0}


def test_no_site_is_named_as_awaited_while_the_others_can_serve_the_study():
    state = run_until_time_limit(build_cluster(time_limit_seconds=1.0))
    serving, study = Serving(state), state.studies[0]
    assert serving.find_awaited_sites(study, np.arange(4) < 3).tolist() == []
    assert serving.find_awaited_sites(study, np.arange(4) < 2).tolist() == [2, 3]


def test_trainer_failures_end_their_trials_and_not_the_study():
    cluster = build_cluster({"trial_count": 20}, training_fault_probability=0.25)
    verdict = run_without_failures(cluster)
    assert verdict.counts["study_completed"] == 1
    assert verdict.state.studies[0].trials.has_failed.sum() == verdict.counts["abandoned"] > 0


@pytest.mark.parametrize(
    "fields",
    [{"rho_budget": np.inf}, {"validation_records": 10**13}, {"minimum_total_noise": -1.0}],
)
def test_a_site_that_declares_an_invalid_budget_never_joins(fields):
    cluster = build_cluster(create_study(1))

    def replace_budget(site_index, message):
        if site_index or not hasattr(message, "profile"):
            return message
        rules = replace(cluster.scenario, budgets=(replace(LARGE_BUDGET, **fields),)).build_rules(0)
        return replace(message, profile=rules.profile)

    cluster.network.intercept_message = replace_budget
    state = run_until_time_limit(cluster)
    assert [profile is None for profile in state.profiles] == [True, False, False, False]
    assert list_events(cluster, records.RoundReleased)


def test_the_window_grows_although_few_offers_are_in_flight_on_a_short_round_trip():
    study = create_study(9000, deadline_base_seconds=15.0, deadline_cost_factor=12.0)
    cluster = build_cluster(study, training_seconds=(5.0,) * 4, time_limit_seconds=5.0)
    assert len(run_until_time_limit(cluster).evaluations) == 9000


def test_trainings_that_were_reported_lost_can_still_release_an_evaluation_with_a_decline():
    """A site reports a training as lost when it is unassigned, and may be assigned again."""
    cluster = build_cluster(create_study(1), training_seconds=(3.0,) * 4)

    def report_loss_and_failure():
        core = cluster.find_leader().core
        ids = core.state.evaluations.evaluation_ids
        core.scheduler.progress.add_report(0, ids, LOST)
        failure = messages.Decline(ids, messages.DeclineReason.TRAINER_FAILURE)
        core.handle_message(1, failure, cluster.loop.now)

    cluster.loop.call_later(1.5, report_loss_and_failure)
    assert not run_without_failures(cluster).counts["abandoned"]


def test_a_deadline_of_44_windows_admits_80000_evaluations_before_the_first_round():
    """`thousand_sites.toml` has as many, with a deadline of 735 s and a window of 16.5 s."""
    study = create_study(10, seconds_per_epoch=30.0, deadline_cost_factor=12.0)
    cluster = build_cluster(study, training_seconds=(30.0,) * 4, time_limit_seconds=5.0)
    assert run_until_time_limit(cluster).release_count == 0
    window = cluster.find_leader().core.scheduler.admission.window
    window._offers.rate = 2000  # Ten offers have shown nothing about the links.
    assert 80_000 < window.count_free_deadlines(cluster.loop.now) < 130_000


def test_distant_deadlines_start_with_their_offers():
    study = create_study(12_000, seconds_per_epoch=60.0, deadline_cost_factor=12.0)
    cluster = build_cluster(
        study, training_seconds=(60.0,) * 4, latency=0.3, time_limit_seconds=9.0
    )
    trials = run_until_time_limit(cluster).evaluations
    window = cluster.find_leader().core.scheduler.admission.window
    assert np.isfinite(trials.deadline_time).all()
    assert window.count_free_deadlines(cluster.loop.now) > 30_000


def test_no_offer_leaves_while_the_sites_do_not_answer():
    faults = (DegradeLinks(at_seconds=1, round_trip_ms=6000),)
    trials = run_large_study(4.0, faults=faults)
    assert trials.opened_time.max() - START_TIME < 2
