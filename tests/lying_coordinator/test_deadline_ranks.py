"""The totals below a commit's `first_rank` stay masked, also with c colluders at t = c + 1."""

import numpy as np
import pytest

from blindtune.protocol import deadline_ranks, messages, share_holder
from blindtune.protocol.share_holder import ShareHolder
from blindtune.protocol.site_round import SiteRound
from tests.lying_coordinator.coordinator import LyingCoordinator
from tests.lying_coordinator.mutation import Mutation
from tests.lying_coordinator.rank import find_computable_sums, find_violations
from tests.lying_coordinator.test_random_adversary import (
    SAFE_ROSTERS,
    SEED_COUNT,
    LatePlanAdversary,
    iterate_runs,
)

RANKS = np.array([2, 0, 3, 1, 2], np.uint8)
UNPACKED_ROSTER, PACKED_ROSTER = (7, 5, 2), (24, 17, 2)


@pytest.fixture(autouse=True)
def rank_small_rosters(monkeypatch):
    """Rosters that are too small to pack get ranks too, because their attacks are much faster."""
    monkeypatch.setattr(share_holder, "MIN_PACKED_SITE_COUNT", 0)
    Mutation(share_holder.count_secrets, "sharing.is_packed", "True").apply(monkeypatch)


def request_everything(first_rank, roster_settings=UNPACKED_ROSTER):
    """Site 0 submits, and is declared a dropout."""
    coordinator = LyingCoordinator(*roster_settings)
    plan = coordinator.submit_round(coordinator.start_trials(len(RANKS)), deadline_ranks=RANKS)
    confirmations = coordinator.send_commit(plan, coordinator.everyone[1:], first_rank=first_rank)
    coordinator.request_reveals(plan, confirmations)
    coordinator.request_seeds(plan, coordinator.honest[1:])
    return coordinator


def list_computable_ranks(coordinator):
    """Return, per computable sum, the ranks of its terms."""
    sums = find_computable_sums(coordinator)
    return sorted(sorted({int(RANKS[position]) for _, position in terms}) for terms in sums)


@pytest.mark.parametrize("roster_settings", [UNPACKED_ROSTER, PACKED_ROSTER])
@pytest.mark.parametrize("first_rank", range(messages.DEADLINE_RANK_COUNT))
def test_exactly_the_totals_from_the_first_rank_on_are_computable(first_rank, roster_settings):
    coordinator = request_everything(first_rank, roster_settings)
    expected = [[rank] for rank in sorted(RANKS.tolist()) if rank >= first_rank]
    assert list_computable_ranks(coordinator) == expected
    assert find_violations(coordinator) == set()
    assert coordinator.get_alarms() == []


@pytest.mark.parametrize(
    "mutation",
    [
        Mutation(ShareHolder._select_shares, "[participants], first_rank)", "[participants], 0)"),
        Mutation(ShareHolder._encode_self_mask_secret, "chain[-1]", "chain[0]"),
        Mutation(deadline_ranks.derive_rank_secrets, "np.stack(chain)", "np.stack(chain[::-1])"),
    ],
)
def test_an_expired_total_stays_masked_only_with_each_rule(mutation, monkeypatch):
    mutation.apply(monkeypatch)
    with_rules = [[rank] for rank in sorted(RANKS.tolist()) if rank >= 2]
    assert list_computable_ranks(request_everything(2)) != with_rules


def test_a_dropouts_self_mask_stays_secret_at_every_rank(monkeypatch):
    assert find_violations(request_everything(1)) == set()
    Mutation(SiteRound.seal_shares, "if is_survivor", "if True").apply(monkeypatch)
    assert "too few sites" in find_violations(request_everything(1))


def count_distinct_sealings():
    coordinator = LyingCoordinator()
    plan = coordinator.submit_round(coordinator.start_trials(len(RANKS)), deadline_ranks=RANKS)
    for first_rank in (1, 0):
        coordinator.send_commit(plan, coordinator.everyone, [0], first_rank=first_rank)
    responses = coordinator.sites[0].responses
    first, second = (item for item in responses if isinstance(item, messages.SealedShares))
    return len({first.ciphertext, second.ciphertext})


def test_a_site_seals_for_only_one_rank(monkeypatch):
    assert count_distinct_sealings() == 1
    Mutation(SiteRound.seal_shares, "self._sealed_shares is None", "True").apply(monkeypatch)
    assert count_distinct_sealings() == 2


@pytest.mark.parametrize(
    ("ranks", "alarm"), [([4, 0], "must be below 4"), ([1], "must have 0 or 2 elements")]
)
def test_malformed_ranks_are_refused(ranks, alarm):
    coordinator = LyingCoordinator()
    coordinator.submit_round(
        coordinator.start_trials(2), [0], deadline_ranks=np.array(ranks, np.uint8)
    )
    (text,) = coordinator.get_alarms()
    assert f"deadline_ranks {alarm}" in text


def test_a_round_without_ranks_refuses_a_later_rank(monkeypatch):
    monkeypatch.undo()
    coordinator = request_everything(1)
    assert "no shares for first_rank = 1" in coordinator.get_alarms()[0]
    assert find_computable_sums(coordinator) == []


class RankAdversary(LatePlanAdversary):
    """Also draws the ranks of each plan, and a `first_rank` for each request or for each site."""

    def __init__(self, seed, roster_settings):
        super().__init__(seed, roster_settings)
        coordinator, rng = self.coordinator, self._rng
        create_plan, send_commit = coordinator.create_plan, coordinator.send_commit

        def create_ranked_plan(round_id, evaluation_ids, *arguments, **changes):
            ranks = np.array([rng.randrange(4) for _ in evaluation_ids], np.uint8)
            return create_plan(
                round_id, evaluation_ids, *arguments, deadline_ranks=ranks, **changes
            )

        def send_ranked_commit(plan, survivors, receivers=None):
            first_ranks = rng.choice([[0], [rng.randrange(4)], range(4)])
            for index in coordinator.honest if receivers is None else receivers:
                send_commit(plan, survivors, [index], first_rank=rng.choice(first_ranks))
            return send_commit(plan, survivors, [])

        coordinator.create_plan, coordinator.send_commit = create_ranked_plan, send_ranked_commit


def test_rank_adversary_breaks_no_promise():
    sum_count = 0
    for seed, coordinator in iterate_runs(SAFE_ROSTERS, SEED_COUNT // 4, RankAdversary):
        assert find_violations(coordinator) == set(), f"seed {seed}"
        sum_count += len(find_computable_sums(coordinator))
    assert sum_count > SEED_COUNT / 8
