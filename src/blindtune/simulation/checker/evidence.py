"""The inputs and the output of the promise checker."""

import math
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import TypeAlias

import numpy as np

from blindtune.privacy.planner import SiteBudget
from blindtune.protocol.roster import Roster
from blindtune.schema.arrays import AnyArray, BoolArray, IntArray
from blindtune.schema.study import StudySpec
from blindtune.simulation.trace.recorder import TraceSource
from blindtune.site.ledger.entries import LedgerEntry

Interval: TypeAlias = tuple[float, float]


@dataclass(frozen=True, kw_only=True)
class Evidence:
    """Nothing here comes from the coordinator. Times are in seconds, on the clock of the traces.

    Attributes:
        rosters: The signed rosters by version.
        budgets: Each site's policy, by site index.
        specs: What the researchers submitted, by study name.
        read_ledger: Returns the entries on a site's disk at the end of the run.
        end_time: The results were collected after this time.
        outages: Intervals in which the harness kept the coordinator or the links from responding.
        site_outages: By site index, the intervals in which the harness stopped or cut off the site.
        clock_tolerance: The largest difference between any two clocks.
        max_silence: Without a fault schedule, a site that receives nothing for longer may be cut
            off, and does not count as responding.
        may_be_overloaded: Processes share processors, so slow rounds are no fault of the leader.
    """

    rosters: Mapping[int, Roster]
    budgets: Sequence[SiteBudget]
    specs: Mapping[str, StudySpec]
    traces: TraceSource
    read_ledger: Callable[[int], Iterable[LedgerEntry]]
    end_time: float
    replica_count: int
    outages: Sequence[Interval] = ()
    site_outages: Mapping[int, Sequence[Interval]] = field(default_factory=dict)
    clock_tolerance: float = 0.0
    max_silence: float = math.inf
    may_be_overloaded: bool = False

    @property
    def site_count(self) -> int:
        return len(self.budgets)


def describe_evaluations(promise: str, description: str, evaluation_ids: IntArray) -> list[str]:
    """Return one violation for all of `evaluation_ids`, or none if there are no ids."""
    if not len(evaluation_ids):
        return []
    return [
        f"{promise}: {description} ({len(evaluation_ids)} evaluations, first id "
        f"{evaluation_ids[0]})"
    ]


def concatenate_arrays(arrays: Iterable[AnyArray]) -> AnyArray:
    """Concatenate any number of one-dimensional arrays."""
    return np.concatenate([np.zeros(0, np.int64), *arrays])


def unpack_bitmaps(data: bytes, row_count: int, column_count: int) -> BoolArray:
    """Decode little-endian bitmaps. Columns beyond the encoded ones are false."""
    rows = np.frombuffer(data, np.uint8).reshape(row_count, -1)
    return np.unpackbits(rows, axis=1, count=column_count, bitorder="little").view(np.bool_)
