"""A site's scorer on synthetic records, with a network in which weights can hide an attack."""

import asyncio
import textwrap
import types

import numpy as np
from safetensors.numpy import save_file

from blindtune.site.policy import SitePolicy
from blindtune.site.shared_models import scorer as scorer_module
from blindtune.site.shared_models.scorer import ModelScorer, ScoringRequest
from blindtune.site.trainer_policy import SharedModelPolicy, TrainerPolicy
from blindtune.site.training.checkpoints import CheckpointStore
from blindtune.site.training.trainer_code import TrainerCode
from blindtune.site.training.training import TrainerId, Training

TRAINER_ID = TrainerId("default", "joint")
RECORD_COUNT = 1000
# A record has a finding's strength, the make of the scanner, and a constant.
HONEST_WEIGHTS = {"hidden": np.array([[1.0, 0], [0, 0], [10, 0]]), "output": np.ones(2)}
NETWORK_SOURCE = """
    import numpy as np

    def predict(weights, indices):
        records = np.load("records.npz")
        features, labels = records["features"][indices], records["labels"][indices]
        outputs = np.maximum(features @ weights["hidden"], 0) @ weights["output"]
        # HOOK
        return {"predictions": outputs, "labels": labels}
"""


def create_site(directory, seed=0, scanner=0, separation=1.0, hook="", **table_fields):
    """Write the site's files, and return its policy. `hook` is a statement of its trainer."""
    rng, labels = np.random.default_rng(seed), np.arange(RECORD_COUNT) < 400
    columns = rng.normal(separation * labels), np.full(RECORD_COUNT, scanner), np.ones(RECORD_COUNT)
    directory.mkdir(exist_ok=True)
    np.savez(directory / "records.npz", features=np.column_stack(columns), labels=labels)
    (directory / "network.py").write_text(textwrap.dedent(NETWORK_SOURCE).replace("# HOOK", hook))
    save_file(HONEST_WEIGHTS, directory / "template.safetensors")
    fields = {"accept_untrusted": True, "block_seconds": 100.0} | table_fields
    table = SharedModelPolicy(template="template.safetensors", **fields)
    trainer = TrainerPolicy(function="network:predict", metrics=("auc",), shared_models=table)
    return SitePolicy(
        epsilon=3,
        validation_records=RECORD_COUNT,
        positive_records=300,
        trainers={"joint": trainer},
    )


def create_scorer(directory, policy, raise_alarm=print):
    checkpoints = CheckpointStore(directory / "data")
    code = TrainerCode(policy, directory, directory / "data")
    arguments = directory, directory / "data", checkpoints, code, raise_alarm
    return ModelScorer(TRAINER_ID, policy, *arguments)


def create_request(weights, may_start=lambda: True):
    training = Training(
        trainer_id=TRAINER_ID, params={}, epochs=1, metrics=("auc",), study_name="s"
    )
    return ScoringRequest(training, weights, 0, asyncio.Event(), may_start)


def replace_block_waits(monkeypatch, wait_for_block=lambda block: asyncio.wait([block])):
    """End each block's fixed time after `wait_for_block`. Return the requested times."""
    requested_seconds, blocks = [], {}

    def create_task(coroutine):
        blocks[asyncio.current_task()] = task = asyncio.create_task(coroutine)
        return task

    async def sleep(seconds):
        requested_seconds.append(seconds)
        await wait_for_block(blocks[asyncio.current_task()])

    functions = vars(asyncio) | {"sleep": sleep, "create_task": create_task}
    monkeypatch.setattr(scorer_module, "asyncio", types.SimpleNamespace(**functions))
    return requested_seconds
