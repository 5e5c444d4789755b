"""P3: merges every update that any site accepted into one table, and finds contradictions."""

from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np

from blindtune.protocol.messages import Lead, StudyTerms, Sync, Update
from blindtune.protocol.trial_table import (
    IDS_PER_ROSTER_VERSION,
    convert_evaluation_ids,
    find_sorted,
    get_stable_trial_ids,
)
from blindtune.schema.arrays import BoolArray, FloatArray, IntArray
from blindtune.schema.study import MAX_RUNG_COUNT, Outcome
from blindtune.simulation.checker.assignments import AssignmentTable
from blindtune.simulation.checker.costs import is_untrusted
from blindtune.simulation.checker.evidence import Evidence, concatenate_arrays, describe_evaluations
from blindtune.simulation.checker.intervals import Interval
from blindtune.simulation.checker.site_history import SiteHistory

NO_LOG_INDEX = np.iinfo(np.int64).max
RELEASED_OUTCOMES = [
    Outcome.PROMOTED.value,
    Outcome.PRUNED.value,
    Outcome.STOPPED.value,
    Outcome.COMPLETED.value,
    Outcome.WAITING.value,
]
UNKNOWN_OUTCOME = Outcome.NOT_STARTED.value


class ValueTerms(NamedTuple):
    """The shape is (score and tracked metrics, rows). NaN where a study has fewer metrics.

    Attributes:
        worst_scores: What a diverged training counts as, normalized to [0, 1].
    """

    lows: FloatArray
    spans: FloatArray
    worst_scores: FloatArray
    total_noise: FloatArray


def _compute_scoring_seconds(evidence: Evidence, terms: StudyTerms) -> float:
    """Return what a deadline adds for untrusted models. The slowest few sites do not count."""
    if terms.shared_models is None or (spec := evidence.specs.get(terms.name)) is None:
        return 0.0
    roster, seconds = evidence.rosters[min(evidence.rosters)], []
    for index in np.flatnonzero(roster.get_dataset(terms.dataset).active_mask).tolist():
        dataset = evidence.profiles[index].datasets[terms.dataset]
        limits = dataset.trainer_limits.get(terms.trainer)
        policy = limits.shared_models if limits and is_untrusted(terms, dataset) else None
        seconds.append(policy.untrusted_seconds if policy else 0.0)
    count = (len(seconds) + roster.minimum_cohort_size) // 2
    return sorted(seconds)[count - 1] * (len(spec.compared_models) or 1)


