"""Runs the scenario of one seed."""

import traceback
from collections import Counter
from dataclasses import dataclass

from msgspec.structs import replace

from tests.deterministic.cluster import VirtualCluster
from tests.deterministic.generator import freeze_paused_leaders, generate_scenario
from tests.deterministic.scenario import VirtualScenario
from tests.deterministic.verdict import verify_campaign


@dataclass(frozen=True)
class SeedResult:
    """The fields of a `Verdict` that cross a process boundary."""

    seed: int
    failures: list[str]
    fingerprint: str
    counts: Counter[str]


def list_variants(scenario: VirtualScenario) -> dict[str, VirtualScenario]:
    """Return the further runs of a seed, by the name that follows their failures."""
    return {
        "freeze_leader": freeze_paused_leaders(scenario),
        "overcommits_budgets": replace(scenario, overcommits_budgets=True),
    }


def run_seed(seed: int) -> SeedResult:
    """Run the scenario with the checks of `create`, and again without them if they had an effect.

    A scenario that pauses a leader also runs with pauses that stop its monotonic clock.
    An exception of a core is a failure of the seed, so that a sweep continues after it.
    """
    scenario = generate_scenario(seed)
    try:
        verdict = verify_campaign(cluster := VirtualCluster(scenario))
        failures, counts = verdict.failures, verdict.counts
        counts["refused_study"] = len(cluster.refused_study_names)
        awaits_sites = any(spec.total_noise and spec.record_cap for spec in scenario.studies)
        variants = list_variants(scenario)
        if not (cluster.refused_study_names or awaits_sites):
            del variants["overcommits_budgets"]
        for name, variant in variants.items():
            if variant != scenario:
                second = verify_campaign(VirtualCluster(variant))
                failures += [f"{failure} ({name})" for failure in second.failures]
                counts += second.counts
    except Exception:
        return SeedResult(seed, [f"exception: {traceback.format_exc(limit=-4)}"], "", Counter())
    return SeedResult(seed, failures, verdict.fingerprint, counts)
