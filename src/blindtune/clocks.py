"""The clock for durations that must also elapse while the machine is suspended."""

import time


def read_boot_time() -> float:
    """Like `time.monotonic()`, which on Linux omits the time of a suspension."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)
