"""Judges a finished virtual run: the promises, and what only a simulation can know."""

import copy
import hashlib
import math
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass

import msgspec
import numpy as np

from blindtune.coordinator.api.views import capture_evaluations
from blindtune.coordinator.leader.commands import Command, ConfirmStudy, CreateStudy, SetStudyState
from blindtune.coordinator.leader.enqueueing import EnqueueTrials
from blindtune.coordinator.leader.requesting import FinishSearch
from blindtune.coordinator.runtime.snapshot import capture_snapshot
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.coordinator.state.wall_clock import WallClock
from blindtune.crypto.fixed_point import SCALE
from blindtune.protocol import records
from blindtune.protocol.messages import Plan, StudyTerms
from blindtune.protocol.roster import Roster
from blindtune.protocol.share_holder import select_round_sharing
from blindtune.protocol.trial_table import IDS_PER_ROSTER_VERSION
from blindtune.schema.arrays import AnyArray
from blindtune.schema.study import MAX_RUNG_COUNT, EndReason, Outcome, StudySpec, StudyState
from blindtune.simulation.checker.evidence import (
    Evidence,
    PublishedResults,
    StudyStop,
    concatenate_arrays,
    unpack_bitmaps,
)
from blindtune.simulation.checker.intervals import Interval
from blindtune.simulation.checker.promises import check_promises
from blindtune.simulation.checker.results import check_noise
from blindtune.simulation.checker.terms import compute_site_weight
from blindtune.simulation.report.outages import compute_round_trip, list_link_degradations
from blindtune.simulation.trace.events import Alarm, Received
from blindtune.simulation.virtual_loop import START_TIME
from tests.deterministic.cluster import VirtualCluster
from tests.deterministic.faults import DuplicateMessages, FreezeLeader, StepClocks

# A site traces an alarm with its next batch of effects.
_ALARM_DELAY_SECONDS = 0.01
# The traces and `publish_results` have the virtual time, whatever the replicas' clocks show.
_ROUNDING_SECONDS = 1e-6
_COUNTED_EVENTS = {
    records.TrialsEnqueued: "enqueue",
    records.ResultAccepted: "accept",
    records.QuotaSet: "quota",
    records.EvaluationRequested: "external_request",
    records.SearchFinished: "finish",
    records.ModelAttached: "joint_model",
    records.JobFailed: "failed_job",
}
_TIME_RESOLUTION_SECONDS, _IGNORED_STEP_SECONDS = 1e-3, 1.0


@dataclass(frozen=True)
class Verdict:
    """The outcome of one run.

    Attributes:
        state: The fold of the whole log.
        fingerprint: A hash of the log, the state and all traces. A replay gives the same one.
        counts: What the run covered: faults, kinds of rounds, outcomes and final states.
        unexcused_ids: The evaluations of the failure `liveness.UNEXCUSED`.
    """

    failures: list[str]
    state: CampaignState
    fingerprint: str
    counts: Counter[str]
    unexcused_ids: set[int]


def verify_campaign(cluster: VirtualCluster) -> Verdict:
    """Run the campaign, and return every failure."""
    failures = [] if cluster.run_campaign() else ["hang: the studies did not end"]
    state = CampaignState()
    for payload in cluster.log.payloads:
        state.apply_payload(payload)
    digest = compute_state_digest(state)
    leader = cluster.find_leader()
    if leader and leader.core and not failures:
        if compute_state_digest(leader.core.state) != digest:
            failures.append("replay: the leader's state differs from the fold of the log")
        if compute_state_digest(leader.load_state()) != digest:
            failures.append("replay: the snapshot and the log's tail differ from the whole log")
    evidence = build_evidence(cluster)
    check = check_promises(evidence, lambda: publish_results(cluster, state))
    failures += cluster.clocks.check_log_time(cluster.log.payloads, evidence.round_trip)
    failures += _check_served_times(cluster, state)
    counts = Counter(cluster.fault_counts)
    failures += check.violations + check.stalls
    counts.update({f"excused_{name}": count for name, count in check.excused_abandonments.items()})
    failures += _check_totals(cluster, state, counts) + _check_studies(state, counts)
    counts["late_plan"] = sum(
        isinstance(event, Received) and event.kind == "LatePlan"
        for site_events in cluster.traces.events.values()
        for event in site_events
    )
    counts += _count_features(cluster, state)
    draws = concatenate_arrays(part for site in cluster.sites for part in site.standard_noise)
    failures += check_noise(draws, "submitted values") + _list_alarms(cluster)
    fingerprint = hashlib.sha256(digest + msgspec.msgpack.encode(cluster.traces.events))
    unexcused_ids = set(check.unexcused_ids.tolist())
    return Verdict(failures, state, fingerprint.hexdigest()[:16], counts, unexcused_ids)


