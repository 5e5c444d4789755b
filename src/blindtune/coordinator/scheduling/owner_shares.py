"""Keeps a user's studies together within the quota's `max_priority`, however many they are."""

from collections import defaultdict
from collections.abc import Iterable

from blindtune.coordinator.state.campaign import CampaignState
from blindtune.coordinator.state.study import Study
from blindtune.schema.quotas import MAX_PRIORITY


def compute_weights(state: CampaignState, studies: Iterable[Study]) -> dict[int, float]:
    """Return, by index, the priority of each of the competing `studies` in the fair queue.

    Those of one owner and dataset sum to at most `max_priority`, if that is below `MAX_PRIORITY`.
    A quota that has fallen leaves them their highest priority.
    """
    by_owner = defaultdict[tuple[str | None, str], list[Study]](list)
    for study in studies:
        by_owner[study.definition.owner, study.terms.dataset].append(study)
    weights: dict[int, float] = {}
    for (owner, _), own_studies in by_owner.items():
        priorities, factor = [study.spec.priority for study in own_studies], 1.0
        if (limit := state.quotas.get_quota(owner).max_priority) < MAX_PRIORITY:
            factor = min(max(limit, *priorities) / sum(priorities), 1.0)
        weights |= {study.index: factor * study.spec.priority for study in own_studies}
    return weights
