"""Tells a researcher why a study makes no progress or ended early, and what its result covers."""

import numpy as np

from blindtune.coordinator.api.context import ReplicaInterface
from blindtune.coordinator.state.study import Study
from blindtune.coordinator.studies.drivers import compute_active_study_limit
from blindtune.deployment.names import join_names
from blindtune.protocol.roster_groups import NO_GROUP_NOTICE
from blindtune.schema.api import RecommendedTrial
from blindtune.schema.study import MIN_REPEAT_COUNT, EndReason, StudyState
from blindtune.search.absent_sites import select_measured_sites
from blindtune.search.confirmation import list_candidates

RESTORED_LOG_NOTICE = (
    "The log was restored from a backup, or sites have seen entries that it lacks. No trial runs "
    "until the operator has installed the kits of `blindtune consortium reissue-roster`."
)
_EXTEND = "`blindtune study extend` continues it."
_SITE_STATUS = "`blindtune site status` at a site has the details."
_RETRY = (
    " If the cause has passed, `blindtune study extend NAME --trial-count {spec.trial_count}` "
    "continues the study."
)
_UNPLANNED_WEIGHT = (
    " A site also declines if it has joined since `create` with fewer records than record_cap = "
    "{spec.record_cap}. A new study with warm_start can include it."
)
# A rung looks clipped if the mean of this many releases or more is within this many standard errors
# of the best bound, and the standard error is below this fraction of the score range.
_MIN_SATURATED_COUNT, _SATURATION_SDS, _MAX_SATURATION_ERROR = 3, 2.0, 0.02
# Format strings over the study's `spec` and the logged `detail`.
_END_NOTICES = {
    EndReason.TRIAL_COUNT: "",
    EndReason.CANCELLED: "",
    EndReason.MAX_SECONDS: "The study reached max_seconds = {spec.max_seconds}. " + _EXTEND,
    EndReason.MAX_EPOCHS: "The study reached max_epochs = {spec.max_epochs}. " + _EXTEND,
    EndReason.PLATEAU: (
        "The recommendation did not improve in plateau_trials = {spec.plateau_trials} trials. "
        "`blindtune study extend NAME --trial-count {spec.trial_count}` runs the remaining trials."
    ),
    EndReason.SPACE_EXHAUSTED: (
        "The study has tried every configuration of its search space, and more repeats would add "
        "nothing."
    ),
    EndReason.SITE_BUDGETS: "The study ended because {detail}. See `blindtune status --sites`.",
    EndReason.STUDY_BUDGET: (
        "The study has spent its budget_fraction = {spec.budget_fraction:.4g}. "
        "`blindtune study extend NAME --trial-count {spec.trial_count}` gives it more."
    ),
    EndReason.SITE_POLICIES: (
        "The study ended because {detail}. It must fit the policy of trainer {spec.trainer!r}. "
        + _SITE_STATUS
    ),
    EndReason.TRAINER_FAILURES: (
        "The study ended because {detail}. Try trainer {spec.trainer!r} with `blindtune rehearse`. "
        + _SITE_STATUS
        + _RETRY
    ),
    EndReason.CHECKPOINT_FAILURES: (
        "The study ended because {detail}. Trainer {spec.trainer!r} must load the checkpoint that "
        "it saved at the previous rung. " + _SITE_STATUS + _RETRY
    ),
    EndReason.DEADLINE_TOO_SHORT: (
        "The study ended because {detail}. Create it again, under a new name, with more than "
        "seconds_per_epoch = {spec.seconds_per_epoch:g}." + _RETRY
    ),
    EndReason.INTERNAL_ERROR: (
        "The study ended because {detail}. The replicas' output has the traceback. "
        "`blindtune study extend` runs it again."
    ),
}


def build_notice(replica: ReplicaInterface, study: Study, abandoned_count: int) -> str | None:
    """Return the cause and the remedy, or None for a study that proceeds normally."""
    progress = study.progress
    if progress.is_queued:
        return (
            f"Waiting for another study to end: dataset {study.dataset.name!r} runs at most "
            f"{compute_active_study_limit(replica.kit.roster.active_count)} at a time. The wait "
            "does not count towards max_seconds."
        )
    if progress.state.is_terminal and progress.is_result_pending:
        return "The result is being updated with the last releases."
    if progress.state == StudyState.RUNNING:
        return _describe_stall(replica, study, abandoned_count)
    if progress.end_reason is not None:
        notice = _END_NOTICES[progress.end_reason]
        if progress.end_reason == EndReason.SITE_POLICIES and study.spec.record_cap:
            notice += _UNPLANNED_WEIGHT
        return notice.format(spec=study.spec, detail=progress.end_detail) or None
    if progress.state in (StudyState.BUDGET_EXHAUSTED, StudyState.INSUFFICIENT_SITES):
        return f"The study ended because {progress.end_detail}."
    return None


def describe_missing_group(dataset_name: str) -> str:
    return f"Dataset {dataset_name!r} has no group: {NO_GROUP_NOTICE}"


