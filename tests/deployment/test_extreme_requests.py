"""Definitions and commands with values at and beyond their bounds, against real processes."""

import json
import math
import random
import sys
from collections import ChainMap
from contextlib import closing, suppress
from pathlib import Path

import pytest
from msgspec import inspect

from blindtune.client import AsyncClient
from blindtune.schema.api import ConfirmRequest, CreateRequest, ExtendRequest, StudyConflictError
from blindtune.schema.errors import InputError
from blindtune.schema.study import MAX_REPEAT_COUNT
from tests.deployment import live_consortium
from tests.deployment.live_consortium import LiveConsortium

SEED, COMBINATION_COUNT, BATCH_SIZE = 0, 40, 20
POLICY = """
epsilon = 8.0
validation_records = 100000
consented_group_size = 1
training_slots = 4

[trainers.linear]
function = "trainer:train"
settings.x = { type = "float", low = -1e30, high = 1e30 }
"""
TRAINER = "def train(params, epochs, completed_epochs, checkpoint_directory): return 0.5"
DEFINITION = {
    "trainer": "linear",
    "search_space": {"x": {"type": "float", "low": 0, "high": 1}},
    "trial_count": 1,
    "concurrent_trials": 1,
    "rung_epochs": [1],
    "budget_fraction": 0.001,
    "allow_high_noise": True,
}
FLOAT_RANGES = [
    {"low": -1e30, "high": 1e30},
    {"low": -1e31, "high": 0},
    {"low": 0, "high": 5e-324},
    {"low": 1e30, "high": 1e30},
    {"low": 5e-324, "high": 1e30, "log": True},
    {"low": -(10**20), "high": 10**20},
    {"low": 0, "high": 10**400},
    *({"low": 0, "high": 1, "step": step} for step in (0, 5e-324, 1e-9, 2**64, 1e30)),
]
STRUCTURED_VALUES = {
    "search_space": [{}, *({"x": {"type": "float", **keys}} for keys in FLOAT_RANGES)],
    "score_range": [[-1e12, 1e12], [0, 5e-324], [0, 1e-12], [1e12 - 1, 1e12], [0, 1e13], [1, 1]],
    "rung_epochs": [[], [0], [1, 10**6], [10**6 + 1], [*range(1, 9)], [*range(1, 10)]],
    "enqueued": [[{"x": 5e-324}], [{"x": 2**64}], [{}] * 1001],
    "baseline": [{}, {"x": 1}, {"x": -(2**64)}],
    "warm_start": ["study", ["study"] * 16, ["study"] * 17, "unknown"],
    "name": ["", "x" * 100, "x" * 101, "\0/%?#{}", "\U0001f600" * 100],
    "trainer": ["", "x" * 101],
    "trainer_version": ["", "any", "0" * 16, "0" * 17],
    "dataset": ["", "unknown"],
    "metric": ["", "unknown"],
    "reported_metrics": [["dice"] * 7],
    "constraints": [[""], ["x" * 101], ["brier < 0.5"], ["brier < 1e999"], ["dice > 0.5"] * 5],
    "second_objective": ["", "x" * 101, "dice", "minimize \0"],
    "measurements": [{"": [0, 1]}, {"x": [0, 1e13]}, {"x": [1, 1]}, {"x": [0]}, {"x": [0, 1]}],
    "shared_models": [{}, {"suppliers": ["0" * 63]}, {"digests": ["0" * 64] * 65}, {"other": 1}],
    "compared_models": [
        {},
        *({"a": {"digest": "0" * 64, "size": size}} for size in (0, 1, 2**28, 2**28 + 1)),
        {"": {"digest": "0" * 64, "size": 1}},
        {label: {"digest": "0" * 64, "size": 1} for label in "abc"},
    ],
    "sampler": ["random", ""],
    "direction": ["minimize", ""],
    "allow_high_noise": [False, 2],
    "common_seed": [True, False, None, 2],
}


def list_numeric_values(request_type):
    """Return, by field, the bounds, their neighbors and the extremes of the field's type."""
    values = {}
    for field in inspect.type_info(request_type).fields:
        info = getattr(field.type, "types", [field.type])[0]
        if isinstance(info, inspect.IntType):
            values[field.name] = [info.ge - 1, info.ge, info.le, info.le + 1, 2**64]
        elif isinstance(info, inspect.FloatType):
            low = info.gt if info.ge is None else info.ge
            neighbors = [math.nextafter(low, -1), math.nextafter(low, 1), info.le * (1 + 1e-15)]
            values[field.name] = [low, info.le, *neighbors, 1e-200, sys.float_info.max]
    return values


