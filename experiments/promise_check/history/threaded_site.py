"""Runs `blindtune` with the logging trainer in threads, which needs a fraction of the CPU time.

The agent, its ledger and its checkpoints are unchanged. With MAX_STALL_SECONDS, all sites' disks
stall after each plan with deadline ranks, so that evaluations expire before its commit.
"""

import asyncio
import collections
import functools
import json
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

import logging_trainer

from blindtune.cli.main import main
from blindtune.protocol.messages import Plan
from blindtune.site.runtime.agent import SiteAgent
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


def handle_message(agent, replica, message, original=SiteAgent._handle_message):
    original(agent, replica, message)
    max_seconds, ledger = float(os.environ.get("MAX_STALL_SECONDS", 0)), agent.ledger
    if not (max_seconds and isinstance(message, Plan) and len(message.deadline_ranks)):
        return
    duration = random.Random(message.round_id).uniform(0.7, 1) * max_seconds

    async def append_entries(*arguments):
        del ledger.append_entries
        event = {"kind": "stall", "time": time.time(), "site": agent.kit.name, "duration": duration}
        with open("history.jsonl", "a") as file:  # noqa: PTH123
            file.write(json.dumps(event) + "\n")
        await asyncio.sleep(duration)
        await ledger.append_entries(*arguments)

    ledger.append_entries = append_entries


SiteAgent._handle_message = handle_message
trainer_process.TrainerProcess.run_request = run_request
logging_trainer.EARLIER_CALLS = collections.deque(maxlen=0)

if __name__ == "__main__":
    os.nice(10)  # The replicas' election has the shortest timeouts.
    main()
