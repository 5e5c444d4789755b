import hashlib
from pathlib import Path

import msgspec
import numpy as np
import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from blindtune.protocol.roster import Roster, build_roster, set_format_version
from blindtune.protocol.roster_changes import change_roster, validate_successor
from blindtune.protocol.roster_file import decode_signed_roster, sign_roster
from blindtune.protocol.roster_history import compute_effective_group_size, find_unsafe_groups
from blindtune.schema.errors import InputError


def create_keys(*names):
    return {name: hashlib.sha256(name.encode()).digest() for name in names}


def create_roster(site_count, **settings):
    keys = create_keys(*(f"site-{index}" for index in range(site_count)))
    return build_roster("test", list(keys), list(keys.values()), **settings)


def list_standby_indices(roster):
    return [index for index, site in enumerate(roster.sites) if site.standby]


def find_isolated_indices_by_rank(groups, site_count):
    """The oracle: a site is isolated if appending its unit vector does not raise the rank."""
    membership = np.array([[i in group for i in range(site_count)] for group in groups], float)
    rank = np.linalg.matrix_rank(membership)
    return {
        index
        for index, unit in enumerate(np.eye(site_count))
        if np.linalg.matrix_rank(np.vstack([membership, unit])) == rank
    }


def test_defaults():
    roster = create_roster(240)
    assert (roster.minimum_cohort_size, roster.colluder_count) == (160, 24)
    assert roster.tolerates_lying_coordinator
    assert np.bincount(roster.datasets[0].group_indices).tolist() == [5] * 48
    assert not create_roster(240, minimum_cohort_size=132).tolerates_lying_coordinator
    assert create_roster(240, minimum_cohort_size=133).tolerates_lying_coordinator


