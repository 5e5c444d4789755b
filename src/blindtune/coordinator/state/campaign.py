"""The coordinator's replicated state: a fold over the log. It runs no search."""

import bisect
import math
from operator import attrgetter

import msgspec
import numpy as np

from blindtune.coordinator.state.archive import Archive, ArchivedStudy
from blindtune.coordinator.state.clock_migration import apply_clock_correction
from blindtune.coordinator.state.evaluations import EvaluationFold
from blindtune.coordinator.state.exposure import ExposureMirror
from blindtune.coordinator.state.failures import FailureTable
from blindtune.coordinator.state.notifications import NotificationQueue, create_notification
from blindtune.coordinator.state.release import Release, decode_release
from blindtune.coordinator.state.rho import RhoMirror
from blindtune.coordinator.state.rollback import SuspectedRoster, count_required_sites
from blindtune.coordinator.state.shared_models import (
    apply_job_event,
    compute_download_seconds,
    prepare_trigger,
)
from blindtune.coordinator.state.site_costs import (
    SiteCosts,
    compute_rho_per_precision,
    derive_outlier_indices,
    get_record_counts,
    has_higher_costs,
)
from blindtune.coordinator.state.study import Study, StudyProgress
from blindtune.coordinator.state.tables import EvaluationTable, History
from blindtune.coordinator.state.wall_clock import WallClock
from blindtune.crypto.hash_chain import GENESIS_HASH, compute_entry_hash
from blindtune.protocol import records
from blindtune.protocol.bitmaps import count_bitmap_bytes, decode_bitmap, pack_rows, unpack_rows
from blindtune.protocol.costs import SURCHARGE_INDEX
from blindtune.protocol.messages import (
    HASH_PREFIX_SIZE,
    LogPosition,
    Plan,
    Session,
    SiteProfile,
    StudyEnd,
)
from blindtune.protocol.plan import PlanCohorts, StudyCatalog
from blindtune.protocol.profile_limits import trim_logged_profile
from blindtune.protocol.quotas import QuotaTable
from blindtune.protocol.rho_accounts import FORMER_FAILURE_ACCOUNT
from blindtune.protocol.roster import Roster
from blindtune.protocol.site_faults import SiteFault
from blindtune.protocol.trial_table import (
    IDS_PER_ROSTER_VERSION,
    compute_number_offset,
    get_rungs,
    group_indices_by_value,
)
from blindtune.schema.arrays import BoolArray, FloatArray, IntArray, UInt8Array, UInt64Array
from blindtune.schema.life_cycle import Acceptance, Trigger, get_state_trigger
from blindtune.schema.study import Outcome, StudyState

_get_last_plan_index = attrgetter("last_plan_index")
_MAX_REFUSED_REQUEST_COUNT = 10_000
_REPRICING_EVENTS = (
    records.RosterAdopted,
    records.LogRestored,
    records.SitesJoined,
    records.ChargesReported,
)


class LoggedRound(msgspec.Struct):
    """A round that has not ended.

    Attributes:
        restarted_indices: The sites whose session is not in the round's session table.
    """

    plan: Plan | None = None
    commit: records.RoundCommitted | None = None
    restarted_indices: tuple[int, ...] = ()
    share_threshold: int = 0


