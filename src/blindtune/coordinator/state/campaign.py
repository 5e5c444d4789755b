"""The coordinator's replicated state: a fold over the log. It does no I/O and runs no search."""

from collections.abc import Iterator

import msgspec
import numpy as np

from blindtune.coordinator.state.columns import GrowingTable
from blindtune.coordinator.state.release import Release, decode_release
from blindtune.coordinator.state.study import Study, StudyProgress
from blindtune.crypto.hash_chain import GENESIS_HASH, compute_entry_hash
from blindtune.protocol import records
from blindtune.protocol.bitmaps import count_bitmap_bytes, decode_bitmap, pack_rows, unpack_rows
from blindtune.protocol.messages import (
    HASH_PREFIX_SIZE,
    NO_IDS,
    LogPosition,
    Plan,
    Session,
    SiteProfile,
)
from blindtune.protocol.plan import PlanCohorts, StudyCatalog
from blindtune.protocol.roster import Roster
from blindtune.protocol.trial_table import (
    IDS_PER_ROSTER_VERSION,
    TrialTable,
    get_rungs,
    get_trial_ids,
    group_indices_by_value,
)
from blindtune.schema.arrays import FloatArray, IntArray, UInt8Array, UInt64Array
from blindtune.schema.study import MAX_RUNG_COUNT, Outcome

_OPEN_FLOAT_COLUMNS = ("opened_time", "deadline", "slowness")
_OPEN_INT_COLUMNS = ("round_id", "plan_index", "plan_count")
OPEN_COLUMNS = (*_OPEN_FLOAT_COLUMNS, *_OPEN_INT_COLUMNS, "charged")


class LoggedRound(msgspec.Struct):
    """A round that has not ended.

    Attributes:
        restarted_indices: The sites whose session is not in the round's session table.
    """

    plan: Plan | None = None
    commit: records.RoundCommitted | None = None
    restarted_indices: tuple[int, ...] = ()


