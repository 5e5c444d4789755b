"""The layers of a site's self mask, with which a round releases only some of its totals.

Each layer has its own secret, shared with the round's threshold. A total needs all of its layers:

- The base covers every word.
- A cohort class covers its words, if the plan has several. The classes' secrets are independent.
- A deadline rank covers its words, unless it is the plan's highest. The ranks' secrets form a hash
  chain, so one yields all later ones, but no earlier one.

Before plan version 5, the base was the start of that chain, and there were no other layers.
See journal/decisions/partial-commits.md.
"""

import hashlib
from collections.abc import Sequence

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
from blindtune.protocol.messages import COHORT_CLASS_COUNT, DEADLINE_RANK_COUNT, Plan, Scope
from blindtune.schema.arrays import AnyArray, BoolArray, IntArray, UInt16Array, UInt64Array

# The indices of a site's secrets in a round.
SELF_MASK_SECRET, ESCROW_SECRET, FIRST_RANK_SECRET = 0, 1, 2
FIRST_CLASS_SECRET = FIRST_RANK_SECRET + DEADLINE_RANK_COUNT - 1
SECRET_COUNT = FIRST_CLASS_SECRET + COHORT_CLASS_COUNT


def derive_rank_secrets(secrets: UInt16Array, rank_count: int) -> UInt16Array:
    """Return `secrets` and their successors, with shape (rank_count, secrets, SECRET_WIDTH)."""
    chain = [secrets]
    for _ in range(rank_count - 1):
        sources = (
            hashlib.shake_128(b"blindtune next rank" + secret).digest(SHARE_SOURCE_SIZE)
            for secret in chain[-1].astype(SHARE_TYPE, order="C").view(KEY_TYPE).ravel().tolist()
        )
        chain.append(sample_shares(b"".join(sources), SECRET_WIDTH))
    return np.stack(chain)


def derive_layer_secrets(layer_seed: bytes) -> UInt16Array:
    """Return a site's secrets from the index `FIRST_RANK_SECRET` on."""
    source = hashlib.shake_128(b"blindtune layers" + layer_seed)
    roots = sample_shares(source.digest((1 + COHORT_CLASS_COUNT) * SHARE_SOURCE_SIZE), SECRET_WIDTH)
    return np.vstack([*derive_rank_secrets(roots[:1], DEADLINE_RANK_COUNT - 1), roots[1:]])


def derive_seeds(secrets: UInt16Array) -> AnyArray:
    """Return the mask seed of each secret, which the last axis of `secrets` holds."""
    seeds = list(map(derive_secret_key, secrets.reshape(-1, SECRET_WIDTH)))
    return np.array(seeds, KEY_TYPE).reshape(secrets.shape[:-1])


def select_base_secrets(plan: Plan, scope: Scope, survivors: BoolArray) -> IntArray:
    """Return, by site, whether a commit reveals its base or its escrow secret, as an index."""
    is_chained = scope.first_rank and not plan.has_layers
    base_index = ESCROW_SECRET + scope.first_rank if is_chained else SELF_MASK_SECRET
    return np.where(survivors, base_index, ESCROW_SECRET)


def list_layers(plan: Plan, withheld_classes: int, ranks: range) -> list[int]:
    """Return the secret indices of the other classes, and then of `ranks` in decreasing order.

    So a holder that omits the ranks that have expired sends a prefix of what was requested.
    """
    if not plan.has_layers:
        return []
    classes = range(plan.class_count if plan.class_count > 1 else 0)
    return [
        FIRST_CLASS_SECRET + index for index in classes if not withheld_classes >> index & 1
    ] + [FIRST_RANK_SECRET + rank for rank in reversed(ranks) if rank < plan.rank_count - 1]


def select_layer_words(plan: Plan, layers: Sequence[int]) -> BoolArray:
    """Return which words each of the secret indices `layers` masks, with shape (layers, words)."""
    ranks, classes = np.divmod(plan.get_word_cells(), plan.class_count)
    indices = np.array(layers)[:, None]
    is_masked = (indices == FIRST_RANK_SECRET + ranks) & (ranks < plan.rank_count - 1)
    is_masked |= indices == FIRST_CLASS_SECRET + classes
    return np.asarray(is_masked | (indices == SELF_MASK_SECRET))


def sum_self_masks(seeds: AnyArray, plan_digest: bytes, layer_words: BoolArray) -> UInt64Array:
    """Return the sum of the masks of `seeds`, which has a row for each row of `layer_words`."""
    total = np.zeros(layer_words.shape[1], np.uint64)
    for row, words in zip(seeds, layer_words, strict=True):
        indices = np.flatnonzero(words)
        total[indices] += sum_masks(row.tolist(), plan_digest, len(indices))
    return total
