"""Researchers who tune joint models with workers that crash, and who compare model files."""

import itertools
import subprocess
import time

from clients import UNIT_RANGE
from feature_workloads import open_client, record_call
from joint_trainer import read_state, write_model

from blindtune.client import StudySpec
from blindtune.crypto.model_signatures import load_signing_key

WORKER_CONFIG = """key = "supplier.key"
lease_seconds = 6
[trainers.joint]
function = "joint_trainer:train_model"
settings.x = { type = "float", low = 0.0, high = 1.0 }
"""


def start_worker(deployment, name):
    (deployment.directory / "worker.toml").write_text(WORKER_CONFIG)
    arguments = (
        "worker",
        name,
        "--config",
        "worker.toml",
        "--kit",
        "consortium/kits/users/researcher",
    )
    with (deployment.directory / "worker.log").open("a") as output:
        options = {"cwd": deployment.directory, "stdout": output, "stderr": output}
        return deployment.spawner.submit(
            subprocess.Popen, [deployment.executable, *arguments], **options
        ).result()


def run_workers(deployment, generator, name, stop_time):
    """Keep two workers running until the study ends or `stop_time`, and kill one every 10 s."""
    workers = [start_worker(deployment, name) for _ in range(2)]
    while time.time() < stop_time and not deployment.wait_until_ended(
        name, min(10, stop_time - time.time())
    ):
        if (worker := workers.pop(generator.randrange(2))).poll():
            deployment.clients.record_event(
                "unexpected_exit", node="worker", exit_code=worker.returncode
            )
        worker.kill()
        workers.append(start_worker(deployment, name))
    for worker in workers:
        worker.kill()
        worker.wait()


def run_joint_studies(deployment, generator, end_time, noise_keys):
    """Each study is cancelled early, or ends and is then confirmed or extended."""
    with open_client(deployment) as client:
        while time.time() < end_time - 20:
            name = f"joint{generator.getrandbits(16)}"
            spec = StudySpec(
                name=name,
                trainer="joint",
                metric="accuracy",
                search_space={"x": UNIT_RANGE},
                baseline={"x": 0.3},
                trial_count=5,
                concurrent_trials=3,
                rung_epochs=[1, 2, 4],
                seconds_per_epoch=1,
                seed=generator.getrandbits(32),
                shared_models={"suppliers": [deployment.supplier_key]},
                **noise_keys,
            )
            if not record_call(deployment, client.create_study, spec):
                time.sleep(2)
                continue
            is_cancelled = generator.random() < 0.4
            run_workers(
                deployment,
                generator,
                name,
                time.time() + generator.uniform(8, 25) if is_cancelled else end_time + 60,
            )
            if not is_cancelled and time.time() < end_time:
                action, body = generator.choice(
                    [("confirm", {"repeats": 2}), ("extend", {"trial_count": 7})]
                )
                deployment.clients.retry_write(action, name, body)
                run_workers(deployment, generator, name, time.time() + generator.choice([8, 90]))
            if not deployment.wait_until_ended(name, 0):
                deployment.clients.retry_write("cancel", name)


def run_comparisons(deployment, generator, end_time, noise_keys):
    key = load_signing_key(deployment.directory / "supplier.key")
    with open_client(deployment) as client:
        for index in itertools.count():
            if time.time() > end_time - 10:
                return
            paths = [deployment.directory / f"compared-{index}-{side}" for side in "ab"]
            qualities = [0.7, generator.choice([0.7, 0.7, 0.75])]
            for path, quality in zip(paths, qualities, strict=True):
                write_model(path, 0, 0, quality)

            def compare_models(*_, paths=paths, index=index):
                keys = {"name": f"compared{index}", "seconds_per_epoch": 1, **noise_keys}
                return client.compare_models(
                    *paths, trainer="joint", metric="accuracy", key=key, **keys
                )

            record_call(deployment, compare_models, *qualities)
            time.sleep(generator.uniform(0, 5))


def download_results(deployment):
    """Record each result's model, once the replicas have deleted the unused ones."""
    time.sleep(20)
    with open_client(deployment) as client:

        def download_model(name):
            client.download_model(client.get_study(name).model, path := deployment.directory / name)
            return read_state(path)

        for study in client.list_studies():
            if study.spec.shared_models and study.recommendation:
                record_call(deployment, download_model, study.name)


JOINT_WORKLOADS = run_joint_studies, run_joint_studies, run_comparisons