def test_default_groups_have_at_least_four_sites_at_every_roster_size():
    for site_count in range(2, 250):
        roster = create_roster(site_count)
        sizes = np.bincount(roster.datasets[0].group_indices)
        is_small = site_count < 50 or 56 <= site_count < 60
        assert len(sizes) == max(site_count // (4 if is_small else 5), 1)
        assert sizes.min() >= min(site_count, 4)
        assert compute_effective_group_size(roster) == 4


@pytest.mark.parametrize(
    ("groups", "expected_size"),
    [
        (range(12), 1),
        ([0, 0, 1, 1, 2, 2], 2),
        ([0, 0, 0, 1, 1, 1], 3),
        ([0, 0, 0, 1, 1, 1, 1], 4),
        ([0] * 18 + [1, 1], 2),
        ([0] * 19 + [1], 1),
    ],
)
def test_one_small_group_lowers_the_effective_group_size(groups, expected_size):
    assert compute_effective_group_size(create_roster(len(groups), groups=groups)) == expected_size


def test_disjoint_groups_of_non_splitting_sites_count_towards_the_mean_group_size():
    roster = create_roster(31, group_size=3)
    names = tuple(site.name for site in roster.sites if site.group)
    assert compute_effective_group_size(replace(roster, non_splitting_sites=names)) == 3


def test_groups_hold_sites_of_adjacent_speeds():
    roster = create_roster(7, group_size=3, relative_speeds=[9, 1, 8, 2, 7, 3, 4])
    assert sorted(roster.datasets[0].list_groups()) == [(0, 2, 4), (1, 3, 5, 6)]


def test_groups_separate_the_sites_by_the_property_that_varies_most():
    speeds, record_counts = [1, 1.2] * 4, [100] * 4 + [3000] * 4
    roster = create_roster(8, relative_speeds=speeds, record_counts=record_counts)
    assert roster.datasets[0].list_groups() == [(0, 1, 2, 3), (4, 5, 6, 7)]
    roster = create_roster(8, relative_speeds=[1, 50] * 4, record_counts=record_counts)
    assert roster.datasets[0].list_groups() == [(0, 2, 4, 6), (1, 3, 5, 7)]


@pytest.mark.parametrize(
    ("settings", "expected_message"),
    [
        ({"minimum_cohort_size": 3, "colluder_count": 2}, "minimum_cohort_size is 3.*between 4"),
        ({"minimum_cohort_size": 11}, "minimum_cohort_size is 11"),
        ({"colluder_count": -1}, "colluder_count is -1"),
        ({"group_size": 0}, "group_size is 0"),
    ],
)
def test_invalid_settings_are_refused(settings, expected_message):
    with pytest.raises(InputError, match=expected_message):
        create_roster(10, **settings)


def test_one_key_cannot_hold_two_indices():
    with pytest.raises(InputError, match="same identity_key"):
        build_roster("test", ["a", "b"], [bytes(32), bytes(32)])


@pytest.mark.parametrize(
    ("site_count", "colluder_count"), [(24, None), (64, None), (240, None), (1000, None), (40, 10)]
)
def test_random_colluders_rarely_surround_a_site(site_count, colluder_count):
    def estimate_probability(roster):
        labels, rng = roster.datasets[0].group_indices, np.random.default_rng(0)
        sizes, count = np.bincount(labels), roster.colluder_count
        draws = rng.multivariate_hypergeometric(sizes, count, 20_000)
        return (draws == sizes - 1).any(axis=1).mean()

    roster = create_roster(site_count, colluder_count=colluder_count)
    assert estimate_probability(roster) <= 0.02
    if (size := min(map(len, roster.datasets[0].list_groups()))) > 4:
        smaller = create_roster(site_count, colluder_count=colluder_count, group_size=size - 1)
        assert estimate_probability(smaller) > 0.02


@pytest.mark.parametrize(("added_count", "sizes"), [(4, [4]), (20, [5] * 4)])
def test_a_change_keeps_the_groups_and_gives_new_ones_the_default_size(added_count, sizes):
    previous, keys = create_roster(240, group_size=4), create_keys(*map(str, range(added_count)))
    groups = change_roster(previous, added_keys=keys).datasets[0].list_groups()
    assert (groups[:60], list(map(len, groups[60:]))) == (previous.datasets[0].list_groups(), sizes)


def test_signature_covers_the_roster():
    roster, key = create_roster(9), Ed25519PrivateKey.generate()
    content = sign_roster(roster, key)
    assert decode_signed_roster(content, key.public_key(), "file") == roster
    edited = content.replace(b'"minimum_cohort_size":6', b'"minimum_cohort_size":2')
    for invalid in (edited, sign_roster(roster, Ed25519PrivateKey.generate())):
        with pytest.raises(InputError, match="not signed"):
            decode_signed_roster(invalid, key.public_key(), "file")
    newer_format = content.replace(b'"format_version":1', b'"format_version":6,"new_field":0')
    with pytest.raises(InputError, match=r"format_version is 6; .* upgrade blindtune"):
        decode_signed_roster(newer_format, key.public_key(), "file")


def test_revocation_keeps_indices_and_counts_only_active_sites():
    roster = change_roster(create_roster(10, group_size=1), revoked_indices=[3])
    assert (roster.version, roster.site_count, roster.active_count) == (2, 10, 9)
    assert (roster.minimum_cohort_size, roster.colluder_count) == (6, 0)
    assert np.flatnonzero(~roster.active_mask).tolist() == [3]


def test_growth_does_not_silently_lose_tolerance_of_a_lying_coordinator():
    roster = create_roster(9, minimum_cohort_size=5, group_size=1)
    with pytest.raises(InputError, match="at least 6"):
        change_roster(roster, added_keys=create_keys("new"))
    changed = change_roster(roster, added_keys=create_keys("new"), minimum_cohort_size=5)
    assert not changed.tolerates_lying_coordinator


def test_remaining_members_wait_until_a_safe_group_exists():
    roster = change_roster(create_roster(24), revoked_indices=[3])
    assert list_standby_indices(roster) == [0, 1, 2]
    assert roster.active_count == 20
    assert list_standby_indices(change_roster(roster, revoked_indices=[4])) == [0, 1, 2, 5, 6, 7]
    for name in "xy":
        roster = change_roster(roster, added_keys=create_keys(name))
    assert list_standby_indices(roster) == [0, 1, 2, 24, 25]
    roster = change_roster(roster, added_keys=create_keys("z"))
    assert (0, 1, 2, 24, 25, 26) in roster.datasets[0].list_groups()
    assert (roster.non_splitting_sites, compute_effective_group_size(roster)) == (tuple("xyz"), 4)


def test_signature_covers_the_non_splitting_sites():
    roster = change_roster(create_roster(8), added_keys=create_keys("x"))
    content = sign_roster(roster, key := Ed25519PrivateKey.generate())
    assert decode_signed_roster(content, key.public_key(), "file") == roster
    assert set_format_version(replace(roster, unlocked_site_count=0)).format_version == 3
    with pytest.raises(InputError, match="not signed"):
        decode_signed_roster(content.replace(b'["x"]', b"[]"), key.public_key(), "file")


def test_a_change_that_leaves_no_possible_cohort_is_refused():
    roster = change_roster(create_roster(4), revoked_indices=[3], added_keys=create_keys(*"xyz"))
    with pytest.raises(InputError, match=r"no group, and only 2 sites .* add 3 new sites"):
        change_roster(roster, revoked_indices=[0])
    assert change_roster(roster, revoked_indices=[0], minimum_cohort_size=2).active_count == 5


@pytest.mark.parametrize("names", [("x", "y"), ("site-0", "x", "y", "z")])
def test_a_successor_cannot_change_whether_a_grouped_site_splits(names):
    roster = change_roster(create_roster(8), revoked_indices=[3], added_keys=create_keys(*"xyz"))
    with pytest.raises(InputError, match="non_splitting_sites"):
        validate_successor(roster, replace(roster, version=3, non_splitting_sites=names))


@pytest.mark.parametrize("site_count", [3, 12])
def test_new_sites_wait_for_a_whole_group(site_count):
    roster = change_roster(create_roster(site_count), added_keys=create_keys(*"wxy"))
    assert len(list_standby_indices(roster)) == 3
    roster = change_roster(roster, added_keys=create_keys("z"))
    assert tuple(range(site_count, site_count + 4)) in roster.datasets[0].list_groups()
    assert (roster.non_splitting_sites, compute_effective_group_size(roster)) == ((), 4)


def test_the_rest_of_the_only_group_takes_part_without_a_group():
    roster = change_roster(create_roster(7), revoked_indices=[0])
    assert not roster.datasets[0].has_groups
    assert (roster.active_count, roster.minimum_cohort_size) == (6, 4)
    assert compute_effective_group_size(roster) == 4
    replaced = change_roster(roster, added_keys=create_keys("x"))
    assert (replaced.active_count, replaced.non_splitting_sites) == (7, ())
    assert not replaced.datasets[0].has_groups
    assert change_roster(roster, added_keys=create_keys(*"xyz")).datasets[0].has_groups


def test_key_replacement_ignores_other_standby_sites():
    roster = change_roster(create_roster(12), added_keys=create_keys("x"))
    roster = change_roster(roster, revoked_indices=[2], added_keys={"site-2": bytes(32)})
    assert list_standby_indices(roster) == [12]


def test_key_replacement_keeps_the_group_active():
    roster = create_roster(12, group_size=3)
    roster = change_roster(roster, revoked_indices=[2], added_keys={"site-2": bytes(32)})
    assert (0, 1, 12) in roster.datasets[0].list_groups()


def test_allowed_isolation_is_detectable_from_the_roster():
    roster = change_roster(
        create_roster(12, group_size=3), revoked_indices=[2], allow_isolation=True
    )
    assert not list_standby_indices(roster)
    assert find_unsafe_groups(roster) == {frozenset({"site-0", "site-1"})}
    reissued = change_roster(roster)
    assert (list_standby_indices(reissued), find_unsafe_groups(reissued)) == ([0, 1], set())


@pytest.mark.parametrize("seed", range(8))
@pytest.mark.parametrize("allow_isolation", [False, True])
def test_random_changes_isolate_a_site_only_if_allowed(seed, allow_isolation):
    generator = np.random.default_rng(seed)
    roster = create_roster(24, group_size=2 + seed % 3)
    history = set(roster.datasets[0].list_groups())
    for step in range(16):
        members = [index for index, site in enumerate(roster.sites) if not site.revoked]
        changed = change_roster(
            roster,
            revoked_indices=generator.choice(members, generator.integers(2)).tolist(),
            added_keys=create_keys(*[f"new-{step}"] * generator.integers(2)),
            allow_isolation=allow_isolation,
        )
        validate_successor(roster, changed)
        roster = changed
        history.update(roster.datasets[0].list_groups())
    isolated = find_isolated_indices_by_rank(history, roster.site_count)
    if not allow_isolation:
        membership = np.array([[i in group for i in range(roster.site_count)] for group in history])
        explained = np.linalg.matrix_rank(membership) / membership.any(axis=0).sum()
        assert explained <= 1.2 / (2 + seed % 3) + 1e-9
    assert bool(isolated) == allow_isolation
    assert (compute_effective_group_size(roster) == 1) == allow_isolation


def test_invalid_successors_are_refused():
    first = create_roster(12, group_size=3)
    second = change_roster(first, revoked_indices=[0])
    third = change_roster(second)
    replaced_key = (*third.sites[:-1], replace(third.sites[-1], identity_key=bytes(32)))
    for successor, expected_message in [
        (first, "is older"),
        (change_roster(first), "differs from"),
        (replace(first, version=3), "entry 0"),
        (replace(third, sites=replaced_key), "entry 11"),
        (replace(third, sites=third.sites[:-1]), "entry 11"),
        (replace(third, former_groups=()), "omits groups"),
    ]:
        with pytest.raises(InputError, match=expected_message):
            validate_successor(second, successor)


def create_roster_with_datasets():
    groups = [range(0, 4), range(4, 8), range(8, 12), range(12, 16)]
    return create_roster(
        16, minimum_cohort_size=8, dataset_groups={"ct": groups, "mri": groups[1:]}
    )


def test_version_1_roster_keeps_its_digest():
    path = Path(__file__).parents[1] / "stored_formats/version_1/roster.json"
    stored = bytes(msgspec.json.decode(path.read_bytes(), type=dict[str, msgspec.Raw])["roster"])
    expected = hashlib.sha256(b"blindtune roster\0" + stored).digest()
    assert msgspec.json.decode(stored, type=Roster).digest == expected


def test_version_2_roster_keeps_its_digest_and_signature():
    samples = Path(__file__).parents[1] / "stored_formats"
    content = (samples / "version_2/roster_with_datasets.json").read_bytes()
    key = Ed25519PrivateKey.from_private_bytes(bytes(32))
    roster = decode_signed_roster(content, key.public_key(), "file")
    assert roster.digest.hex().startswith("8bce8b7260b11f087565c5b9b28312e8")
    assert (roster.sites[7].region, roster.get_dataset("mri").active_count) == ("south", 4)
    stored = msgspec.json.decode(content)
    expected = {"roster": stored["content"], "signature": stored["signature"]}
    assert msgspec.json.decode(sign_roster(roster, key)) == expected


def test_format_version_rises_only_with_regions_or_datasets():
    plain = create_roster(8)
    names = [site.name for site in plain.sites]
    changes = [{}, {"regions": {"site-0": "north"}}, {"dataset_members": {"ct": names}}]
    rosters = [change_roster(plain, **change) for change in changes]
    assert [roster.format_version for roster in rosters] == [5, 5, 5]
    rosters = [set_format_version(replace(roster, unlocked_site_count=0)) for roster in rosters]
    assert [roster.format_version for roster in rosters] == [1, 2, 2]
    assert (plain.format_version, create_roster(8, regions="aaaabbbb").format_version) == (1, 2)


def test_signature_covers_the_limits_on_continued_trials():
    key, first = Ed25519PrivateKey.generate(), create_roster(4)
    roster = change_roster(change_roster(first, added_keys=create_keys(*"abcdefgh")))
    assert (roster.first_trial_version, roster.unlocked_site_count) == (2, 4)
    content = sign_roster(roster, key)
    assert decode_signed_roster(content, key.public_key(), "file") == roster
    for field in (b'"first_trial_version":2', b'"unlocked_site_count":4'):
        with pytest.raises(InputError, match="not signed"):
            decode_signed_roster(
                content.replace(field, field[:-1] + b"1"), key.public_key(), "file"
            )
    with pytest.raises(InputError, match="lowers first_trial_version"):
        validate_successor(roster, replace(roster, version=4, first_trial_version=1))


def test_refusal_of_a_dataset_names_its_standby_sites_and_a_cohort_size_that_works():
    members = {"ct": range(8), "mri": [0, 3, 4, 5, 6, 7], "pet": [0, 2, 4, 5, 6, 7]}
    with pytest.raises(InputError, match=r"standby: 'site-3'.*--minimum-cohort-size 5,"):
        create_roster(8, dataset_members=members)
    create_roster(8, dataset_members=members, minimum_cohort_size=5)


@pytest.mark.parametrize(("old", "new"), [(b"north", b"south"), (b"[0,0,1,1]", b"[0,1,0,1]")])
def test_signature_covers_regions_and_datasets(old, new):
    roster = create_roster(4, regions=["north"] * 4, dataset_groups={"ct": [[0, 1], [2, 3]]})
    key = Ed25519PrivateKey.generate()
    content = sign_roster(roster, key)
    assert decode_signed_roster(content, key.public_key(), "file") == roster
    with pytest.raises(InputError, match="not signed"):
        decode_signed_roster(content.replace(old, new), key.public_key(), "file")


@pytest.mark.parametrize(
    ("regions", "expected"),
    [
        ("ababababa", ["aaaaa", "bbbb"]),
        ("abcabcaa", ["aaaa", "bbcc"]),
        ("ababababbc", ["aaaac", "bbbbb"]),
    ],
)
def test_groups_stay_within_regions(regions, expected):
    roster = create_roster(len(regions), regions=regions, relative_speeds=range(len(regions)))
    groups = roster.datasets[0].list_groups()
    assert sorted("".join(sorted(regions[i] for i in group)) for group in groups) == expected


def test_changes_regroup_each_dataset_separately():
    first = create_roster_with_datasets()
    second = change_roster(first, revoked_indices=[0, 4], added_keys={"site-4": bytes(32)})
    ct, mri = second.datasets
    assert (ct.standby_sites, mri.standby_sites) == ((1, 2, 3), ())
    assert (5, 6, 7, 16) in set(ct.list_groups()) & set(mri.list_groups())
    remaining_names = [f"site-{index}" for index in range(4, 15)]
    third = change_roster(second, dataset_members={"mri": remaining_names})
    assert (third.datasets[0], third.datasets[1].standby_sites) == (ct, (12, 13, 14))
    validate_successor(first, third)
    with pytest.raises(InputError, match="drops or moves dataset 'ct'"):
        validate_successor(second, replace(third, named_datasets=third.named_datasets[::-1]))
    with pytest.raises(InputError, match="dataset 'mri' has 4 active sites; it needs at least 6"):
        change_roster(third, revoked_indices=[8])


def test_a_roster_without_datasets_can_gain_one():
    first = create_roster(12)
    second = change_roster(first, dataset_members={"mri": [s.name for s in first.sites[3:]]})
    assert second.get_dataset("mri").standby_sites == (3,)
    validate_successor(first, second)
    assert second.datasets[0] == first.datasets[0]
    assert second.get_dataset("mri").list_groups() == [(4, 5, 6, 7), (8, 9, 10, 11)]


@pytest.mark.parametrize(
    ("site_count", "mri_count", "groups", "expected_counts"),
    [
        (12, 9, None, [12, 9]),
        (12, 11, None, [12, 9]),
        (8, 7, None, [7, 7]),
        (12, 9, [0] * 4 + [1] * 4 + [2] * 4, [12, 8]),
    ],
)
def test_datasets_use_common_groups(site_count, mri_count, groups, expected_counts):
    members = {"ct": range(site_count), "mri": range(mri_count)}
    ct, mri = create_roster(site_count, groups=groups, dataset_members=members).datasets
    assert [ct.active_count, mri.active_count] == expected_counts
    assert set(mri.list_groups()) <= set(ct.list_groups())
    assert len(mri.member_sites) == mri_count


@pytest.mark.parametrize("seed", range(8))
def test_no_combination_of_datasets_and_changes_isolates_a_site(seed):
    rng = np.random.default_rng(seed)
    members = {name: np.flatnonzero(rng.random(40) < 0.85).tolist() for name in "abc"}
    initial_members = {name: [index for index in members[name] if index < 28] for name in "ab"}
    first = create_roster(
        28, minimum_cohort_size=4, colluder_count=0, dataset_members=initial_members
    )
    second = change_roster(
        first,
        added_keys=create_keys(*(f"site-{index}" for index in range(28, 40))),
        revoked_indices=[seed],
        dataset_members={name: [f"site-{i}" for i in members[name]] for name in "abc"},
    )
    for roster in (first, second):
        assert find_isolated_indices_by_rank(roster.list_all_groups(), 40) == set()
        assert compute_effective_group_size(roster) == 4


@pytest.mark.parametrize("dataset_members", [None, {"ct": range(8)}])
def test_signature_covers_the_predecessor_of_a_replaced_key(dataset_members):
    roster = create_roster(8, dataset_members=dataset_members)
    roster = change_roster(roster, revoked_indices=[2], added_keys={"site-2": bytes(32)})
    content = sign_roster(roster, key := Ed25519PrivateKey.generate())
    assert decode_signed_roster(content, key.public_key(), "file") == roster
    assert (roster.format_version, change_roster(roster).datasets[0].predecessors) == (5, ((8, 2),))
    for pairs, message in [
        (b"[]", "not signed"),
        (b"[[8,3]]", "predecessors"),
        (b"[[9,2]]", "predecessors"),
    ]:
        with pytest.raises(InputError, match=message):
            decode_signed_roster(content.replace(b"[[8,2]]", pairs), key.public_key(), "file")


def add_sites_beside_standby_sites(ct_indices, mri_indices, labels=(), **options):
    """Return both datasets' active counts. Site 5 lacks ct, where 4, 6 and 7 are on standby."""
    members = {"ct": [index for index in range(12) if index != 5], "mri": range(12)}
    first = create_roster(12, groups=[index // 4 for index in range(12)], dataset_members=members)
    added = {"ct": ct_indices, "mri": mri_indices}
    second = change_roster(
        first,
        added_keys=create_keys(*(f"site-{i}" for i in sorted({*ct_indices, *mri_indices}))),
        dataset_members={key: [f"site-{i}" for i in (*members[key], *added[key])] for key in added},
        group_labels={f"site-{index}": int(label) for index, label in enumerate(labels)},
        **options,
    )
    validate_successor(first, second)
    assert compute_effective_group_size(second) == 4
    return [dataset.active_count for dataset in second.datasets]


@pytest.mark.parametrize(
    ("ct_indices", "mri_indices", "labels", "expected_counts"),
    [
        (range(12, 16), range(12, 16), "", [12, 16]),
        (range(12, 20), range(12, 20), "", [16, 20]),
        (range(12, 15), range(12, 15), "000011112222333", [11, 15]),
        (range(12, 19), range(12, 16), "", [18, 16]),
        (range(12, 19), range(15, 19), "", [18, 16]),
        (range(12, 16), (), "", [15, 12]),
        # The new sites are too few for a group of their own, or have the standby sites' label.
        (range(12, 15), range(12, 15), "", [14, 12]),
        (range(12, 16), range(12, 16), "0000111122221111", [15, 12]),
    ],
)
def test_added_sites_lose_no_dataset_to_a_mate_that_has_another_group(
    ct_indices, mri_indices, labels, expected_counts
):
    assert add_sites_beside_standby_sites(ct_indices, mri_indices, labels) == expected_counts


def test_added_sites_regroup_the_standby_sites_that_a_dataset_needs_for_k():
    counts = add_sites_beside_standby_sites(range(12, 20), range(12, 20), minimum_cohort_size=17)
    assert counts == [19, 17]


def add_labelled_sites(roster, revoked_indices, added_labels, **options):
    """Return the next roster. The earlier sites are labelled in fours."""
    labels = [*(index // 4 for index in range(roster.site_count)), *added_labels]
    changed = change_roster(
        roster,
        added_keys=create_keys(*(f"site-{i}" for i in range(roster.site_count, len(labels)))),
        revoked_indices=revoked_indices,
        group_labels={f"site-{index}": label for index, label in enumerate(labels)},
        **options,
    )
    validate_successor(roster, changed)
    assert compute_effective_group_size(changed) == 4
    return changed


@pytest.mark.parametrize(
    ("revoked_indices", "added_labels", "expected_groups"),
    [
        ([3], [0, 3, 3, 3], {(0, 1, 2, 12, 13, 14, 15)}),
        ([3, 7], [3] * 5 + [4] * 5, {(0, 1, 2, *range(12, 17)), (4, 5, 6, *range(17, 22))}),
    ],
)
def test_labelled_sites_take_the_standby_sites_of_whole_labels(
    revoked_indices, added_labels, expected_groups
):
    roster = create_roster(12, groups=[index // 4 for index in range(12)])
    (dataset,) = add_labelled_sites(roster, revoked_indices, added_labels).datasets
    assert expected_groups.issubset(dataset.list_groups())


def test_labelled_sites_take_the_standby_sites_of_a_later_dataset():
    members = {"ct": range(12), "mri": range(16)}
    roster = create_roster(16, groups=[index // 4 for index in range(16)], dataset_members=members)
    names = {key: [f"site-{i}" for i in (*members[key], 16, 17, 18)] for key in members}
    assert add_labelled_sites(roster, [15], [4] * 3, dataset_members=names).active_count == 18


def test_labelled_sites_leave_no_dataset_without_a_group_for_one_more_site():
    members = {"ct": [0, 1, 2, 4, 5, *range(8, 12)], "mri": range(12)}
    roster = create_roster(8, groups=[0] * 8, dataset_members=dict.fromkeys(members, range(8)))
    names = {key: [f"site-{i}" for i in members[key]] for key in members}
    changed = add_labelled_sites(
        roster, [3, 7], [2] * 4, dataset_members=names, minimum_cohort_size=6
    )
    assert all(dataset.has_groups for dataset in changed.datasets)
