"""Researchers who use ask and tell, constraints and quotas through the product's Python client."""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor

import msgspec
from clients import build_spec

from blindtune.client import Client, StudySpec
from blindtune.schema.errors import BlindtuneError

LATENCY_KEYS = {"measurements": {"latency_ms": [0, 200]}}


def open_client(deployment, user="researcher"):
    return Client(deployment.directory / "consortium/kits/users" / user, timeout_seconds=90)


def record_call(deployment, function, *arguments, **keywords):
    """Return the result of a client's method, or None after a `BlindtuneError`."""
    start, result, error = time.time(), None, None
    try:
        result = function(*arguments, **keywords)
    except BlindtuneError as exception:
        error = f"{type(exception).__name__}: {exception}"
    fields = msgspec.to_builtins({"arguments": arguments, "keywords": keywords, "result": result})
    deployment.clients.record_event(
        "call", start=start, method=function.__name__, error=error, **fields
    )
    return result


def run_external_studies(deployment, generator, end_time, noise_keys):
    """Four threads request 24 configurations at random rungs, so most requests are repeats."""
    with open_client(deployment) as client:

        def request_evaluations(name, pool, stop_time):
            while time.time() < stop_time:
                params, epochs = generator.choice(pool), generator.choice([1, 1, 1, 2, 3])
                if not record_call(deployment, client.evaluate, name, params, epochs=epochs):
                    time.sleep(1)
                time.sleep(0.1)

        for index in itertools.count():
            if time.time() > end_time - 15:
                return
            name = f"external{index}"
            spec = build_spec(
                name,
                0.1,
                rung_epochs=[1, 2, 3],
                sampler="external",
                trial_count=60,
                concurrent_trials=4,
                constraints=["latency_ms <= 60"],
                **LATENCY_KEYS,
                **noise_keys,
            )
            if not record_call(deployment, client.create_study, StudySpec(**spec)):
                time.sleep(2)
                continue
            pool = [{"x": generator.random(), "y": 0.5, "epoch_seconds": 0.09} for _ in range(24)]
            stop_time = min(time.time() + 45, end_time)
            with ThreadPoolExecutor(4) as executor:
                for future in [
                    executor.submit(request_evaluations, name, pool, stop_time) for _ in range(4)
                ]:
                    future.result()
            for params in pool[:3]:
                record_call(deployment, client.request_evaluation, name, params)
            record_call(deployment, client.finish_study, name)


def run_constrained_studies(deployment, generator, end_time, noise_keys):
    """The score is best at x = 0.6, where the mean latency is 70 ms. No x meets a bound of 5."""
    with open_client(deployment) as client:
        for index in itertools.count():
            if time.time() > end_time - 15:
                return
            name, bound = f"constrained{index}", generator.choice([5, 30, 50, 65])
            keys = generator.choice(
                [
                    {},
                    {"second_objective": "minimize latency_ms"},
                    {"baseline": {"x": 0.6, "y": 0.5, "epoch_seconds": 0.09}},
                ]
            )
            spec = build_spec(
                name,
                0.1,
                rung_epochs=[1, 3],
                sampler="gaussian_process",
                trial_count=12,
                concurrent_trials=4,
                constraints=[f"latency_ms <= {bound}"],
                **LATENCY_KEYS,
                **noise_keys,
                **keys,
            )
            if record_call(deployment, client.create_study, StudySpec(**spec)):
                deployment.wait_until_ended(name, end_time - time.time())
            time.sleep(1)


def run_quota_races(deployment, generator, end_time, noise_keys):
    """Three concurrent `create` calls of one user race for a quota that has room for two."""
    with open_client(deployment, "ada") as client, open_client(deployment, "operator") as operator:
        for index in itertools.count():
            if time.time() > end_time - 15:
                return
            if not (quotas := record_call(deployment, client.list_quotas)):
                continue
            held = sum(
                next(item for item in quotas.users if item.user == "ada").held_fractions.values()
            )
            record_call(deployment, operator.set_quota, "ada", budget_fraction=held + 0.005)
            keys = {
                "total_noise": None,
                "budget_fraction": 0.002,
                "allow_high_noise": True,
                "trial_count": 50,
                "concurrent_trials": 1,
            }
            specs = [
                StudySpec(**build_spec(f"quota{index}-{racer}", 0.2, rung_epochs=[1], **keys))
                for racer in range(3)
            ]
            with ThreadPoolExecutor(3) as executor:
                studies = list(
                    executor.map(
                        lambda spec: record_call(deployment, client.create_study, spec), specs
                    )
                )
            record_call(deployment, client.list_quotas)
            time.sleep(generator.uniform(0, 5))
            for study in filter(None, studies):
                record_call(deployment, client.cancel_study, study.name)
            time.sleep(generator.uniform(5, 15))


WORKLOADS = run_external_studies, run_constrained_studies, run_quota_races
