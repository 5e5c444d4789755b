"""A site's training files, and the operator's state and kits, open in every later release."""

import json
import tarfile
from pathlib import Path

import msgspec
import pytest

from blindtune.deployment import changes
from blindtune.deployment.authority import load_authority
from blindtune.deployment.kit_install import compute_roster_fingerprint, install_kit
from blindtune.deployment.kits import load_replica_kit, load_site_kit, load_user_kit
from blindtune.schema.errors import InputError
from blindtune.site.training.model_export import SiteStudies
from blindtune.site.training.trainer_health import TrainerHealth
from blindtune.site.training.training import TrainerId
from tests.site.builders import create_policy
from tests.stored_formats.create_member_samples import open_driver
from tests.stored_formats.test_samples import assert_fields_are_kept


@pytest.fixture(params=["version_4", "version_5"])
def samples(request, tmp_path):
    for name in ("training", "consortium"):
        with tarfile.open(Path(__file__).parent / request.param / f"{name}.tar.xz") as archive:
            archive.extraction_filter = lambda member, path: member
            archive.extractall(tmp_path)
    return tmp_path


async def test_a_checkpoint_is_resumed(samples):
    driver = await open_driver(samples)
    (samples / "models").unlink(missing_ok=True)  # It lists the calls of a health check.
    try:
        assert await driver.train_trial("succeed", 7, 2) == 0.5
    finally:
        await driver.backend.close()
    assert (samples / "models").read_text().splitlines() == ["0-1;1-3;3-9;"]


@pytest.fixture(params=[False, True], ids=["before the first start", "after it"])
async def studies(request, samples):
    if request.param:
        driver = await open_driver(samples, max_epochs=3)
        await driver.wait_until_reconciled()
        await driver.backend.close()
        assert driver.alarms == []
        assert not [*samples.glob("data/*-ends"), *samples.glob("data/studies/*/study.json")]
    return SiteStudies(samples / "data")


def test_a_kept_model_is_exported(samples, studies):
    studies.export_model("ended", samples / "exported")
    assert (samples / "exported/checkpoint/model").read_text() == "0-9;"
    assert json.loads((samples / "exported/model.json").read_text())["trial_number"] == 1


def test_a_kept_model_is_verified_by_its_stored_digest(samples, studies):
    (path,) = (samples / "data/studies").glob("*/*/model")
    path.write_text("0-8;")
    with pytest.raises(InputError, match="is damaged"):
        studies.export_model("ended", samples / "exported")


def test_every_study_keeps_its_training_time_and_result(studies):
    ended, forbidden, running = studies.rows
    assert [(row.study_id.name, row.training_count) for row in studies.rows] == [
        ("ended", 1),
        ("forbidden", 0),
        ("study", 2),
    ]
    assert ended.training_seconds > 0 and running.result is None
    assert (ended.result.winner.trial_number, ended.result.confirmation_numbers) == (1, (1,))
    winner = forbidden.result.winner
    assert (winner.trial_number, winner.trial_id, winner.params) == (3, 9, {"behavior": "succeed"})
    assert (forbidden.result.terms.name, forbidden.result.confirmation_numbers) == (
        "forbidden",
        (3, 4),
    )


def test_the_copy_of_an_end_replaces_a_lost_record(samples):
    for path in samples.glob("data/studies/*/study.json"):
        path.unlink()
    SiteStudies(samples / "data").export_model("ended", samples / "exported")
    assert (samples / "exported/checkpoint/model").read_text() == "0-9;"


def test_a_trainer_keeps_its_checks_and_blocked_settings(samples):
    (path,) = (samples / "data/trainer-health").glob("*.json")
    stored, policy = json.loads(path.read_text()), create_policy(samples, function="trainer:train")

    health = TrainerHealth(TrainerId("default", "model"), policy, samples / "data", print)

    assert health.is_offered and stored["regions"] and stored.pop("checksum")
    assert_fields_are_kept(stored, json.loads(msgspec.json.encode(health._record)))


def test_kits_are_installed_and_updated_from_the_authority(samples):
    directory = samples / "consortium"
    fingerprint = (directory / "fingerprint").read_text()
    stored = json.loads((directory / "authority.json").read_text())
    assert_fields_are_kept(stored, json.loads(msgspec.json.encode(load_authority(directory))))
    revoked_token = load_user_kit(directory / "kits/users/researcher").token
    for _ in range(2):
        for kit in ("sites/b", "replicas/replica-1", "users/operator"):
            install_kit(directory / "kits" / kit, samples / kit, fingerprint)
        replica = load_replica_kit(samples / "replicas/replica-1")
        assert compute_roster_fingerprint(replica.directory) == fingerprint
        assert replica.authenticate_token(load_user_kit(samples / "users/operator").token)
        assert replica.authenticate_token(revoked_token) is None
        assert load_site_kit(samples / "sites/b").site_index == 1
        changes.renew_certificates(directory)
