"""Serves the agent's requests, one training at a time.

The agent sends a request (see `child.run_training`) as one line of JSON. The runner replies with
the exit code on one line, once every process of the training has ended. An empty line stops the
current training. So does a closed socket, so no training outlives the agent.
"""

from __future__ import annotations

import contextlib
import fcntl
import json
import os
import select
import signal
import socket
import sys
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from . import child, descendants, sharing, short_exit
from .preloader import Preloader
from .startup import sitecustomize

MAX_OUTPUT_BYTES = 64 * 1024
STOP_POLL_SECONDS = 0.02


class OutputTail:
    """The last `MAX_OUTPUT_BYTES` that a training wrote to a pipe."""

    def __init__(self) -> None:
        self.reader, self.writer = os.pipe()
        self._content = b""

    def read_output(self, timeout_seconds: float) -> None:
        if _wait_until_readable([self.reader], timeout_seconds):
            self._content = (self._content + os.read(self.reader, 2**20))[-MAX_OUTPUT_BYTES:]

    def save_and_close(self, path: Path) -> None:
        self.read_output(0)
        os.close(self.reader)
        os.close(self.writer)
        with contextlib.suppress(OSError):
            path.write_bytes(self._content)


def _wait_until_readable(descriptors: list[int], timeout_seconds: float | None) -> list[int]:
    """`select.select` refuses descriptors from 1,024 on, and the agent chooses the socket's."""
    poller = select.poll()
    for descriptor in descriptors:
        poller.register(descriptor, select.POLLIN)
    return [descriptor for descriptor, _ in poller.poll(timeout_seconds and 1000 * timeout_seconds)]


def serve_requests(descriptor: int) -> None:
    """Return when the agent closes the socket."""
    channel, preloader = socket.socket(fileno=descriptor), Preloader()
    descendants.adopt_orphans()
    sys.addaudithook(sitecustomize.record_execution)
    _redirect_output(os.open(os.devnull, os.O_WRONLY))
    for line in filter(bytes.strip, channel.makefile("rb", buffering=0)):
        request = json.loads(line)
        child.extend_import_path(request["code_directory"])
        is_cancelled = bool(_wait_until_readable([channel.fileno()], 0))
        exit_code = -signal.SIGTERM.value if is_cancelled else _supervise_training(request, channel)
        if exit_code == 0 and request["function"] and "module_list_file" in request:
            preloader.import_listed_modules(request)
        channel.sendall(b"%d\n" % exit_code)


def _supervise_training(request: dict[str, Any], channel: socket.socket) -> int:
    # The agent waits for this lock before it reuses the checkpoint directory. The trainer inherits
    # the lock, because it can outlive the runner.
    lock = os.open(request["lock_file"], os.O_RDONLY)
    fcntl.flock(lock, fcntl.LOCK_SH)
    output, earlier_pids = OutputTail(), descendants.list_descendants()
    file_offsets = sharing.read_file_offsets()
    if (pid := os.fork()) == 0:
        os.setpgid(0, 0)
        _redirect_output(output.writer)
        for descriptor in (channel.detach(), output.reader):
            os.close(descriptor)
        os.set_inheritable(lock, True)
        descendants.request_parent_death_signal()
        enable_short_exit = short_exit.install_hook()
        child.run_training(request)
        if not request["preload"]:  # The trainer's own finalizers would be among the runner's.
            enable_short_exit()
        sys.exit()  # The interpreter now joins threads, runs exit handlers and flushes files.
    with _receive_signals() as signal_reader:
        exit_code = _wait_for_exit(pid, channel, signal_reader, output)
        _stop_descendants(earlier_pids, request["stop_grace_seconds"], output)
    output.save_and_close(Path(request["output_file"]))
    sharing.restore_file_offsets(file_offsets)
    fcntl.flock(lock, fcntl.LOCK_UN)
    os.close(lock)
    return exit_code


@contextlib.contextmanager
def _receive_signals() -> Iterator[int]:
    """Yield a descriptor from which the number of each SIGCHLD and SIGTERM can be read."""
    reader, writer = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
    signal.set_wakeup_fd(writer, warn_on_full_buffer=False)
    handlers = {
        number: signal.signal(number, lambda *_: None)
        for number in (signal.SIGCHLD, signal.SIGTERM)
    }
    yield reader
    for number, handler in handlers.items():
        signal.signal(number, handler)
    signal.set_wakeup_fd(-1)
    os.close(reader)
    os.close(writer)


def _redirect_output(descriptor: int) -> None:
    os.dup2(descriptor, 1)
    os.dup2(descriptor, 2)
    os.close(descriptor)


def _wait_for_exit(pid: int, channel: socket.socket, signal_reader: int, output: OutputTail) -> int:
    """Return the child's exit code, or that of SIGTERM as soon as the training must stop."""
    while pid not in (exit_codes := descendants.reap_children()):
        readable = _wait_until_readable([channel.fileno(), signal_reader, output.reader], None)
        signal_numbers = os.read(signal_reader, 4096) if signal_reader in readable else b""
        if channel.fileno() in readable or signal.SIGTERM in signal_numbers:
            return -signal.SIGTERM.value
        output.read_output(0)
    return exit_codes[pid]


def _stop_descendants(earlier_pids: set[int], grace_seconds: float, output: OutputTail) -> None:
    """Send SIGTERM to every process of the training, and SIGKILL after `grace_seconds`."""
    deadline_time = time.monotonic() + grace_seconds
    descendants.signal_processes(descendants.list_descendants() - earlier_pids, signal.SIGTERM)
    while pids := descendants.list_descendants() - earlier_pids:
        if time.monotonic() >= deadline_time:
            descendants.signal_processes(pids, signal.SIGKILL)
        output.read_output(STOP_POLL_SECONDS)
        descendants.reap_children()
