"""Groups failing seeds by cause: `python -m tests.deterministic.causes sweep.log --workers 4`.

The logs are the output of `python -m tests.deterministic`. Each failing run is replayed, so one
that no longer fails shows as such. Only a negative slack shows that no release fits.
"""

import multiprocessing
import re
from collections import defaultdict
from itertools import pairwise
from pathlib import Path
from typing import Annotated

import typer

from tests.deterministic.clocks import CLOCK_TOLERANCE_SECONDS
from tests.deterministic.cluster import VirtualCluster
from tests.deterministic.generator import generate_scenario
from tests.deterministic.seeds import list_variants
from tests.deterministic.slack import measure_scenario
from tests.deterministic.verdict import verify_campaign

_FAILURE_LINE = re.compile(r"^seed (\d+): .*?(?: \(([a-z_]+)\))?$", re.MULTILINE)


def has_unmeasured_clock_error(cluster: VirtualCluster) -> bool:
    """Return whether a confirmed time left the true one while some site had no bound."""
    logged = cluster.clocks.list_logged_readings(cluster.log.payloads)
    readings = [reading for _, event, reading in logged if event.is_confirmed]
    return any(
        abs(reading.true_offset - previous.true_offset) > CLOCK_TOLERANCE_SECONDS
        for previous, reading in pairwise(readings)
        if not reading.is_measured
    )


def classify_run(run: tuple[str, str]) -> tuple[str, str]:
    """Return the cause of the first failure of a seed's variant, and the run's label."""
    seed, variant = run
    scenario, label = generate_scenario(int(seed)), ":".join(filter(None, run))
    scenario = list_variants(scenario)[variant] if variant else scenario
    verdict = verify_campaign(cluster := VirtualCluster(scenario))
    if not verdict.failures:
        return "passes", label
    if has_unmeasured_clock_error(cluster):
        return "the log's time is over 1 s wrong while sites lack a bound on it", label
    if verdict.unexcused_ids and (slack := measure_scenario(scenario)):
        conclusion = "no release fits" if slack.seconds < 0 else "a release may have fitted"
        return f"P4: abandoned, and {conclusion}", f"{label} ({slack.seconds:+.2f} s)"
    text = re.sub(r" \(\d+ evaluations.*", "", verdict.failures[0])
    return re.sub(r"(?<!P)\d[\d.]*", "N", text), label


def print_causes(
    logs: Annotated[list[Path], typer.Argument(help="The outputs of sweeps.")],
    workers: Annotated[int, typer.Option(min=1, help="The number of processes.")] = 1,
) -> None:
    """Print each cause with its seeds, the most frequent first. A seed's first line counts."""
    variants = dict[str, str]()
    for log in logs:
        for seed, variant in _FAILURE_LINE.findall(log.read_text()):
            variants.setdefault(seed, variant)
    labels = defaultdict[str, list[str]](list)
    with multiprocessing.Pool(workers) as pool:
        for cause, label in pool.imap(classify_run, variants.items()):
            labels[cause].append(label)
    for cause, items in sorted(labels.items(), key=lambda pair: -len(pair[1])):
        print(f"{len(items)} {cause}: {', '.join(items)}")


if __name__ == "__main__":
    typer.run(print_causes)
