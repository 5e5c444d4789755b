"""Lets a round release its later deadlines, while the totals that have expired stay masked.

A plan ranks its evaluations by their deadlines, and each rank has its own part of a site's self
mask. The secrets of these parts form a hash chain, and each has shares with the round's threshold.
So one share per survivor still unmasks a rank and all later ones, but no earlier one.
See journal/decisions/expiring-evaluations.md.
"""

import hashlib

import numpy as np

from blindtune.crypto.masks import sum_masks
from blindtune.crypto.pair_keys import KEY_TYPE
from blindtune.crypto.shamir import (
    SECRET_WIDTH,
    SHARE_SOURCE_SIZE,
    SHARE_TYPE,
    derive_secret_key,
    sample_shares,
)
from blindtune.protocol.messages import DEADLINE_RANK_COUNT, NO_BYTES
from blindtune.schema.arrays import (
    AnyArray,
    BoolArray,
    FloatArray,
    UInt8Array,
    UInt16Array,
    UInt64Array,
)


def rank_deadlines(
    deadline_times: FloatArray, rank_count: int, round_trip_seconds: float
) -> UInt8Array:
    """Return `Plan.deadline_ranks`. Each rank but the last spans at most one round trip.

    A release follows its commit by that long. So once a deadline has passed before the commit, the
    rest of its rank cannot be released either.
    """
    ranks = np.zeros(len(deadline_times), np.uint8)
    for rank in range(rank_count - 1):
        first_time = deadline_times[ranks == rank].min(initial=np.inf)
        ranks += deadline_times > first_time + round_trip_seconds
    return ranks if ranks.any() else NO_BYTES


def find_first_rank(ranks: UInt8Array, is_open: BoolArray) -> int | None:
    """Return the rank from which on exactly the open evaluations are unmasked, if there is one."""
    first_rank = int(ranks[is_open].min(initial=DEADLINE_RANK_COUNT))
    return first_rank if is_open.any() and (is_open == (ranks >= first_rank)).all() else None


def derive_rank_secrets(secrets: UInt16Array, rank_count: int) -> UInt16Array:
    """Return `secrets` and their successors, with shape (rank_count, secrets, SECRET_WIDTH)."""
    chain = [secrets]
    for _ in range(rank_count - 1):
        sources = (
            hashlib.shake_128(b"blindtune next rank" + secret.tobytes()).digest(SHARE_SOURCE_SIZE)
            for secret in chain[-1].astype(SHARE_TYPE)
        )
        chain.append(sample_shares(b"".join(sources), SECRET_WIDTH))
    return np.stack(chain)


def derive_rank_seeds(secrets: UInt16Array, rank_count: int) -> AnyArray:
    """Return the mask seeds of `derive_rank_secrets`, with shape (rank_count, secrets)."""
    chain = derive_rank_secrets(secrets, rank_count).reshape(-1, SECRET_WIDTH)
    return np.array(list(map(derive_secret_key, chain)), KEY_TYPE).reshape(rank_count, -1)


def sum_self_masks(seeds: AnyArray, plan_digest: bytes, word_ranks: UInt8Array) -> UInt64Array:
    """Return the sum of the self masks. `seeds` has one row for each of the highest ranks.

    The words of the lower ranks are 0.
    """
    total = np.zeros(len(word_ranks), np.uint64)
    for rank, row in enumerate(seeds, int(word_ranks.max()) + 1 - len(seeds)):
        indices = np.flatnonzero(word_ranks == rank)
        total[indices] = sum_masks(row.tolist(), plan_digest, len(indices))
    return total
