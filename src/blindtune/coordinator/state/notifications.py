"""The events that a webhook has yet to receive. Every replica derives them from the log."""

from collections.abc import Iterable, Sequence

import msgspec

from blindtune.coordinator.state.file_results import estimate_result
from blindtune.coordinator.state.study import Study
from blindtune.protocol import records
from blindtune.protocol.roster import Roster

# Without a webhook nothing is delivered, so these are dropped. A webhook gives up after 3 days.
MAX_PENDING_SECONDS = 30 * 86400.0
_EVENT_ID_BYTES = 16


class Notification(msgspec.Struct, frozen=True):
    """`time` is the log's. `event_id` is a prefix of the hash of the entry that has caused it."""

    type: str
    time: float
    text: str
    details: dict[str, str | float | None]
    event_id: str = ""


class NotificationQueue(msgspec.Struct):
    """The pending notifications, by the log index of their entry.

    Attributes:
        stalled_release_counts: By study index, its releases when its latest stall was reported.
        wait_starts: By study index, its releases and the time when an unreported stall started.
    """

    pending: dict[int, Notification] = {}
    stalled_release_counts: dict[int, int] = {}
    wait_starts: dict[int, tuple[int, float]] = {}

    def record_stall(self, event: records.StudyStalled, release_count: int, time: float) -> None:
        self.wait_starts.pop(event.study_index, None)
        if event.phase == "started":
            self.wait_starts[event.study_index] = release_count, time
        elif event.phase == "overdue":
            self.stalled_release_counts[event.study_index] = release_count

    def add_notification(self, log_index: int, entry_hash: bytes, item: Notification) -> None:
        event_id = entry_hash[:_EVENT_ID_BYTES].hex()
        self.pending[log_index] = msgspec.structs.replace(item, event_id=event_id)
        while (
            self.pending[index := next(iter(self.pending))].time < item.time - MAX_PENDING_SECONDS
        ):
            del self.pending[index]

    def identify_restore(self, log_index: int, next_hash: bytes, time: float) -> None:
        """A restore's entry follows from the backup alone, so its alarm takes the next one's id."""
        if (item := self.pending.get(log_index)) and item.details.get("alarm") == "log_restored":
            self.pending[log_index] = msgspec.structs.replace(
                item, time=time, event_id=next_hash[-_EVENT_ID_BYTES:].hex()
            )

    def remove_notifications(self, log_indices: Iterable[int]) -> None:
        for log_index in log_indices:
            self.pending.pop(log_index, None)


def create_notification(
    event: records.LogEvent,
    time: float,
    roster: Roster,
    studies: Sequence[Study],
    ended_studies: Sequence[Study],
) -> Notification | None:
    """`event` has been applied, and has made the results of `ended_studies` final: at most one."""
    match event:
        case records.StudyStateChanged() | records.ResultUpdated() if ended_studies:
            return _describe_study_end(ended_studies[0], time)
        case records.StudyStalled(phase="overdue"):
            study = studies[event.study_index]
            text = f"Study {study.spec.name!r} has stalled. {event.notice}"
            details = _identify_study(study) | {"wait_reason": event.wait_reason}
            return Notification("study.stalled", time, text, details)
        case records.SiteExcluded():
            name = roster.sites[event.site_index].name
            text = f"Site {name!r} {event.fault.reason}."
            return Notification("alarm", time, text, {"alarm": "site_excluded", "site": name})
        case records.TotalsRejected():
            text = f"The totals of round {event.round_id} failed their check, and are not used."
            return Notification("alarm", time, text, {"alarm": "totals_rejected"})
        case records.LogRestored():
            text = "The log was restored from a backup, or sites have seen entries that it lacks."
            return Notification("alarm", time, text, {"alarm": "log_restored"})
    return None


def _identify_study(study: Study) -> dict[str, str | float | None]:
    return {"study": study.spec.name, "owner": study.definition.owner}


def _describe_study_end(study: Study, time: float) -> Notification:
    progress, result = study.progress, study.recommendation
    estimate = estimate_result(study, result).estimate if result else None
    outcome = f"a {result.status} result of {estimate:.4g}" if result else "no result"
    text = f"Study {study.spec.name!r} has ended with state {progress.state} and {outcome}."
    details = _identify_study(study) | {
        "state": progress.state.value,
        "end_reason": progress.end_reason.value if progress.end_reason else None,
        "result_status": result.status.value if result else None,
        "estimate": estimate,
    }
    return Notification("study.ended", time, text, details)
