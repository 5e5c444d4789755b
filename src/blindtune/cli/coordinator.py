"""`blindtune coordinator`: runs one replica."""

import os
import socket
from dataclasses import replace
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from blindtune.cli.logs import configure_logging
from blindtune.cli.webhook import WebhookOption

if TYPE_CHECKING:
    from blindtune.deployment.kits import ReplicaKit
    from blindtune.store.config import StoreConfig


def choose_listen_host(kit_host: str) -> str:
    """A kit for one machine listens on loopback only. Another host may be behind a NAT."""
    if kit_host == "localhost":
        return "127.0.0.1"
    if kit_host.startswith("127.") or kit_host == "::1":
        return kit_host
    # A host name may resolve to either address family, and "::" covers both.
    is_ipv4_address = kit_host.replace(".", "").isdigit()
    may_be_ipv6 = ":" in kit_host or (not is_ipv4_address and socket.has_dualstack_ipv6())
    return "::" if may_be_ipv6 else "0.0.0.0"


def create_store_config(kit: "ReplicaKit", data_directory: Path) -> "StoreConfig":
    """Return the settings of a replica that runs without further options."""
    from blindtune.store.config import StoreConfig, StoreReplica

    return StoreConfig(
        replica_name=kit.name,
        data_directory=data_directory,
        replicas=tuple(
            StoreReplica(
                address.name,
                address.host,
                address.etcd_client_port,
                address.etcd_peer_port,
                address.archive_port,
            )
            for address in kit.replicas
        ),
        ca_path=kit.ca_path,
        certificate_path=kit.certificate_path,
        key_path=kit.key_path,
        bind_host=choose_listen_host(kit.address.host),
    )


def run_coordinator(
    kit_directory: Annotated[Path, typer.Argument(help="The replica's start-up kit.")],
    data_directory: Annotated[Path, typer.Option(help="Holds the log and the etcd member.")],
    listen_host: Annotated[
        str | None, typer.Option(help="The IP address to listen on. Default: every interface.")
    ] = None,
    proposal_workers: Annotated[
        int | None,
        typer.Option(
            min=1,
            help="Default: the cores less 2, at most 6; from 21 cores a third, at most 16.",
        ),
    ] = None,
    etcd_endpoint: Annotated[
        list[str] | None,
        typer.Option(help="HOST:PORT of an existing etcd, instead of an own member. Repeatable."),
    ] = None,
    etcd_key_prefix: Annotated[str, typer.Option(help="Prefixes all etcd keys.")] = "blindtune/",
    etcd_ca: Annotated[Path | None, typer.Option(help="The CA of the existing etcd.")] = None,
    etcd_certificate: Annotated[Path | None, typer.Option(help="A client certificate.")] = None,
    etcd_key: Annotated[Path | None, typer.Option(help="The client certificate's key.")] = None,
    webhook_path: WebhookOption = None,
) -> None:
    """Run a coordinator replica until SIGINT or SIGTERM."""
    import uvloop

    from blindtune.coordinator.runtime.process import serve_replica
    from blindtune.coordinator.runtime.proposal_pool import count_default_workers
    from blindtune.deployment.kits import load_replica_kit
    from blindtune.deployment.webhook import load_webhook

    configure_logging()
    os.umask(0o077)
    kit = load_replica_kit(kit_directory)
    config = create_store_config(kit, data_directory)
    config = replace(
        config,
        bind_host=listen_host or config.bind_host,
        etcd_endpoints=tuple(etcd_endpoint or ()),
        etcd_key_prefix=etcd_key_prefix,
        etcd_ca_path=etcd_ca,
        etcd_certificate_path=etcd_certificate,
        etcd_key_path=etcd_key,
    )
    webhook = load_webhook(webhook_path) if webhook_path else None
    worker_count = proposal_workers or count_default_workers()
    uvloop.run(serve_replica(kit, config, worker_count, configure_logging, webhook))
