"""Where slots are short, no site gets work that is not needed or that it cannot do."""

import pytest

from blindtune.protocol import messages
from blindtune.protocol.bitmaps import unpack_rows
from blindtune.protocol.records import EvaluationKind
from tests.scheduling.support import (
    build_campaign,
    build_fault,
    get_cohorts,
    list_assignments,
    run_campaign,
)


@pytest.mark.parametrize("kind", [EvaluationKind.PARTIAL, EvaluationKind.COMPLETE])
def test_a_disconnected_site_gets_no_offer_and_lengthens_no_other_queue(kind):
    fields = {"faults": [build_fault("disconnect_sites", 1, sites=[0, 4])], "kinds": [kind]}
    result = run_campaign(
        [1] * 12, 4, 35, studies=[{"arrival_seconds": 10}], training_slots=1, **fields
    )
    offer_counts = unpack_rows(result.state.evaluations.assigned, 12).sum(axis=0)
    assert offer_counts[:4].max() == 0 < offer_counts.max() <= 3


def test_a_lost_group_is_replaced_by_one_group_that_responds():
    faults = [
        build_fault("disconnect_sites", 1, sites=[0, 2]),
        build_fault("disconnect_sites", 12, sites=[2, 4]),
    ]
    studies = [{"arrival_seconds": 10, "concurrent_trials": 3}]
    result = run_campaign([1] * 24, 4, 40, studies=studies, training_slots=1, faults=faults)
    assignments = next(sites for sites in list_assignments(result) if sites[0][2])
    first, last = assignments
    assert 0 < (last & ~first).sum() <= 2 and not last[:2].any()


def test_a_lost_margin_is_restored():
    studies = [{"concurrent_trials": 2, "seconds_per_epoch": 20.0}]
    faults = [build_fault("disconnect_sites", 2, sites=[0, 1])]
    campaign = build_campaign([1] * 48, 20, 12, studies=studies, training_slots=1, faults=faults)
    assignments = list_assignments(campaign.run_campaign())
    assert any(sites[0][0] for sites in assignments)
    assert {sites[-1][1:].sum() for sites in assignments} <= {22, 23}


def test_sites_without_a_limit_train_every_trial_beside_sites_with_one():
    overrides = [{"sites": [0, 9], "training_slots": 1}]
    result = run_campaign([1] * 8 + [3] * 2, 4, 80, overrides=overrides)
    assert all(sites[-1][9] for sites in list_assignments(result))


def test_an_assignment_has_whole_groups_even_beyond_its_margin():
    result = run_campaign([1] * 8, 6, 40, training_slots=1, group_size=4)
    assert all(sites[0].all() for sites in list_assignments(result))


def test_a_group_that_missed_a_deadline_is_awaited_again_after_its_next_result():
    """The group is too slow at first, then as fast as the others, and then 3 times slower."""
    faults = [
        build_fault("slow_training", 0, 100, sites=[0, 2], cost_factor=20),
        build_fault("slow_training", 100, 60, sites=[0, 2], cost_factor=0.5),
        build_fault("slow_training", 160, sites=[0, 2], cost_factor=3),
    ]
    fields = {"studies": [{"concurrent_trials": 1}], "kinds": [EvaluationKind.COMPLETE]}
    sizes = get_cohorts(run_campaign([1] * 8, 4, 220, faults=faults, **fields)).sum(axis=1)
    assert (sizes[0], sizes[-1]) == (6, 8)


def test_a_confirmation_among_a_batch_of_partial_evaluations_gets_every_site():
    kinds = [EvaluationKind.PARTIAL] * 5 + [EvaluationKind.CONFIRMATION]
    studies = [{"concurrent_trials": 100}]
    result = run_campaign([1] * 12, 4, 25, studies=studies, training_slots=16, kinds=kinds)
    is_full, is_confirmation = get_cohorts(result).all(axis=1), result.state.history.is_confirmation
    assert is_confirmation.sum() > 3 and is_full[is_confirmation].all()
    assert is_full[~is_confirmation].mean() < 0.2


def test_a_site_that_hangs_is_replaced_before_the_deadline():
    faults = [build_fault("slow_training", 0, 5, sites=[0, 4], cost_factor=50)]
    studies = [{"concurrent_trials": 4}]
    result = run_campaign([1] * 12, 4, 160, studies=studies, training_slots=1, faults=faults)
    assert result.state.evaluations.opened_time.min() > result.start_time + 5


def test_a_site_that_reports_results_and_never_submits_is_covered_by_a_margin():
    campaign = build_campaign(
        [1] * 8, 4, 1500, studies=[{"seconds_per_epoch": 300.0}], training_slots=1
    )
    answer_request = campaign.sites._rounds.answer_request
    campaign.sites._rounds.answer_request = lambda sites, request: answer_request(
        sites - {0} if isinstance(request, messages.Plan) else sites, request
    )
    result = campaign.run_campaign()
    first_assignments = list_assignments(result)[0]
    assert first_assignments[0].sum() == 4 and first_assignments[0][0]
    assert result.state.evaluations.opened_time.min() > result.start_time + 100
    assert result.abandoned_count == 0