class CampaignState:
    """Everything that a replica knows from the log.

    Attributes:
        evaluations: The open evaluations.
        waiting: The released evaluations whose trials are neither promoted nor pruned yet.
        unfinished_indices: Those of the studies, by their owner and whether their noise is planned.
        unpriced_indices: The unfinished studies with `total_noise` that have no reservation yet.
        charged_fractions: A cache of `studies.holdings` for the settled studies, by index.
        study_change_index: The log index at which a study was last created or changed its state.
        study_ends: The log index and the study index of each end of a study.
        roster_indices: The log index at which each roster version came into force.
        restored_version: The first roster version after the latest restore, or 1.
        exempt_study_indices: Those of the latest `LogRestored`.
        awaits_new_roster: The log has been restored, and has no later roster yet.
        suspected_rosters: Empty unless the sites have yet to confirm the log.
        last_suspected_version: No later roster version that the log has can have lost entries.
        unreported_site_names: The sites of `restored_version` without a `ChargesReported` since.
        history: The closed evaluations of the studies that are not archived.
        former_charges: The planned evaluations that a roster change renumbered, by their old ids.
        entry_hashes: Those from the log index `first_hash_index` on.
        is_time_confirmed: `is_confirmed` of the latest `ClockRead`.
        restore_time: That of the first record after the latest `LogRestored`.
        adoption_time: That of the latest `RosterAdopted`, plus the seconds skipped since.
        site_restart_times: By index, when a site that had joined before last had a new session.
        site_faults: By site index, why the site's current session is excluded.
        first_format_version: That of the log's first record, or 0.
        refused_requests: The digests of the latest `RequestRefused` records.
        failures: By study index.
        archive: The caller sets it before it archives anything.
    """

    archive: Archive

    def __init__(self) -> None:
        self.entry_hashes = bytearray(GENESIS_HASH)
        self.first_hash_index = 0
        self.time = 0.0
        self.is_time_confirmed = False
        self.wall_clock = WallClock()
        self.restore_time, self.adoption_time = math.inf, -math.inf
        self.site_restart_times: dict[int, float] = {}
        self.adopted_roster: Roster | None = None
        self.roster_indices: list[tuple[int, int]] = []
        self.restored_version = 1
        self.exempt_study_indices: list[int] = []
        self.awaits_new_roster = False
        self.suspected_rosters: list[SuspectedRoster] = []
        self.last_suspected_version = 0
        self.unreported_site_names: list[str] = []
        self.sessions: list[Session | None] = []
        self.profiles: list[SiteProfile | None] = []
        self.site_faults: dict[int, SiteFault] = {}
        self.rho = RhoMirror()
        self.exposure = ExposureMirror()
        self._site_costs = SiteCosts()
        self.site_release_counts: IntArray = np.zeros(0, np.int64)
        self.release_count = 0
        self.fallback_release_count = 0
        self.capacities: records.Capacities | None = None
        self.studies: list[Study] = []
        self.studies_by_name: dict[str, Study] = {}
        self.running_studies: dict[int, Study] = {}
        self.unfinished_indices: dict[tuple[str | None, bool], set[int]] = {}
        self.unpriced_indices: set[int] = set()
        self.charged_fractions: dict[int, float] = {}
        self._archived_studies: list[ArchivedStudy] = []
        self.catalog = StudyCatalog()
        self.rounds: dict[int, LoggedRound] = {}
        self.highest_round_id = 0
        self.evaluations = EvaluationTable()
        self.waiting = EvaluationTable()
        self.history = History()
        self.former_charges = History()
        self.study_change_index = 0
        self.study_ends: list[tuple[int, int]] = []
        self.first_format_version = 0
        self.quotas = QuotaTable()
        self.refused_requests: list[bytes] = []
        self.failures: dict[int, FailureTable] = {}
        self.notifications = NotificationQueue()

    @property
    def log_index(self) -> int:
        return self.first_hash_index + len(self.entry_hashes) // len(GENESIS_HASH) - 1

    @property
    def roster(self) -> Roster:
        if self.adopted_roster is None:
            raise records.LogFormatError("the log does not start with a roster")
        return self.adopted_roster

    @property
    def awaits_time_confirmation(self) -> bool:
        """Whether `time` may lack the seconds between two terms, in which deadlines can expire."""
        return bool(self.wall_clock.log_times) and not self.is_time_confirmed

    @property
    def number_offset(self) -> int:
        """The `EvaluationTable.number_offset` of new trials."""
        return compute_number_offset(max(self.restored_version, self.roster.first_trial_version))

    @property
    def spent_rho(self) -> dict[str, FloatArray]:
        """By dataset, each site's permanent charges."""
        return self.rho.spent

    def get_entry_hash(self, index: int) -> bytes:
        """Return the hash of a log entry, or no bytes past the end of the log."""
        if index < self.first_hash_index:
            return self.archive.read_entry_hash(index) if index else GENESIS_HASH
        start = (index - self.first_hash_index) * len(GENESIS_HASH)
        return bytes(self.entry_hashes[start : start + len(GENESIS_HASH)])

    def count_closed_evaluations(self) -> int:
        archived = (study.evaluation_count for study in self._archived_studies)
        return len(self.history) + sum(archived)

    def archive_entry_hashes(self, end_index: int) -> None:
        """Free the hashes below `end_index`, which `archive` must have."""
        count = max(end_index - self.first_hash_index, 0)
        self.entry_hashes = self.entry_hashes[count * len(GENESIS_HASH) :]
        self.first_hash_index += count

    def archive_studies(self, archived_by_index: dict[int, ArchivedStudy]) -> None:
        """Free the tables of settled studies, which `archive` must have."""
        for index, archived in archived_by_index.items():
            self.studies[index].archive_trials(self.archive, archived)
            bisect.insort(self._archived_studies, archived, key=_get_last_plan_index)
        if not (is_kept := ~np.isin(self.history.study_index, list(archived_by_index))).all():
            columns = self.history.get_columns().items()
            self.history.replace_rows({name: rows.compress(is_kept, 0) for name, rows in columns})

    def restore_study(self, index: int) -> Study:
        """Return a study that is about to change, with its tables in memory."""
        study = self.studies[index]
        if study.archived:
            history = self.history
            stored = self.read_history(study.archived)
            self._archived_studies.remove(study.archived)
            study.restore_trials()
            history.append_rows(len(stored), **stored.get_columns())
            order = history.closed_index.argsort(kind="stable")
            history.replace_rows(
                {name: rows[order] for name, rows in history.get_columns().items()}
            )
        return study

    def read_history(self, archived: ArchivedStudy) -> History:
        """Return an archived study's closed evaluations."""
        history = History()
        history.replace_rows(self.archive.read_table(archived.key, "history"))
        history.widen_bitmaps(count_bitmap_bytes(self.roster.site_count))
        return history

    def get_hash_prefixes(self, after_index: int) -> bytes:
        """Return `Update.hash_prefixes` for the entries above `after_index`."""
        indices = range(after_index + 1, self.log_index + 1)
        return b"".join(self.get_entry_hash(index)[:HASH_PREFIX_SIZE] for index in indices)

    def get_position(self) -> LogPosition:
        """Return the position of the last applied entry."""
        return LogPosition(self.log_index, self.get_entry_hash(self.log_index), self.roster.version)

    def list_study_ends(self, after_index: int) -> list[StudyEnd]:
        """Return the studies that ended above the log index `after_index`, and remain so."""
        start = bisect.bisect_right(self.study_ends, after_index, key=lambda end: end[0])
        studies = {index: self.studies[index] for _, index in self.study_ends[start:]}.values()
        return [study.create_end() for study in studies if study.progress.is_final]

    def list_archived_studies(self, after_index: int) -> list[ArchivedStudy]:
        """Return those with a plan above the log index `after_index`."""
        start = bisect.bisect_right(self._archived_studies, after_index, key=_get_last_plan_index)
        return self._archived_studies[start:]

    def get_site_costs(self, study: Study) -> FloatArray:
        """Return `SiteCosts.get_costs`. The study may be new, or have ended."""
        is_cached = study.index in self.running_studies or study.progress.open_count
        return (self._site_costs if is_cached else SiteCosts()).get_costs(study, self.profiles)

    def get_rho_per_precision(self, study: Study) -> FloatArray:
        return compute_rho_per_precision(study, self.get_site_costs(study))

    def select_committed(self) -> BoolArray:
        """Return whether each open evaluation is in a committed round."""
        round_ids = [round_id for round_id, logged in self.rounds.items() if logged.commit]
        return np.isin(self.evaluations.round_id, round_ids)

    def apply_payload(self, payload: bytes) -> None:
        """Fold the next log entry into the state."""
        record = records.decode_record(payload)
        index = self.log_index
        self.entry_hashes += compute_entry_hash(self.get_entry_hash(index), index + 1, payload)
        self.time, self.restore_time = record.time, min(self.restore_time, record.time)
        if record.format_version < 4 and isinstance(record.event, records.SitesJoined):
            profiles = record.event.profiles
            profiles[:] = [trim_logged_profile(profile, self.roster) for profile in profiles]
        self.first_format_version = self.first_format_version or record.format_version
        end_count = len(self.study_ends)
        if isinstance(record.event, _REPRICING_EVENTS):
            self.charged_fractions.clear()
        self._apply_event(record.event)
        self._queue_notification(record.event, end_count)
        if record.format_version < 5:  # Those replicas verified no disk.
            self.last_suspected_version = self.roster.version
        if (
            record.format_version < 3
            and (is_offer := np.isinf(self.evaluations.deadline_time)).any()
        ):
            self._apply_event(records.DeadlinesStarted(self.evaluations.evaluation_ids[is_offer]))

    def _queue_notification(self, event: records.LogEvent, previous_end_count: int) -> None:
        if isinstance(event, records.RollbackSuspected | records.ClockRead):  # A term starts so.
            entry_hash = self.get_entry_hash(self.log_index)
            self.notifications.identify_restore(self.log_index - 1, entry_hash, self.time)
        ended = [self.studies[index] for _, index in self.study_ends[previous_end_count:]]
        if item := create_notification(event, self.time, self.roster, self.studies, ended):
            index = self.log_index
            self.notifications.add_notification(index, self.get_entry_hash(index), item)

    def _apply_event(self, event: records.LogEvent) -> None:
        match event:
            case records.RosterAdopted():
                self._adopt_roster(event.roster)
                self.adoption_time = self.time
            case records.LogRestored():
                self.awaits_new_roster, self.restore_time = not event.has_new_roster, math.inf
                self.restored_version = self.last_suspected_version = self.roster.version
                self.unreported_site_names = sorted({site.name for site in self.roster.sites})
                self.exempt_study_indices = event.exempt_study_indices
                for study in self.studies:
                    study.progress.is_share_provisional = False
                if self.awaits_new_roster:
                    self.suspected_rosters = []
            # Under its next roster, a restored log repeats nothing.
            case records.RollbackSuspected() if not self.awaits_new_roster:
                self._suspect_roster(self.roster)
            case records.RollbackExcluded():
                self.suspected_rosters = []
            case records.SitesJoined():
                self._record_restarts(event)
                for position, site_index in enumerate(event.site_indices):
                    self.sessions[site_index] = event.sessions[position]
                    self._replace_profile(site_index, event.profiles[position])
                    self.exposure.record_profile(site_index, event.profiles[position])
                self._limit_weights(self.studies)
            case records.SiteExcluded():
                self.site_faults[event.site_index] = event.fault
            case records.FailuresCharged():
                self._charge_failures(event)
            case records.ChargesReported():
                self._add_reported_charges(event)
            case records.StudyCreated():
                progress = StudyProgress(self.time, created_roster_version=self.roster.version)
                progress.reserved_fraction = event.reserved_fraction
                self.add_study(study := Study(len(self.studies), event, progress, self.roster))
                if not event.creation_id and event.spec.total_noise is None:
                    indices = derive_outlier_indices(study, self.profiles)
                    study.definition = msgspec.structs.replace(event, outlier_indices=indices)
                self.study_change_index = self.log_index
            case records.StudyStateChanged():
                self._change_study_state(event)
                self._raise_revision(event.study_index, event.command_digest)
            case records.StudyExtended():
                study = self.restore_study(event.study_index)
                study.extend_limits(event)
                study.progress.is_share_provisional = bool(self.unreported_site_names)
                study.progress.reserved_fraction = event.reserved_fraction
                study.reset_attempts()
                study.progress.is_search_finished &= event.repeat_request is not None
                study.enqueue_codes(event.enqueued_codes)
                trigger = Trigger.CONFIRM if event.repeat_request else Trigger.EXTEND
                self._apply_trigger(study.index, trigger)
                self._raise_revision(event.study_index, event.command_digest)
            case records.ShareRaised():
                self.studies[event.study_index].raise_share(event.budget_fraction)
                self.unpriced_indices.discard(event.study_index)
            case records.ShareFreed():
                self.studies[event.study_index].progress.is_share_freed = True
            case records.ResultUpdated():
                self._apply_trigger(event.study_index, Trigger.UPDATE_RESULT)
            case records.FinalStageStarted():
                self._apply_trigger(event.study_index, Trigger.START_FINAL_STAGE)
            case records.ResultAccepted():
                progress = self.restore_study(event.study_index).progress
                progress.acceptance = Acceptance(event.user, self.time)
                self._apply_trigger(event.study_index, Trigger.ACCEPT)
                self._raise_revision(event.study_index, event.command_digest)
            case records.TrainingsOverdue():
                progress = self.studies[event.study_index].progress
                progress.overdue_streak += event.count
                progress.overdue_period_count += event.starts_period
            case records.DropoutPeriodStarted():
                self.studies[event.study_index].progress.dropout_times.append(self.time)
            case records.StudyQueued():
                trigger = Trigger.QUEUE if event.is_queued else Trigger.DEQUEUE
                self._apply_trigger(event.study_index, trigger)
            case records.ConfirmationsPlanned():
                self._create_fold().store_unfinished_sites(event)
            case records.SiteFailuresReported():
                self._create_fold().store_failed_sites(event)
            case records.ClockCorrected():
                apply_clock_correction(self, event)
            case records.ClockRead():
                self._record_clock(event)
            case records.OutageChanged():
                for index, study in self.running_studies.items():
                    study.progress.set_outage(index in event.study_indices, self.time)
            case records.QuotaSet() | records.EqualQuotaSet():
                self.quotas.apply_event(event)
            case records.FailuresRecorded():
                self.failures.setdefault(event.study_index, FailureTable()).add_failures(event)
            case records.StudiesDeclined():
                for index, causes in event.causes.items():
                    for cause in causes:
                        table = self.failures.setdefault(index, FailureTable())
                        table.add_site(cause, event.site_index)
            case records.StudyStalled():
                release_count = self.studies[event.study_index].progress.release_count
                self.notifications.record_stall(event, release_count, self.time)
            case records.NotificationsEnded():
                self.notifications.remove_notifications(event.log_indices)
            case records.CommandAccepted():
                self._raise_revision(event.study_index, event.command_digest)
            case records.RequestRefused():
                self.refused_requests.append(event.request_digest)
                del self.refused_requests[:-_MAX_REFUSED_REQUEST_COUNT]
            case records.TrialsDecided():
                self._create_fold().decide_trials(event)
            case records.EvaluationsAssigned():
                rows = self.evaluations.find_open_rows(event.evaluation_ids)
                self.evaluations.assigned[rows] = np.frombuffer(event.sites, np.uint8)
            case records.DeadlinesStarted():
                self.capacities = event.capacities
                rows = self.evaluations.find_open_rows(event.evaluation_ids)
                deadline_times = self.time + self.compute_deadline_seconds(rows)
                self.evaluations.deadline_time[rows] = np.minimum(
                    self.evaluations.deadline_time[rows], deadline_times
                )
            case records.OfferTimeoutsChanged():
                for ids, time in (event.started_ids, self.time), (event.stopped_ids, math.inf):
                    self.evaluations.unserved_time[self.evaluations.find_open_rows(ids)] = time
            case records.TrialsEnqueued():
                self.studies[event.study_index].enqueue_codes(event.codes)
                self._apply_trigger(event.study_index, Trigger.ENQUEUE)
            case records.EvaluationRequested():
                self.studies[event.study_index].add_request(event)
            case records.SearchFinished():
                self.studies[event.study_index].progress.is_search_finished = True
                self._raise_revision(event.study_index, event.command_digest)
            case (
                records.StepsQueued()
                | records.JobLeased()
                | records.ModelAttached()
                | records.JobFailed()
                | records.ModelsLost()
            ):
                apply_job_event(self.studies[event.study_index], event, self.number_offset)
            case records.TrialsStarted():
                self._create_fold().start_trials(event, self.number_offset)
            case records.RoundOpened():
                self.rounds[event.round_id] = LoggedRound(share_threshold=event.share_threshold)
                self.highest_round_id = event.round_id
            case records.RoundPlanned():
                self._plan_round(event.plan)
            case records.RoundCommitted():
                self._commit_round(event)
            case records.RoundReleased():
                self._release_round(event)
            case records.RoundsAborted():
                for round_id in event.round_ids:
                    del self.rounds[round_id]
                self.evaluations.round_id[np.isin(self.evaluations.round_id, event.round_ids)] = 0
            case records.EvaluationsClosed():
                self._create_fold().close_without_release(event)
            case records.RecommendationChanged():
                self.restore_study(event.study_index).set_recommendation(
                    self.time, event.recommendation
                )

    def _raise_revision(self, study_index: int, command_digest: bytes) -> None:
        if command_digest:
            progress = self.studies[study_index].progress
            progress.revision += 1
            progress.command_revisions[command_digest] = progress.revision

    def add_study(self, study: Study) -> None:
        """Register the study with the next index."""
        self.studies.append(study)
        self.studies_by_name[study.spec.name] = study
        self.catalog.add_study(study.terms)
        self._limit_weights([study])
        self._update_running_studies(study)

    def _limit_weights(self, studies: list[Study]) -> None:
        for study in filter(lambda study: study.terms.weight_cap, studies):
            if weights := study.limit_weights(self.profiles):
                self.catalog.lowered_weights[study.index] = weights
            else:
                self.catalog.lowered_weights.pop(study.index, None)

    def _update_running_studies(self, study: Study) -> None:
        if study.progress.state == StudyState.RUNNING:
            self.running_studies[study.index] = study
        else:
            self.running_studies.pop(study.index, None)
        key = study.definition.owner, study.spec.total_noise is None
        indices = self.unfinished_indices.setdefault(key, set())
        indices.discard(study.index)
        self.unpriced_indices.discard(study.index)
        if not study.progress.state.is_terminal:
            indices.add(study.index)
            if study.spec.total_noise and study.progress.reserved_fraction is None:
                self.unpriced_indices.add(study.index)

    def _suspect_roster(self, roster: Roster) -> None:
        self.last_suspected_version = roster.version
        if (suspected := SuspectedRoster.from_roster(roster)) not in self.suspected_rosters:
            self.suspected_rosters.append(suspected)

    def _adopt_roster(self, roster: Roster) -> None:
        # A first start can follow the loss of all disks, which K sites that never joined can hide.
        if len(self.roster_indices) == 1:
            has_joined = np.array([profile is not None for profile in self.profiles])
            if count_required_sites([SuspectedRoster.from_roster(self.roster)], has_joined):
                self.last_suspected_version = self.roster.version
        if self.suspected_rosters and roster.version > self.roster.version + 1:
            skipped = SuspectedRoster.from_skipped_versions(self.roster, roster)
            self.suspected_rosters.append(skipped)
        added_count = roster.site_count - len(self.profiles)
        self.adopted_roster = roster
        if self.awaits_new_roster:
            self.awaits_new_roster, self.restored_version = False, roster.version
            self.unreported_site_names = sorted({site.name for site in roster.sites})
        if self.suspected_rosters:
            self._suspect_roster(roster)
        self.roster_indices.append((roster.version, self.log_index))
        self.sessions, self.site_faults = [None] * roster.site_count, {}
        self.profiles += [None] * added_count
        self.rho.adopt_roster(roster)
        self.exposure.adopt_roster(roster)
        self._site_costs = SiteCosts()
        self.site_release_counts = np.pad(self.site_release_counts, (0, added_count))
        self.highest_round_id = roster.version * IDS_PER_ROSTER_VERSION
        self._create_fold().restart_trials(compute_number_offset(roster.first_trial_version))
        self.size_bitmaps()
        for study in self.studies:
            study.record_site_changes(roster, self.log_index)
            study.adopt_roster(roster)
        self._limit_weights(self.studies)
        self._create_fold().renumber_trials(roster.version, self.former_charges)

    def size_bitmaps(self) -> None:
        """Fit the tables to the roster."""
        bitmap_size = count_bitmap_bytes(self.roster.site_count)
        for table in (self.evaluations, self.waiting, self.history, self.former_charges):
            table.widen_bitmaps(bitmap_size)
        first_offset = compute_number_offset(self.roster.first_trial_version)
        self.evaluations.min_number_offset = self.waiting.min_number_offset = first_offset

    def _change_study_state(self, event: records.StudyStateChanged) -> None:
        progress = self.studies[event.study_index].progress
        if event.state.is_terminal:
            progress.end_state, progress.end_reason = event.state, event.end_reason
        progress.end_detail = event.detail
        self._apply_trigger(event.study_index, get_state_trigger(event.state))
        if event.state == StudyState.CANCELLED and not event.is_result_pending:
            self._apply_trigger(event.study_index, Trigger.UPDATE_RESULT)

    def _apply_trigger(self, study_index: int, trigger: Trigger) -> None:
        study = self.restore_study(study_index)
        self.charged_fractions.pop(study_index, None)
        progress, previous_state = study.progress, study.progress.state
        if progress.is_final and trigger != Trigger.ACCEPT:
            progress.previous_winner_number = study.create_end().winner_number
        prepare_trigger(study, trigger, self.time)
        progress.apply_trigger(trigger, self.time)
        self._update_running_studies(study)
        if progress.state != previous_state:
            self.study_change_index = self.log_index
        if progress.state.is_terminal:
            self._site_costs.remove_study(study_index)
        if progress.is_final:
            self.study_ends.append((self.log_index, study_index))

    def _charge_failures(self, event: records.FailuresCharged) -> None:
        for site_index, amounts in event.failure_rho.items():
            for name, amount in amounts.items():
                self.rho.merge_account(site_index, name, FORMER_FAILURE_ACCOUNT, amount)

    def _add_reported_charges(self, event: records.ChargesReported) -> None:
        if (site_name := self.roster.sites[event.site_index].name) in self.unreported_site_names:
            self.unreported_site_names.remove(site_name)
        for name, amounts in event.rho_accounts.items():
            for account, amount in amounts.items():
                self.rho.merge_account(event.site_index, name, account, amount)
        rows = self.evaluations.find_open_rows(event.charged_ids)
        self._mark_charged(rows, self._encode_site(event.site_index))
        for study_index, amount in event.study_rho.items():
            if study_index >= 0:
                self.rho.merge_study_rho(event.site_index, study_index, amount)
            else:
                owner = event.lost_owners[~study_index]
                self.rho.merge_lost_rho(event.site_index, *owner, amount)
        self.rho.merge_paid_rho(event.site_index, event.paid_rho, self.evaluations)

    def _replace_profile(self, site_index: int, profile: SiteProfile) -> None:
        """A charge at other record counts may not cover a plan, which then costs the difference."""
        evaluations, old_counts = self.evaluations, get_record_counts(self.profiles[site_index])
        if old_counts != (counts := get_record_counts(profile)):
            for name, rows in self.catalog.group_by_dataset(evaluations.study_indices):
                if old_counts.get(name) == counts.get(name):
                    continue
                rows = rows[evaluations.select_charged(rows, site_index)]
                evaluations.charged[rows] &= ~self._encode_site(site_index)
                if name in old_counts:
                    costs = self._compute_site_costs(rows, site_index).tolist()
                    amounts = zip(evaluations.evaluation_ids[rows].tolist(), costs, strict=True)
                    self.rho.merge_paid_rho(site_index, dict(amounts), evaluations)
        if has_higher_costs(self.profiles[site_index], profile):
            self.rho.record_higher_costs(site_index, len(self.studies))
        self.profiles[site_index] = profile

    def _compute_site_costs(self, rows: IntArray, site_index: int) -> FloatArray:
        """Return what each of the open `rows` costs under the site's current profile."""
        evaluations, costs = self.evaluations, np.zeros(len(rows))
        rungs = get_rungs(evaluations.evaluation_ids[rows])
        for study_index, positions in group_indices_by_value(evaluations.study_indices[rows]):
            table = self._site_costs.get_costs(self.studies[study_index], self.profiles)[site_index]
            surcharges = evaluations.is_confirmation[rows[positions]] * table[SURCHARGE_INDEX]
            costs[positions] = table[rungs[positions]] + surcharges
        return costs

    def _encode_site(self, site_index: int) -> UInt8Array:
        return pack_rows(np.arange(self.roster.site_count) == site_index)

    def _record_restarts(self, event: records.SitesJoined) -> None:
        restarted = {
            site_index
            for site_index, session in zip(event.site_indices, event.sessions, strict=True)
            if session != self.sessions[site_index]
        }
        for site_index in restarted:
            if self.profiles[site_index]:
                self.site_restart_times[site_index] = self.time
            self.site_faults.pop(site_index, None)
        for logged in self.rounds.values():
            logged.restarted_indices = tuple(sorted(restarted.union(logged.restarted_indices)))

    def _get_record_counts(self) -> IntArray:
        return np.array(
            [
                profile.budget.validation_records if profile and profile.budget else 1
                for profile in self.profiles
            ]
        )

    def _plan_round(self, plan: Plan) -> None:
        evaluations = self.evaluations
        self.rounds[plan.round_id].plan = plan
        rows = evaluations.find_rows(plan.evaluation_ids)
        cohorts = pack_rows(PlanCohorts(plan, self.roster).expand_to_sites())
        self.rho.charge_plan(plan.dataset, self._mark_charged(rows, cohorts))
        evaluations.round_id[rows] = plan.round_id
        evaluations.plan_index[rows] = self.log_index
        evaluations.plan_count[rows] += 1
        self.exposure.charge_plan(plan, self.roster, self.catalog, evaluations, self.profiles)

    def _commit_round(self, event: records.RoundCommitted) -> None:
        """The evaluations outside the scope can be planned again."""
        logged = self.rounds[event.round_id]
        logged.commit = event
        if logged.plan and any(event.scope):
            ids = logged.plan.evaluation_ids[~logged.plan.select_scope(event.scope)]
            self.evaluations.round_id[self.evaluations.find_open_rows(ids)] = 0

    def _mark_charged(self, rows: IntArray, sites: UInt8Array) -> FloatArray:
        """Add the bitmaps `sites` to the open `rows`. Return the cost of each site's new bits."""
        evaluations, total_rho = self.evaluations, np.zeros(self.roster.site_count)
        is_new_charge = unpack_rows(sites & ~evaluations.charged[rows], self.roster.site_count)
        evaluations.charged[rows] |= sites
        self.rho.remove_closed_evaluations(evaluations)
        for study_index, positions in group_indices_by_value(evaluations.study_indices[rows]):
            rho = self._site_costs.compute_rho(
                self.studies[study_index],
                self.profiles,
                get_rungs(evaluations.evaluation_ids[rows[positions]]),
                evaluations.is_confirmation[rows[positions]],
                is_new_charge[positions],
            )
            for site_index, paid_rho in self.rho.paid_rho.items():
                site_rows = rows[positions[is_new_charge[positions, site_index]]]
                ids = evaluations.evaluation_ids[site_rows].tolist()
                if not paid_rho.keys().isdisjoint(ids):
                    costs = self._compute_site_costs(site_rows, site_index)
                    rho[site_index] = (costs - [paid_rho.get(key, 0) for key in ids]).clip(0).sum()
            self.rho.study_rho[study_index] = self.rho.study_rho.get(study_index, 0) + rho
            total_rho += rho
        return total_rho

    def compute_release(
        self, round_id: int, evaluation_ids: IntArray, totals: UInt64Array
    ) -> Release:
        """Convert the totals of a committed round to means in the studies' units."""
        plan, commit = self.rounds[round_id].plan, self.rounds[round_id].commit
        if plan is None or commit is None:
            raise records.LogFormatError(f"round {round_id} is released before its commit")
        return decode_release(
            evaluation_ids,
            totals,
            plan=plan,
            survivors=decode_bitmap(commit.survivors, self.roster.site_count),
            roster=self.roster,
            catalog=self.catalog,
            trials=self.evaluations,
            record_counts=self._get_record_counts(),
        )

    def compute_deadline_seconds(self, rows: IntArray) -> FloatArray:
        """Return the length of the deadline of each open evaluation in `rows`."""
        evaluations, seconds = self.evaluations, np.zeros(len(rows))
        rungs = get_rungs(evaluations.evaluation_ids[rows])
        is_confirmation = evaluations.is_confirmation[rows]
        for study_index, indices in group_indices_by_value(evaluations.study_indices[rows]):
            study = self.studies[study_index]
            epochs = study.count_epochs(rungs[indices], is_confirmation[indices])
            seconds[indices] = study.compute_deadline_seconds(epochs)
            if study.spec.shared_models:
                numbers = evaluations.trial_number[rows[indices]]
                seconds[indices] += compute_download_seconds(study, numbers, rungs[indices])
        return seconds

    def get_release_outcomes(self, evaluation_ids: IntArray) -> UInt8Array:
        """Return `RoundReleased.outcomes`: a last rung completes its trial, and others wait."""
        study_indices = self.evaluations.study_indices[self.evaluations.find_rows(evaluation_ids)]
        is_last = get_rungs(evaluation_ids) == self.catalog.rung_counts[study_indices] - 1
        return np.where(is_last, Outcome.COMPLETED, Outcome.WAITING).astype(np.uint8)

    def _record_clock(self, event: records.ClockRead) -> None:
        """No study has run in the skipped time, and a lease may not have: sites report it."""
        self.wall_clock.record_reading(event, self.time)
        self.is_time_confirmed = event.is_confirmed
        self.restore_time += event.skipped_seconds
        self.adoption_time += event.skipped_seconds
        self.waiting.opened_time[:] += event.skipped_seconds
        for site_index in self.site_restart_times:
            self.site_restart_times[site_index] += event.skipped_seconds
        for progress in (study.progress for study in self.running_studies.values()):
            if not progress.is_queued and progress.outage_time is None:
                progress.stopped_seconds += event.skipped_seconds + event.leaderless_seconds

    def _release_round(self, event: records.RoundReleased) -> None:
        release = self.compute_release(event.round_id, event.evaluation_ids, event.totals)
        self.release_count += len(release.rows)
        self.fallback_release_count += int(release.is_split.sum())
        self.site_release_counts += release.cohorts.sum(axis=0)
        self._create_fold().store_release(event, release)
        del self.rounds[event.round_id]

    def _create_fold(self) -> EvaluationFold:
        tables = self.evaluations, self.waiting, self.history
        return EvaluationFold(*tables, self.studies, self.catalog, self.time, self.log_index)
