"""The synchronous client: `AsyncClient` on an event loop in a background thread.

A separate thread also works in a notebook, whose main thread already runs an event loop.
"""

import asyncio
import functools
import os
import threading
import weakref
from collections.abc import Callable, Coroutine
from concurrent.futures import CancelledError
from typing import Any, Concatenate, ParamSpec, Self, TypeVar

from blindtune.client.asynchronous import (
    DEFAULT_ATTEMPT_TIMEOUT_SECONDS,
    DEFAULT_TIMEOUT_SECONDS,
    AsyncClient,
)
from blindtune.deployment.kits import UserKit

P = ParamSpec("P")
T = TypeVar("T")


def _wrap_method(
    method: Callable[Concatenate[AsyncClient, P], Coroutine[Any, Any, T]],
) -> Callable[Concatenate["Client", P], T]:
    @functools.wraps(method)
    def call_method(self: "Client", /, *args: P.args, **kwargs: P.kwargs) -> T:
        if os.getpid() != self._process_id:
            raise RuntimeError(
                f"{method.__name__} was called on a Client that a fork has inherited without its "
                "thread; create a Client in this process"
            )
        with self._lock:  # A call that is submitted after the loop has stopped would never end.
            if not self._finalizer.alive:
                raise RuntimeError(f"{method.__name__} was called on a closed Client")
            coroutine = method(self._client, *args, **kwargs)
            future = asyncio.run_coroutine_threadsafe(coroutine, self._loop)
        try:
            return future.result()
        except CancelledError:
            raise RuntimeError(f"{method.__name__} was interrupted by a closed Client") from None
        finally:
            future.cancel()  # Stops the request after a KeyboardInterrupt.

    return call_method


def _run_loop(loop: asyncio.AbstractEventLoop, client: AsyncClient) -> None:
    loop.run_forever()
    while tasks := asyncio.all_tasks(loop):
        for task in tasks:
            task.cancel()
        loop.run_until_complete(asyncio.wait(tasks))
    loop.run_until_complete(client.close())
    loop.close()


def _stop_loop(loop: asyncio.AbstractEventLoop, thread: threading.Thread) -> None:
    loop.call_soon_threadsafe(loop.stop)
    if thread is not threading.current_thread():
        thread.join()


class Client:
    """A blocking connection to a consortium's coordinator, with the arguments of `AsyncClient`.

    Example:
        >>> with Client("kits/users/alice") as client:
        ...     client.create_study(spec)
        ...     print(client.wait_for_study(spec.name).recommendation)
    """

    def __init__(
        self,
        kit: UserKit | str | os.PathLike[str],
        *,
        timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS,
        attempt_timeout_seconds: float = DEFAULT_ATTEMPT_TIMEOUT_SECONDS,
        allow_stale: bool = False,
    ) -> None:
        self._client = AsyncClient(
            kit,
            timeout_seconds=timeout_seconds,
            attempt_timeout_seconds=attempt_timeout_seconds,
            allow_stale=allow_stale,
        )
        self._process_id = os.getpid()
        self._lock = threading.RLock()
        self._loop = asyncio.new_event_loop()
        thread = threading.Thread(target=_run_loop, args=(self._loop, self._client), daemon=True)
        thread.start()
        self._finalizer = weakref.finalize(self, _stop_loop, self._loop, thread)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        """Close the connections and stop the background thread.

        Calls that other threads have in progress raise `RuntimeError`.
        """
        with self._lock:
            self._finalizer()

    create_study = _wrap_method(AsyncClient.create_study)
    list_studies = _wrap_method(AsyncClient.list_studies)
    get_study = _wrap_method(AsyncClient.get_study)
    pause_study = _wrap_method(AsyncClient.pause_study)
    resume_study = _wrap_method(AsyncClient.resume_study)
    cancel_study = _wrap_method(AsyncClient.cancel_study)
    enqueue_trials = _wrap_method(AsyncClient.enqueue_trials)
    request_evaluation = _wrap_method(AsyncClient.request_evaluation)
    evaluate = _wrap_method(AsyncClient.evaluate)
    finish_study = _wrap_method(AsyncClient.finish_study)
    upload_model = _wrap_method(AsyncClient.upload_model)
    download_model = _wrap_method(AsyncClient.download_model)
    compare_models = _wrap_method(AsyncClient.compare_models)
    start_comparison = _wrap_method(AsyncClient.start_comparison)
    forecast_noise = _wrap_method(AsyncClient.forecast_noise)
    lease_job = _wrap_method(AsyncClient.lease_job)
    attach_model = _wrap_method(AsyncClient.attach_model)
    fail_job = _wrap_method(AsyncClient.fail_job)
    extend_study = _wrap_method(AsyncClient.extend_study)
    confirm_study = _wrap_method(AsyncClient.confirm_study)
    accept_result = _wrap_method(AsyncClient.accept_result)
    wait_for_study = _wrap_method(AsyncClient.wait_for_study)
    list_recommendations = _wrap_method(AsyncClient.list_recommendations)
    download_evaluations = _wrap_method(AsyncClient.download_evaluations)
    get_analysis = _wrap_method(AsyncClient.get_analysis)
    list_failures = _wrap_method(AsyncClient.list_failures)
    export_study = _wrap_method(AsyncClient.export_study)
    download_log = _wrap_method(AsyncClient.download_log)
    get_status = _wrap_method(AsyncClient.get_status)
    list_sites = _wrap_method(AsyncClient.list_sites)
    get_workload = _wrap_method(AsyncClient.get_workload)
    list_offers = _wrap_method(AsyncClient.list_offers)
    list_quotas = _wrap_method(AsyncClient.list_quotas)
    set_quota = _wrap_method(AsyncClient.set_quota)
    check_replicas = _wrap_method(AsyncClient.check_replicas)
