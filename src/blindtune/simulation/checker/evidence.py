"""The inputs of the promise checker."""

import math
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any, NamedTuple

import numpy as np

from blindtune.protocol.messages import SiteProfile
from blindtune.protocol.roster import Roster
from blindtune.schema.arrays import AnyArray, BoolArray, FloatArray, IntArray, UInt8Array
from blindtune.schema.study import EndReason, StudySpec
from blindtune.simulation.checker.bounds import compute_window_seconds
from blindtune.simulation.checker.intervals import Interval, IntervalSet
from blindtune.simulation.trace.recorder import TraceSource
from blindtune.site.ledger.entries import LedgerEntry


class StudyStop(NamedTuple):
    """The coordinator ended a study for `reason`, or paused it without one.

    Attributes:
        is_requested: The harness had sent the command for that.
    """

    name: str
    time: float
    reason: EndReason | None
    is_requested: bool


class FailedJob(NamedTuple):
    """The harness's worker reported that it could not train this shared model."""

    study_name: str
    params: dict[str, Any]
    epochs: int


@dataclass(frozen=True, kw_only=True)
class Evidence:
    """Times are on the clock of the traces.

    Only `running_intervals` and `stops` are the coordinator's word, and each stop is checked.

    Attributes:
        rosters: The signed rosters by version.
        profiles: Each site's policy, by site index.
        specs: What the researchers submitted, by study name.
        running_intervals: By study name, when the study was neither paused nor ended.
        enqueued_counts: By study name, the fewest configurations of an `enqueue` of the harness.
        repeat_counts: By study name, the lowest `--repeats` of its `confirm` commands.
        refusing_sites: By study name, the sites whose policy does not allow it.
        read_ledger: Returns the entries on a site's disk at the end of the run.
        end_time: The results were collected after this time.
        round_trip: That of the slowest link without a fault.
        majority_outages: The intervals in which the harness left no majority of the replicas.
        leader_fault_times: When the harness removed a leader.
        link_degradations: The intervals in which some link was slower than without a fault.
        connection_faults: The other intervals in which the harness could break a connection.
        site_outages: By site index, when the harness stopped the site or cut its link.
        disk_loss_times: By site index, when the harness wiped or rolled back the site's disk.
        power_loss_times: By site index, when the harness dropped the unsynced writes of its disk.
        clock_tolerance: The largest difference between any two clocks.
        step_seconds: The longest interval of a leader's steps.
        max_silence: Without a fault schedule, a site that receives nothing for longer may be cut
            off, and does not count as responding, unless a leader fault explains it.
    """

    rosters: Mapping[int, Roster]
    profiles: Sequence[SiteProfile]
    specs: Mapping[str, StudySpec]
    running_intervals: Mapping[str, Sequence[Interval]]
    traces: TraceSource
    read_ledger: Callable[[int], Iterable[LedgerEntry]]
    start_time: float
    end_time: float
    replica_count: int
    round_trip: float
    stops: Sequence[StudyStop] = ()
    enqueued_counts: Mapping[str, int] = field(default_factory=dict)
    repeat_counts: Mapping[str, int] = field(default_factory=dict)
    refusing_sites: Mapping[str, Collection[int]] = field(default_factory=dict)
    failed_jobs: Sequence[FailedJob] = ()
    majority_outages: Sequence[Interval] = ()
    leader_fault_times: Sequence[float] = ()
    link_degradations: Sequence[Interval] = ()
    connection_faults: Sequence[Interval] = ()
    site_outages: Mapping[int, Sequence[Interval]] = field(default_factory=dict)
    disk_loss_times: Mapping[int, Sequence[float]] = field(default_factory=dict)
    power_loss_times: Mapping[int, Sequence[float]] = field(default_factory=dict)
    clock_tolerance: float = 0.0
    step_seconds: float = 1.0
    max_silence: float = math.inf

    @property
    def site_count(self) -> int:
        return len(self.profiles)

    @property
    def closing_seconds(self) -> float:
        """The closing window of a long deadline. It covers a failover."""
        return compute_window_seconds(self.site_count, self.round_trip)

    @property
    def reaction_seconds(self) -> float:
        """The time that a leader gets for a site's report, a preparation and a round."""
        return 2.0 + 6 * self.round_trip

    def find_first_end_time(self, study_name: str) -> float:
        """Return infinity for a study that never ended."""
        times = [stop.time for stop in self.stops if stop.name == study_name and stop.reason]
        return min(times, default=math.inf)

    def list_failovers(self) -> list[Interval]:
        """Return the intervals in which no leader need serve the sites."""
        faults = [*self.majority_outages, *((time, time) for time in self.leader_fault_times)]
        return [(start, end + self.closing_seconds) for start, end in faults]

    def find_step_times(self, times: FloatArray) -> FloatArray:
        """Return by when a leader has logged what became due at each of `times`."""
        gap_times = IntervalSet(self.list_failovers()).find_gaps(times, self.step_seconds)
        return gap_times + self.step_seconds


@dataclass(frozen=True)
class PublishedResults:
    """The closed evaluations, with the columns of `evaluations.csv`. Times are those of traces.

    Attributes:
        tracked_means: One column per tracked metric. NaN where a study has fewer.
    """

    ids: IntArray
    study_names: Sequence[str]
    trials: IntArray
    epochs: IntArray
    params: Sequence[dict[str, Any]]
    outcomes: UInt8Array
    cohorts: UInt8Array
    is_fallback: BoolArray
    means: FloatArray
    noise_sds: FloatArray
    opened_times: FloatArray
    deadline_times: FloatArray
    closed_times: FloatArray
    tracked_means: FloatArray


def describe_evaluations(promise: str, description: str, evaluation_ids: IntArray) -> list[str]:
    """Return one violation for all of `evaluation_ids`, or none if there are no ids."""
    if not len(evaluation_ids):
        return []
    return [
        f"{promise}: {description} ({len(evaluation_ids)} evaluations, first id "
        f"{evaluation_ids[0]})"
    ]


def concatenate_arrays(arrays: Iterable[AnyArray]) -> AnyArray:
    """Concatenate any number of one-dimensional arrays."""
    return np.concatenate([np.zeros(0, np.int64), *arrays])


def unpack_bitmaps(data: bytes, row_count: int, column_count: int) -> BoolArray:
    """Decode little-endian bitmaps. Columns beyond the encoded ones are false."""
    rows = np.frombuffer(data, np.uint8).reshape(row_count, -1)
    return np.unpackbits(rows, axis=1, count=column_count, bitorder="little").view(np.bool_)
