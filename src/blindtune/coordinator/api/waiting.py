"""Why a running study trains nothing. Every replica derives it from its log and its connections."""

from typing import NamedTuple

import numpy as np

from blindtune.coordinator.api.context import ReplicaInterface
from blindtune.coordinator.api.finish_time import WINDOW_ROW_COUNT
from blindtune.coordinator.api.rollback_notice import describe_rollback_check
from blindtune.coordinator.api.version_views import lacks_sites_with_version
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.coordinator.state.study import Study
from blindtune.coordinator.studies.drivers import compute_active_study_limit
from blindtune.coordinator.studies.requested import accepts_requests, tabulate_requests
from blindtune.deployment.names import join_names
from blindtune.protocol.roster_groups import NO_GROUP_NOTICE
from blindtune.schema.api import WaitReason
from blindtune.schema.study import StudyState

RESTORED_LOG_NOTICE = (
    "The log was restored from a backup, or sites have seen entries that it lacks. No trial runs "
    "until the operator has installed the kits of `blindtune consortium reissue-roster`."
)
REQUESTS_NOTICE = (
    "Waiting for requests of `client.evaluate` or `blindtune study evaluate`. "
    "`blindtune study finish` confirms the best configuration and ends the study."
)
SITE_STATUS_HINT = "`blindtune site status` at a site has the details."
_SITE_NAMES_HINT = "`blindtune study show` names them."
# A shorter gap between two trainings is the normal latency of the search and of an offer.
MIN_IDLE_SECONDS = 10.0


class Wait(NamedTuple):
    """`anonymous_notice` replaces a `notice` that shows which sites decline or fail a study."""

    reason: WaitReason
    notice: str
    anonymous_notice: str | None = None

    @property
    def logged_notice(self) -> str:
        """Every site can get the log for its audit, and the hash chain keeps this text for good."""
        return self.anonymous_notice or self.notice


_SEARCH_WAIT = Wait(WaitReason.SEARCH, "Waiting for the search to choose the next trials.")


def find_wait(replica: ReplicaInterface, state: CampaignState, study: Study) -> Wait | None:
    """Return None for a study that proceeds, is paused or has ended."""
    if state.awaits_new_roster and not study.progress.state.is_terminal:
        return Wait(WaitReason.NEW_ROSTER, RESTORED_LOG_NOTICE)
    if study.progress.is_queued:
        return Wait(
            WaitReason.OTHER_STUDIES,
            f"Waiting for another study to end: dataset {study.dataset.name!r} runs at most "
            f"{compute_active_study_limit(state.roster.active_count)} at a time. The wait does "
            "not count towards max_seconds.",
        )
    if study.progress.state != StudyState.RUNNING:
        return None
    if notice := describe_rollback_check(replica, state):
        return Wait(WaitReason.SITES, notice)
    if wait := _find_site_wait(replica, study):
        return wait
    if lacks_sites_with_version(state, study):
        return Wait(WaitReason.TRAINER, "Waiting for sites that run the study's trainer version.")
    if study.search_error:
        notice = f"The search fails and is being retried: {study.search_error}"
        return Wait(WaitReason.SEARCH, notice)
    if wait := _find_model_wait(study):
        return wait
    if _awaits_requests(study, replica.get_time()):
        return Wait(WaitReason.REQUESTS, REQUESTS_NOTICE)
    return _find_idle_wait(state, study, replica.get_time())


def _find_model_wait(study: Study) -> Wait | None:
    if lost := study.lost_digests & {model.digest for model in study.jobs.list_used_models()}:
        return Wait(
            WaitReason.MODELS,
            f"No reachable replica has the models with the SHA-256 {join_names(sorted(lost))}. "
            "`blindtune model upload` stores such a file again."
            + " Otherwise the workers soon train them again."
            * (not study.spec.compared_models),
        )
    if not study.progress.open_count and study.awaits_model_store:
        notice = f"The replicas cannot store a model: {study.upload_problem}. Tell the operator."
        return Wait(WaitReason.MODELS, notice)
    if not study.progress.open_count and (count := len(study.jobs.list_pending_indices())):
        notice = f"Waiting for `blindtune worker` to train jobs: {count}."
        if study.progress.outage_time is not None:  # Only the leader knows the cause.
            notice += (
                " The study is also in an outage, as when the replicas cannot store a model, "
                "or sites have suspended its trainer."
            )
        return Wait(WaitReason.WORKERS, notice)
    return None