def list_changes(values):
    return [{name: value} for name, candidates in values.items() for value in candidates]


@pytest.fixture
def consortium(run_cli, monkeypatch):
    monkeypatch.setattr(live_consortium, "POLICY", POLICY)
    monkeypatch.setattr(live_consortium, "TRAINER", TRAINER)
    with closing(LiveConsortium(run_cli)) as consortium:
        consortium.start_consortium(list("abc"), replica_count=1)
        consortium.client.cancel_study("study")
        yield consortium


async def send_request(client, path, body, keys):
    """Return whether the request is accepted. A refusal must name one of `keys`."""
    try:
        await client._transport.send_request("POST", path, json.dumps(body).encode())
    except (InputError, StudyConflictError) as error:
        assert any(key in str(error) for key in keys), body
        return False
    return True


def run_studies(consortium, names):
    """Wait until each study has opened an evaluation or has ended, and export it."""

    def have_all_started():
        studies = [study for study in consortium.client.list_studies() if study.name in names]
        for study in studies:
            assert study.state != "failed" and "search fails" not in (study.notice or ""), study
        return all(
            study.state.is_terminal
            or study.open_trial_count + study.finished_trial_count + study.rungs[0].abandoned_count
            for study in studies
        )

    consortium.wait_until(have_all_started)
    for name in names:
        export = consortium.client.export_study(name)
        assert export.encode_csv() and export.encode_json() and export.encode_optuna_journal()
        assert len(export.build_optuna_study().trials) <= len(export.build_dataframe())
        assert consortium.client.get_analysis(name).study.name == name
        assert consortium.run_cli("study", "show", name, "--kit=out/kits/users/researcher")


async def create_studies(consortium, client, changes, prefix):
    """Return the accepted ones of `changes`."""
    accepted, names = [], []
    for index, change in enumerate(changes):
        body = DEFINITION | {"name": f"{prefix}-{index}"} | change
        if await send_request(client, "/studies", body, [*change, "x = ", "noise", "epochs"]):
            names.append(body["name"])
            accepted.append(change)
        # Until it ends, a study with little `total_noise` leaves no budget to later ones.
        if len(names) == BATCH_SIZE or "total_noise" in change or change is changes[-1]:
            run_studies(consortium, names)
            while names:
                with suppress(StudyConflictError):  # It has ended.
                    await client.cancel_study(names.pop())
    return accepted


async def test_each_extreme_request_is_refused_or_runs(consortium):
    values, rng = list_numeric_values(CreateRequest) | STRUCTURED_VALUES, random.Random(SEED)
    assert values.keys() == set(CreateRequest.__struct_fields__)
    queued = {"params": [[], [{}] * 1001, [{"x": 2**64}], [{"x": 5e-324}], [{"x": 1}]]}
    commands = {
        "extend": list_changes(list_numeric_values(ExtendRequest)),
        "confirm": [
            {"repeats": 1} | body for body in list_changes(list_numeric_values(ConfirmRequest))
        ],
        "queue": list_changes(queued),
    }
    async with AsyncClient("out/kits/users/researcher", timeout_seconds=120) as client:
        for action, bodies in commands.items():
            trial_count = 1 if action == "confirm" else 1000
            definition = DEFINITION | {"name": action, "trial_count": trial_count}
            assert await send_request(client, "/studies", definition, [])
            for body in bodies:
                if action == "confirm" and body["repeats"] <= MAX_REPEAT_COUNT:
                    await client.wait_for_study(action)
                keys = [*body, "x = ", "budget_fraction"]
                await send_request(client, f"/studies/{action}/{action}", body, keys)
                run_studies(consortium, [action])
            with suppress(StudyConflictError):
                await client.cancel_study(action)

        accepted = await create_studies(consortium, client, list_changes(values), "single")
        accepted = [change for change in accepted if "name" not in change]
        combinations = [dict(ChainMap(*rng.sample(accepted, 4))) for _ in range(COMBINATION_COUNT)]
        assert len(await create_studies(consortium, client, combinations, "combined")) > 10
    for path in Path().glob("*.log"):
        assert "Traceback" not in path.read_text() and "RuntimeWarning" not in path.read_text()
