"""Keeps what was derived from a study, for as long as the study stays the same."""

import weakref
from collections.abc import Hashable
from typing import Generic, TypeVar

from blindtune.coordinator.state.campaign import CampaignState
from blindtune.coordinator.state.study import Study
from blindtune.protocol.codec import encode_struct
from blindtune.schema.study import StudyState

T = TypeVar("T")

# A running study's estimates are computed again once its releases have grown by 6 to 12%.
RELEASE_COUNT_BITS = 4


def compute_study_version(state: CampaignState, study: Study) -> tuple[object, ...]:
    """Return a value that differs after every log entry that changes the study or its times."""
    return (
        encode_struct(study.progress),
        study.archived or int(study.trials.changed_index.max(initial=0)),
        len(study.enqueued_codes),
        state.roster.version,
        encode_struct(state.wall_clock),
    )


def compute_estimate_version(state: CampaignState, study: Study) -> tuple[object, ...]:
    """Return a version that ignores most of a running study's releases, but no command."""
    if (progress := study.progress).state != StudyState.RUNNING:
        return compute_study_version(state, study)
    shift = max(progress.release_count.bit_length() - RELEASE_COUNT_BITS, 0)
    return (
        progress.release_count >> shift << shift,
        progress.revision,
        progress.phase,
        len(study.enqueued_codes),
        state.roster.version,
        encode_struct(state.wall_clock),
    )


class StudyCache(Generic[T]):
    """Has the latest value of at most `capacity` pairs of a study and a variant.

    A reloaded state has new `Study` objects, so no value of uncommitted entries outlasts a term.
    """

    def __init__(self, capacity: int) -> None:
        self._capacity = capacity
        self._entries: dict[tuple[weakref.ref[Study], Hashable], tuple[object, T]] = {}

    def find_value(self, study: Study, version: object, variant: Hashable = None) -> T | None:
        entry = self._entries.get((weakref.ref(study), variant))
        return entry[1] if entry and entry[0] == version else None

    def store_value(self, study: Study, version: object, value: T, variant: Hashable = None) -> T:
        """Return `value`. A full cache drops the entry that was stored first."""
        self._entries.pop(key := (weakref.ref(study), variant), None)
        self._entries[key] = version, value
        if len(self._entries) > self._capacity:
            del self._entries[next(iter(self._entries))]
        return value
