"""P3 across failovers: a site that is cut off gets a free slot as soon as a prune is logged.

Usage: run_lease_cuts.py DIRECTORY PORT
The site has a queued training of the pruned trial. It exits with 1 if that training starts.
"""

import signal
import sys
import threading
import time

from deployment import Deployment, wait_until

SITE, SLOWDOWN = "s01", 400
# Each has the leader's faults, and the step of all replicas' wall clocks during the first.
CASES = [
    (["kill"], 0),
    (["pause", "kill"], 0),
    (["kill"], 60),
    (["pause"], 8),
    (["kill_all"], 60),
    ([], 60),
]


def inject_faults(deployment, faults, clock_offset):
    for fault in faults or ["none"]:
        leader = deployment.get_leader()
        killed = {"kill": [leader], "kill_all": deployment.replicas}.get(fault)
        if killed:
            deployment.stop_nodes(killed)
        elif fault == "pause":
            deployment.signal_node(leader, signal.SIGSTOP)
        for replica in deployment.replicas:
            deployment.set_clock_offset(replica, clock_offset)
        if fault == "pause":
            time.sleep(3)
            deployment.signal_node(leader, signal.SIGCONT)
        deployment.start_nodes(killed or [])
        deployment.wait_until_ready()


def list_starts(deployment, name):
    events = deployment.read_trainings(SITE)
    return [event for event in events if event["kind"] == "start" and event["study"] == name]


def list_trials(deployment, name, outcome):
    return {row["trial"] for row in deployment.list_evaluations(name) if row["outcome"] == outcome}


def run_case(deployment, name, faults, clock_offset):
    """Return the seconds from the cut to the prune, and the pruned trials that started after it."""
    deployment.set_slowdown(SITE, SLOWDOWN)
    deployment.clients.create_study(name, 1.5, trial_count=100, rung_epochs=[1, 2])
    if not wait_until(lambda: list_starts(deployment, name), 60, 0.05):
        raise TimeoutError(f"{SITE} started no training of study {name!r} within 60 s")
    deployment.set_links([SITE], deployment.replicas, "drop")
    cut_time = time.time()
    wait_until(lambda: len(list_trials(deployment, name, "waiting")) >= 3, 25, 0.1)
    deployment.clients.retry_write("cancel", name)  # It prunes the waiting trials.
    thread = threading.Thread(target=inject_faults, args=(deployment, faults, clock_offset))
    thread.start()
    pruned = wait_until(lambda: list_trials(deployment, name, "pruned"), 90, 0.05)
    prune_time = time.time()
    deployment.set_slowdown(SITE, 1)
    thread.join()
    time.sleep(3)
    starts = [item for item in list_starts(deployment, name) if item["time"] > prune_time]
    deployment.set_links([SITE], deployment.replicas, None)
    deployment.wait_until_connected(deployment.sites)
    time.sleep(3)
    return prune_time - cut_time, [item["trial"] for item in starts if item["trial"] in pruned]


if __name__ == "__main__":
    has_violation, clock_offset = False, 0
    with Deployment(sys.argv[1], int(sys.argv[2]), has_clock_steps=True) as deployment:
        for index, (faults, step_seconds) in enumerate(CASES):
            # A site's measured speed would otherwise keep it out of the next study.
            deployment.restart_nodes(deployment.replicas * bool(index))
            deployment.wait_until_connected(deployment.sites)
            clock_offset += step_seconds
            seconds, trials = run_case(deployment, f"study{index}", faults, clock_offset)
            print(f"{faults}, step {step_seconds} s: pruned {seconds:.1f} s after the cut", trials)
            has_violation |= bool(trials)
    sys.exit(has_violation)
