"""Runs the product's search and result rule against ideal sites, in virtual time."""

import heapq
from functools import partial

import numpy as np

from benchmarks.goals.problems import MAX_LATENCY_MS, SENSITIVITY, SPEED, Answer, Problem, Suite
from blindtune.coordinator.state.tables import SiteReports, StudyTrials
from blindtune.schema.study import Outcome, ResultStatus, StudySpec
from blindtune.search.advice import NEW_TRIAL, SearchLimits, Steps
from blindtune.search.results import Population
from blindtune.search.search import Search

SITE_COUNT = 8


def build_spec(
    problem: Problem, suite: Suite, concurrent_trials: int
) -> tuple[StudySpec, list[int]]:
    """Return the study, and the problem's column of each tracked metric."""
    sensitivity, speed = problem.thresholds[[SENSITIVITY, SPEED]]
    texts = {
        SENSITIVITY: f"sensitivity@0.9 >= {sensitivity}",
        SPEED: f"latency_ms <= {MAX_LATENCY_MS * (1 - speed)}",
    }
    columns = [column for column in texts if np.isfinite(problem.thresholds[column])]
    setting = {"type": "float", "low": 0, "high": 1}
    spec = StudySpec(
        name="study",
        trainer="trainer",
        metric="auc",
        search_space={f"x{index}": setting for index in range(problem.setting_count)},
        constraints=tuple(texts[column] for column in columns),
        second_objective=None if columns else "minimize latency_ms",
        measurements={"latency_ms": (0, MAX_LATENCY_MS)},
        concurrent_trials=concurrent_trials,
        seed=problem.seed,
        **suite._asdict(),
    )
    return spec, columns or [SPEED]


def run_product(
    name: str, concurrent_trials: int, problem: Problem, suite: Suite
) -> dict[str, Answer]:
    spec, columns = build_spec(problem, suite, concurrent_trials)
    search, trials, rung_count = Search(spec), StudyTrials(spec), len(spec.rung_epochs)
    trials.widen_column("cohorts", 1)
    population = Population(np.ones(SITE_COUNT), np.arange(SITE_COUNT))
    is_latency, reports = np.equal(columns, SPEED), SiteReports({}, {}, {})
    events: list[tuple[int, int, int]] = []
    now = epochs = 0
    while True:
        limits = SearchLimits(
            step_count=concurrent_trials - len(events),
            queued=Steps.create_empty(problem.setting_count),
            enqueued=trials.codes[:0],
            trial_count=spec.trial_count - int((~trials.is_confirmation).sum()),
            precision=np.inf,
            rung_precisions=np.ones(rung_count),
            confirmation_precision=1,
            epochs=suite.max_epochs - epochs,
        )
        advice = search.compute_advice(trials.get_results(population, reports), limits)
        search.run_deferred_step()
        for trial in advice.pruned_trials:
            trials.outcomes[trial, trials.outcomes[trial] == Outcome.WAITING] = Outcome.PRUNED
        steps = advice.steps
        for index, (trial, rung) in enumerate(zip(steps.trials, steps.rungs, strict=True)):
            added_epochs = spec.rung_epochs[rung]
            if trial == NEW_TRIAL:
                trial, is_confirmation = len(trials), steps.is_confirmation[index]
                trials.append_rows(1, codes=steps.codes[index], is_confirmation=is_confirmation)
            else:
                trials.outcomes[trial, rung - 1] = Outcome.PROMOTED
                added_epochs -= spec.rung_epochs[rung - 1]
            trials.outcomes[trial, rung], trials.is_complete[trial, rung] = Outcome.OPEN, True
            epochs += added_epochs
            heapq.heappush(events, (now + added_epochs, trial, rung))
        if not events:
            break
        now, trial, rung = heapq.heappop(events)
        values = problem.release_values(trials.codes[trial], spec.rung_epochs[rung])
        cell, tracked, spans = (
            (trial, rung),
            values[columns],
            np.where(is_latency, MAX_LATENCY_MS, 1),
        )
        trials.means[cell], trials.noise_sds[cell] = values[0], problem.noise_sd
        trials.tracked_means[cell] = spans * np.where(is_latency, 1 - tracked, tracked)
        trials.tracked_noise_sds[cell] = spans * problem.noise_sd
        trials.outcomes[cell] = Outcome.COMPLETED if rung == rung_count - 1 else Outcome.WAITING
        trials.cohorts[cell], trials.next_trials[trial] = 0xFF, len(trials)
        if trials.is_confirmation[trial]:
            reports.unfinished_sites[trial] = []
    result = advice.recommendation
    rows = [point.trial for point in result.goals.pareto_front] or [result.trial]
    is_confirmed = result.status == ResultStatus.CONFIRMED
    return {name: Answer(trials.codes[rows], epochs, is_confirmed, result.goals.feasibility)}


# The peers run one trial at a time, so each of their proposals knows all earlier results.
METHODS = {
    "blindtune": partial(run_product, "blindtune", 4),
    "blindtune-sequential": partial(run_product, "blindtune-sequential", 1),
}
