"""The clock for durations that must also elapse while the machine is suspended."""

import secrets
import time

from blindtune.clock_reading import ClockReading

PROCESS_ID = secrets.randbits(63)


def read_boot_time() -> float:
    """Like `time.monotonic()`, which on Linux omits the time of a suspension."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)


def read_clocks() -> ClockReading:
    """The wall clock is read first, so that a delay between the two does not look like a pause."""
    return ClockReading(time.time(), read_boot_time(), PROCESS_ID)


class ElapsedClock:
    """Advances like the boot clock or the wall clock, whichever has advanced more.

    A hypervisor's pause can stop the boot clock too, while the wall clock is corrected after it.
    """

    def __init__(self) -> None:
        self._seconds = 0.0
        self._readings = read_boot_time(), time.time()

    def get_time(self) -> float:
        (boot_time, wall_time), self._readings = self._readings, (read_boot_time(), time.time())
        self._seconds += max(self._readings[0] - boot_time, self._readings[1] - wall_time)
        return self._seconds
