"""Times the delivery of a shared model to sites on slow links, beside a running study.

Three replicas and the production agents run as processes. Each site's connections share one shaped
link. A replica is killed during the downloads. The limit is the model's size over the link's rate.
Exits with 1 above 1.25 times that limit, with an abandoned evaluation, or with a wrong score.
"""

import argparse
import asyncio
import contextlib
import dataclasses
import json
import os
import signal
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
from msgspec.structs import replace
from safetensors.numpy import save_file

from blindtune.client.comparison import create_comparison_spec
from blindtune.deployment.kits import load_site_kit
from blindtune.deployment.provisioning import provision_consortium
from blindtune.schema.model_files import compute_file_digest
from blindtune.schema.study import StudySpec
from blindtune.simulation.cluster import workers
from blindtune.simulation.cluster.links import SiteLink
from blindtune.simulation.cluster.replicas import reserve_addresses
from blindtune.simulation.conditions import LinkConditions
from blindtune.simulation.local_consortium import create_client, start_replicas
from blindtune.site.policy import load_policy
from blindtune.site.process import run_agent
from blindtune.site.runtime.service import create_agent_with_backend
from blindtune.site.shared_models.cache import DIRECTORY_NAME

MAX_RATIO = 1.25
EXPECTED_SCORE = 0.75
# Shell trainers leave the cores to the agents.
POLICY = """
epsilon = 100
validation_records = 1000
training_slots = {slot_count}
[trainers.per-site]
command = ["sh", "train.sh"]
settings.x = {{ type = "float", low = 0, high = 1 }}
[trainers.joint]
command = ["sh", "predict.sh"]
metrics = ["accuracy"]
shared_models = {{ template = "model.safetensors", trusted_digests = {digests} }}
"""
SCRIPTS = {
    "train.sh": 'sleep 5; touch "$BLINDTUNE_CHECKPOINT_DIRECTORY/model"\n'
    'echo 0.5 > "$BLINDTUNE_SCORE_FILE"\n',
    "predict.sh": 'cp predictions.json "$BLINDTUNE_SCORE_FILE"\n',
    "predictions.json": json.dumps({"predictions": [1] * 1000, "labels": [1, 1, 1, 0] * 250}),
}
OTHER_STUDY = StudySpec(
    name="other",
    trainer="per-site",
    search_space={"x": {"type": "float", "low": 0, "high": 1}},
    sampler="random",
    trial_count=1000,
    concurrent_trials=1,
    rung_epochs=(1,),
    seconds_per_epoch=5,
)


async def run_links(site_count, targets, conditions, pipe):
    links = [SiteLink(targets, conditions) for _ in range(site_count)]
    pipe.send([link.ports for link in links])
    await asyncio.gather(*(link.serve_connections() for link in links))


async def run_sites(directory, ports_by_kit):
    async with asyncio.TaskGroup() as tasks:
        for kit_directory, ports in ports_by_kit:
            kit = load_site_kit(kit_directory)
            pairs = zip(kit.replicas, ports, strict=True)
            replicas = tuple(replace(address, site_port=port) for address, port in pairs)
            kit = dataclasses.replace(kit, replicas=replicas)
            policy, code = load_policy(directory / "code/policy.toml"), directory / "code"
            site = create_agent_with_backend(kit, policy, code, directory / "sites" / kit.name)
            tasks.create_task(run_agent(*site))


def start_sites(directory, consortium, addresses, options):
    """Return the processes. Each one of sites has a process of its own for their links."""
    targets = [(address.host, address.site_port) for address in addresses]
    conditions = LinkConditions(options.link_mbit * 125_000, options.round_trip_ms / 2000)
    processes, log_path = [], directory / "sites.log"
    for index in range(options.process_count):
        kits = consortium.site_kit_directories[index :: options.process_count]
        pipe, child_pipe = workers.CONTEXT.Pipe()
        arguments = len(kits), targets, conditions, child_pipe
        processes.append(workers.start_worker(log_path, run_links, *arguments))
        ports_by_kit = list(zip(kits, pipe.recv(), strict=True))
        processes.append(workers.start_worker(log_path, run_sites, directory, ports_by_kit))
    return processes


async def time_downloads(directory, site_names, size, start_time):
    """Return each site's seconds until its file has all bytes."""
    seconds = {}
    while len(seconds) < len(site_names):
        await asyncio.sleep(0.2)
        for name in set(site_names) - seconds.keys():
            paths = (directory / "sites" / name / DIRECTORY_NAME).glob("*")
            if any(path.stat().st_size == size for path in paths):
                seconds[name] = time.time() - start_time
    return np.array(list(seconds.values()))


def describe_latencies(evaluations, start_time, end_time):
    seconds = [
        row.closed_time - row.opened_time
        for row in evaluations
        if row.mean is not None and start_time <= row.opened_time and row.closed_time <= end_time
    ]
    if not seconds:
        return "no release"
    return f"{len(seconds)} releases, median {np.median(seconds):.2f} s, max {max(seconds):.2f} s"


