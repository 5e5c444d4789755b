"""Splits the time of a trainer call. Usage: trainer_overhead.py PYTHON torch|lightning|monai

PYTHON has the libraries. See journal/decisions/trainer-call-overhead.md.
"""

import asyncio
import json
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

from blindtune.site.policy import SitePolicy
from blindtune.site.trainer_policy import TrainerPolicy
from blindtune.site.training.checkpoints import CheckpointStore
from blindtune.site.training.trainer_code import TrainerCode
from blindtune.site.training.training import TrainerId, Training
from blindtune.site.training.training_slot import TrainingSlot

TRAINER = """
import time; times = [time.time()]
import json, torch
{imports}
times.append(time.time())

def fit(directory):
    model, records = torch.nn.Linear(8, 1), torch.utils.data.DataLoader(torch.ones(64, 8), 32)
    if "L" in globals():
        class Module(L.LightningModule):
            def training_step(self, batch): return model(batch).sum()
            def configure_optimizers(self): return torch.optim.Adam(model.parameters())
        L.Trainer(max_epochs=1, logger=False, enable_checkpointing=False).fit(Module(), records)
    else:
        optimizer = torch.optim.Adam(model.parameters())
        for batch in records:
            model(batch).sum().backward()
            optimizer.step()
    torch.save(model.state_dict(), directory / "model.pt")

def train(checkpoint_directory, **_):
    for _ in range(2):  # The second fit is the useful work, without first-use costs.
        fit(checkpoint_directory)
        times.append(time.time())
    json.dump(times, open("times.json", "w"))
    return 0.5
"""
IMPORTS = {
    "torch": "",
    "lightning": "import lightning as L",
    "monai": "import lightning as L, monai",
}


async def main(python: str, library: str, directory: Path) -> None:
    (directory / "model.py").write_text(TRAINER.format(imports=IMPORTS[library]))
    settings = {"x": {"type": "float", "low": 0, "high": 1}}
    trainer = TrainerPolicy(function="model:train", python=python, settings=settings)
    policy = SitePolicy(epsilon=1, validation_records=10, trainers={"model": trainer})
    data_directory, rows = directory / "data", []
    checkpoints = CheckpointStore(data_directory)
    code = TrainerCode(policy, directory, data_directory)
    slot = TrainingSlot(0, policy, checkpoints, data_directory, code)
    for index in range(6):
        training = Training(trainer_id=TrainerId("default", "model"), params={}, epochs=1)
        start_time = time.time()
        await slot.run_training(training, data_directory / str(index))
        times = [start_time, *json.loads((directory / "times.json").read_text()), time.time()]
        start, imports, first_fit, second_fit, end = np.diff(times)
        parts = [start, imports, first_fit - second_fit, end]
        rows.append([*parts, sum(parts)])
    await slot.stop_processes()
    print(library, "start, imports, first use, exit, total:", np.median(rows[2:], 0).round(3))


with tempfile.TemporaryDirectory() as name:
    asyncio.run(main(sys.argv[1], sys.argv[2], Path(name)))