class CampaignState:
    """Everything that a replica knows from the log.

    Attributes:
        trials: The open evaluations, with `OPEN_COLUMNS`. `round_id` is 0 outside a round,
            `charged` is the bitmap of the sites that any plan charged, and `plan_index` is the
            log index of the latest plan.
        history: One row per closed evaluation, in the order of closing. Rows never change.
        roster_indices: The log index at which each roster version came into force.
        spent_rho: Per site, the log's estimate of its charges. Its ledger is the authority.
    """

    def __init__(self) -> None:
        self.entry_hashes = bytearray(GENESIS_HASH)
        self.time = 0.0
        self.adopted_roster: Roster | None = None
        self.roster_indices: list[tuple[int, int]] = []
        self.sessions: list[Session | None] = []
        self.profiles: list[SiteProfile | None] = []
        self.spent_rho: FloatArray = np.zeros(0)
        self.site_release_counts: IntArray = np.zeros(0, np.int64)
        self.release_count = 0
        self.fallback_release_count = 0
        self.studies: list[Study] = []
        self.studies_by_name: dict[str, Study] = {}
        self.catalog = StudyCatalog()
        self.rounds: dict[int, LoggedRound] = {}
        self.highest_round_id = 0
        self.trials = TrialTable()
        for name in _OPEN_FLOAT_COLUMNS:
            self.trials.add_column(name, np.float64, 0.0)
        for name in _OPEN_INT_COLUMNS:
            self.trials.add_column(name, np.int64, 0)
        self.trials.add_column("charged", np.uint8, 0, (0,))
        self.history = GrowingTable(
            {
                **{
                    name: np.zeros(0, np.int64)
                    for name in ("evaluation_id", "plan_index", "closed_index")
                },
                "study_index": np.zeros(0, np.int32),
                **{name: np.zeros(0) for name in ("opened_time", "deadline", "closed_time")},
                **{name: np.zeros((0, 0), np.uint8) for name in ("cohort", "charged")},
                "is_fallback": np.zeros(0, np.bool_),
            }
        )

    @property
    def log_index(self) -> int:
        return len(self.entry_hashes) // len(GENESIS_HASH) - 1

    @property
    def roster(self) -> Roster:
        if self.adopted_roster is None:
            raise records.LogFormatError("the log does not start with a roster")
        return self.adopted_roster

    def get_entry_hash(self, index: int) -> bytes:
        """Return the hash of a log entry, or no bytes past the end of the log."""
        size = len(GENESIS_HASH)
        return bytes(self.entry_hashes[index * size : (index + 1) * size])

    def get_hash_prefixes(self, after_index: int) -> bytes:
        """Return `Update.hash_prefixes` for the entries above `after_index`."""
        indices = range(after_index + 1, self.log_index + 1)
        return b"".join(self.get_entry_hash(index)[:HASH_PREFIX_SIZE] for index in indices)

    def get_position(self) -> LogPosition:
        """Return the position of the last applied entry."""
        return LogPosition(self.log_index, self.get_entry_hash(self.log_index), self.roster.version)

    def iterate_studies(self, rows: IntArray) -> Iterator[tuple[Study, IntArray, IntArray]]:
        """Yield each study of `rows`, its positions in `rows`, and its trial numbers."""
        trial_ids = get_trial_ids(self.trials.evaluation_ids[rows])
        for study_index, positions in group_indices_by_value(self.trials.study_indices[rows]):
            study = self.studies[study_index]
            yield study, positions, study.find_trial_numbers(trial_ids[positions])

    def apply_payload(self, payload: bytes) -> None:
        """Fold the next log entry into the state."""
        record = records.decode_record(payload)
        index = self.log_index
        self.entry_hashes += compute_entry_hash(self.get_entry_hash(index), index + 1, payload)
        self.time = record.time
        self._apply_event(record.event)

    def _apply_event(self, event: records.LogEvent) -> None:
        match event:
            case records.RosterAdopted():
                self._adopt_roster(event.roster)
            case records.SitesJoined():
                self._record_restarts(event)
                for position, site_index in enumerate(event.site_indices):
                    self.sessions[site_index] = event.sessions[position]
                    self.profiles[site_index] = event.profiles[position]
            case records.StudyCreated():
                self.add_study(Study(len(self.studies), event, StudyProgress(self.time)))
            case records.StudyStateChanged():
                progress = self.studies[event.study_index].progress
                progress.state, progress.end_reason = event.state, event.reason
                progress.ended_time = self.time if event.state.is_terminal else None
            case records.TrialsEnqueued():
                study = self.studies[event.study_index]
                codes = event.codes.reshape(-1, len(study.space.names))
                study.enqueued_codes = np.concatenate([study.enqueued_codes, codes])
            case records.TrialsStarted():
                self._start_trials(event)
            case records.RoundOpened():
                self.rounds[event.round_id] = LoggedRound()
                self.highest_round_id = event.round_id
            case records.RoundPlanned():
                self._plan_round(event.plan, event.cohort_slowness)
            case records.RoundCommitted():
                self.rounds[event.round_id].commit = event
            case records.RoundReleased():
                self._release_round(event)
            case records.RoundsAborted():
                for round_id in event.round_ids:
                    del self.rounds[round_id]
                self.trials["round_id"][np.isin(self.trials["round_id"], event.round_ids)] = 0
            case records.EvaluationsClosed():
                self._close_without_release(event)
            case records.RecommendationChanged():
                self.studies[event.study_index].set_recommendation(self.time, event.recommendation)

    def add_study(self, study: Study) -> None:
        """Register the study with the next index."""
        self.studies.append(study)
        self.studies_by_name[study.spec.name] = study
        self.catalog.add_study(study.terms)

    def _adopt_roster(self, roster: Roster) -> None:
        added_count = roster.site_count - len(self.profiles)
        self.adopted_roster = roster
        self.roster_indices.append((roster.version, self.log_index))
        self.sessions = [None] * roster.site_count
        self.profiles += [None] * added_count
        self.spent_rho = np.pad(self.spent_rho, (0, added_count))
        self.site_release_counts = np.pad(self.site_release_counts, (0, added_count))
        self.trials.trial_limit = self.highest_round_id = roster.version * IDS_PER_ROSTER_VERSION
        bitmap_size = count_bitmap_bytes(roster.site_count)
        self.trials.add_column("charged", np.uint8, 0, (bitmap_size,))
        for name in ("cohort", "charged"):
            self.history.widen_column(name, bitmap_size)

    def _record_restarts(self, event: records.SitesJoined) -> None:
        restarted = {
            site_index
            for site_index, session in zip(event.site_indices, event.sessions, strict=True)
            if session != self.sessions[site_index]
        }
        for logged in self.rounds.values():
            logged.restarted_indices = tuple(sorted(restarted.union(logged.restarted_indices)))

    def _start_trials(self, event: records.TrialsStarted) -> None:
        trials = self.trials
        trial_ids = event.first_trial_id + np.arange(len(event.study_indices))
        rows = len(trials) + np.arange(len(trial_ids))
        trials.add_trials(
            trial_ids * MAX_RUNG_COUNT,
            event.study_indices,
            event.codes,
            self.catalog.setting_counts,
        )
        trials.trial_limit = event.first_trial_id + len(trial_ids)
        for study_index, positions in group_indices_by_value(event.study_indices):
            study = self.studies[study_index]
            codes = trials.codes[rows[positions], : len(study.space.names)]
            study.start_trials(trial_ids[positions], codes)
        self._set_deadlines(rows)

    def _set_deadlines(self, rows: IntArray) -> None:
        trials = self.trials
        rungs = get_rungs(trials.evaluation_ids[rows])
        trials["opened_time"][rows] = self.time
        for study_index, positions in group_indices_by_value(trials.study_indices[rows]):
            seconds = self.studies[study_index].deadline_seconds[rungs[positions]]
            trials["deadline"][rows[positions]] = self.time + seconds

    def _get_record_counts(self) -> IntArray:
        return np.array(
            [profile.budget.validation_records if profile else 1 for profile in self.profiles]
        )

    def _plan_round(self, plan: Plan, cohort_slowness: FloatArray) -> None:
        trials, catalog = self.trials, self.catalog
        self.rounds[plan.round_id].plan = plan
        rows = trials.find_rows(plan.evaluation_ids)
        cohorts = pack_rows(PlanCohorts(plan, self.roster).expand_to_sites())
        is_new_charge = unpack_rows(cohorts & ~trials["charged"][rows], self.roster.site_count)
        trials["charged"][rows] |= cohorts
        trials["round_id"][rows] = plan.round_id
        trials["plan_index"][rows] = self.log_index
        trials["plan_count"][rows] += 1
        trials["slowness"][rows] = cohort_slowness
        study_indices = trials.study_indices[rows]
        precisions = catalog.get_total_noise(study_indices, plan.evaluation_ids) ** -2.0
        for record_cap, positions in group_indices_by_value(catalog.record_caps[study_indices]):
            unit_costs = 0.5 / np.maximum(self._get_record_counts(), float(record_cap)) ** 2
            self.spent_rho += precisions[positions] @ is_new_charge[positions] * unit_costs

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
            trials=self.trials,
            record_counts=self._get_record_counts(),
        )

    def _release_round(self, event: records.RoundReleased) -> None:
        release = self.compute_release(event.round_id, event.evaluation_ids, event.totals)
        rungs = get_rungs(event.evaluation_ids)
        for study, positions, numbers in self.iterate_studies(release.rows):
            study.store_release(numbers, rungs[positions], release, positions)
            study.apply_decisions(numbers, rungs[positions], event.outcomes[positions])
        self.release_count += len(rungs)
        self.fallback_release_count += len(rungs) * release.is_fallback
        self.site_release_counts += release.cohorts.sum(axis=0)
        self._append_history(release.rows, pack_rows(release.cohorts), release.is_fallback)
        promoted_ids = event.evaluation_ids[event.outcomes == Outcome.PROMOTED.value] + 1
        self.trials.close_evaluations(event.evaluation_ids, promoted_ids)
        self._set_deadlines(self.trials.find_rows(promoted_ids))
        del self.rounds[event.round_id]

    def _close_without_release(self, event: records.EvaluationsClosed) -> None:
        rows = self.trials.find_rows(event.evaluation_ids)
        rungs = get_rungs(event.evaluation_ids)
        is_uncharged = (rungs == 0) & (self.trials["plan_count"][rows] == 0)
        for study, positions, numbers in self.iterate_studies(rows):
            uncharged_count = int(is_uncharged[positions].sum())
            study.end_trials(numbers, rungs[positions], event.outcome, uncharged_count)
        self._append_history(rows, 0, is_fallback=False)
        self.trials.close_evaluations(event.evaluation_ids, NO_IDS)

    def _append_history(self, rows: IntArray, cohorts: UInt8Array | int, is_fallback: bool) -> None:
        trials = self.trials
        self.history.append_rows(
            len(rows),
            evaluation_id=trials.evaluation_ids[rows],
            study_index=trials.study_indices[rows],
            closed_time=self.time,
            closed_index=self.log_index,
            cohort=cohorts,
            is_fallback=is_fallback,
            **{
                name: trials[name][rows]
                for name in ("opened_time", "deadline", "plan_index", "charged")
            },
        )
