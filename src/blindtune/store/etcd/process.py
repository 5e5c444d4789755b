"""The etcd child process and its command line."""

import asyncio
import logging
import os
import re
import shutil
import subprocess
import threading
from collections import deque
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import NamedTuple, TypeAlias

from blindtune.store.config import StoreConfig, format_address
from blindtune.store.etcd import launcher
from blindtune.store.etcd.raft_timing import MIN_ELECTION_TIMEOUT_SECONDS
from blindtune.store.interface import StorageError

logger = logging.getLogger(__name__)

_MINIMUM_VERSION = (3, 4)
# The release that every member needs before an upgrade to each minor version, by etcd's guides:
# https://etcd.io/docs/latest/upgrades/
_UPGRADE_PREREQUISITES: dict[tuple[int, ...], tuple[int, ...]] = {
    (3, 6): (3, 5, 32),
    (3, 7): (3, 6, 11),
}
_TERMINATION_TIMEOUT_SECONDS = 0.4
_INSTALLATION_ADVICE = (
    "Install it with `sudo apt-get install etcd-server` (Debian, Ubuntu), or put the `etcd` "
    "program from https://github.com/etcd-io/etcd/releases on PATH. A single replica needs no etcd."
)
# etcd keeps its last 5,000 Raft entries in memory. Go's default would double that heap.
_GO_SETTINGS = {"GOGC": "30"}


# Major, minor and, if it is known, patch.
EtcdVersion: TypeAlias = tuple[int, ...]


class EtcdProgram(NamedTuple):
    path: str
    version: EtcdVersion


def parse_etcd_version(text: str) -> EtcdVersion:
    """Return the first version in `text`, or an empty tuple."""
    match = re.search(r"(\d+)\.(\d+)\.(\d+)", text)
    return tuple(map(int, match.groups())) if match else ()


def _format_version(version: EtcdVersion) -> str:
    return ".".join(map(str, version))


def check_version_skew(program: EtcdProgram, versions: Mapping[str, EtcdVersion]) -> None:
    """Raise StorageError unless etcd supports `program` with members and data of `versions`."""
    if not (known_versions := [version for version in versions.values() if version]):
        return
    oldest, newest, (major, minor) = min(known_versions), max(known_versions), program.version[:2]
    if oldest < (major, minor - 1) or newest >= (major, minor + 2):
        advice = "Change etcd by one minor version at a time, on every replica before the next step"
    elif oldest >= (major, minor + 1):
        advice = "An upgraded cluster cannot be downgraded: put the newer etcd on PATH"
    elif oldest < (prerequisite := _UPGRADE_PREREQUISITES.get((major, minor), ())):
        advice = (
            f"First run every replica with {_format_version(prerequisite)} or a later release of "
            f"{_format_version(prerequisite[:2])}"
        )
    else:
        return
    members = ", ".join(
        f"{name} has version {_format_version(version)}"
        for name, version in versions.items()
        if version
    )
    raise StorageError(
        f"{program.path} is etcd {_format_version(program.version[:2])}, but {members}. {advice}."
    )


def _create_environment() -> dict[str, str]:
    """Python and etcd may need the loader's variables. etcd would obey its own, and any proxy."""
    return _GO_SETTINGS | {
        name: value
        for name, value in os.environ.items()
        if not name.startswith(("ETCD_", "GO")) and not name.lower().endswith("_proxy")
    }


def find_etcd_program() -> EtcdProgram:
    """Return the etcd on PATH. Raises StorageError, with installation advice, if there is none."""
    path = shutil.which("etcd")
    if path is None:
        raise StorageError(
            f"Several replicas need etcd, which is not on PATH. {_INSTALLATION_ADVICE}"
        )
    output = subprocess.run(
        [path, "--version"], capture_output=True, text=True, env=_create_environment()
    ).stdout
    version = parse_etcd_version(output.partition("etcd Version:")[2])
    if version < _MINIMUM_VERSION:
        raise StorageError(
            f"`{path} --version` printed {output[:40]!r}, expected version 3.4 or later. "
            + _INSTALLATION_ADVICE
        )
    return EtcdProgram(path, version)


