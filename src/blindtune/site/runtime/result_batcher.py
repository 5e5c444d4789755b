"""Merges a back end's reports, so that the core and the link see a few large batches."""

import asyncio
from collections.abc import Callable, Mapping

import numpy as np

from blindtune.schema.arrays import FloatArray, IntArray
from blindtune.site.core.state_machine import SiteCore

# Together, a roster's sites send the leader at most this many reports a second, at 0.1 ms each.
_ROSTER_REPORT_RATE = 1000
_MIN_INTERVAL_SECONDS = 0.1


def compute_report_interval(site_count: int) -> float:
    """Return the least time between two reports of a site, in seconds."""
    return max(_MIN_INTERVAL_SECONDS, site_count / _ROSTER_REPORT_RATE)


class ResultBatcher:
    """Implements `ResultSink`. A report after a quiet interval is delivered without delay."""

    def __init__(self, on_delivery: Callable[[], None], site_count: int) -> None:
        self._interval = compute_report_interval(site_count)
        self._on_delivery = on_delivery
        self._result_ids: list[IntArray] = []
        self._scores: list[FloatArray] = []
        self._reported_scores: dict[int, FloatArray] = {}
        self._failure_ids: list[IntArray] = []
        self._interrupted_ids: list[IntArray] = []
        self._has_reports = asyncio.Event()

    def report_results(
        self,
        evaluation_ids: IntArray,
        scores: FloatArray,
        reported_scores: Mapping[int, FloatArray] | None = None,
    ) -> None:
        self._reported_scores.update(reported_scores or {})
        self._result_ids.append(evaluation_ids)
        self._scores.append(scores)
        self._has_reports.set()

    def report_failures(self, evaluation_ids: IntArray) -> None:
        self._failure_ids.append(evaluation_ids)
        self._has_reports.set()

    def report_interruptions(self, evaluation_ids: IntArray) -> None:
        self._interrupted_ids.append(evaluation_ids)
        self._has_reports.set()

    async def deliver_reports(self, core: SiteCore) -> None:
        """Pass reports to the core until cancelled."""
        while True:
            await self._has_reports.wait()
            self._has_reports.clear()
            if self._result_ids:
                core.handle_results(
                    np.concatenate(self._result_ids),
                    np.concatenate(self._scores),
                    self._reported_scores,
                )
            if self._failure_ids:
                core.handle_failures(np.concatenate(self._failure_ids))
            if self._interrupted_ids:
                core.handle_interruptions(np.concatenate(self._interrupted_ids))
            self._result_ids, self._scores, self._failure_ids = [], [], []
            self._reported_scores, self._interrupted_ids = {}, []
            self._on_delivery()
            await asyncio.sleep(self._interval)
