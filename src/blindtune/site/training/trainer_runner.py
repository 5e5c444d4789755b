"""The process behind one training slot: it imports a trainer once and forks for each training.

It runs as a script under the trainer's own interpreter (Python 3.9 or later), which need not have
blindtune installed, so it imports only the standard library.

The agent and the runner exchange JSON lines over the socket whose descriptor is `sys.argv[1]`:

    agent                                       runner
    {"function" or "command", "preload"}        {"is_ready": true}
    a request (see `run_training`)              {"pid": ...}, later {"exit_code": ...}

SIGUSR1 kills the current training. When the agent dies, the socket closes, and the runner kills
the training and exits.
"""

from __future__ import annotations

import contextlib
import importlib
import json
import math
import os
import select
import shutil
import signal
import socket
import sys
import traceback
from collections.abc import Callable
from pathlib import Path
from typing import Any, NoReturn


def load_function(reference: str) -> Callable[..., Any]:
    module_name, function_name = reference.split(":")
    function: Callable[..., Any] = getattr(importlib.import_module(module_name), function_name)
    return function


def run_training(trainer: dict[str, Any], request: dict[str, Any]) -> None:
    """Train in the forked child, on a private copy of the trial's last checkpoint."""
    checkpoint_directory = Path(request["checkpoint_directory"])
    if request["previous_checkpoint"]:
        shutil.copytree(request["previous_checkpoint"], checkpoint_directory, symlinks=True)
    else:
        checkpoint_directory.mkdir()
    if trainer["command"]:
        Path(request["params_file"]).write_text(json.dumps(request["params"]))
        names = ("params_file", "epochs", "completed_epochs", "checkpoint_directory", "score_file")
        os.environ.update({f"BLINDTUNE_{name.upper()}": str(request[name]) for name in names})
        signal.signal(signal.SIGPIPE, signal.SIG_DFL)
        os.execvp(trainer["command"][0], trainer["command"])
    try:
        score = load_function(trainer["function"])(
            params=request["params"],
            epochs=request["epochs"],
            completed_epochs=request["completed_epochs"],
            checkpoint_directory=checkpoint_directory,
        )
    except (FloatingPointError, OverflowError):
        score = math.nan  # A failure is visible to the coordinator; a diverged run must not be.
    Path(request["score_file"]).write_text(repr(float(score)))


def run_child(trainer: dict[str, Any], request: dict[str, Any]) -> NoReturn:
    exit_code = 1
    try:
        os.setpgid(0, 0)
        signal.set_wakeup_fd(-1)
        signal.signal(signal.SIGCHLD, signal.SIG_DFL)
        signal.signal(signal.SIGUSR1, signal.SIG_DFL)
        output = os.open(request["output_file"], os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600)
        os.dup2(output, 1)
        os.dup2(output, 2)
        run_training(trainer, request)
        exit_code = 0
    except BaseException:
        traceback.print_exc()
    finally:
        os._exit(exit_code)


def wait_for_child(pid: int, channel: socket.socket, signal_reader: socket.socket) -> int:
    """Return the child's exit code, after killing whatever remains of its process group."""
    while (wait_result := os.waitpid(pid, os.WNOHANG))[0] == 0:
        readable, _, _ = select.select([channel, signal_reader], [], [])
        if channel in readable or signal.SIGUSR1 in signal_reader.recv(4096):
            kill_process_group(pid)
            wait_result = os.waitpid(pid, 0)
            break
    kill_process_group(pid)
    return os.waitstatus_to_exitcode(wait_result[1])


def kill_process_group(group_id: int) -> None:
    with contextlib.suppress(ProcessLookupError, PermissionError):
        os.killpg(group_id, signal.SIGKILL)


def sync_directory_tree(directory: Path) -> None:
    """Flush a checkpoint, so that a power loss cannot leave a truncated one under a final name."""
    for path in [*directory.rglob("*"), directory]:
        if not path.is_symlink() and (path.is_file() or path.is_dir()):
            descriptor = os.open(path, os.O_RDONLY)
            os.fsync(descriptor)
            os.close(descriptor)


def serve_requests(channel: socket.socket) -> None:
    def send_reply(**fields: object) -> None:
        channel.sendall(json.dumps(fields).encode() + b"\n")

    lines = channel.makefile("rb")
    trainer = json.loads(lines.readline())
    sys.path.insert(0, str(Path.cwd()))
    if trainer["function"] and trainer["preload"]:
        load_function(trainer["function"])
    signal_reader, signal_writer = socket.socketpair()
    signal_writer.setblocking(False)
    signal.set_wakeup_fd(signal_writer.fileno())
    for signal_number in (signal.SIGCHLD, signal.SIGUSR1):
        signal.signal(signal_number, lambda *_: None)
    send_reply(is_ready=True)
    for line in lines:
        request = json.loads(line)
        with contextlib.suppress(BlockingIOError):  # Discard signals meant for the last training.
            signal_reader.recv(4096, socket.MSG_DONTWAIT)
        if (pid := os.fork()) == 0:
            lines.close()
            channel.close()
            run_child(trainer, request)
        with contextlib.suppress(ProcessLookupError, PermissionError):
            os.setpgid(pid, pid)  # Both sides set it, so it holds whichever runs first.
        with contextlib.suppress(ConnectionError):
            send_reply(pid=pid)
        exit_code = wait_for_child(pid, channel, signal_reader)
        if exit_code == 0:
            sync_directory_tree(Path(request["checkpoint_directory"]))
        send_reply(exit_code=exit_code)


if __name__ == "__main__":
    del sys.path[0]  # This package's module names must not shadow the trainer's.
    agent_channel = socket.socket(fileno=int(sys.argv.pop()))
    agent_channel.set_inheritable(False)
    serve_requests(agent_channel)
