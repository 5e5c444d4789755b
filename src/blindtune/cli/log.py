"""`blindtune log`: back up and restore a replica's log."""

from pathlib import Path
from typing import Annotated

import typer

app = typer.Typer(no_args_is_help=True, help="Back up and restore a replica's log.")

DataDirectory = Annotated[Path, typer.Argument(help="The replica's data directory.")]
BackupFile = Annotated[Path, typer.Argument(help="The backup, an SQLite file.")]


@app.command("backup")
def back_up_log(data_directory: DataDirectory, backup_file: BackupFile) -> None:
    """Copy the log to a new file and verify its hash chain. The replica may be running."""
    from blindtune.store import archive

    print(f"Wrote {archive.back_up_log(data_directory, backup_file)} entries to {backup_file}.")


@app.command("restore")
def restore_log(backup_file: BackupFile, data_directory: DataDirectory) -> None:
    """Fill an empty data directory from a backup, after a majority of replicas lost their disks."""
    from blindtune.store import archive

    print(f"Restored {archive.restore_log(backup_file, data_directory)} entries.")
    print(
        "Sites refuse a log that lacks entries they have seen. Before you start the replicas, "
        "run `blindtune consortium reissue-roster` and install the new kits. With an external "
        "etcd, also give all replicas a new --etcd-key-prefix."
    )
