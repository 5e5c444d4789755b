"""Each site derives its own secret seed of a trial, and keeps it at every rung."""

import dataclasses
import sys

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from blindtune.crypto.keys import IdentityKey
from blindtune.site.runtime.service import create_agent_with_backend
from blindtune.site.training.checkpoints import MANIFEST_FILE_NAME, read_manifest
from blindtune.site.training.checksums import encode_with_checksum
from blindtune.site.training.code_snapshot import scan_code
from tests.site.backend_driver import BackendDriver
from tests.site.builders import create_policy

SOURCE = """
def train(study_name, seed, epochs, completed_epochs, checkpoint_directory, **_):
    (checkpoint_directory / "model").write_text(str(epochs))
    print(completed_epochs, seed, file=open("calls", "a"))
    return 0.5
"""


@pytest.fixture
def train_rung(site_kit, tmp_path):
    """Start a site with the given identity key. Return the `completed_epochs` and the seed."""

    async def train(key_byte, directory_name, rung, trial_number=0):
        (directory := tmp_path / directory_name).mkdir(exist_ok=True)
        (directory / "trainer.py").write_text(SOURCE)
        policy = create_policy(directory, function="trainer:train")
        key = IdentityKey.from_private_bytes(bytes([key_byte]) * 32)
        kit = dataclasses.replace(site_kit, identity_key=key)
        _, backend = create_agent_with_backend(kit, policy, directory, directory / "data")
        driver = BackendDriver(policy, directory, seed_key=backend.seed_key)
        await driver.backend.open(driver)
        try:
            await driver.train_trial(trial_id=5, rung=rung, trial_numbers=trial_number)
        finally:
            await driver.backend.close()
        return tuple(map(int, (directory / "calls").read_text().split()[-2:]))

    return train


async def test_the_seed_depends_only_on_the_trial_and_the_identity_key(train_rung):
    first, second = await train_rung(1, "first", 0), await train_rung(2, "second", 0)
    assert await train_rung(1, "wiped", 0) == first != second


async def test_a_new_trial_with_an_earlier_id_gets_another_seed(train_rung):
    """Sites accept that under a new roster. The coordinator could repeat a divergence."""
    assert await train_rung(1, "site", 0) != await train_rung(1, "site", 0, trial_number=1)


async def test_an_open_trial_keeps_its_seed_after_a_key_replacement(train_rung):
    _, seed = await train_rung(1, "site", 0)
    assert await train_rung(2, "site", 1) == (1, seed)


async def test_a_checkpoint_of_format_4_keeps_the_common_seed(train_rung, tmp_path):
    await train_rung(1, "site", 0)
    (path,) = tmp_path.glob(f"site/data/checkpoints/*/{MANIFEST_FILE_NAME}")
    manifest = replace(read_manifest(path.parent), seed=None)
    path.write_bytes(encode_with_checksum(manifest, msgpack.encode))
    assert await train_rung(1, "site", 1) == (1, manifest.training.format_4_seed)
    assert await train_rung(1, "site", 2) == (3, manifest.training.format_4_seed)


LIBRARY = """
import os

def fit(**kwargs):
    number = kwargs.get("trial_number", os.environ.get("BLINDTUNE_TRIAL_NUMBER"))
    print(number, file=open("numbers", "w"))
    open(os.environ["BLINDTUNE_SCORE_FILE"], "w").write("0.5")
    return 0.5
"""


@pytest.mark.parametrize(
    ("source", "fields", "expected_number"),
    [
        ("def train(seed, **_): return library.fit()", {"function": "own:train"}, "None"),
        ("def train(**kwargs): return library.fit(**kwargs)", {"function": "own:train"}, "7"),
        ("train = library.fit", {"function": "own:train"}, "7"),
        ("library.fit()", {"command": (sys.executable, "own.py")}, "7"),
    ],
)
async def test_a_library_gets_the_trial_number_only_if_the_site_declares_that(
    tmp_path, source, fields, expected_number
):
    (library_directory := tmp_path / "site-packages").mkdir()
    (library_directory / "library.py").write_text(LIBRARY)
    (directory := tmp_path / "site").mkdir()
    (directory / "own.py").write_text(f"import library\n{source}\n")
    policy = create_policy(directory, **fields, environment={"PYTHONPATH": str(library_directory)})
    snapshot = await scan_code(policy.trainers, "model", directory, directory / "data")
    assert list(snapshot.digests) == [str(directory / "own.py")]
    driver = BackendDriver(policy, directory)
    await driver.backend.open(driver)
    try:
        await driver.train_trial(trial_numbers=7)
    finally:
        await driver.backend.close()
    assert (directory / "numbers").read_text().strip() == expected_number
    assert snapshot.may_read_trial_number == (expected_number == "7")
