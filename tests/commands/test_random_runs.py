"""`python -m tests.commands` runs further seeds."""

import pytest

from tests.commands.random_run import RandomRun, run_seed


@pytest.mark.parametrize(
    "seed",
    [
        *range(45),
        *range(1000, 1008),
        1190,
        103199,
        *range(200_000, 200_004),
        212295,
        *range(1_000_000, 1_000_004),
        1014915,
        *range(10_000_003, 10_000_007),
        10000769,
    ],
)
def test_random_commands_keep_the_quotas_and_are_carried_out(seed, tmp_path):
    assert run_seed(seed, tmp_path)["CreateStudy"]


def test_retries_leave_a_planned_share_after_the_smallest_site_is_exhausted(tmp_path):
    run = RandomRun(215538, tmp_path)
    run.has_cuts = False
    run.run_actions()
    assert run.counts["charged_retries"] and run.campaign.sites[0].record_count == 600
    run.finish_studies()
    run.check_budgets()


def test_retries_that_are_reported_during_a_plan_count_towards_their_study(tmp_path):
    assert run_seed(209741, tmp_path)["charged_retries"]


def test_charged_retries_leave_the_reserved_shares(tmp_path):
    assert run_seed(317517, tmp_path)["charged_retries"]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the new key has not declared its budget yet"
)
@pytest.mark.parametrize("seed", [10016341, 10021163])
def test_charged_retries_count_while_their_site_replaces_its_key(seed, tmp_path):
    assert run_seed(seed, tmp_path)["replaced_key"]
