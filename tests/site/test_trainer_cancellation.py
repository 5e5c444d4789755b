"""A site's shutdown cancels its training workers, and waits until they have ended."""

import asyncio
from unittest.mock import AsyncMock, Mock

from blindtune.site.training.trainer_process import TrainerProcess


async def test_stopping_a_runner_loses_no_cancellation():
    tasks = []
    for iteration_count in range(1, 8):

        async def wait_for_exit():
            await asyncio.sleep(0)

        process = Mock(wait=AsyncMock(side_effect=wait_for_exit), returncode=0)
        trainer = Mock(_streams=None, _process=process, _is_training=False)
        task = asyncio.create_task(TrainerProcess.stop_runner(trainer, timeout_seconds=60))
        for _ in range(iteration_count):
            await asyncio.sleep(0)
        if task.cancel():
            tasks.append(task)
        await asyncio.wait([task])
    assert tasks and all(task.cancelled() for task in tasks)
