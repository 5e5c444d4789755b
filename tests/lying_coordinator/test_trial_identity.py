"""A trial has one sequence of trainer calls, and one release per rung, under all rosters."""

import random

import numpy as np
import pytest
from msgspec.structs import replace

from blindtune.protocol import messages
from blindtune.protocol.roster_changes import change_roster
from blindtune.protocol.trial_table import (
    IDS_PER_ROSTER_VERSION,
    NUMBERS_PER_ROSTER_VERSION,
)
from blindtune.schema.study import Outcome
from blindtune.site.ledger.entries import encode_entry
from tests.lying_coordinator.coordinator import LyingCoordinator, create_ids, create_terms
from tests.lying_coordinator.rank import find_computable_sums
from tests.lying_coordinator.sites import ObservedSite, create_roster

LOCKED_SITES, UNLOCKED_SITES, LATE_SITES = [0, 1], [2, 3], [4, 5]


def test_a_confirmation_is_a_new_trial_at_the_last_rung():
    coordinator = LyingCoordinator(4, 3, 0)
    ids = create_ids(coordinator.start_trials())
    promotion = coordinator.create_update(
        closed_ids=ids,
        outcomes=np.array([Outcome.PROMOTED], np.uint8),
        opened_ids=ids + 1,
        confirmation_ids=ids + 1,
    )
    coordinator.send(promotion, [0])
    new = coordinator.create_trials()
    coordinator.send(replace(new, confirmation_ids=new.opened_ids), [1])
    last_ids = new.opened_ids + 1
    coordinator.send(replace(new, opened_ids=last_ids, confirmation_ids=last_ids), [2])
    refusals = ["a confirmation is not" in "".join(coordinator.sites[i].alarms) for i in range(3)]
    assert refusals == [True, True, False]


def install_next_roster(coordinator):
    """Each site restarts from a checkpoint, which must have all that the rules need."""
    coordinator.roster = change_roster(coordinator.roster)
    coordinator.round_id = coordinator.roster.version * IDS_PER_ROSTER_VERSION
    coordinator.trial_limit = coordinator.round_id
    for site in coordinator.sites.values():
        site.entries[:] = [encode_entry(site.core.ledger.create_checkpoint())]
        site.roster = coordinator.roster
        site.restart()


def offer_trial(coordinator, id_offset, number, terms=None, is_in_sync=True):
    """Return the sites that train the trial under the new roster."""
    terms = terms or create_terms(0)
    if not is_in_sync:
        coordinator.synchronize(update=coordinator.create_update(studies=[terms]))
    coordinator.trial_limit += id_offset
    update = coordinator.create_trials(trial_numbers=create_ids([number]))
    if is_in_sync:
        coordinator.synchronize(update=replace(update, studies=[terms]))
    else:
        coordinator.send(update)
    (evaluation_id,) = update.opened_ids
    return [index for index, site in coordinator.sites.items() if evaluation_id in site.trainings]


def release_with_late_confirmers(late_view):
    """Release trial 0, with confirmers that know nothing of it, or have another id or number."""
    coordinator, cohort = LyingCoordinator(6, 4, 0), LOCKED_SITES + UNLOCKED_SITES
    coordinator.send(update := coordinator.create_trials(), cohort)
    late_update = {
        "nothing": coordinator.create_update(),
        "other id": coordinator.create_trials(trial_numbers=create_ids([0])),
        "other number": replace(update, trial_numbers=create_ids([7])),
    }[late_view]
    coordinator.send(late_update, LATE_SITES)
    round_id = coordinator.open_round(receivers=cohort)
    plan = coordinator.create_plan(round_id, update.opened_ids, [cohort], cohort)
    coordinator.send_plan(plan, cohort)
    coordinator.send_late_plan(plan, LATE_SITES)
    coordinator.finish_round(plan, cohort, LOCKED_SITES + LATE_SITES)
    assert len(find_computable_sums(coordinator)) == 1
    return coordinator


@pytest.mark.parametrize("skipped_count", [0, 1])
@pytest.mark.parametrize("is_in_sync", [True, False])
@pytest.mark.parametrize("id_offset", [0, 1, 2])
@pytest.mark.parametrize("late_view", ["nothing", "other id", "other number"])
def test_late_confirmers_do_not_help_to_release_a_trial_again(
    late_view, id_offset, is_in_sync, skipped_count
):
    coordinator = release_with_late_confirmers(late_view)
    for _ in range(skipped_count):
        install_next_roster(coordinator)
        coordinator.synchronize(LATE_SITES, coordinator.create_update(studies=[create_terms(0)]))
    install_next_roster(coordinator)
    assert offer_trial(coordinator, id_offset, 0, is_in_sync=is_in_sync) in (
        [],
        UNLOCKED_SITES,
        LATE_SITES,
    )


def test_a_restored_log_may_use_a_confirmed_id_with_a_new_number():
    install_next_roster(coordinator := release_with_late_confirmers("nothing"))
    assert offer_trial(coordinator, 0, NUMBERS_PER_ROSTER_VERSION) == coordinator.everyone


def test_a_site_refuses_the_numbers_of_a_later_roster():
    coordinator = LyingCoordinator(4, 3, 0)
    coordinator.start_trials(trial_numbers=create_ids([NUMBERS_PER_ROSTER_VERSION]))
    assert "of a later roster version" in coordinator.get_alarms()[0]


