"""The asyncio client. `blocking.Client` wraps the same methods."""

import asyncio
import contextlib
import os
import uuid
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any, Self, TypeVar
from urllib.parse import quote

import msgspec

from blindtune.client.comparison import create_comparison_spec
from blindtune.client.export import StudyExport
from blindtune.client.log_download import write_log_file
from blindtune.client.model_transfer import describe_model_file, download_file, upload_file
from blindtune.client.transport import FailoverTransport
from blindtune.crypto.model_signatures import SigningKey
from blindtune.crypto.redaction import redact_payload
from blindtune.deployment.kits import UserKit, load_user_kit
from blindtune.schema.api import (
    ConfirmRequest,
    EnqueueRequest,
    ExtendRequest,
    LogPage,
    NotFoundError,
    RecommendedTrial,
    ReplicaHealth,
    ReplicaStatus,
    SiteStatus,
    Study,
    StudyAnalysis,
    StudyConflictError,
    TrainerOffer,
)
from blindtune.schema.comparisons import NoiseForecast
from blindtune.schema.definitions import convert_to_builtins
from blindtune.schema.errors import BlindtuneError, InputError
from blindtune.schema.evaluations import EvaluationColumns
from blindtune.schema.failures import StudyFailures
from blindtune.schema.jobs import (
    DEFAULT_LEASE_SECONDS,
    MAX_FAILURE_CHARACTERS,
    JobLease,
    JobReceipt,
    JobResult,
    LeaseRequest,
)
from blindtune.schema.quotas import QuotaList, QuotaRequest
from blindtune.schema.requests import (
    EvaluationFailedError,
    EvaluationRequest,
    RequestedEvaluation,
    RequestState,
)
from blindtune.schema.settings import round_near_integer
from blindtune.schema.shared_models import ModelReference
from blindtune.schema.study import StudySpec
from blindtune.schema.workload import Workload, WorkloadRequest

T = TypeVar("T")

DEFAULT_TIMEOUT_SECONDS = 30.0
DEFAULT_ATTEMPT_TIMEOUT_SECONDS = 5.0
# Polling then delays a score by at most a fifth of the time that it took.
MIN_POLL_SECONDS, MAX_POLL_SECONDS, POLL_GROWTH_FACTOR = 0.05, 5.0, 1.2


