"""Local clusters of log stores with real etcd members, TLS and disks."""

import asyncio
import datetime
import ipaddress
import os
import shutil
import signal
from contextlib import ExitStack
from dataclasses import replace
from functools import partial

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from blindtune.simulation.cluster.ports import reserve_port
from blindtune.store.factory import StoreConfig, StoreReplica, create_log_store
from blindtune.store.restart_marker import get_marker_path
from tests.support import waiting

HOST = "127.0.0.1"
TIMEOUT_SECONDS = 90


def write_credentials(directory):
    """Write a new CA and one certificate for HOST. Return (ca, certificate, key) paths."""
    directory.mkdir(parents=True)
    ca_key, key = (ec.generate_private_key(ec.SECP256R1()) for _ in range(2))
    now = datetime.datetime.now(datetime.UTC)

    def sign_certificate(name, subject_key, extension):
        builder = x509.CertificateBuilder(
            issuer_name=x509.Name.from_rfc4514_string("CN=ca"),
            subject_name=x509.Name.from_rfc4514_string(f"CN={name}"),
            public_key=subject_key.public_key(),
            serial_number=x509.random_serial_number(),
            not_valid_before=now - datetime.timedelta(days=1),
            not_valid_after=now + datetime.timedelta(days=1),
        )
        certificate = builder.add_extension(extension, False).sign(ca_key, hashes.SHA256())
        return certificate.public_bytes(serialization.Encoding.PEM)

    names = x509.SubjectAlternativeName([x509.IPAddress(ipaddress.ip_address(HOST))])
    paths = directory / "ca.pem", directory / "certificate.pem", directory / "key.pem"
    paths[0].write_bytes(sign_certificate("ca", ca_key, x509.BasicConstraints(True, None)))
    paths[1].write_bytes(sign_certificate("replica", key, names))
    paths[2].write_bytes(
        key.private_bytes(
            serialization.Encoding.PEM,
            serialization.PrivateFormat.PKCS8,
            serialization.NoEncryption(),
        )
    )
    return paths


wait_until = partial(waiting.wait_until, timeout_seconds=TIMEOUT_SECONDS)


async def read_log(store, last_index):
    entries = []
    async with asyncio.timeout(TIMEOUT_SECONDS):
        while len(entries) < last_index:
            entries += await store.read_entries(len(entries))
    return entries


async def read_payloads(store, last_index):
    return [entry.payload for entry in await read_log(store, last_index)]


class Cluster:
    """Replicas `r0`, `r1`, ... in this process. `stores` holds the open ones, by index."""

    def __init__(self, directory, replica_count, **overrides):
        self.directory = directory
        self.stores = {}
        self._sockets = ExitStack()
        credentials = write_credentials(directory / "tls")
        replicas = tuple(self.create_address(f"r{index}") for index in range(replica_count))
        self.configs = [
            StoreConfig(replica.name, directory / replica.name, replicas, *credentials, HOST)
            for replica in replicas
        ]
        self.configs = [replace(config, **overrides) for config in self.configs]

    async def __aenter__(self):
        return self

    async def __aexit__(self, *exception):
        await self.stop(*self.stores)
        self._sockets.close()

    def create_external_client(self, directory, replica_count):
        """Return replicas that use this cluster's members as an external etcd."""
        config = self.configs[0]
        return Cluster(
            directory,
            replica_count,
            etcd_endpoints=tuple(
                f"{HOST}:{replica.etcd_client_port}" for replica in config.replicas
            ),
            etcd_key_prefix="other/",
            etcd_ca_path=config.ca_path,
            etcd_certificate_path=config.certificate_path,
            etcd_key_path=config.key_path,
        )

    def reserve_port(self):
        return reserve_port(HOST, self._sockets)

    def create_address(self, name):
        return StoreReplica(name, HOST, *(self.reserve_port() for _ in range(3)))

    async def start(self, *indices):
        for index in indices or range(len(self.configs)):
            store = create_log_store(self.configs[index])
            await store.open()
            self.stores[index] = store

    async def stop(self, *indices):
        await asyncio.gather(*(self.stores.pop(index).close() for index in indices))

    async def acquire_leadership(self, index):
        return await asyncio.wait_for(self.stores[index].acquire_leadership(), TIMEOUT_SECONDS)

    def wipe_disk(self, index):
        shutil.rmtree(self.configs[index].data_directory)

    def reboot_hosts(self, *indices):
        """A stopped replica's marker is invalid after a reboot."""
        for index in indices:
            get_marker_path(self.configs[index].data_directory).unlink()

    def get_supervisor(self, index):
        return self.stores[index].store.supervisor

    def signal_member(self, index, signal_number):
        pid = self.get_supervisor(index).process.pid
        os.kill(pid, signal_number)
        if signal_number == signal.SIGSTOP:
            # The member's other threads run on until the thread that takes the signal is scheduled.
            os.waitid(os.P_PID, pid, os.WSTOPPED)

    async def wait_for_voter(self, index):
        """Wait until the replica's member votes, and return its member ID."""
        endpoint = self.stores[index].store.client.endpoints[0]
        async with asyncio.timeout(TIMEOUT_SECONDS):
            while not ((status := endpoint.status) and status.leader and not status.is_learner):
                await asyncio.sleep(0.02)
        return status.header.member_id
