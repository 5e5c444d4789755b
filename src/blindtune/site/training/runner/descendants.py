"""Finds the processes that a training started, in any process group or session. Linux only."""

from __future__ import annotations

import contextlib
import ctypes
import os
import signal
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import NamedTuple

_PR_SET_PDEATHSIG = 1
_PR_SET_CHILD_SUBREAPER = 36


class ProcessEntry(NamedTuple):
    pid: int
    parent_pid: int
    session_id: int
    has_exited: bool


def adopt_orphans() -> None:
    """Become the parent of every descendant whose own parent ends."""
    ctypes.CDLL(None).prctl(_PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)


def request_parent_death_signal() -> None:
    """Receive SIGTERM when the parent of this process ends."""
    ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, int(signal.SIGTERM), 0, 0, 0)


def reap_children() -> dict[int, int]:
    """Return the exit code of each child that has ended, by process id."""
    exit_codes = {}
    with contextlib.suppress(ChildProcessError):
        while (result := os.waitpid(-1, os.WNOHANG))[0]:
            exit_codes[result[0]] = os.waitstatus_to_exitcode(result[1])
    return exit_codes


def list_descendants() -> set[int]:
    """Return the descendants of this process, which must lead its session."""
    try:
        os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT)
    except ChildProcessError:
        return set()
    return _select_trees(list(_read_process_table()), {os.getpid()}) - {os.getpid()}


def list_process_trees(root_pids: set[int]) -> set[int]:
    """Return the live processes among `root_pids`, their sessions, and all their descendants."""
    entries = list(_read_process_table())
    return _select_trees(entries, root_pids) - {entry.pid for entry in entries if entry.has_exited}


def _select_trees(entries: list[ProcessEntry], root_pids: set[int]) -> set[int]:
    """A session counts only if one of `root_pids` has created it."""
    pids = {entry.pid for entry in entries if root_pids & {entry.pid, entry.session_id}}
    while children := {entry.pid for entry in entries if entry.parent_pid in pids} - pids:
        pids |= children
    return pids


def find_by_environment(entry_prefix: bytes) -> Iterator[int]:
    """Yield the processes that were started with a `NAME=value` that begins with `entry_prefix`."""
    for entry in _read_process_table():
        with contextlib.suppress(OSError):
            if b"\0" + entry_prefix in b"\0" + Path(f"/proc/{entry.pid}/environ").read_bytes():
                yield entry.pid


def signal_processes(pids: Iterable[int], signal_number: int) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError, PermissionError):
            os.kill(pid, signal_number)


def _read_process_table() -> Iterator[ProcessEntry]:
    for directory in Path("/proc").iterdir():
        if directory.name.isdecimal():
            with contextlib.suppress(OSError, IndexError):
                # Processes of another user cannot be stopped, so nothing waits for them.
                os.kill(int(directory.name), 0)
                fields = (directory / "stat").read_bytes().rpartition(b")")[2].split()
                has_exited = fields[0] == b"Z" and int(fields[17]) <= 1  # No thread remains.
                yield ProcessEntry(int(directory.name), int(fields[1]), int(fields[3]), has_exited)
