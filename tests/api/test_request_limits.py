"""What a replica does with requests that it cannot authenticate."""

from tests.api.test_http import send_request  # noqa: F401


async def test_a_replica_with_a_damaged_user_table_is_skipped(cluster, client, send_request):  # noqa: F811
    (cluster.replicas[0].kit.directory / "users.json").write_bytes(b"")

    assert (await send_request("GET", "/api/v1/studies"))[0] == 503
    assert (await send_request("GET", "/readyz"))[0] == 503
    assert client.list_studies() == []
