"""Reads each study's cached views from every replica, directly after each command."""

import itertools
import json
import time

from clients import TERMINAL_STATES, build_spec


def summarize_view(study):
    """Return the fields of a study's view that only a log entry changes."""
    result = study["recommendation"] or {}
    return {
        "revision": study["revision"],
        "state": study["state"],
        "trial_count": study["spec"]["trial_count"],
        "closed_count": sum(
            count
            for rung in study["rungs"]
            for name, count in rung.items()
            if name.endswith("_count") and name != "open_count"
        ),
        "is_accepted": bool(result.get("acceptance")),
        "says_accepted": "has accepted it" in study["result_summary"],
        "status": result.get("status"),
        "says_confirmed": study["result_summary"].startswith("Confirmed"),
    }


def read_views(deployment, name):
    clients = deployment.clients
    for replica, route in itertools.product(range(len(clients.addresses)), ["", "/analysis", None]):
        start, path = time.time(), "/studies" if route is None else f"/studies/{name}{route}"
        status, body = clients.send_request(replica, "GET", path, timeout=1.5)
        if status == 404:
            clients.record_event("view", start=start, replica=replica, study=name, view=None)
        if status != 200:
            continue
        reply = json.loads(body)
        if route is None:
            reply = next((study for study in reply if study["name"] == name), None)
        view = reply and summarize_view(reply["study"] if route else reply)
        clients.record_event("view", start=start, replica=replica, study=name, view=view)


def run_commands_and_reads(deployment, generator, end_time, noise_keys):
    """Each acknowledged command's reply is recorded as a view too."""
    clients = deployment.clients

    def send_command(action, body=None):
        if clients.retry_write(action, name, body) in (200, 201):
            start, view = clients.local.write_start, summarize_view(clients.local.write_reply)
            clients.record_event("view", start=start, replica=None, study=name, view=view)
            read_views(deployment, name)
            return True
        return False

    for index in itertools.count():
        if time.time() > end_time - 15:
            return
        name, trial_count = f"reads{index}", 6
        keys = {"rung_epochs": [1, 3], "concurrent_trials": 4, "trial_count": trial_count}
        if not send_command("create", build_spec(name, 0.1, **keys, **noise_keys)):
            time.sleep(2)
            continue
        for _ in range(25):
            time.sleep(generator.choice([0, 0.5, 2]))
            if time.time() > end_time:
                break
            read_views(deployment, name)
            state = deployment.get_study(name)["state"]
            if state == "paused":
                send_command("resume")
            elif state not in TERMINAL_STATES and generator.random() < 0.3:
                send_command("pause")
            elif state in TERMINAL_STATES:
                send_command("extend", {"trial_count": (trial_count := trial_count + 2)})
        send_command("cancel")
        send_command("accept")


def check_views(views):
    """A read reflects every read and command that completed before it, at any replica."""
    for name, group in itertools.groupby(
        sorted(views, key=lambda event: event["study"]), lambda event: event["study"]
    ):
        events = list(group)  # One thread sends them in turn.
        for earlier, later in itertools.pairwise(events):
            old, new = earlier["view"], later["view"]
            if not new:
                yield "acknowledged study is missing from a read", (name, later)
            elif old and (
                any(new[key] < old[key] for key in ("revision", "closed_count", "trial_count"))
                or (new["revision"] == old["revision"] and old["is_accepted"] > new["is_accepted"])
                or (
                    new["revision"] == old["revision"]
                    and (old["state"] == "paused") != (new["state"] == "paused")
                )
            ):
                yield "stale view", (name, earlier, later)
            elif (new["is_accepted"], new["status"] == "confirmed") != (
                new["says_accepted"],
                new["says_confirmed"],
            ):
                yield "summary contradicts the result", (name, later)


def check_final_views(finals, settled_time):
    """Replicas with different histories of reads give the same view of an ended study."""
    first, *others = [{study["name"]: study for study in event["studies"]} for event in finals]
    for name, study in first.items():
        for other in others if study["ended_time"] and study["ended_time"] < settled_time else ():
            if keys := [key for key in study if study[key] != other[name][key]]:
                values = [(key, study[key], other[name][key]) for key in keys]
                yield "replicas' views of an ended study differ", (name, values)
