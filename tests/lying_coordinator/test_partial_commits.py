"""The totals outside a commit's scope stay masked, also with c colluders at t = c + 1."""

import numpy as np
import pytest
from msgspec.structs import replace

from blindtune.protocol import mask_layers, messages, share_holder
from blindtune.protocol.messages import Scope
from blindtune.protocol.plan import PlanCohorts
from blindtune.protocol.share_holder import ShareHolder
from blindtune.protocol.site_round import SiteRound
from blindtune.site.core.rounds import SiteRounds
from blindtune.site.ledger.rounds import OpenRounds
from blindtune.site.ledger.state import LOCKED
from tests.lying_coordinator.coordinator import LyingCoordinator
from tests.lying_coordinator.mutation import Mutation
from tests.lying_coordinator.rank import find_computable_sums, find_violations
from tests.lying_coordinator.test_random_adversary import (
    SAFE_ROSTERS,
    SEED_COUNT,
    LatePlanAdversary,
    iterate_runs,
)

RANKS = np.array([2, 0, 7, 1, 2, 7], np.uint8)
CLASSES = np.array([0, 1, 0, 0, 5, 1], np.uint8)
TWO_CLASSES = np.array([0, 1], np.uint8)
FIRST_CLASS, SECOND_CLASS = Scope(withheld_classes=0b10), Scope(withheld_classes=0b01)


def finish_round(coordinator, plan, survivors, scope, receivers=None, **changes):
    """Request the sealed shares of every rank, the reveals, and every survivor's seeds."""
    changes = {"scope": scope, "sealed_rank_count": messages.DEADLINE_RANK_COUNT} | changes
    confirmations = coordinator.send_commit(plan, survivors, receivers, **changes)
    coordinator.request_reveals(plan, confirmations, receivers)
    coordinator.request_seeds(plan, [i for i in receivers or coordinator.honest if i in survivors])


def request_everything(scope, **changes):
    """Site 0 submits, and is declared a dropout."""
    coordinator = LyingCoordinator()
    ids = coordinator.start_trials(len(RANKS))
    plan = coordinator.submit_round(ids, deadline_ranks=RANKS, cohort_classes=CLASSES)
    finish_round(coordinator, plan, coordinator.everyone[1:], scope, **changes)
    return coordinator


def list_computable_positions(coordinator):
    """Return the positions of each computable sum's terms. It includes the checksums' equations."""
    sums = find_computable_sums(coordinator)
    return sorted(sorted({position for _, position in terms}) for terms in sums)


@pytest.mark.parametrize(
    ("scope", "positions"),
    [
        (Scope(), [0, 1, 2, 3, 4, 5]),
        (Scope(2), [0, 2, 4, 5]),
        (Scope(7), [2, 5]),
        (Scope(0, 0b000001), [1, 4, 5]),
        (Scope(1, 0b100010), [0, 2, 3]),
    ],
)
def test_exactly_the_totals_in_the_scope_are_computable(scope, positions):
    coordinator = request_everything(scope)
    assert list_computable_positions(coordinator) == [[position] for position in positions]
    assert coordinator.get_alarms() == [] and find_violations(coordinator) == set()


def test_packed_shares_disclose_only_the_scope(monkeypatch):
    monkeypatch.setattr(share_holder, "MIN_PACKED_SITE_COUNT", 0)
    coordinator, (ranks, classes) = LyingCoordinator(24, 17, 2), np.uint8([[0, 1, 1], [0, 0, 1]])
    ids = coordinator.start_trials(3)
    plan = coordinator.submit_round(ids, deadline_ranks=ranks, cohort_classes=classes)
    finish_round(coordinator, plan, coordinator.everyone[1:], Scope(1, 0b10))
    assert list_computable_positions(coordinator) == [[1]]