class DecisionTable:
    """One row per evaluation that some site saw open, in the order of `ids`.

    Attributes:
        log_indices: The log index of each update, by digest.
        outcomes: `UNKNOWN_OUTCOME` before the decision, or if only a `Sync` implied it.
        is_released: Whether a site saw the evaluation wait, or get an outcome that needs a total.
        is_renumbered: The row is the new id of an evaluation that an earlier roster released.
        is_reopened: The evaluation had no total, and opened again under a later roster.
        stable_ids: Equal for the rows of one trial and rung under different rosters.
        opened_times: When a site first saw the evaluation open, which is after it opened.
        closed_times: When a site first saw it released or ended, or infinity.
        closed_indices: The lowest log index at which a site saw that, or `NO_LOG_INDEX`.
        decided_times: Like `closed_times`, but waiting does not count. So for `decided_indices`.
        trial_end_times: `decided_times` if no later rung of the trial opened, or else infinity.
        epochs: Those that it adds to its trial.
        training_seconds: What the study's definition expects. NaN for a study without `spec`, as
            is `deadline_seconds`, the length of the deadline.
        precisions: The sum of 1 / noise**2 over the evaluation's score and further metrics.
        codes: The settings of the trial, padded with zeros.
        roster_times: When a site first saw each roster version.
        round_end_times: When a site first saw each round end.
    """

    def __init__(self, evidence: Evidence, histories: Sequence[SiteHistory]) -> None:
        self.violations: list[str] = []
        first_times: dict[bytes, float] = {}
        for history in histories:
            for digest, time, _ in history.updates:
                if time < first_times.get(digest, np.inf):
                    first_times[digest] = time
        updates: list[tuple[Update, float]] = []
        snapshots: dict[int, tuple[Update, float]] = {}
        self.log_indices: dict[bytes, int] = {}
        self._entry_hashes: dict[int, bytes] = {}
        self.studies: dict[int, StudyTerms] = {}
        self.round_end_times: dict[int, float] = {}
        self.roster_times: dict[int, float] = {}
        for digest in sorted({digest for history in histories for digest in history.lead_times}):
            if isinstance(lead := evidence.traces.load_message(digest), Lead):
                self._add_studies(lead.studies)
        for digest, time in sorted(first_times.items(), key=lambda pair: pair[1]):
            message = evidence.traces.load_message(digest)
            update = message.update if isinstance(message, Sync) else message
            if isinstance(update, Update):
                self.log_indices[digest] = update.position.index
                self._add_header(update, time)
                updates.append((update, time))
                if isinstance(message, Sync):
                    snapshots.setdefault(update.position.index, (update, time))
        self.ids: IntArray = np.unique(concatenate_arrays(pair[0].opened_ids for pair in updates))
        self.stable_ids = convert_evaluation_ids(self.ids, 1)
        self.rungs: IntArray = self.ids % MAX_RUNG_COUNT
        self.roster_versions: IntArray = self.ids // MAX_RUNG_COUNT // IDS_PER_ROSTER_VERSION
        self.outcomes = np.full(len(self.ids), UNKNOWN_OUTCOME, np.uint8)
        self.opened_times: FloatArray = np.full(len(self.ids), np.inf)
        self.closed_times: FloatArray = np.full(len(self.ids), np.inf)
        self.closed_indices: IntArray = np.full(len(self.ids), NO_LOG_INDEX)
        self.decided_times, self.decided_indices = (
            self.closed_times.copy(),
            self.closed_indices.copy(),
        )
        self.is_released: BoolArray = np.zeros(len(self.ids), np.bool_)
        self._add_evaluations(updates, list(snapshots.values()))
        self._add_trials([pair[0] for pair in updates])
        confirmation_ids = concatenate_arrays(pair[0].confirmation_ids for pair in updates)
        self.is_confirmation: BoolArray = np.isin(self.ids, confirmation_ids)
        self.max_tracked_count = max(
            (len(terms.tracked_metrics) for terms in self.studies.values()), default=0
        )
        self.total_noise = self.get_rung_values(lambda terms: terms.total_noise)
        self.precisions = self.get_rung_values(
            lambda terms: (np.array([terms.total_noise, *terms.tracked_noise]) ** -2.0).sum(axis=0)
        )
        self.precisions += self.is_confirmation * self.get_study_constants(
            lambda terms: sum(noise**-2.0 for noise in terms.reported_noise)
        )
        self._compute_durations(evidence)
        self.assignments = AssignmentTable(self.ids, updates, evidence.site_count)
        self._check_rung_order()
        self._check_renumbered_trials(evidence)
        for site_index, history in enumerate(histories):
            self._check_site_order(site_index, history)

    def find_rows(self, evaluation_ids: IntArray) -> IntArray:
        """Return the row of each evaluation, or -1."""
        return find_sorted(self.ids, evaluation_ids)

    def find_latest_rows(self, evaluation_ids: IntArray) -> IntArray:
        """Like `find_rows`, but an id that no site saw gets the row of its id before that."""
        rows = self.find_rows(evaluation_ids)
        for version in sorted(self.roster_times, reverse=True):
            rows[rows < 0] = self.find_rows(
                convert_evaluation_ids(evaluation_ids[rows < 0], version)
            )
        return rows

    def get_rung_values(self, get_values: Callable[[StudyTerms], Sequence[float]]) -> FloatArray:
        """Return, for each row, the value at its rung of `get_values` of its study."""
        table = np.full((max(self.studies, default=0) + 1, MAX_RUNG_COUNT), np.nan)
        for study_index, terms in self.studies.items():
            values = get_values(terms)
            table[study_index, : len(values)] = values
        return table[self.study_indices, self.rungs]

    def get_study_constants(self, get_value: Callable[[StudyTerms], float]) -> FloatArray:
        """Return, for each row, `get_value` of its study."""
        table = np.full(max(self.studies, default=0) + 1, np.nan)
        table[list(self.studies)] = list(map(get_value, self.studies.values()))
        return table.take(self.study_indices)

    def tabulate_values(self, evidence: Evidence) -> ValueTerms:
        """Return the terms of each row's score and tracked metrics."""
        shape = 4, 1 + self.max_tracked_count, max(self.studies, default=0) + 1, MAX_RUNG_COUNT
        table = np.full(shape, np.nan)
        for index, terms in self.studies.items():
            spec, noises = evidence.specs.get(terms.name), (terms.total_noise, *terms.tracked_noise)
            goals = [(*terms.score_range, terms.maximize)]
            goals += (
                [(*item.score_range, item.maximize) for item in spec.tracked_metrics]
                if spec
                else []
            )
            for value, ((low, high, maximize), noise) in enumerate(
                zip(goals, noises, strict=False)
            ):
                table[:3, value, index] = [[low], [high - low], [not maximize]]
                table[3, value, index, : len(noise)] = noise
        return ValueTerms(*table[:, :, self.study_indices, self.rungs])

    def select_datasets(self, names: Sequence[str]) -> BoolArray:
        """Return whether each row's study runs on one of the datasets `names`."""
        return self.get_study_constants(lambda terms: terms.dataset in names) > 0

    def _compute_durations(self, evidence: Evidence) -> None:
        specs = evidence.specs

        def get_field(name: str) -> FloatArray:
            return self.get_study_constants(
                lambda terms: getattr(specs.get(terms.name), name, np.nan)
            )

        epochs = self.get_rung_values(lambda terms: terms.rung_epochs)
        previous_epochs = self.get_rung_values(lambda terms: (0, *terms.rung_epochs[:-1]))
        self.epochs: FloatArray = epochs - previous_epochs * ~self.is_confirmation
        self.training_seconds: FloatArray = self.epochs * get_field("seconds_per_epoch")
        self.deadline_base_seconds = get_field("deadline_base_seconds")
        self.deadline_seconds: FloatArray = (
            self.deadline_base_seconds
            + self.get_study_constants(lambda terms: _compute_scoring_seconds(evidence, terms))
            + get_field("deadline_cost_factor") * self.training_seconds
        )

    def _report(self, description: str, is_violated: BoolArray) -> None:
        self.violations += describe_evaluations("P3", description, self.ids[is_violated])

    def _add_studies(self, studies: list[StudyTerms]) -> None:
        for terms in studies:
            if self.studies.setdefault(terms.index, terms) != terms:
                self.violations.append(f"P3: sites saw different terms for study {terms.index}")

    def _add_header(self, update: Update, time: float) -> None:
        position = update.position
        if (
            self._entry_hashes.setdefault(position.index, position.entry_hash)
            != position.entry_hash
        ):
            self.violations.append(f"P3: sites saw different entries at log index {position.index}")
        self._add_studies(update.studies)
        self.roster_times.setdefault(position.roster_version, time)
        for round_id in update.ended_round_ids:
            self.round_end_times.setdefault(round_id, time)

    def _add_evaluations(
        self, updates: list[tuple[Update, float]], snapshots: list[tuple[Update, float]]
    ) -> None:
        first_open_indices = np.full(len(self.ids), NO_LOG_INDEX)
        last_listed_indices, last_open_indices = np.zeros((2, len(self.ids)), np.int64)
        has_changed = np.zeros(len(self.ids), np.bool_)
        for update, time in updates:
            index, rows = update.position.index, self.find_rows(update.opened_ids)
            self.opened_times[rows] = np.minimum(self.opened_times[rows], time)
            first_open_indices[rows] = np.minimum(first_open_indices[rows], index)
            last_listed_indices[rows] = np.maximum(last_listed_indices[rows], index)
            rows = rows[~np.isin(update.opened_ids, update.waiting_ids)]
            last_open_indices[rows] = np.maximum(last_open_indices[rows], index)
            rows = self.find_rows(update.waiting_ids)
            self.is_released[rows[rows >= 0]] = True
            self._close_rows(rows[rows >= 0], update, time)
            rows = self.find_rows(update.closed_ids)
            rows, outcomes = rows[rows >= 0], update.outcomes[rows >= 0]
            earlier = self.outcomes[rows]
            has_changed[rows] |= (earlier != UNKNOWN_OUTCOME) & (
                (earlier != outcomes) | (self.decided_indices[rows] != index)
            )
            self.outcomes[rows] = np.where(earlier == UNKNOWN_OUTCOME, outcomes, earlier)
            self._decide_rows(rows, update, time)
        for update, time in snapshots:
            is_decided = first_open_indices <= update.position.index
            is_decided[self.find_rows(update.opened_ids)] = False
            self._decide_rows(np.flatnonzero(is_decided), update, time)
        needs_total = np.isin(self.outcomes, RELEASED_OUTCOMES)
        has_changed |= self.is_released & ~needs_total & (self.outcomes != UNKNOWN_OUTCOME)
        self.is_released |= needs_total
        self._report("sites saw two decisions for one evaluation", has_changed)
        self._report(
            "a closed evaluation opened again",
            (last_open_indices >= self.closed_indices)
            | (last_listed_indices >= self.decided_indices),
        )

    def _close_rows(self, rows: IntArray, update: Update, time: float) -> None:
        self.closed_indices[rows] = np.minimum(self.closed_indices[rows], update.position.index)
        self.closed_times[rows] = np.minimum(self.closed_times[rows], time)

    def _decide_rows(self, rows: IntArray, update: Update, time: float) -> None:
        self._close_rows(rows, update, time)
        self.decided_indices[rows] = np.minimum(self.decided_indices[rows], update.position.index)
        self.decided_times[rows] = np.minimum(self.decided_times[rows], time)

    def _add_trials(self, updates: list[Update]) -> None:
        trial_ids, trial_rows = np.unique(self.ids // MAX_RUNG_COUNT, return_inverse=True)
        widths = np.zeros(max(self.studies, default=0) + 1, np.int64)
        widths[list(self.studies)] = [len(terms.search_space) for terms in self.studies.values()]
        study_indices = np.full(len(trial_ids), -1)
        codes = np.zeros((len(trial_ids), widths.max()))
        has_changed = np.zeros(len(trial_ids), np.bool_)
        for update in updates:
            if count := len(update.study_indices):
                rows = trial_ids.searchsorted(update.opened_ids[-count:] // MAX_RUNG_COUNT)
                padded = np.zeros((count, codes.shape[1]))
                padded[np.arange(codes.shape[1]) < widths[update.study_indices, None]] = (
                    update.codes
                )
                differs = (codes[rows].view(np.int64) != padded.view(np.int64)).any(axis=1)
                differs |= study_indices[rows] != update.study_indices
                has_changed[rows] |= differs & (study_indices[rows] >= 0)
                study_indices[rows], codes[rows] = update.study_indices, padded
        self._report("sites saw different settings for one trial", has_changed[trial_rows])
        self._report("a trial ran without settings", study_indices[trial_rows] < 0)
        self.study_indices: IntArray = study_indices[trial_rows].clip(0)
        self.codes: FloatArray = codes[trial_rows]

    def _check_rung_order(self) -> None:
        has_successor = np.zeros(len(self.ids), np.bool_)
        has_successor[:-1] = np.diff(self.ids // MAX_RUNG_COUNT) == 0
        self.trial_end_times: FloatArray = np.where(has_successor, np.inf, self.decided_times)
        may_continue = np.isin(self.outcomes, [UNKNOWN_OUTCOME, Outcome.PROMOTED.value])
        self._report("a trial ran again after it had ended", has_successor & ~may_continue)
        self._report(
            "a later rung opened before the decision",
            has_successor & (self.decided_times > np.roll(self.opened_times, -1)),
        )
        self._report(
            "a promoted trial did not get its next rung",
            (self.outcomes == Outcome.PROMOTED.value) & (self.find_rows(self.ids + 1) < 0),
        )
        last_rungs = self.get_study_constants(lambda terms: len(terms.rung_epochs) - 1)
        self._report(
            "a confirmation is not a new trial at the last rung",
            self.is_confirmation & ((self.rungs != last_rungs) | np.roll(has_successor, 1)),
        )

    def _check_renumbered_trials(self, evidence: Evidence) -> None:
        """Under a new roster version, a trial continues where it was: waiting or open."""
        self.is_renumbered, self.is_reopened = np.zeros((2, len(self.ids)), np.bool_)
        if len(evidence.rosters) == 1:
            return
        order = np.argsort(stable_ids := get_stable_trial_ids(self.ids), kind="stable")
        is_same_trial = np.diff(stable_ids[order]) == 0
        positions = np.flatnonzero(is_same_trial & (np.diff(self.ids[order] // MAX_RUNG_COUNT) > 0))
        earlier_rows, rows = order[positions], order[positions + 1]
        is_waiting = self.is_released[rows] & (self.closed_times[rows] == self.opened_times[rows])
        is_same_rung = self.rungs[rows] == self.rungs[earlier_rows]
        # The log can have one promotion that no site saw under the earlier roster.
        is_promoted = ~is_waiting & (self.rungs[rows] == self.rungs[earlier_rows] + 1)
        is_valid = is_promoted | (is_same_rung & (is_waiting | ~self.is_released[earlier_rows]))
        is_valid &= self.outcomes[earlier_rows] == UNKNOWN_OUTCOME
        self.violations += describe_evaluations(
            "P3",
            "a trial did not continue where a roster change left it",
            self.ids[rows[~is_valid]],
        )
        self.is_reopened[earlier_rows] = is_same_rung & ~is_waiting
        earlier_rows, rows = earlier_rows[is_waiting], rows[is_waiting]
        self.is_renumbered[rows] = self.is_released[earlier_rows] = True
        # The decision belongs to the row that has the total.
        for earlier_row, row in zip(earlier_rows[::-1], rows[::-1], strict=True):
            self.outcomes[[earlier_row, row]] = self.outcomes[row], UNKNOWN_OUTCOME

    def _check_site_order(self, site_index: int, history: SiteHistory) -> None:
        log_indices = [start.log_index for start in history.starts]
        for digest, _, process in history.updates:
            if self.log_indices[digest] < log_indices[process]:
                self.violations.append(
                    f"P3: site {site_index} accepted log index {self.log_indices[digest]} "
                    f"after index {log_indices[process]}"
                )
                return
            log_indices[process] = self.log_indices[digest]

    def list_untraced_intervals(self, history: SiteHistory) -> list[Interval]:
        """Return the gaps before each start whose ledger was ahead of the site's trace.

        A trace is not synced, so a power loss can truncate it.
        """
        traced_indices = [0] * (len(history.starts) + 1)
        for digest, _, process in history.updates:
            traced_indices[process + 1] = self.log_indices[digest]
        known_indices = np.maximum.accumulate(traced_indices).tolist()
        return [
            (previous_time, start.time)
            for start, previous_time, index in zip(
                history.starts, history.pre_start_times, known_indices, strict=False
            )
            if start.log_index > index
        ]
