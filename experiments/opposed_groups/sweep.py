"""Runs small studies whose slow groups can prefer other settings, and prints how many end wrong.

    python experiments/opposed_groups/sweep.py --first-seed 0 --count 200 --workers 6

The seed fixes the sites, the settings, the sampler and the noise. In a third of the studies all
sites agree, which shows what the rule costs. See journal/decisions/group-preferences.md.
"""

import argparse
import functools
import json
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np

from blindtune.schema.space import SearchSpace
from blindtune.schema.study import StudySpec
from blindtune.simulation.campaign import SimulatedStudy
from blindtune.simulation.model import ModelCampaign
from blindtune.simulation.scenario import LinksTable, Scenario, SitesTable, StudiesTable

GROUP_SIZE, MAX_REGRET = 4, 0.05
KINDS = "agreeing", "slopes", "optima"
# Pairs of the site count and the number of groups that have a slow site.
LAYOUTS = (12, 1), (16, 1), (20, 2), (24, 1), (24, 2), (36, 3)
LARGE_LAYOUTS = (36, 3), (48, 4), (72, 6), (120, 10)


class OpposedGroups:
    """In `slopes` the slow groups reverse a slope, and in `optima` they have another optimum.

    With `is_late`, all sites agree at the first rung. `is_large` selects `LARGE_LAYOUTS`.
    """

    direction = "maximize"

    def __init__(self, seed, is_late=False, is_large=False, trial_count=None):
        self._is_late = is_late
        rng = np.random.default_rng([51, seed])
        self.kind = KINDS[seed % len(KINDS)]
        layouts = LARGE_LAYOUTS if is_large else LAYOUTS
        self.site_count, slow_group_count = layouts[rng.integers(len(layouts))]
        self.setting_count = count = int(rng.choice([1, 1, 2, 4]))
        default_count = int(rng.choice([20, 30, 30, 60]))
        self.trial_count = trial_count or default_count
        self.sampler = str(rng.choice(["gaussian_process", "gaussian_process", "random"]))
        self.rung_epochs = [(1, 3), (1, 3, 9)][rng.integers(2)]
        self.noise_sd = rng.choice([0.003, 0.008, 0.015])
        self.groups = np.arange(self.site_count) // GROUP_SIZE
        is_slow = self.groups < slow_group_count
        self._costs = np.where(is_slow, 1.25, 1.0)
        self._costs[: GROUP_SIZE * slow_group_count : GROUP_SIZE] = rng.uniform(4, 12)
        self._levels = 0.7 + rng.normal(0, 0.02, self.site_count) - rng.uniform(0, 0.2) * is_slow
        self._optima = np.tile(rng.uniform(0.2, 0.8, count), (self.site_count, 1))
        self._curvatures = np.tile(rng.uniform(0.1, 0.4, count), (self.site_count, 1))
        self._slopes = rng.normal(0, 0.03, (self.site_count, count))
        sign, share = rng.choice([-1, 1]), is_slow.mean()
        if self.kind == "slopes" or (self.kind == "agreeing" and rng.random() < 0.5):
            self._curvatures[:, 0] = 0
            self._slopes[:, 0] -= sign * rng.uniform(0.05, 0.12)
        if self.kind == "slopes":
            slope = min(rng.uniform(0.18, 0.24) / share, 1.0)
            self._slopes[is_slow, 0] += sign * slope
            self._levels[is_slow] = 0.5
        if self.kind == "optima":
            self._optima[:, 0] = 0.5 + sign * np.where(is_slow, 0.4, -0.3)
            self._curvatures[:, 0] = np.where(is_slow, 0.7, 0.12)

    def compute_scores(self, site_index, params, epochs):
        own_scores, fast_scores = (
            self._score_site(index, params, epochs) for index in (site_index, -1)
        )
        return np.where(self._is_late & (np.asarray(epochs) == 1), fast_scores, own_scores)

    def _score_site(self, site_index, params, epochs):
        points = np.column_stack([params[f"x{index}"] for index in range(self.setting_count)])
        losses = (points - self._optima[site_index]) ** 2 @ self._curvatures[site_index]
        scores = self._levels[site_index] + (points - 0.5) @ self._slopes[site_index] - losses
        return (scores - 0.03 / epochs).clip(0, 1)

    def compute_epoch_costs(self, site_index, params):
        return np.full(len(params["x0"]), 0.5 * self._costs[site_index])


