"""Overlapping random faults under load. Usage: run_chaos.py DIRECTORY PORT PROFILE SECONDS SEED"""

import contextlib
import os
import random
import signal
import sys
import threading
import time

import psutil
from clients import TERMINAL_STATES, UNIT_RANGE, build_spec
from command_fuzzer import check_expectations, run_command_sequences
from deployment import EXTRA_SETTINGS, Deployment, wait_until
from feature_workloads import WORKLOADS
from joint_workloads import JOINT_WORKLOADS, download_results
from read_workloads import run_commands_and_reads

ALL_REPLICA_FAULTS = [
    "kill",
    "terminate",
    "pause",
    "pause_follower",
    "old_disk",
    "empty_disk",
    "majority",
    "all",
    "isolate",
    "isolate_from_sites",
    "cut_some_sites",
    "burst",
    "rebooted_disk",
]
ALL_SITE_FAULTS = [
    "same_disk",
    "copy_disk",
    "old_disk",
    "old_disk",
    "empty_disk",
    "pause",
    "drop",
    "reset",
    "slowdown",
    "trainer_crash",
    "terminate",
]
# `studies` has (seconds_per_epoch, actual epoch seconds, rung_epochs). A low `noise` makes a wrong
# total detectable.
DEFAULTS = {
    "site_count": 12,
    "slot_count": 3,
    "round_trip": 0.06,
    "noise": 0.005,
    "studies": [(0.5, 0.5, [1, 3, 9])] * 2,
    "replica_faults": ALL_REPLICA_FAULTS,
    "site_faults": ALL_SITE_FAULTS,
    "site_fault_size": 2,
    "site_fault_seconds": [0.3, 1, 3, 8, 20],
    "absent_sites": [],
    "roster_interval": 0,
    "outage_interval": 0,
    "study_keys": {},
    "link_modes": ["drop", "reset"],
    "cut_seconds": 4,
    "is_planned": False,
    "has_snapshots": False,
    "has_short_studies": True,
    "fault_gap": 3,
    "has_features": False,
    "has_reads": False,
    "has_shared_models": False,
    "roster_lag": 0,
    "roster_changes": ["reissue", "cohort_size", "key"],
    "max_stall_seconds": 0,
    "deadline_bases": [15, 15],
}
# From 64 sites on, shares are packed and a plan ranks its deadlines.
LARGE = {
    "site_count": 68,
    "slot_count": 4,
    "round_trip": 0.3,
    "studies": [(2, 2, [1, 3])] * 2,
    "study_keys": {"concurrent_trials": 3},
    "has_short_studies": False,
    "site_fault_size": 3,
    "site_faults": [fault for fault in ALL_SITE_FAULTS if fault != "trainer_crash"],
}
PROFILES = {
    "fast": {},
    "large": LARGE,
    "large_roster": LARGE  # Each change moves between 64 and 60 active sites.
    | {
        "site_count": 64,
        "roster_interval": 40,
        "roster_changes": ["membership"],
        "replica_faults": ["kill", "pause"],
        "site_fault_size": 1,
    },
    "large_near_k": LARGE  # 48 to 52 sites respond: K is 46, and a packed key needs 53.
    | {"absent_sites": [f"s{index}" for index in range(52, 68)], "site_fault_size": 1},
    "large_ranks": LARGE
    | {
        "studies": [(1, 1, [1])] * 3,
        "round_trip": 0.6,
        "study_keys": {"concurrent_trials": 2, "deadline_cost_factor": 1},
        "deadline_bases": [11, 13, 60],
        "max_stall_seconds": 14,
        "fault_gap": 60,
        "site_faults": [],
        "replica_faults": ["kill", "pause"],
    },
    "joint": {
        "has_shared_models": True,
        "site_count": 8,
        "site_fault_size": 1,
        "studies": [],
        "has_short_studies": False,
        "noise": 0.02,
        "replica_faults": [*ALL_REPLICA_FAULTS, "rolling_empty", "rolling_empty"],
    },
    "features": {
        "has_features": True,
        "site_count": 8,
        "site_fault_size": 1,
        "slot_count": 4,
        "studies": [],
        "has_short_studies": False,
        "round_trip": 0.2,
        "noise": 0.02,
    },
    "features_roster": {
        "has_features": True,
        "site_count": 8,
        "site_fault_size": 1,
        "slot_count": 4,
        "studies": [],
        "has_short_studies": False,
        "round_trip": 0.2,
        "noise": 0.02,
        "roster_interval": 35,
        "replica_faults": ["kill", "pause"],
    },
    "resumed_rounds": {
        "has_features": True,
        "site_count": 12,
        "slot_count": 2,
        "studies": [],
        "has_short_studies": False,
        "round_trip": 0.6,
        "fault_gap": 1,
        "replica_faults": ["kill", "pause", "terminate"],
        "site_faults": ["same_disk", "same_disk", "old_disk", "reset"],
    },
    "small_budget": {
        "site_count": 8,
        "site_fault_size": 1,
        "noise": 0.2,
        "epsilon": 0.06,
        "has_short_studies": False,
        "replica_faults": ["kill", "old_disk", "empty_disk"],
        "site_faults": ["old_disk", "empty_disk"],
    },
    "commands": {
        "site_count": 8,
        "site_fault_size": 1,
        "slot_count": 4,
        "noise": 0.2,
        "studies": [],
        "has_short_studies": False,
        "fuzzer_count": 8,
        "fault_gap": 5,
        "site_faults": ["same_disk", "drop", "old_disk", "empty_disk", "pause"],
        "replica_faults": [
            "kill",
            "pause",
            "pause",
            "isolate",
            "terminate",
            "all",
            "old_disk",
            "empty_disk",
            "rolling",
        ],
    },
    "reads": {
        "has_reads": True,
        "site_count": 8,
        "site_faults": [],
        "studies": [],
        "has_short_studies": False,
        "fault_gap": 2,
        "replica_faults": ["pause", "pause_follower", "isolate", "kill", "old_disk", "empty_disk"],
    },
    "leases": {  # Sites with queued trainings are cut off, while leaders change within a lease.
        "slot_count": 1,
        "studies": [(1, 1, [1, 3])] * 2,
        "study_keys": {"concurrent_trials": 12},
        "has_short_studies": False,
        "fault_gap": 4,
        "replica_faults": ["kill", "pause", "pause", "isolate", "terminate"],
        "site_faults": ["drop", "drop", "reset", "pause"],
        "site_fault_size": 1,
        "site_fault_seconds": [8, 20, 25],
    },
    "five": {  # It needs REPLICA_COUNT=5.
        "site_count": 8,
        "site_fault_size": 1,
        "slot_count": 2,
        "noise": 0.2,
        "fault_gap": 1,
        "replica_faults": [
            "rolling",
            "pair",
            "pair",
            "pair",
            "split",
            "majority",
            "all",
            "kill",
            "pause",
            "old_disk",
            "rolling_empty",
        ],
    },
    "three": {
        "fault_gap": 1,
        "slot_count": 2,
        "replica_faults": [
            *ALL_REPLICA_FAULTS,
            "rolling",
            "rolling",
            "rolling_empty",
            "rolling_empty",
        ],
    },
    "roster": {"roster_interval": 25},
    "budget": {"noise": 0.2, "epsilon": 0.13, "exposure_budget": 0.3},
    "near_k": {
        "absent_sites": ["s03", "s07"],
        "site_fault_size": 1,
        "round_trip": 0.6,
        "slot_count": 2,
        "noise": 0.2,
        "replica_faults": ["kill", "pause", "cut_some_sites"],
        "site_faults": ["same_disk", "terminate", "pause", "drop", "reset"],
    },
    "outages": {
        "outage_interval": 20,
        "round_trip": 0.6,
        "slot_count": 2,
        "noise": 0.2,
        "site_faults": [],
        "replica_faults": [],
    },
    "processes": {
        "replica_faults": [
            "pause:main",
            "pause:etcd",
            "pause:workers",
            "kill:etcd",
            "kill:workers",
        ],
        "site_faults": [],
        "round_trip": 0.6,
        "slot_count": 2,
    },
    "long_cuts": {
        "replica_faults": ["isolate_from_sites", "cut_some_sites", "cut_some_sites"],
        "link_modes": ["drop", "drop_up", "drop_down"],
        "cut_seconds": 18,
        "site_faults": [],
        "round_trip": 0.6,
        "slot_count": 2,
    },
    "planned": {
        "is_planned": True,
        "noise": 0.2,
        "outage_interval": 25,
        "roster_interval": 50,
        "round_trip": 0.6,
        "slot_count": 2,
        "site_faults": ["same_disk", "drop", "trainer_crash"],
    },
    "roster_lag": {
        "roster_interval": 15,
        "roster_lag": 80,
        "roster_changes": ["reissue"],
        "round_trip": 0.6,
        "slot_count": 2,
        "site_faults": [],
        "replica_faults": [],
    },
    "snapshots": {
        "has_snapshots": True,
        "roster_interval": 70,
        "noise": 0.2,
        "epsilon": 0.25,
        "site_faults": ["empty_disk", "old_disk", "same_disk", "drop"],
        "replica_faults": ["kill", "pause", "all", "empty_disk"],
    },
    "membership": {
        "site_count": 16,
        "slot_count": 2,
        "roster_interval": 30,
        "roster_changes": ["membership"],
        "replica_faults": ["kill", "pause"],
        "site_faults": ["same_disk", "empty_disk", "drop"],
    },
    "single_slot": {
        "slot_count": 1,
        "round_trip": 0.6,
        "studies": [(3, 3, [1, 3, 9]), (0.5, 0.5, [1, 3, 9])],
    },
    "datasets": {
        "site_count": 24,
        "slot_count": 2,
        "round_trip": 0.6,
        "datasets": {"ct": 24, "mri": 20},
        "site_fault_size": 4,
        "studies": [(1, 1, [1, 3, 9])] * 2,
    },
}
directory, port, profile, seconds, seed = (
    sys.argv[1],
    int(sys.argv[2]),
    DEFAULTS | PROFILES[sys.argv[3]],
    int(sys.argv[4]),
    int(sys.argv[5]),
)
site_count, noise, dataset_names = (
    profile["site_count"],
    profile["noise"],
    list(profile.get("datasets", ["default"])),
)
noise_keys = (
    {"total_noise": None, "budget_fraction": 0.02, "allow_high_noise": True}
    if profile["is_planned"]
    else {"total_noise": noise}
)
replica_lock, site_locks = threading.Lock(), [threading.Lock(), threading.Lock()]


