"""The `blindtune` entry point."""

import contextlib
import gc
import importlib
import io
import os
import sys
from typing import Annotated

import typer

from blindtune.cli import (
    audit,
    consortium,
    coordinator,
    evaluate,
    explain,
    kit,
    log,
    model,
    plan,
    quota,
    rehearse,
    sandbox,
    simulate,
    site,
    site_tracebacks,
    status,
    study,
    study_failures,
    webhook,
)
from blindtune.schema.errors import BlindtuneError, escape_control_characters

_COORDINATOR_EXTRA_MODULES = (
    "google",
    "grpc",
    "prometheus_client",
    "psutil",
    "scipy",
    "threadpoolctl",
)
_POSIX_MODULES = ("fcntl", "resource", "uvloop")
_LONG_RUNNING_COMMANDS = (
    "coordinator",
    "rehearse",
    "sandbox",
    "simulate",
    "simulation",
    "site",
    "worker",
)
# Imports are most of another command's time, and collections would add 40%.
# See journal/decisions/api.md.
_SHORT_COMMAND_GC_THRESHOLD = 200_000
# A log of format 3 can hold a profile that is nested almost as deep as the default limit of 1,000.
_RECURSION_LIMIT = 1200
_BLAS_THREADS_VARIABLE = "OPENBLAS_NUM_THREADS"

app = typer.Typer(no_args_is_help=True, add_completion=False, pretty_exceptions_enable=False)
app.command("coordinator")(coordinator.run_coordinator)
site.app.command("tracebacks")(site_tracebacks.list_tracebacks)
site.app.command("share-traceback")(site_tracebacks.share_traceback)
site.app.command("withdraw-traceback")(site_tracebacks.withdraw_traceback)
app.add_typer(site.app, name="site")
app.command("audit")(audit.run_audit)
app.add_typer(consortium.app, name="consortium")
app.add_typer(kit.app, name="kit")
app.add_typer(log.app, name="log")
study.app.command("failures")(study_failures.list_failures)
app.add_typer(study.app, name="study")
app.add_typer(quota.app, name="quota")
app.command("evaluate")(evaluate.evaluate_models)
model.app.command("upload")(evaluate.upload_model)
model.app.command("download")(evaluate.download_model)
app.add_typer(model.app, name="model")
app.command("worker")(model.run_worker)
app.command("explain")(explain.explain_file)
app.command("plan")(plan.show_plan)
app.command("rehearse")(rehearse.rehearse_study)
app.command("sandbox")(sandbox.start_sandbox)
app.command("simulate")(simulate.simulate_scenario)
app.add_typer(simulate.app, name="simulation")
app.command("status")(status.show_status)
app.command("dashboard")(status.print_dashboard_links)
app.command("export-log")(status.export_log)
app.command("test-webhook")(webhook.send_test_event)


def _print_version(is_requested: bool) -> None:
    if is_requested:
        from importlib.metadata import version

        print(f"blindtune {version('blindtune')}")
        raise typer.Exit


@app.callback()
def describe_commands(
    show_version: Annotated[
        bool, typer.Option("--version", callback=_print_version, help="Print the version.")
    ] = False,
) -> None:
    """Tune one model's settings across many sites without revealing any site's score."""


def _configure_process(command: str) -> None:
    sys.setrecursionlimit(_RECURSION_LIMIT)
    if command not in _LONG_RUNNING_COMMANDS:
        gc.set_threshold(_SHORT_COMMAND_GC_THRESHOLD)
    # OpenBLAS would start a spinning thread per core. Trainers keep their environment.
    if _BLAS_THREADS_VARIABLE not in os.environ:
        os.environ[_BLAS_THREADS_VARIABLE] = "1"
        importlib.import_module("numpy")
        del os.environ[_BLAS_THREADS_VARIABLE]


def _run_with_checked_output() -> None:
    """Run the command. Raise OSError unless standard output has taken all that it printed."""
    if not isinstance(output := sys.stdout, io.TextIOWrapper):
        app()
        return
    if isinstance(output.buffer, io.FileIO) and output is sys.__stdout__:
        # With PYTHONUNBUFFERED, a short write would drop the remaining bytes without an error.
        buffer = io.BufferedWriter(io.FileIO(output.fileno(), "w", closefd=False))
        sys.stdout = output = io.TextIOWrapper(buffer, output.encoding, line_buffering=True)
    output.reconfigure(errors="backslashreplace")  # Names need not fit the locale.
    try:
        app()
    finally:
        try:
            sys.stdout.flush()
        except OSError:
            with contextlib.suppress(OSError):
                output.close()  # Otherwise the interpreter flushes again, and exits with 120.
            raise


def main() -> None:
    """Run the command line, and report expected failures without a traceback."""
    if sys.argv[1:]:
        _configure_process(sys.argv[1])
    try:
        _run_with_checked_output()
    except (BlindtuneError, OSError) as error:
        lines = map(escape_control_characters, f"error: {error}".split("\n"))
        print(*lines, sep="\n", file=sys.stderr)
        sys.exit(2)
    except ModuleNotFoundError as error:
        package = (error.name or "").partition(".")[0]
        if package not in _COORDINATOR_EXTRA_MODULES + _POSIX_MODULES:
            raise
        requirement = "Linux" if package in _POSIX_MODULES else "'blindtune[coordinator]'"
        print(f"error: {error}; this command needs {requirement}", file=sys.stderr)
        sys.exit(2)
    finally:
        gc.freeze()  # Otherwise the interpreter's exit traverses every imported object.
