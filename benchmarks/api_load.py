"""Measures the API's throughput for many concurrent clients of a running consortium.

    uv run python -m benchmarks.api_load CONSORTIUM_DIRECTORY [--clients 200] [--seconds 20]

Each client keeps one connection to one replica, and sends its next call once it has an answer. A
few studies get most calls. Meanwhile a writer changes a study, and checks that each replica's next
read has the change. For a campaign that keeps releasing, run `blindtune simulate` on
scenarios/benchmarks/api_load.toml, and pass its OUTPUT_DIRECTORY/run/consortium.
"""

import argparse
import asyncio
import collections
import contextlib
import dataclasses
import itertools
import re
import time
from pathlib import Path

import aiohttp
import msgspec
import numpy as np
import uvloop

from blindtune.client import AsyncClient
from blindtune.deployment.kits import load_user_kit

# Per workload, the weight of each path. A dashboard's study page reads the first five.
WORKLOADS = {
    "mixed": {
        "/status": 2,
        "/studies": 1,
        "/replicas": 1,
        "/studies/{name}/analysis": 1,
        "/studies/{name}": 3,
        "/sites": 1,
        "/studies/{name}/recommendations": 1,
    },
    "list": {"/studies": 1},
    "poll": {"/studies/{name}": 1},
}
WARMUP_SECONDS = 5.0
WRITE_INTERVAL_SECONDS = 0.2
CHECKED_FRACTION = 0.02


async def repeat_calls(kit, replica, weights, names, rng, samples):
    """Append (path or error, seconds, status) to `samples` until cancelled."""
    probabilities = 1 / np.arange(1, len(names) + 1)
    templates = rng.choice(
        list(weights), 1000, p=np.array([*weights.values()]) / sum(weights.values())
    )
    study_names = rng.choice(names, 1000, p=probabilities / probabilities.sum())
    headers = {"Authorization": f"Bearer {kit.token}"}
    connector = aiohttp.TCPConnector(ssl=kit.create_ssl_context())
    async with aiohttp.ClientSession(
        replica.api_url, connector=connector, headers=headers
    ) as session:
        for template, name in itertools.cycle(
            zip(templates.tolist(), study_names.tolist(), strict=True)
        ):
            start_time = time.monotonic()
            async with session.get("/api/v1" + template.format(name=name)) as response:
                body = await response.read()
            label = (
                template if response.status == 200 else re.sub(r"\d+", "N", body[10:70].decode())
            )
            samples.append((label, time.monotonic() - start_time, response.status))
            if response.status != 200:
                await asyncio.sleep(0.2)
            elif rng.random() < CHECKED_FRACTION:
                check_answer(template, name, names, msgspec.json.decode(body))


def check_answer(template, name, names, answer):
    if template == "/studies":
        assert [study["name"] for study in answer][: len(names)] == names
    elif template.endswith(("{name}", "analysis")):
        assert answer.get("study", answer)["name"] == name


async def repeat_writes(kit, name, durations):
    """Raise a limit that changes nothing else, and read the study from each replica in turn."""
    kits = [dataclasses.replace(kit, replicas=(replica,)) for replica in kit.replicas]
    async with contextlib.AsyncExitStack() as stack:
        options = {"timeout_seconds": 120, "attempt_timeout_seconds": 120}
        writer, *readers = [
            await stack.enter_async_context(AsyncClient(item, **options)) for item in [kit, *kits]
        ]
        for index, reader in enumerate(itertools.cycle(readers)):
            start_time, limit = time.monotonic(), 1e8 + index
            await writer.extend_study(name, max_seconds=limit)
            durations.append(time.monotonic() - start_time)
            assert (await reader.get_study(name)).spec.max_seconds == limit
            listed = next(study for study in await reader.list_studies() if study.name == name)
            assert listed.spec.max_seconds == limit
            await asyncio.sleep(WRITE_INTERVAL_SECONDS)


async def measure_workload(kits, workload, client_count, seconds):
    """`kits` starts with an operator's. One user may have only 128 requests in progress."""
    async with AsyncClient(kits[0], timeout_seconds=300) as client:
        studies, first_status = await client.list_studies(), await client.get_status()
        names, samples, write_durations = [study.name for study in studies], [], []
        written_name = [study.name for study in studies if not study.state.is_terminal][-1]
        async with asyncio.TaskGroup() as group:
            tasks = [group.create_task(repeat_writes(kits[0], written_name, write_durations))]
            for index in range(client_count):
                kit, rng = kits[index % len(kits)], np.random.default_rng(index)
                replica = kit.replicas[index % len(kit.replicas)]
                calls = repeat_calls(kit, replica, WORKLOADS[workload], names, rng, samples)
                tasks.append(group.create_task(calls))
            # Opening the connections blocks this process for seconds on a busy core.
            while len(samples) < client_count:
                await asyncio.sleep(0.1)
            await asyncio.sleep(WARMUP_SECONDS)
            samples.clear()
            start_time = time.monotonic()
            await asyncio.sleep(seconds)
            seconds = time.monotonic() - start_time
            for task in tasks:
                task.cancel()
        status = await client.get_status()
    durations = collections.defaultdict(list)
    for label, duration, _ in samples:
        durations[label].append(duration)
    answer_count = sum(code == 200 for *_, code in samples)
    print(
        f"{workload}: {answer_count / seconds:.0f} calls/s, {len(samples) - answer_count} errors, "
        f"{status.log_index - first_status.log_index} log entries, "
        f"{status.release_count - first_status.release_count} releases, "
        f"leader {'kept' if status.leader_name == first_status.leader_name else 'changed'}"
    )
    for label, values in [*sorted(durations.items()), ("extend_study", write_durations)]:
        median, high = 1000 * np.quantile(values or [np.nan], [0.5, 0.99])
        print(f"  {label:<36}{len(values):>7} calls, median {median:6.0f} ms, p99 {high:6.0f} ms")


def measure_load(consortium_directory, client_count=200, seconds=20.0, workloads=WORKLOADS):
    kits = [
        load_user_kit(consortium_directory / "kits/users" / name)
        for name in ("operator", "researcher")
    ]
    for workload in workloads:
        uvloop.run(measure_workload(kits, workload, client_count, seconds))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("consortium_directory", type=Path)
    parser.add_argument("--clients", type=int, default=200)
    parser.add_argument("--seconds", type=float, default=20.0)
    parser.add_argument("--workload", action="append", choices=WORKLOADS)
    arguments = parser.parse_args()
    measure_load(
        arguments.consortium_directory,
        arguments.clients,
        arguments.seconds,
        arguments.workload or WORKLOADS,
    )
