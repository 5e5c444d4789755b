"""The study table: each study's training time and scores at this site, and its latest result."""

import contextlib
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace

from blindtune.protocol.messages import StudyEnd, StudyTerms
from blindtune.schema.arrays import FloatArray
from blindtune.schema.errors import InputError
from blindtune.schema.files import create_private_directory
from blindtune.schema.space import SearchSpace
from blindtune.schema.study import ProvisionalReason, ResultStatus
from blindtune.site.ledger.state import LedgerState
from blindtune.site.training.checksums import DamagedFileError, read_json_file, write_json_file
from blindtune.site.training.training import LogTime, StudyId, Training, create_training

DAMAGED_SUFFIX = ".damaged"


class StudyResult(msgspec.Struct, frozen=True):
    """What an end of a study has announced.

    Attributes:
        log_time: The study had no open trial then. Results of formats 3 and 4 that have none get
            the roster version 0, and an index that orders them among each other.
        confirmation_numbers: The released confirmations of the winner's settings.
        previous_winner_number: A result with this winner outlasts this one, which has none.
        status: None without a winner, and for a result of 0.4.0 or earlier.
        baseline_params: None without a baseline, and for such a result too.
    """

    log_time: LogTime
    winner: Training | None = None
    confirmation_numbers: tuple[int, ...] = ()
    previous_winner_number: int | None = None
    terms: StudyTerms | None = None
    status: ResultStatus | None = None
    reasons: tuple[ProvisionalReason, ...] = ()
    is_accepted: bool = False
    baseline_params: dict[str, Any] | None = None


class LocalScores(msgspec.Struct, frozen=True):
    """The unmasked `values` of a confirmation or a retrained winner. Empty if it diverged."""

    trial_number: int
    params: dict[str, Any]
    metrics: tuple[str, ...]
    values: tuple[float, ...]


class StudyRow(msgspec.Struct):
    """`winner_problem` says why the site has not trained a missing winner."""

    study_id: StudyId
    created_time: float = 0.0
    training_count: int = 0
    training_seconds: float = 0.0
    result: StudyResult | None = None
    winner_problem: str | None = None
    scores: list[LocalScores] = []

    def add_scores(self, scores: LocalScores) -> None:
        """A trial that is trained again has the same seed, so it replaces its earlier scores."""
        if scores not in self.scores:
            others = [item for item in self.scores if item.trial_number != scores.trial_number]
            self.scores = [*others, scores]

    def restore_result(self, copy: "StudyRow") -> None:
        """Take the result of `copy` if it is later."""
        if copy.result and (self.result is None or self.result.log_time < copy.result.log_time):
            self.merge_result(copy.result)

    def merge_result(self, result: StudyResult) -> None:
        """Keep the later result, so that the order of their arrivals does not matter."""
        if known := self.result:
            is_kept = known.winner and known.winner.trial_number == result.previous_winner_number
            if is_kept or known.log_time > result.log_time:
                return
            if known.winner != result.winner:
                self.winner_problem = None
        self.result = result


def create_result(terms: StudyTerms, end: StudyEnd, log_time: LogTime) -> StudyResult:
    return StudyResult(
        log_time,
        _create_winner(terms, end),
        tuple(end.confirmation_numbers.tolist()),
        end.previous_winner_number,
        terms,
        end.result_status,
        end.result_reasons,
        end.is_result_accepted,
        _decode_params(terms, end.baseline_codes) if len(end.baseline_codes) else None,
    )


def _decode_params(terms: StudyTerms, codes: FloatArray) -> dict[str, Any] | None:
    """Return None unless `codes` are a valid configuration of the study."""
    try:
        space = SearchSpace(terms.search_space)
    except InputError:
        return None
    return space.decode_params(codes[None])[0] if space.validate_codes(codes[None])[0] else None


def _create_winner(terms: StudyTerms, end: StudyEnd) -> Training | None:
    """Return the winner's training, if the study has a valid one."""
    if terms.shared_models:  # Its winner is a file at the coordinator.
        return None
    if end.winner_number is None or (params := _decode_params(terms, end.winner_codes)) is None:
        return None
    epochs = terms.rung_epochs[-1]
    training = create_training(
        terms, params, epochs, end.winner_number, is_confirmation=True, trial_id=end.winner_trial_id
    )
    return replace(training, is_unconfirmed_winner=not end.is_winner_confirmed)


def iterate_ledger_results(ledger: LedgerState) -> Iterator[tuple[StudyTerms, StudyResult]]:
    """Yield the results with which a lost or restored table catches up."""
    for terms in ledger.catalog.terms:
        received = ledger.study_ends.get(terms.name)
        if received and received.creation_id == terms.creation_id:
            end, position = received.end, received.position
            # An end of format 3 lacks the winner's seed, so any stored result outranks it.
            is_format_3 = end.winner_number is not None and not end.winner_trial_id
            log_time = LogTime(0, 0) if is_format_3 else LogTime.from_position(position)
            yield terms, create_result(terms, end, log_time)


class StudyTable:
    """Keeps each row in a file of `study-table/`, so that damage affects one study.

    Any thread may use it. Writes are durable. All methods raise OSError.
    """

    def __init__(self, data_directory: Path) -> None:
        self._directory = data_directory.resolve() / "study-table"
        self._lock = threading.Lock()

    def read_rows(self) -> tuple[list[StudyRow], list[Path]]:
        """Return the intact rows, and the paths of the damaged ones."""
        rows, damaged_paths = [], []
        for path in sorted(self._directory.glob("*.json")):
            try:
                rows.append(read_json_file(path, StudyRow))
            except DamagedFileError:
                damaged_paths.append(path)
        return rows, damaged_paths

    def list_replaced_paths(self) -> list[Path]:
        """Return the damaged files that a new row has replaced."""
        return sorted(self._directory.glob(f"*.json{DAMAGED_SUFFIX}"))

    def find_row(self, study_id: StudyId) -> StudyRow | None:
        """Return None if the row is missing or damaged."""
        try:
            return read_json_file(self.get_path(study_id), StudyRow)
        except (FileNotFoundError, DamagedFileError):
            return None

    @contextlib.contextmanager
    def update_row(self, study_id: StudyId) -> Iterator[StudyRow]:
        with self._lock:
            try:
                known = read_json_file(path := self.get_path(study_id), StudyRow)
            except FileNotFoundError:
                known = None
            except DamagedFileError:  # The new row lacks its scores, which a backup can have.
                known = None
                path.replace(path.with_name(path.name + DAMAGED_SUFFIX))
            row = replace(known) if known else StudyRow(study_id, time.time())
            yield row
            if row != known:
                create_private_directory(self._directory)
                write_json_file(self.get_path(study_id), row)

    def add_training_time(self, study_id: StudyId, seconds: float) -> None:
        with self.update_row(study_id) as row:
            row.training_count += 1
            row.training_seconds += seconds

    def get_path(self, study_id: StudyId) -> Path:
        return self._directory / f"{study_id.path_key}.json"
