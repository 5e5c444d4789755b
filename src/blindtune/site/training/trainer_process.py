"""The agent's handle on one `trainer_runner` process."""

import asyncio
import contextlib
import json
import os
import signal
import socket
import sys
from collections.abc import Mapping
from pathlib import Path
from typing import Any

from blindtune.schema.errors import BlindtuneError
from blindtune.site.policy import TrainerPolicy
from blindtune.site.training import trainer_runner


class TrainingError(BlindtuneError):
    """A training produced no score. The message never quotes the trainer's output."""


class TrainerProcess:
    """Runs one training at a time. After any exception, call `stop` and discard the object."""

    _process: asyncio.subprocess.Process
    _reader: asyncio.StreamReader
    _writer: asyncio.StreamWriter

    def __init__(self, trainer: TrainerPolicy, working_directory: Path, slot: int) -> None:
        self._trainer = trainer
        self._working_directory = working_directory
        self._slot = slot
        self._training_pid: int | None = None
        self._cleanup = contextlib.AsyncExitStack()

    async def start(self, output_file: Path) -> None:
        """Start the runner and wait until it has imported the trainer."""
        trainer = self._trainer
        agent_socket, runner_socket = socket.socketpair()
        with runner_socket, output_file.open("wb") as output:
            self._reader, self._writer = await asyncio.open_unix_connection(sock=agent_socket)
            self._cleanup.callback(self._writer.close)
            # A bare name is looked up in PATH; a path is relative to the working directory.
            self._process = await asyncio.create_subprocess_exec(
                *(trainer.python or sys.executable, "-u", trainer_runner.__file__),
                str(runner_socket.fileno()),
                stdin=asyncio.subprocess.DEVNULL,
                stdout=output,
                stderr=output,
                cwd=self._working_directory,
                env={**os.environ, **trainer.environment, "BLINDTUNE_SLOT": str(self._slot)},
                pass_fds=[runner_socket.fileno()],
                start_new_session=True,
            )
            self._cleanup.push_async_callback(self._kill_processes)
        self._send_line(
            {"function": trainer.function, "command": trainer.command, "preload": trainer.preload}
        )
        await self._receive_field("is_ready", "the trainer could not be imported")

    async def run_request(self, request: Mapping[str, Any], interruption: asyncio.Event) -> int:
        """Run one training and return its exit code. Setting `interruption` kills the training."""
        self._send_line(request)
        self._training_pid = await self._receive_field("pid", "the trainer's process ended")
        interrupter = asyncio.create_task(self._interrupt_on(interruption))
        try:
            exit_code = await self._receive_field("exit_code", "the trainer's process ended")
        finally:
            interrupter.cancel()
        self._training_pid = None
        return exit_code

    @property
    def has_exited(self) -> bool:
        return self._reader.at_eof()

    async def stop(self) -> None:
        await self._cleanup.aclose()

    async def _interrupt_on(self, interruption: asyncio.Event) -> None:
        await interruption.wait()
        with contextlib.suppress(ProcessLookupError):
            self._process.send_signal(signal.SIGUSR1)

    async def _kill_processes(self) -> None:
        if self._training_pid is not None:
            trainer_runner.kill_process_group(self._training_pid)
        if self._process.returncode is None:
            trainer_runner.kill_process_group(self._process.pid)
        await self._process.wait()

    def _send_line(self, message: Mapping[str, Any]) -> None:
        self._writer.write(json.dumps(message, default=os.fspath).encode() + b"\n")

    async def _receive_field(self, name: str, error_message: str) -> int:
        if not (line := await self._reader.readline()):
            raise TrainingError(error_message)
        return int(json.loads(line)[name])
