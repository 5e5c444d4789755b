"""Writes samples of a site's training files, and of the operator's state and kits.

Run `python -m tests.stored_formats.create_member_samples DIRECTORY` when one gets a new version.
The keys and tokens are those of a consortium that never ran.
"""

import asyncio
import shutil
import sys
import tempfile
from pathlib import Path

from msgspec.structs import replace

from blindtune.deployment import changes
from blindtune.deployment.addresses import parse_replica_address
from blindtune.deployment.kit_install import compute_roster_fingerprint
from blindtune.deployment.provisioning import provision_consortium
from tests.site.backend_driver import BackendDriver
from tests.site.builders import create_policy

# A model lists the first and last epoch of each training that contributed to it.
TRAINER_SOURCE = """
def train(params, epochs, completed_epochs, checkpoint_directory, **_):
    assert params["behavior"] != "raise"
    with open(checkpoint_directory / "model", "a") as file:
        file.write(f"{completed_epochs}-{epochs};")
    print((checkpoint_directory / "model").read_text(), file=open("models", "a"), flush=True)
    return 0.5
"""


async def open_driver(directory, **fields):
    (directory / "trainer.py").write_text(TRAINER_SOURCE)
    driver = BackendDriver(create_policy(directory, function="trainer:train", **fields), directory)
    await driver.backend.open(driver)
    return driver


async def write_training_files(directory):
    driver = await open_driver(directory)
    await driver.train_trial("succeed", 7, 1)
    await driver.train_trial("raise")
    await driver.wait_for_checks()
    driver.terms = replace(driver.terms, name="ended")
    await driver.train_trial("succeed", 1, 2, is_confirmation=True, trial_numbers=1)
    driver.end_study(trial_id=1, trial_number=1, confirmation_numbers=[1])
    driver.terms = replace(driver.terms, name="forbidden", rung_epochs=(1, 3, 10**6))
    driver.end_study(trial_id=9, trial_number=3, confirmation_numbers=[3, 4])
    await driver.wait_until_reconciled()
    await driver.backend.close()
    for name in ("failed-trainings", "tracebacks"):  # Both have local paths.
        shutil.rmtree(directory / "data" / name)


def write_consortium(directory):
    replicas = [parse_replica_address("replica-1", "localhost")]
    consortium = provision_consortium(directory, list("abcd"), replicas)
    changes.replace_replica(directory, "replica-1")
    changes.revoke_user(directory, "researcher")
    fingerprint = compute_roster_fingerprint(consortium.replica_kit_directories["replica-1"])
    (directory / "fingerprint").write_text(fingerprint)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        asyncio.run(write_training_files(Path(scratch)))
        write_consortium(Path(scratch, "consortium"))
        for archive_name, name in (("training", "data"), ("consortium", "consortium")):
            base_name = str(Path(sys.argv[1], archive_name).resolve())
            shutil.make_archive(base_name, "xztar", scratch, name, owner="root", group="root")
