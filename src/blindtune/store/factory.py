"""Selection of the log store back end."""

from blindtune.store.config import StoreConfig, StoreReplica
from blindtune.store.interface import LogStore
from blindtune.store.sqlite_store import SqliteLogStore

__all__ = ["StoreConfig", "StoreReplica", "create_log_store", "repair_log_file"]


def create_log_store(config: StoreConfig) -> LogStore:
    """Return an unopened store: SQLite for a single replica, etcd otherwise."""
    if len(config.replicas) == 1 and not config.etcd_endpoints:
        return SqliteLogStore(config.log_path, config.replica_name)
    # Imported here because a single replica does not need gRPC.
    from blindtune.store.etcd.threaded_store import ThreadedEtcdStore

    return ThreadedEtcdStore(config)


async def repair_log_file(config: StoreConfig) -> None:
    """Repair the log of a closed store from `config.peer_replicas`, however long that waits."""
    from blindtune.store.etcd.repair import repair_log
    from blindtune.store.etcd.threaded_store import run_in_store_loop

    await run_in_store_loop(repair_log(config))
