"""The part of the state that has left memory: ended studies' tables, and early entry hashes."""

from typing import Literal, Protocol

import msgspec

from blindtune.schema.arrays import AnyArray, FloatArray
from blindtune.schema.errors import BlindtuneError
from blindtune.schema.study import Recommendation


class LocalStateError(BlindtuneError):
    """This replica's copy of the state is unusable, and must be reloaded from the log."""


class ArchivedStudy(msgspec.Struct, frozen=True, eq=False, weakref=True):
    """What stays in memory of an ended study's tables.

    Attributes:
        key: Identifies the tables in the `Archive`.
        last_plan_index: The log index of the study's last plan.
        charged_sites: The bitmap of the sites that any of its plans charged.
        winner_codes: The recommended settings. Empty without a recommendation.
    """

    key: str
    evaluation_count: int
    last_plan_index: int
    charged_sites: bytes
    winner_codes: FloatArray


class RecommendationHistory(msgspec.Struct, frozen=True):
    """An ended study's whole `StudyProgress.recommendations`."""

    entries: list[tuple[float, Recommendation]]


class Archive(Protocol):
    """Immutable data. Any thread may read it. A failed read raises `LocalStateError`."""

    def read_table(self, key: str, name: Literal["trials", "history"]) -> dict[str, AnyArray]:
        """Return the columns of a study's `StudyTrials`, or of its rows of `History`."""

    def read_recommendations(self, key: str) -> RecommendationHistory:
        """Return all recommendations of a study, of which memory keeps only the last."""

    def read_entry_hash(self, index: int) -> bytes:
        """Return the hash of a committed log entry."""
