"""Measures a site agent's fixed costs: `python benchmarks/site_agent.py`.

It prints the copying and disk usage of a 500 MB checkpoint, the time per training of the digits
example with and without `preload`, and the time to restore a campaign-sized ledger with and without
its checkpoint. Last, it prints the memory and the CPU time of an idle agent that is connected to a
replica. It needs Linux.
"""

import asyncio
import contextlib
import os
import socket
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import psutil
from msgspec.structs import replace

from blindtune.deployment.addresses import ReplicaAddress
from blindtune.deployment.provisioning import provision_consortium
from blindtune.protocol.messages import NO_IDS, LogPosition, StudyTerms, Update
from blindtune.site.ledger import entries
from blindtune.site.ledger.file import LEDGER_FILE_NAME, LedgerFile, LedgerOwner
from blindtune.site.ledger.store import open_ledger, restore_ledger_state
from blindtune.site.policy import load_policy
from blindtune.site.runtime.status import read_status
from blindtune.site.training.checkpoints import CheckpointStore
from blindtune.site.training.trainer_code import TrainerCode
from blindtune.site.training.training import TrainerId, Training
from blindtune.site.training.training_slot import TrainingSlot

EXAMPLE_DIRECTORY = Path(__file__).absolute().parents[1] / "examples/digits"
TRAINER_ID = TrainerId("default", "model")
IDLE_SECONDS = 60
OPEN_COUNT, TOTAL_COUNT, BATCH_SIZE, SETTING_COUNT = 16_000, 296_000, 100, 12


async def measure_trainings(directory: Path, preload: bool) -> float:
    """Return the median seconds of a one-epoch training."""
    hospital = directory / "hospitals/alder"
    policy = load_policy(hospital / "policy.toml")
    policy.trainers["model"] = replace(policy.trainers["digits-mlp"], preload=preload)
    slot = TrainingSlot(
        0, policy, CheckpointStore(directory), directory, TrainerCode(policy, hospital, directory)
    )
    durations = []
    for _ in range(12):
        training = Training(trainer_id=TRAINER_ID, params={"alpha": time.time() % 1}, epochs=1)
        durations.append(await measure_training(slot, training))
    await slot.stop_processes()
    return statistics.median(durations[2:])


async def measure_training(slot: TrainingSlot, training: Training) -> float:
    start_time = time.perf_counter()
    await slot.run_training(training, slot.checkpoints.register_trial(0))
    return time.perf_counter() - start_time


async def measure_large_checkpoint(directory: Path) -> None:
    """The trainer overwrites its checkpoint, and then notes the peak disk usage."""
    script = (
        'head -c 500000000 /dev/zero >"$BLINDTUNE_CHECKPOINT_DIRECTORY/model"; '
        'du -cs -BMB checkpoints scratch >peak; echo 0 >"$BLINDTUNE_SCORE_FILE"'
    )
    policy = load_policy(EXAMPLE_DIRECTORY / "policy.toml")
    trainer = policy.trainers["digits-mlp"]
    policy.trainers["model"] = replace(trainer, function=None, command=("sh", "-c", script))
    slot = TrainingSlot(
        0, policy, CheckpointStore(directory), directory, TrainerCode(policy, directory, directory)
    )
    for epochs in (1, 3, 9, 27):
        start_bytes = psutil.Process().io_counters().write_chars
        training = Training(trainer_id=TRAINER_ID, params={}, epochs=epochs)
        seconds = await measure_training(slot, training)
        copied_bytes = psutil.Process().io_counters().write_chars - start_bytes
        peak = (directory / "peak").read_text().split()[-2]
        print(f"500 MB checkpoint: {seconds:.2f} s, {copied_bytes / 1e6:.0f}MB copied, peak {peak}")
    await slot.stop_processes()