def _count_features(cluster: VirtualCluster, state: CampaignState) -> Counter[str]:
    """Count what took effect of `features`, by the log."""
    counts = Counter[str]()
    for event in (records.decode_record(payload).event for payload in cluster.log.payloads):
        if isinstance(event, records.RoundPlanned):
            counts["deadline_ranks"] += bool(event.plan.deadline_ranks.any())
        elif isinstance(event, records.RoundReleased):
            counts["packed_round"] += select_round_sharing(state.roster).is_packed
        elif isinstance(event, records.StudyExtended):
            is_enqueue = len(event.enqueued_codes) > 0
            counts[
                "confirm" if event.repeat_request else "enqueue" if is_enqueue else "extend"
            ] += 1
        elif name := _COUNTED_EVENTS.get(type(event)):
            counts[name] += 1
    for study in state.studies:
        spec, has_release = study.spec, study.progress.release_count > 0
        counts["comparison"] += has_release and bool(spec.compared_models)
        counts["tracked_metric"] += has_release and bool(spec.tracked_metrics)
        counts["untrusted_model"] += has_release and bool(
            spec.shared_models and cluster.scenario.distrusting_sites
        )
        counts["many_offers"] += has_release and spec.concurrent_trials > 64
        counts[f"end_{study.progress.end_reason}"] += 1
    return counts


def _check_served_times(cluster: VirtualCluster, state: CampaignState) -> list[str]:
    """The API must serve what the leader's wall clock showed. It may ignore a step below 1 s."""
    faults = cluster.network.scenario.faults
    has_steps = any(isinstance(fault, StepClocks | FreezeLeader) for fault in faults)
    tolerance = _TIME_RESOLUTION_SECONDS + _IGNORED_STEP_SECONDS * has_steps
    pairs = cluster.clocks.list_wall_offsets(cluster.log.payloads)
    log_times, offsets = np.reshape(pairs, (-1, 2)).T
    converted_times = np.array([state.wall_clock.convert_time(time) for time in log_times])
    errors = {"record": converted_times - log_times - offsets}
    unconverted = copy.copy(state)
    unconverted.wall_clock = WallClock()
    for study in state.studies:
        served, logged = (capture_evaluations(item, study)() for item in (state, unconverted))
        epochs = study.count_epochs(logged.rungs, logged.is_confirmation)
        # A deadline is dated by the record that starts it.
        start_times = logged.deadline_times - study.compute_deadline_seconds(epochs)
        for name, times in (
            ("opened_times", logged.opened_times),
            ("deadline_times", start_times),
            ("closed_times", logged.closed_times),
        ):
            is_known = np.isfinite(times) & (times >= log_times.min(initial=np.inf) - 1e-6)
            indices = log_times.searchsorted(times[is_known] + 1e-6, "right") - 1
            expected = getattr(logged, name)[is_known] + offsets[indices]
            errors[f"{study.spec.name}: {name}"] = getattr(served, name)[is_known] - expected
    return [
        f"clock: {name}: a served time is {error:.3f} s from the leader's wall clock"
        for name, values in errors.items()
        if not (error := np.abs(values).max(initial=0.0)) <= tolerance
    ]


def _list_alarms(cluster: VirtualCluster) -> list[str]:
    """Only a site that has just received a replayed message may take its leader for a liar."""
    alarms = []
    for site_index, site_events in cluster.traces.events.items():
        replay_times = cluster.network.replay_times[site_index]
        alarms += [
            f"alarm: site {site_index}: {event.text}"
            for event in site_events
            if isinstance(event, Alarm)
            and not any(
                start <= event.time <= end + _ALARM_DELAY_SECONDS for start, end in replay_times
            )
        ]
    return alarms


def compute_state_digest(state: CampaignState) -> bytes:
    """Hash everything that is replicated."""
    arrays = capture_snapshot(state)
    return hashlib.sha256(b"".join(arrays[name].tobytes() for name in sorted(arrays))).digest()


