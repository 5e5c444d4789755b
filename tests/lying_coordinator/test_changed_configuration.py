"""What sites enforce across datasets, and after their policy or roster has changed."""

import numpy as np
import pytest
from msgspec.structs import force_setattr, replace

from blindtune.protocol.codec import RemoteProtocolError
from blindtune.protocol.roster import build_roster
from blindtune.protocol.roster_changes import change_roster
from blindtune.protocol.roster_groups import form_groups
from blindtune.protocol.trial_table import IDS_PER_ROSTER_VERSION
from tests.lying_coordinator import sites
from tests.lying_coordinator.coordinator import LyingCoordinator, create_ids, create_terms
from tests.protocol.test_roster import find_isolated_indices_by_rank


@pytest.mark.parametrize(("has_common_groups", "expected"), [(False, {8}), (True, set())])
def test_free_releases_of_two_datasets_isolate_no_site(has_common_groups, expected):
    members = {"ct": range(12), "mri": range(9)}
    dataset_groups = {name: form_groups(indices) for name, indices in members.items()}
    if has_common_groups:
        keys = [bytes([index]) * 32 for index in range(12)]
        roster = build_roster("test", list("abcdefghijkl"), keys, dataset_members=members)
        dataset_groups = {dataset.name: dataset.list_groups() for dataset in roster.datasets}
    coordinator = LyingCoordinator(12, 7, 0, dataset_groups=dataset_groups, exposure_budget=0.0)
    coordinator.send(coordinator.create_update(studies=[create_terms(1, dataset="mri")]))
    requests = [(0, "ct", tuple(set(range(12)) - set(group))) for group in dataset_groups["ct"]]
    requests.append((1, "mri", tuple(range(9))))
    for study_index, dataset, cohort in requests:
        ids = coordinator.start_trials(1, study_index)
        plan = coordinator.run_round(ids, cohorts=[cohort], dataset=dataset)
        assert len(coordinator.signatures[plan.digest]) == 12
    assert coordinator.get_alarms() == []
    cohorts = [cohort for _, _, cohort in requests]
    assert find_isolated_indices_by_rank(cohorts, 12) == expected


@pytest.mark.parametrize(
    ("record_count", "is_trained"), [(100, False), (999, True), (1000, True), (2000, True)]
)
def test_earlier_charge_does_not_cover_a_training_with_fewer_records(
    record_count, is_trained, monkeypatch
):
    """The site pays the difference if it can afford that."""
    coordinator = LyingCoordinator(rho_budget=1e-4)
    ids = create_ids(coordinator.start_trials(assignments=[]))
    update = coordinator.create_update(opened_ids=ids, assignments=[])
    coordinator.synchronize([0], update, charged_ids=ids)
    monkeypatch.setattr(sites, "RECORD_COUNT", record_count)
    coordinator.restart_sites([0])
    assert bool(coordinator.sites[0].trainings) == is_trained
    charged_count = min(record_count, 1000) if is_trained else 1000
    spent_rho = coordinator.sites[0].core.ledger.spent_units / 2**80
    assert spent_rho == pytest.approx(0.5 / (0.2 * charged_count) ** 2, rel=5e-4)


def test_a_non_splitting_site_submits_only_with_its_whole_group(monkeypatch):
    def build_with_non_splitting_site(*arguments, **settings):
        return replace(build_roster(*arguments, **settings), non_splitting_sites=("site-0",))

    monkeypatch.setattr(sites, "build_roster", build_with_non_splitting_site)
    coordinator = LyingCoordinator(6, 4, 0, group_size=2)
    for split_sites, first_submitter in (([], 0), ([0, 1], 1)):
        plan = coordinator.run_round(coordinator.start_trials(), split_sites=split_sites)
        assert sorted(coordinator.signatures[plan.digest]) == list(range(first_submitter, 6))


@pytest.mark.parametrize("rung_epochs", [(3, 1, 9), (1, 9, 3), (1, 3, 3)])
def test_sites_refuse_rungs_that_do_not_increase(rung_epochs):
    """With (3, 1, 9), a site that missed two rungs would train 0-3-9, and its mates 0-1-3-9."""
    coordinator = LyingCoordinator()
    terms = replace(create_terms(1), rung_epochs=(1, 3, 9), total_noise=(0.2,) * 3)
    force_setattr(terms, "rung_epochs", rung_epochs)
    with pytest.raises(RemoteProtocolError, match="rung_epochs"):
        coordinator.start_trials(1, 1, studies=[terms])


def test_settings_that_are_repeated_as_a_new_trial_are_charged_again():
    coordinator, spending = LyingCoordinator(8, 6, 0, group_size=4), []
    for _ in range(2):
        plan = coordinator.run_round(coordinator.start_trials(), split_sites=range(4))
        assert len(coordinator.signatures[plan.digest]) == 8
        ledger = coordinator.sites[0].core.ledger
        spending.append([float(ledger.spent_units), float(ledger.exposure_units.total())])
        roster = coordinator.roster = change_roster(coordinator.roster)
        coordinator.trial_limit = coordinator.round_id = roster.version * IDS_PER_ROSTER_VERSION
        for site in coordinator.sites.values():
            site.roster = roster
            site.restart()
        coordinator.synchronize(update=coordinator.create_update(studies=[create_terms(0)]))
    assert np.divide(spending[1], spending[0]).tolist() == [2, 2]


def test_one_batch_of_two_datasets_is_charged_within_their_shared_budget():
    groups = {name: [[index] for index in range(7)] for name in ("ct", "mri")}
    coordinator = LyingCoordinator(dataset_groups=groups, rho_budget=2e-5)
    site = coordinator.sites[0]
    coordinator.start_trials(assignments=[])
    coordinator.start_trials(1, 1, studies=[create_terms(1, dataset="mri")], assignments=[])
    site.budget_names = {"ct": "ct", "mri": "ct"}
    coordinator.restart_sites([0])
    assert len(site.trainings) == 1
