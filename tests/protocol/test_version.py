import pytest

from blindtune.protocol import version


def test_site_of_the_same_version_is_accepted():
    assert (
        version.find_site_version_problem({"Sec-WebSocket-Protocol": version.SUBPROTOCOL}) is None
    )


@pytest.mark.parametrize(
    ("offered", "outdated_peer"),
    [(None, "site"), ("chat", "site"), ("blindtune.999999", "coordinator")],
)
def test_replica_names_the_peer_that_must_upgrade(offered, outdated_peer):
    problem = version.find_site_version_problem(
        {"Sec-WebSocket-Protocol": offered} if offered else {}
    )
    assert f"the {outdated_peer} must upgrade" in problem


@pytest.mark.parametrize(("header", "outdated_peer"), [(None, "coordinator"), ("99", "site")])
def test_site_names_the_peer_that_must_upgrade(header, outdated_peer):
    assert f"the {outdated_peer} must upgrade" in version.describe_replica_version(header)
