"""What a site is charged for datasets, weights, reported metrics, failures and retries."""

import numpy as np
import pytest
from msgspec.structs import replace

from blindtune.coordinator.state.release import decode_release
from blindtune.protocol import messages
from blindtune.schema.study import MAX_RUNG_COUNT, Outcome
from blindtune.site.core.budgets import summarize_spending
from blindtune.site.ledger.state import LedgerState
from tests.lying_coordinator.coordinator import LyingCoordinator, create_ids, create_terms
from tests.lying_coordinator.mutation import Mutation
from tests.lying_coordinator.rank import find_computable_sums, find_violations

# The cost of one value: (1 / 1000 records) ** 2 / (2 * 0.2 ** 2).
RHO = 1.25e-5
DATASET_GROUPS = {"ct": [[0, 1], [2, 3], [4, 5], [6, 7]], "mri": [[0, 2], [3, 4], [5, 6, 7]]}
MRI_MEMBERS = [0, 2, 3, 4, 5, 6, 7]


def get_spending(site, dataset="default"):
    hello = next(item for item in site.responses[::-1] if isinstance(item, messages.Hello))
    return pytest.approx(summarize_spending(hello.profile, site.core.ledger)[dataset], rel=1e-3)


def create_two_datasets(**policy):
    coordinator = LyingCoordinator(
        8, 5, 0, dataset_groups=DATASET_GROUPS, exposure_budget=50.0, **policy
    )
    coordinator.send(coordinator.create_update(studies=[create_terms(1, dataset="mri")]))
    return coordinator


def split_first_group(coordinator, study_index):
    """Release site 0 without the other member of its group, at an exposure of 25."""
    dataset, cohort = ("mri", [0, 3, 4, 5, 6, 7]) if study_index else ("ct", MRI_MEMBERS)
    ids = coordinator.start_trials(1, study_index)
    coordinator.run_round(ids, cohorts=[cohort], split_sites=[0], slack=0, dataset=dataset)


def test_datasets_with_different_members_need_no_split_release():
    coordinator = create_two_datasets()
    coordinator.run_round(coordinator.start_trials(1, 0))
    coordinator.run_round(coordinator.start_trials(1, 1), cohorts=[MRI_MEMBERS], dataset="mri")
    assert list(map(len, find_computable_sums(coordinator))) == [8, 7]
    assert (find_violations(coordinator), coordinator.get_alarms()) == (set(), [])
    assert get_spending(coordinator.sites[0], "mri") == (RHO, 0)
    assert get_spending(coordinator.sites[1], "mri") == (0, 0)


@pytest.mark.parametrize(("mri_budget_name", "release_count"), [("mri", 4), ("ct", 2)])
def test_exposure_is_bounded_for_each_budget(mri_budget_name, release_count):
    coordinator = create_two_datasets(budget_names={"ct": "ct", "mri": mri_budget_name})
    for study_index in (0, 1) * 3:
        split_first_group(coordinator, study_index)
    assert len(find_computable_sums(coordinator)) == release_count
    assert find_violations(coordinator) == set()


@pytest.mark.parametrize(("mri_budget_name", "training_count"), [("mri", 4), ("ct", 2)])
def test_rho_is_bounded_for_each_budget(mri_budget_name, training_count):
    budget_names = {"ct": "ct", "mri": mri_budget_name}
    coordinator = create_two_datasets(rho_budget=2.1 * RHO, budget_names=budget_names)
    for study_index in (0, 1):
        coordinator.start_trials(3, study_index)
    assert len(coordinator.sites[0].trainings) == training_count


def test_evaluation_that_an_update_lists_repeatedly_is_refunded_once():
    coordinator = LyingCoordinator()
    first, second, _ = coordinator.start_trials(3)
    ledger = coordinator.sites[0].core.ledger
    charged_units = ledger.spent_units
    update = coordinator.create_update(
        closed_ids=create_ids([first]),
        outcomes=np.array([Outcome.PRUNED], np.uint8),
        waiting_ids=create_ids([first, second, second]),
    )
    coordinator.send(update)
    assert 3 * ledger.spent_units == charged_units > 0


def test_dataset_that_the_policy_omits_counts_towards_every_budget():
    coordinator = create_two_datasets()
    split_first_group(coordinator, 0)
    coordinator.sites[0].budget_names = {"mri": "mri"}
    coordinator.restart_sites([0])
    assert get_spending(coordinator.sites[0], "mri") == (RHO, 25)


@pytest.mark.parametrize("is_rule_removed", [False, True])
def test_failed_training_is_charged_permanently_and_runs_once(is_rule_removed, monkeypatch):
    if is_rule_removed:
        Mutation(LedgerState.select_permanent, " | FAILED", "").apply(monkeypatch)
    coordinator = LyingCoordinator(rho_budget=2.1 * RHO)
    site = coordinator.sites[0]
    site.is_failing = True
    for _ in range(5):
        (evaluation_id,) = coordinator.start_trials()
        training = site.trainings.get(evaluation_id)
        coordinator.restart_sites([0])
        assert site.trainings.get(evaluation_id) is training
        coordinator.close_evaluation(evaluation_id, Outcome.ABANDONED)
    assert len(site.trainings) == (5 if is_rule_removed else 2)