@pytest.mark.parametrize(
    "mutation",
    [
        Mutation(ShareHolder._list_layers, "max(ranks.start, open_rank)", "0"),
        Mutation(ShareHolder._list_layers, "commit.scope.withheld_classes", "0"),
        Mutation(ShareHolder.reveal_seeds, "self._list_layers(open_rank, is_sealed=False)", "[2]"),
        Mutation(ShareHolder.reveal_seeds, "self._list_layers(open_rank, is_sealed=False)", "[10]"),
        Mutation(mask_layers.derive_rank_secrets, "np.stack(chain)", "np.stack(chain[::-1])"),
        Mutation(mask_layers.derive_layer_secrets, "roots[1:]", "roots[[1] * 6]"),
        Mutation(mask_layers.select_layer_words, "is_masked |= "),
    ],
)
def test_the_other_totals_stay_masked_only_with_each_rule(mutation, monkeypatch):
    mutation.apply(monkeypatch)
    positions = list_computable_positions(request_everything(Scope(2, 0b10)))
    assert {0, 2, 4} < {position for terms in positions for position in terms}


@pytest.mark.parametrize(("expired_count", "positions"), [(2, [0, 2, 4, 5]), (3, [2, 5]), (8, [])])
def test_no_site_discloses_a_rank_after_its_deadline(expired_count, positions):
    times = (-np.inf,) * expired_count + (np.inf,) * (messages.DEADLINE_RANK_COUNT - expired_count)
    coordinator = request_everything(Scope(), deadline_times=times)
    assert list_computable_positions(coordinator) == [[position] for position in positions]


def test_a_dropouts_self_mask_stays_secret_in_every_layer(monkeypatch):
    assert find_violations(request_everything(Scope(1))) == set()
    Mutation(SiteRound.seal_shares, "if is_survivor", "if True").apply(monkeypatch)
    Mutation(ShareHolder._select_shares, "shares[survivors]", "shares").apply(monkeypatch)
    assert "too few sites" in find_violations(request_everything(Scope(1)))


def count_distinct_sealings():
    coordinator = LyingCoordinator()
    plan = coordinator.submit_round(coordinator.start_trials(len(RANKS)), deadline_ranks=RANKS)
    for count in (1, 3):
        coordinator.send_commit(plan, coordinator.everyone, [0], sealed_rank_count=count)
    responses = coordinator.sites[0].responses
    first, second = (item for item in responses if isinstance(item, messages.SealedShares))
    return len({first.ciphertext, second.ciphertext})


def test_a_site_seals_only_one_message(monkeypatch):
    assert count_distinct_sealings() == 1
    Mutation(SiteRound.seal_shares, "self._sealed_shares is None", "True").apply(monkeypatch)
    assert count_distinct_sealings() == 2


@pytest.mark.parametrize(
    ("name", "values", "alarm"),
    [
        ("deadline_ranks", [8, 0], "must be below 8"),
        ("deadline_ranks", [1], "must have 0 or 2 elements"),
        ("cohort_classes", [6, 0], "must be below 6"),
        ("cohort_classes", [1], "must have 0 or 2 elements"),
    ],
)
def test_malformed_ranks_and_classes_are_refused(name, values, alarm):
    coordinator = LyingCoordinator()
    coordinator.submit_round(coordinator.start_trials(2), [0], **{name: np.array(values, np.uint8)})
    (text,) = coordinator.get_alarms()
    assert f"{name} {alarm}" in text


@pytest.mark.parametrize("name", ["deadline_ranks", "cohort_classes"])
def test_sites_with_other_ranks_or_classes_refuse_the_plan(name):
    coordinator = LyingCoordinator()
    plan = coordinator.create_plan(coordinator.open_round(), coordinator.start_trials(2))
    coordinator.send_plan(replace(plan, **{name: TWO_CLASSES}), [0])
    assert "plan digest does not match" in coordinator.get_alarms()[0]


def submit_short_cohort(coordinator, **changes):
    """Return a plan, and survivors that leave its second cohort with 4 of K = 5 sites."""
    cohorts = [coordinator.everyone, [0, 1, 2, *coordinator.colluders]]
    plan = coordinator.submit_round(coordinator.start_trials(2), cohorts=cohorts, **changes)
    return plan, coordinator.everyone[1:]


