"""A loopback deployment from the real CLI commands, with fault injection by process id."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil
from clients import TERMINAL_STATES, Clients
from joint_trainer import write_model
from webhook_receiver import start_receiver

from blindtune.store.restart_marker import get_marker_path

ROOT, BLINDTUNE = Path(__file__).resolve().parent, os.environ["BLINDTUNE"]
VALIDATION_RECORDS, REPLICA_COUNT, PORT_COUNT = 2500, int(os.environ.get("REPLICA_COUNT", 3)), 100
EXTRA_SETTINGS = [f"z{index}" for index in range(9)]
os.environ.update(OMP_NUM_THREADS="1", OPENBLAS_NUM_THREADS="1")


def wait_until(predicate, timeout, interval=0.25):
    """Return the first true result of `predicate`, or its last result after `timeout` seconds."""
    deadline = time.time() + timeout
    while not (result := predicate()) and time.time() < deadline:
        time.sleep(interval)
    return result


def format_policy(directory, site_index, config, proxy_port):
    lines = [
        f"minimum_total_noise = {config['minimum_total_noise']}",
        f"training_slots = {config['slot_count']}",
        f'proxy = "http://127.0.0.1:{proxy_port}"',
    ]
    feature_lines = [
        "measurements.latency_ms = [0, 200]",
        f"preload = {str(site_index % 2 == 0).lower()}",
    ] * config["has_features"]
    for name in [
        name for name, member_count in config["datasets"].items() if site_index < member_count
    ]:
        prefix = "" if name == "default" else f"datasets.{name}."
        lines += [f"[{prefix[:-1]}]"] if prefix else []
        lines += [
            f"epsilon = {config['epsilons'][site_index]}",
            f"exposure_budget = {config['exposure_budgets'][site_index]}",
            f"validation_records = {config['validation_records']}",
            f"[{prefix}trainers.logged]",
            'function = "logging_trainer:train_model"',
            f'environment = {{ SITE_INDEX = "{site_index}", RUN_DIRECTORY = "{directory}", '
            f'HAS_FEATURES = "{config["has_features"]}" }}',
            *feature_lines,
            f"[{prefix}trainers.logged.settings]",
            'epoch_seconds = { type = "float", low = 0.0, high = 1000.0 }',
        ]
        lines += [
            f'{setting} = {{ type = "float", low = 0.0, high = 1.0 }}'
            for setting in ["x", "y", *EXTRA_SETTINGS]
        ]
    if config["supplier_key"]:
        lines += [
            "[trainers.joint]",
            'function = "joint_trainer:predict_labels"',
            'metrics = ["accuracy"]',
            f'environment.SITE_INDEX = "{site_index}"',
            'shared_models.template = "template.safetensors"',
            f'shared_models.trusted_suppliers.test = "{config["supplier_key"]}"',
        ]
    return "\n".join(lines) + "\n"


class Deployment:
    """Uses `PORT_COUNT` ports from `port`. Sites 4i to 4i + 3 form a group. `datasets` maps names
    to member counts.
    """

    def __init__(
        self,
        directory,
        port,
        site_count=12,
        slot_count=1,
        round_trip=0.0,
        epsilons=None,
        exposure_budgets=None,
        validation_records=VALIDATION_RECORDS,
        datasets=None,
        has_replica_relay=False,
        poll_interval=2,
        minimum_total_noise=0.2,
        has_features=False,
        has_shared_models=False,
        executable=BLINDTUNE,
        has_clock_steps=False,
    ):
        self.directory = directory = Path(directory).resolve()
        directory.mkdir(parents=True)
        self.has_features, self.executable = has_features, executable
        self.supplier_key = None
        if has_shared_models:
            self.supplier_key = self.run_command("model", "create-key", "supplier.key").strip()
            write_model(directory / "template.safetensors", 0, 0, 0.5)
            shutil.copy(ROOT / "joint_trainer.py", directory)
        self.replicas, self.sites = (
            [f"replica-{i + 1}" for i in range(REPLICA_COUNT)],
            [f"s{i:02}" for i in range(site_count)],
        )
        self.processes, self.blocked_links, self.poll_interval = {}, {}, poll_interval
        self.spawner, self.proxy_lock = ThreadPoolExecutor(1), threading.RLock()
        self.listen_host = "127.0.0.2" if has_replica_relay else "127.0.0.1"
        self.kits = {site: f"consortium/kits/sites/{site}" for site in self.sites}
        config = {
            "has_features": has_features,
            "supplier_key": self.supplier_key,
            "replica_count": REPLICA_COUNT,
            "minimum_total_noise": minimum_total_noise,
            "slot_count": slot_count,
            "round_trip": round_trip,
            "epsilons": epsilons or [8.0] * site_count,
            "validation_records": validation_records,
            "exposure_budgets": exposure_budgets or [50.0] * site_count,
            "datasets": datasets or {"default": site_count},
        }
        (directory / "config.json").write_text(json.dumps(config))
        replica_ports = {name: port + 5 * index for index, name in enumerate(self.replicas)}
        site_ports = {
            name: port + 5 * REPLICA_COUNT + index for index, name in enumerate(self.sites)
        }
        rows = [
            f'{site},g{index // 4:02},"'
            + ", ".join(name for name, count in config["datasets"].items() if index < count)
            + '"'
            for index, site in enumerate(self.sites)
        ]
        (directory / "sites.csv").write_text("\n".join(["name,group,datasets", *rows]) + "\n")
        self.run_command(
            "consortium",
            "init",
            "sites.csv",
            "consortium",
            "--generate-keys",
            *["--researcher=researcher", "--researcher=ada"] * has_features,
            *[f"--replica=127.0.0.1:{each}" for each in replica_ports.values()],
        )
        shutil.copy(ROOT / "logging_trainer.py", directory)
        (directory / "check-epoch-seconds").write_text("0")
        for index, site in enumerate(self.sites):
            (directory / f"{site}.toml").write_text(
                format_policy(directory, index, config, site_ports[site])
            )
        self.proxy_config = {
            "round_trip": round_trip,
            "listen_host": self.listen_host,
            "replica_ports": replica_ports,
            "site_ports": site_ports,
        }
        self.clients = Clients(
            directory / "consortium/kits/users/researcher",
            [("127.0.0.1", each + 1) for each in replica_ports.values()],
            directory / "history.jsonl",
        )
        if has_features:
            start_receiver(
                port + PORT_COUNT - 1, self.clients.record_event, directory / "webhook.toml"
            )
        for site in self.sites:
            self.set_slowdown(site, 1)
        self.has_clock_steps = has_clock_steps
        for replica in self.replicas * has_clock_steps:
            self.set_clock_offset(replica, 0)

    def __enter__(self):
        if threading.current_thread() is threading.main_thread():
            signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
        try:
            self.processes["proxy"] = subprocess.Popen(
                [sys.executable, ROOT / "network_proxy.py", json.dumps(self.proxy_config)],
                stdin=subprocess.PIPE,
                text=True,
            )
            for node in self.replicas + self.sites:
                self.start_node(node)
            if not self.wait_until_connected(self.sites, 240):
                raise TimeoutError(f"the sites in {self.directory} did not connect within 240 s")
        except BaseException:
            self.__exit__()
            raise
        self.clients.start_threads(self.poll_interval)
        self.mark_phase("start")
        return self

    def __exit__(self, *_):
        try:
            self.clients.stop_threads()
            self.run_command("export-log", "log.sqlite", "--kit", "consortium/kits/users/operator")
        finally:
            self.spawner.shutdown()
            for node in self.sites + self.replicas + ["proxy"]:
                if node in self.processes:
                    self.stop_node(node, signal.SIGKILL, is_recorded=False)

    def run_command(self, *arguments):
        result = subprocess.run(
            [self.executable, *map(str, arguments)],
            cwd=self.directory,
            capture_output=True,
            text=True,
        )
        if result.returncode:
            raise RuntimeError(
                f"blindtune {arguments} exited with {result.returncode}: {result.stderr}"
            )
        return result.stdout

    def mark_phase(self, name):
        self.clients.record_event("phase", name=name)

    def get_data_directory(self, node):
        return self.directory / "data" / node

    def get_study(self, name):
        return self.clients.get_json(f"/studies/{name}")

    def list_evaluations(self, name):
        return self.clients.get_json(f"/studies/{name}/evaluations")

    def wait_until_ended(self, name, timeout):
        return wait_until(lambda: self.get_study(name)["state"] in TERMINAL_STATES, timeout, 0.5)

    def set_slowdown(self, site, factor):
        """Multiply the site's usual training time by `factor`, in running trainings too."""
        index = self.sites.index(site)
        path = self.directory / f"cost-{index}.new"
        path.write_text(str(factor * (0.9 + 0.1 * index / len(self.sites))))
        path.rename(path.with_suffix(""))
        self.clients.record_event("slowdown", node=site, factor=factor)

    def set_clock_offset(self, replica, seconds):
        path = self.directory / f"clock-{replica}.new"
        path.write_text(str(seconds))
        path.rename(path.with_suffix(""))

    def update_proxy(self, **state):
        with self.proxy_lock:
            print(json.dumps(state), file=self.processes["proxy"].stdin, flush=True)

    def set_links(self, sources, targets, mode):
        """Set the links between `sources` and `targets` to "drop", "reset" or None, which restores
        them.
        """
        with self.proxy_lock:
            self.blocked_links.update(
                {
                    f"{source}|{target}": mode
                    for source in sources
                    for target in targets
                    if source != target
                }
            )
            self.update_proxy(blocked=self.blocked_links)
        self.clients.record_event("links", sources=list(sources), targets=list(targets), mode=mode)

    def start_node(self, node):
        arguments = (
            [
                "coordinator",
                f"consortium/kits/replicas/{node}",
                "--proposal-workers",
                "1",
                "--listen-host",
                self.listen_host,
            ]
            if node in self.replicas
            else ["site", "run", self.kits[node], "--policy", f"{node}.toml"]
        )
        program = [self.executable]
        if self.supplier_key and node in self.replicas:
            program = [sys.executable, ROOT / "short_retention_replica.py"]
        if self.has_clock_steps and node in self.replicas:
            program = [sys.executable, ROOT / "stepped_clock_replica.py"]
        if self.has_features and node in self.replicas:
            arguments += ["--webhook", "webhook.toml"]
        elif self.has_features:
            program = [sys.executable, ROOT / "redundant_site.py"]
        elif node in self.sites and len(self.sites) >= 64 and self.executable == BLINDTUNE:
            program = [sys.executable, ROOT / "threaded_site.py"]
        with (self.directory / f"{node}.log").open("a") as output:
            self.processes[node] = self.spawner.submit(
                subprocess.Popen,
                [*program, *arguments, "--data-directory", self.get_data_directory(node)],
                cwd=self.directory,
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
            ).result()
        if node in self.replicas:
            self.update_proxy(
                pids={
                    name: process.pid
                    for name, process in list(self.processes.items())
                    if name in self.replicas
                }
            )
        self.clients.record_event("fault", node=node, action="start")

    def list_processes(self, node):
        if self.processes[node].poll() is not None:
            return []
        process = psutil.Process(self.processes[node].pid)
        return [process, *process.children(recursive=True)]

    def stop_node(self, node, signal_number=signal.SIGKILL, is_recorded=True):
        children = [] if is_recorded else self.list_processes(node)[1:]
        process = self.processes.pop(node)
        if process.poll() is not None:
            self.clients.record_event("unexpected_exit", node=node, exit_code=process.returncode)
        process.send_signal(signal_number)
        if is_recorded:
            self.clients.record_event("fault", node=node, action=signal_number.name)
        process.wait(60)
        for child in psutil.wait_procs(children, 0.05)[1]:
            with contextlib.suppress(psutil.NoSuchProcess):
                child.kill()

    def stop_nodes(self, nodes, signal_number=signal.SIGKILL):
        with ThreadPoolExecutor(len(nodes)) as pool:
            list(pool.map(lambda node: self.stop_node(node, signal_number), nodes))

    def start_nodes(self, nodes):
        for node in nodes:
            self.start_node(node)

    def signal_node(self, node, signal_number):
        """Send SIGSTOP or SIGCONT to the node and its descendants, as a paused VM would."""
        self.processes[node].send_signal(signal_number)
        for process in self.list_processes(node)[1:]:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.send_signal(signal_number)
        self.clients.record_event("fault", node=node, action=signal_number.name)

    def find_processes(self, node, part):
        """Return the node's "main" process, its "etcd" member or its "workers"."""
        main, *children = self.list_processes(node)
        return (
            [main]
            if part == "main"
            else [
                child
                for child in children
                if {
                    "etcd": child.name() == "etcd",
                    "workers": "spawn_main" in " ".join(child.cmdline()),
                }[part]
            ]
        )

    def change_disk(self, node, action):
        data, copy = self.get_data_directory(node), self.directory / "copies" / node
        if action == "copy_disk" or (action == "old_disk" and not copy.exists()):
            action = "copy_disk"
            shutil.rmtree(copy, ignore_errors=True)
            copy.parent.mkdir(exist_ok=True)
            subprocess.run(["cp", "-a", "--sparse=always", data, copy], stderr=subprocess.DEVNULL)
        elif action == "rebooted_disk":
            get_marker_path(data).unlink(missing_ok=True)
        elif action != "same_disk":
            shutil.rmtree(data, ignore_errors=True)
            if action == "old_disk":
                subprocess.run(["cp", "-aT", "--sparse=always", copy, data], check=True)
        self.clients.record_event("fault", node=node, action=action)

    def restart_nodes(self, nodes, signal_number=signal.SIGTERM):
        if nodes := [node for node in nodes if node in self.processes]:
            self.stop_nodes(nodes, signal_number)
            self.start_nodes(nodes)

    def sign_roster(self, *arguments):
        """Sign a roster version with `blindtune consortium ARGUMENTS`. Each node uses it from its
        next start.
        """
        self.clients.record_event("roster_change", arguments=arguments)
        output = self.run_command("consortium", *(arguments or ("reissue-roster", "consortium")))
        for site, kit in self.kits.items():
            if kit.startswith("keys/"):
                source = max(
                    self.directory.glob(f"consortium/kits/sites/{site}.*"),
                    key=lambda path: int(path.suffix[1:]),
                )
                self.run_command(
                    "kit",
                    "install",
                    source,
                    kit,
                    "--fingerprint",
                    self.run_command("kit", "fingerprint", source).split()[-1],
                )
        return output

    def add_site_again(self, site):
        self.kits[site] = kit = f"keys/{site}-{time.time_ns()}"
        self.run_command("kit", "request", site, kit)
        return self.sign_roster("add-site", "consortium", f"{kit}/{site}.request.json")

    def replace_site_key(self, site):
        self.kits[site] = kit = f"keys/{site}-{time.time_ns()}"
        self.run_command("kit", "request", site, kit)
        return self.sign_roster(
            "revoke-site", "consortium", site, "--add", f"{kit}/{site}.request.json"
        )

    def get_leader(self):
        return self.replicas[
            wait_until(lambda: (index := self.clients.find_leader()) is not None and [index], 30)[0]
        ]

    def read_trainings(self, site):
        """Return the events that the site's trainer has logged."""
        path = self.directory / f"training-{self.sites.index(site)}.jsonl"
        return [json.loads(line) for line in path.read_text().splitlines() if line.endswith("}")]

    def fail_next_step(self, site):
        """Make one running or future trainer process of the site exit with status 1."""
        (self.directory / f"crash-{self.sites.index(site)}").touch()
        self.clients.record_event("trainer_crash", node=site)

    def wait_until_connected(self, sites, timeout=40, is_connected=True):
        def check_sites():
            if (leader := self.clients.find_leader()) is None:
                return False
            status, body = self.clients.send_request(leader, "GET", "/sites", timeout=1)
            return status == 200 and set(sites) <= {
                site["name"] for site in json.loads(body) if site["is_connected"] == is_connected
            }

        if not (result := wait_until(check_sites, timeout)):
            self.clients.record_event("connection_timeout", sites=list(sites))
        return result

    def wait_until_ready(self, timeout=60):
        """Wait for /readyz of every replica, and restart those that have exited."""

        def check_replicas():
            for node in self.replicas:
                if self.processes[node].poll() is not None:
                    self.stop_node(node)
                    self.start_node(node)
            return all(
                self.clients.send_request(index, "GET", "/readyz", timeout=3)[0] == 200
                for index in range(REPLICA_COUNT)
            )

        if not wait_until(check_replicas, timeout):
            self.clients.record_event("recovery_timeout")
