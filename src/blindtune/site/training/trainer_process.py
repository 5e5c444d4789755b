"""The agent's handle on one runner process."""

import asyncio
import contextlib
import json
import os
import signal
import socket
import sys
import uuid
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Any

from blindtune.schema.errors import BlindtuneError
from blindtune.site.trainer_policy import TrainerPolicy
from blindtune.site.training.process_cleanup import RUNNER_ID_VARIABLE, stop_runner_processes
from blindtune.site.training.runner import child, main

# The time for a runner to answer, beyond the trainer's `stop_grace_seconds`.
RUNNER_TIMEOUT_SECONDS = 30.0
MAX_START_POLL_SECONDS = 2.0


class TrainingError(BlindtuneError):
    """A training produced no score. The message never quotes the trainer's output."""


class TrainingCancelledError(Exception):
    """A training was stopped because its result is no longer needed."""


class TrainingDeferredError(Exception):
    """The trainer was not called, because the site cannot rule out that the trial is pruned."""


async def _wait_for_refusal(start_file: Path, may_start: Callable[[], bool]) -> None:
    """Answer the child's requests to call the trainer. Return only if one is refused.

    The child asks again if a permission has reached it late.
    """
    poll_seconds, max_poll_seconds = child.START_POLL_SECONDS, child.START_POLL_SECONDS
    while True:
        while not start_file.exists():
            await asyncio.sleep(poll_seconds)
            poll_seconds = min(2 * poll_seconds, max_poll_seconds)
        os.truncate(start_file, 1)
        if not may_start():
            return
        start_file.unlink()
        poll_seconds, max_poll_seconds = child.START_POLL_SECONDS, MAX_START_POLL_SECONDS


class TrainerProcess:
    """Runs one training at a time. It starts a runner whenever it has no current one."""

    def __init__(
        self, trainer: TrainerPolicy, working_directory: Path, slot_index: int, directory_id: str
    ) -> None:
        self._trainer = trainer
        self._working_directory = working_directory
        self._slot_index = slot_index
        self._runner_id = directory_id + uuid.uuid4().hex
        self._streams: tuple[asyncio.StreamReader, asyncio.StreamWriter] | None = None
        self._process: asyncio.subprocess.Process | None = None
        self._is_training = False
        self._directory_status: os.stat_result | None = None

    async def run_request(
        self, request: Mapping[str, Any], cancellation: asyncio.Event, may_start: Callable[[], bool]
    ) -> None:
        """Return once the training has succeeded, and all its processes have ended.

        Raises TrainingError, TrainingCancelledError, TrainingDeferredError or OSError otherwise.
        """
        trainer, status = self._trainer, await asyncio.to_thread(self._working_directory.stat)
        # A runner stays in its working directory even if another one has replaced it.
        is_replaced = not os.path.samestat(status, self._directory_status or status)
        if self._streams is None or self._streams[0].at_eof() or is_replaced:
            await self.stop_runner()
            self._directory_status = status
            self._streams = await self._start_runner(request["output_file"])
        if cancellation.is_set():
            raise TrainingCancelledError
        if not may_start():
            raise TrainingDeferredError
        reader, writer = self._streams
        names = ("function", "command", "code_directory", "preload", "stop_grace_seconds")
        fields = {**request, **{name: getattr(trainer, name) for name in names}}
        fields["start_file"] = start_file = request["output_file"].with_name("start")
        writer.write(json.dumps(fields, default=os.fspath).encode() + b"\n")
        self._is_training = True
        reply = asyncio.create_task(reader.readline())
        refusal = asyncio.create_task(_wait_for_refusal(start_file, may_start))
        tasks: list[asyncio.Task[Any]] = [reply, refusal, asyncio.create_task(cancellation.wait())]
        try:
            finished, _ = await asyncio.wait(
                tasks, timeout=trainer.timeout_seconds, return_when=asyncio.FIRST_COMPLETED
            )
            if not reply.done():
                writer.write(b"\n")
            timeout_seconds = trainer.stop_grace_seconds + RUNNER_TIMEOUT_SECONDS
            # In Python 3.11, `wait_for` can lose a cancellation, and the site would not stop.
            async with asyncio.timeout(timeout_seconds):
                exit_code = int(await reply)
            self._is_training = False
        except (OSError, ValueError) as error:
            await self.stop_runner(timeout_seconds=0)
            raise TrainingError("the trainer's process ended") from error
        finally:
            for task in tasks:
                task.cancel()
        if cancellation.is_set():
            raise TrainingCancelledError
        if refusal in finished:
            refusal.result()
            raise TrainingDeferredError
        # With exit code 0 the training ended in time, and the runner then imported its modules.
        if not finished and exit_code:
            raise TrainingError(
                f"the trainer exceeded timeout_seconds = {trainer.timeout_seconds:g}"
            )
        if exit_code:
            await self.stop_runner()  # The cause can be its import caches or preloaded modules.
            raise TrainingError(
                f"the trainer exited with code {exit_code}"
                if exit_code > 0
                else f"the trainer was killed ({signal.strsignal(-exit_code)})"
            )

    async def stop_runner(self, timeout_seconds: float | None = None) -> None:
        """Let the runner stop its training and exit, and then kill whatever remains.

        With `timeout_seconds` = 0, the agent sends the training's SIGTERM in place of the runner.
        """
        if self._streams is not None:
            self._streams[1].close()
            self._streams = None
        if self._process is None:
            return
        has_runner_failed = timeout_seconds == 0
        if timeout_seconds is None:
            timeout_seconds = self._trainer.stop_grace_seconds + 1 if self._is_training else 0
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_seconds):
                await self._process.wait()
        # The id of a runner that ended while idle may belong to another process by now.
        if self._is_training or self._process.returncode is None:
            grace_seconds = self._trainer.stop_grace_seconds if has_runner_failed else 0
            await stop_runner_processes(self._runner_id, grace_seconds, [self._process.pid])
        await self._process.wait()
        self._process, self._is_training = None, False

    async def _start_runner(
        self, output_file: Path
    ) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
        trainer = self._trainer
        agent_socket, runner_socket = socket.socketpair()
        with agent_socket, runner_socket, output_file.open("wb") as output:
            # A bare name is looked up in PATH; a path is relative to the working directory.
            self._process = await asyncio.create_subprocess_exec(
                *(trainer.python or sys.executable, "-u", main.__file__),
                str(runner_socket.fileno()),
                stdin=asyncio.subprocess.DEVNULL,
                stdout=output,
                stderr=output,
                cwd=self._working_directory,
                env={
                    **os.environ,
                    **trainer.environment,
                    "BLINDTUNE_SLOT": str(self._slot_index),
                    RUNNER_ID_VARIABLE: self._runner_id,
                },
                pass_fds=[runner_socket.fileno()],
                start_new_session=True,
            )
            return await asyncio.open_unix_connection(sock=agent_socket.dup())
