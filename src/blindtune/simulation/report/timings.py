"""Measures, from the sites' traces, when each evaluation was trained and when it was decided."""

import functools
import os
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field

import numpy as np

from blindtune.protocol.bitmaps import select_rows_with_member
from blindtune.protocol.messages import CoordinatorMessage, Lead, Sync, Update
from blindtune.protocol.trial_table import find_sorted, get_trial_ids
from blindtune.schema.arrays import AnyArray, BoolArray, FloatArray, IntArray, UInt8Array
from blindtune.simulation.cluster.workers import CONTEXT
from blindtune.simulation.trace import events
from blindtune.simulation.trace.packing import unpack_integers
from blindtune.simulation.trace.recorder import TraceSource

SITE_BATCH_SIZE = 32
# A worker process pays off from about a second of work: this many (site, evaluation) pairs.
CELLS_PER_WORKER = 5_000_000
MAX_WORKER_COUNT = 8
_NO_LOG_INDEX = np.iinfo(np.int64).max


@dataclass
class SiteSummary:
    """One site's totals, and the updates that it accepted.

    Attributes:
        receipts: Per update: its log index, its arrival time, and since when the site had been
            connected to some replica without interruption.
        leads: Per `Lead`: its arrival time, its term and its log index.
    """

    spent_units: int = 0
    exposure_units: int = 0
    bytes_sent: int = 0
    bytes_received: int = 0
    alarms: list[str] = field(default_factory=list)
    receipts: list[tuple[int, float, float]] = field(default_factory=list)
    leads: list[tuple[float, int, int]] = field(default_factory=list)
    update_digests: set[bytes] = field(default_factory=set)


@dataclass(frozen=True)
class TraceMeasurements:
    """Seconds since the campaign's start, per evaluation. NaN where no site has a time."""

    trained_seconds: FloatArray
    cohort_trained_seconds: FloatArray
    decided_seconds: FloatArray
    decided_indices: IntArray
    sites: list[SiteSummary]

    def select_later_decisions(self, fault_time: float) -> BoolArray:
        """Return the decisions that reached the sites from a leader elected after `fault_time`."""
        leads = [lead for site in self.sites for lead in site.leads]
        last_term = max((term for time, term, _ in leads if time <= fault_time), default=0)
        first_index = min((index for _, term, index in leads if term > last_term), default=np.inf)
        return np.asarray(self.decided_indices > first_index)


