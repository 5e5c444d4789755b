"""One training, in a forked child of the runner."""

from __future__ import annotations

import contextlib
import functools
import importlib
import json
import math
import operator
import os
import signal
import sys
import time
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from typing import Any

from . import preloading
from .arguments import OPTIONAL_ARGUMENTS, list_optional_arguments
from .startup import sitecustomize

START_POLL_SECONDS = 0.005
# A call may follow the agent's check of its lease by this long, and a leader waits longer (P3).
PERMISSION_SECONDS = 0.4
ARRAY_NAMES = ("predictions", "labels")
ENVIRONMENT_FIELDS = (
    *("params_file", "epochs", "completed_epochs", "checkpoint_directory", "score_file"),
    *OPTIONAL_ARGUMENTS,
    *("weights_file", "indices_file"),
)


def extend_import_path(code_directory: str) -> None:
    """Put the policy's `code_directory`, and then the working directory, first."""
    paths = list(dict.fromkeys([str(Path(code_directory).absolute()), str(Path.cwd())]))
    sys.path[:] = [*paths, *(path for path in sys.path if path not in paths)]


def run_training(request: dict[str, Any]) -> None:
    """Call the request's `function` with its `params`, or replace the process by its `command`."""
    if "params" in request:
        Path(request["params_file"]).write_text(json.dumps(request["params"]))
    for name in request.keys() & ENVIRONMENT_FIELDS:
        os.environ[f"BLINDTUNE_{name.upper()}"] = str(request[name]).replace("\0", "")
    if "weights_file" in request:  # Hostile weights can exhaust the memory on one record.
        Path("/proc/self/oom_score_adj").write_text("1000")
    if "code_log_file" in request:
        sitecustomize.start_log(request["code_log_file"])
    if request["command"]:
        _wait_for_permission(request)
        signal.signal(signal.SIGPIPE, signal.SIG_DFL)
        os.execvp(request["command"][0], request["command"])
    request_path = Path(request["output_file"]).with_name("request.json")
    request_path.write_text(json.dumps({**request, "import_path": sys.path}))
    os.environ["BLINDTUNE_REQUEST_FILE"] = str(request_path)
    preloading.reseed_libraries()
    module_name, function_name = request["function"].split(":")
    with preloading.import_trainer(module_name, request) as module:
        call_function = _bind_arguments(getattr(module, function_name), request)
        _wait_for_permission(request)
        try:
            result = call_function()
        except (FloatingPointError, OverflowError):
            result = math.nan  # The coordinator sees a failure, and must not see a diverged run.
    if "score_file" in request:  # A worker's trainer only writes a model.
        _write_result(result, Path(request["score_file"]), request.get("measurements", ()))
    elif "divergence_file" in request and _is_diverged(result):
        Path(request["divergence_file"]).touch()


def _is_diverged(result: Any) -> bool:
    """A worker's trainer may return anything, and only a number can be NaN."""
    try:
        return math.isnan(result.get("score") if isinstance(result, Mapping) else result)  # type: ignore[arg-type]
    except (TypeError, ValueError, RuntimeError):
        return False


def run_further_rank(request_path: str) -> None:
    """Call the function in a process that the training has started from `sys.argv`.

    Lightning and Fabric start their further ranks that way. Only the first one's result counts.
    """
    request = json.loads(Path(request_path).read_text())
    sys.path[:] = request["import_path"]
    module_name, function_name = request["function"].split(":")
    function = getattr(importlib.import_module(module_name), function_name)
    with contextlib.suppress(FloatingPointError, OverflowError):
        _bind_arguments(function, request)()


def _wait_for_permission(request: dict[str, Any]) -> None:
    """Imports can outlast the site's lease, and so can a stall of the disk or of this process.

    The agent writes to the file, checks its lease, and deletes the file if the trial may start.
    So that check is later than every time at which the file was empty.
    """
    while True:
        empty_times = _read_clocks()
        with Path(request["start_file"]).open("wb") as file:
            while True:
                times, status = _read_clocks(), os.fstat(file.fileno())
                if not os.path.lexists(request["start_file"]):
                    break
                empty_times = empty_times if status.st_size else times
                time.sleep(START_POLL_SECONDS)
            is_answered = os.fstat(file.fileno()).st_size > 0  # Or else its directory was deleted.
        if is_answered and max(map(operator.sub, _read_clocks(), empty_times)) < PERMISSION_SECONDS:
            return


def _read_clocks() -> tuple[float, float]:
    """A hypervisor's pause can stop the boot clock, while the wall clock is corrected after it."""
    return time.clock_gettime(time.CLOCK_BOOTTIME), time.time()


def _bind_arguments(function: Callable[..., Any], request: dict[str, Any]) -> Callable[[], Any]:
    """Return the call of `function` with a shared model's arrays, or with a trial's settings."""
    if "weights_file" in request:
        numpy = importlib.import_module("numpy")  # The trainer may first have to configure it.
        with numpy.load(request["weights_file"]) as arrays:
            weights = dict(arrays)
        indices = numpy.array(json.loads(Path(request["indices_file"]).read_text()))
        return functools.partial(function, weights=weights, indices=indices)
    return functools.partial(
        function,
        params=request["params"],
        epochs=request["epochs"],
        completed_epochs=request["completed_epochs"],
        checkpoint_directory=Path(request["checkpoint_directory"]),
        **{name: request[name] for name in list_optional_arguments(function) if name in request},
    )


def _write_result(result: Any, path: Path, measurements: Sequence[str] = ()) -> None:
    if not isinstance(result, Mapping):
        path.write_text(repr(float(result)))
        return
    names = [*ARRAY_NAMES, *measurements]
    if measurements and "predictions" not in result:
        names.append("score")
    arrays = {name: _convert_tensors(result[name]) for name in names if name in result}
    if "numpy" in sys.modules:
        with path.open("wb") as file:
            sys.modules["numpy"].savez(file, **arrays)
    else:
        path.write_text(json.dumps(arrays, default=lambda tensor: tensor.tolist()))


def _convert_tensors(value: Any) -> Any:
    """Return `value` in a form that NumPy can store: on the CPU, without gradients or bfloat16."""
    if isinstance(value, (list, tuple)):
        return list(map(_convert_tensors, value))
    if hasattr(value, "detach"):
        value = value.detach().cpu()
        return value.float() if value.is_floating_point() and value.element_size() < 4 else value
    if "bfloat16" in str(getattr(value, "dtype", "")):  # JAX and TensorFlow.
        return sys.modules["numpy"].asarray(value).astype("float32")
    return value
