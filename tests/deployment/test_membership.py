"""The operator's commands sign only what the sites accept, and keep the sites' groups."""

from unittest import mock

import pytest

from blindtune.deployment.changes import change_membership, rewrite_kits
from blindtune.deployment.join_requests import create_join_request
from blindtune.deployment.kit_install import compute_roster_fingerprint, install_kit
from blindtune.deployment.kits import load_site_kit
from blindtune.deployment.provisioning import provision_consortium
from blindtune.deployment.reports import describe_roster
from blindtune.deployment.site_list import load_site_list
from blindtune.schema.errors import InputError
from blindtune.site.policy import SitePolicy
from tests.protocol.test_roster import create_roster

POLICY = SitePolicy(epsilon=3, validation_records=1000)


@pytest.fixture
def create_requests(tmp_path_factory):
    return lambda names: [
        create_join_request(name, tmp_path_factory.mktemp("key"))[1] for name in names
    ]


def list_active_names(roster):
    return {site.name for index, site in enumerate(roster.sites) if roster.active_mask[index]}


@pytest.mark.parametrize("size", range(3, 13))
def test_the_report_names_the_consent_that_the_policy_demands(size):
    roster, consent = create_roster(12, minimum_cohort_size=size), f"consented_cohort_size = {size}"
    if consent in "\n".join(describe_roster(roster)):
        with pytest.raises(InputError, match=consent):
            POLICY.check_roster(roster)
    else:
        POLICY.check_roster(roster)


@pytest.mark.parametrize(
    ("names", "cohort_size", "consent", "option"),
    [
        ("abcdefgh", 7, "consented_cohort_size = 7", {"minimum_cohort_size": 7}),
        ("ab", None, "consented_group_size = 2", {"allow_isolation": True}),
    ],
)
def test_a_roster_that_needs_new_consent_is_signed_only_on_request(
    tmp_path, replicas, create_requests, names, cohort_size, consent, option
):
    provision_consortium(tmp_path, list(names), replicas, minimum_cohort_size=cohort_size)
    requests = create_requests("wxyz")
    with pytest.raises(InputError, match=consent):
        change_membership(tmp_path, requests=requests)
    assert change_membership(tmp_path, requests=requests, **option)[1].roster.version == 2
    assert change_membership(tmp_path)[1].roster.version == 3


def test_an_added_key_must_have_the_listed_fingerprint(consortium, tmp_path, create_requests):
    path = tmp_path / "sites.csv"
    path.write_text("name,fingerprint\n" + "".join(f"{name},{'ab' * 20}\n" for name in "abcdefg"))
    with pytest.raises(InputError, match=r"the list gives .* for 'g'"):
        change_membership(
            consortium.directory, requests=create_requests("g"), site_list=load_site_list(path)
        )


def test_an_interrupted_creation_keeps_the_generated_keys(tmp_path, replicas):
    target = "blindtune.deployment.provisioning.export_kits"
    with mock.patch(target, side_effect=OSError), pytest.raises(OSError):
        provision_consortium(tmp_path, list("abcd"), replicas)
    rewrite_kits(tmp_path)
    assert load_site_kit(tmp_path / "kits/sites/d").site_index == 3


def test_a_revoked_site_returns_with_its_key_under_its_name_only(tmp_path, replicas):
    kit = provision_consortium(tmp_path, list("abcdefgh"), replicas).site_kit_directories[0]
    install_kit(kit, tmp_path / "installed", compute_roster_fingerprint(kit))
    change_membership(tmp_path, revoked_names=["a"])
    with pytest.raises(InputError, match="same identity_key"):
        change_membership(tmp_path, requests=[create_join_request("other", kit)[1]])

    _, changed = change_membership(tmp_path, requests=[create_join_request("a", kit)[1]])

    kit = changed.site_kit_directories[8]
    install_kit(kit, tmp_path / "installed", compute_roster_fingerprint(kit))
    assert list_active_names(changed.roster) == set("abcdefgh")
    assert load_site_kit(tmp_path / "installed").site_index == 8


