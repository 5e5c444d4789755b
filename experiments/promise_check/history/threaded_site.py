"""Runs `blindtune` with the logging trainer in threads, which needs a fraction of the CPU time.

The agent, its ledger and its checkpoints are unchanged.
"""

import asyncio
import collections
import functools
import os
import time
from concurrent.futures import ThreadPoolExecutor

import logging_trainer

from blindtune.cli.main import main
from blindtune.site.training import trainer_process

ARGUMENT_NAMES = "params epochs completed_epochs checkpoint_directory study_name trial_number seed"
POOL = ThreadPoolExecutor(64)


async def run_request(self, request, cancellation, may_start):
    def sleep(seconds):
        time.sleep(seconds)
        if cancellation.is_set():
            raise trainer_process.TrainingCancelledError

    os.environ.update(self._trainer.environment)
    request["output_file"].touch()
    sleep(0)
    if not may_start():
        raise trainer_process.TrainingDeferredError
    arguments = {name: request[name] for name in ARGUMENT_NAMES.split()}
    call = functools.partial(logging_trainer.train_model, **arguments, sleep=sleep)
    score = await asyncio.get_running_loop().run_in_executor(POOL, call)
    request["score_file"].write_text(repr(score))


trainer_process.TrainerProcess.run_request = run_request
logging_trainer.EARLIER_CALLS = collections.deque(maxlen=0)

if __name__ == "__main__":
    os.nice(10)  # The replicas' election has the shortest timeouts.
    main()
