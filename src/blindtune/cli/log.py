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
    from blindtune.protocol import records
    from blindtune.store import archive

    def create_marker(last_payload: bytes) -> bytes:
        """Replicas that restore the same backup get the same log."""
        return records.encode_record(
            records.decode_record(last_payload).time, records.LogRestored()
        )

    print(f"Restored {archive.restore_log(backup_file, data_directory, create_marker)} entries.")
    print(
        "A restored log runs trials only under a new roster. Before you start the replicas, "
        "run `blindtune consortium reissue-roster` and install the new kits. With an external "
        "etcd, also give all replicas a new --etcd-key-prefix."
    )