async def measure_delivery(directory, client, replicas, spec, options):
    (model,) = spec.compared_models.values()
    limit = model.size / (options.link_mbit * 125_000)
    site_names = list_site_names(options)
    await client.create_study(OTHER_STUDY)
    await asyncio.sleep(10)
    await client.upload_model(directory / "code/model.safetensors")
    quiet_time = time.time()
    await asyncio.sleep(options.quiet_seconds)
    start_time = time.time()
    await client.create_study(spec)
    downloads = asyncio.create_task(time_downloads(directory, site_names, model.size, start_time))
    await asyncio.sleep(limit / 2)
    leader_name = (await client.get_status()).replica_name
    name = next(item for item in replicas if (item == leader_name) == (options.kill == "leader"))
    if options.kill != "none":
        os.kill(replicas[name].pid, signal.SIGKILL)
    seconds = await asyncio.wait_for(downloads, 2 * limit + 30)
    (result,) = (await client.wait_for_study(spec.name, 0.2)).comparison.scores
    result_seconds = time.time() - start_time
    rows = (await client.export_study(OTHER_STUDY.name)).evaluations
    abandoned_count = sum(row.outcome == "abandoned" for row in rows)
    print(f"limit {limit:.1f} s; first site {seconds.min():.1f} s, median {np.median(seconds):.1f}")
    print(f"last site {seconds.max():.1f} s: {seconds.max() / limit:.3f} times the limit")
    print(f"score after {result_seconds:.1f} s from {result.cohort_size} sites: {result.score}")
    print(f"other study before: {describe_latencies(rows, quiet_time, start_time)}")
    print(f"other study during: {describe_latencies(rows, start_time, start_time + seconds.max())}")
    print(f"other study abandoned: {abandoned_count}")
    margin = result.score.upper_bound - result.score.estimate
    is_right = abs(result.score.estimate - EXPECTED_SCORE) < 3 * margin
    return is_right and not abandoned_count and seconds.max() <= MAX_RATIO * limit


def write_models(directory, megabytes, count):
    """Return the paths of new random models. The first is the sites' template."""
    (code := directory / "code").mkdir()
    paths = [code / f"model{index or ''}.safetensors" for index in range(count)]
    for path in paths:
        weights = np.frombuffer(os.urandom(int(megabytes * 1e6)), np.uint8)
        save_file({"weights": weights}, path)
    return paths


@contextlib.asynccontextmanager
async def start_consortium(directory, model_paths, options):
    """Yield a client and the replicas' processes by name, once every site offers its trainers."""
    digests = list(map(compute_file_digest, model_paths))
    policy = POLICY.format(digests=digests, slot_count=options.slot_count)
    for name, text in (SCRIPTS | {"policy.toml": policy}).items():
        (directory / "code" / name).write_text(text)
    site_names = list_site_names(options)
    with reserve_addresses(3) as addresses:
        consortium = provision_consortium(directory / "consortium", site_names, addresses)
        async with (
            start_replicas(consortium, directory / "replicas", directory / "replicas.log") as items,
            create_client(consortium) as client,
        ):
            processes = start_sites(directory, consortium, addresses, options)
            try:
                while [len(item.sites) for item in await client.list_offers()] != [
                    len(site_names)
                ] * 2:
                    await asyncio.sleep(0.5)
                yield client, dict(zip(consortium.replica_kit_directories, items, strict=True))
            finally:
                workers.kill_workers(processes)


def list_site_names(options):
    return [f"site-{index}" for index in range(options.site_count)]


async def run_benchmark(directory, options):
    paths = write_models(directory, options.megabytes, 1)
    spec = create_comparison_spec(paths, "joint", "accuracy", None, {})
    async with start_consortium(directory, paths, options) as (client, replicas):
        return await measure_delivery(directory, client, replicas, spec, options)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--site-count", type=int, default=60)
    parser.add_argument("--slot-count", type=int, default=1)
    parser.add_argument("--megabytes", type=float, default=20)
    parser.add_argument("--link-mbit", type=float, default=2)
    parser.add_argument("--round-trip-ms", type=float, default=600)
    parser.add_argument("--kill", choices=["leader", "follower", "none"], default="leader")
    parser.add_argument("--quiet-seconds", type=float, default=30)
    parser.add_argument("--process-count", type=int, default=6)
    parser.add_argument("--directory", type=Path, help="Keep the logs in this new directory.")
    options = parser.parse_args()
    workers.prepare_workers([])
    with tempfile.TemporaryDirectory() as temporary_directory:
        (directory := options.directory or Path(temporary_directory, "run")).mkdir()
        sys.exit(not asyncio.run(run_benchmark(directory.absolute(), options)))


if __name__ == "__main__":
    main()
