"""The campaign-wide figures of the report, from arrays with one value per evaluation."""

from collections.abc import Sequence

import numpy as np

from blindtune.schema.arrays import FloatArray
from blindtune.simulation.report.schema import Latency

PEAK_WINDOW_SECONDS = 10.0


def summarize_latency(latencies: FloatArray) -> Latency:
    measured = latencies[np.isfinite(latencies)]
    if not len(measured):
        return Latency(None, None)
    return Latency(*np.quantile(measured, [0.5, 0.99]).round(3).tolist())


def find_time_to_target(
    times: Sequence[float], regrets: Sequence[float], target_regret: float
) -> float | None:
    """Return the time from which every recommendation is within `target_regret`, if any."""
    target_time = None
    for time, regret in zip(reversed(times), reversed(regrets), strict=True):
        if not regret <= target_regret:
            break
        target_time = time
    return target_time


def compute_peak_rate(times: FloatArray) -> float:
    """Return the highest number of events per second in any window of `PEAK_WINDOW_SECONDS`."""
    times = np.sort(times)
    counts = times.searchsorted(times + PEAK_WINDOW_SECONDS) - np.arange(len(times))
    return float(counts.max(initial=0) / PEAK_WINDOW_SECONDS)


def count_peak_open(opened_times: FloatArray, closed_times: FloatArray) -> int:
    """Return the highest number of open evaluations. A closing time of NaN means never."""
    opened_times = np.sort(opened_times)
    closed_counts = np.sort(closed_times).searchsorted(opened_times, side="right")
    return int((np.arange(1, len(opened_times) + 1) - closed_counts).max(initial=0))


def compute_failover_seconds(fault_seconds: float, decided_seconds: FloatArray) -> float | None:
    """Return the time from the fault until the sites had the first of some decisions, if any."""
    measured = decided_seconds[np.isfinite(decided_seconds)]
    return round(float(measured.min() - fault_seconds), 3) if len(measured) else None
