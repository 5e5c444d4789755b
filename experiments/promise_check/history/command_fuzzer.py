"""Random command sequences through the product's Python client, checked against each study's
acknowledged state.
"""

import time

from clients import build_spec

from blindtune.client import Client, StudySpec
from blindtune.schema.api import ERROR_TYPES_BY_STATUS
from blindtune.schema.errors import BlindtuneError

EXPECTATIONS = {}


def run_command_sequences(deployment, generator, end_time, prefix):
    clients, study_count = deployment.clients, 0
    with Client(
        deployment.directory / "consortium/kits/users/researcher", timeout_seconds=90
    ) as client:

        def send_command(action, body=None):
            start = time.time()
            call = {
                "create": lambda: client.create_study(StudySpec(**body)),
                "queue": lambda: client.enqueue_trials(name, body["params"]),
            }.get(action, lambda: getattr(client, f"{action}_study")(name, **(body or {})))
            try:
                status, result = 200, str(call().state)
            except BlindtuneError as error:
                status, result = (
                    next(
                        (key for key, kind in ERROR_TYPES_BY_STATUS.items() if type(error) is kind),
                        599,
                    ),
                    str(error)[:300],
                )
            for kind in ("write", "operation"):
                clients.record_event(
                    kind,
                    start=start,
                    action=action,
                    study=name,
                    status=status,
                    body=body,
                    result=result,
                )
            return status == 200

        while time.time() < end_time - 20:
            name, study_count = f"{prefix}{study_count}", study_count + 1
            keys = generator.choice(
                [{}, {"total_noise": None, "budget_fraction": 0.005, "allow_high_noise": True}]
            )
            keys |= generator.choice(
                [{}, {"baseline": {"x": generator.random(), "y": 0.5, "epoch_seconds": 0.09}}]
            )
            keys |= generator.choice(
                [
                    {},
                    {},
                    {"max_epochs": generator.randint(20, 40)},
                    {"max_seconds": generator.choice([15, 40])},
                ]
            )
            spec = build_spec(
                name,
                0.1,
                rung_epochs=generator.choice([[1, 3], [1, 3], [2]]),
                concurrent_trials=generator.choice([2, 4]),
                trial_count=(trial_count := 4),
                sampler=generator.choice(["random", "gaussian_process"]),
                **keys,
            )
            if not send_command("create", spec):
                time.sleep(2)
                continue
            expected = EXPECTATIONS[name] = {
                "enqueued": [],
                "repeats": 0,
                "is_paused": False,
                "is_cancelled": False,
                "trial_count": trial_count,
            }
            for _ in range(25):
                time.sleep(generator.choice([0, 0, 0.3, 1, 3, 5]))
                study = client.get_study(name)
                if (study.state == "paused") != expected[
                    "is_paused"
                ] or study.spec.trial_count != expected["trial_count"]:
                    print(
                        "MISMATCH", name, study.state, study.spec.trial_count, expected, flush=True
                    )
                if time.time() > end_time:
                    break
                weights = (
                    {"confirm": 5, "extend": 3, "queue": 1, "pause": 1}
                    if study.state.is_terminal
                    else {
                        "pause": 3,
                        "resume": 4 + 10 * expected["is_paused"],
                        "queue": 3,
                        "extend": 1.5,
                        "confirm": 1,
                        "cancel": 0.3,
                    }
                )
                action = generator.choices(list(weights), list(weights.values()))[0]
                body = {
                    "confirm": {"repeats": max(expected["repeats"] + 1, 2)},
                    "extend": {"trial_count": expected["trial_count"] + 2},
                    "queue": {"params": [{"x": generator.random()}]},
                }.get(action)
                if action == "extend":
                    body |= {
                        key: value + 15
                        for key in ("max_epochs", "max_seconds")
                        if (value := getattr(study.spec, key))
                    }
                if not send_command(action, body):
                    continue
                if action == "cancel":
                    expected["is_cancelled"] = True
                    break
                expected |= {
                    "pause": {"is_paused": True},
                    "resume": {"is_paused": False},
                    "confirm": dict(body or {}, is_confirmed=True),
                    "extend": dict(body or {}, is_confirmed=False),
                }.get(action, {})
                if action == "queue":  # An ended study adjusts its trial_count.
                    expected["trial_count"] = client.get_study(name).spec.trial_count
                expected["enqueued"] += [body["params"][0]["x"]] if action == "queue" else []
            if expected["is_paused"] and not expected["is_cancelled"]:
                send_command("resume")


def check_expectations(deployment):
    deadline = time.time() + 60
    for name, expected in EXPECTATIONS.items():
        deployment.wait_until_ended(name, deadline - time.time())
        study, rows = deployment.get_study(name), deployment.list_evaluations(name)
        missing = set(expected["enqueued"]) - {
            row["params"]["x"] for row in rows if row["mean"] is not None
        }
        confirmation_count = (study["recommendation"] or {}).get("confirmation_count", 0)
        is_valid = (
            study["state"] == "cancelled"
            if expected["is_cancelled"]
            else (
                study["state"] == "completed"
                and not missing
                and confirmation_count > expected["repeats"] * expected.get("is_confirmed", False)
            )
        )
        print(
            "valid" if is_valid else "UNEXPECTED",
            name,
            study["state"],
            study["end_reason"],
            f"trials {study['finished_trial_count']}/{expected['trial_count']} "
            f"missing {len(missing)} "
            f"confirmations {confirmation_count} repeats {expected['repeats']} "
            f"notice {study['notice']!r:.200}",
            flush=True,
        )
