"""Confines an exception to the study that raised it. Every leader would raise it again."""

import logging
import traceback
from collections.abc import Iterator
from contextlib import contextmanager

from blindtune.coordinator.effects import Outbox, PartialEventError
from blindtune.coordinator.state.archive import LocalStateError
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.coordinator.state.study import Study
from blindtune.protocol import records
from blindtune.schema.study import EndReason, Outcome, StudyState

logger = logging.getLogger(__name__)

# These concern one replica, and do not follow from the log.
LOCAL_ERROR_TYPES = (LocalStateError, OSError, MemoryError, ImportError)
_MAX_DETAIL_LENGTH = 500


def describe_error(error: BaseException) -> str:
    """Return `StudyStateChanged.detail`."""
    return f"the coordinator raised {error!r}"[:_MAX_DETAIL_LENGTH]


def find_failing_study(error: BaseException) -> Study | None:
    """Return the study that the innermost frame with one was processing when it raised `error`.

    Planning and the fold serve all studies at once, so `confine_errors` cannot enclose their parts.
    """
    if isinstance(error, PartialEventError) and error.__cause__:
        error = error.__cause__
    if isinstance(error, LOCAL_ERROR_TYPES):
        return None
    frames = [frame for frame, _ in traceback.walk_tb(error.__traceback__)]
    values = (frame.f_locals.get(name) for frame in frames[::-1] for name in ("self", "study"))
    return next((value for value in values if isinstance(value, Study)), None)


def classify_error(error: BaseException, is_from_step: bool) -> int | str | None:
    """Return the failing study's index, or else the line at which the leader's step raised `error`.

    Return None if no study is likely to have caused it.
    """
    if study := find_failing_study(error):
        return study.index
    if isinstance(error, PartialEventError) and error.__cause__:
        error = error.__cause__
    if not is_from_step or isinstance(error, LOCAL_ERROR_TYPES):
        return None
    frame = traceback.extract_tb(error.__traceback__)[-1]
    return f"{frame.filename}:{frame.lineno}"


def create_recovery_events(
    state: CampaignState, cause: int | str, detail: str
) -> Iterator[records.LogEvent]:
    """Stop the study of `classify_error`, or else a suspect. Log each event before taking the next.

    The sites unmask the study's committed totals, so the core still releases those (P4). They are
    closed only if the error also ends that term, since their release may raise it.
    """
    is_known = isinstance(cause, int)
    index = int(cause) if is_known else _find_suspect_index(state)
    if index is None or index >= len(state.studies):  # Its creation may not have been committed.
        return
    study, evaluations = state.studies[index], state.evaluations
    ids = evaluations.evaluation_ids[evaluations.study_indices == index]
    is_running = study.progress.state == StudyState.RUNNING
    is_stopped = study.progress.state.is_terminal if is_known else not is_running
    if is_stopped and len(ids):
        yield records.EvaluationsClosed(ids, Outcome.CANCELLED)
    if is_known:
        yield from create_failure_events(study, detail)
    elif is_running:  # It may be healthy, and an end would prune its waiting trials.
        is_pending = len(study.trials) > 0
        yield records.StudyStateChanged(index, StudyState.PAUSED, detail, None, is_pending)


def _find_suspect_index(state: CampaignState) -> int | None:
    """Of the studies that planning reads, return the last to start: the others ran without it."""
    indices = {*state.running_studies, *state.evaluations.study_indices.tolist()}

    def get_start_time(index: int) -> tuple[float, int]:
        progress = state.studies[index].progress
        return progress.resumed_time or progress.created_time, index

    return max(indices, key=get_start_time, default=None)


def create_failure_events(study: Study, detail: str) -> Iterator[records.LogEvent]:
    """End `study` with the result that it has. Log each event before taking the next."""
    reason = EndReason.INTERNAL_ERROR
    if not study.progress.state.is_terminal:
        yield records.StudyStateChanged(study.index, reason.state, detail, reason)
    if study.progress.is_result_pending:
        yield records.ResultUpdated(study.index)


class StudyFailures:
    """A study ends only between the scheduler's loops over the studies.

    Attributes:
        details: By study index, the cause of each failure that is not logged yet.
    """

    def __init__(self, state: CampaignState, outbox: Outbox) -> None:
        self._state = state
        self._outbox = outbox
        self.details: dict[int, str] = {}

    @contextmanager
    def confine_errors(self, study: Study) -> Iterator[None]:
        """Turn an exception into a failure of `study`."""
        try:
            yield
        except LOCAL_ERROR_TYPES:
            raise
        except Exception as error:
            self.add_failure(study, error)

    def add_failure(self, study: Study, error: Exception) -> None:
        logger.error("study %r has failed", study.spec.name, exc_info=error)
        self.details.setdefault(study.index, describe_error(error))

    def end_failed_studies(self, now: float) -> None:
        """End each with the result that it has."""
        for index, detail in self.details.items():
            for event in create_failure_events(self._state.studies[index], detail):
                self._outbox.log_event(event, now)
        self.details.clear()
