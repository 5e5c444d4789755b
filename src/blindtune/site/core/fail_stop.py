"""Stops a site's core at its first unexpected exception. See journal/bugs/rounds/partial-update.md.

The rules of P0 and P1 assume that each event is applied whole. After an exception, the rounds in
memory can contradict the ledger, so the only safe continuation is a restart from the disk.
"""

import contextlib
import functools
from collections.abc import Callable, Iterator
from typing import Concatenate, ParamSpec, Protocol, TypeVar

from blindtune.protocol.codec import RemoteProtocolError


class CoreStoppedError(RuntimeError):
    """The core has an incomplete change, and handles no further event."""


class StoppableCore(Protocol):
    """`refusal` is the latest error that the core has raised on purpose, after a whole event."""

    stop_cause: BaseException | None
    refusal: RemoteProtocolError | None


Core = TypeVar("Core", bound=StoppableCore)
Parameters = ParamSpec("Parameters")
Result = TypeVar("Result")


def require_running(core: StoppableCore) -> None:
    if (cause := core.stop_cause) is not None:
        raise CoreStoppedError(describe_stop(cause)) from cause


def stop_on_error(
    method: Callable[Concatenate[Core, Parameters], Result],
) -> Callable[Concatenate[Core, Parameters], Result]:
    """Set `stop_cause` at any exception but `refusal`, and raise `CoreStoppedError` from then on.

    A stopped core returns no effects, so nothing of the failed event is stored or sent.
    """

    @functools.wraps(method)
    def call_method(core: Core, /, *args: Parameters.args, **kwargs: Parameters.kwargs) -> Result:
        require_running(core)
        try:
            return method(core, *args, **kwargs)
        except BaseException as error:
            if error is not core.refusal:
                core.stop_cause = core.stop_cause or error
            raise

    return call_method


@contextlib.contextmanager
def forbid_refusals() -> Iterator[None]:
    """Enclose changes whose checks have passed. A refusal among them would leave a part applied."""
    try:
        yield
    except RemoteProtocolError as error:
        raise CoreStoppedError(describe_stop(error)) from error


def describe_stop(cause: BaseException) -> str:
    return (
        f"the agent stopped after an unexpected {type(cause).__name__}, and discarded the event "
        "that caused it; its log has the traceback"
    )
