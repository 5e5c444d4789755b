"""The leader's work and the search's requests must not follow the length of a study's queue."""

from unittest import mock

import numpy as np
import pytest

from blindtune.coordinator.leader.core import LeaderCore
from blindtune.coordinator.studies import study_driver
from blindtune.protocol import records
from blindtune.search import codes as codes_module
from blindtune.search.codes import match_codes
from blindtune.simulation.model.campaign import ModelCampaign
from blindtune.simulation.scenario import load_scenario
from tests.simulation.simulation_support import create_study_table, write_scenario

QUEUE_LENGTH, CONCURRENT_TRIALS = 5000, 20


def test_a_long_queue_starts_in_order_and_requests_carry_only_its_start(tmp_path):
    keys = {"trial_count": 2 * QUEUE_LENGTH, "concurrent_trials": CONCURRENT_TRIALS}
    study = create_study_table(sampler="random", **keys)
    path = write_scenario(tmp_path, studies=[study], time_limit_seconds=12)
    campaign, requests, run_step = ModelCampaign(load_scenario(path)), [], LeaderCore.run_step

    def enqueue_and_step(core, now):
        for study in core.state.studies:
            if not len(study.enqueued_codes):
                codes = study.space.sample_codes(np.random.default_rng(0), QUEUE_LENGTH)
                core.log_events([records.TrialsEnqueued(study.index, codes.ravel())], now)
        effects = run_step(core, now)
        requests.extend(effects.proposal_requests)
        return effects

    find_pending = mock.Mock(wraps=study_driver.find_pending_indices)
    with (
        mock.patch.object(LeaderCore, "run_step", enqueue_and_step),
        mock.patch.object(study_driver, "find_pending_indices", find_pending),
    ):
        result = campaign.run_campaign()

    trials = result.state.studies[0].trials
    assert len(trials) > 2 * CONCURRENT_TRIALS
    assert trials.enqueued_index.tolist() == list(range(len(trials)))
    assert max(len(request.limits.enqueued) for request in requests) <= 2 * CONCURRENT_TRIALS
    assert requests[0].limits.enqueued_count == QUEUE_LENGTH
    assert find_pending.call_count <= result.state.log_index


@pytest.mark.parametrize("counts", [(0, 500), (500, 0), (3, 4), (20, 30_000), (30_000, 300)])
@pytest.mark.parametrize("value_count", [4, 1000])
def test_matching_codes_is_exact_and_compares_few_other_rows(counts, value_count):
    rng = np.random.default_rng(counts)
    values = np.append(rng.random(value_count).astype(np.float32), [np.nan, 0.0, -0.0])
    codes, other_codes = (rng.choice(values, (count, 6))[:, :5] for count in counts)
    shared_count = min(counts) // 2
    other_codes[:shared_count] = codes[:shared_count]
    keys, other_keys = ([row.tobytes() for row in rows] for rows in (codes, other_codes))
    shared_keys = set(keys) & set(other_keys)

    with mock.patch.object(codes_module, "_match_bytes", wraps=codes_module._match_bytes) as match:
        is_matched = match_codes(codes, other_codes)

    assert is_matched.tolist() == [key in shared_keys for key in keys]
    compared_count = sum(len(rows) for call in match.call_args_list for rows in call.args)
    equal_count = sum(key in shared_keys for key in keys + other_keys)
    assert compared_count <= equal_count + 10 + sum(counts) // 20
