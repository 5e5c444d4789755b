"""Summarizes the files of `rate_limited_sweep`. An effect is 100 times a change of a logarithm."""

import json
import sys
from collections import defaultdict
from pathlib import Path

import numpy as np

TARGET_REGRET = 0.02
REGRET_FLOOR = 0.004
COLUMNS = ["target", "releases", "first", "10-15s", "15-25s", "25-42s", "final", "us/rel", "p50us"]


def compute_figures(run):
    """A study that is outside the target at its end counts with 1.3 times its duration."""
    seconds = np.r_[run["seconds"], 1.3 * run["end"][0]]
    releases, regrets = np.r_[run["releases"], 1.3 * run["end"][1]], np.array(run["regrets"])
    row = np.flatnonzero(regrets > TARGET_REGRET).max(initial=-1) + 1
    logarithms = np.log(1000 * (regrets + REGRET_FLOOR))
    windows = [
        logarithms[np.maximum(np.searchsorted(seconds[:-1], range(*window)) - 1, 0)].mean()
        for window in ((10, 15), (15, 25), (25, 42))
    ]
    first = seconds[np.argmax(np.r_[regrets, 0] <= TARGET_REGRET)]
    costs = 1e6 * run["cpu_seconds"] / run["end"][1], 1e6 * run["advice_seconds"][0]
    return np.r_[
        np.log([seconds[row], releases[row], first]), windows, logarithms[-1], np.log(costs)
    ]


def print_summary(name, runs):
    figures = np.array([run["figures"] for run in runs])
    finals = np.array([run["regrets"][-1] for run in runs])
    print(
        f"{name:42} {len(runs):4}",
        *(f"{value:8.1f}" for value in np.exp(figures.mean(axis=0))),
        "| median {:.0f} s {:.0f}".format(*np.exp(np.median(figures[:, :2], axis=0))),
        f"within {np.mean(finals <= TARGET_REGRET):.2f} mean {1000 * finals.mean():.1f}",
    )


def print_effects(runs):
    terms = sorted({(name, *level) for run in runs for name, level in run["levels"].items()})
    if not (terms := [term for term in terms if term[1]]):
        return
    is_blocked = runs[0]["problem"].startswith(("synthetic", "slow"))
    is_blocked &= len(runs) >= 2 * len({(run["problem"], run["landscape"]) for run in runs})
    keys = [f"{run['problem']} {run['landscape'] * is_blocked}" for run in runs]
    blocks = np.unique(keys, return_inverse=True)[1]
    design = [[run["levels"][name][0] == level for name, level, _ in terms] for run in runs]
    data = np.hstack([design, [[*run["figures"], run["regrets"][-1]] for run in runs]])
    for block in range(blocks.max() + 1):
        # The last column is the effect on the arithmetic mean of the final regret.
        data[blocks == block, -1] /= data[blocks == block, -1].mean() + REGRET_FLOOR
        data[blocks == block] -= data[blocks == block].mean(axis=0)
    design, figures = np.hsplit(data, [len(terms)])
    effects = np.linalg.lstsq(design, figures)[0]
    freedom = len(runs) - len(terms) - blocks.max() - 1
    variances = ((figures - design @ effects) ** 2).sum(axis=0) / freedom
    errors = np.sqrt(variances * np.median(np.linalg.pinv(design.T @ design).diagonal()))
    labels = [f"{name.rpartition('.')[2]}={value}" for name, _, value in terms]
    for label, row in zip([*labels, "standard error"], [*effects, errors], strict=True):
        print(f"    {label[:43]:43}", *(f"{100 * value:+8.0f}" for value in row))


groups = defaultdict(list)
for path in filter(Path.exists, map(Path, sys.argv[1:])):
    for run in map(json.loads, path.read_text().splitlines()):
        family = run["problem"].partition("-")[0].replace("slow", "synthetic")
        groups[run["size"], family, run["label"]].append(run | {"figures": compute_figures(run)})
print(" " * 47, *(f"{name:>8}" for name in COLUMNS))
for key, runs in sorted(groups.items()):
    print_summary(" ".join(key), runs)
    for problem in sorted({run["problem"] for run in runs}) if "--problems" in sys.argv else ():
        print_summary(f"  {problem}", [run for run in runs if run["problem"] == problem])
    print_effects(runs)