def _awaits_requests(study: Study, now: float) -> bool:
    is_idle = study.spec.sampler == "external" and accepts_requests(study, now)
    return is_idle and not tabulate_requests(study).is_outstanding.any()


def describe_missing_group(dataset_name: str) -> str:
    return f"Dataset {dataset_name!r} has no group: {NO_GROUP_NOTICE}"


def _find_site_wait(replica: ReplicaInterface, study: Study) -> Wait | None:
    roster = replica.kit.roster
    is_member = study.dataset.active_mask[: roster.site_count]
    is_connected = replica.get_connected_mask()
    connected_count = int(is_connected[: len(is_member)][is_member].sum())
    if connected_count < roster.minimum_cohort_size:
        return Wait(
            WaitReason.SITES,
            f"Waiting for sites: {connected_count} are connected to {replica.name}, and a release "
            f"needs {roster.minimum_cohort_size}. See `blindtune status --sites`.",
        )
    if not study.dataset.has_groups:
        return Wait(WaitReason.NEW_ROSTER, describe_missing_group(study.dataset.name))
    awaited_indices = replica.get_awaited_sites(study)
    silent = [roster.sites[index].name for index in awaited_indices if is_connected[index]]
    if silent and replica.is_leader:
        return Wait(
            WaitReason.SITES,
            f"Waiting for {join_names(silent)}: they are connected but do not answer the leader, "
            "as when a site's disk hangs.",
            f"Waiting for connected sites that do not answer the leader. {_SITE_NAMES_HINT}",
        )
    if awaited := [roster.sites[index].name for index in awaited_indices]:
        return Wait(
            WaitReason.SITES,
            f"Waiting for {join_names(awaited)}: without them too few groups are whole, and "
            "releases would be too noisy.",
            f"Waiting for sites, because too few groups are whole. {_SITE_NAMES_HINT}",
        )
    wait_time, indices = study.absence_wait
    indices = np.intersect1d(indices, study.absent_sites)
    if (
        len(indices)
        and study.progress.open_count
        and replica.get_time() < wait_time + MIN_IDLE_SECONDS
    ):
        return Wait(
            WaitReason.SITES,
            f"Waiting for {join_names([roster.sites[index].name for index in indices])}: a "
            "confirmation is ready at the other sites. It goes without them by its deadline.",
            f"A confirmation is waiting for absent sites. {_SITE_NAMES_HINT}",
        )
    if suspended := [roster.sites[index].name for index in study.suspended_sites]:
        return Wait(
            WaitReason.TRAINER,
            f"Trainer {study.spec.trainer!r} is suspended at {join_names(suspended)} until it "
            f"passes a health check, or its block is cleared. {SITE_STATUS_HINT}",
            f"Trainer {study.spec.trainer!r} is suspended at some sites. {_SITE_NAMES_HINT}",
        )
    if study.awaits_refunds and replica.is_leader and not study.progress.open_count:
        return Wait(
            WaitReason.BUDGET,
            "Waiting for other evaluations to close: sites have reserved the rest of their budgets "
            "for them. See `blindtune status --sites`.",
        )
    return None


def _find_idle_wait(state: CampaignState, study: Study, now: float) -> Wait | None:
    """An evaluation gets its deadline once its sites have started to train it."""
    evaluations = state.evaluations
    is_training = np.isfinite(evaluations.deadline_time)
    if (is_training & (evaluations.study_indices == study.index)).any():
        return None
    history, start = state.history, max(len(state.history) - WINDOW_ROW_COUNT, 0)
    closed_times = history.closed_time[start:][history.study_index[start:] == study.index]
    start_time = study.progress.resumed_time or study.progress.created_time
    if now < closed_times.max(initial=start_time) + MIN_IDLE_SECONDS:
        return None
    if study.awaits_leases and study.progress.waiting_count:
        notice = "Waiting for the leases of absent sites to expire, so that its trials can end."
        return Wait(WaitReason.SITES, notice)
    if study.awaits_search and not study.progress.open_count and not study.spec.shared_models:
        return _SEARCH_WAIT
    indices, counts = np.unique(evaluations.study_indices[is_training], return_counts=True)
    if names := [repr(state.studies[index].spec.name) for index in indices[np.argsort(-counts)]]:
        return Wait(
            WaitReason.SLOTS,
            f"Waiting for training slots, which other studies hold: {join_names(names)}. "
            "Pausing those frees their slots as their open trials end.",
        )
    if study.progress.open_count:
        notice = f"Waiting for the sites to start the open trials. {SITE_STATUS_HINT}"
        return Wait(WaitReason.SLOTS, notice)
    return _SEARCH_WAIT