class SiteQuantile:
    """Per column, the time by which 90% of the sites that have a time are done.

    Only the latest tenth of the sites can hold that time, so only those rows are kept.
    """

    def __init__(self, site_count: int, column_count: int) -> None:
        self._kept_count = site_count // 10 + 1
        self._rows: list[AnyArray] = []
        self._counts = np.zeros(column_count, np.int64)

    def add_site(self, seconds: AnyArray) -> None:
        """Add one row, with negative infinity where the site does not count."""
        self._counts += np.isfinite(seconds)
        self._add_rows([seconds.astype(np.float32)])

    def merge_sites(self, other: "SiteQuantile") -> None:
        """Add the sites of `other`."""
        self._counts += other._counts
        self._add_rows(other._rows)

    def _add_rows(self, rows: list[AnyArray]) -> None:
        self._rows += rows
        if len(self._rows) >= self._kept_count + SITE_BATCH_SIZE:
            self._rows = list(self._sort_rows()[-self._kept_count :].copy())

    def _sort_rows(self) -> AnyArray:
        return np.sort(np.stack(self._rows, axis=1), axis=1).T

    def compute_quantiles(self) -> FloatArray:
        values = self._sort_rows()[-1 - self._counts // 10, np.arange(len(self._counts))]
        return np.where(self._counts > 0, values.astype(np.float64), np.nan)


def measure_traces(
    traces: TraceSource,
    site_count: int,
    start_time: float,
    evaluation_ids: IntArray,
    closed_times: FloatArray,
    cohorts: UInt8Array,
) -> TraceMeasurements:
    """Read every trace once. `evaluation_ids` are the closed evaluations, in increasing order."""
    read_sites = functools.partial(
        _read_sites, traces, site_count, start_time, evaluation_ids, cohorts, closed_times
    )
    worker_count = min(
        site_count * len(evaluation_ids) // CELLS_PER_WORKER, os.cpu_count() or 1, MAX_WORKER_COUNT
    )
    if worker_count > 1:
        with ProcessPoolExecutor(worker_count, CONTEXT) as pool:
            parts = list(pool.map(read_sites, np.array_split(np.arange(site_count), worker_count)))
    else:
        parts = [read_sites(np.arange(site_count))]
    trained, sites = SiteQuantile(site_count, len(evaluation_ids)), []
    cohort_times = np.fmax.reduce([part[1] for part in parts])
    for part_trained, _, part_sites in parts:
        trained.merge_sites(part_trained)
        sites += part_sites
    digests = set().union(*(site.update_digests for site in sites))
    log_indices = _find_closing_indices(list(map(traces.load_message, digests)), evaluation_ids)
    decided_seconds = _find_decided_seconds(sites, log_indices, closed_times, start_time)
    return TraceMeasurements(
        trained.compute_quantiles(), cohort_times - start_time, decided_seconds, log_indices, sites
    )


def _read_sites(
    traces: TraceSource,
    site_count: int,
    start_time: float,
    evaluation_ids: IntArray,
    cohorts: UInt8Array,
    closed_times: FloatArray,
    site_indices: IntArray,
) -> tuple[SiteQuantile, FloatArray, list[SiteSummary]]:
    trained, sites = SiteQuantile(site_count, len(evaluation_ids)), []
    cohort_times = np.full(len(evaluation_ids), np.nan)
    for site_index in site_indices.tolist():
        site_events = traces.read_events(site_index)
        finish_times, is_silent = _find_finish_times(site_events, evaluation_ids, closed_times)
        trained.add_site(np.where(is_silent, -np.inf, finish_times - start_time))
        is_member = select_rows_with_member(cohorts, site_index) & np.isfinite(finish_times)
        np.fmax(cohort_times, finish_times, out=cohort_times, where=is_member)
        sites.append(_summarize_site(site_events, traces))
    return trained, cohort_times, sites


def _find_finish_times(
    site_events: list[events.TraceEvent], evaluation_ids: IntArray, closed_times: FloatArray
) -> tuple[FloatArray, BoolArray]:
    """Return when the site finished each training, or negative infinity, and if it was silent.

    A training that was repeated after a restart has its last time before the evaluation closed.
    """
    # The extra element absorbs the ids that are not in `evaluation_ids`, whose row is -1.
    finish_times = np.full(len(evaluation_ids) + 1, -np.inf)
    is_silent = np.zeros(len(finish_times), np.bool_)
    closed_times = np.append(closed_times, np.inf)
    for event in site_events:
        if isinstance(event, events.Trained):
            rows = find_sorted(evaluation_ids, unpack_integers(event.evaluation_ids))
            remaining_times = unpack_integers(event.remaining_times)
            times = event.time + remaining_times * events.TRAINING_TIME_UNIT_SECONDS
            is_used = (times <= closed_times[rows]) | np.isinf(finish_times[rows])
            finish_times[rows[is_used]] = times[is_used]
            is_silent[find_sorted(evaluation_ids, unpack_integers(event.silent_ids))] = True
    return finish_times[:-1], is_silent[:-1]


def _summarize_site(site_events: list[events.TraceEvent], traces: TraceSource) -> SiteSummary:
    summary = SiteSummary()
    connected_replicas: set[int] = set()
    connected_since, earlier_sent, earlier_received = np.inf, 0, 0
    for event in site_events:
        match event:
            case events.Received(kind="Update" | "Sync", is_accepted=True):
                message = traces.load_message(event.digest)
                if isinstance(message, Update | Sync):
                    summary.update_digests.add(event.digest)
                    update = message.update if isinstance(message, Sync) else message
                    summary.receipts.append((update.position.index, event.time, connected_since))
            case events.Received(kind="Lead", is_accepted=True):
                if isinstance(lead := traces.load_message(event.digest), Lead):
                    summary.leads.append((event.time, lead.term, lead.log_index))
            case events.Started():
                connected_replicas.clear()
                earlier_sent, earlier_received = summary.bytes_sent, summary.bytes_received
            case events.Connected():
                connected_since = connected_since if connected_replicas else event.time
                connected_replicas.add(event.replica)
            case events.Disconnected():
                connected_replicas.discard(event.replica)
            case events.Spent():
                summary.spent_units = int(event.units)
                summary.exposure_units = int(event.exposure_units)
            case events.Traffic():
                summary.bytes_sent = earlier_sent + event.bytes_sent
                summary.bytes_received = earlier_received + event.bytes_received
            case events.Alarm():
                summary.alarms.append(event.text)
    return summary


def _find_closing_indices(messages: list[CoordinatorMessage], evaluation_ids: IntArray) -> IntArray:
    """Return the lowest log index at which some site saw each evaluation closed."""
    log_indices = np.full(len(evaluation_ids) + 1, _NO_LOG_INDEX)
    for update in messages:
        if isinstance(update, Update):
            rows = find_sorted(evaluation_ids, update.closed_ids)
            log_indices[rows] = np.minimum(log_indices[rows], update.position.index)
    log_indices = log_indices[:-1]
    snapshots = {
        sync.update.position.index: sync.update for sync in messages if isinstance(sync, Sync)
    }
    trial_ids = get_trial_ids(evaluation_ids)
    for log_index, snapshot in snapshots.items():
        rows = np.flatnonzero((log_indices > log_index) & (trial_ids < snapshot.trial_limit))
        open_rows = find_sorted(get_trial_ids(snapshot.opened_ids), trial_ids[rows])
        is_closed = open_rows < 0
        is_closed[~is_closed] = (
            snapshot.opened_ids[open_rows[~is_closed]] > evaluation_ids[rows[~is_closed]]
        )
        log_indices[rows[is_closed]] = log_index
    return log_indices


def _find_decided_seconds(
    sites: list[SiteSummary], log_indices: IntArray, closed_times: FloatArray, start_time: float
) -> FloatArray:
    """A site counts as connected if it kept some connection from the closing until the receipt.

    If no site did, as after a loss of all replicas, every site that got the decision counts.
    """
    distinct_indices, first_rows, inverse = np.unique(
        log_indices, return_index=True, return_inverse=True
    )
    connected, informed = (SiteQuantile(len(sites), len(distinct_indices)) for _ in range(2))
    for site in sites:
        indices, times, connected_since = np.array([*site.receipts, (np.inf, -np.inf, np.inf)]).T
        rows = np.maximum.accumulate(indices).searchsorted(distinct_indices)
        seconds = times[rows] - start_time
        informed.add_site(seconds)
        was_connected = connected_since[rows] <= closed_times[first_rows]
        connected.add_site(np.where(was_connected, seconds, -np.inf))
    quantiles = connected.compute_quantiles()
    return np.where(np.isnan(quantiles), informed.compute_quantiles(), quantiles)[inverse]
