"""Keeps a user's studies together within the quota's `max_priority`, however many they are."""

from collections import defaultdict
from collections.abc import Iterable, Mapping

from blindtune.coordinator.state.campaign import CampaignState
from blindtune.coordinator.state.study import Study
from blindtune.schema.quotas import MAX_PRIORITY


def _get_key(study: Study) -> tuple[str | None, str]:
    return study.definition.owner, study.terms.dataset


def has_priority_limit(state: CampaignState, owner: str | None) -> bool:
    return state.quotas.get_quota(owner).max_priority < MAX_PRIORITY


def compute_weights(state: CampaignState, studies: Iterable[Study]) -> dict[int, float]:
    """Return, by index, the priority of each of the competing `studies` in the fair queue.

    Those of one owner and dataset sum to at most `max_priority`, if that is below `MAX_PRIORITY`.
    A quota that has fallen leaves them their highest priority.
    """
    by_owner = defaultdict[tuple[str | None, str], list[Study]](list)
    for study in studies:
        by_owner[_get_key(study)].append(study)
    weights: dict[int, float] = {}
    for (owner, _), own_studies in by_owner.items():
        priorities, factor = [study.spec.priority for study in own_studies], 1.0
        if has_priority_limit(state, owner):
            limit = state.quotas.get_quota(owner).max_priority
            factor = min(max(limit, *priorities) / sum(priorities), 1.0)
        weights |= {study.index: factor * study.spec.priority for study in own_studies}
    return weights


class OwnerTimes:
    """The virtual time at which each owner's next turn starts, whichever study takes it.

    A study's first turn is free, and its debt ends with it. So many short studies would take all
    slots. An owner who competes with no other has no debt.
    """

    def __init__(self) -> None:
        self._times: dict[tuple[str | None, str], float] = {}
        self._weights: dict[tuple[str | None, str], float] = {}

    def start_step(self, weights: Mapping[Study, float], virtual_time: float) -> None:
        """`weights` are those of the competing studies."""
        self._weights = defaultdict(float)
        if len({study.definition.owner for study in weights}) > 1:
            for study, weight in weights.items():
                self._weights[_get_key(study)] += weight
        debts = {key: time for key, time in self._times.items() if time > virtual_time}
        self._times = dict.fromkeys(self._weights, virtual_time) | debts

    def get_time(self, study: Study) -> float:
        return self._times.get(_get_key(study), 0.0)

    def add_cost(self, study: Study, slot_seconds: float) -> None:
        if weight := self._weights.get(key := _get_key(study)):
            self._times[key] += slot_seconds / weight
