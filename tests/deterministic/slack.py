"""Could any leader have kept P4? `python -m tests.deterministic.slack 1234 5678:freeze_leader`.

A term *serves* an evaluation while it has uncut connections to K sites that report a result. A
release needs two round trips of one such interval if the log has a plan, and otherwise three. It
also needs 2.5 after the K-th report. The *slack* is what the best interval had beyond that. It
ignores bytes, dropouts and preparations, so only a negative slack is conclusive.
"""

import itertools
import math
import multiprocessing
from typing import Annotated, NamedTuple

import numpy as np
import typer

from blindtune.protocol import records
from blindtune.schema.arrays import FloatArray
from blindtune.simulation.trace.events import Sent
from blindtune.simulation.trace.packing import unpack_batches
from tests.deterministic.cluster import VirtualCluster
from tests.deterministic.generator import generate_scenario
from tests.deterministic.scenario import VirtualScenario
from tests.deterministic.seeds import list_variants
from tests.deterministic.verdict import publish_results, verify_campaign

_SAMPLE_SECONDS = 0.01
_PLANNED_ROUND_TRIPS, _UNPLANNED_ROUND_TRIPS, _REPORT_ROUND_TRIPS = 2, 3, 2.5


class Sample(NamedTuple):
    """`round_trips` has the sites that the leader reaches, by index."""

    time: float
    term: int
    log_length: int
    round_trips: dict[int, float]


class Slack(NamedTuple):
    """An interval's length until the deadline, and what a release needed of it."""

    available_seconds: float = 0.0
    required_seconds: float = math.inf

    @property
    def seconds(self) -> float:
        return self.available_seconds - self.required_seconds


def _record_samples(cluster: VirtualCluster, samples: list[Sample]) -> None:
    network, leader = cluster.network, cluster.find_leader()
    round_trips = {
        item.site_index: 2 * network.get_link(item.site_index).conditions.delay_seconds
        for item in network.connections
        if leader and item.replica_index == leader.index and item.silent_seconds < 0
    }
    log = cluster.log
    samples.append(Sample(cluster.loop.now, log.term, len(log.payloads), round_trips))
    cluster.loop.call_later(_SAMPLE_SECONDS, _record_samples, cluster, samples)


def _find_report_times(cluster: VirtualCluster, evaluation_id: int) -> FloatArray:
    times = np.full(len(cluster.sites), np.inf)
    for site_index, events in cluster.traces.events.items():
        for event in events:
            if not isinstance(event, Sent) or event.kind != "Ready" or event.is_dropped:
                continue
            if event.evaluation_ids and evaluation_id in unpack_batches([event.evaluation_ids])[0]:
                times[site_index] = min(times[site_index], event.time)
    return times


def _find_plan_index(cluster: VirtualCluster, evaluation_id: int) -> float:
    for index, record in enumerate(map(records.decode_record, cluster.log.payloads)):
        event = record.event
        if isinstance(event, records.RoundPlanned) and evaluation_id in event.plan.evaluation_ids:
            return index
    return math.inf


def compute_slack(
    cluster: VirtualCluster,
    samples: list[Sample],
    evaluation_id: int,
    opened_time: float,
    deadline_time: float,
) -> Slack:
    """Return the interval with the most slack. Without K reports, every site may have a result."""
    size, best = cluster.scenario.minimum_cohort_size, Slack()
    report_times = _find_report_times(cluster, evaluation_id)
    plan_index = _find_plan_index(cluster, evaluation_id)
    if (ready_time := np.sort(report_times)[size - 1]) == math.inf:
        report_times[:] = ready_time = opened_time

    def find_round_trip(sample: Sample) -> float:
        seconds = [item for site, item in sample.round_trips.items() if report_times[site] < np.inf]
        return sorted(seconds)[size - 1] if len(seconds) >= size else math.inf

    def identify_interval(sample: Sample) -> int:
        return sample.term * (sample.time < deadline_time and find_round_trip(sample) < math.inf)

    for term, group in itertools.groupby(samples, identify_interval):
        if term:
            interval = list(group)
            first, round_trip = interval[0], min(map(find_round_trip, interval))
            is_planned = plan_index < first.log_length
            seconds = round_trip * (_PLANNED_ROUND_TRIPS if is_planned else _UNPLANNED_ROUND_TRIPS)
            seconds = max(seconds, ready_time + _REPORT_ROUND_TRIPS * round_trip - first.time)
            slack = Slack(interval[-1].time - first.time + 2 * _SAMPLE_SECONDS, seconds)
            best = max(best, slack, key=lambda item: item.seconds)
    return best


def measure_scenario(scenario: VirtualScenario) -> Slack | None:
    """Return the most slack of any unexcused abandonment, or None if there is none."""
    cluster, samples = VirtualCluster(scenario), list[Sample]()
    _record_samples(cluster, samples)
    verdict = verify_campaign(cluster)
    results = publish_results(cluster, verdict.state)
    slacks = (
        compute_slack(cluster, samples, key, results.opened_times[row], results.deadline_times[row])
        for row, key in enumerate(results.ids.tolist())
        if key in verdict.unexcused_ids
    )
    return max(slacks, key=lambda item: item.seconds, default=None)


def describe_run(name: str) -> str:
    seed, _, variant = name.partition(":")
    scenario = generate_scenario(int(seed))
    if (slack := measure_scenario(list_variants(scenario).get(variant, scenario))) is None:
        return f"{name}: no unexcused abandonment"
    return (
        f"{name}: slack {slack.seconds:+.2f} s, with {slack.available_seconds:.2f} s available and"
        f" {slack.required_seconds:.2f} s required"
    )


def print_slacks(
    runs: Annotated[list[str], typer.Argument(help="SEED or SEED:VARIANT.")],
    workers: Annotated[int, typer.Option(min=1, help="The number of processes.")] = 1,
) -> None:
    """Print the slack of each failing run."""
    with multiprocessing.Pool(workers) as pool:
        for line in pool.imap(describe_run, runs):
            print(line, flush=True)


if __name__ == "__main__":
    typer.run(print_slacks)