@pytest.mark.parametrize("rung_epochs", [(1, 3), (2, 3)])
def test_a_trial_continues_only_with_its_terms(rung_epochs):
    """With other rungs, a site that has its checkpoint would make other calls."""
    coordinator = LyingCoordinator(4, 3, 0)
    coordinator.start_trials()
    install_next_roster(coordinator)
    sites = offer_trial(coordinator, 0, 0, create_terms(0, rung_epochs=rung_epochs))
    assert sites == (coordinator.everyone if rung_epochs == (1, 3) else [])


@pytest.mark.parametrize("maximize", [True, False])
def test_a_built_in_metric_keeps_its_direction(maximize):
    coordinator = LyingCoordinator(4, 3, 0)
    terms = create_terms(1, metric="accuracy", maximize=maximize)
    (evaluation_id,) = coordinator.start_trials(1, 1, studies=[terms])
    assert (evaluation_id in coordinator.sites[0].trainings) == maximize


def test_late_confirmers_cannot_finish_a_plan_below_the_effective_size():
    """They cannot check the weights, but every honest survivor has."""
    coordinator, cohort = LyingCoordinator(), [0, 1, 2, 5, 6]
    fields = {"cohorts": [cohort], "split_sites": cohort[1:], "split_weights": np.array([0.01])}
    plan = coordinator.submit_round(coordinator.start_trials(), cohort, **fields)
    assert "effective cohort size" in coordinator.get_alarms()[0]
    coordinator.send_late_plan(plan)
    coordinator.finish_round(plan, cohort)
    responses = [item for site in coordinator.sites.values() for item in site.responses]
    assert not any(isinstance(item, messages.Submit | messages.Reveal) for item in responses)


@pytest.mark.parametrize(
    ("added_count", "cohort_size"),
    [
        (0, None),
        (8, 11),
        (8, None),
    ],
)
def test_a_trial_is_not_released_again_under_the_next_roster(added_count, cohort_size):
    coordinator = LyingCoordinator(4, 3, 0, group_size=4)
    coordinator.run_round(coordinator.start_trials())
    larger, coordinator.keys = create_roster(4 + added_count, 3, 0)
    added_keys = {site.name: site.identity_key for site in larger.sites[4:]}
    roster = coordinator.roster = change_roster(
        coordinator.roster, added_keys=added_keys, minimum_cohort_size=cohort_size
    )
    for index, key in enumerate(coordinator.keys):
        site = coordinator.sites.setdefault(index, ObservedSite(roster, index, key, 0))
        site.roster = roster
        site.restart()
    coordinator.everyone = coordinator.honest = list(coordinator.sites)
    coordinator.trial_limit = coordinator.round_id = roster.version * IDS_PER_ROSTER_VERSION
    coordinator.synchronize(update=coordinator.create_update(studies=[create_terms(0)]))

    (repeated_id,) = coordinator.start_trials(trial_numbers=create_ids([0]))

    ready_count = sum(repeated_id in site.trainings for site in coordinator.sites.values())
    assert ready_count < roster.minimum_cohort_size


@pytest.mark.parametrize("added_count", [0, 8])
def test_a_roster_that_trusts_the_coordinator_hides_no_new_sites(added_count):
    """No site has to install the second roster, or to consent to it."""
    first, (larger, _) = create_roster(4, 3, 0)[0], create_roster(12, 8, 0)
    keys = [(site.name, site.identity_key) for site in larger.sites[4:]]
    second = change_roster(
        first, added_keys=dict(keys[:added_count]), minimum_cohort_size=2, colluder_count=0
    )
    third = change_roster(second, added_keys=dict(keys[added_count:]), minimum_cohort_size=8)
    assert (second.first_trial_version, third.first_trial_version) == (1, 3)


@pytest.mark.parametrize("cohort_size", [8, 12])
def test_the_successor_of_a_roster_without_a_count_starts_a_new_range(cohort_size):
    """0.5.0 could have added 8 of these sites in version 2."""
    first = create_roster(12, cohort_size, 1)[0]
    assert change_roster(replace(first, version=2)).first_trial_version == 3
    assert change_roster(change_roster(first)).first_trial_version == 1


@pytest.mark.parametrize("seed", range(20))
def test_any_two_rosters_that_share_trials_have_overlapping_quorums(seed):
    rng, (larger, _) = random.Random(seed), create_roster(100, 67, 0)
    keys = {site.name: site.identity_key for site in larger.sites}
    rosters = [create_roster(12, 8, 1, group_size=4)[0]]
    for _ in range(8):
        previous = rosters[-1]
        added = list(keys.items())[previous.site_count :][: rng.choice([0, 3, 4, 8])]
        groups = previous.datasets[0].list_groups()
        revoked = rng.choice([(), rng.choice(groups), rng.choice(groups)[:1]]) * (len(groups) > 2)
        roster = change_roster(previous, added_keys=dict(added), revoked_indices=revoked)
        for earlier in rosters[roster.first_trial_version - 1 :]:
            site_count = np.union1d(*map(np.flatnonzero, (earlier.active_mask, roster.active_mask)))
            overlap = earlier.minimum_cohort_size + roster.minimum_cohort_size - len(site_count)
            assert overlap > roster.colluder_count
        if not added and not revoked:
            assert roster.first_trial_version == previous.first_trial_version
        rosters.append(roster)