def build_evidence(cluster: VirtualCluster) -> Evidence:
    scenario = cluster.scenario
    rules = [scenario.build_rules(site.index) for site in cluster.sites]
    created = _list_created_studies(cluster)
    enqueued_counts, repeat_counts = _count_requested_work(cluster)
    return Evidence(
        rosters=cluster.rosters,
        profiles=[item.profile for item in rules],
        specs=_list_submitted_specs(cluster),
        stops=_list_stops(cluster),
        enqueued_counts=enqueued_counts,
        repeat_counts=repeat_counts,
        refusing_sites={
            terms.name: [
                index
                for index, item in enumerate(rules)
                if item.check_study(terms) or item.find_entry(terms) is None
            ]
            for terms in (event.create_terms(index) for index, event in enumerate(created))
        },
        failed_jobs=cluster.clients.failed_jobs,
        running_intervals=_list_running_intervals(cluster),
        traces=cluster.traces,
        read_ledger=lambda site_index: cluster.sites[site_index].disk.read_entries(),
        start_time=START_TIME,
        end_time=cluster.loop.now,
        replica_count=scenario.replica_count,
        round_trip=compute_round_trip(scenario)
        + 2 * max(cluster.network.added_delays.values(), default=0),
        majority_outages=cluster.majority_outages,
        leader_fault_times=cluster.leader_fault_times,
        link_degradations=list_link_degradations(cluster.network.scenario, START_TIME),
        connection_faults=cluster.replica_faults,
        disk_loss_times={site.index: site.disk_loss_times for site in cluster.sites},
        power_loss_times={site.index: site.power_loss_times for site in cluster.sites},
        site_outages={
            site.index: site.outages + _list_replays(cluster, site.index) for site in cluster.sites
        },
        clock_tolerance=_ROUNDING_SECONDS,
    )


def _list_created_studies(cluster: VirtualCluster) -> list[records.StudyCreated]:
    events = (records.decode_record(payload).event for payload in cluster.log.payloads)
    return [event for event in events if isinstance(event, records.StudyCreated)]


def _list_commands(cluster: VirtualCluster) -> list[tuple[float, Command]]:
    return [pair for replica in cluster.replicas for pair in replica.received_commands]


def _count_requested_work(cluster: VirtualCluster) -> tuple[dict[str, int], dict[str, int]]:
    """Return `Evidence.enqueued_counts` and `Evidence.repeat_counts`.

    They excuse lower limits, so a command counts only if the log shows that it replaced them.
    """
    names = [event.spec.name for event in _list_created_studies(cluster)]
    events = (records.decode_record(payload).event for payload in cluster.log.payloads)
    extensions = [event for event in events if isinstance(event, records.StudyExtended)]
    enqueued_names = {names[event.study_index] for event in extensions if event.is_enqueued_only}
    repeated_names = {names[event.study_index] for event in extensions if event.repeat_request}
    enqueues, confirms = [], []
    for _, command in _list_commands(cluster):
        if isinstance(command, EnqueueTrials) and command.name in enqueued_names:
            enqueues.append((command.name, len(command.params)))
        elif isinstance(command, ConfirmStudy) and command.name in repeated_names:
            confirms.append((command.name, command.repeat_count))
    return dict(sorted(enqueues, reverse=True)), dict(sorted(confirms, reverse=True))


def _list_submitted_specs(cluster: VirtualCluster) -> dict[str, StudySpec]:
    """The log only chooses among the versions that were submitted under one name."""
    submitted = [item.spec for _, item in _list_commands(cluster) if isinstance(item, CreateStudy)]
    logged = [event.spec for event in _list_created_studies(cluster) if event.spec in submitted]
    return {spec.name: spec for spec in (*cluster.scenario.studies, *logged)}


def _list_stops(cluster: VirtualCluster) -> list[StudyStop]:
    stops, commands = [], _list_commands(cluster)
    names = [event.spec.name for event in _list_created_studies(cluster)]
    true_clock = cluster.clocks.build_true_clock(cluster.log.payloads)
    for record in map(records.decode_record, cluster.log.payloads):
        event = record.event
        if isinstance(event, records.StudyStateChanged) and event.state != StudyState.RUNNING:
            name, time = names[event.study_index], true_clock.convert_time(record.time)
            is_finish = event.end_reason == EndReason.FINISHED
            request = FinishSearch(name) if is_finish else SetStudyState(name, event.state)
            is_requested = any(
                command == request and sent_time <= record.time + _ROUNDING_SECONDS
                for sent_time, command in commands
            )
            stops.append(StudyStop(name, time, event.end_reason, is_requested))
    return stops