def inject_replica_fault(deployment, generator, fault, duration):
    trigger = generator.choice(
        [
            "RoundCommitted",
            "RoundCommitted",
            "RoundPlanned",
            "RoundReleased",
            "TrialsDecided",
            "StudyExtended",
        ]
    )
    leader = deployment.clients.wait_for_log_event(trigger, 3)
    deployment.clients.record_event(
        "replica_fault", fault=fault, trigger=trigger if leader is not None else None
    )
    first = deployment.replicas[
        (deployment.clients.find_leader() or 0) if leader is None else leader
    ]
    others = [node for node in deployment.replicas if node != first]
    nodes = [
        first,
        *generator.sample(
            others,
            {"majority": len(others) // 2, "all": len(others), "pair": 1, "split": 1}.get(fault, 0),
        ),
    ]
    if fault.startswith("rolling"):
        for node in [first, *others]:
            deployment.stop_node(node, signal.SIGTERM)
            deployment.change_disk(node, "empty_disk" if fault == "rolling_empty" else "copy_disk")
            deployment.start_node(node)
            deployment.wait_until_ready()
    elif fault == "pair":
        deployment.stop_nodes(nodes)
        time.sleep(duration / 2)
        for node in nodes:
            deployment.change_disk(node, generator.choice(["old_disk", "empty_disk"]))
        deployment.start_nodes(nodes)
    elif fault == "split":
        remaining = [node for node in others if node not in nodes]
        deployment.set_links(nodes, remaining, generator.choice(profile["link_modes"]))
        time.sleep(duration + 3)
        deployment.set_links(nodes, remaining, None)
    elif fault in ("isolate", "isolate_from_sites", "cut_some_sites"):
        sources = {"isolate": others, "isolate_from_sites": deployment.sites}.get(
            fault
        ) or generator.sample(deployment.sites, generator.randint(1, site_count // 2))
        deployment.set_links([first], sources, generator.choice(profile["link_modes"]))
        time.sleep(duration + profile["cut_seconds"])
        deployment.set_links([first], sources, None)
    elif ":" in fault:
        action, part = fault.split(":")
        node = generator.choice([first, first, *others])
        processes = deployment.find_processes(node, part)
        for signal_number, delay in (
            [(signal.SIGKILL, 3)]
            if action == "kill"
            else [(signal.SIGSTOP, 3 * duration), (signal.SIGCONT, 0)]
        ):
            deployment.clients.record_event(
                "fault", node=node, action=f"{signal_number.name} {part}"
            )
            for process in processes:
                with contextlib.suppress(psutil.NoSuchProcess):
                    process.send_signal(signal_number)
            time.sleep(delay)
    elif fault.startswith("pause"):
        node = first if fault == "pause" else generator.choice(others)
        deployment.signal_node(node, signal.SIGSTOP)
        time.sleep(duration if fault == "pause" else duration + 6)
        deployment.signal_node(node, signal.SIGCONT)
    else:
        deployment.stop_nodes(nodes, signal.SIGTERM if fault == "terminate" else signal.SIGKILL)
        time.sleep(duration)
        for node in nodes:
            deployment.change_disk(
                node,
                fault
                if fault.endswith("disk")
                else "copy_disk"
                if fault in ("all", "kill")
                else "same_disk",
            )
        deployment.start_nodes(nodes)


def inject_replica_faults(deployment, generator, end_time):
    while time.time() < end_time and profile["replica_faults"]:
        time.sleep(
            profile["fault_gap"] + generator.uniform(0, 7 if profile["has_short_studies"] else 2)
        )
        with replica_lock:
            if (fault := generator.choice(profile["replica_faults"])) == "burst":
                for _ in range(generator.randint(3, 6)):
                    inject_replica_fault(deployment, generator, "pause", generator.uniform(1.5, 3))
            else:
                inject_replica_fault(
                    deployment,
                    generator,
                    fault,
                    generator.choice([2, 5, 22])
                    if fault == "majority"
                    else generator.uniform(0.5, 8),
                )
            deployment.wait_until_ready()


def inject_site_fault(deployment, fault, nodes, duration):
    if fault in ("drop", "reset", "delay"):
        deployment.set_links(nodes, deployment.replicas, fault)
        time.sleep(duration + 15 * (fault == "delay"))
        deployment.set_links(nodes, deployment.replicas, None)
    elif fault in ("pause", "slowdown"):
        apply_fault, values = (
            (deployment.signal_node, (signal.SIGSTOP, signal.SIGCONT))
            if fault == "pause"
            else (deployment.set_slowdown, (10, 1))
        )
        for value, delay in zip(values, (duration, 0), strict=False):
            for node in nodes:
                apply_fault(node, value)
            time.sleep(delay)
    elif fault == "trainer_crash":
        deployment.fail_next_step(nodes[0])
    else:
        deployment.stop_nodes(nodes, signal.SIGTERM if fault == "terminate" else signal.SIGKILL)
        time.sleep(duration)
        for node in nodes:
            deployment.change_disk(node, "same_disk" if fault == "terminate" else fault)
        deployment.start_nodes(nodes)


def inject_site_faults(deployment, generator, end_time, half):
    while time.time() < end_time and profile["site_faults"]:
        time.sleep(generator.uniform(2, 10))
        deployment.clients.wait_for_log_event(
            generator.choice(["RoundCommitted", "RoundPlanned", "RoundOpened"]), 2
        )
        with site_locks[half]:
            sites = [
                site for site in deployment.sites[half::2] if site not in profile["absent_sites"]
            ]
            nodes = generator.sample(sites, generator.randint(1, profile["site_fault_size"]))
            inject_site_fault(
                deployment,
                generator.choice(profile["site_faults"]),
                nodes,
                generator.choice(profile["site_fault_seconds"]),
            )


def inject_outages(deployment, generator, end_time):
    while profile["outage_interval"] and time.time() + profile["outage_interval"] < end_time:
        time.sleep(profile["outage_interval"] * generator.uniform(0.3, 1.3))
        with site_locks[0], site_locks[1]:
            nodes = generator.sample(
                deployment.sites, generator.randint(site_count // 3 + 1, site_count)
            )
            inject_site_fault(
                deployment,
                generator.choice(["drop", "drop", "reset", "pause", "same_disk"]),
                nodes,
                generator.choice([3, 8, 14, 25, 40]),
            )


def change_rosters(deployment, generator, end_time):
    """Follow the documented procedure: restart the replicas together, and then the sites."""
    while profile["roster_interval"] and time.time() + profile["roster_interval"] < end_time:
        time.sleep(profile["roster_interval"] * generator.uniform(0.5, 1))
        with replica_lock, site_locks[0], site_locks[1]:
            if (change := generator.choice(profile["roster_changes"])) == "key":
                deployment.replace_site_key(generator.choice(deployment.sites))
            elif change == "membership" and profile["absent_sites"]:
                deployment.add_site_again(deployment.sites[-1])
            elif change == "membership":
                deployment.kits[deployment.sites[-1]] = "revoked"
                deployment.sign_roster("revoke-site", "consortium", deployment.sites[-1])
            else:
                size = -(-2 * site_count // 3) + generator.randint(0, 1)
                deployment.sign_roster(
                    "reissue-roster",
                    "consortium",
                    *["--minimum-cohort-size", size] * (change == "cohort_size"),
                )
            deployment.clients.wait_for_log_event(
                generator.choice(["RoundCommitted", "RoundPlanned"]), 3
            )
            deployment.restart_nodes(deployment.replicas)
            time.sleep(generator.choice([0, 3, 6]))
            if (
                change == "membership"
            ):  # The revoked site's group is on standby until that site returns.
                profile["absent_sites"] = [] if profile["absent_sites"] else deployment.sites[-4:]
                (deployment.stop_nodes if profile["absent_sites"] else deployment.start_nodes)(
                    deployment.sites[-4:]
                )
            if profile["roster_lag"]:  # The last group keeps its old agents for this many seconds.
                deployment.restart_nodes(deployment.sites[:-4])
                time.sleep(profile["roster_lag"])
                deployment.restart_nodes(deployment.sites[-4:])
                continue
            sites = generator.sample(deployment.sites, site_count)
            for index in range(0, site_count, 4):
                deployment.restart_nodes(sites[index : index + 4])
                time.sleep(generator.choice([0, 0, 3]))
            deployment.wait_until_ready()


def force_snapshots(deployment, generator, end_time):
    """Grow the log by 8 MiB about every 25 s, so that the replicas archive ended studies. Then
    extend one of those.
    """
    clients, study_count = deployment.clients, 0
    while profile["has_snapshots"] and time.time() < end_time:
        name, study_count = f"padding{study_count}", study_count + 1
        spec = build_spec(
            name, 0.3, trial_count=100_000, concurrent_trials=1, rung_epochs=[1, 3], **noise_keys
        )
        spec["search_space"] |= dict.fromkeys(EXTRA_SETTINGS, UNIT_RANGE)
        clients.retry_write("create", name, spec)
        clients.retry_write("pause", name)
        for _ in range(30):
            clients.send_request(
                generator.randrange(3),
                "POST",
                f"/studies/{name}/queue",
                {"params": [{"x": generator.random()} for _ in range(1000)]},
                1,
            )
            time.sleep(0.1)
        clients.retry_write("cancel", name)
        ended = [
            study
            for study in clients.get_json("/studies")
            if study["state"] == "completed" and study["ended_time"] < time.time() - 30
        ]
        for study in ended[: time.time() < end_time - 20]:
            clients.retry_write(
                "extend", study["name"], {"trial_count": study["spec"]["trial_count"] + 2}
            )


def run_short_studies(deployment, generator, end_time, prefix, is_cancelled):
    """Create, pause and resume studies. Then cancel them, or enqueue into them, extend them around
    their confirmation, and confirm them.
    """
    clients, study_count = deployment.clients, 0

    def has_confirmation():
        rows = deployment.list_evaluations(name)
        return (
            time.time() > end_time
            or (rows and rows[-1]["is_confirmation"])
            or deployment.get_study(name)["state"] in TERMINAL_STATES
        )

    while profile["has_short_studies"] and time.time() < end_time:
        name, study_count = f"{prefix}{study_count}", study_count + 1
        spec = build_spec(
            name,
            0.3,
            rung_epochs=[1, 3],
            concurrent_trials=4,
            trial_count=6,
            **noise_keys,
            dataset=generator.choice(dataset_names),
            priority=1 if is_cancelled else 10,
            sampler=generator.choice(["random", "gaussian_process"]),
        )
        if clients.retry_write("create", name, spec) not in (200, 201):
            time.sleep(2)
            continue
        for index, action in enumerate(
            ["pause", "resume"] * (4 if is_cancelled else 1) + ["cancel"] * is_cancelled
        ):
            time.sleep(generator.uniform(0.2, 3 if is_cancelled else 0.5))
            clients.retry_write(action, name)
            if is_cancelled and action != "cancel" and generator.random() < 0.5:
                clients.retry_write("extend", name, {"trial_count": 20 + index})
        if not is_cancelled:
            wait_until(has_confirmation, 300, 0.5)
            time.sleep(generator.choice([0, 2, 6]))
            clients.retry_write("extend", name, {"trial_count": 10})
            clients.retry_write(
                "queue",
                name,
                {"params": [{"x": generator.random(), "y": 0.5, "epoch_seconds": 0.25}]},
            )
            deployment.wait_until_ended(name, end_time + 60 - time.time())
            if generator.random() < 0.5 and time.time() < end_time:
                clients.retry_write("confirm", name, {"repeats": 2})


os.environ["MAX_STALL_SECONDS"] = str(profile["max_stall_seconds"])
scale = 0.2 / noise
factors = [random.Random(seed + index).uniform(0.7, 1.3) for index in range(site_count)]
with Deployment(
    directory,
    port,
    site_count,
    profile["slot_count"],
    profile["round_trip"],
    [round(profile.get("epsilon", 8) * each, 4) for each in factors],
    [profile.get("exposure_budget", 50) * scale**2 * each for each in factors[::-1]],
    round(2500 * scale),
    profile.get("datasets"),
    has_replica_relay=True,
    poll_interval=1.5,
    minimum_total_noise=noise,
    has_features=profile["has_features"],
    has_shared_models=profile["has_shared_models"],
) as deployment:
    for site in profile["absent_sites"]:
        deployment.stop_node(site)
    for index, (estimate, epoch_seconds, rung_epochs) in enumerate(profile["studies"]):
        deployment.clients.create_study(
            f"load{index}",
            epoch_seconds,
            seconds_per_epoch=estimate,
            rung_epochs=rung_epochs,
            **noise_keys,
            dataset=dataset_names[index % len(dataset_names)],
            **profile["study_keys"],
            deadline_base_seconds=profile["deadline_bases"][index],
        )
    end_time = time.time() + seconds
    tasks = [
        (inject_replica_faults,),
        (inject_site_faults, 0),
        (inject_site_faults, 1),
        (inject_outages,),
        (change_rosters,),
        (force_snapshots,),
        (run_short_studies, "cancelled", True),
        (run_short_studies, "extended", False),
    ]
    tasks[:0] = [
        (run_command_sequences, f"fuzz{index}-") for index in range(profile.get("fuzzer_count", 0))
    ]
    tasks[:0] = [(workload, noise_keys) for workload in WORKLOADS * profile["has_features"]]
    tasks[:0] = [
        (workload, noise_keys) for workload in JOINT_WORKLOADS * profile["has_shared_models"]
    ]
    tasks[:0] = [(run_commands_and_reads, noise_keys)] * profile["has_reads"]
    threads = [
        threading.Thread(
            target=target,
            args=(deployment, random.Random(10 * seed + index), end_time, *arguments),
            daemon=True,
        )
        for index, (target, *arguments) in enumerate(tasks)
    ]
    for thread in threads:
        thread.start()
    for thread in threads[:-1]:
        thread.join()
    deployment.mark_phase("drain")
    deployment.wait_until_connected(set(deployment.sites) - set(profile["absent_sites"]))
    for index in range(len(profile["studies"])):
        deployment.clients.retry_write("pause", f"load{index}")
    threads[-1].join()
    check_expectations(deployment)
    wait_until(
        lambda: all(
            study["state"] != "running" for study in deployment.clients.get_json("/studies")
        ),
        90,
        1,
    )
    wait_until(lambda: not deployment.clients.get_json("/status")["open_evaluation_count"], 60)
    time.sleep(12)
    if profile["has_shared_models"]:
        download_results(deployment)
