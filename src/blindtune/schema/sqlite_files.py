"""Connections to the SQLite files of logs and ledgers."""

import os
import shutil
import sqlite3
import tempfile
from pathlib import Path


def connect_database(path: Path, query: str) -> sqlite3.Connection:
    """Open `path` in autocommit mode, with the URI parameters in `query`."""
    uri = f"{path.absolute().as_uri()}?{query}"
    return sqlite3.connect(uri, uri=True, isolation_level=None, check_same_thread=False)


def connect_read_only(path: Path) -> sqlite3.Connection:
    """Also open a file in a read-only directory, where SQLite cannot create its WAL index."""
    if os.access(path.parent, os.W_OK) or Path(f"{path}-shm").exists():
        return connect_database(path, "mode=ro")
    if not Path(f"{path}-wal").exists():
        return connect_database(path, "mode=ro&immutable=1")
    with tempfile.TemporaryDirectory() as directory:
        shutil.copy(f"{path}-wal", directory)
        connection = connect_database(Path(shutil.copy(path, directory)), "mode=ro")
        connection.execute("SELECT count(*) FROM sqlite_master")  # Open files outlast their names.
        return connection