class AsyncClient:
    """A connection to a consortium's coordinator.

    A read reflects every write that completed before it, whichever replica serves it. A delayed
    request never undoes a later one: it raises `RevisionConflictError` instead.

    Args:
        kit: A user kit, or the directory that holds it.
        timeout_seconds: How long a call retries while no replica can serve it.
        attempt_timeout_seconds: How long one replica may be silent before the next is tried.
        allow_stale: Lets a replica answer reads from its own log without contacting the leader.
            They then work without a majority of replicas, but can miss recent records.
    """

    def __init__(
        self,
        kit: UserKit | str | os.PathLike[str],
        *,
        timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS,
        attempt_timeout_seconds: float = DEFAULT_ATTEMPT_TIMEOUT_SECONDS,
        allow_stale: bool = False,
    ) -> None:
        user_kit = kit if isinstance(kit, UserKit) else load_user_kit(Path(kit).expanduser())
        replica_urls = {replica.name: replica.api_url for replica in user_kit.replicas}
        self._transport = FailoverTransport(
            replica_urls,
            user_kit.token,
            user_kit.create_ssl_context(),
            timeout_seconds,
            attempt_timeout_seconds,
            allow_stale,
        )

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self.close()

    async def close(self) -> None:
        """Close the connections."""
        await self._transport.close()

    async def create_study(self, spec: StudySpec) -> Study:
        """Create a study, or return the existing one if its definition is identical."""
        return await self._request_json("POST", _add_request_id("/studies"), Study, spec)

    async def list_studies(self) -> list[Study]:
        """Return every study, in the order of creation."""
        return await self._request_json("GET", "/studies", list[Study])

    async def get_study(self, name: str) -> Study:
        """Return a study's definition, progress and recommendation."""
        return await self._request_json("GET", _build_study_path(name), Study)

    async def pause_study(self, name: str) -> Study:
        """Stop starting trials."""
        return await self._change_study(name, "pause")

    async def resume_study(self, name: str) -> Study:
        """Start trials again after `pause_study`."""
        return await self._change_study(name, "resume")

    async def cancel_study(self, name: str) -> Study:
        """End a study and its open trials permanently. Its results stay available."""
        return await self._change_study(name, "cancel")

    async def enqueue_trials(
        self,
        name: str,
        params: Sequence[Mapping[str, Any]],
        *,
        trial_count: int | None = None,
        max_seconds: float | None = None,
        max_epochs: int | None = None,
    ) -> Study:
        """Run `params` before further proposals, after raising any of the given limits.

        Omitted settings are sampled. Without `trial_count`, an ended study runs only `params`.
        """
        configurations = [convert_to_builtins(configuration) for configuration in params]
        request = EnqueueRequest(configurations, trial_count, max_seconds, max_epochs)
        path = _add_request_id(_build_study_path(name) + "/queue")
        return await self._request_json("POST", path, Study, request)

    async def request_evaluation(
        self, name: str, params: Mapping[str, Any], *, epochs: float | None = None
    ) -> RequestedEvaluation:
        """Do what `evaluate` does, but return the evaluation's present state at once."""
        request = EvaluationRequest(
            convert_to_builtins(params), round_near_integer(convert_to_builtins(epochs))
        )
        path = _add_request_id(_build_study_path(name) + "/requests")
        return await self._request_json("POST", path, RequestedEvaluation, request)

    async def evaluate(
        self, name: str, params: Mapping[str, Any], *, epochs: float | None = None
    ) -> RequestedEvaluation:
        """Train `params` up to `epochs`, by default the last rung, and return the released score.

        The study must have `sampler = "external"`. A later call with more epochs resumes the trial,
        and a repeated call returns the same score without training or charging it again.

        Raises:
            EvaluationFailedError: These settings get no score.
            StudyConflictError: The study has ended, or its limits leave no room for the request.
        """
        result = await self.request_evaluation(name, params, epochs=epochs)
        query = f"first_index={result.index}&count=1&epochs={result.epochs}"
        path = f"{_build_study_path(name)}/requests?{query}"
        interval_seconds = MIN_POLL_SECONDS
        while not result.state.is_final:
            await asyncio.sleep(interval_seconds)
            interval_seconds = min(POLL_GROWTH_FACTOR * interval_seconds, MAX_POLL_SECONDS)
            page = await self._request_json("GET", path, list[RequestedEvaluation])
            if [item.params for item in page] != [result.params]:
                raise StudyConflictError("a restore of the log has lost the request; repeat it")
            (result,) = page
        if result.state == RequestState.CANCELLED:
            raise StudyConflictError(f"study {name!r} ended before it evaluated {result.params}")
        if result.state != RequestState.RELEASED:
            raise EvaluationFailedError(result)
        return result

    async def finish_study(self, name: str) -> Study:
        """End an external sampler's requests. The study confirms its result, and then ends."""
        return await self._change_study(name, "finish")

    async def upload_model(self, path: str | os.PathLike[str]) -> ModelReference:
        """Store a safetensors file on a majority of the replicas. A repeated call resumes."""
        model = await asyncio.to_thread(describe_model_file, Path(path))
        await upload_file(self._transport, Path(path), model)
        return model

    async def download_model(self, model: ModelReference, path: str | os.PathLike[str]) -> None:
        """Write a job's `previous_model` or a study's `model` to `path`, and verify its digest."""
        await download_file(self._transport, model, Path(path))

    async def compare_models(
        self,
        /,
        model: str | os.PathLike[str],
        against: str | os.PathLike[str] | None = None,
        *,
        trainer: str,
        metric: str,
        key: SigningKey | None = None,
        **fields: Any,
    ) -> Study:
        """Have the sites score one or two files. The ended study's `comparison` has the scores.

        With `key`, the sites that trust its supplier pay no exposure. `fields` are further ones of
        `StudySpec`. Without a `name`, a repeated call returns the same study, and spends nothing.
        """
        paths = [Path(path) for path in (model, against) if path is not None]
        spec = await asyncio.to_thread(create_comparison_spec, paths, trainer, metric, key, fields)
        study = await self.start_comparison(spec, paths)
        interval_seconds = MIN_POLL_SECONDS
        while not study.is_final:
            await asyncio.sleep(interval_seconds)
            interval_seconds = min(POLL_GROWTH_FACTOR * interval_seconds, MAX_POLL_SECONDS)
            study = await self.get_study(spec.name)
        return study

    async def start_comparison(self, spec: StudySpec, paths: Sequence[Path]) -> Study:
        """Upload the files of `spec.compared_models` and create the study, unless it has ended."""
        await self.forecast_noise(spec)  # Most refusals then precede the uploads.
        with contextlib.suppress(NotFoundError):
            if (study := await self.get_study(spec.name)).state.is_terminal:
                return study
        for path, model in zip(paths, spec.compared_models.values(), strict=True):
            await upload_file(self._transport, path, model)
        return await self.create_study(spec)

    async def forecast_noise(self, spec: StudySpec) -> NoiseForecast:
        """Return the noise and the exposure charges that `create_study` would plan now."""
        return await self._request_json("POST", "/noise", NoiseForecast, spec)

    async def lease_job(
        self,
        name: str,
        worker_id: str,
        job_index: int | None = None,
        *,
        lease_seconds: float = DEFAULT_LEASE_SECONDS,
    ) -> JobLease:
        """Lease the study's oldest free job or, with `job_index`, renew that lease."""
        request = LeaseRequest(worker_id, job_index, lease_seconds)
        path = _build_study_path(name) + "/jobs/lease"
        return await self._request_json("POST", path, JobLease, request)

    async def attach_model(self, name: str, job_index: int, model: ModelReference) -> bool:
        """Finish a job with an uploaded model. Return whether the study uses it."""
        return await self._finish_job(name, JobResult(job_index, model))

    async def fail_job(self, name: str, job_index: int, message: str) -> bool:
        """Fail a job's trial, unless it has a result. Every site can read `message` in the log."""
        message = message.encode(errors="replace").decode()[:MAX_FAILURE_CHARACTERS]
        return await self._finish_job(name, JobResult(job_index, failure=message))

    async def _finish_job(self, name: str, result: JobResult) -> bool:
        path = _build_study_path(name) + "/jobs/result"
        return (await self._request_json("POST", path, JobReceipt, result)).is_used

    async def extend_study(
        self,
        name: str,
        *,
        trial_count: int | None = None,
        max_seconds: float | None = None,
        max_epochs: int | None = None,
    ) -> Study:
        """Raise a study's limits to new totals, and run it again if it has ended."""
        request = ExtendRequest(trial_count, max_seconds, max_epochs)
        return await self._change_study(name, "extend", request)

    async def confirm_study(
        self,
        name: str,
        *,
        repeats: int,
        max_seconds: float | None = None,
        max_epochs: int | None = None,
    ) -> Study:
        """Train an ended study's result and baseline `repeats` more times in total.

        The repeats must fit the study's limits, which `max_seconds` and `max_epochs` raise.
        """
        request = ConfirmRequest(repeats, max_seconds, max_epochs)
        return await self._change_study(name, "confirm", request)

    async def accept_result(self, name: str) -> Study:
        """Adopt an ended study's provisional result, until the study runs again."""
        return await self._change_study(name, "accept")

    async def wait_for_study(self, name: str, poll_interval_seconds: float = 1.0) -> Study:
        """Return the study once it has reached a terminal state, and its result is final."""
        while not (study := await self.get_study(name)).is_final:
            await asyncio.sleep(poll_interval_seconds)
        return study

    async def list_recommendations(self, name: str) -> list[RecommendedTrial]:
        """Return the history of a study's recommendation, oldest first."""
        path = _build_study_path(name) + "/recommendations"
        return await self._request_json("GET", path, list[RecommendedTrial])

    async def download_evaluations(self, name: str) -> EvaluationColumns:
        """Return all started evaluations of a study as arrays."""
        path = _build_study_path(name) + "/evaluations.npz"
        return EvaluationColumns.decode_npz(await self._transport.send_request("GET", path))

    async def get_analysis(self, name: str) -> StudyAnalysis:
        """Return the importance of a study's settings and a sample of its learning curves."""
        return await self._request_json("GET", _build_study_path(name) + "/analysis", StudyAnalysis)

    async def list_failures(self, name: str, *, evaluation_count: int = 100) -> StudyFailures:
        """Return the sites that failed or declined a study, and its latest failed evaluations."""
        path = f"{_build_study_path(name)}/failures?evaluation_count={evaluation_count}"
        return await self._request_json("GET", path, StudyFailures)

    async def export_study(self, name: str) -> StudyExport:
        """Return a study's results, which convert to CSV, JSON, pandas and Optuna."""
        # The study is read first, so that `is_final` implies complete results.
        study = await self.get_study(name)
        columns = await self.download_evaluations(name)
        recommendations = await self.list_recommendations(name)
        return StudyExport(study, recommendations, columns.build_records(study.spec))

    async def download_log(self, path: str | os.PathLike[str], site: str | None = None) -> int:
        """Write the committed log to a new file for `blindtune audit`. Return its entry count.

        With the name of a `site`, the file omits the other sites' profiles and reported charges.
        """
        sites = [] if site is None else await self.list_sites()
        site_indices = {item.index for item in sites if item.name == site}
        if site is not None and not site_indices:
            raise InputError(f"site is {site!r}; the roster has no site of that name")

        async def read_page(after_index: int) -> LogPage:
            data = await self._transport.send_request("GET", f"/log?after_index={after_index}")
            page = msgspec.msgpack.decode(data, type=LogPage)
            if site is not None:
                page.entries[:] = [
                    (index, redact_payload(payload, site_indices), entry_hash)
                    for index, payload, entry_hash in page.entries
                ]
            return page

        return await write_log_file(Path(path), read_page)

    async def get_status(self) -> ReplicaStatus:
        """Return the leader's status, or with `allow_stale` that of any replica."""
        return await self._request_json("GET", "/status", ReplicaStatus)

    async def list_sites(self) -> list[SiteStatus]:
        """Return every site's connection, participation and budget, in roster order."""
        return await self._request_json("GET", "/sites", list[SiteStatus])

    async def get_workload(self, specs: Sequence[StudySpec]) -> Workload:
        """Return the input of `blindtune.prediction.predict_schedule`. It creates no study."""
        return await self._request_json("POST", "/workload", Workload, WorkloadRequest(list(specs)))

    async def list_offers(self) -> list[TrainerOffer]:
        """Return the trainers of each dataset, with the sites that offer them."""
        return await self._request_json("GET", "/offers", list[TrainerOffer])

    async def list_quotas(self) -> QuotaList:
        """Return each user's quota, and what the user's studies hold of the sites' budgets."""
        return await self._request_json("GET", "/quotas", QuotaList)

    async def set_quota(
        self,
        user: str | None,
        *,
        budget_fraction: float | None = None,
        max_priority: float | None = None,
        reset: bool = False,
    ) -> QuotaList:
        """Change the quota of `user`, or with None the default. Only an operator may.

        An omitted limit stays, unless `reset` removes the limits that were set before.
        """
        request = QuotaRequest(user, budget_fraction, max_priority, reset)
        deadline_time = self._transport.compute_deadline_time()
        data = await self._transport.send_request(
            "GET", "/quotas", None, deadline_time, requires_leader=True
        )
        path = f"/quotas?expected_revision={_decode_response(data, QuotaList).revision}"
        return await self._request_json("POST", path, QuotaList, request, deadline_time)

    async def check_replicas(self) -> list[ReplicaHealth]:
        """Ask every replica for its own status once. This needs no leader."""
        return await asyncio.gather(*map(self._check_replica, self._transport.replica_urls))

    async def _check_replica(self, name: str) -> ReplicaHealth:
        address = self._transport.replica_urls[name]
        try:
            data = await self._transport.send_attempt(
                name, "GET", "/status", None, allow_stale=True
            )
        except BlindtuneError as error:
            return ReplicaHealth(name=name, address=address, status=None, error=str(error))
        status = _decode_response(data, ReplicaStatus)
        return ReplicaHealth(name=name, address=address, status=status, error=None)

    async def _change_study(self, name: str, action: str, request: object = None) -> Study:
        """Send a change that is valid only until a conflicting one is accepted."""
        path, deadline_time = _build_study_path(name), self._transport.compute_deadline_time()
        # With an old revision, the leader would take this change for a copy of an earlier one.
        data = await self._transport.send_request(
            "GET", path, None, deadline_time, requires_leader=True
        )
        study = _decode_response(data, Study)
        action_path = f"{path}/{action}?expected_revision={study.revision}"
        return await self._request_json("POST", action_path, Study, request, deadline_time)

    async def _request_json(
        self,
        method: str,
        path: str,
        response_type: type[T],
        request: object = None,
        deadline_time: float | None = None,
    ) -> T:
        body = None if request is None else msgspec.json.encode(request, enc_hook=_encode_value)
        data = await self._transport.send_request(method, path, body, deadline_time)
        return _decode_response(data, response_type)


def _decode_response(data: bytes, response_type: type[T]) -> T:
    try:
        return msgspec.json.decode(data, type=response_type)
    except msgspec.ValidationError as error:
        raise BlindtuneError(
            f"cannot read the coordinator's response ({error}); "
            "install the release of blindtune that the replicas run"
        ) from error


def _add_request_id(path: str) -> str:
    return f"{path}?request_id={uuid.uuid4().hex}"


def _build_study_path(name: str) -> str:
    return "/studies/" + quote(name, safe="")


def _encode_value(value: object) -> object:
    if (converted := convert_to_builtins(value)) is not value:
        return converted
    raise InputError(f"value = {value!r} must be a number, a string, a boolean, a list or a dict")
