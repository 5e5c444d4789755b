"""Times the functions that each fix added, in every process of a run.

    FIX_COSTS_DIRECTORY=DIRECTORY PYTHONPATH=experiments/fix_costs blindtune simulate ...
    python experiments/fix_costs/sitecustomize.py DIRECTORY

See journal/decisions/cost-of-fixes.md. A coroutine's CPU time is not measured.
"""

import functools
import inspect
import json
import operator
import os
import re
import sys
import threading
import time
from collections import defaultdict
from importlib.machinery import SourceFileLoader
from pathlib import Path
from types import SimpleNamespace

PROBES = {
    "old disks": {
        "store.restart_marker": "RestartMarker.record_index RestartMarker.record_generation",
        "store.etcd.verification": "DiskVerification.may_be_rolled_back",
        "coordinator.leader.rollback": "RollbackDetector.detect_rollback",
    },
    "checked totals": {
        "crypto.checksums": "np.einsum VectorChecksum.__init__ VectorChecksum.append_checksum",
        "protocol.mask_syndromes": "MaskSyndromes.__init__ MaskSyndromes.add_submission",
        "protocol.total_checks": "is_in_range extract_totals",
        "coordinator.rounds.fault_tracker": "FaultTracker.separate_disputants",
    },
    "trainer digests": {
        "protocol.trainer_versions": "find_entry choose_version",
        "site.training.trainer_code": (
            "scan_code TrainerCode.require_version TrainerCode.require_unchanged"
        ),
    },
    "stored models": {
        "site.training.model_keeper": "ModelKeeper._store_model ModelKeeper._reconcile_study",
    },
    "log time": {
        "coordinator.leader.clock": (
            "LogClock.record_state LogClock.record_commit LogClock.start_term "
            "LogClock.record_message LogClock.adjust_time"
        ),
        "protocol.log_time": "LogTimeBound.record_time LogTimeBound.get_time",
    },
}
SAVE_INTERVAL_SECONDS = 1.0
# Per probe: the calls, their CPU seconds and their wall seconds.
totals = defaultdict(lambda: [0, 0.0, 0.0])
thread_state = threading.local()


def record_call(label, cpu_seconds, wall_seconds):
    totals[label] = list(map(operator.add, totals[label], (1, cpu_seconds, wall_seconds)))
    if not cpu_seconds or time.time() > getattr(thread_state, "save_time", 0):
        thread_state.save_time = time.time() + SAVE_INTERVAL_SECONDS
        role = re.sub(r"-\d+", "", Path("/proc/self/fd/1").readlink().stem)
        path = Path(os.environ["FIX_COSTS_DIRECTORY"], f"{os.uname().nodename}-{os.getpid()}")
        pending_path = path.with_suffix(f".{threading.get_ident()}")
        pending_path.write_text(json.dumps([role, time.process_time(), dict(totals)]))
        pending_path.replace(path.with_suffix(".json"))


def create_probe(label, function):
    async def time_coroutine(*arguments, **options):
        start_time = time.perf_counter()
        try:
            return await function(*arguments, **options)
        finally:
            record_call(label, 0.0, time.perf_counter() - start_time)

    def time_function(*arguments, **options):
        if getattr(thread_state, "is_timing", False):
            return function(*arguments, **options)
        thread_state.is_timing = True
        start_time, start_cpu_seconds = time.perf_counter(), time.thread_time()
        try:
            return function(*arguments, **options)
        finally:
            thread_state.is_timing = False
            cpu_seconds = time.thread_time() - start_cpu_seconds
            record_call(label, cpu_seconds, time.perf_counter() - start_time)

    is_coroutine = inspect.iscoroutinefunction(function)
    return functools.wraps(function)(time_coroutine if is_coroutine else time_function)


def execute_module(loader, module, execute=SourceFileLoader.exec_module):
    execute(loader, module)
    for fix, modules in PROBES.items():
        for name in modules.get(module.__name__.removeprefix("blindtune."), "").split():
            owner_name, _, attribute = name.rpartition(".")
            if owner_name == "np":  # Only this module's calls count.
                module.np = SimpleNamespace(**vars(module.np))
            owner = getattr(module, owner_name) if owner_name else module
            setattr(owner, attribute, create_probe(f"{fix}: {name}", getattr(owner, attribute)))


def print_totals(directory):
    sums, role_seconds = defaultdict(lambda: [0, 0.0, 0.0]), defaultdict(float)
    for path in directory.rglob("*.json"):
        role, cpu_seconds, probes = json.loads(path.read_text())
        role_seconds[role] += cpu_seconds
        for label, values in probes.items():
            sums[role, label] = list(map(operator.add, sums[role, label], values))
    for (role, label), (count, cpu_seconds, wall_seconds) in sorted(sums.items()):
        print(
            f"{role} | {label} | {count} calls | {cpu_seconds:.3f} of {role_seconds[role]:.0f} "
            f"CPU seconds | {1e3 * cpu_seconds / count:.3f} ms each, "
            f"{1e3 * wall_seconds / count:.3f} ms of wall time"
        )


if __name__ == "__main__":
    print_totals(Path(sys.argv[1]))
elif "FIX_COSTS_DIRECTORY" in os.environ:
    SourceFileLoader.exec_module = execute_module
