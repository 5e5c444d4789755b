"""Runs the scenario of one seed."""

import traceback
from collections import Counter
from dataclasses import dataclass

from tests.deterministic.cluster import VirtualCluster
from tests.deterministic.generator import generate_scenario
from tests.deterministic.verdict import verify_campaign


@dataclass(frozen=True)
class SeedResult:
    """The fields of a `Verdict` that cross a process boundary."""

    seed: int
    failures: list[str]
    fingerprint: str
    counts: Counter[str]


def run_seed(seed: int) -> SeedResult:
    """An exception of a core is a failure of the seed, so that a sweep continues after it."""
    try:
        verdict = verify_campaign(VirtualCluster(generate_scenario(seed)))
    except Exception:
        return SeedResult(seed, [f"exception: {traceback.format_exc(limit=-4)}"], "", Counter())
    return SeedResult(seed, verdict.failures, verdict.fingerprint, verdict.counts)
