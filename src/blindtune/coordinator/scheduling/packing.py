"""Packs the evaluations that close into rounds. One short cohort aborts its whole round (P4)."""

from dataclasses import dataclass

import numpy as np

from blindtune.protocol.bitmaps import pack_rows
from blindtune.protocol.messages import MAX_PLAN_EVALUATIONS
from blindtune.protocol.trial_table import group_indices_by_value
from blindtune.schema.arrays import BoolArray, FloatArray, IntArray


@dataclass(frozen=True)
class DueEvaluations:
    """Evaluations of one dataset that wait only for a round.

    Attributes:
        ready: Shape (evaluations, sites): the sites that a cohort may have.
        margins: The size of each cohort above K.
        slack: A round loses more sites only with `SchedulerConfig.abort_probability`.
        safe_margin: The same bound for the smallest cohort that it makes safe.
        is_urgent: The evaluation is in its deadline's reserve, or a round with it was aborted.
        is_tight: A retry may come too late, so the round's survivor floor is K.
        is_last_attempt: Every group is planned as split, so that any K survivors suffice.
        is_expiring: Its deadline will probably pass during the round, which can abort it.
        has_slow_links: The cohort has sites for which other rounds do not wait.
    """

    rows: IntArray
    ready: BoolArray
    margins: IntArray
    slack: int
    safe_margin: int
    deadlines: FloatArray
    is_urgent: BoolArray
    is_tight: BoolArray
    is_last_attempt: BoolArray
    is_expiring: BoolArray
    has_slow_links: BoolArray


def pack_rounds(due: DueEvaluations, extra_round_count: int) -> list[IntArray]:
    """Return the positions in `due` of each round's evaluations. The others wait.

    Cohorts with the `safe_margin` share a round. Riskier ones, last attempts, expiring ones and
    slow links are kept apart from it, and from each other. As far as `extra_round_count` allows,
    an urgent risky cohort shares a round only with identical ones, or else with those of its size.
    """
    risks = (due.margins < due.safe_margin).astype(np.int64) + (2 * due.margins < due.safe_margin)
    kinds = np.where(due.is_last_attempt, 6, risks + 3 * due.has_slow_links) + 7 * due.is_expiring
    # A deadline before the commit aborts the round, and the commit takes up to 2/3 of a round.
    commit_seconds = 2 / 3 * due.deadlines[due.is_expiring].max(initial=0)
    may_miss_commit = due.is_expiring & (due.deadlines < commit_seconds)
    kinds += 7 * may_miss_commit
    priorities = np.where(may_miss_commit, np.inf, due.deadlines)
    is_isolated = due.is_urgent & (risks > 0)
    rounds = [each for _, each in group_indices_by_value(kinds)]
    if is_isolated.any():
        cohorts = np.unique(pack_rows(due.ready[is_isolated]), axis=0, return_inverse=True)[1]
        sizes = np.unique(due.margins[is_isolated], return_inverse=True)[1]
        spare_count = max(extra_round_count - len(rounds), 0)
        for classes in (cohorts.ravel(), np.minimum(sizes, spare_count)):
            labels = kinds.copy()
            labels[is_isolated] += (kinds.max() + 1) * (classes + 1)
            if len(finer := group_indices_by_value(labels)) <= 1 + extra_round_count:
                rounds = [each for _, each in finer]
                break
    # The largest round always runs, and the earliest deadlines get the extra rounds.
    largest = max(rounds, key=len, default=None)
    rounds.sort(key=lambda each: (each is not largest, priorities[each].min()))
    # Prepared rounds can run out, so urgent evaluations take the first ones, by deadline.
    deadlines = np.where(due.is_urgent, priorities, np.inf)
    rounds = sorted(rounds[: 1 + extra_round_count], key=lambda each: deadlines[each].min())
    return [
        np.sort(each[np.argsort(due.deadlines[each])[:MAX_PLAN_EVALUATIONS]]) for each in rounds
    ]
