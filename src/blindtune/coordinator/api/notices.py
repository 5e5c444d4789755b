"""Tells a researcher why a study ended early or did less than was asked, and what to do next."""

import math
import re
import shlex
from collections.abc import Iterator

import msgspec
import numpy as np

from blindtune.coordinator.api.waiting import SITE_STATUS_HINT
from blindtune.coordinator.state.failures import FailureTable
from blindtune.coordinator.state.file_results import estimate_result
from blindtune.coordinator.state.study import Study
from blindtune.coordinator.studies.enqueued import (
    exclude_indices,
    find_missing_indices,
    find_pending_indices,
    select_proposed_codes,
)
from blindtune.schema.arrays import IntArray
from blindtune.schema.goals import REQUIRED_PROBABILITY, format_probability
from blindtune.schema.study import (
    MAX_REPEAT_COUNT,
    MIN_REPEAT_COUNT,
    EndReason,
    Outcome,
    ProvisionalReason,
    Recommendation,
    ResultStatus,
    StudyState,
)
from blindtune.search.budget import LAST_STEP_TIME_FRACTION
from blindtune.search.goals.rule import MIN_RESOLVABLE_PROBABILITY

_MAX_LISTED_COUNT = 5
_LIMIT_REASONS = (
    EndReason.SITE_BUDGETS,
    EndReason.STUDY_BUDGET,
    EndReason.MAX_EPOCHS,
    EndReason.MAX_SECONDS,
)
_EXTEND = "`blindtune study extend` continues it."
_RETRY = (
    " If the cause has passed, `blindtune study extend {name} --trial-count {spec.trial_count}` "
    "continues the study."
)
# Format strings over the study's `spec`, its `name` in a command, and the logged `detail`.
_END_NOTICES = {
    EndReason.TRIAL_COUNT: "",
    EndReason.CANCELLED: "",
    EndReason.FINISHED: (
        "The study takes no further request. "
        "`blindtune study extend {name} --trial-count {spec.trial_count}` reopens it."
    ),
    EndReason.MAX_SECONDS: "The study reached max_seconds = {spec.max_seconds}. " + _EXTEND,
    EndReason.MAX_EPOCHS: "The study reached max_epochs = {spec.max_epochs}. " + _EXTEND,
    EndReason.PLATEAU: (
        "The recommendation did not improve in plateau_trials = {spec.plateau_trials} trials. "
        "`blindtune study extend {name} --trial-count {spec.trial_count}` runs the other trials."
    ),
    EndReason.SPACE_EXHAUSTED: (
        "The study has tried every configuration of its search space, and more repeats would add "
        "nothing."
    ),
    EndReason.SITE_BUDGETS: "The study ended because {detail}. See `blindtune status --sites`.",
    EndReason.STUDY_BUDGET: (
        "The study has spent its budget_fraction = {spec.budget_fraction:.4g}. "
        "`blindtune study extend {name} --trial-count {spec.trial_count}` gives it more."
    ),
    EndReason.SITE_POLICIES: (
        "The study ended because {detail}. It must fit the policy of trainer {spec.trainer!r}. "
        + SITE_STATUS_HINT
    ),
    EndReason.TRAINER_FAILURES: (
        "The study ended because {detail}. Try trainer {spec.trainer!r} with `blindtune rehearse`. "
        + SITE_STATUS_HINT
        + _RETRY
    ),
    EndReason.CHECKPOINT_FAILURES: (
        "The study ended because {detail}. Trainer {spec.trainer!r} must load the checkpoint that "
        "it saved at the previous rung. " + SITE_STATUS_HINT + _RETRY
    ),
    EndReason.DEADLINE_TOO_SHORT: (
        "The study ended because {detail}. Create it again, under a new name, with more than "
        "seconds_per_epoch = {spec.seconds_per_epoch:g}." + _RETRY
    ),
    EndReason.ABANDONED_TRIALS: "The study ended because {detail}. " + SITE_STATUS_HINT,
    EndReason.MODELS_LOST: (
        "The study ended because {detail}. After `blindtune model upload`, `blindtune study "
        "extend` continues it. Otherwise use it as the warm_start of a new study."
    ),
    EndReason.INTERNAL_ERROR: (
        "The study ended because {detail}. The replicas' output has the traceback. "
        "`blindtune study extend` runs it again."
    ),
}


def list_notices(study: Study, failures: FailureTable | None = None) -> Iterator[str]:
    """Yield the sentences of the study's notice, other than why it waits."""
    progress = study.progress
    if progress.state == StudyState.PAUSED and progress.end_detail:
        yield (
            f"The study was paused because {progress.end_detail} in each term. It had started "
            "last, so it may be the cause. The replicas' output has the traceback. "
            f"`blindtune study resume {_quote_name(study)}` continues it."
        )
    elif study.spec.compared_models and progress.end_detail:
        yield (
            f"The comparison ended because {progress.end_detail}. A site also declines a model "
            f"whose tensors differ from its template. {SITE_STATUS_HINT} `blindtune evaluate` "
            "with another --name tries again."
        )
    if study.spec.compared_models:
        return
    if messages := [job.failure for job in study.jobs.jobs.values() if job.failure is not None]:
        yield f"Jobs that failed at a worker: {len(messages)}. The latest: {messages[-1]!r}."
    if progress.is_final:
        yield from _describe_end(study)
    elif progress.state.is_terminal:
        yield "The result is being updated with the last releases."
    elif (
        np.count_nonzero(study.trials.outcomes == Outcome.ABANDONED.value) > progress.release_count
    ):
        yield (
            "Most evaluations were abandoned: trainers fail, or too few sites finish by the "
            f"deadline ({study.deadline_seconds[0]:g} s at the first rung). Check that "
            f"seconds_per_epoch = {study.spec.seconds_per_epoch:g} is realistic."
        )
    if study.spec.sampler != "external" and len(study.enqueued_codes):
        yield from _describe_enqueued(study)
    if progress.is_final:
        yield from _describe_next_step(study, failures or FailureTable())


