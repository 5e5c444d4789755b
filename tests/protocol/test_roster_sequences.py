"""The bound of P0 over seeded sequences of roster and dataset changes, with colluders.

The oracle knows only which groups existed and which sites could ever be split members. Take a
change v of the scores that leaves every group's sum and every colluder's score equal, with v = 1 at
the target. Let P and N be the sums of its positive and negative parts over the possible split
members. Releases that spend every budget B have a Fisher information of at most B (P^2 + N^2) about
that change, so the standard error is at least 1 / (sqrt(2 B) max(P, N)). A linear program finds v.
"""

import contextlib
import itertools
import math

import numpy as np
import pytest
from msgspec.structs import replace
from scipy.optimize import linprog

from blindtune.protocol.roster import RosterSite
from blindtune.protocol.roster_changes import change_roster, validate_successor
from blindtune.schema.errors import InputError
from blindtune.site.core.budgets import SiteBudgets
from blindtune.site.core.effects import SiteRules
from blindtune.site.ledger.state import LedgerState
from blindtune.site.policy import SitePolicy
from tests.protocol.test_roster import create_keys, create_roster

POLICY = SitePolicy(epsilon=3, validation_records=1000)
RULES = SiteRules(None, 1, POLICY.find_violation, POLICY.describe_datasets())
BOUND = 0.1 * (1 - 1e-6)


class History:
    """The rosters that sites with the default policy have accepted."""

    def __init__(self, roster):
        self.roster, self.groups, self.splitting_names = roster, [], set()
        self.accept_roster(roster)

    def accept_roster(self, roster):
        validate_successor(self.roster, roster)
        POLICY.check_roster(roster)
        self.roster = roster
        for dataset in roster.datasets:
            for group in dataset.list_groups():
                if (names := {roster.sites[index].name for index in group}) not in self.groups:
                    self.groups.append(names)
        for index in np.flatnonzero(roster.active_mask):
            profile = SiteBudgets(roster, index, RULES, LedgerState(), None).create_profile()
            if profile.datasets["default"].exposure_budget:
                self.splitting_names.add(roster.sites[index].name)

    def list_names(self):
        return sorted(self.splitting_names.union(*self.groups))

    def compute_standard_error(self, target, colluders):
        names = np.array(self.list_names())
        known_sums = [{target}, *self.groups, *({name} for name in colluders)]
        sums = np.array([np.isin(names, list(members)) for members in known_sums], float)
        is_splitting = np.isin(names, list(self.splitting_names))
        # The variables are the positive parts, the negative parts, and max(P, N).
        solution = linprog(
            np.r_[np.zeros(2 * len(names)), 1],
            A_ub=np.c_[np.kron(np.eye(2), is_splitting), [-1, -1]],
            b_ub=[0, 0],
            A_eq=np.c_[sums, -sums, np.zeros(len(sums))],
            b_eq=np.eye(len(sums))[0],
        )
        information = 2 * POLICY.exposure_budget * solution.fun**2 if solution.success else math.inf
        return information**-0.5 if information else math.inf

    def list_initial_members(self):
        """Return, for each group, its members that were in no earlier group."""
        return [group.difference(*self.groups[:index]) for index, group in enumerate(self.groups)]

    def is_stated_exception(self, target, colluders):
        """Return whether all of at least 3 initial members of a group collude or are the target."""
        return any(
            len(initial_members) >= 3 and initial_members <= {target, *colluders}
            for initial_members in self.list_initial_members()
        )


def propose_change(roster, rng):
    """Add, remove, replace or re-key sites, or change a dataset. The operator may be dishonest."""
    members = {site.name: index for index, site in enumerate(roster.sites) if not site.revoked}
    revoked = rng.choice(list(members), rng.choice([0, 1, 1, 2]), replace=False).tolist()
    added_keys = create_keys(*(f"new-{roster.version}-{i}" for i in range(rng.integers(5))))
    if revoked and rng.random() < 0.25:
        added_keys[revoked[0]] = rng.bytes(32)
    names = [name for name in members if name not in revoked] + list(added_keys)
    datasets = rng.choice(["default", "mri"], rng.integers(2)).tolist()
    changed = change_roster(
        roster,
        added_keys=added_keys,
        revoked_indices=[members[name] for name in revoked],
        dataset_members={key: [name for name in names if rng.random() < 0.95] for key in datasets},
        allow_isolation=rng.random() < 0.3,
    )
    if changed.non_splitting_sites and rng.random() < 0.3:
        toggled = set(changed.non_splitting_sites) ^ set(rng.choice(names, 2).tolist())
        changed = replace(changed, non_splitting_sites=tuple(sorted(toggled)))
    return changed


