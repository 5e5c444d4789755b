"""Runs a joint PyTorch study on slow links through faults. Usage: joint_study_faults.py PYTHON PORT

PYTHON has torch, numpy and safetensors. It uses 30 ports from PORT, on 127.0.0.1 and 127.0.0.2.
See journal/decisions/shared-models.md.
"""

import asyncio
import contextlib
import json
import os
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from functools import partial
from pathlib import Path

import psutil
from safetensors import safe_open

from blindtune.client import Client, StudySpec
from blindtune.schema.errors import BlindtuneError
from blindtune.schema.shared_models import ModelSource
from blindtune.simulation.cluster.relay import (
    Channel,
    RelayedConnection,
    accept_connections,
    create_listener,
)

BLINDTUNE = Path(sys.executable).with_name("blindtune")
REPLICAS, SITES = [f"replica-{i}" for i in (1, 2, 3)], [f"site-{i}" for i in range(4)]
WORKERS = [f"worker-{i}" for i in range(3)]
BYTES_PER_SECOND, REPLICA_HOST = 250e3, "127.0.0.2"
SETTINGS = 'settings.rate = { type = "float", low = 1e-5, high = 1e-2, log = true }'
NETWORK = """
import sys, torch
from safetensors.torch import load_file, save_file
from torch.nn import Linear, ReLU, Sequential

def create_network():
    return Sequential(Linear(64, 256), ReLU(), Linear(256, 256), ReLU(), Linear(256, 2))

def create_records(seed, count):
    inputs = torch.randn(count, 64, generator=torch.Generator().manual_seed(seed))
    return inputs, (inputs[:, :8].sum(1) + 2 * inputs[:, 8] * inputs[:, 9] > 0).long()

def train(params, epochs, completed_epochs, checkpoint_directory, seed):
    torch.manual_seed(seed)
    network, (inputs, labels) = create_network(), create_records(0, 2048)
    if completed_epochs:
        network.load_state_dict(load_file(checkpoint_directory / "previous.safetensors"))
    optimizer = torch.optim.Adam(network.parameters(), params["rate"])
    for _ in range(completed_epochs, epochs):
        for batch in torch.randperm(2048).split(64):
            optimizer.zero_grad()
            torch.nn.functional.cross_entropy(network(inputs[batch]), labels[batch]).backward()
            optimizer.step()
    metadata = {"format": "pt", "rate": repr(params["rate"]), "epochs": str(epochs)}
    save_file(network.state_dict(), checkpoint_directory / "model.safetensors", metadata)

@torch.no_grad()
def predict(weights, indices):
    network, (inputs, labels) = create_network(), create_records(1, 20000)
    network.load_state_dict({name: torch.as_tensor(item) for name, item in weights.items()})
    predictions = network(inputs[indices]).softmax(1)[:, 1]
    return {"predictions": predictions.numpy(), "labels": labels[indices].numpy()}

if __name__ == "__main__" and sys.argv[1] == "template.safetensors":
    save_file(create_network().state_dict(), sys.argv[1])
elif __name__ == "__main__":
    result = predict(load_file(sys.argv[1]), list(range(20000)))
    print(((result["predictions"] > 0.5) == result["labels"]).mean())
"""


