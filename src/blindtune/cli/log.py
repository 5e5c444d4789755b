"""`blindtune log`: back up, restore and confirm a replica's log."""

from datetime import UTC, datetime
from itertools import islice
from pathlib import Path
from typing import Annotated

import typer

from blindtune.schema.errors import InputError

_PAGE_ENTRY_COUNT = 1000

app = typer.Typer(no_args_is_help=True, help="Back up, restore and confirm a replica's log.")

DataDirectory = Annotated[Path, typer.Argument(help="The replica's data directory.")]
BackupFile = Annotated[Path, typer.Argument(help="The backup, an SQLite file.")]


@app.command("backup")
def back_up_log(data_directory: DataDirectory, backup_file: BackupFile) -> None:
    """Copy the log to a new file and verify its hash chain. The replica may be running.

    Any shared models go to the directory BACKUP_FILE.models.
    """
    from blindtune.store import archive

    if not (entry_count := archive.back_up_log(data_directory, backup_file)):
        backup_file.unlink()
        raise InputError(f"The log in {data_directory} is empty. Back up a replica that is ready.")
    last_time = datetime.fromtimestamp(_read_last_wall_time(backup_file, entry_count), UTC)
    print(f"Wrote {entry_count} entries to {backup_file}.")
    print(
        f"The last is from {last_time:%F %T} UTC. A replica that is not ready can lack later ones."
    )
    _copy_models(_find_models(data_directory), _get_models_backup(backup_file), backup_file)


def _get_models_backup(backup_file: Path) -> Path:
    return backup_file.with_name(f"{backup_file.name}.models")


def _find_models(log_path: Path) -> Path:
    """Return the directory of the models of a data directory, of its log file, or of a backup."""
    from blindtune.store.config import LOG_FILE_NAME, MODELS_DIRECTORY_NAME

    if log_path.is_dir():
        return log_path / MODELS_DIRECTORY_NAME
    directory = _get_models_backup(log_path)
    is_replica_log = log_path.name == LOG_FILE_NAME and not directory.exists()
    return log_path.with_name(MODELS_DIRECTORY_NAME) if is_replica_log else directory


def _list_referenced_digests(log_path: Path) -> list[str]:
    """Return the models that replicas must keep at the end of the log."""
    from blindtune.coordinator.state.campaign import CampaignState
    from blindtune.coordinator.state.model_retention import list_referenced_files
    from blindtune.protocol import records
    from blindtune.store.archive import iterate_log_entries

    # A replay takes far longer than this search.
    events = (records.decode_record(item.payload).event for item in iterate_log_entries(log_path))
    if not any(
        isinstance(item, records.StudyCreated) and item.spec.shared_models for item in events
    ):
        return []
    state = CampaignState()
    for entry in iterate_log_entries(log_path):
        state.apply_payload(entry.payload)
    return sorted(list_referenced_files(state.studies, state.time))


def _copy_models(source: Path, target: Path, log_path: Path) -> None:
    """Exit with 1 if a file is damaged, or if the log at `log_path` needs one that is missing."""
    from blindtune.store.model_directory import copy_models

    try:
        count, damaged_digests = copy_models(source, target)
    except OSError as error:
        print(
            f"The log was copied, but not all shared models: {error}. Remove that cause, and copy "
            f"the files of {source} to {target}."
        )
        raise typer.Exit(1) from error
    if count:
        print(f"Copied {count} shared models to {target}.")
    if damaged_digests:
        print(f"{source} has damaged models, which were omitted: {', '.join(damaged_digests)}")
    missing_digests = [
        digest for digest in _list_referenced_digests(log_path) if not (target / digest).is_file()
    ]
    if missing_digests:
        print(
            f"The log was copied, but needs {len(missing_digests)} shared models that {source} "
            f"lacks: {', '.join(missing_digests)}. Copy the files with these names from the models "
            f"of another replica or backup to {target}."
        )
    if damaged_digests or missing_digests:
        raise typer.Exit(1)


def _read_last_wall_time(path: Path, entry_count: int) -> float:
    """Return the Unix time of the last entry, according to the latest `ClockRead`."""
    from blindtune.protocol import records
    from blindtune.store import archive

    last_time = None
    for after_index in reversed(range(0, entry_count, _PAGE_ENTRY_COUNT)):
        page = list(islice(archive.iterate_log_entries(path, after_index), _PAGE_ENTRY_COUNT))
        for record in (records.decode_record(entry.payload) for entry in reversed(page)):
            last_time = last_time or record.time
            if isinstance(record.event, records.ClockRead):
                return last_time + record.event.wall_offset
            if record.format_version < 5:
                return last_time
    return last_time or 0.0


@app.command("restore")
def restore_log(
    backup_file: BackupFile,
    data_directory: DataDirectory,
    allow_lost_entries: Annotated[
        bool,
        typer.Option("--allow-lost-entries", help="Accept a file whose last entries may be lost."),
    ] = False,
) -> None:
    """Fill an empty data directory from a backup, if the replicas cannot continue their log.

    Shared models come from BACKUP_FILE.models, or from the models/ beside a replica's log.sqlite.
    """
    from blindtune.protocol import records
    from blindtune.store import archive
    from blindtune.store.config import MODELS_DIRECTORY_NAME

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
    _copy_models(_find_models(backup_file), data_directory / MODELS_DIRECTORY_NAME, data_directory)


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