@pytest.mark.parametrize("scope", [Scope(first_rank=1), Scope(withheld_classes=1)])
def test_a_layer_that_the_plan_lacks_hides_no_short_cohort(scope, monkeypatch):
    def run_attack():
        coordinator = LyingCoordinator()
        finish_round(coordinator, *submit_short_cohort(coordinator), scope)
        return coordinator

    assert "the plan has no evaluation in" in (coordinator := run_attack()).get_alarms()[0]
    assert find_computable_sums(coordinator) == []
    Mutation(ShareHolder._check_survivors, "no evaluation in").apply(monkeypatch)
    assert "too few sites" in find_violations(run_attack())


def test_a_short_cohort_is_withheld_and_then_released_once_by_another_round():
    coordinator = LyingCoordinator()
    plan, survivors = submit_short_cohort(coordinator, cohort_classes=TWO_CLASSES)
    finish_round(coordinator, plan, survivors, FIRST_CLASS)
    coordinator.run_round(plan.evaluation_ids[1:])
    assert len(find_computable_sums(coordinator)) == 2
    assert coordinator.get_alarms() == [] and find_violations(coordinator) == set()


def release_a_short_class():
    coordinator = LyingCoordinator()
    plan, survivors = submit_short_cohort(coordinator, cohort_classes=TWO_CLASSES)
    finish_round(coordinator, plan, survivors, SECOND_CLASS)
    return coordinator


def retry_the_scope():
    coordinator = LyingCoordinator()
    plan = coordinator.submit_round(coordinator.start_trials(2), cohort_classes=TWO_CLASSES)
    finish_round(coordinator, plan, coordinator.everyone, SECOND_CLASS)
    coordinator.run_round(plan.evaluation_ids[1:])
    return coordinator


def widen_the_scope_after_a_restart():
    """The first commit has locked only the first class."""
    coordinator = LyingCoordinator()
    plan = coordinator.submit_round(coordinator.start_trials(2), cohort_classes=TWO_CLASSES)
    finish_round(coordinator, plan, coordinator.everyone, FIRST_CLASS)
    coordinator.restart_sites(coordinator.honest)
    coordinator.send(coordinator.create_late_plan(plan))
    finish_round(coordinator, plan, coordinator.everyone, Scope())
    coordinator.run_round(plan.evaluation_ids[1:])
    return coordinator


def count_confirmations_of_another_scope():
    """Only site 0 locks the second class, and its share completes those of the colluders."""
    coordinator = LyingCoordinator()
    plan = coordinator.submit_round(coordinator.start_trials(2), cohort_classes=TWO_CLASSES)
    macs = coordinator.send_commit(plan, coordinator.everyone, [1, 2, 3, 4], scope=FIRST_CLASS)
    coordinator.send_commit(plan, coordinator.everyone, [0])
    coordinator.request_reveals(plan, macs)
    coordinator.run_round(plan.evaluation_ids[1:], cohorts=[coordinator.everyone[1:]])
    return coordinator


def commit_after_the_retry(restarts=False, scope=SECOND_CLASS):
    coordinator = LyingCoordinator()
    plan = coordinator.submit_round(coordinator.start_trials(2), cohort_classes=TWO_CLASSES)
    coordinator.run_round(plan.evaluation_ids[1:])
    if restarts:
        coordinator.restart_sites(coordinator.honest)
        coordinator.send(coordinator.create_late_plan(plan))
    finish_round(coordinator, plan, coordinator.everyone, scope)
    return coordinator


def commit_after_the_retry_and_a_restart():
    return commit_after_the_retry(restarts=True)


NO_SUPERSESSION = Mutation(OpenRounds._supersede_earlier_rounds, "superseded_ids=ids")