def _quote_name(study: Study) -> str:
    """A backtick would end the notice's command, and a leading dash would start an option."""
    name = study.spec.name
    return shlex.quote(name) if name.isprintable() and not re.search("^-|`", name) else "NAME"


def _describe_end(study: Study) -> Iterator[str]:
    progress, reason = study.progress, study.progress.end_reason
    if reason is not None:
        notice = _END_NOTICES[reason]
        if study.repeat_request and reason in (EndReason.MAX_EPOCHS, EndReason.MAX_SECONDS):
            notice = f"The search reached {reason.value} before the repeats. " + _EXTEND
        if study.spec.total_noise and reason == EndReason.STUDY_BUDGET:
            notice = "The study ended because {detail}. See `blindtune quota list`." + _RETRY
        yield notice.format(spec=study.spec, name=_quote_name(study), detail=progress.end_detail)
    elif progress.state in (StudyState.BUDGET_EXHAUSTED, StudyState.INSUFFICIENT_SITES):
        yield f"The study ended because {progress.end_detail}."
    if reason in _LIMIT_REASONS and (count := progress.failure_streak):
        yield f"Evaluations at which the sites' trainers failed since the last release: {count}."


def _describe_enqueued(study: Study) -> Iterator[str]:
    state, indices = study.progress.state, find_missing_indices(study)
    if not state.is_terminal:
        indices = exclude_indices(study, indices, find_pending_indices(study))
    if len(indices):  # A proposal that was lost at a later rung has a release.
        indices = indices[~select_proposed_codes(study, study.enqueued_codes[indices], 1)]
    if len(indices):
        yield f"Enqueued configurations without a release {_list_enqueued(study, indices)}."
    if study.progress.end_reason == EndReason.ABANDONED_TRIALS:
        lost_indices = find_missing_indices(study, len(study.spec.rung_epochs))
        if len(later_indices := exclude_indices(study, lost_indices, indices)):
            listed, indices = _list_enqueued(study, later_indices), lost_indices
            yield f"Enqueued configurations whose promotion was abandoned {listed}."
    if len(indices) and state != StudyState.CANCELLED:
        yield "Enqueue them again to run them."


def _list_enqueued(study: Study, indices: IntArray) -> str:
    params = study.space.decode_params(study.enqueued_codes[indices[:_MAX_LISTED_COUNT]])
    listed = ", ".join(msgspec.json.encode(item).decode() for item in params)
    if len(indices) > len(params):
        listed += f" and {len(indices) - len(params)} more"
    return f"({len(indices)}): {listed}"


def _describe_next_step(study: Study, failures: FailureTable) -> Iterator[str]:
    progress, result, name = study.progress, study.recommendation, _quote_name(study)
    goals = result and estimate_result(study, result).goals
    if goals and goals.feasibility < REQUIRED_PROBABILITY:
        probability = format_probability(goals.feasibility)
        yield f"The closest settings meet the constraints with a probability of only {probability}."
    if result is None and progress.release_count:
        yield "No released trial can be recommended."
    elif result and result.status == ResultStatus.PROVISIONAL and not progress.acceptance:
        yield f"The result is provisional. `blindtune study accept {name}` adopts it as it is."
    else:
        return
    if progress.state == StudyState.CANCELLED:
        return
    if result and result.goals and result.goals.feasibility < MIN_RESOLVABLE_PROBABILITY:
        count = 2 * study.spec.trial_count
        yield f"`blindtune study extend {name} --trial-count {count}` searches further."
        yield "A new study with warm_start can have weaker constraints."
    elif result is None or ProvisionalReason.LOW_SCORE in (result.reasons or ()):
        count = study.spec.trial_count + 1
        yield f"`blindtune study extend {name} --trial-count {count}` tries other settings."
    elif result.reasons == (
        ProvisionalReason.OFFLINE_SITES,
    ) and failures.list_declining_sites().issuperset(result.missing_sites.offline):
        yield (
            f"`blindtune study failures {name}` says why the missing sites declined. Further "
            "confirmations help only once they accept the study."
        )
    else:
        options = _suggest_repeats(study, result)
        yield f"`blindtune study confirm {name} {options}` gathers more evidence."


def _suggest_repeats(study: Study, result: Recommendation) -> str:
    """Return the options of `study confirm`, with limits that have room for its repeats."""
    progress, spec = study.progress, study.spec
    count = max(result.confirmation_count + 1, study.repeat_count, MIN_REPEAT_COUNT)
    options = f"--repeats {(count := min(count, MAX_REPEAT_COUNT))}"
    # The result, and the baseline or its rival, each need `count` + 1 confirmations.
    training_count = 2 * (count + 1)
    epochs = progress.assigned_epochs + training_count * spec.rung_epochs[-1]
    if spec.max_epochs and epochs > spec.max_epochs:
        options += f" --max-epochs {epochs}"
    deadline_seconds = study.compute_deadline_seconds(np.array(spec.rung_epochs))[-1]
    seconds = progress.get_running_seconds(math.inf) + training_count * deadline_seconds
    seconds /= LAST_STEP_TIME_FRACTION
    if spec.max_seconds and seconds > spec.max_seconds:
        options += f" --max-seconds {math.ceil(seconds)}"
    return options
