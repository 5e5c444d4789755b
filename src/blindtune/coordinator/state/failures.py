"""Which sites have failed which evaluations of a study, and which have declined all of it."""

import functools
import itertools
from operator import or_

import msgspec

from blindtune.protocol.records import FailuresRecorded
from blindtune.schema.failures import FailureCause
from blindtune.schema.study import MAX_RUNG_COUNT

# Per study and cause. Earlier evaluations are dropped.
MAX_EVALUATION_COUNT = 5000


class FailureTable(msgspec.Struct):
    """`bitmaps` has the sites by cause, and then by trial row * `MAX_RUNG_COUNT` + rung.

    A cause that concerns the whole study has one bitmap, at the key 0.
    """

    bitmaps: dict[FailureCause, dict[int, bytes]] = {}

    def has_site(self, cause: FailureCause, site_index: int, row: int = 0, rung: int = 0) -> bool:
        bitmap = self.bitmaps.get(cause, {}).get(row * MAX_RUNG_COUNT + rung, b"")
        return bool(int.from_bytes(bitmap, "little") >> site_index & 1)

    def list_declining_sites(self) -> set[int]:
        """Return the indices of those that have declined the whole study."""
        bitmaps = (items[0] for cause, items in self.bitmaps.items() if not cause.concerns_settings)
        sites = functools.reduce(or_, (int.from_bytes(item, "little") for item in bitmaps), 0)
        return {index for index in range(sites.bit_length()) if sites >> index & 1}

    def add_site(self, cause: FailureCause, site_index: int, row: int = 0, rung: int = 0) -> None:
        bitmaps, key = self.bitmaps.setdefault(cause, {}), row * MAX_RUNG_COUNT + rung
        sites = int.from_bytes(bitmaps.get(key, b""), "little") | 1 << site_index
        bitmaps[key] = sites.to_bytes((sites.bit_length() + 7) // 8, "little")

    def add_failures(self, event: FailuresRecorded) -> None:
        columns = event.site_indices.tolist(), event.trial_rows.tolist(), event.rungs.tolist()
        for site_index, row, rung in zip(*columns, strict=True):
            self.add_site(event.cause, site_index, row, rung)
        bitmaps = self.bitmaps.get(event.cause, {})
        for key in list(itertools.islice(bitmaps, max(len(bitmaps) - MAX_EVALUATION_COUNT, 0))):
            del bitmaps[key]
