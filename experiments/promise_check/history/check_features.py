"""Checks the promises of the features beyond P0 to P4, and runs the sites' `audit` and `export-
model`.

`check_history.py` calls these generators, which yield a promise's name and its violation.
"""

import json
import os
import subprocess
import tempfile
from collections import Counter, defaultdict
from pathlib import Path

import numpy as np
from joint_trainer import compute_accuracy
from logging_trainer import compute_latency


def check_requests(calls, studies, site_count, released_settings):
    """`released_settings` has the study, x, epochs and mean of every released row."""
    replies, expected = {}, {(study, x, epochs) for study, x, epochs, _ in released_settings}
    for call in calls:
        if call["method"] not in ("evaluate", "request_evaluation"):
            continue
        (name, params), reply = call["arguments"], call["result"]
        if not reply:
            if not call["error"].startswith("UnavailableError"):
                yield "request refused or failed", (name, call["error"])
            continue
        key = name, params["x"], reply["epochs"]
        if reply["params"] != params or reply["epochs"] != call["keywords"].get("epochs", 3):
            yield "reply to another request", call
        if key not in expected and studies[name]["state"] == "completed":
            yield "accepted request never ran", key
        if reply["score"] is None:
            continue
        if replies.setdefault(key, reply) != reply:
            yield "repeated request got another reply", (replies[key], reply)
        if (*key, reply["score"]) not in released_settings:
            yield "reply is no released row", reply
        latencies = [compute_latency(site, params) for site in range(site_count)]
        margin = 6 * 200 * reply["noise_sd"]
        if not min(latencies) - margin <= reply["metrics"]["latency_ms"] <= max(latencies) + margin:
            yield "wrong measurement", reply


def check_constraints(studies, site_count):
    for name, study in studies.items():
        result = study["recommendation"]
        if not (study["spec"].get("constraints") and study["state"] == "completed" and result):
            continue
        bound = float(study["spec"]["constraints"][0].split()[-1])
        latency = np.mean([compute_latency(site, result["params"]) for site in range(site_count)])
        interval = result["metrics"]["latency_ms"]
        width = interval["upper_bound"] - interval["lower_bound"]
        print(f"{name}: {result['status']} {result['reasons']}, latency {latency:.1f} <= {bound}")
        if result["status"] == "confirmed" and latency > bound + width:
            yield "confirmed result misses its constraint", (name, latency, bound)
        if abs(interval["estimate"] - latency) > 2 * width:
            yield "wrong estimate of a measurement", (name, latency, interval)


def check_quotas(calls):
    """The workload never lowers the quota below what its user holds."""
    limit = None
    for call in calls:
        if call["method"] == "set_quota":
            limit = call["keywords"]["budget_fraction"] if call["result"] else None
        if call["method"] in ("set_quota", "list_quotas") and call["result"] and limit:
            user = next(item for item in call["result"]["users"] if item["user"] == "ada")
            if user["quota"]["budget_fraction"] != limit:
                yield "acknowledged quota lost", (limit, user["quota"])
            if sum(user["held_fractions"].values()) > limit + 1e-9:
                yield "quota exceeded", (limit, user["held_fractions"])


def check_webhook(deliveries, studies, settled_time):
    """Each study that ended before `settled_time` has a delivery with its last result."""
    bodies, ends = {}, defaultdict(list)
    for delivery in deliveries:
        body = delivery["body"]
        if not delivery["is_signed"] or bodies.setdefault(delivery["id"], body) != body:
            yield "webhook: wrong signature, or two bodies for one id", delivery
        if body["type"] == "alarm":
            yield "webhook: false alarm", body
        if body["type"] == "study.ended":
            ends[body["data"]["study"]].append(body["data"])
    for name, study in studies.items():
        if study["ended_time"] and study["ended_time"] < settled_time:
            expected = study["state"], (study["recommendation"] or {}).get("estimate")
            if expected not in [(data["state"], data["estimate"]) for data in ends[name]]:
                yield "webhook: no event with the study's result", (name, expected, ends[name])


def check_isolation(trainer_calls):
    """No training sees the module state or the random streams of another."""
    for call in trainer_calls:
        if call["earlier_call_count"]:
            yield "trainings share module state", call
    draws = Counter(draw for call in trainer_calls for draw in call["random_draws"])
    yield from (("trainings share a random stream", draw) for draw in draws if draws[draw] > 1)