@pytest.mark.parametrize("events", ["fail close", "close fail", "fail score restart close"])
def test_failed_attempt_is_charged_once_whatever_becomes_of_its_retry(events, monkeypatch):
    coordinator = LyingCoordinator()
    site = coordinator.sites[0]
    with monkeypatch.context() as patch:
        patch.setattr(site.core, "handle_results", lambda *_: None)
        (evaluation_id,) = coordinator.start_trials()
    for event in events.split():
        if event == "fail":
            site.core.handle_failed_attempt(0, evaluation_id, is_confirmation=False)
        elif event == "score":
            site.core.handle_results(create_ids([evaluation_id]), np.array([0.5]))
        elif event == "restart":
            coordinator.restart_sites([0])
            assert site.core._assignments.select_servable(create_ids([evaluation_id])).all()
        else:
            coordinator.close_evaluation(evaluation_id, Outcome.ABANDONED)
        coordinator.send(coordinator.create_update())
    coordinator.restart_sites([0])
    assert get_spending(site) == (RHO, 0)


def test_old_disk_restores_its_exposure_and_pays_for_no_retry():
    coordinator = LyingCoordinator(exposure_budget=50.0)
    ids, site = coordinator.start_trials(), coordinator.sites[0]
    backup = list(site.entries)
    coordinator.submit_round(ids, split_sites=[0])
    site.entries = backup
    site.restart()
    statement = messages.ExposureStatement({"default": 40.0}, create_ids(ids), np.array([25.0]))
    coordinator.synchronize([0], exposure=statement)
    assert 0 in coordinator.signatures[coordinator.submit_round(ids, split_sites=[0]).digest]
    assert get_spending(site) == (RHO, 40)


def decode_without_noise(coordinator, plan):
    ledger = coordinator.sites[0].core.ledger
    submissions = [site.submissions[-1] for site in coordinator.sites.values()]
    totals = sum(submission.remove_masks() - submission.noise for submission in submissions)
    return decode_release(
        plan.evaluation_ids,
        totals.astype(np.uint64),
        plan=plan,
        survivors=coordinator.roster.active_mask,
        roster=coordinator.roster,
        catalog=ledger.catalog,
        trials=ledger.trials,
        record_counts=np.ones(coordinator.roster.site_count, np.int64),
    )


def test_members_of_a_group_use_the_lowest_of_their_weights():
    coordinator = LyingCoordinator(6, 4, 0, group_size=2)
    terms = create_terms(1, site_weights=(1.0, 0.5, 1.0, 1.0, 0.2, 0.9))
    ids = coordinator.start_trials(1, 1, studies=[terms])
    changes = {"cohorts": [range(5)], "split_sites": [4], "split_weights": np.array([0.1])}
    release = decode_without_noise(coordinator, coordinator.run_round(ids, **changes))
    scores = [site.trainings[ids[0]].score for site in coordinator.sites.values()]
    assert release.means == pytest.approx([np.average(scores, weights=[0.5, 0.5, 1, 1, 0.02, 0])])
    assert release.effective_sizes == pytest.approx([3.02**2 / 2.5004])
    assert get_spending(coordinator.sites[0]) == (RHO / 4, 0)


def start_reporting_study(is_confirmation):
    coordinator = LyingCoordinator(4, 3, 0)
    metrics = {"reported_metrics": ("log_loss@4", "brier"), "reported_noise": (0.2, 0.4)}
    terms = create_terms(1, metric="accuracy", **metrics)
    terms = replace(terms, rung_epochs=(3,), total_noise=(0.2,))
    confirmation_ids = create_ids([coordinator.trial_limit * MAX_RUNG_COUNT] * is_confirmation)
    ids = coordinator.start_trials(2, 1, studies=[terms], confirmation_ids=confirmation_ids)
    for site in coordinator.sites.values():
        site.core.ledger.reported_scores[ids[0]] = [3.0, np.nan if site.index else 0.2]
    counts = np.array([2, 0], np.uint8)
    return coordinator, coordinator.submit_round(ids, split_sites=[0], extra_value_counts=counts)


def test_confirmation_releases_and_pays_for_its_reported_metrics():
    coordinator, plan = start_reporting_study(is_confirmation=True)
    release = decode_without_noise(coordinator, plan)
    ((position, (means, noise_sds)),) = release.reported.items()
    assert (position, len(release.means)) == (0, 2)
    assert means == pytest.approx([3.0, 0.8])
    assert noise_sds == pytest.approx(release.noise_sds[0] * np.array([4, 2]), rel=1e-5)
    assert get_spending(coordinator.sites[0]) == (3.25 * RHO, 3.25 * 25)


def test_only_a_confirmation_has_reported_metrics():
    coordinator, _ = start_reporting_study(is_confirmation=False)
    assert coordinator.sites[0].submissions == []
    assert "outside a confirmation" in coordinator.get_alarms()[0]
