"""Shows that each check of `check_run.py` can fail, by altering the evidence that it has parsed.

Usage: python experiments/promise_check/alter_evidence.py SCENARIO.toml OUTPUT_DIRECTORY
The run must pass the check, and have promotions, prunes, a split group and client records.
"""

import contextlib
import io
import multiprocessing
import sys
from pathlib import Path

SOURCE = Path(__file__).with_name("check_run.py").read_text()
PARSING, CHECKS = SOURCE.split("first_times, send_times = ")
CHECKS = f"first_times, send_times = {CHECKS}"
HELPERS = """
from msgspec.structs import replace
def alter_messages(kind, alter):
    load = TRACES.load_message
    TRACES.load_message = lambda key: (
        alter(load(key)) if type(load(key)).__name__ == kind else load(key)
    )
def drop_sent(*kinds):
    sent[:] = [[item for item in items if item[0] not in kinds] for items in sent]
sent, pruned = list(sent), np.flatnonzero(outcomes == Outcome.PRUNED)
outage = {"kind": "disconnect_sites", "at_seconds": opened[pruned[0]], "duration_seconds": 0.1}
"""
ALTERATIONS = {
    "a site raised an alarm": "alarms[0].append('alarm')",
    "P0: a group was split": "alter_messages('Commit', lambda commit: replace(commit, "
    "survivors=bytes([commit.survivors[0] & 254]) + commit.survivors[1:]))",
    "P0: an exposure budget": "SCENARIO['privacy'] = {'exposure_budget': 1e-9}",
    "P1: two different Plan": "alter_messages('Plan', lambda plan: replace(plan, round_id=1))",
    "P1: a survivor did not submit": "drop_sent('Submit')",
    "P1: shares revealed in two": "alter_messages('Plan', lambda plan: "
    "replace(plan, evaluation_ids=IDS[: len(plan.evaluation_ids)]))",
    "P1: fewer than K": "K = SITE_COUNT",
    "P1: an effective size": "alter_messages('Commit', lambda commit: "
    "replace(commit, survivors=b'\\1'.ljust(len(commit.survivors), b'\\0')))",
    "P1: a cohort differs": "cohorts[0, 0] ^= True",
    "P1: a release before K confirmations": "drop_sent('Reveal', 'SealedShares')",
    "P1: two releases": "ROWS[pruned[0]]['trial'] = ROWS[pruned[1]]['trial']",
    "P1: a mean is over": "means[0] += 12 * noise_sds[0]",
    "P1: a release that the client saw": "means[0] += 1e-9",
    "P2: a budget is overspent": "SCENARIO['privacy'] = {'epsilon': 0.01}",
    "P2: the noise is below": "noise_sds *= 2",
    "P3: two entries": "alter_messages('Update', lambda update: "
    "replace(update, position=replace(update.position, index=1)))",
    "P3: a decision changed": "outcomes[pruned[0]] = Outcome.PROMOTED",
    "P3: a decision that the client saw": "outcomes[pruned] = Outcome.PROMOTED; "
    "outcomes[0] = Outcome.COMPLETED",
    "P3: a rung without": "outcomes[outcomes == Outcome.PROMOTED] = Outcome.PRUNED",
    "P3: a site trained": "start_times[pruned[0], 0] = end_times[pruned[0], 0] + 0.01",
    "P3: a training started over": "start_times[pruned[0], 0] = end_times[pruned[0], 1] + 16",
    "P4: a site declined": "decline_times[0, 0] = opened[0]",
    "P4: a release after": "deadlines[0] = closed[0] - 0.001",
    "P4: a deadline started after": "deadlines[0] += 30",
    "P4: still open long after": "closed[0] = deadlines[0] + 11",
    "P4: an abandoned evaluation has a mean": "outcomes[pruned[0]] = Outcome.ABANDONED",
    "P4: an evaluation never closed": "alter_messages('Update', lambda update: "
    "replace(update, opened_ids=np.array([1])))",
    "P4: abandoned although K assigned": "ROWS[pruned[0]]['outcome'] = 'cancelled'",
    "P4: abandoned although K ready": "outcomes[pruned[0]] = Outcome.ABANDONED; "
    "SCENARIO['faults'] = [outage]",
}


def check_alteration(description, alteration):
    """Exit with 1 unless the check reports `description`. Runs in a forked process."""
    with contextlib.suppress(SystemExit), contextlib.redirect_stdout(io.StringIO()):
        exec(f"{alteration}\n{CHECKS}", globals())
    sys.exit(not any(text.startswith(description) for text in globals()["violations"]))


exec(PARSING + HELPERS, globals())
detections = {}
for item in [("", "pass"), *ALTERATIONS.items()]:
    process = multiprocessing.get_context("fork").Process(target=check_alteration, args=item)
    process.start()
    process.join()
    detections[item[0]] = process.exitcode == 0
if detections.pop(""):
    sys.exit("the unaltered run has a violation")
missed = [description for description, is_detected in detections.items() if not is_detected]
print(
    f"{len(detections) - len(missed)} of {len(detections)} alterations detected", *missed, sep="\n"
)
sys.exit(bool(missed))