def _list_replays(cluster: VirtualCluster, site_index: int) -> list[Interval]:
    """TLS replays nothing, so a replayed handshake rightly costs a site its connection."""
    return [
        (START_TIME + fault.at_seconds, START_TIME + fault.end_seconds)
        for fault in cluster.scenario.faults
        if isinstance(fault, DuplicateMessages) and fault.includes_site(site_index)
    ]


def _list_running_intervals(cluster: VirtualCluster) -> dict[str, list[Interval]]:
    intervals: dict[str, list[Interval]] = {}
    ended_indices: set[int] = set()
    true_clock = cluster.clocks.build_true_clock(cluster.log.payloads)
    for record in map(records.decode_record, cluster.log.payloads):
        time = true_clock.convert_time(record.time)
        if isinstance(event := record.event, records.StudyCreated):
            intervals[event.spec.name] = [(time, math.inf)]
        elif isinstance(event, records.StudyStateChanged):
            study_intervals = list(intervals.values())[event.study_index]
            start_time, end_time = study_intervals[-1]
            study_intervals[-1] = start_time, min(end_time, time)
            study_intervals += [(time, math.inf)] * (event.state == StudyState.RUNNING)
            if event.state.is_terminal:
                ended_indices.add(event.study_index)
        elif isinstance(event, records.StudyExtended) and event.study_index in ended_indices:
            ended_indices.remove(event.study_index)
            list(intervals.values())[event.study_index].append((time, math.inf))
    return intervals


def publish_results(cluster: VirtualCluster, state: CampaignState) -> PublishedResults:
    """Return the closed evaluations as the API would serve them with right wall clocks."""
    state = copy.copy(state)
    state.wall_clock = cluster.clocks.build_true_clock(cluster.log.payloads)
    tables = [(study, capture_evaluations(state, study)()) for study in state.studies]
    is_closed = np.isfinite(concatenate_arrays(table.closed_times for _, table in tables))

    def join_column(name: str) -> AnyArray:
        return concatenate_arrays(getattr(table, name) for _, table in tables)[is_closed]

    closed_records = [
        record
        for study, table in tables
        for record in table.build_records(study.spec)
        if record.closed_time is not None
    ]
    bitmap_size = (len(cluster.sites) + 7) // 8
    cohorts = b"".join(
        int(record.cohort or "0", 16).to_bytes(bitmap_size, "little") for record in closed_records
    )
    tracked_count = max((table.tracked_means.shape[1] for _, table in tables), default=0)
    tracked_means = np.full((len(closed_records), tracked_count), np.nan)
    for means, record in zip(tracked_means, closed_records, strict=True):
        means[: len(record.metrics)] = list(record.metrics.values())
    return PublishedResults(
        ids=join_column("evaluation_ids"),
        study_names=[record.study for record in closed_records],
        trials=join_column("trials"),
        epochs=np.array([record.epochs for record in closed_records]),
        params=[record.params for record in closed_records],
        outcomes=join_column("outcomes"),
        cohorts=np.frombuffer(cohorts, np.uint8).reshape(-1, bitmap_size),
        is_fallback=join_column("is_fallback") > 0,
        means=join_column("means"),
        noise_sds=join_column("noise_sds"),
        opened_times=join_column("opened_times"),
        deadline_times=join_column("deadline_times"),
        closed_times=join_column("closed_times"),
        tracked_means=tracked_means,
    )


def compute_plaintext(terms: StudyTerms, score: float, weight: float = 1.0) -> int:
    """Return the fixed-point value that a site adds its noise to."""
    low, high = terms.score_range
    is_diverged = not math.isfinite(score)
    bounded = (low if terms.maximize else high) if is_diverged else min(max(score, low), high)
    return round((bounded - low) / (high - low) * (weight * SCALE))


def _compute_weight(
    roster: Roster, terms: StudyTerms, plan: Plan, evaluation_id: int, site_index: int
) -> float:
    weight = compute_site_weight(roster, terms, site_index, plan.site_weights)
    if plan.split_members:
        position = plan.evaluation_ids.tolist().index(evaluation_id)
        members = unpack_bitmaps(plan.split_members, len(plan.evaluation_ids), roster.site_count)
        weight *= plan.split_weights[position] if members[position, site_index] else 1.0
    return weight


