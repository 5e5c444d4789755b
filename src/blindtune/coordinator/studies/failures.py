"""Confines an exception to the study that raised it. Every leader would raise it again."""

import logging
from collections.abc import Iterator
from contextlib import contextmanager

from blindtune.coordinator.effects import Outbox
from blindtune.coordinator.state.archive import LocalStateError
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.coordinator.state.study import Study
from blindtune.protocol import records
from blindtune.schema.study import EndReason

logger = logging.getLogger(__name__)

# These concern one replica, and do not follow from the log.
LOCAL_ERROR_TYPES = (LocalStateError, OSError, MemoryError, ImportError)
_MAX_DETAIL_LENGTH = 500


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
            logger.exception("study %r has failed", study.spec.name)
            detail = f"the coordinator raised {error!r}"[:_MAX_DETAIL_LENGTH]
            self.details.setdefault(study.index, detail)

    def end_failed_studies(self, now: float) -> None:
        """End each with the result that it has."""
        state, reason = self._state, EndReason.INTERNAL_ERROR
        for index, detail in self.details.items():
            progress = state.studies[index].progress
            if not progress.state.is_terminal:
                event = records.StudyStateChanged(index, reason.state, detail, reason)
                self._outbox.log_event(event, now)
            if progress.is_result_pending:
                self._outbox.log_event(records.ResultUpdated(index), now)
        self.details.clear()
