"""Seeded schedules. Replay a failure with `python -m tests.deterministic --first SEED`."""

import os
import subprocess
import sys

import pytest

from tests.deterministic.clients import COMMAND_NAMES
from tests.deterministic.cluster import VirtualCluster
from tests.deterministic.features import FIRST_FEATURE_SEED
from tests.deterministic.generator import FAULT_WEIGHTS, generate_scenario
from tests.deterministic.known_failures import FAILURE_CAUSES
from tests.deterministic.seeds import run_seed
from tests.deterministic.verdict import verify_campaign

SEED_COUNT, SEEDS_PER_COVERAGE_CHECK = 200, 100
EXPECTED_OUTCOMES = {
    "grouped_total",
    "fallback_total",
    "confirmation",
    "reported_metric",
    "abandoned",
    "study_budget_exhausted",
}


def create_study_filter(name):
    return lambda scenario: getattr(scenario.studies[0], name)


def create_command_filter(command):
    return lambda scenario: any(request.command == command for request in scenario.requests)


def has_packed_roster(scenario):
    return scenario.sites.count >= 64


# Offsets 24, 49 and 99 have packed rosters.
FEATURE_SEEDS = [FIRST_FEATURE_SEED + offset for offset in (*range(40), 49, 99)]
EXPECTED_FEATURES = {
    "packed_round": has_packed_roster,
    "deadline_ranks": has_packed_roster,
    "many_offers": lambda scenario: scenario.studies[0].concurrent_trials > 64,
    "external_request": lambda scenario: scenario.studies[0].sampler == "external",
    "finish": lambda scenario: scenario.studies[0].sampler == "external",
    "joint_model": create_study_filter("shared_models"),
    "failed_job": lambda scenario: scenario.job_failure_probability,
    "untrusted_model": lambda scenario: scenario.distrusting_sites,
    "comparison": create_study_filter("compared_models"),
    "tracked_metric": create_study_filter("tracked_metrics"),
    "slew_clocks": lambda scenario: any(item.kind == "slew_clocks" for item in scenario.faults),
    "deadline_fault": lambda scenario: scenario.deadline_faults,
    **{command: create_command_filter(command) for command in COMMAND_NAMES},
}


def mark_known_failure(seed):
    if cause := FAILURE_CAUSES.get(seed):
        return pytest.param(
            seed, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason=cause)
        )
    return seed


@pytest.mark.parametrize("seed", list(map(mark_known_failure, range(SEED_COUNT))))
def test_promises_hold_under_seeded_faults(seed):
    assert run_seed(seed).failures == []


@pytest.mark.parametrize("first_seed", range(0, SEED_COUNT, SEEDS_PER_COVERAGE_CHECK))
def test_the_seeds_cover_every_fault_and_outcome(first_seed):
    """Only the seeds that can add a missing fault or outcome run again."""
    missing = EXPECTED_OUTCOMES | {kind.__struct_config__.tag for kind in FAULT_WEIGHTS}
    for seed in range(first_seed, first_seed + SEEDS_PER_COVERAGE_CHECK):
        fault_tags = {fault.__struct_config__.tag for fault in generate_scenario(seed).faults}
        if missing & (EXPECTED_OUTCOMES | fault_tags):
            missing -= {name for name, count in run_seed(seed).counts.items() if count > 0}
    assert missing == set()


@pytest.mark.parametrize("seed", list(map(mark_known_failure, FEATURE_SEEDS)))
def test_promises_hold_with_every_feature(seed):
    assert run_seed(seed).failures == []


@pytest.mark.parametrize("feature", EXPECTED_FEATURES)
def test_the_seeds_cover_every_feature(feature):
    """Only the seeds that have drawn the feature run again, until it takes effect in one."""
    has_drawn = EXPECTED_FEATURES[feature]
    scenarios = filter(has_drawn, map(generate_scenario, FEATURE_SEEDS))
    assert any(verify_campaign(VirtualCluster(item)).counts[feature] for item in scenarios)


def test_promises_hold_with_the_checks_of_create():
    """Studies with `record_cap` wait for the sites' record counts, and get real weights."""
    # The checks change only the schedules that have a study with `total_noise`.
    scenarios = map(generate_scenario, range(5060, 5100))
    seeds = [item.seed for item in scenarios if any(spec.total_noise for spec in item.studies)]
    results = list(map(run_seed, seeds))
    assert {result.seed: result.failures for result in results if result.failures} == {}
    assert any(result.counts["refused_study"] for result in results)


def test_seeds_replay_exactly_under_any_hash_seed():
    program = (
        "from tests.deterministic.seeds import run_seed\n"
        "print(*(run_seed(seed).fingerprint for seed in range(6)))"
    )
    expected = [run_seed(seed).fingerprint for seed in range(6)]
    assert len(set(expected)) == 6
    for hash_seed in ("1", "2"):
        environment = os.environ | {"PYTHONHASHSEED": hash_seed}
        output = subprocess.check_output(
            [sys.executable, "-c", program], env=environment, text=True
        )
        assert output.split() == expected


@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(1000097, id="a renumbered offer lacks K sites"),
        pytest.param(1004460, id="a declining site is one of the leader's K"),
        pytest.param(3405398, id="a confirmation fails, and the budget ends one trial early"),
        pytest.param(3304648, id="a deposed leader lacks the study of a command"),
        pytest.param(20066090, id="a leader is cut from its only spare site"),
        pytest.param(20078310, id="a needed site returns to the followers before the deadline"),
        pytest.param(10061201, id="a handshake is replayed to one of exactly K sites"),
        pytest.param(10416410, id="a site is cut from the leader before its first Sync"),
        pytest.param(3406242, id="sites on degraded links return within the closing window"),
        pytest.param(3303549, id="sites decline a study until their reservations are refunded"),
        pytest.param(3303890, id="a wiped site has to queue a training again"),
        pytest.param(30017219, id="a committed round outlasts a failover at sites with one slot"),
        pytest.param(10135805, id="a restarted site could be the only spare share holder"),
        pytest.param(5002098, id="a power loss takes a score, and a slow training has the slot"),
        pytest.param(3303236, id="a congestion ends on links with a short round trip"),
        pytest.param(7009278, id="the estimated round trip outlasts a congestion"),
        pytest.param(5004184, id="the last of four cuts leaves two round trips"),
        pytest.param(900509, id="a crash loses a traced Submit with its exposure charge"),
        pytest.param(82007403, id="a paused leader opens a round after its successor has died"),
        pytest.param(82015017, id="a restarted site connects to a deposed leader that was paused"),
        pytest.param(82005759, id="declines make an offer need a site that is silently cut"),
        pytest.param(82015381, id="an evaluation needs a silently cut site despite spare sites"),
        pytest.param(84007089, id="a deposed leader gets a resume, and has not seen the pause"),
        pytest.param(3454, id="a leader cancels a study before it has confirmed the log's time"),
        pytest.param(251, id="sites install a roster during a committed round"),
    ],
)
def test_a_rare_schedule_keeps_the_promises(seed):
    assert run_seed(seed).failures == []