def format_url(host: str, port: int) -> str:
    return f"https://{format_address(host, port)}"


def build_etcd_command(
    program: EtcdProgram,
    config: StoreConfig,
    directory: Path,
    cluster_flags: Mapping[str, str],
    election_timeout: float = MIN_ELECTION_TIMEOUT_SECONDS,
) -> list[str]:
    """Return the command line of this replica's member, with `cluster_flags` added."""
    replica = config.local_replica
    peer_port = config.etcd_peer_listen_port or replica.etcd_peer_port
    client_port = config.etcd_client_listen_port or replica.etcd_client_port
    san_flag_prefix = "experimental-" if program.version < (3, 6) else ""
    flags: dict[str, object] = {
        "name": format_member_name(replica.name),
        "data-dir": directory,
        "listen-peer-urls": format_url(config.bind_host, peer_port),
        "listen-client-urls": format_url(config.bind_host, client_port),
        "initial-advertise-peer-urls": format_url(replica.host, replica.etcd_peer_port),
        "advertise-client-urls": format_url(replica.host, replica.etcd_client_port),
        "heartbeat-interval": 40,
        "election-timeout": round(1000 * election_timeout),
        "pre-vote": "true",
        "snapshot-count": 500,
        "max-wals": 2,
        # The strict check refuses to add even a learner while any member is down, and for 5 s
        # after any reconnection. The supervisor adds only learners, which cannot cost the quorum.
        "strict-reconfig-check": "false",
        "enable-grpc-gateway": "false",
        # The CA signs only replicas. Matching a peer's source address as well would break NAT.
        f"{san_flag_prefix}peer-skip-client-san-verification": "true",
        "logger": "zap",
        "log-level": "warn",
        **cluster_flags,
    }
    if election_timeout > MIN_ELECTION_TIMEOUT_SECONDS:
        # Each commit of etcd's database blocks all requests for two syncs. Its log is durable.
        flags["backend-batch-interval"] = f"{2 * election_timeout:g}s"
    if program.version < (3, 8):  # etcd 3.8 removes this flag, and exits on an unknown one.
        flags["max-snapshots"] = 2
    if program.version >= (3, 5, 8):  # Most earlier releases lack this flag, and TLS 1.3.
        flags["tls-min-version"] = "TLS1.3"
    for prefix in ("", "peer-"):
        flags[f"{prefix}client-cert-auth"] = "true"
        flags[f"{prefix}trusted-ca-file"] = config.ca_path
        flags[f"{prefix}cert-file"] = config.certificate_path
        flags[f"{prefix}key-file"] = config.key_path
    return [program.path, *(f"--{name}={value}" for name, value in flags.items())]


def format_member_name(replica_name: str) -> str:
    """Escape the characters that have a meaning in `--initial-cluster`."""
    return re.sub(r"[^A-Za-z0-9.-]", lambda match: f"_{ord(match[0]):x}_", replica_name)


class EtcdProcess:
    """A child in this process group. Linux kills it when the thread that created it ends."""

    def __init__(self, command: Sequence[str]) -> None:
        self._process = subprocess.Popen(
            launcher.wrap_command(*command),
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            env=_create_environment(),
            text=True,
            errors="replace",
        )
        self.pid = self._process.pid
        # The output goes to a pipe, not a file, so that it can report a full disk.
        self._recent_lines: deque[str] = deque(maxlen=400)
        self._reader = threading.Thread(target=self._read_output, name="etcd-output", daemon=True)
        self._reader.start()

    @property
    def is_running(self) -> bool:
        return self._reader.is_alive()

    async def stop(self) -> tuple[int, list[str]]:
        """End the process if it still runs. Return its exit status and its last output lines."""
        try:
            self._process.terminate()
            await asyncio.to_thread(self._reader.join, _TERMINATION_TIMEOUT_SECONDS)
        finally:
            self._process.kill()
            await asyncio.to_thread(self._reader.join)
        return self._process.wait(), list(self._recent_lines)

    def _read_output(self) -> None:
        assert self._process.stdout is not None
        with self._process.stdout as lines:
            for line in lines:
                logger.debug("etcd: %s", line.rstrip())
                self._recent_lines.append(line.rstrip())
        self._process.wait()