def run_command(directory, *arguments):
    command = [os.environ["BLINDTUNE"], *map(str, arguments)]
    return subprocess.run(command, cwd=directory, capture_output=True, text=True, check=False)


def check_site(directory, site, studies, settled_time):
    """Audit the exported log, and export the models of the last three results."""
    data = "--data-directory", f"data/{site}"
    result = run_command(
        directory, "audit", "log.sqlite", *data, "--policy", f"{site}.toml", "--allow-older-log"
    )
    if result.returncode:
        yield "audit failed", (site, result.stdout[-600:], result.stderr[-300:])
    ended = [
        study
        for study in studies.values()
        if study["recommendation"]
        and not study["spec"].get("shared_models")
        and (study["ended_time"] or np.inf) < settled_time
    ]
    for study in ended[-3:]:
        with tempfile.TemporaryDirectory() as temporary:
            output, winner = Path(temporary, "model"), study["recommendation"]
            result = run_command(directory, "site", "export-model", study["name"], output, *data)
            if result.returncode:
                yield "export-model failed", (site, study["name"], result.stderr[-300:])
                continue
            description = json.loads((output / "model.json").read_text())
            expected = [
                winner["params"]["x"],
                winner["params"]["y"],
                study["spec"]["rung_epochs"][-1],
            ]
            checkpoint = json.loads((output / "checkpoint/model.json").read_text())
            status = None if winner["reasons"] is None else winner["status"]  # 0.4.0 had none.
            if checkpoint != expected or description["result_status"] != status:
                yield "wrong model exported", (site, study["name"], description, checkpoint)


def check_shared_models(calls, studies, trainings, releases, site_count):
    """`releases` has each joint study's name, x, epochs, row and weights by site."""

    def compute_mean(quality, weights):
        accuracies = [compute_accuracy(site, quality) for site in weights]
        return np.average(accuracies, weights=list(weights.values()))

    qualities, all_sites = defaultdict(list), dict.fromkeys(range(site_count), 1)
    for item in trainings:
        qualities[item["study"], item["x"], item["epochs"]].append(item["quality"])
        if not item["is_valid"]:
            yield "a job resumed from another model", item
    for *key, row, weights in releases:
        means = [compute_mean(quality, weights) for quality in qualities[tuple(key)]]
        if not any(abs(mean - row.mean) < 5.5 * row.noise_sd + 1e-3 for mean in means):
            yield "release of no trained model", (key, row.mean, means)
    for call in calls:
        if call["method"] == "download_model":
            study = studies[call["arguments"][0]]
            result = study["recommendation"]
            if call["error"]:
                yield "a result's model is lost", (study["name"], study["state"], call["error"])
                continue
            x, epochs, quality = call["result"]
            summary = (
                study["name"],
                study["state"],
                result["status"],
                result["confirmation_count"],
                epochs,
                [
                    round(value, 3)
                    for value in (result["lower_bound"], quality, result["upper_bound"])
                ],
            )
            print(*summary)
            margin = (result["upper_bound"] - result["lower_bound"]) * (
                1 if result["confirmation_count"] else np.inf
            )
            if (
                x != result["params"]["x"]
                or abs(result["estimate"] - compute_mean(quality, all_sites)) > 2 * margin
            ):
                yield "the downloaded model lacks the result's score", summary
        elif call["method"] == "compare_models" and call["result"]:
            study, expected = call["result"], call["arguments"][0] - call["arguments"][1]
            difference = study["comparison"]["difference"]
            if not study["comparison"]["has_equal_cohorts"] and not difference:
                print(study["name"], study["result_summary"])
            elif not difference:
                yield (
                    "comparison without a result",
                    (study["name"], study["result_summary"], study["notice"]),
                )
            elif (
                abs(difference["estimate"] - expected)
                > 3.3 * (difference["upper_bound"] - difference["estimate"]) + 1e-3
            ):
                yield (
                    "wrong difference",
                    (study["name"], expected, difference, study["result_summary"]),
                )
        elif call["method"] == "compare_models":
            yield "comparison failed", call["error"]
