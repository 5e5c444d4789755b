"""The replicated state of one study."""

import copy
import dataclasses
import weakref
from collections.abc import Sequence

import msgspec
import numpy as np
from msgspec.structs import replace

from blindtune.coordinator.state.archive import Archive, ArchivedStudy
from blindtune.coordinator.state.jobs import JobTable
from blindtune.coordinator.state.release import Release
from blindtune.coordinator.state.tables import SiteReports, StudyTrials
from blindtune.privacy.planner import compute_evaluation_counts
from blindtune.protocol.bitmaps import count_bitmap_bytes, pack_rows
from blindtune.protocol.costs import limit_weight
from blindtune.protocol.messages import SiteProfile, StudyEnd
from blindtune.protocol.model_keys import map_compared_models
from blindtune.protocol.plan_values import compute_usual_weights
from blindtune.protocol.records import (
    EvaluationRequested,
    EvaluationsClosed,
    LogFormatError,
    StudyCreated,
    StudyExtended,
    select_complete,
    select_confirmations,
)
from blindtune.protocol.roster import Roster
from blindtune.protocol.roster_datasets import Dataset
from blindtune.protocol.trial_table import convert_trial_ids
from blindtune.schema.arrays import BoolArray, FloatArray, IntArray, UInt8Array
from blindtune.schema.life_cycle import TRANSITIONS, Acceptance, StudyPhase, Trigger
from blindtune.schema.space import SearchSpace
from blindtune.schema.study import (
    MAX_RUNG_COUNT,
    EndReason,
    Outcome,
    Recommendation,
    RepeatRequest,
    StudySpec,
    StudyState,
)
from blindtune.search.budget import count_required_confirmations
from blindtune.search.codes import encode_baseline, match_codes
from blindtune.search.results import Population, StudyResults

_ACTIVE_PHASES = (StudyPhase.SEARCHING, StudyPhase.FINAL_STAGE)
# The state of `StudyPhase.ENDED` is `StudyProgress.end_state`.
_STATES_BY_PHASE = {
    **dict.fromkeys((StudyPhase.QUEUED, *_ACTIVE_PHASES), StudyState.RUNNING),
    **dict.fromkeys((StudyPhase.PAUSING, StudyPhase.PAUSED), StudyState.PAUSED),
    **dict.fromkeys((StudyPhase.CANCELLING, StudyPhase.CANCELLED), StudyState.CANCELLED),
}