def run_study(seed, **options):
    objective = OpposedGroups(seed, **options)
    names = [f"x{index}" for index in range(objective.setting_count)]
    search_space = {name: {"type": "float", "low": 0, "high": 1} for name in names}
    spec = StudySpec(
        name="study",
        trainer="net",
        search_space=search_space,
        trial_count=objective.trial_count,
        rung_epochs=objective.rung_epochs,
        sampler=objective.sampler,
        seconds_per_epoch=1.0,
        seed=seed,
        common_seed=False,
        total_noise=float(objective.noise_sd * objective.site_count * 2 / 3),
        allow_high_noise=True,
    )
    scenario = Scenario(
        seed=seed,
        time_limit_seconds=20_000,
        sites=SitesTable(count=objective.site_count, dropout_probability=0, training_slots=2),
        links=LinksTable(round_trip_ms=2, megabits_per_second=1000),
        studies=(StudiesTable(name="study", objective="unused", trial_count=30),),
    )
    sites = range(objective.site_count)
    simulated = SimulatedStudy(spec, objective, SearchSpace(search_space), 0, sites)
    campaign = ModelCampaign(
        scenario, [simulated], tick_seconds=0.5, groups=objective.groups.tolist()
    )
    return objective, campaign.run_campaign().state.studies[0]


def judge_study(objective, study):
    params = study.space.decode_columns(study.trials.codes)
    epochs, result = objective.rung_epochs[-1], study.recommendation
    scores = np.mean(
        [objective.compute_scores(site, params, epochs) for site in range(objective.site_count)], 0
    )
    regret = scores.max() - scores[result.trial]
    return {
        "kind": objective.kind,
        "Wrong and confirmed": float(regret > MAX_REGRET and not result.reasons),
        "Wrong": float(regret > MAX_REGRET),
        "Confirmed": float(not result.reasons),
        "Covered": float(result.lower_bound <= scores[result.trial] <= result.upper_bound),
        "Regret": regret,
        "Score": scores[result.trial],
        "Confirmations": int(study.trials.is_confirmation.sum()),
        "Seconds": study.progress.ended_time - study.progress.created_time,
    }


def judge_seed(seed, **options):
    return {"seed": seed} | judge_study(*run_study(seed, **options))


def print_table(rows):
    names = list(rows[0])[2:]
    print(f"| Studies | {' | '.join(names)} |\n{'|---' * (len(names) + 1)}|")
    for kind in KINDS:
        values = [[row[name] for name in names] for row in rows if row["kind"] == kind]
        cells = (f"{value:.3f}" for value in np.mean(values, axis=0))
        print(f"| {len(values)} {kind} | {' | '.join(cells)} |")


def run_command():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--count", type=int, default=200)
    parser.add_argument("--workers", type=int, default=1)
    parser.add_argument("--late", action="store_true", help="all sites agree at the first rung")
    parser.add_argument("--large", action="store_true", help="three to ten slow groups")
    parser.add_argument("--trial-count", type=int)
    parser.add_argument("--output", type=Path, help="a file for one JSON line per study")
    arguments = parser.parse_args()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.count)
    options = {"is_late": arguments.late, "is_large": arguments.large}
    judge = functools.partial(judge_seed, **options, trial_count=arguments.trial_count)
    with ProcessPoolExecutor(arguments.workers) as pool:
        rows = list(pool.map(judge, seeds))
    if arguments.output:
        arguments.output.write_text("".join(f"{json.dumps(row)}\n" for row in rows))
    print_table(rows)


if __name__ == "__main__":
    run_command()
