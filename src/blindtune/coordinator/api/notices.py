"""Tells a researcher why a study makes no progress, or ended before its `trial_count`."""

from blindtune.coordinator.api.context import ReplicaInterface
from blindtune.coordinator.state.study import Study
from blindtune.schema.study import EndReason, StudyState


def build_notice(replica: ReplicaInterface, study: Study, abandoned_count: int) -> str | None:
    """Return the cause and the remedy, or None for a study that proceeds normally."""
    spec, progress = study.spec, study.progress
    match progress.state:
        case StudyState.INSUFFICIENT_SITES if progress.end_reason == EndReason.DEADLINE_TOO_SHORT:
            return (
                f"The study ended because {progress.end_detail}. The first rung's deadline is "
                f"{study.deadline_seconds[0]:g} s. Create the study again, under a new name, with "
                f"more than seconds_per_epoch = {spec.seconds_per_epoch:g}."
            )
        case StudyState.INSUFFICIENT_SITES:
            return (
                f"The study ended because {progress.end_detail}. Each site's log has the details. "
                f"The study must fit the policy and the code of trainer {spec.trainer!r}."
            )
        case StudyState.BUDGET_EXHAUSTED:
            return f"The study ended because {progress.end_detail}. See `blindtune status --sites`."
        case StudyState.COMPLETED if progress.finished_count < spec.trial_count:
            limits = {"max_seconds": spec.max_seconds, "max_epochs": spec.max_epochs}
            names = [f"{name} = {limit:g}" for name, limit in limits.items() if limit is not None]
            return f"The study reached {' or '.join(names)}." if names else None
        case StudyState.RUNNING:
            return _describe_stall(replica, study, abandoned_count)
    return None


def _describe_stall(replica: ReplicaInterface, study: Study, abandoned_count: int) -> str | None:
    connected_count = int(replica.get_connected_mask().sum())
    cohort_size = replica.kit.roster.minimum_cohort_size
    if connected_count < cohort_size:
        return (
            f"Waiting for sites: {connected_count} are connected to {replica.name}, and a release "
            f"needs {cohort_size}. See `blindtune status --sites`."
        )
    if abandoned_count > study.progress.release_count:
        return (
            "Most evaluations were abandoned: trainers fail, or too few sites finish by the "
            f"deadline ({study.deadline_seconds[0]:g} s at the first rung). Check that "
            f"seconds_per_epoch = {study.spec.seconds_per_epoch:g} is realistic."
        )
    return None