class StudyProgress(msgspec.Struct):
    """A study's scalar state.

    Attributes:
        end_reason: None in a study that ended under log format 1, which has only `end_detail`.
        open_count: Open evaluations, confirmations included.
        started_count: Trials other than confirmations that were neither abandoned nor cancelled.
        finished_count: Those of them that were pruned or completed.
        failure_streak: Evaluations at which the trainers failed since the last release.
        promotion_failure_streak: The same, counting only trials that resumed from a checkpoint.
        overdue_streak: Evaluations since the last release that sites trained until the deadline.
        overdue_period_count: How many of those followed each other without an overlap.
        dropout_times: Those of each `DropoutPeriodStarted` since the last release.
        charged_counts: The evaluations that are open or cost budget: per rung, then confirmations.
        recommendations: Each recommended trial with its first log time and its latest estimate.
        reported: By confirmation trial, each reported metric's mean and its noise.
        first_rows: By `EvaluationTable.number_offset`, the row of the first trial that has it.
        restarted_offsets: By row, the `EvaluationTable.min_number_offset` of a restarted trial.
        paused_time: The start of a pause, or of a wait for other studies, that has not ended.
        resumed_time: When the study last ran again after it was queued, paused or ended.
        outage_time: The start of an `OutageChanged` wait that has not ended.
        stopped_seconds: How long it was paused, queued, ended or in an outage before it last ran.
        is_share_provisional: It was extended after a restore, before all sites had reported.
        reserved_fraction: That of the latest `ShareRaised`, or of a command with `total_noise`.
        first_attempt_trial: The number of the first trial after the latest extension.
        population_index: `Population.log_index`.
        final_population: That with which the study ended, once a later roster is in force.
        unfinished_sites: As in `StudyResults`, like the other sites by cause.
        repeat_requests: The acknowledged ones, until a later one has at least the same `count`.
        previous_winner_number: `StudyEnd.winner_number` of the last end that the study has left.
        requested_rungs: The highest that an external sampler has requested, by enqueued index.
        request_count: The requests that have added, raised or retried one of those.
        first_request_trials: By the same index, the row from which trials count as attempts.
    """

    created_time: float
    ended_time: float | None = None
    phase: StudyPhase = StudyPhase.SEARCHING
    end_state: StudyState = StudyState.COMPLETED
    end_reason: EndReason | None = msgspec.field(default=None, name="end_reason_code")
    end_detail: str = msgspec.field(default="", name="end_reason")
    open_count: int = 0
    waiting_count: int = 0
    started_count: int = 0
    finished_count: int = 0
    release_count: int = 0
    failure_streak: int = 0
    promotion_failure_streak: int = 0
    overdue_streak: int = 0
    overdue_period_count: int = 0
    dropout_times: list[float] = []
    assigned_epochs: int = 0
    charged_counts: list[int] = msgspec.field(default_factory=lambda: [0] * (MAX_RUNG_COUNT + 1))
    extension: StudyExtended | None = None
    recommendations: list[tuple[float, Recommendation]] = []
    reported: dict[int, list[tuple[float, float]]] = {}
    first_rows: dict[int, int] = {}
    paused_time: float | None = None
    resumed_time: float | None = None
    outage_time: float | None = None
    stopped_seconds: float = 0.0
    is_share_provisional: bool = False
    acceptance: Acceptance | None = None
    first_attempt_trial: int = 0
    population_index: int = 0
    unfinished_sites: dict[int, list[int]] = {}
    winner_trial_id: int = 0
    winner_confirmation_rows: list[int] = []
    unconfirmed_seconds: float | None = None
    revision: int = 0
    command_revisions: dict[bytes, int] = {}
    final_population: Population | None = None
    created_roster_version: int = 0
    repeat_requests: tuple[RepeatRequest, ...] = ()
    failed_sites: dict[int, list[int]] = {}
    late_sites: dict[int, list[int]] = {}
    busy_sites: dict[int, list[int]] = {}
    previous_winner_number: int | None = None
    requested_rungs: list[int] = []
    request_count: int = 0
    is_search_finished: bool = False
    jobs: JobTable = msgspec.field(default_factory=JobTable)
    reserved_fraction: float | None = None
    first_request_trials: list[int] = []
    is_share_freed: bool = False
    restarted_offsets: dict[int, int] = {}

    @property
    def state(self) -> StudyState:
        return _STATES_BY_PHASE.get(self.phase, self.end_state)

    @property
    def is_queued(self) -> bool:
        return self.phase == StudyPhase.QUEUED

    @property
    def is_result_pending(self) -> bool:
        """Whether the study is paused or cancelled, and its result may lack releases."""
        return Trigger.UPDATE_RESULT in TRANSITIONS[self.phase]

    @property
    def is_final(self) -> bool:
        """Whether the study has ended, and its result has used all releases."""
        return self.phase in (StudyPhase.ENDED, StudyPhase.CANCELLED)

    def copy_site_reports(self) -> SiteReports:
        reports = self.unfinished_sites, self.failed_sites, self.late_sites, self.busy_sites
        return SiteReports._make(map(dict, reports))

    @property
    def stopped_time(self) -> float | None:
        """Since when the running time has not advanced."""
        return self.outage_time or self.paused_time or self.ended_time

    def get_running_seconds(self, now: float) -> float:
        """Return the time without pauses, queueing and outages, which `max_seconds` limits."""
        return (self.stopped_time or now) - self.created_time - self.stopped_seconds

    def set_outage(self, is_outage: bool, time: float) -> None:
        start_time = self.outage_time or time
        self.outage_time = start_time if is_outage else None
        self.stopped_seconds += 0.0 if is_outage else time - start_time

    def apply_trigger(self, trigger: Trigger, time: float) -> None:
        """Follow `TRANSITIONS`. The running time advances only in `_ACTIVE_PHASES`."""
        if (phase := TRANSITIONS[self.phase].get(trigger)) is None:
            raise LogFormatError(f"phase {self.phase.value!r} has no trigger {trigger.value!r}")
        was_active, self.phase = self.phase in _ACTIVE_PHASES, phase
        if phase not in _ACTIVE_PHASES:
            self.unconfirmed_seconds = None
            self.set_outage(False, time)
            if self.state.is_terminal:
                self.ended_time = self.ended_time or time
            else:
                self.paused_time = self.paused_time or time
        elif not was_active:
            self.stopped_seconds += time - (self.paused_time or self.ended_time or time)
            self.paused_time, self.ended_time, self.resumed_time = None, None, time
            self.end_reason, self.end_detail = None, ""
            self.final_population = self.acceptance = None
            self.is_share_freed = False


