"""What the API says while the replicas' disks may be old copies."""

from dataclasses import replace

import pytest

from blindtune.client import Client
from blindtune.protocol import records
from blindtune.schema.api import UnavailableError, WaitReason
from tests.api.campaign import build_spec
from tests.api.cluster import MockCluster


def test_a_replica_that_has_not_caught_up_answers_no_stale_read(cluster, tmp_path):
    cluster.leader_name, replica = None, cluster.replicas[0]
    replica.is_disk_verified, replica.problem = False, "waiting for replica-2"
    kit = replace(cluster.kits["viewer"], replicas=cluster.kits["viewer"].replicas[:1])
    with Client(kit, allow_stale=True, timeout_seconds=1) as reader:
        for read in (reader.list_studies, lambda: reader.download_log(tmp_path / "log")):
            with pytest.raises(UnavailableError, match="waiting for replica-2"):
                read()
        assert reader.get_status().problem == replica.problem


def test_the_status_and_each_study_name_the_sites_that_must_confirm_the_log(tmp_path, run_cli):
    with MockCluster(tmp_path / "consortium", list("abcdefgh"), minimum_cohort_size=4) as cluster:
        with Client(cluster.kits["researcher"]) as client:
            client.create_study(build_spec())
            cluster.connected_mask[4:] = False
            cluster.append_event(records.RollbackSuspected())
            study = client.get_study("chest")
        output = run_cli("status", "--kit", cluster.kits["viewer"].directory)
    expected = "at least 1 more of these sites confirm the log: e, f, g, h."
    assert study.wait_reason == WaitReason.SITES
    assert expected in study.notice
    assert expected in " ".join(output.split())


def test_the_status_asks_for_a_new_roster_after_a_rollback(cluster, run_cli):
    cluster.append_event(records.LogRestored())
    assert "reissue-roster" in run_cli("status", "--kit", cluster.kits["viewer"].directory)
