"""The base class of the messages, their field types and their limits."""

from typing import Annotated

import msgspec
import numpy as np
from msgspec import Meta

from blindtune.crypto.fixed_point import MAX_SITE_COUNT
from blindtune.privacy.exposure import MAX_EXPOSURE_BUDGET
from blindtune.schema.arrays import FloatArray, IntArray, UInt8Array
from blindtune.schema.study import MAX_TOTAL_NOISE, Name

MAX_SITE_MESSAGE_BYTES = 4 * 2**20
MAX_COORDINATOR_MESSAGE_BYTES = 128 * 2**20
# Twice the settings of `MAX_OPEN_EVALUATIONS` trials, which fill most of the largest `Sync`.
MAX_COORDINATOR_ELEMENT_COUNT = 2**25
MAX_PLAN_EVALUATIONS = 8192
MAX_OPEN_EVALUATIONS = 250_000
MAX_REPORTED_METRIC_COUNT = 16
MAX_RHO = 1e30
HASH_PREFIX_SIZE = 8
DEADLINE_RANK_COUNT = 8
COHORT_CLASS_COUNT = 6
PLAN_VERSION = 5

Index = Annotated[int, Meta(ge=0, le=2**62)]
CreationId = Annotated[bytes, Meta(max_length=2 * HASH_PREFIX_SIZE)]
Digest = Annotated[bytes, Meta(min_length=32, max_length=32)]
Signature = Annotated[bytes, Meta(min_length=64, max_length=64)]
TotalNoise = Annotated[float, Meta(gt=0, le=MAX_TOTAL_NOISE)]
Exposure = Annotated[float, Meta(ge=0, le=MAX_EXPOSURE_BUDGET)]
Rho = Annotated[float, Meta(ge=0, le=MAX_RHO)]
RhoAccounts = dict[Name, dict[Annotated[int, Meta(ge=-1, le=2**62)], Rho]]
Weight = Annotated[float, Meta(gt=0, le=1)]
SiteWeights = Annotated[tuple[Weight, ...], Meta(max_length=MAX_SITE_COUNT)]

NO_IDS: IntArray = np.frombuffer(b"", np.int64)
NO_FLOATS: FloatArray = np.frombuffer(b"", np.float64)
NO_BYTES: UInt8Array = np.frombuffer(b"", np.uint8)


class Message(msgspec.Struct, frozen=True, array_like=True, eq=False, tag=True):
    """Base class. Messages are encoded as arrays that start with the class name."""