def _check_totals(cluster: VirtualCluster, state: CampaignState, counts: Counter[str]) -> list[str]:
    """Compare each logged total with the plaintext sum over its cohort, and check its sigmas."""
    failures: list[str] = []
    history, plans = state.history, {}
    rows = {evaluation_id: row for row, evaluation_id in enumerate(history.evaluation_id)}
    has_metric = history.is_confirmation & (
        state.catalog.reported_metric_counts[history.study_index] > 0
    )
    has_metric |= state.catalog.tracked_metric_counts[history.study_index] > 0
    for payload in cluster.log.payloads:
        event = records.decode_record(payload).event
        if isinstance(event, records.RoundPlanned):
            plans[event.plan.round_id] = event.plan
        elif isinstance(event, records.RoundReleased):
            values = [(rows[evaluation_id], False) for evaluation_id in event.evaluation_ids]
            values += [(row, True) for row, _ in values if has_metric[row]]
            for value, total in zip(values, event.totals.astype(np.int64).tolist(), strict=True):
                failures += _check_total(cluster, state, plans[event.round_id], *value, total)
    is_released = history.cohort.any(axis=1)
    counts["fallback_total"] = int(history.is_fallback.sum())
    counts["grouped_total"] = int((is_released & ~history.is_fallback).sum())
    counts["confirmation"] = int((is_released & history.is_confirmation).sum())
    counts["reported_metric"] = int((is_released & has_metric).sum())
    return failures


def _check_total(
    cluster: VirtualCluster, state: CampaignState, plan: Plan, row: int, is_metric: bool, total: int
) -> Iterator[str]:
    history, roster = state.history, cluster.rosters[plan.round_id // IDS_PER_ROSTER_VERSION]
    evaluation_id = int(history.evaluation_id[row])
    terms = state.catalog.terms[history.study_index[row]]
    expected_total, variances = 0, []
    for index in np.flatnonzero(np.unpackbits(history.cohort[row], bitorder="little")).tolist():
        site = cluster.sites[index]
        parts = site.reported_contributions if is_metric else site.contributions
        part = parts[plan.round_id, evaluation_id]
        weight = _compute_weight(roster, terms, plan, evaluation_id, index)
        expected_total += compute_plaintext(terms, part.score, weight) + part.noise
        variances.append(part.sigma**2)
    if total != expected_total:
        yield f"total: evaluation {evaluation_id}: {total} != {expected_total}"
    rung = evaluation_id % MAX_RUNG_COUNT
    extra_noise = [*(noise[rung] for noise in terms.tracked_noise), *terms.reported_noise]
    required_sd = (extra_noise[0] if is_metric else terms.total_noise[rung]) * SCALE
    if sum(variances[max(roster.colluder_count, 1) :]) < required_sd**2:
        yield f"noise: evaluation {evaluation_id} has too little honest noise"


def _check_studies(state: CampaignState, counts: Counter[str]) -> list[str]:
    failures = []
    for study in state.studies:
        trials, name = study.trials, study.spec.name
        counts[f"study_{study.progress.state}"] += 1
        if study.progress.state == StudyState.FAILED:
            failures.append(f"study {name} has failed: {study.progress.end_detail}")
        counts["abandoned"] += int((trials.outcomes == Outcome.ABANDONED.value).sum())
        is_trial = ~trials.is_confirmation | bool(study.spec.compared_models)
        outcomes = trials.outcomes[is_trial]
        # A requested configuration, or one of a finite space, runs again after an abandonment.
        is_lost = np.isin(trials.outcomes, [Outcome.ABANDONED, Outcome.CANCELLED]).any(axis=1)
        is_lost &= (trials.enqueued_index >= 0) | (study.space.count_grid_points() < math.inf)
        codes = trials.codes[is_trial & ~is_lost]
        finished_count = np.isin(
            outcomes, [Outcome.PRUNED, Outcome.STOPPED, Outcome.COMPLETED]
        ).sum()
        failed_count = trials.has_failed[is_trial].sum()
        if study.progress.state == StudyState.COMPLETED:
            # The checker's `StopCheck` judges the other reasons.
            is_due = study.progress.end_reason == EndReason.TRIAL_COUNT
            missing_count = study.spec.trial_count - finished_count
            if missing_count < 0 or (is_due and missing_count > failed_count):
                failures.append(f"study: {name} completed with {finished_count} finished trials")
            has_result = study.progress.recommendations or study.spec.compared_models
            if np.isfinite(trials.means).any() and not has_result:
                failures.append(f"study: {name} completed without a recommendation")
        if len(np.unique(codes, axis=0)) != len(codes):
            failures.append(f"study: {name} repeated a proposal")
    return failures
