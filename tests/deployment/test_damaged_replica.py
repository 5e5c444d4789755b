"""Each file of the leader's data directory is damaged or deleted in turn, during a study.

All 44 cases take several minutes, so they run only with `BLINDTUNE_TEST_ALL_DAMAGES=1`.
"""

import os
import time
from contextlib import closing
from dataclasses import replace
from pathlib import Path

import msgspec
import pytest

from blindtune.client import Client
from blindtune.deployment.kits import load_user_kit
from tests.deployment import live_consortium
from tests.deployment.live_consortium import STUDY, TIMEOUT_SECONDS, LiveConsortium

WIDE_SPACE = {f"x{index or ''}": {"type": "float", "low": 0.0, "high": 1.0} for index in range(64)}
POLICY = live_consortium.POLICY.partition("settings =")[0] + "".join(
    f'settings.{name} = {{ type = "float", low = 0.0, high = 1.0 }}\n' for name in WIDE_SPACE
)
FILE_PATTERNS = (
    "ended-studies/1-*.trials.npz",
    "ended-studies/1-*.history.npz",
    "snapshot.npz",
    "log.sqlite",
    "log.sqlite-wal",
    "log.sqlite-shm",
    "log.lock",
    "etcd/state.json",
    "etcd/data/member/wal/*.wal",
    "etcd/data/member/snap/db",
    "etcd/data/member/snap/*.snap",
)
# Each case is (pattern, is_running, is_deleted).
CASE_LISTS = [
    [(FILE_PATTERNS[0], True, False), ("log.sqlite", False, False), ("log.sqlite-wal", True, True)]
]
if os.environ.get("BLINDTUNE_TEST_ALL_DAMAGES"):
    CASE_LISTS = [
        [(pattern, is_running, is_deleted) for pattern in FILE_PATTERNS]
        for is_running in (False, True)
        for is_deleted in (False, True)
    ]


@pytest.fixture
def consortium(run_cli, monkeypatch):
    """Three replicas whose logs are long enough for a snapshot, and for an archived study."""
    monkeypatch.setattr(live_consortium, "POLICY", POLICY)
    with closing(LiveConsortium(run_cli)) as consortium:
        consortium.start_consortium(list("abc"), replica_count=3)
        client = consortium.client
        client.create_study(msgspec.structs.replace(STUDY, name="ended", trial_count=2))
        client.wait_for_study("ended")
        filler = {"name": "filler", "search_space": WIDE_SPACE, "trial_count": 10**6}
        client.create_study(msgspec.structs.replace(STUDY, **filler))
        client.pause_study("filler")
        while len(list(Path().glob(f"replica-*/data/{FILE_PATTERNS[0]}"))) < 3:
            client.enqueue_trials("filler", [{"x": time.time() % 1}] * 1000)
        yield consortium


def damage_file(path, is_deleted):
    if is_deleted:
        return path.unlink()
    with path.open("r+b") as file:
        used_size = len(file.read().rstrip(b"\0"))
        for offset in range(used_size // 8, used_size, used_size // 8 + 1):
            file.seek(offset)
            file.write(b"\xa5" * 8)


def are_replicas_ready(client):
    return all(item.status and not item.status.problem for item in client.check_replicas())


@pytest.mark.parametrize("cases", CASE_LISTS)
def test_no_file_of_one_replica_is_essential(consortium, cases):
    client, kit = consortium.client, load_user_kit(Path("out/kits/users/researcher"))
    evaluations, releases = client.export_study("ended").evaluations, set()
    for index, (pattern, is_running, is_deleted) in enumerate(cases):
        name = client.get_status().replica_name
        process, directory = consortium.processes[name], Path(name, "data")
        consortium.wait_until(lambda: any(directory.glob(pattern)))  # noqa: B023
        if not is_running:
            process.kill()  # Unlike a shutdown, this leaves SQLite's write-ahead log.
            process.wait()
        for path in directory.glob(pattern):
            damage_file(path, is_deleted)
        trial_count = STUDY.trial_count + 1 + index
        client.extend_study(STUDY.name, trial_count=trial_count)
        assert client.export_study("ended").evaluations == evaluations, pattern
        releases |= consortium.list_releases()

        consortium.stop_members(name)
        consortium.start_member(name)
        addresses = tuple(address for address in kit.replicas if address.name == name)
        with Client(replace(kit, replicas=addresses), timeout_seconds=TIMEOUT_SECONDS) as reader:
            consortium.wait_until(lambda: are_replicas_ready(client))
            assert reader.get_study(STUDY.name).spec.trial_count == trial_count, pattern
            assert reader.export_study("ended").evaluations == evaluations, pattern
            reader.download_log("verified-log")
            Path("verified-log").unlink()
        consortium.wait_until(lambda: are_replicas_ready(client))
    consortium.wait_for_releases()
    assert releases <= consortium.list_releases()
    assert not any("refused replica" in Path(f"{site}.log").read_text() for site in "abc")
    consortium.audit_sites(*"abc")
