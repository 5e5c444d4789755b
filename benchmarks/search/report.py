"""Print Markdown tables of the results of `benchmarks.search`.

uv run python -m benchmarks.search.report regret output/search.jsonl
uv run python -m benchmarks.search.report coverage output/search.jsonl --rows problem
"""

import argparse
import math
from collections.abc import Callable, Sequence
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.search.problems import get_family
from benchmarks.search.regret import MethodRuns, group_results, select_best_rules
from benchmarks.search.results import RunResult
from benchmarks.search.runner import read_results

PRODUCT = "blindtune"
PACKAGED_PEERS = {
    "optuna-tpe",
    "optuna-tpe-univariate",
    "optuna-gp",
    "mobster",
    "dyhpo",
}
DEFAULT_ROW_FIELDS = ["family", "site_count", "trial_count", "concurrent_trials", "first_rung"]

Row = dict[str, str]


def format_regret_ratio(numerator: MethodRuns, denominator: MethodRuns) -> str:
    ratio = numerator.compute_final_regret() / denominator.compute_final_regret()
    error = math.hypot(numerator.compute_relative_error(), denominator.compute_relative_error())
    return f"{ratio:.2f} +- {ratio * error:.2f}"


def describe_regret(results: Sequence[RunResult]) -> Row:
    """Regret x 1000 (runs), and the lead over the best packaged peer, with its standard error."""
    methods = select_best_rules(results)
    row = {
        name.rpartition(":")[2]: f"{1000 * runs.compute_final_regret():.1f} ({len(runs.results)})"
        for name, runs in methods.items()
    }
    peers = [runs for name, runs in methods.items() if name in PACKAGED_PEERS]
    if peers and PRODUCT in methods:
        peer = min(peers, key=MethodRuns.compute_final_regret)
        epochs = methods[PRODUCT].compute_time_to_target("epochs", peer.compute_final_regret())
        row["Best peer / blindtune"] = format_regret_ratio(peer, methods[PRODUCT])
        epoch_budget = results[0].settings.compute_epoch_budget()
        row["Share of epochs to its regret"] = f"{epochs / epoch_budget:.2f}"
    return row


def describe_coverage(results: Sequence[RunResult]) -> Row:
    """How often the final 90% interval contains the true score, and its median width x 1000."""
    row = {}
    with_intervals = (result for result in results if result.summary.interval)
    for name, (runs, rule) in select_best_rules(with_intervals).items():
        lower, upper = np.transpose([result.summary.interval for result in runs])
        scores = np.array([result.curves[rule].scores[-1] for result in runs])
        coverage = np.mean((lower <= scores) & (scores <= upper))
        width = 1000 * np.median(upper - lower)
        row[name.rpartition(":")[2]] = f"{coverage:.0%} of {len(runs)}, width {width:.1f}"
    return row


def describe_waiting(results: Sequence[RunResult]) -> Row:
    """Regret and duration, relative to waiting for every site at every rung."""
    methods = select_best_rules(results)
    product, reference = methods[PRODUCT], methods["wait-for-all"]
    seconds, reference_seconds = (
        np.mean([result.summary.seconds for result in runs.results])
        for runs in (product, reference)
    )
    return describe_regret(results) | {
        "Regret ratio": format_regret_ratio(product, reference),
        "Duration ratio": f"{seconds / reference_seconds:.2f}",
    }


def describe_usage(results: Sequence[RunResult]) -> Row:
    """Medians of what the runs used. Add `method` to the rows."""
    summaries = [result.summary for result in results]
    return {
        field: f"{np.median([getattr(summary, field) for summary in summaries]):.5g}"
        for field in ("seconds", "epochs", "budget_share", "noise_sd", "missing_site_count")
    } | {
        "Runs": str(len(summaries)),
        "Completed": str(sum(summary.state == "completed" for summary in summaries)),
        "Confirmed": str(sum(summary.confirmation_count > 0 for summary in summaries)),
    }


TABLES: dict[str, Callable[[Sequence[RunResult]], Row]] = {
    "regret": describe_regret,
    "coverage": describe_coverage,
    "waiting": describe_waiting,
    "usage": describe_usage,
}


def format_table(rows: Sequence[Row]) -> str:
    header = list(dict.fromkeys(column for row in rows for column in row))
    lines = [header, ["---"] * len(header), *([row.get(c, "") for c in header] for row in rows)]
    return "\n".join(f"| {' | '.join(line)} |" for line in lines)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("table", choices=TABLES)
    parser.add_argument("paths", nargs="+", type=Path)
    parser.add_argument(
        "--rows", nargs="+", default=DEFAULT_ROW_FIELDS, help="family, or fields of RunSettings"
    )
    arguments = parser.parse_args()

    def get_row_key(result: RunResult) -> tuple[object, ...]:
        fields = msgspec.structs.asdict(result.settings)
        fields["family"] = get_family(result.settings.problem)
        return tuple(fields[name] for name in arguments.rows)

    describe_results = TABLES[arguments.table]
    rows = [
        dict(zip(arguments.rows, map(str, key), strict=True)) | describe_results(results)
        for key, results in group_results(read_results(arguments.paths), get_row_key).items()
    ]
    print(f"{describe_results.__doc__}\n\n{format_table(rows)}")


if __name__ == "__main__":
    main()
