"""Settings of a replica's log store."""

from dataclasses import dataclass
from pathlib import Path

from blindtune.schema.errors import InputError

LOG_FILE_NAME = "log.sqlite"
ETCD_DIRECTORY_NAME = "etcd"
MODELS_DIRECTORY_NAME = "models"


@dataclass(frozen=True)
class StoreReplica:
    """The address at which the other replicas reach one replica's store."""

    name: str
    host: str
    etcd_client_port: int
    etcd_peer_port: int
    archive_port: int


@dataclass(frozen=True)
class StoreConfig:
    """Settings of one replica. With one replica and no `etcd_endpoints`, etcd is not used.

    Attributes:
        replica_name: This replica's name in `replicas`.
        data_directory: Holds `log.sqlite`, `log.lock`, `etcd/` and `models/`.
        replicas: All replicas, this one included.
        ca_path: The CA that signs replica certificates and no others.
        certificate_path: This replica's certificate, valid for server and client
            authentication, with its `host` as a subject alternative name.
        key_path: The private key of `certificate_path`.
        bind_host: The IP address to listen on.
        etcd_endpoints: `host:port` of an external etcd cluster. If empty, the replica
            supervises its own member.
        etcd_key_prefix: The prefix of all keys in etcd.
        etcd_ca_path, etcd_certificate_path, etcd_key_path: Client credentials for
            `etcd_endpoints`. Default: the replica's own.
        etcd_peer_listen_port, etcd_client_listen_port, archive_listen_port: Ports to listen
            on when a proxy owns the ports in `replicas`. Default: the ports in `replicas`.
    """

    replica_name: str
    data_directory: Path
    replicas: tuple[StoreReplica, ...]
    ca_path: Path
    certificate_path: Path
    key_path: Path
    bind_host: str = "0.0.0.0"
    etcd_endpoints: tuple[str, ...] = ()
    etcd_key_prefix: str = "blindtune/"
    etcd_ca_path: Path | None = None
    etcd_certificate_path: Path | None = None
    etcd_key_path: Path | None = None
    etcd_peer_listen_port: int | None = None
    etcd_client_listen_port: int | None = None
    archive_listen_port: int | None = None

    def __post_init__(self) -> None:
        names = [replica.name for replica in self.replicas]
        if len(set(names)) != len(names):
            raise InputError(f"replicas must have distinct names, got {names}")
        if self.replica_name not in names:
            raise InputError(f"replica_name must be one of {names}, got {self.replica_name!r}")

    @property
    def local_replica(self) -> StoreReplica:
        return next(replica for replica in self.replicas if replica.name == self.replica_name)

    @property
    def peer_replicas(self) -> tuple[StoreReplica, ...]:
        return tuple(replica for replica in self.replicas if replica.name != self.replica_name)

    @property
    def quorum_size(self) -> int:
        return len(self.replicas) // 2 + 1

    @property
    def log_path(self) -> Path:
        return self.data_directory / LOG_FILE_NAME

    @property
    def models_directory(self) -> Path:
        return self.data_directory / MODELS_DIRECTORY_NAME


def format_address(host: str, port: int) -> str:
    """Return `host:port`, with an IPv6 address in brackets."""
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"