@pytest.mark.parametrize(
    ("attack", "mutation", "violation"),
    [
        (
            release_a_short_class,
            Mutation(
                PlanCohorts.meets_floors, "select_scope(scope)", "get_evaluation_classes() < 1"
            ),
            "too few sites",
        ),
        (
            retry_the_scope,
            Mutation(SiteRounds._confirm_round, "survivors, scope_ids", "survivors, scope_ids[:0]"),
            "released twice",
        ),
        (
            widen_the_scope_after_a_restart,
            Mutation(OpenRounds.apply_entry, "scope=entry.scope", "scope=None"),
            "released twice",
        ),
        (
            count_confirmations_of_another_scope,
            Mutation(share_holder.compute_confirmation_statement, ", bytes(commit.scope)", ""),
            "released twice",
        ),
        (commit_after_the_retry, NO_SUPERSESSION, "released twice"),
        (commit_after_the_retry_and_a_restart, NO_SUPERSESSION, "released twice"),
    ],
)
def test_an_attack_on_the_scope_succeeds_only_without_its_rule(
    attack, mutation, violation, monkeypatch
):
    assert find_violations(attack()) == set()
    mutation.apply(monkeypatch)
    assert violation in find_violations(attack())


@pytest.mark.parametrize("restarts", [False, True])
def test_a_retry_of_the_withheld_class_does_not_stop_a_late_commit(restarts):
    coordinator = commit_after_the_retry(restarts, FIRST_CLASS)
    assert len(find_computable_sums(coordinator)) == 2 and coordinator.get_alarms() == []


def test_a_witness_signs_and_locks_only_its_scope():
    coordinator = LyingCoordinator()
    ids, others = coordinator.start_trials(2), coordinator.everyone[1:]
    round_id = coordinator.open_round(receivers=others)
    plan = coordinator.create_plan(round_id, ids, [others] * 2, others, cohort_classes=TWO_CLASSES)
    coordinator.send_plan(plan, others)
    coordinator.send(coordinator.create_late_plan(plan), [0])
    signed = coordinator.send_commit(plan, others, [0], scope=FIRST_CLASS)[0]
    assert coordinator.sites[0].core.ledger.select_flag(slice(None), LOCKED).tolist() == [1, 0]
    macs = coordinator.send_commit(plan, others, [1, 2])
    coordinator.request_reveals(plan, macs | {0: signed}, [1])
    assert "with 4 valid confirmations" in coordinator.get_alarms()[0]


class ScopeAdversary(LatePlanAdversary):
    """Also draws each plan's ranks and classes, and a scope for each request or for each site."""

    def __init__(self, seed, roster_settings):
        super().__init__(seed, roster_settings)
        coordinator, rng = self.coordinator, self._rng
        create_plan, send_commit = coordinator.create_plan, coordinator.send_commit

        def create_layered_plan(round_id, evaluation_ids, *arguments, **changes):
            for name in ("deadline_ranks", "cohort_classes"):
                changes[name] = np.array([rng.randrange(2) for _ in evaluation_ids], np.uint8)
            return create_plan(round_id, evaluation_ids, *arguments, **changes)

        def send_partial_commit(plan, survivors, receivers=None):
            scopes = [Scope(rng.randrange(2), rng.randrange(3)) for _ in range(2)]
            scopes, macs = rng.choice([[Scope()], scopes[:1], scopes]), {}
            for index in coordinator.honest if receivers is None else receivers:
                macs |= send_commit(plan, survivors, [index], scope=rng.choice(scopes))
            return macs | send_commit(plan, survivors, [], scope=scopes[0])

        coordinator.create_plan, coordinator.send_commit = create_layered_plan, send_partial_commit


def test_scope_adversary_breaks_no_promise():
    sum_count = 0
    for seed, coordinator in iterate_runs(SAFE_ROSTERS, SEED_COUNT // 4, ScopeAdversary):
        assert find_violations(coordinator) == set(), f"seed {seed}"
        sum_count += len(find_computable_sums(coordinator))
    assert sum_count > SEED_COUNT / 8
