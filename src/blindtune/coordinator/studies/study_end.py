"""Detects what keeps a study from ever making progress, as opposed to an outage that will pass."""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from blindtune.coordinator.state.study import Study
from blindtune.protocol.messages import DeclineReason
from blindtune.schema.arrays import BoolArray, IntArray
from blindtune.schema.study import EndReason

# Some settings fail or train longer than others, so fewer such trials in a row prove nothing.
_MIN_STREAK = 20
_MIN_PROMOTION_STREAK = 4
# If f evaluations fail per release, a streak of this times f has a probability of about 5e-5.
_STREAK_FACTOR = 10
# Sites that are slow for a while look like too short a deadline, so a study outlasts this many.
_MIN_PERIOD_COUNT = 20
# A study whose sites' budgets are running out has few releases left to wait for.
_MIN_BUDGET_PERIOD_COUNT = 8


class Ending(NamedTuple):
    """Why a study ends, and the same in words if its reason alone does not say enough."""

    reason: EndReason
    detail: str = ""


def select_final_declines(declines: IntArray) -> BoolArray:
    """Return the sites whose `DeclineReason` does not pass by itself."""
    return np.asarray((declines == DeclineReason.POLICY) | (declines == DeclineReason.BUDGET))


def find_site_shortage(
    study: Study,
    declines: IntArray,
    can_serve: Callable[[Study, BoolArray], bool],
    size: int,
    dropout_period_count: int,
) -> Ending | None:
    """Return an ending if the sites that have not declined cannot serve the study. `size` is K.

    In the last `dropout_period_count` deadlines, their dropouts have prevented every release.
    """
    by_policy, by_budget = declines == DeclineReason.POLICY, declines == DeclineReason.BUDGET
    policy_count, budget_count = int(by_policy.sum()), int(by_budget.sum())
    remaining = study.dataset.active_mask & ~by_policy & ~by_budget
    # Without a decline, a study waits, also for the next roster if its dataset has no group.
    if not policy_count + budget_count:
        return None
    shortage = f"which leaves fewer than K = {size}"
    if can_serve(study, remaining):
        if dropout_period_count < (_MIN_BUDGET_PERIOD_COUNT if budget_count else _MIN_PERIOD_COUNT):
            return None
        shortage += f" after the dropouts of the other {remaining.sum()}"
    elif remaining.sum() >= size:
        shortage += " in whole groups; the exposure budgets allow no useful release from the others"
    has_release = study.progress.release_count > 0
    if not budget_count or not can_serve(study, remaining | by_budget):
        causes = f"the policies of {policy_count} sites"
    elif policy_count and can_serve(study, remaining | by_policy) and not has_release:
        # The declines that arrive first end the study, so more policies may decline it.
        causes = f"the policies of {policy_count} sites and the budgets of {budget_count}"
    else:
        share = "" if study.spec.total_noise else " or the study's share of them"
        detail = f"{budget_count} sites have spent their budgets{share}, {shortage}"
        return Ending(EndReason.SITE_BUDGETS, detail)
    return Ending(EndReason.SITE_POLICIES, f"{causes} decline the study, {shortage}")


def find_trainer_fault(study: Study, is_final: bool = False) -> Ending | None:
    """Return an ending if failures do not look like those of some settings only.

    With `is_final` the study has no more trials, so no further evidence will come.
    """
    progress, trials = study.progress, study.trials
    has_jobs = bool(study.spec.shared_models)  # Its sites have no checkpoints.
    subject = "its workers' jobs or the sites' scoring" if has_jobs else "the sites' trainers"
    if (streak := progress.failure_streak) >= _MIN_STREAK or (is_final and streak):
        failure_ratio = (trials.has_failed.sum() - streak) / max(progress.release_count, 1)
        limit = max(_MIN_STREAK, 2 * study.spec.concurrent_trials) + _STREAK_FACTOR * failure_ratio
        if streak >= limit or (is_final and not progress.release_count):
            detail = f"{subject} failed in {streak} trials in a row"
            return Ending(EndReason.TRAINER_FAILURES, detail)
    if (streak := progress.promotion_failure_streak) >= (1 if is_final else _MIN_PROMOTION_STREAK):
        has_resumed = not np.isnan(trials.means[~trials.is_confirmation, 1]).all()
        if has_jobs and streak >= _MIN_STREAK:
            return Ending(EndReason.TRAINER_FAILURES, f"{subject} failed in {streak} promotions")
        if not has_jobs and (streak >= _MIN_STREAK or not has_resumed):
            detail = f"the sites' trainers failed to resume {streak} checkpoints in a row"
            return Ending(EndReason.CHECKPOINT_FAILURES, detail)
    if is_final and trials.has_failed[:, -1].any() and np.isnan(trials.means[:, -1]).all():
        is_failing = trials.has_failed.any(axis=0) & np.isnan(trials.means).all(axis=0)
        epochs = study.spec.rung_epochs[is_failing.argmax()]
        detail = f"{subject} failed, and no evaluation of {epochs} epochs was released"
        return Ending(EndReason.TRAINER_FAILURES, detail)
    return None


def find_short_deadline(study: Study) -> Ending | None:
    """Return an ending if the overdue trainings show that the deadlines are too short."""
    streak = study.progress.overdue_streak
    if streak < _MIN_STREAK or study.progress.overdue_period_count < _MIN_PERIOD_COUNT:
        return None
    detail = f"too few sites finished training before the deadline in {streak} trials in a row"
    return Ending(EndReason.DEADLINE_TOO_SHORT, detail)


def find_abandoned_trials(study: Study) -> Ending | None:
    """Return an ending if a study that starts no proposal lacks trials that have not failed."""
    if not study.is_enqueued_only:
        return None
    progress, trials = study.progress, study.trials
    has_failed = trials.has_failed.any(axis=1) & ~trials.is_confirmation
    count = study.spec.trial_count - progress.started_count
    if (count := count - int(has_failed[progress.first_attempt_trial :].sum())) <= 0:
        return None
    detail = f"too few sites finished {count} of its enqueued trials"
    return Ending(EndReason.ABANDONED_TRIALS, detail)
