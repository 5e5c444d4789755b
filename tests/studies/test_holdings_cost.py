"""Pricing the studies must not scan all open evaluations once per study."""

from unittest import mock

import numpy as np

from blindtune.coordinator.studies import holdings
from blindtune.protocol import records
from tests.studies.support import ScriptedCampaign

STUDY_COUNT, TRIAL_COUNT = 4, 5


def test_each_open_evaluation_is_priced_once():
    campaign, space = ScriptedCampaign(), {"x": {"type": "float", "low": 0.0, "high": 1.0}}
    for index in range(STUDY_COUNT):
        campaign.create_study(f"study-{index}", search_space=space)
    state, study_indices = campaign.state, np.tile(np.arange(STUDY_COUNT), TRIAL_COUNT)
    codes = np.zeros(len(study_indices))
    campaign.log_event(records.TrialsStarted(state.evaluations.trial_limit, study_indices, codes))

    with mock.patch.object(
        holdings, "sum_open_precision", wraps=holdings.sum_open_precision
    ) as sum_open_precision:
        holdings.Holdings(state, state.roster.datasets[0]).compute_unclaimed_fraction()

    assert sum_open_precision.call_count == STUDY_COUNT
    for call in sum_open_precision.call_args_list:
        _, study, rows = call.args
        assert rows.tolist() == np.flatnonzero(study_indices == study.index).tolist()
