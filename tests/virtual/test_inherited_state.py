"""What the scheduler has measured or counted outlasts its leader."""

from blindtune.privacy.planner import SiteBudget
from blindtune.schema.study import EndReason
from blindtune.simulation.scenario_faults import KillLeader
from blindtune.simulation.virtual_loop import START_TIME
from tests.virtual.support import build_cluster, create_study
from tests.virtual.test_budgets import EVALUATION_RHO


def test_a_new_leader_admits_at_the_rate_that_its_predecessor_measured():
    """No evaluation is open at the failover, so their count shows nothing of the rate."""
    cluster = build_cluster(
        create_study(4000, concurrent_trials=1000), faults=(KillLeader(at_seconds=8),)
    )
    sizes = {}

    def record_size():
        core = cluster.find_leader().core
        sizes[core.term] = core.scheduler.admission.window.plans.size

    cluster.loop.call_later(7.9, record_size)
    cluster.loop.call_later(14, record_size)
    cluster.run_campaign()
    cluster.loop.run_until(START_TIME + 15)
    assert 2000 < sizes[2] <= sizes[1]


def test_dropouts_end_a_study_although_the_leader_changes_within_their_periods():
    """Four of ten sites run out of budget, which leaves exactly K. A period lasts 7 s."""
    cluster = build_cluster(
        {"trial_count": 10_000, "deadline_base_seconds": 6.0},
        site_count=10,
        minimum_cohort_size=6,
        budgets=(SiteBudget(8.5 * EVALUATION_RHO, 2000, 0.0),) * 4,
        dropout_probability=0.5,
        mid_round_dropout_fraction=0.0,
        overcommits_budgets=True,
        faults=tuple(
            KillLeader(at_seconds=40.0 * index, duration_seconds=1.0) for index in range(1, 8)
        ),
        time_limit_seconds=300.0,
    )
    cluster.run_campaign()
    assert cluster.find_leader().core.state.studies[0].progress.end_reason == EndReason.SITE_BUDGETS
