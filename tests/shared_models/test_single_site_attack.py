"""A model that inverts its predictions at every site but one estimates no better than P0 allows.

The sites' own scorer computes the scores, and their cores charge, add noise and submit. The
attacker knows the sum of the uninverted scores exactly, and controls one site.
"""

import math

import numpy as np
import pytest

from blindtune.crypto.fixed_point import SCALE
from blindtune.privacy.exposure import DEFAULT_EXPOSURE_BUDGET
from blindtune.schema.shared_models import ModelSource
from tests.lying_coordinator.test_shared_models import (
    TRUSTED_SOURCE,
    create_coordinator,
    offer_model,
)
from tests.shared_models.support import (
    create_request,
    create_scorer,
    create_site,
    replace_block_waits,
)

# The first unit is active only for scanner 1, and the second, with the opposite sign, elsewhere.
INVERTING_WEIGHTS = {"hidden": np.array([[1.0, -1], [100, -100], [-90, 10]]), "output": np.ones(2)}
P0_ERROR = 1 / math.sqrt(2 * DEFAULT_EXPOSURE_BUDGET)


async def score_at_sites(directory, site_count):
    scores = []
    for index in range(site_count):
        path = directory / str(index)
        policy = create_site(path, index, scanner=index == 0, separation=1 + index % 3 / 4)
        scores += await create_scorer(path, policy).score_untrusted(
            create_request(INVERTING_WEIGHTS)
        )
    return scores


def estimate_target_score(scores, source, total_noise, seed, max_release_count=10):
    """Repeat the model until a site refuses. Return the estimate, and the number of releases."""
    site_count = len(scores) + 1
    shape = site_count, site_count, 1, 4
    coordinator, totals = create_coordinator(source, total_noise, shape, seed, metric="auc"), []
    for site, score in zip(coordinator.sites.values(), scores, strict=True):
        site.compute_score = lambda evaluation_id, score=score: score
    while len(totals) < max_release_count:
        coordinator.submit_round(offer_model(coordinator), slack=0)
        submissions = [site.submissions[len(totals) :] for site in coordinator.sites.values()]
        if not all(submissions):
            break
        totals.append(sum(item.remove_masks()[0] for (item,) in submissions) / SCALE)
    uninverted_sum = scores[0] + sum(1 - score for score in scores[1:])
    return (np.mean(totals) + uninverted_sum - (len(scores) - 1)) / 2, len(totals)


def measure_error(scores, source, total_noise, repeat_count):
    results = [estimate_target_score(scores, source, total_noise, s) for s in range(repeat_count)]
    estimates, release_counts = np.array(results).T
    return math.sqrt(np.mean((estimates - scores[0]) ** 2)), set(release_counts.tolist())


async def test_untrusted_model_estimates_no_better_than_p0_allows(tmp_path, monkeypatch):
    replace_block_waits(monkeypatch)
    scores = await score_at_sites(tmp_path, 3)
    assert scores[0] > 0.7 and max(scores[1:]) < 0.3

    # Each noise spends all that untrusted models may: half of the budget.
    for total_noise, release_count in ((0.283, 1), (0.566, 4)):
        error, release_counts = measure_error(scores, ModelSource(), total_noise, 100)
        assert release_counts == {release_count}
        assert error > P0_ERROR and error == pytest.approx(math.sqrt(2) * P0_ERROR, rel=0.2)

    # The attack itself works: a trusted supplier gets far below that bound.
    assert measure_error(scores, TRUSTED_SOURCE, 0.2, 10)[0] < P0_ERROR / 2
