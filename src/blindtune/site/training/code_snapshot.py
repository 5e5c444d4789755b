"""Scans a trainer's code, and detects when the result is outdated."""

import asyncio
import contextlib
import os
import stat
import sys
from collections.abc import Iterable
from pathlib import Path

import msgspec
from msgspec.structs import replace

from blindtune.site.trainer_policy import TrainerPolicy
from blindtune.site.training.runner import main
from blindtune.site.training.runner.code_files import read_file_status
from blindtune.site.training.runner.startup.sitecustomize import (
    DEFAULT_PATH_VARIABLE,
    EMPTY_ENTRY_VARIABLE,
    WATCHED_NAMES_VARIABLE,
)

SCAN_TIMEOUT_SECONDS = 120.0


class CodeSnapshot(msgspec.Struct, frozen=True):
    """A trainer's code at one time.

    Attributes:
        version: None if the code cannot be read, because of `error`.
        digests: By path, the files that `version` covers.
        statuses: By path, all that the scan has read. While none changes, a scan has this result.
        links: The statuses of the symbolic links that lead to the code or to its directory.
        may_read_trial_number: See `TrainerLimits`.
        omitted_paths: Those of `site_files`, and launchers.
        import_paths: What must precede a previous version's `PYTHONPATH`.
        replacements: See `update_version_directory`. Without any, there is no such directory.
        working_directory: That directory.
        interpreter: The Python that a command runs, if the scan has found it.
        has_default_import_path: The code sets `PYTHONPATH` only if that is empty.
        has_empty_import_entry: The code extends `PYTHONPATH` even if that is empty.
    """

    version: str | None = None
    digests: dict[str, str] = {}
    statuses: dict[str, list[int] | None] = {}
    links: dict[str, tuple[int, int]] = {}
    error: str | None = None
    may_read_trial_number: bool = True
    omitted_paths: list[str] = []
    import_paths: list[str] = []
    replacements: dict[str, str | None] = {}
    working_directory: str | None = None
    interpreter: str | None = None
    has_default_import_path: bool = False
    has_empty_import_entry: bool = False

    def is_current(self) -> bool:
        return (
            self.version is not None
            and all(read_file_status(path) == status for path, status in self.statuses.items())
            and _read_link_statuses(self.links) == self.links
        )

    def list_written_paths(self, earlier: "CodeSnapshot") -> list[str]:
        """Return the files and links that were added, removed or written, even identically."""
        paths = {path for path, _ in self.links.items() ^ earlier.links.items()}
        for path in self.digests.keys() | earlier.digests.keys():
            if self.statuses.get(path) != earlier.statuses.get(path):
                paths.add(path)
        return sorted(paths)

    def describe_version(self) -> str:
        return f"version {self.version}" if self.version else f"unreadable code ({self.error})"

    def configure_trainer(self, trainer: TrainerPolicy) -> TrainerPolicy:
        """Return `trainer` with the scan's import path, and the names whose opening is logged."""
        environment = dict(trainer.environment)
        later_paths = (os.environ | environment).get("PYTHONPATH")
        if self.has_empty_import_entry and not later_paths:
            environment[EMPTY_ENTRY_VARIABLE] = "1"
        if self.import_paths:
            environment["PYTHONPATH"] = os.pathsep.join(
                filter(None, [*self.import_paths, later_paths])
            )
        if self.has_default_import_path:
            environment[DEFAULT_PATH_VARIABLE] = "1"
        if names := {Path(path).name for path in self.replacements if not path.endswith(".py")}:
            environment[WATCHED_NAMES_VARIABLE] = "/".join(sorted(names))
        return replace(trainer, environment=environment)

    def resolve_original_paths(self) -> set[Path]:
        """Return the later version's files that a previous version has a covered copy of."""
        paths = (path for path, copy in self.replacements.items() if copy in self.digests)
        return {Path(path).resolve() for path in paths} - {
            Path(path).resolve() for path in self.digests
        }


def _read_link_statuses(paths: Iterable[str | Path]) -> dict[str, tuple[int, int]]:
    """Cover `paths` and their parents. A link that was changed and restored has a new status."""
    statuses = {}
    for path in {item for leaf in map(Path, paths) for item in (leaf, *leaf.parents)}:
        with contextlib.suppress(OSError):
            if stat.S_ISLNK((status := path.lstat()).st_mode):
                statuses[str(path)] = status.st_ino, status.st_ctime_ns
    return statuses


async def scan_code(
    trainers: dict[str, TrainerPolicy], name: str, working_directory: Path, data_directory: Path
) -> CodeSnapshot:
    """Scan in the interpreter of `trainers[name]`, which has its import path and its syntax."""
    trainer = trainers[name]
    request = {"trainers": trainers, "name": name, "data_directory": str(data_directory.absolute())}
    arguments = msgspec.json.encode(request), trainer.environment, working_directory
    # The scan sees only the target of a link to the working directory.
    status = await asyncio.to_thread(read_file_status, working_directory)
    links = await asyncio.to_thread(_read_link_statuses, [working_directory])
    snapshot = await _run_scan(trainer.python or sys.executable, *arguments)
    if not trainer.python and snapshot.interpreter not in (None, sys.executable):
        own_snapshot = await _run_scan(str(snapshot.interpreter), *arguments)
        if own_snapshot.version:  # That interpreter can be too old for the scan.
            snapshot = replace(own_snapshot, statuses=own_snapshot.statuses | snapshot.statuses)
    links = await asyncio.to_thread(_read_link_statuses, snapshot.digests) | links
    statuses = snapshot.statuses | {str(working_directory): status}
    return replace(snapshot, links=links, statuses=statuses)


async def _run_scan(
    python: str, request: bytes, environment: dict[str, str], working_directory: Path
) -> CodeSnapshot:
    try:
        process = await asyncio.create_subprocess_exec(
            *(python, main.__file__, main.SCAN_ARGUMENT),
            stdin=asyncio.subprocess.PIPE,
            stdout=asyncio.subprocess.PIPE,
            stderr=asyncio.subprocess.PIPE,
            cwd=working_directory,
            env=os.environ | environment,
        )
    except OSError as error:
        return CodeSnapshot(error=str(error))
    try:
        async with asyncio.timeout(SCAN_TIMEOUT_SECONDS):
            output, error_output = await process.communicate(request)
        return msgspec.json.decode(output.rstrip().rpartition(b"\n")[2], type=CodeSnapshot)
    except TimeoutError:
        return CodeSnapshot(error=f"reading it took over {SCAN_TIMEOUT_SECONDS:g} s")
    except msgspec.DecodeError:
        last_line = error_output.rstrip().rpartition(b"\n")[2].decode(errors="replace")
        return CodeSnapshot(error=last_line or f"python exited with code {process.returncode}")
    finally:
        with contextlib.suppress(ProcessLookupError):
            process.kill()
        await process.wait()
