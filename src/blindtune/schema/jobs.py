"""The API's types for shared models: uploads, and the jobs that train them."""

from typing import Annotated, Any

import msgspec
from msgspec import Meta

from blindtune.schema.shared_models import ModelReference
from blindtune.schema.study import Name

DEFAULT_LEASE_SECONDS = 30.0
MAX_FAILURE_CHARACTERS = 1000

JobIndex = Annotated[int, Meta(ge=0, le=2**53)]


class UploadProgress(msgspec.Struct, frozen=True):
    """The next chunk starts at `received_bytes`. With `is_stored`, a majority has the file."""

    received_bytes: int
    is_stored: bool = False


class Job(msgspec.Struct, frozen=True, kw_only=True):
    """Train a joint model with `params` until it has `epochs` in total.

    `previous_model` has the same `params` and `seed`, and `previous_epochs`.
    """

    index: int
    trainer: str
    params: dict[str, Any]
    epochs: int
    seed: int
    previous_model: ModelReference | None = None
    previous_epochs: int = 0


class LeaseRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Leases the oldest job that no other worker holds or, with `job_index`, renews that one."""

    worker_id: Name
    job_index: JobIndex | None = None
    lease_seconds: Annotated[float, Meta(ge=1, le=3600)] = DEFAULT_LEASE_SECONDS


class JobLease(msgspec.Struct, frozen=True):
    """`job` is null if none is free. Other workers can lease it after `lease_seconds`."""

    job: Job | None
    lease_seconds: float
    is_study_ended: bool


class JobResult(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """An uploaded `model`, or else the `failure` that fails the job's trial."""

    job_index: JobIndex
    model: ModelReference | None = None
    failure: Annotated[str, Meta(max_length=MAX_FAILURE_CHARACTERS)] = ""


class JobReceipt(msgspec.Struct, frozen=True):
    """`is_used` is false if the study has another result of the job, or no longer needs one."""

    is_used: bool
