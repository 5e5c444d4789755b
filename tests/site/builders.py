"""Consortia and study terms for the site tests."""

import json
import shutil
import subprocess
from pathlib import Path

from blindtune.deployment.addresses import ReplicaAddress
from blindtune.deployment.provisioning import provision_consortium
from blindtune.protocol.messages import StudyTerms
from blindtune.site.policy import SitePolicy
from blindtune.site.trainer_policy import TrainerPolicy

# Tests dial 127.0.0.1 and pass this name for SNI; it is never resolved.
REPLICA_HOST = "replica.example.test"


def create_consortium(directory, host=REPLICA_HOST, site_port=1):
    replicas = [ReplicaAddress("replica-0", host, site_port, 2, 3, 4, 5)]
    return provision_consortium(directory, ["alder", "birch", "cedar"], replicas)


def create_terms(**overrides):
    fields = {
        "index": 0,
        "name": "study",
        "trainer": "model",
        "search_space": {"rate": {"type": "float", "low": 0.0, "high": 1.0}},
        "maximize": True,
        "score_range": (0.0, 1.0),
        "rung_epochs": (1, 3, 9),
        "total_noise": (0.5, 0.5, 0.5),
        "record_cap": None,
    }
    return StudyTerms(**(fields | overrides))


BEHAVIORS = [
    "succeed",
    "raise",
    "kill",
    "hang",
    "hang at 3",
    "overflow",
    "text",
    "wait for file",
    "--x; ../$(y) é",
]
BEHAVIOR_SPACE = {"behavior": {"type": "categorical", "choices": BEHAVIORS}}


def create_policy(directory, training_slots=1, **trainer_fields):
    """Copy the sample trainer into `directory`, and return a policy that runs it as `model`."""
    shutil.copy(Path(__file__).with_name("sample_trainer.py"), directory)
    if "command" not in trainer_fields:
        trainer_fields.setdefault("function", "sample_trainer:train")
    trainer = TrainerPolicy(**({"settings": BEHAVIOR_SPACE} | trainer_fields))
    return SitePolicy(
        epsilon=3,
        validation_records=100,
        training_slots=training_slots,
        trainers={"model": trainer},
    )


def read_trainer_events(directory, kind="training"):
    path = directory / "events.jsonl"
    events = map(json.loads, path.read_text().splitlines() if path.exists() else [])
    return [event for event in events if event["kind"] == kind]


def is_process_running(pid):
    state = subprocess.run(["ps", "-o", "stat=", "-p", str(pid)], capture_output=True, text=True)
    return state.stdout.strip()[:1] not in ("", "Z")