@pytest.mark.parametrize("seed", range(12))
def test_no_accepted_sequence_of_changes_estimates_a_score_below_the_bound(seed):
    rng = np.random.default_rng(seed)
    history = History(create_roster([7, 12, 24, 40][seed % 4]))
    for _ in range(24):
        try:
            history.accept_roster(propose_change(history.roster, rng))
        except InputError:
            continue
    roster, names = history.roster, history.list_names()
    assert any(site.revoked and site.name in names for site in roster.sites)
    assert history.list_initial_members() != history.groups
    for target in names:
        # Colluders gain most in the target's groups, and in the groups that overlap those.
        mates = set().union(*(group for group in history.groups if target in group))
        nearby = set().union(*(group for group in history.groups if group & mates)) - {target}
        colluders = rng.permutation(sorted(nearby))[: max(roster.colluder_count, 1)].tolist()
        while history.is_stated_exception(target, colluders):
            colluders.pop()
        assert history.compute_standard_error(target, colluders) >= BOUND, (target, colluders)


def forge_change(roster, rng):
    """Form any one group of the sites from index 8 on, as a signer without `change_roster` can."""
    added_count = min(rng.integers(4), 19 - roster.site_count) * (rng.random() < 0.3)
    keys = create_keys(*(f"new-{roster.site_count + index}" for index in range(added_count)))
    sites = [*roster.sites, *(RosterSite(name, key, group=2) for name, key in keys.items())]
    standby_fraction = rng.choice([0.2, 0.5, 1])
    sites = [
        replace(site, standby=index >= 8 and bool(rng.random() < standby_fraction))
        for index, site in enumerate(sites)
    ]
    toggled = {site.name for site in sites[8:] if rng.random() < 0.12}
    former_groups = [group for group in roster.list_all_groups() if rng.random() < 0.9]
    return replace(
        roster,
        version=roster.version + 1,
        sites=tuple(sites),
        former_groups=tuple(former_groups),
        non_splitting_sites=tuple(sorted({*roster.non_splitting_sites, *keys} ^ toggled)),
        minimum_cohort_size=sum(not (site.revoked or site.standby) for site in sites),
    )


def forge_roster_without_groups(roster):
    """All sites then take part, so those with an exposure budget can be split members."""
    return replace(
        roster,
        sites=tuple(replace(site, standby=True) for site in roster.sites),
        minimum_cohort_size=roster.site_count,
    )


@pytest.mark.parametrize("seed", range(12))
def test_no_accepted_sequence_of_forged_rosters_estimates_a_score_below_the_bound(seed):
    rng, history = np.random.default_rng(seed), History(create_roster(12))
    for _ in range(600):
        roster = forge_change(history.roster, rng)
        with contextlib.suppress(InputError):
            history.accept_roster(
                forge_roster_without_groups(roster) if rng.random() < 0.3 else roster
            )
    first_names = {f"site-{index}" for index in range(8, 12)}
    new_names = {name for name in history.list_names() if name.startswith("new")}
    for target in first_names | new_names:
        # A new site can be one of 3 initial members, which 2 colluders expose.
        for colluders in itertools.combinations(new_names - {target}, 1 + (target in first_names)):
            assert history.compute_standard_error(target, colluders) >= BOUND, (target, colluders)
    assert len(history.groups) > 3


def replace_site(history, new_names):
    keys = create_keys(*new_names)
    history.accept_roster(change_roster(history.roster, revoked_indices=[3], added_keys=keys))


@pytest.mark.parametrize("new_names", ["e", "ef", "efg"])
def test_two_colluders_expose_neither_a_replaced_site_nor_its_replacements(new_names):
    history = History(create_roster(24))
    replace_site(history, new_names)
    names = {*new_names, "site-0", "site-1", "site-2", "site-3"} & set(history.list_names())
    for target in names:
        for colluders in itertools.combinations(names - {target}, 2):
            assert history.compute_standard_error(target, colluders) >= BOUND, (target, colluders)


def test_oracle_finds_the_leaks_of_weaker_rules():
    history = History(create_roster(24))
    replace_site(history, "efg")
    assert history.compute_standard_error("site-3", []) == pytest.approx(0.1)
    assert history.compute_standard_error("site-3", "efg") == 0
    history.splitting_names.update("efg")
    assert history.compute_standard_error("site-3", []) < BOUND


def test_sites_refuse_to_swap_two_sites_between_groups():
    history = History(first := create_roster(60, group_size=4))
    sites = list(first.sites)
    sites[3], sites[4] = replace(sites[3], group=1), replace(sites[4], group=0)
    former_groups = ((0, 1, 2, 3), (4, 5, 6, 7))
    with pytest.raises(InputError, match=r"'site-4'\] overlaps one of another version"):
        history.accept_roster(
            replace(first, version=2, sites=tuple(sites), former_groups=former_groups)
        )
