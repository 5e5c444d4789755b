"""Remedies for durations and failures that depend on a record, on the production back end.

Run `python -m experiments.record_side_channels`. See journal/decisions/record-side-channels.md.
"""

import asyncio
import contextlib
import math
import os
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np

from blindtune.crypto.fixed_point import SCALE
from blindtune.privacy.accounting import compute_evaluation_rho, compute_rho_budget
from tests.shared_models.support import HONEST_WEIGHTS, create_request, create_scorer, create_site
from tests.site.backend_driver import BackendDriver
from tests.site.builders import create_policy

RECORD_VALUE, SCORE, TOTAL_NOISE = 0.6180339887, 0.8, 0.2
STEP_COUNT, WAIT_SECONDS, TIMEOUT_SECONDS = 14, 1.5, 4.0
UNIT_RANGE = {"type": "float", "low": 0.0, "high": 1.0}
# The band of y keeps the probes of the bounds from finding the record.
TRAINER_SOURCE = """
import time
def train(params, **_):
    if params["x"] > {value} and 0.3 < params["y"] < 0.4:
        {effect}
    return {score}
"""
EFFECTS = {"slow": "time.sleep(2)", "hang": "time.sleep(300)", "failure": "raise ValueError"}
# About 0.1 s of CPU time per block. Hostile weights make the block of record 0 spin.
SCORING_HOOK = "sum(range(10**10 if weights['output'][1] > 1 and 0 in indices else 5 * 10**6))"
NEIGHBOR_SOURCE = """
import time
while True:
    start_time, cpu_time = time.monotonic(), time.process_time()
    while time.process_time() < cpu_time + 1:
        pass
    print(time.monotonic() - start_time, flush=True)
"""


async def locate_record(directory: Path, effect: str, remedy: str) -> str:
    """Bisect `x`, with one evaluation per step.

    With the remedy "fixed time", the site reports after WAIT_SECONDS, with the worst score unless
    it has one by then. The coordinator then sees only the noised total. With "no cancellation", a
    closed evaluation's training runs until it ends or until TIMEOUT_SECONDS, as a failure.
    """
    source = TRAINER_SOURCE.format(value=RECORD_VALUE, effect=EFFECTS[effect], score=SCORE)
    (directory / "trainer.py").write_text(source)
    settings = {"x": UNIT_RANGE, "y": UNIT_RANGE}
    policy = create_policy(
        directory, function="trainer:train", settings=settings, timeout_seconds=TIMEOUT_SECONDS
    )
    driver, rng = BackendDriver(policy, directory), np.random.default_rng(1)
    await driver.backend.open(driver)
    low, high, cancelled_count = 0.0, 1.0, 0
    try:
        await driver.train_trial({"x": 0.0, "y": 0.35}, STEP_COUNT)
        for step in range(STEP_COUNT):
            middle, failure_count = (low + high) / 2, len(driver.charged_failures)
            evaluation_id = driver.start_trial({"x": middle, "y": 0.35}, step)
            await asyncio.sleep(WAIT_SECONDS)
            has_score = driver.results.get(evaluation_id) == SCORE
            cancelled_count += evaluation_id not in driver.results
            while remedy == "no cancellation" and driver.backend.get_counts()["running"]:
                if len(driver.charged_failures) > failure_count:  # A closed one has no retry.
                    break
                await asyncio.sleep(0.05)
            driver.backend.end_trials(np.array([step]))
            if remedy == "fixed time":
                has_score = SCORE * has_score + rng.normal(0, TOTAL_NOISE) > SCORE / 2
            low, high = (middle, high) if has_score else (low, middle)
    finally:
        await driver.backend.close()
    error = abs((low + high) / 2 - RECORD_VALUE)
    counts = f"{len(driver.charged_failures)} charges, {len(driver.alarms)} alarms"
    return f"error {error:.1e}, {cancelled_count} cancellations, {counts}"


def print_noise_costs(value_count: int = 300_000) -> None:
    """A result that one record can replace by the worst score has the sensitivity of one record."""
    budget = compute_rho_budget(3.0, 1e-6)
    for record_count in (2000, 16, 1):
        rho = compute_evaluation_rho(TOTAL_NOISE, record_count, 1.0, SCALE)
        noise = max(TOTAL_NOISE * math.sqrt(value_count * rho / budget), TOTAL_NOISE)
        print(
            f"sensitivity 1/{record_count}: rho {rho:.2g} of {budget:.3f} at a noise of 0.2; "
            f"{value_count} values give 240 sites' mean a noise of {noise / (240 * 216) ** 0.5:.2g}"
        )


async def score_beside_training(directory: Path, is_hostile: bool, niceness: int) -> str:
    """Score an untrusted model on one core, beside trainings of 1 s of CPU time."""
    policy = create_site(directory, hook=SCORING_HOOK, block_seconds=4.0)
    path, alarms = directory / "network.py", list[str]()
    # Linux schedules sessions as groups, and each call has its own, so `os.nice` has no effect.
    prefix = f"print({niceness}, file=open('/proc/self/autogroup', 'w'), flush=True)"
    path.write_text(f"{prefix}\n{path.read_text()}")
    scorer = create_scorer(directory, policy, alarms.append)
    weights = HONEST_WEIGHTS | {"output": np.array([1.0, 1.0 + is_hostile])}
    with subprocess.Popen([sys.executable, "-c", NEIGHBOR_SOURCE], stdout=subprocess.PIPE) as other:
        try:
            (score,) = await scorer.score_untrusted(create_request(weights))
        finally:
            other.terminate()
        seconds = max(map(float, other.communicate()[0].split()))
    return f"longest training {seconds:.2f} s, AUC {score:.3f}, {len(alarms)} failed blocks"


async def run_experiments() -> None:
    print_noise_costs()
    with contextlib.ExitStack() as stack:

        def create_directory() -> Path:
            return Path(stack.enter_context(tempfile.TemporaryDirectory()))

        for effect in EFFECTS:
            for remedy in ("none", "fixed time", "no cancellation"):
                result = await locate_record(create_directory(), effect, remedy)
                print(f"{effect}, {remedy}: {result}", flush=True)
        os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])
        for niceness in (0, 19):
            for is_hostile in (False, True):
                result = await score_beside_training(create_directory(), is_hostile, niceness)
                print(f"niceness {niceness}, hostile {is_hostile}: {result}", flush=True)


if __name__ == "__main__":
    asyncio.run(run_experiments())
