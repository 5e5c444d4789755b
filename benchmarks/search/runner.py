"""Runs studies in parallel, and appends their results to a file."""

import multiprocessing
import pkgutil
import sys
import traceback
from collections.abc import Iterable, Sequence
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path

import msgspec
from threadpoolctl import threadpool_limits

from benchmarks.search.problems import load_problem
from benchmarks.search.results import RunResult, measure_trace
from benchmarks.search.settings import RunSettings

# Each maps `RunSettings` and an objective to a `StudyTrace`. A method is imported when it runs,
# because the peers are optional dependencies.
METHODS = {
    "blindtune": "benchmarks.search.production:run_production",
    "wait-for-all": "benchmarks.search.production:run_waiting_for_all",
    "random": "benchmarks.search.peers.halving:run_random",
    "bounds": "benchmarks.search.peers.halving:run_bounds_control",
    "optuna-tpe": "benchmarks.search.peers.optuna_samplers:run_tpe",
    "optuna-tpe-univariate": "benchmarks.search.peers.optuna_samplers:run_univariate_tpe",
    "optuna-gp": "benchmarks.search.peers.optuna_samplers:run_gaussian_process",
    "mobster": "benchmarks.search.peers.syne_tune_schedulers:run_mobster",
    "dyhpo": "benchmarks.search.peers.syne_tune_schedulers:run_dyhpo",
}


def run_study(settings: RunSettings, lcbench_directory: Path | None) -> RunResult:
    run_method = pkgutil.resolve_name(METHODS.get(settings.method, settings.method))
    with threadpool_limits(1):
        objective = load_problem(
            settings.problem, settings.site_count, settings.seed, lcbench_directory
        )
        return measure_trace(settings, objective, run_method(settings, objective))


def read_results(paths: Iterable[Path]) -> list[RunResult]:
    decoder = msgspec.json.Decoder(RunResult)
    return [result for path in paths for result in decoder.decode_lines(path.read_bytes())]


def run_studies(
    runs: Sequence[RunSettings],
    lcbench_directory: Path | None,
    output_path: Path,
    process_count: int,
) -> int:
    """Run those of `runs` that `output_path` lacks. Return how many raised an exception."""
    failure_count = 0
    context = multiprocessing.get_context("spawn")
    with output_path.open("ab", 0) as output, ProcessPoolExecutor(process_count, context) as pool:
        finished = {result.settings for result in read_results([output_path])}
        futures = {
            pool.submit(run_study, settings, lcbench_directory): settings
            for settings in runs
            if settings not in finished
        }
        try:
            for future in as_completed(futures):
                if error := future.exception():
                    failure_count += 1
                    print(futures[future], *traceback.format_exception(error), file=sys.stderr)
                else:
                    output.write(msgspec.json.encode(future.result()) + b"\n")
        finally:
            pool.shutdown(cancel_futures=True)
    return failure_count