class _ArchivedTrials:
    def __init__(self, archive: Archive, key: str) -> None:
        self._archive = archive
        self._key = key
        self._reference: weakref.ref[StudyTrials] | None = None

    def read_recommendations(self) -> list[tuple[float, Recommendation]]:
        return self._archive.read_recommendations(self._key).entries

    def read_trials(self, spec: StudySpec, bitmap_size: int) -> StudyTrials:
        if self._reference is None or (trials := self._reference()) is None:
            trials = StudyTrials(spec)
            trials.replace_rows(self._archive.read_table(self._key, "trials"))
            self._reference = weakref.ref(trials)
        trials.widen_column("cohorts", bitmap_size)
        return trials


class Study:
    """A study's definition, trials and progress.

    Attributes:
        spec: The definition's, with the limits of the latest extension.
        precision_budget: The sum of 1 / noise**2 over the values that the study may release.
        search_error: Why the leader's latest request to the search failed. It is not replicated.
        suspended_sites: Those that have suspended its trainer. Only the leader knows them.
        absent_sites: Likewise, those that do not respond, or decline the study.
        absence_wait: Likewise, when a confirmation last lacked only absent sites, and those sites.
        awaits_search: It has no step to offer. `awaits_leases` if only its prunes delay its end.
        awaits_refunds: The sites' budgets are reserved for open evaluations. Also not replicated.
        job_leases: By job index, the worker and the expiry time. Not replicated either.
        worker_expiry_time: Likewise, `lease_seconds` after a worker's latest request.
        has_worker: Whether that time was still ahead at the replica's last check.
        lost_digests: Likewise, the referenced models that this replica finds at no replica.
        upload_problem: Likewise, why this replica has recently failed to store any upload.
        archived: Set while the study's tables are in the archive. It differs between replicas.
    """

    def __init__(
        self, index: int, definition: StudyCreated, progress: StudyProgress, roster: Roster
    ) -> None:
        self.index = index
        self.definition = definition
        self.spec = spec = definition.spec
        self.progress = progress
        self.search_error: str | None = None
        self.awaits_refunds = self.awaits_search = self.awaits_leases = False
        self.suspended_sites: list[int] = []
        self.absent_sites: IntArray = np.zeros(0, np.int64)
        self.absence_wait: tuple[float, IntArray] = -np.inf, self.absent_sites
        self.job_leases: dict[int, tuple[str, float]] = {}
        self.worker_expiry_time, self.has_worker = -np.inf, True
        self.lost_digests: set[str] = set()
        self.upload_problem: str | None = None
        if not self.jobs.jobs:
            for key, model in map_compared_models(spec).items():
                self.jobs.add_job(key, model)
        self.space = SearchSpace(spec.search_space)
        self.terms = definition.create_terms(index)
        self.enqueued_codes = self.space.complete_params(spec.enqueued, spec.seed)
        self.enqueue_codes(definition.warm_start_codes)
        baselines = [] if spec.baseline is None else [spec.baseline]
        self._baseline_codes = self.space.encode_params(baselines).ravel()
        self.added_epochs: IntArray = np.diff(spec.rung_epochs, prepend=0)
        self.deadline_seconds = self.compute_deadline_seconds(self.added_epochs)
        self.rung_precisions: FloatArray = (
            definition.precision_factor * np.array(definition.total_noise) ** -2.0
        )
        if (reported_precision := definition.reported_precision) is None:
            reported_precision = sum(noise**-2 for noise in definition.reported_noise)
        self.confirmation_precision = float(self.rung_precisions[-1] + reported_precision)
        self.precision_budget = definition.precision_budget
        if definition.max_charged_trials is not None:
            counts = [definition.max_charged_trials, *compute_evaluation_counts(spec)[1:]]
            self.precision_budget = float(self.rung_precisions @ counts)
        self.initial_precision_budget = self.precision_budget
        self.archived: ArchivedStudy | None = None
        self._trials: StudyTrials | _ArchivedTrials = StudyTrials(spec)
        self.adopt_roster(roster)
        if progress.extension:
            self.extend_limits(progress.extension)
        elif progress.reserved_fraction is not None:
            self.raise_share(progress.reserved_fraction)

    @property
    def awaits_model_store(self) -> bool:
        """Whether a worker has jobs, while the replicas fail to store uploads."""
        return bool(self.upload_problem and self.has_worker and self.jobs.list_pending_indices())

    @property
    def trials(self) -> StudyTrials:
        """An archived study reads them from the archive, unless a caller still has a reference."""
        if isinstance(trials := self._trials, _ArchivedTrials):
            return trials.read_trials(self.spec, self._bitmap_size)
        return trials

    @property
    def jobs(self) -> JobTable:
        return self.progress.jobs

    @property
    def is_settled(self) -> bool:
        """Whether only an extension can change the study's tables."""
        progress = self.progress
        return progress.is_final and not progress.open_count + progress.waiting_count

    def read_recommendations(self) -> list[tuple[float, Recommendation]]:
        """Return them all. An archived study has only the last in `progress`."""
        if isinstance(trials := self._trials, _ArchivedTrials):
            return trials.read_recommendations()
        return self.progress.recommendations

    def archive_trials(self, archive: Archive, archived: ArchivedStudy) -> None:
        self.archived, self._trials = archived, _ArchivedTrials(archive, archived.key)
        self.progress.recommendations = self.progress.recommendations[-1:]

    def restore_trials(self) -> None:
        self.progress.recommendations = self.read_recommendations()
        self.archived, self._trials = None, self.trials

    def record_site_changes(self, roster: Roster, log_index: int) -> None:
        """Outdate the study's confirmations if `roster` has other active sites in its dataset."""
        if self.progress.is_final:
            self.progress.final_population = self.progress.final_population or self.population
        dataset = roster.get_dataset(self.terms.dataset)
        if _index_sites(roster, dataset).keys() != _index_sites(roster, self.dataset).keys():
            self.progress.population_index = log_index

    def reset_attempts(self) -> None:
        """Give a new request its own attempts. The faults of earlier ones may have passed."""
        self.progress.first_attempt_trial = len(self.trials)
        self.progress.failure_streak = self.progress.promotion_failure_streak = 0
        self.progress.overdue_streak = self.progress.overdue_period_count = 0
        self.progress.dropout_times.clear()

    def adopt_roster(self, roster: Roster) -> None:
        """Take the dataset's members and groups from `roster`."""
        self.dataset = dataset = roster.get_dataset(self.terms.dataset)
        self.usual_weights = compute_usual_weights(self.terms, dataset)
        weights = self.usual_weights * dataset.active_mask
        indices = _index_sites(roster, dataset)
        replaced_indices = tuple(
            (index, indices[site.name])
            for index, site in enumerate(roster.sites)
            if site.revoked and site.name in indices
        )
        self.population = Population(
            weights, dataset.group_indices, self.progress.population_index, replaced_indices
        )
        self._bitmap_size = count_bitmap_bytes(roster.site_count)
        if not self.archived:
            self.trials.widen_column("cohorts", self._bitmap_size)

    def limit_weights(self, profiles: Sequence[SiteProfile | None]) -> tuple[float, ...] | None:
        """Give `population` the weights that the `profiles` allow. Return them if any is lower."""
        weights = self.usual_weights.copy()
        for index, profile in enumerate(profiles):
            if profile and (declared := profile.datasets.get(self.terms.dataset)):
                weights[index] = limit_weight(self.terms, declared.budget, float(weights[index]))
        weights = self.dataset.compute_weights(weights.tolist())
        active_weights = weights * self.dataset.active_mask
        self.population = dataclasses.replace(self.population, weights=active_weights)
        return tuple(weights.tolist()) if (weights < self.usual_weights).any() else None

    def extend_limits(self, extension: StudyExtended) -> None:
        """Replace the limits of `spec`, and the budget."""
        self.progress.extension = extension
        if request := extension.repeat_request:
            larger = [item for item in self.progress.repeat_requests if item.count > request.count]
            self.progress.repeat_requests = (*larger, request)
        self.precision_budget = extension.precision_budget
        names = ("trial_count", "max_seconds", "max_epochs", "plateau_trials")
        limits = {name: getattr(extension, name) for name in names}
        # Rounding can put a logged `budget_fraction` above the bound of `StudySpec`.
        fraction = min(extension.budget_fraction, 1.0)
        self.spec = replace(self.spec, budget_fraction=fraction, **limits)

    def preview_resume(self) -> "Study":
        """Return a running copy, which shares the study's tables."""
        study = copy.copy(self)
        study.progress = replace(self.progress, phase=StudyPhase.SEARCHING)
        return study

    def preview_extension(self, extension: StudyExtended) -> "Study":
        """Return the same with the limits and the budget of `extension`."""
        study = self.preview_resume()
        study.progress.reserved_fraction = extension.reserved_fraction
        study.extend_limits(extension)
        return study

    def raise_share(self, budget_fraction: float) -> None:
        """Replace the study's share, or the reservation of `total_noise`."""
        self.progress.reserved_fraction = budget_fraction
        if not self.spec.total_noise:
            self.spec = replace(self.spec, budget_fraction=budget_fraction)
            if extension := self.progress.extension:
                self.progress.extension = replace(extension, budget_fraction=budget_fraction)

    @property
    def spent_precision(self) -> float:
        counts = self.progress.charged_counts
        rung_total = self.rung_precisions @ counts[: len(self.rung_precisions)]
        return float(rung_total + self.confirmation_precision * counts[-1])

    @property
    def reserved_fraction(self) -> float:
        """The part of the sites' budgets that the study may spend in all, or 0 once it ends."""
        if self.progress.state.is_terminal or not self.precision_budget:
            return 0.0
        if self.spec.total_noise:
            return self.progress.reserved_fraction or 0.0
        return (self.progress.extension or self.spec).budget_fraction

    @property
    def recommendation(self) -> Recommendation | None:
        history = self.progress.recommendations
        return history[-1][1] if history else None

    @property
    def is_enqueued_only(self) -> bool:
        return bool(self.progress.extension and self.progress.extension.is_enqueued_only)

    def enqueue_codes(self, codes: FloatArray) -> None:
        """Append the configurations of the concatenated `codes`."""
        rows = codes.reshape(-1, len(self.space.names))
        self.enqueued_codes = np.concatenate([self.enqueued_codes, rows])

    def add_request(self, event: EvaluationRequested) -> None:
        self.enqueue_codes(event.code)
        self.progress.requested_rungs[event.index : event.index + 1] = [event.rung]
        self.progress.request_count += 1
        if event.index < len(first_trials := self.progress.first_request_trials):
            outcomes = self.trials.outcomes
            is_live = np.isin(outcomes, (Outcome.OPEN, Outcome.WAITING)).any(axis=1)
            rows = np.flatnonzero(is_live & (self.trials.enqueued_index == event.index))
            first_trials[event.index] = int(rows.min(initial=len(outcomes)))
        else:
            first_trials.append(0)

    @property
    def repeat_request(self) -> RepeatRequest | None:
        return self.progress.extension.repeat_request if self.progress.extension else None

    @property
    def repeat_count(self) -> int:
        """The highest that `study confirm` has requested. It applies after an extension too."""
        return max((request.count for request in self.progress.repeat_requests), default=0)

    def compute_min_epochs(self, trial_count: int) -> int:
        """Return the `max_epochs` for further first rungs, and the confirmations that they need."""
        spec, trials = self.spec, self.trials
        codes = trials.codes[trials.is_confirmation & ~np.isnan(trials.means[:, -1])]
        count = count_required_confirmations(
            spec, bool(match_codes(encode_baseline(spec), codes).any())
        )
        epochs = trial_count * spec.rung_epochs[0] + count * spec.rung_epochs[-1]
        return self.progress.assigned_epochs + epochs

    def get_results(self) -> StudyResults:
        """Return views that change with the state."""
        return self.trials.get_results(self.population, self.progress.copy_site_reports())

    def get_reported_results(self) -> StudyResults:
        """Return the same for the sites that the result describes, whatever roster followed it."""
        population = self.progress.final_population or self.population
        return self.trials.get_results(population, self.progress.copy_site_reports())

    def copy_results(self) -> StudyResults:
        """Return results that do not change with the state."""
        return copy.deepcopy(self.get_results())

    def get_evaluation_ids(self, numbers: IntArray, rungs: IntArray) -> IntArray:
        """Return the ids of these trials' evaluations at `rungs`."""
        return self.trials.trial_id[numbers] * MAX_RUNG_COUNT + rungs

    def get_public_numbers(self, rows: IntArray) -> IntArray:
        """Return the numbers that users see. They equal `rows` until a log restore."""
        offsets = np.zeros(len(rows), np.int64)
        for offset, first_row in self.progress.first_rows.items():
            offsets[rows >= first_row] = offset
        return rows + offsets

    def create_end(self) -> StudyEnd:
        """Return the message that names the recommendation, which an end makes final."""
        if winner := self.recommendation:
            codes = self.archived.winner_codes if self.archived else self.trials.codes[winner.trial]
            rows = np.array([winner.trial, *self.progress.winner_confirmation_rows])
            offsets = [self.progress.restarted_offsets.get(row, 0) for row in rows.tolist()]
            numbers = np.maximum(self.get_public_numbers(rows), rows + offsets)
            return StudyEnd(
                self.index,
                int(numbers[0]),
                codes,
                self.progress.winner_trial_id,
                is_winner_confirmed=winner.confirmation_count > 0,
                confirmation_numbers=numbers[1:],
                result_status=winner.status,
                result_reasons=winner.reasons or (),
                is_result_accepted=self.progress.acceptance is not None,
                baseline_codes=self._baseline_codes,
            )
        return StudyEnd(self.index)

    def count_epochs(self, rungs: IntArray, is_confirmation: BoolArray) -> IntArray:
        """Return the epochs that each evaluation adds to its trial."""
        return np.where(is_confirmation, self.spec.rung_epochs[-1], self.added_epochs[rungs])

    def compute_deadline_seconds(self, added_epochs: IntArray) -> FloatArray:
        """Return the time from the opening of each evaluation to its deadline."""
        spec = self.spec
        training_seconds = spec.seconds_per_epoch * added_epochs.astype(np.float64)
        base_seconds = spec.deadline_base_seconds + self.definition.scoring_seconds
        return base_seconds + spec.deadline_cost_factor * training_seconds

    def find_unstarted_enqueued_indices(self) -> IntArray:
        """Return the positions in `enqueued_codes` of the configurations that have not started."""
        if not len(self.enqueued_codes):
            return np.zeros(0, np.int64)
        return np.setdiff1d(np.arange(len(self.enqueued_codes)), self.trials.enqueued_index)

    def open_evaluations(self, numbers: IntArray, rungs: IntArray, kinds: UInt8Array) -> None:
        """Open and charge a rung of trials that are new or promoted."""
        is_confirmation = select_confirmations(kinds)
        self.trials.is_confirmation[numbers] = is_confirmation
        self.trials.outcomes[numbers, rungs] = Outcome.OPEN.value
        self.trials.is_complete[numbers, rungs] = select_complete(kinds)
        self.progress.open_count += len(numbers)
        self.progress.started_count += int(((rungs == 0) & ~is_confirmation).sum())
        self.progress.assigned_epochs += int(self.count_epochs(rungs, is_confirmation).sum())
        self.add_charges(numbers, rungs, 1)

    def add_charges(self, numbers: IntArray, rungs: IntArray, sign: int) -> None:
        indices = np.where(self.trials.is_confirmation[numbers], MAX_RUNG_COUNT, rungs)
        counts = sign * np.bincount(indices, minlength=MAX_RUNG_COUNT + 1)
        self.progress.charged_counts = (self.progress.charged_counts + counts).tolist()

    def store_release(
        self, numbers: IntArray, rungs: IntArray, release: Release, positions: IntArray
    ) -> None:
        """Store the values at `positions` of `release`. The evaluations then wait."""
        trials, progress = self.trials, self.progress
        trials.means[numbers, rungs] = release.means[positions]
        trials.noise_sds[numbers, rungs] = release.noise_sds[positions]
        if count := len(self.terms.tracked_metrics):
            trials.tracked_means[numbers, rungs] = release.tracked_means[positions, :count]
            trials.tracked_noise_sds[numbers, rungs] = release.tracked_noise_sds[positions, :count]
        trials.split_weights[numbers, rungs] = release.split_weights[positions]
        trials.cohorts[numbers, rungs] = pack_rows(release.cohorts[positions])
        trials.population_indices[numbers, rungs] = progress.population_index
        trials.outcomes[numbers, rungs] = Outcome.WAITING.value
        trials.next_trials[numbers[(rungs == 0) | trials.is_confirmation[numbers]]] = len(trials)
        for position, (means, noise_sds) in release.reported.items():
            for number in numbers[positions == position].tolist():
                progress.reported[number] = [*zip(means.tolist(), noise_sds.tolist(), strict=True)]
        progress.release_count += len(numbers)
        progress.open_count -= len(numbers)
        progress.waiting_count += len(numbers)
        progress.failure_streak = progress.overdue_streak = progress.overdue_period_count = 0
        progress.dropout_times.clear()
        if self._count_resumed(numbers, rungs):
            progress.promotion_failure_streak = 0

    def _count_resumed(self, numbers: IntArray, rungs: IntArray) -> int:
        return int(((rungs > 0) & ~self.trials.is_confirmation[numbers]).sum())

    def apply_decisions(self, numbers: IntArray, rungs: IntArray, outcomes: UInt8Array) -> None:
        """Record the outcomes of released evaluations. With `WAITING`, nothing changes."""
        self.trials.outcomes[numbers, rungs] = outcomes
        is_decided = outcomes != Outcome.WAITING.value
        is_finished = is_decided & (outcomes != Outcome.PROMOTED.value)
        is_finished &= ~self.trials.is_confirmation[numbers]
        self.progress.waiting_count -= int(is_decided.sum())
        self.progress.finished_count += int(is_finished.sum())

    def end_trials(
        self, numbers: IntArray, rungs: IntArray, event: EvaluationsClosed, is_refunded: BoolArray
    ) -> None:
        """Record evaluations that closed without a release."""
        self.trials.outcomes[numbers, rungs] = event.outcome.value
        self.progress.open_count -= len(numbers)
        self.progress.started_count -= int((~self.trials.is_confirmation[numbers]).sum())
        self.add_charges(numbers[is_refunded], rungs[is_refunded], -1)
        is_confirmation = self.trials.is_confirmation[numbers]
        is_untrained = is_refunded & bool(event.is_untrained)
        if event.is_untrained is None and not self.progress.state.is_terminal:
            is_untrained = is_refunded & is_confirmation & (event.outcome == Outcome.CANCELLED)
        epochs = self.count_epochs(rungs, is_confirmation)
        self.progress.assigned_epochs -= int(epochs[is_untrained].sum())

    def record_failures(self, numbers: IntArray, rungs: IntArray) -> None:
        """Record that the sites' trainers failed at these evaluations."""
        self.trials.has_failed[numbers, rungs] = True
        self.progress.failure_streak += len(numbers)
        self.progress.promotion_failure_streak += self._count_resumed(numbers, rungs)

    def set_recommendation(self, time: float, recommendation: Recommendation | None) -> None:
        """Append a new recommended trial, update the current one's estimate, or withdraw all."""
        if recommendation is None:
            self.progress.recommendations.clear()
            return
        trial_id = int(self.trials.trial_id[recommendation.trial])
        self.progress.winner_trial_id = convert_trial_ids(trial_id, 1)
        trials = self.trials
        released_rows = np.flatnonzero(trials.is_confirmation & ~np.isnan(trials.means[:, -1]))
        key = trials.codes[recommendation.trial].tobytes()
        self.progress.winner_confirmation_rows = [
            row for row in released_rows.tolist() if trials.codes[row].tobytes() == key
        ]
        history = self.progress.recommendations
        if history and history[-1][1].trial == recommendation.trial:
            history[-1] = history[-1][0], recommendation
        else:
            history.append((time, recommendation))


def _index_sites(roster: Roster, dataset: Dataset) -> dict[str, int]:
    """Return the positions of the active sites by name, which outlasts a site's key."""
    return {roster.sites[item].name: item for item in np.flatnonzero(dataset.active_mask).tolist()}