async def write_ledger(directory: Path) -> None:
    """Write the assignments, charges and scores of the consortium campaign's evaluations."""
    space = {f"x{index}": {"type": "float", "low": 0, "high": 1} for index in range(SETTING_COUNT)}
    terms = StudyTerms(0, "study", "trainer", space, True, (0.0, 1.0), (1,), (0.5,), None)
    rng = np.random.default_rng(0)
    async with open_ledger(directory, LedgerOwner("consortium", "site", 0, bytes(32))) as ledger:
        for start in range(0, TOTAL_COUNT, BATCH_SIZE):
            ids = np.arange(start, start + BATCH_SIZE) * 8
            closed_ids = ids - OPEN_COUNT * 8 if start >= OPEN_COUNT else NO_IDS
            update = Update(
                position=LogPosition(start, bytes(32), 0),
                trial_limit=start + BATCH_SIZE,
                studies=[] if start else [terms],
                closed_ids=closed_ids,
                outcomes=np.full(len(closed_ids), 4, np.uint8),
                opened_ids=ids,
                study_indices=np.zeros(BATCH_SIZE, np.int64),
                codes=rng.random(BATCH_SIZE * SETTING_COUNT, np.float32).astype(np.float64),
                ended_round_ids=[],
            )
            batch = [
                entries.UpdateReceived(update),
                entries.EvaluationsCharged(ids, np.full(BATCH_SIZE, 5e-7)),
                entries.ScoresStored(ids, rng.random(BATCH_SIZE)),
                entries.PlanAccepted(start, bytes(32), True, ids, True),
            ]
            for entry in batch:
                ledger.state.apply_entry(entry)
            await ledger.append_entries(batch, is_durable=True)


def measure_restore(path: Path, use_checkpoint: bool) -> float:
    with LedgerFile(path) as file:
        if not use_checkpoint:
            file.read_checkpoint = lambda: (0, None)
        start_time = time.perf_counter()
        restore_ledger_state(file)
        return time.perf_counter() - start_time


def read_process_usage(pid: int) -> tuple[float, float]:
    """Return a process's CPU seconds on its main thread, and its resident MiB."""
    cpu_nanoseconds = int(Path(f"/proc/{pid}/schedstat").read_text().split()[0])
    resident_pages = int(Path(f"/proc/{pid}/statm").read_text().split()[1])
    return cpu_nanoseconds / 1e9, resident_pages * os.sysconf("SC_PAGESIZE") / 2**20


def measure_idle_agent(directory: Path) -> None:
    with contextlib.ExitStack() as stack:
        servers = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(5)]
        address = ReplicaAddress("replica", "127.0.0.1", *(s.getsockname()[1] for s in servers))
    consortium = provision_consortium(directory / "consortium", list("abc"), [address])
    commands = {
        "replica": ["coordinator", consortium.replica_kit_directories["replica"]],
        "site": ["site", "run", consortium.site_kit_directories[0]],
    }
    commands["site"] += ["--policy", directory / "hospitals/alder/policy.toml"]
    with contextlib.ExitStack() as stack:
        for name, arguments in commands.items():
            command = [sys.executable, "-m", "blindtune", *arguments]
            command += ["--data-directory", directory / name]
            process = stack.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL))
            stack.callback(process.terminate)
        time.sleep(15)
        start_seconds, _ = read_process_usage(process.pid)
        time.sleep(IDLE_SECONDS)
        end_seconds, resident_mib = read_process_usage(process.pid)
        print(read_status(directory / "site").replicas)
    cpu_milliseconds = (end_seconds - start_seconds) * 1000
    print(f"idle agent: {resident_mib:.0f} MiB, {cpu_milliseconds:.1f} ms in {IDLE_SECONDS} s")


async def main(directory: Path) -> None:
    os.environ["OMP_NUM_THREADS"] = "1"
    command = [sys.executable, EXAMPLE_DIRECTORY / "create_hospitals.py"]
    subprocess.run(command, cwd=directory, check=True, stdout=subprocess.DEVNULL)
    await measure_large_checkpoint(directory)
    await write_ledger(directory)
    path = directory / LEDGER_FILE_NAME
    print(f"ledger of {TOTAL_COUNT:,} evaluations: {path.stat().st_size / 2**20:.0f} MiB")
    for is_enabled in (True, False) * 3:
        training_seconds = await measure_trainings(directory, is_enabled)
        print(f"training, preload={is_enabled}: {training_seconds:.3f} s")
        print(f"restore, checkpoint={is_enabled}: {measure_restore(path, is_enabled):.3f} s")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        asyncio.run(main(Path(temporary_directory)))
        measure_idle_agent(Path(temporary_directory))
