"""Rule 6: packs cohorts into rounds by their risk, because one short cohort aborts its round."""

import numpy as np

from blindtune.coordinator.scheduling.cohorts import DueCohorts
from blindtune.protocol.bitmaps import pack_rows
from blindtune.protocol.messages import MAX_PLAN_EVALUATIONS
from blindtune.protocol.trial_table import group_indices_by_value
from blindtune.schema.arrays import AnyArray, IntArray


def _split_rounds(rounds: list[IntArray], keys: AnyArray) -> list[IntArray]:
    return [
        positions[indices]
        for positions in rounds
        for _, indices in group_indices_by_value(keys[positions])
    ]


def pack_rounds(
    due: DueCohorts, positions: IntArray, round_limit: int, round_seconds: float
) -> list[IntArray]:
    """Divide `positions` of `due` into rounds, in the order of their need.

    Safe cohorts share a round. Others share one only with cohorts of a similar tolerance and, if
    they are urgent and `round_limit` allows it, only with identical ones. An evaluation that may
    expire within `round_seconds` would abort its round too. A minority of risky first attempts
    gets one round: by a retry, most have more sites.
    """
    risks = np.where(due.is_safe, -2, np.frexp(due.tolerances.clip(0))[1] - (due.tolerances < 0))
    is_merged = due.is_first_attempt & ~due.is_safe & (2 * due.is_safe.sum() > len(positions))
    risks[is_merged] = 0
    is_expiring = due.remaining_seconds < round_seconds
    rounds = [positions[np.argsort(due.remaining_seconds[positions], kind="stable")]]
    for keys in (due.splits_groups, due.has_slow_links, is_expiring, risks):
        rounds = _split_rounds(rounds, keys)
    if (is_isolated := due.is_urgent & ~due.is_safe & ~is_merged).any():
        keys = np.zeros(len(is_isolated), np.int64)
        bitmaps = pack_rows(due.sites[is_isolated])
        keys[is_isolated] = 1 + np.unique(bitmaps, axis=0, return_inverse=True)[1].ravel()
        if keys.max() <= round_limit and len(finer := _split_rounds(rounds, keys)) <= round_limit:
            rounds = finer
    rounds = [
        members[start : start + MAX_PLAN_EVALUATIONS]
        for members in rounds
        for start in range(0, len(members), MAX_PLAN_EVALUATIONS)
    ]
    # Prepared rounds can run out. Cohorts that need a site that has failed them come last.
    largest = max(rounds, key=len, default=None)
    rounds.sort(
        key=lambda members: (
            due.tolerances[members[0]] < 0,
            members is not largest,
            due.remaining_seconds[members[0]],
        )
    )
    return [np.sort(members) for members in rounds[:round_limit]]