class Links:
    """Each site has a CONNECT proxy, and all workers and clients share one link.

    Those have round trips of 600 ms, and a replica's link to its peers has 20 ms.
    """

    def __init__(self, first_port: int) -> None:
        self.first_port = first_port
        self.proxy_ports = {name: first_port + 20 + i for i, name in enumerate(SITES)}
        self.channels = {
            name: [Channel(BYTES_PER_SECOND, 0.01 if name in REPLICAS else 0.3) for _ in range(2)]
            for name in [*REPLICAS, *SITES, "clients"]
        }

    async def serve_ports(self) -> None:
        handlers = {
            port: partial(self.proxy_socket, name) for name, port in self.proxy_ports.items()
        }
        for offset in range(15):  # A replica's ports serve sites, clients, itself and its peers.
            name = [None, "clients", None, *[REPLICAS[offset // 5]] * 2][offset % 5]
            channels = self.channels.get(name, [Channel(), Channel()])
            port = self.first_port + offset
            handlers[port] = partial(self.relay_socket, channels, port)
        await asyncio.gather(
            *(accept_connections(create_listener("127.0.0.1", p), h) for p, h in handlers.items())
        )

    async def relay_socket(self, channels, port, client_socket) -> None:
        await RelayedConnection(client_socket, *channels).relay_bytes(REPLICA_HOST, port)

    async def proxy_socket(self, name, client_socket) -> None:
        loop = asyncio.get_running_loop()
        with client_socket, contextlib.suppress(OSError, IndexError):
            target = (await loop.sock_recv(client_socket, 4096)).split()[1]
            await loop.sock_sendall(client_socket, b"HTTP/1.1 200 OK\r\n\r\n")
            await self.relay_socket(self.channels[name], int(target.split(b":")[1]), client_socket)


def run_command(*arguments) -> str:
    result = subprocess.run([BLINDTUNE, *map(str, arguments)], capture_output=True, text=True)
    assert result.returncode == 0, (arguments, result.stdout, result.stderr)
    return result.stdout


class Consortium:
    """Its files are in the working directory."""

    def __init__(self, python: str, links: Links) -> None:
        self.python, self.links, self.processes = python, links, {}
        self.start_time = time.monotonic()
        Path("network.py").write_text(NETWORK)
        subprocess.run([python, "network.py", "template.safetensors"], check=True)
        Path("sites.csv").write_text("\n".join(["name", *SITES]))
        self.supplier = run_command("model", "create-key", "supplier.key").strip()
        addresses = [f"--replica=127.0.0.1:{links.first_port + 5 * i}" for i in range(3)]
        arguments = "sites.csv", "consortium", "--generate-keys", "--researcher=ada", *addresses
        run_command("consortium", "init", *arguments)
        trainer = f'[trainers.joint]\npython = "{python}"\n'
        for name in SITES:
            Path(f"{name}.toml").write_text(
                f'proxy = "http://127.0.0.1:{links.proxy_ports[name]}"\nepsilon = 8.0\n'
                "minimum_total_noise = 0\n"
                f'validation_records = 20000\n{trainer}function = "network:predict"\n'
                'metrics = ["accuracy"]\nshared_models.template = "template.safetensors"\n'
                f'shared_models.trusted_suppliers.ada = "{self.supplier}"\n'
            )
        Path("worker.toml").write_text(
            f'key = "supplier.key"\n{trainer}function = "network:train"\n{SETTINGS}\n'
        )
        self.install_kits()

    def install_kits(self) -> None:
        fingerprint = run_command("kit", "fingerprint", f"consortium/kits/sites/{SITES[0]}")
        options = "--fingerprint", fingerprint.strip()
        for kit in Path("consortium/kits").glob("*/*"):
            if (installed := Path("kits", kit.name)).exists():
                run_command("kit", "install", kit, installed, *options * (kit.name in SITES))
            else:
                shutil.copytree(kit, installed)
        self.client = Client("kits/ada")

    def start_processes(self, names: list[str]) -> None:
        for name in names:
            arguments = [f"kits/{name}", "--data-directory", f"data/{name}"]
            if name in REPLICAS:
                arguments = ["coordinator", *arguments, "--listen-host", REPLICA_HOST]
                arguments += ["--proposal-workers", "1"]
            elif name in SITES:
                arguments = ["site", "run", *arguments, "--policy", f"{name}.toml"]
            else:
                arguments = ["worker", "joint", "--config", "worker.toml", "--kit", "kits/ada"]
            with Path(f"{name}.log").open("a") as log:
                self.processes[name] = psutil.Popen([BLINDTUNE, *arguments], stdout=log, stderr=log)

    def kill_processes(self, names: list[str]) -> None:
        for process in [self.processes.pop(name) for name in names if name in self.processes]:
            if process.poll() is None:
                for item in [process, *process.children(recursive=True)]:
                    with contextlib.suppress(psutil.NoSuchProcess):
                        item.kill()
                process.wait()

    def restart_workers(self) -> None:
        self.kill_processes(WORKERS)
        self.start_processes(WORKERS)

    def wait_until(self, description: str, predicate) -> None:
        deadline_time = time.monotonic() + 900
        while time.monotonic() < deadline_time:
            with contextlib.suppress(BlindtuneError):
                if predicate():
                    print(f"{time.monotonic() - self.start_time:4.0f} s: {description}", flush=True)
                    return
            time.sleep(0.5)
        raise TimeoutError(f"{description}: {self.client.get_study('joint').notice}")

    def wait_for_releases(self, count: int) -> None:
        count += self.client.get_status().release_count
        self.wait_until(
            f"{count} releases", lambda: self.client.get_status().release_count >= count
        )

    def check_result(self, step: str) -> str:
        """Return the digest of the ended study's model."""
        self.wait_until(step, lambda: self.client.get_study("joint").is_final)
        study, path = self.client.get_study("joint"), Path("result.safetensors")
        path.unlink(missing_ok=True)
        run_command("model", "download", "joint", "--output", path, "--kit", "kits/ada")
        score = float(subprocess.check_output([self.python, "network.py", path]))
        with safe_open(path, "numpy") as file:
            metadata = file.metadata()
        result = study.recommendation
        print(
            f"  {study.state}, {result.confirmation_count} confirmations: {score:.4f}, reported as "
            f"{result.estimate:.4f} ({result.lower_bound:.4f} to {result.upper_bound:.4f})"
        )
        # The interval has 90%, and twice its width 99.9%.
        assert abs(score - result.estimate) < result.upper_bound - result.lower_bound
        assert (metadata["rate"], metadata["epochs"]) == (repr(result.params["rate"]), "9")
        assert metadata["format"] == "pt" and json.loads(metadata["blindtune"])[0] == result.params
        return study.model.digest


def run_faults(consortium: Consortium) -> None:
    consortium.start_processes(REPLICAS + SITES)
    spec = StudySpec(
        name="joint",
        trainer="joint",
        metric="accuracy",
        search_space={"rate": {"type": "float", "low": 1e-5, "high": 1e-2, "log": True}},
        trial_count=9,
        concurrent_trials=3,
        rung_epochs=(1, 3, 9),
        seconds_per_epoch=20,
        budget_fraction=0.3,
        shared_models=ModelSource((consortium.supplier,)),
    )
    consortium.wait_until(
        "4 sites", lambda: consortium.client.get_status().connected_site_count == 4
    )
    consortium.wait_until("created", lambda: consortium.client.create_study(spec))
    consortium.start_processes(WORKERS)
    consortium.wait_for_releases(2)

    consortium.kill_processes([leader_name := consortium.client.get_status().leader_name])
    consortium.wait_for_releases(3)
    run_command("consortium", "replace-replica", "consortium", leader_name)
    consortium.kill_processes(REPLICAS + SITES + WORKERS)
    shutil.rmtree(f"data/{leader_name}")
    consortium.install_kits()
    consortium.start_processes(REPLICAS + SITES + WORKERS)
    consortium.check_result("ended after a killed leader and a replaced replica")

    run_command("study", "confirm", "joint", "--repeats", 2, "--kit", "kits/ada")
    consortium.restart_workers()
    consortium.check_result("ended after confirm")

    run_command("study", "extend", "joint", "--trial-count", 15, "--kit", "kits/ada")
    consortium.restart_workers()
    consortium.wait_for_releases(2)
    run_command("study", "cancel", "joint", "--kit", "kits/ada")
    digest = consortium.check_result("cancelled")

    run_command("log", "backup", f"data/{leader_name}", "backup.sqlite")
    consortium.kill_processes(REPLICAS + SITES + WORKERS)
    for name in REPLICAS:
        shutil.rmtree(f"data/{name}")
    run_command("log", "restore", "backup.sqlite", f"data/{REPLICAS[0]}")
    run_command("consortium", "reissue-roster", "consortium")
    consortium.install_kits()
    consortium.start_processes(REPLICAS + SITES)
    assert consortium.check_result("restored from the new replica's backup") == digest


def main(python: str, first_port: int) -> None:
    links = Links(first_port)
    threading.Thread(target=asyncio.run, args=[links.serve_ports()], daemon=True).start()
    os.chdir(directory := tempfile.mkdtemp())
    print("A failed run leaves its logs in", directory)
    consortium = Consortium(python, links)
    try:
        run_faults(consortium)
    finally:
        consortium.kill_processes(list(consortium.processes))
    for name, channels in links.channels.items():
        byte_count = sum(channel.delivered_byte_count for channel in channels)
        print(f"{name}: {byte_count / 1e6:.1f} MB on its link")
        assert byte_count > Path("template.safetensors").stat().st_size
    shutil.rmtree(directory)


if __name__ == "__main__":
    main(sys.argv[1], int(sys.argv[2]))
