"""Values that a trainer reports itself, such as a latency. The site's policy bounds them.

A measurement is a mean over the validation records, like a trainer's own score, so one record moves
it by at most 1 / n of its range. Terms name it with that range, as `name:worst:best`.
"""

import math
import re
from typing import NamedTuple, Self

import numpy as np

from blindtune.schema.arrays import AnyArray
from blindtune.schema.errors import InputError

NAME_PATTERN = r"[a-z][a-z0-9_]{0,39}"
# The key of a trainer's own score in a result that also has measurements.
OWN_SCORE_NAME = "score"


class Measurement(NamedTuple):
    name: str
    worst: float
    best: float

    def __str__(self) -> str:
        return f"{self.name}:{float(self.worst)!r}:{float(self.best)!r}"

    @classmethod
    def parse_text(cls, text: str) -> Self:
        """Invert `str`."""
        name, *bounds = text.split(":")
        try:
            worst, best = map(float, bounds)
        except ValueError:
            worst = best = math.nan
        if not (re.fullmatch(NAME_PATTERN, name) and 0 < abs(best - worst) < math.inf):
            raise InputError(f"measurement {text!r} must be NAME:WORST:BEST with unequal bounds")
        return cls(name, worst, best)

    @property
    def score_range(self) -> tuple[float, float]:
        return min(self.worst, self.best), max(self.worst, self.best)

    def compute_mean(self, values: AnyArray) -> float:
        """Clip each value to the range. NaN is the worst value, for its own record only."""
        values = np.nan_to_num(values.astype(np.float64), nan=self.worst)
        return float(values.clip(*self.score_range).mean())


def is_measurement(metric_name: str) -> bool:
    return ":" in metric_name


def get_label(metric_name: str) -> str:
    """Return the name that users know: a measurement's without its range."""
    return metric_name.partition(":")[0]
