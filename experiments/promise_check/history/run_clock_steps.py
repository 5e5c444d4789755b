"""Steps the replicas' wall clocks around failovers, and compares the log's time with real time.

Usage: run_clock_steps.py DIRECTORY PORT SECONDS SEED
It prints each violation, and then exits with 1.
"""

import random
import signal
import sys
import threading
import time
from collections import Counter

import msgspec
from deployment import Deployment

from blindtune.protocol.records import decode_record

MAX_GAIN_SECONDS, MAX_LAG_SECONDS, WINDOW_SECONDS = 1.0, 0.5, 4
STEP_SECONDS = [-86400, -60, -5, -1.5, 1.5, 5, 60, 86400]
FAULTS = ["none", "kill", "pause", "isolate", "kill_two", "kill_all", "kill_leader_and_sites"]


def poll_log(deployment, observations, stop_event):
    """Append the real time at which each record is first served, and the record."""
    clients, replica = deployment.clients, 0
    while not stop_event.wait(0.05):
        path = f"/log?after_index={len(observations)}"
        status, body = clients.send_request(replica, "GET", path, timeout=0.5)
        if status == 200:
            entries = msgspec.msgpack.decode(body)["entries"]
            observations += [(time.time(), decode_record(payload)) for _, payload, _ in entries]
        else:
            replica = (replica + 1) % len(deployment.replicas)


def inject_fault(deployment, generator, offsets):
    leader, fault = deployment.get_leader(), generator.choice(FAULTS)
    others = [node for node in deployment.replicas if node != leader]
    stepped = generator.choice([[leader], others[:1], others, deployment.replicas])
    step, seconds = generator.choice(STEP_SECONDS), generator.uniform(1, 6)
    killed = {
        "kill": [leader],
        "kill_two": [leader, others[0]],
        "kill_all": deployment.replicas,
        "kill_leader_and_sites": [leader, *deployment.sites],
    }.get(fault)
    deployment.clients.record_event("clock_step", fault=fault, nodes=stepped, step=step)
    print(f"{time.time() % 1000:.1f}: {fault}, leader {leader}, {step} s at {stepped}", flush=True)
    if killed:
        deployment.stop_nodes(killed)
    elif fault == "pause":
        deployment.signal_node(leader, signal.SIGSTOP)
    elif fault == "isolate":
        deployment.set_links([leader], others, "drop")
    for node in stepped:
        offsets[node] += step
        deployment.set_clock_offset(node, offsets[node])
    time.sleep(seconds)
    if killed:
        deployment.start_nodes(killed)
    elif fault == "pause":
        deployment.signal_node(leader, signal.SIGCONT)
    elif fault == "isolate":
        deployment.set_links([leader], others, None)
    deployment.wait_until_ready()
    deployment.wait_until_connected(deployment.sites)
    time.sleep(generator.uniform(3, 8))


def check_times(observations, start_time):
    """Deadlines are durations, and a long one spans the run, so the gains count together.

    A record is served after its time, so a window's highest drift is closest to the truth.
    """
    drifts, is_confirmed, previous_time, highest_drift = {}, True, 0.0, 0.0
    for real_time, record in observations:
        is_confirmed = getattr(record.event, "is_confirmed", is_confirmed)
        if record.time < previous_time:
            yield "the log's time decreased", (real_time, record)
        previous_time, drift = record.time, record.time - real_time
        if drift > highest_drift + MAX_GAIN_SECONDS:
            yield "the log's time jumped", (round(real_time % 1000, 1), drift - highest_drift)
        highest_drift = max(highest_drift, drift)
        if is_confirmed and real_time > start_time:
            drifts.setdefault(real_time // WINDOW_SECONDS, []).append(drift - highest_drift)
    lags = {key: -max(values) for key, values in drifts.items() if len(values) > 5}
    print(f"total gain {highest_drift:.2f} s, highest lag {max(lags.values()):.2f} s")
    if highest_drift > MAX_GAIN_SECONDS:
        yield "the gains of the log's time add up", round(highest_drift, 2)
    for key, lag in lags.items():
        if lag > MAX_LAG_SECONDS:
            yield "the confirmed time lags", (key * WINDOW_SECONDS % 1000, round(lag, 2))


if __name__ == "__main__":
    directory, (port, seconds, seed) = sys.argv[1], map(int, sys.argv[2:5])
    observations, stop_event, generator = [], threading.Event(), random.Random(seed)
    with Deployment(directory, port, 8, 2, 0.2, has_clock_steps=True) as deployment:
        deployment.clients.create_study("load", 0.5, rung_epochs=[1, 3], concurrent_trials=3)
        arguments = deployment, observations, stop_event
        threading.Thread(target=poll_log, args=arguments, daemon=True).start()
        start_time, offsets = time.time() + 2, Counter()
        time.sleep(5)
        while time.time() < start_time + seconds:
            inject_fault(deployment, generator, offsets)
        stop_event.set()
        print(deployment.get_study("load")["rungs"])
    print(Counter(type(record.event).__name__ for _, record in observations))
    violations = list(check_times(observations, start_time))
    print(len(violations), "violations", *violations[:10], sep="\n")
    sys.exit(bool(violations))
