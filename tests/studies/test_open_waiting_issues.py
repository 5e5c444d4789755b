"""Studies that wait although they need not, or do not wait although they should."""

import numpy as np
import pytest

from blindtune.crypto.fixed_point import SCALE
from blindtune.protocol import records
from blindtune.protocol.bitmaps import encode_bitmap
from tests.studies.support import SITE_COUNT, ScriptedCampaign


def release_evaluation(campaign, row, score):
    ids = campaign.state.evaluations.evaluation_ids[[row]]
    totals, round_id = np.array([score * SITE_COUNT * SCALE], np.uint64), campaign.plan_round(ids)
    sites = encode_bitmap(campaign.state.roster.active_mask)
    campaign.log_event(records.RoundCommitted(round_id, sites, b"", totals, b"", []))
    outcomes = campaign.state.get_release_outcomes(ids)
    campaign.log_event(records.RoundReleased(round_id, ids, totals, outcomes))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no advice cancels an evaluation")
def test_a_study_with_a_confirmed_result_does_not_await_an_open_rival():
    campaign = ScriptedCampaign()
    study, evaluations = campaign.create_study(common_seed=False), campaign.state.evaluations
    while not (len(evaluations) > 1 and evaluations.is_confirmation.all()):
        campaign.release_evaluations()
        campaign.open_evaluations()
        if study.progress.state.is_terminal:
            pytest.fail("the study has run no rival beside its winner")
    release_evaluation(campaign, 0, 0.95)
    for _ in range(5):
        campaign.open_evaluations()
    if study.recommendation.reasons:
        pytest.fail(f"the result is provisional: {study.recommendation.reasons}")
    assert study.progress.state.is_terminal