def _describe_stall(replica: ReplicaInterface, study: Study, abandoned_count: int) -> str | None:
    roster = replica.kit.roster
    is_member = study.dataset.active_mask[: roster.site_count]
    connected_count = int(replica.get_connected_mask()[: len(is_member)][is_member].sum())
    if connected_count < roster.minimum_cohort_size:
        return (
            f"Waiting for sites: {connected_count} are connected to {replica.name}, and a release "
            f"needs {roster.minimum_cohort_size}. See `blindtune status --sites`."
        )
    if not study.dataset.has_groups:
        return describe_missing_group(study.dataset.name)
    if awaited := [roster.sites[index].name for index in replica.get_awaited_sites(study)]:
        return (
            f"Waiting for {join_names(awaited)}: without them too few groups are whole, and "
            "releases would be too noisy."
        )
    if suspended := [roster.sites[index].name for index in study.suspended_sites]:
        return (
            f"Trainer {study.spec.trainer!r} is suspended at {join_names(suspended)} until it "
            f"passes a health check, or its block is cleared. {_SITE_STATUS}"
        )
    if study.awaits_refunds and replica.is_leader and not study.progress.open_count:
        return (
            "Waiting for other evaluations to close: sites have reserved the rest of their budgets "
            "for them. See `blindtune status --sites`."
        )
    if study.search_error:
        return f"The search fails and is being retried: {study.search_error}"
    if abandoned_count > study.progress.release_count:
        return (
            "Most evaluations were abandoned: trainers fail, or too few sites finish by the "
            f"deadline ({study.deadline_seconds[0]:g} s at the first rung). Check that "
            f"seconds_per_epoch = {study.spec.seconds_per_epoch:g} is realistic."
        )
    return None


def describe_result(study: Study, best: RecommendedTrial | None) -> str:
    """Say how well the recommendation is confirmed, which sites it describes, and any clipping."""
    summary = _describe_confirmation(study, best)
    if best is not None and (epochs := _find_saturated_epochs(study)):
        summary += (
            f" The releases at {epochs} epochs are at the best bound of score_range = "
            f"{list(study.spec.score_range)}, to which sites clip their scores. {_SITE_STATUS}"
        )
    return summary


def _find_saturated_epochs(study: Study) -> int | None:
    """Return the epochs of the first rung whose mean release is the best possible score."""
    spec, trials = study.spec, study.trials
    low, high = spec.score_range
    gaps = high - trials.means if spec.direction == "maximize" else trials.means - low
    counts = np.maximum(np.count_nonzero(~np.isnan(gaps), axis=0), 1)
    errors = np.sqrt(np.nansum(trials.noise_sds**2, axis=0)) / counts
    is_saturated = np.nansum(gaps, axis=0) / counts < _SATURATION_SDS * errors
    is_saturated &= counts >= _MIN_SATURATED_COUNT
    is_saturated &= errors < _MAX_SATURATION_ERROR * (high - low)
    return spec.rung_epochs[is_saturated.argmax()] if is_saturated.any() else None


def _count_partial_confirmations(study: Study) -> int:
    """Return how many of the confirmations behind the result lack a site."""
    results, result = study.get_reported_results(), study.recommendation
    for trials in list_candidates(study.spec, results):
        if result and result.trial in trials:
            is_measured = select_measured_sites(results, trials[: result.confirmation_count], -1)
            return int((~is_measured & (results.population.weights > 0)).any(axis=1).sum())
    return 0


def _describe_confirmation(study: Study, best: RecommendedTrial | None) -> str:
    has_ended = study.progress.state.is_terminal
    if best is None:
        return (
            "The study ended without a recommendation." if has_ended else "No recommendation yet."
        )
    if not (count := best.confirmation_count):
        status = "Not confirmed" if has_ended else "Not confirmed yet"
        summary = (
            f"{status}: the score is an estimate, and its interval allows for a divergence at the "
            "sites that have not trained these settings through the last rung."
        )
        if best.is_baseline:
            summary += " It is the baseline."
        elif has_ended and study.spec.baseline is not None:
            summary += " The gain over the baseline is unknown."
        return summary
    confirmed = f"Confirmed by {count} fresh {'trial' if count == 1 else 'trials'}"
    summary = f"{confirmed} at every site."
    if best.missing_sites:
        summary = (
            f"{confirmed} without {join_names(best.missing_sites)}. "
            "The score was measured only at the other sites."
        )
    elif count > 1 and (partial_count := _count_partial_confirmations(study)):
        summary = f"{confirmed}, {count - partial_count} of them at every site."
    if count > MIN_REPEAT_COUNT:
        summary += " The intervals include the variance between training seeds."
    else:
        models = "that trained model" if count == 1 else "those trained models"
        summary += (
            f" The score and any gain describe {models} alone: the same settings can score "
            "differently with another seed. `blindtune study confirm NAME --repeats N` measures "
            "the settings."
        )
    if best.is_baseline and best.gain is None:
        summary += (
            " It is the baseline. Other settings may be better: none was confirmed at enough sites "
            "to tell."
        )
    elif has_ended and study.spec.baseline is not None and best.gain is None:
        summary += " The baseline has no comparable confirmation, so the gain over it is unknown."
    return summary
