"""Runs the promise checker on the files of a simulation."""

import csv
import functools
import math
import multiprocessing
import os
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import msgspec
import numpy as np

from blindtune.deployment.kits import load_site_kit
from blindtune.protocol.bitmaps import count_bitmap_bytes
from blindtune.schema.arrays import FloatArray
from blindtune.schema.study import EndReason, Outcome
from blindtune.simulation.campaign import SimulatedStudy, build_site_rules
from blindtune.simulation.campaign_record import CampaignRecord
from blindtune.simulation.checker.evidence import Evidence, PublishedResults, StudyStop
from blindtune.simulation.checker.promises import CheckResult, check_promises
from blindtune.simulation.layout import RunLayout, get_site_name
from blindtune.simulation.report.outages import (
    compute_round_trip,
    list_disk_losses,
    list_link_degradations,
    list_majority_outages,
    list_replica_absences,
    list_site_outages,
)
from blindtune.simulation.scenario import Scenario
from blindtune.simulation.scenario_faults import CancelStudy
from blindtune.simulation.trace.events import Received
from blindtune.simulation.trace.files import TraceReader
from blindtune.site.ledger.entries import LedgerEntry, decode_entry
from blindtune.site.ledger.file import LEDGER_FILE_NAME, LedgerError, LedgerFile

# On machines whose faults are injected by hand, silence is the only sign of a cut link.
MAX_SILENCE_SECONDS = 2.0
# All processes share one clock, but `evaluations.csv` rounds its times to this.
CLOCK_TOLERANCE_SECONDS = 0.001
SITES_PER_WORKER = 15
_MAX_SERVED_TIME_ERROR_SECONDS = 1.0
MAX_REPORTED_VIOLATIONS = 100
# Most of a ledger's bytes are updates, which are the same at every site.
_decode_entry = functools.lru_cache(2**13)(decode_entry)


def check_simulation(
    scenario: Scenario,
    studies: Sequence[SimulatedStudy],
    layout: RunLayout,
    record: CampaignRecord,
    wait_for_results: Callable[[], object] = lambda: None,
) -> CheckResult:
    """Check the sites' traces and ledgers, and `evaluations.csv` against them."""
    roster = load_site_kit(layout.get_kit_directory("sites", get_site_name(0))).roster
    start_time, site_indices = record.start_time, range(roster.site_count)
    traces = TraceReader(layout.trace_directory)
    update_times = [
        event.time
        for event in traces.read_events(scenario.list_online_sites()[-1])
        if isinstance(event, Received) and event.kind in ("Update", "Sync")
    ]
    evidence = Evidence(
        rosters={roster.version: roster},
        profiles=[build_site_rules(scenario, {}, index).profile for index in site_indices],
        specs={study.spec.name: study.spec for study in studies},
        running_intervals={
            study.name: [(study.created_time, study.ended_time or math.inf)]
            for study in record.studies
        },
        stops=[
            create_stop(scenario, start_time, study.name, study.ended_time, study.end_reason)
            for study in record.studies
            if study.ended_time
        ],
        refusing_sites=list_refusing_sites(scenario, studies),
        traces=traces,
        read_ledger=functools.partial(_read_ledger, layout),
        start_time=start_time,
        end_time=record.end_time,
        replica_count=scenario.replica_count,
        round_trip=compute_round_trip(scenario),
        majority_outages=list_majority_outages(scenario, record, update_times),
        leader_fault_times=record.leader_fault_times,
        connection_faults=[
            *((start, end) for start, _, end in list_replica_absences(scenario, record)),
            *list_link_degradations(scenario, start_time),
        ],
        disk_loss_times=list_disk_losses(scenario, record),
        site_outages=list_site_outages(scenario, start_time),
        clock_tolerance=CLOCK_TOLERANCE_SECONDS,
        max_silence=MAX_SILENCE_SECONDS if record.has_unscheduled_faults else math.inf,
    )

    def load_results() -> PublishedResults:
        wait_for_results()
        return read_results(layout.evaluations_path, roster.site_count, start_time)

    worker_count = min(roster.site_count // SITES_PER_WORKER, os.cpu_count() or 1)
    if worker_count < 2:
        result = check_promises(evidence, load_results)
    else:
        with ProcessPoolExecutor(worker_count, multiprocessing.get_context("spawn")) as executor:
            result = check_promises(evidence, load_results, executor.map, worker_count)
    violations = result.violations
    if (omitted_count := len(violations) - MAX_REPORTED_VIOLATIONS) > 0:
        violations[MAX_REPORTED_VIOLATIONS:] = [f"{omitted_count} more violations"]
    return result


def create_stop(
    scenario: Scenario, start_time: float, name: str, time: float, reason: EndReason | None
) -> StudyStop:
    """A scenario requests no other stop than that of a `cancel_study` fault."""
    is_requested = reason == EndReason.CANCELLED and any(
        isinstance(fault, CancelStudy)
        and fault.study == name
        and start_time + fault.at_seconds <= time + _MAX_SERVED_TIME_ERROR_SECONDS
        for fault in scenario.faults
    )
    return StudyStop(name, time, reason, is_requested)


def list_refusing_sites(
    scenario: Scenario, studies: Sequence[SimulatedStudy]
) -> dict[str, set[int]]:
    """Return `Evidence.refusing_sites`."""
    sites = set(range(scenario.sites.count))
    return {study.spec.name: sites.difference(study.enrolled_sites) for study in studies}


def _read_ledger(layout: RunLayout, site_index: int) -> Iterator[LedgerEntry]:
    """A wiped site has no ledger, or an incomplete one, if the run ends before it has restarted."""
    try:
        file = LedgerFile(layout.get_data_directory(get_site_name(site_index)) / LEDGER_FILE_NAME)
    except LedgerError:
        return
    with file:
        yield from map(_decode_entry, file.read_entries())


def read_results(path: Path, site_count: int, start_time: float) -> PublishedResults:
    """Parse `evaluations.csv`."""
    with path.open(encoding="utf-8", newline="") as file:
        columns = {name: values for name, *values in zip(*csv.reader(file), strict=True)}

    def parse_floats(name: str) -> FloatArray:
        return np.array([float(value or "nan") for value in columns[name]])

    outcomes = {outcome.name.lower(): outcome.value for outcome in Outcome}
    bitmap_size = count_bitmap_bytes(site_count)
    cohorts = b"".join(
        int(value or "0", 16).to_bytes(bitmap_size, "little") for value in columns["cohort"]
    )
    return PublishedResults(
        ids=np.array(columns["evaluation_id"], np.int64),
        study_names=columns["study"],
        trials=np.array(columns["trial"], np.int64),
        epochs=np.array(columns["epochs"], np.int64),
        params=msgspec.json.decode(f"[{','.join(columns['params'])}]"),
        outcomes=np.array([outcomes[name] for name in columns["outcome"]], np.uint8),
        cohorts=np.frombuffer(cohorts, np.uint8).reshape(-1, bitmap_size),
        is_fallback=np.array(columns["is_fallback"], np.int64) > 0,
        means=parse_floats("mean"),
        noise_sds=parse_floats("noise_sd"),
        opened_times=start_time + parse_floats("opened_seconds"),
        deadline_times=start_time + np.fmin(parse_floats("deadline_seconds"), np.inf),
        closed_times=start_time + parse_floats("closed_seconds"),
        tracked_means=np.zeros((len(columns["study"]), 0)),
    )