def test_a_new_key_keeps_the_current_group(tmp_path, replicas, create_requests):
    provision_consortium(tmp_path, list("abcdefgh"), replicas)
    change_membership(tmp_path, revoked_names=["b"], requests=create_requests("xyz"))
    change_membership(tmp_path, requests=create_requests("b"))
    before, after = change_membership(tmp_path, revoked_names=["a"], requests=create_requests("a"))
    assert list_active_names(after.roster) == list_active_names(before) == set("acdefghxyz")


def test_a_replaced_key_is_never_added_again(tmp_path, replicas, create_requests):
    kit = provision_consortium(tmp_path, list("abcdefgh"), replicas).site_kit_directories[0]
    first_requests = [create_join_request("a", kit)[1]]
    for _ in range(2):
        with pytest.raises(InputError, match="request of 'a' has a key that is being revoked"):
            change_membership(tmp_path, revoked_names=["a"], requests=first_requests)
        change_membership(tmp_path, revoked_names=["a"], requests=create_requests("a"))
    change_membership(tmp_path, revoked_names=["a"])
    with pytest.raises(InputError, match="or has been replaced"):
        change_membership(tmp_path, requests=first_requests)


def add_labelled_sites(directory, requests, groups, **options):
    """Return the groups of the new roster, each as the string of its members' names."""
    rows = [f"{name},{group}\n" for group in groups for name in group]
    (path := directory / "sites.csv").write_text("".join(["name,group\n", *rows]))
    _, changed = change_membership(
        directory, requests=requests, site_list=load_site_list(path), **options
    )
    POLICY.check_roster(roster := changed.roster)
    members = roster.datasets[0].list_groups()
    return {"".join(sorted(roster.sites[index].name for index in group)) for group in members}


@pytest.mark.parametrize(
    ("revoked_names", "groups", "expected_groups"),
    [
        ("", ["efgh", "suwy", "tvxz"], {"efgh", "suwy", "tvxz"}),
        ("", ["efgh", "suw", "tvxyz"], {"efgh", "suw", "tvxyz"}),
        ("e", ["fgh", "suwy", "tvxz"], {"fghsuwy", "tvxz"}),
        ("e", ["suwy", "fghtvxz"], {"suwy", "fghtvxz"}),
    ],
)
def test_added_sites_get_their_listed_groups(
    tmp_path, replicas, create_requests, revoked_names, groups, expected_groups
):
    provision_consortium(tmp_path, list("abcdefgh"), replicas)
    actual_groups = add_labelled_sites(
        tmp_path, create_requests("stuvwxyz"), ["abcd", *groups], revoked_names=revoked_names
    )
    assert actual_groups == {"abcd", *expected_groups}


def test_added_sites_with_one_label_are_never_separated(tmp_path, replicas, create_requests):
    provision_consortium(tmp_path, list("abcd"), replicas)
    requests = create_requests("stuvwxyz")
    with pytest.raises(InputError, match=r"would separate 's' and 'z'"):
        add_labelled_sites(tmp_path, requests, ["abcd", "sz", "tu", "vw", "xy"])
    groups = add_labelled_sites(tmp_path, requests, ["abcd", "st", "uv", "wx", "yz"])
    assert groups == {"abcd", "stuv", "wxyz"}


def test_a_site_list_that_omits_a_named_dataset_is_refused(tmp_path, replicas):
    def list_datasets(names):
        rows = "".join(f"{site},{names}\n" for site in "abcd")
        (path := tmp_path / "sites.csv").write_text("name,datasets\n" + rows)
        return change_membership(tmp_path, site_list=load_site_list(path))[1].roster

    provision_consortium(tmp_path, list("abcd"), replicas)
    assert [item.name for item in list_datasets("ct;mri").datasets] == ["default", "ct", "mri"]
    with pytest.raises(InputError, match="no member has dataset 'ct'"):
        list_datasets("mri")
    assert list_datasets("").version == 3
