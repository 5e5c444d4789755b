"""Which sites were assigned each evaluation, and when."""

from collections.abc import Sequence

import numpy as np

from blindtune.protocol.messages import Update
from blindtune.protocol.trial_table import find_sorted
from blindtune.schema.arrays import FloatArray, IntArray
from blindtune.simulation.checker.evidence import concatenate_arrays


class AssignmentTable:
    """One row per evaluation of `evaluation_ids`. `updates` have their first arrival times.

    Attributes:
        counts: The number of assignments that sites saw, repetitions included.
        last_sites: The bitmap of the last assignment, which a site first saw at `last_times`.
    """

    def __init__(
        self, evaluation_ids: IntArray, updates: Sequence[tuple[Update, float]], site_count: int
    ) -> None:
        # A `Sync` can arrive after later updates have reached other sites.
        updates = sorted(
            updates, key=lambda pair: (pair[0].position.roster_version, pair[0].position.index)
        )
        pairs = [(item, time) for update, time in updates for item in update.assignments]
        self._site_count, bitmap_size = site_count, (site_count + 7) // 8
        bitmaps = b"".join(assignment.sites.ljust(bitmap_size, b"\0") for assignment, _ in pairs)
        id_batches = [assignment.evaluation_ids for assignment, _ in pairs]
        rows = find_sorted(evaluation_ids, concatenate_arrays(id_batches))
        order = np.argsort(rows, kind="stable")[(rows < 0).sum() :]
        indices = np.arange(len(pairs)).repeat(np.array(list(map(len, id_batches)), int))[order]
        rows, sites = (
            rows[order],
            np.frombuffer(bitmaps, np.uint8).reshape(-1, bitmap_size)[indices],
        )
        self.counts: IntArray = np.bincount(rows, minlength=len(evaluation_ids))
        is_change = np.diff(rows, prepend=-1) > 0
        is_change[1:] |= (sites[1:] != sites[:-1]).any(axis=1)
        self._rows, self._sites = rows[is_change], sites[is_change]
        # Any repetition of an assignment can be the first that a site saw.
        times = np.array([time for _, time in pairs], np.float64)[indices]
        self._times = np.minimum.reduceat(times, np.flatnonzero(is_change))
        self.last_sites = np.zeros((len(evaluation_ids), bitmap_size), np.uint8)
        self.last_times: FloatArray = np.full(len(evaluation_ids), np.inf)
        is_last = np.diff(self._rows, append=len(evaluation_ids)) > 0
        self.last_sites[self._rows[is_last]] = self._sites[is_last]
        self.last_times[self._rows[is_last]] = self._times[is_last]

    def find_assigned_times(self, rows: IntArray, offer_end_times: FloatArray) -> FloatArray:
        """Return when each site was first assigned, or infinity. A revoked offer does not count."""
        times = np.full((len(rows), self._site_count), np.inf)
        indices, ends = self._rows.searchsorted([rows, rows + 1])
        while len(positions := np.flatnonzero(indices < ends)):
            bitmaps, change_times = self._sites[indices[positions]], self._times[indices[positions]]
            sites = np.unpackbits(bitmaps, axis=1, count=self._site_count, bitorder="little")
            is_offer = change_times <= offer_end_times[positions]
            times[positions] = np.where(
                sites,
                np.minimum(times[positions], change_times[:, None]),
                np.where(is_offer[:, None], np.inf, times[positions]),
            )
            indices += 1
        return times
