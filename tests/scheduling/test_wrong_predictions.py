"""A prediction may choose who trains, but costs no deadline and excludes no site for good."""

import pytest

from blindtune.protocol.records import ConfirmationsPlanned, EvaluationKind, decode_record
from tests.scheduling.support import get_cohorts, run_campaign

KINDS = [EvaluationKind.PARTIAL, EvaluationKind.COMPLETE, EvaluationKind.CONFIRMATION]


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize(("site_count", "minimum_size"), [(12, 8), (12, 4), (30, 20)])
@pytest.mark.parametrize("cost_factor", [3, 9, 12])
def test_a_training_that_exceeds_its_prediction_is_not_restarted(
    kind, site_count, minimum_size, cost_factor
):
    result = run_campaign(
        [cost_factor] * site_count,
        minimum_size,
        140,
        studies=[{"concurrent_trials": 1, "arrival_seconds": 2}],
        kinds=[kind],
        training_slots=1,
    )
    trainings = result.trainings
    sites = trainings.site_index[trainings.evaluation_id == trainings.evaluation_id[0]].tolist()
    assert len(sites) == len(set(sites))


def test_a_site_that_lost_its_confirmation_is_logged_as_unfinished():
    result = run_campaign(
        [1] * 12,
        4,
        150,
        studies=[{"concurrent_trials": 1}],
        kinds=[EvaluationKind.CONFIRMATION],
        training_slots=1,
        dropout_probability=0.1,
        mid_round_dropout_fraction=0.0,
    )
    events = (decode_record(payload).event for payload in result.payloads)
    unfinished_sites = [
        sites
        for event in events
        if isinstance(event, ConfirmationsPlanned)
        for sites in event.unfinished_sites
    ]
    assert any(unfinished_sites)
    for cohort, sites in zip(get_cohorts(result), unfinished_sites, strict=False):
        assert not cohort[sites].any()
        assert bool(sites) != cohort.all()
