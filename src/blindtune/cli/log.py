"""`blindtune log`: back up, restore and confirm a replica's log."""

from datetime import UTC, datetime
from pathlib import Path
from typing import Annotated

import typer

from blindtune.schema.errors import InputError

app = typer.Typer(no_args_is_help=True, help="Back up, restore and confirm a replica's log.")

DataDirectory = Annotated[Path, typer.Argument(help="The replica's data directory.")]
BackupFile = Annotated[Path, typer.Argument(help="The backup, an SQLite file.")]


@app.command("backup")
def back_up_log(data_directory: DataDirectory, backup_file: BackupFile) -> None:
    """Copy the log to a new file and verify its hash chain. The replica may be running."""
    from blindtune.protocol import records
    from blindtune.store import archive

    if not (entry_count := archive.back_up_log(data_directory, backup_file)):
        backup_file.unlink()
        raise InputError(f"The log in {data_directory} is empty. Back up a replica that is ready.")
    (last_entry,) = archive.iterate_log_entries(backup_file, entry_count - 1)
    last_time = datetime.fromtimestamp(records.decode_record(last_entry.payload).time, UTC)
    print(f"Wrote {entry_count} entries to {backup_file}.")
    print(
        f"The last is from {last_time:%F %T} UTC. A replica that is not ready can lack later ones."
    )


@app.command("restore")
def restore_log(
    backup_file: BackupFile,
    data_directory: DataDirectory,
    allow_lost_entries: Annotated[
        bool,
        typer.Option("--allow-lost-entries", help="Accept a file whose last entries may be lost."),
    ] = False,
) -> None:
    """Fill an empty data directory from a backup, after a majority of replicas lost their disks."""
    from blindtune.protocol import records
    from blindtune.store import archive

    def create_marker(last_payload: bytes) -> bytes:
        """Replicas that restore the same backup get the same log."""
        return records.encode_record(
            records.decode_record(last_payload).time, records.LogRestored()
        )

    entry_count = archive.restore_log(
        backup_file, data_directory, create_marker, allow_lost_entries=allow_lost_entries
    )
    print(f"Restored {entry_count} entries.")
    print(
        "A restored log runs trials only under a new roster. Before you start the replicas, "
        "run `blindtune consortium reissue-roster` and install the new kits. With an external "
        "etcd, also give all replicas a new --etcd-key-prefix."
    )


@app.command("confirm")
def confirm_disk(data_directory: DataDirectory) -> None:
    """Let a replica start once without the absent ones: state that its disk is no old copy.

    If the disk was restored from a copy or a snapshot, this can lose acknowledged log entries.
    Empty the data directory instead. The replica may be running.
    """
    from blindtune.store.config import ETCD_DIRECTORY_NAME
    from blindtune.store.etcd.member_state import STATE_FILE_NAME, MemberStateFile

    directory = data_directory / ETCD_DIRECTORY_NAME
    if not (directory / STATE_FILE_NAME).is_file():
        raise InputError(f"{data_directory} has no etcd member, so there is nothing to confirm")
    state_file = MemberStateFile(directory)
    if not ((member := state_file.get_member_with_data()) and member.may_resume):
        raise InputError(
            f"The etcd data in {data_directory} is missing or outdated, so this replica needs a "
            "quorum of the others. Without one, see `blindtune log restore`."
        )
    state_file.write_confirmation()
    print("Confirmed. The cluster starts once a majority of the replicas are confirmed or running.")
