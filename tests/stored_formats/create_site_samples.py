"""Writes `version_3/site/`. Run it with the source and the tests of release 0.3.0."""

import asyncio
import json
import shutil
import sys
import tempfile
from pathlib import Path

from blindtune.site.training.study_store import StudyStore
from msgspec.structs import replace

from blindtune.site.training.training import create_training
from tests.site.backend_driver import BackendDriver
from tests.site.builders import create_policy
from tests.support.waiting import wait_until

TRAINER_SOURCE = """
import json
def train(params, epochs, checkpoint_directory, study_name, trial_number, seed, **_):
    assert params["behavior"] != "raise"
    model = json.dumps([trial_number, seed, epochs, study_name])
    (checkpoint_directory / "model").write_text(model)
    if trial_number == 1:
        open(f"{study_name}.model", "w").write(model)
    return 0.5
"""


async def write_samples(directory, output_directory):
    (directory / "trainer.py").write_text(TRAINER_SOURCE)
    driver = BackendDriver(create_policy(directory, function="trainer:train"), directory)
    await driver.backend.open(driver)
    store = StudyStore(directory / "data")
    for name in ("ended", "running", "late", "pending"):
        driver.terms = replace(driver.terms, name=name)
        await driver.train_trial("raise")
        await driver.wait_for_checks()
        for number, behavior in [(1, "succeed"), (2, "hang")][name in ("late", "pending") :]:
            await driver.train_trial(
                behavior, number, 2, is_confirmation=True, trial_numbers=number
            )
        if name != "running":
            winner = create_training(driver.terms, {"behavior": "succeed"}, 9, 1, True)
            driver.backend.end_study(name, winner)
        if name == "late":
            await wait_until(lambda: store.summarize_studies()[1].model_path)
    await driver.backend.close()
    for name in ("studies", "trainer-health"):
        shutil.copytree(directory / "data" / name, output_directory / name)
    models = {path.stem: path.read_text() for path in sorted(directory.glob("*.model"))}
    (output_directory / "models.json").write_text(json.dumps(models))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        asyncio.run(write_samples(Path(temporary_directory), Path(sys.argv[1])))
