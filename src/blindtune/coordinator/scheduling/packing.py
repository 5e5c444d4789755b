"""Rule 6: packs cohorts into rounds by their risk, because one short cohort aborts its round."""

from collections.abc import Iterator

import numpy as np

from blindtune.coordinator.scheduling.cohorts import DueCohorts
from blindtune.protocol.bitmaps import pack_rows
from blindtune.protocol.messages import MAX_PLAN_EVALUATIONS
from blindtune.protocol.trial_table import group_indices_by_value
from blindtune.schema.arrays import AnyArray, IntArray

# Cohorts are divided at these margins above K, in this order. A dropout takes its group with it.
_MARGIN_THRESHOLDS = (4, 1, 8, 2)


def _divide_rounds(rounds: list[IntArray], keys: AnyArray, round_limit: int) -> list[IntArray]:
    divided: list[IntArray] = []
    for index, positions in enumerate(rounds):
        parts = [positions[indices] for _, indices in group_indices_by_value(keys[positions])]
        has_room = len(divided) + len(parts) + len(rounds) - index - 1 <= round_limit
        divided += parts if has_room else [positions]
    return divided


def _estimate_releases(due: DueCohorts, margins: IntArray) -> float:
    """Return the expected releases of a round of split groups, if its dropouts are Poisson."""
    ratios = due.mean_dropout_count / np.arange(1, margins.min() + 1)
    return float(len(margins) * np.exp(-due.mean_dropout_count) * (1 + ratios.cumprod().sum()))


def _list_keys(due: DueCohorts, positions: IntArray, round_seconds: float) -> Iterator[AnyArray]:
    yield due.splits_groups
    # There may be only one round for the last attempts, so it omits those that cost it too much.
    if len(margins := due.margins[positions[due.splits_groups[positions]]]):
        min_margin = max(
            np.unique(margins).tolist(),
            key=lambda margin: _estimate_releases(due, margins[margins >= margin]),
        )
        yield due.splits_groups & (due.margins < min_margin)
    yield from (due.is_safe, due.remaining_seconds < round_seconds)
    # A large round is slow, so retries go ahead of a backlog. A few would use up its rounds.
    has_retries = 8 * (~due.is_first_attempt[positions]).sum() > len(positions)
    yield due.is_first_attempt & has_retries & (2 * len(positions) > MAX_PLAN_EVALUATIONS)
    yield due.has_slow_links
    # A minority of risky first attempts gets one round: by a retry, most have more sites.
    is_risky = ~due.is_safe & ~(due.is_first_attempt & (2 * due.is_safe.sum() > len(positions)))
    if is_risky[positions].any():
        yield from (is_risky & (due.margins >= margin) for margin in _MARGIN_THRESHOLDS)
        yield is_risky & due.needs_doubtful
        bitmaps = pack_rows(due.sites) * (is_risky & due.is_urgent)[:, None]
        yield np.unique(bitmaps.view(f"V{bitmaps.shape[1]}").ravel(), return_inverse=True)[1]


def pack_rounds(
    due: DueCohorts, positions: IntArray, round_limit: int, round_seconds: float
) -> list[IntArray]:
    """Divide `positions` of `due` into rounds, in the order of their need.

    Safe cohorts share a round. An evaluation that may expire within `round_seconds` would abort its
    round, and a slow link would delay it. As far as `round_limit` allows, risky cohorts share a
    round only with those of a similar margin and, if they are urgent, only with identical ones.
    """
    rounds = [positions[np.argsort(due.remaining_seconds[positions], kind="stable")]]
    urgencies = 2 * due.is_last_attempt + 2 * (due.remaining_seconds < round_seconds)
    urgencies += due.is_safe & ~due.is_first_attempt & ~due.is_last_attempt

    def compute_priority(members: IntArray) -> tuple[int, float]:
        is_split = due.splits_groups[members].any()
        count = _estimate_releases(due, due.margins[members]) if is_split else len(members)
        return urgencies[members].max(initial=0), count

    for keys in _list_keys(due, positions, round_seconds):
        rounds = _divide_rounds(rounds, keys, round_limit)
        rounds.sort(key=compute_priority, reverse=True)
    return [
        np.sort(members[start : start + MAX_PLAN_EVALUATIONS])
        for members in rounds
        for start in range(0, len(members), MAX_PLAN_EVALUATIONS)
    ]
