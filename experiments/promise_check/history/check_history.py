"""Checks one run's client history. Of blindtune, it uses the decoders and the ledger's fold.

Usage: check_history.py RUN_DIRECTORY [MUTATION]
A MUTATION (release, decision, budget, exposure, score, write or view) corrupts the loaded history,
to test this checker. RUN_DIRECTORY/summary.json gets the counts.
"""

import base64
import bisect
import itertools
import json
import math
import os
import sqlite3
import struct
import sys
from collections import Counter, defaultdict, namedtuple
from pathlib import Path

import check_features
import msgspec
import numpy as np
import read_workloads
from clients import IDS_PER_ROSTER, ROW_FIELDS, TERMINAL_STATES
from logging_trainer import compute_score
from scipy.optimize import brentq

from blindtune.privacy.accounting import convert_units_to_amount
from blindtune.protocol.records import decode_record
from blindtune.site.ledger.entries import decode_entry
from blindtune.site.ledger.state import LedgerState

OPEN, PROMOTED, PRUNED, COMPLETED, ABANDONED, CANCELLED, WAITING, STOPPED = range(1, 9)
STEP_SECONDS, STALL_SECONDS, LEASE_SECONDS = 0.25, 20, 15
Row = namedtuple("Row", ROW_FIELDS)
directory, mutation = Path(sys.argv[1]), (sys.argv[2:] or [None])[0]
config = json.loads((directory / "config.json").read_text())
site_count, replica_count = len(config["epsilons"]), config["replica_count"]
violations, counts = defaultdict(list), Counter()
site_numbers = []  # By roster index. A site with a new key has several indices.


def read_events(pattern):
    return sorted(
        (
            json.loads(line)
            for path in directory.glob(pattern)
            for line in path.read_text().splitlines()
            if line.endswith("}")
        ),
        key=lambda event: event["time"],
    )


def compute_rho_budget(epsilon, delta=1e-6):
    orders = 1 + np.geomspace(1e-3, 1e7, 200_000)
    return epsilon and brentq(
        lambda rho: (
            (
                (orders - 1) * (orders * rho - epsilon)
                - np.log(orders - 1)
                + orders * np.log1p(-1 / orders)
            ).min()
            - math.log(delta)
        ),
        1e-13,
        100,
        xtol=1e-16,
    )


def list_bits(value):
    return {index for index in range(value.bit_length()) if value >> index & 1}


def decode_bits(bitmaps, position=0, count=1):
    width = len(bitmaps) // count
    return list_bits(int.from_bytes(bitmaps[position * width : (position + 1) * width], "little"))


def convert_to_sites(indices):
    return {site_numbers[index] for index in indices}


def list_keys(evaluation_ids):
    return (evaluation_ids % IDS_PER_ROSTER).tolist()


def get_stage(row):
    return {OPEN: 0, WAITING: 1}.get(row.outcome, 2)


def format_time(time):
    return round(time - start_time, 1)


events = read_events("history.jsonl")
by_kind = defaultdict(list)
for event in events:
    by_kind[event["kind"]].append(event)
start_time, last_read_time = (
    by_kind["phase"][0]["time"],
    min(event["start"] for event in by_kind["final"]),
)
exported_rows = [row for event in by_kind["export"] for row in event["rows"]]
if mutation == "release":
    next(row for row in exported_rows if row[3] == PRUNED)[4] += 0.02
if mutation == "decision":
    next(row for row in exported_rows if row[3] == PROMOTED)[3] = PRUNED
if mutation == "view":
    by_kind["view"][-1]["view"]["revision"] -= 1
if mutation in ("budget", "exposure"):
    key = "epsilons" if mutation == "budget" else "exposure_budgets"
    config[key] = [value * 0.01 for value in config[key]]
counts.update(
    f"{'replica' if event['node'][0] == 'r' else 'site'} {event['action']}"
    for event in by_kind["fault"]
    if event["action"] not in ("start", "SIGCONT", "same_disk", "copy_disk")
)
counts.update("partition" for event in by_kind["links"] if event["mode"])
counts.update("roster change" for event in by_kind["roster_change"])
violations["crash: process exit"] = [
    (event["node"], event["exit_code"], format_time(event["time"]))
    for event in by_kind["unexpected_exit"]
    if "is on standby" not in (directory / f"{event['node']}.log").read_text()
]
violations["C49 no recovery"] = [
    (kind, format_time(event["time"]))
    for kind in ("recovery_timeout", "connection_timeout")
    for event in by_kind[kind]
]
violations["U22 unexpected status"] = [
    event
    for event in by_kind["write"] + by_kind["read_failure"]
    if event["status"] not in (0, 200, 201, 400, 409, 429, 503)
]
violations["crash: traceback"] = sorted(
    {
        (path.name, line[-250:])
        for path in directory.glob("*.log")
        for line in path.read_text().splitlines()
        if "Traceback" in line
    }
)
print(
    "final reads",
    len(by_kind["final"]),
    "CPU percent (median, p90)",
    np.percentile([event["percent"] for event in by_kind["cpu"]], [50, 90]).round(),
)

# B16 and B20: a release and a decision are identical in every response of every replica. U19: no
# response is stale.
rows, studies, completed_reads = {}, {}, defaultdict(lambda: [(0, 0)])
for event in by_kind["export"]:
    counts["closed-row observations"] += event["closed_count"]
    if event["missing"]:
        violations["B16 row disappeared"].append((event["study"], event["missing"]))
    for key, *fields in event["rows"]:
        row, studies[key] = Row(*fields), event["study"]
        earlier, later = sorted([rows.get(key, row), row], key=get_stage)
        is_decision = (
            earlier.outcome == WAITING
            and later.outcome in (PROMOTED, PRUNED, STOPPED)
            and later._replace(outcome=WAITING) == earlier
        )
        if earlier.outcome != OPEN and earlier != later and not is_decision:
            violations["B16/B20 closed row changed"].append((key, earlier, later))
        if (
            later.outcome == OPEN
            and earlier.opened == later.opened
            and len({earlier.deadline, later.deadline} - {math.inf}) > 1
            and not math.isnan(earlier.deadline + later.deadline)
        ):
            violations["C19 deadline moved"].append((key, earlier, later))
        rows[key] = later
    reads = completed_reads[event["study"]]
    if event["closed_count"] < reads[bisect.bisect(reads, (event["start"], 0)) - 1][1]:
        violations["U19 stale export"].append(
            (event["replica"], event["study"], format_time(event["time"]))
        )
    reads.append((event["time"], max(reads[-1][1], event["closed_count"])))

hashes, log = {}, {}
for event in by_kind["log"]:
    for index, digest, payload in event["entries"]:
        if hashes.setdefault(index, digest) != digest:
            violations["B20 two entries at one log index"].append(index)
        if payload:
            log[index] = base64.b64decode(payload)
records, wall_offset = [], 0.0
for record in map(decode_record, map(log.get, sorted(log))):
    wall_offset = getattr(record.event, "wall_offset", wall_offset)
    records.append(msgspec.structs.replace(record, time=record.time + wall_offset))
# `attempts` has, by evaluation and round id, each planned site's weight, the split members and the
# noise factor.
attempts, round_keys, commits, release_counts, assigned = (
    defaultdict(dict),
    {},
    defaultdict(list),
    Counter(),
    {},
)
definitions, names, state_changes, joins, cohort_sizes = {}, [], defaultdict(list), [], []
extensions, enqueue_times, end_times, deadline_starts, open_keys = (
    defaultdict(list),
    defaultdict(list),
    {},
    {},
    defaultdict(set),
)
first_ranks, deadline_ranks, cohort_classes = {}, {}, {}
for record in records:
    event, kind = record.event, type(record.event).__name__
    if kind == "RosterAdopted":
        K, site_numbers = (
            event.roster.minimum_cohort_size,
            [int(site.name[1:]) for site in event.roster.sites],
        )
        groups = {
            dataset.name: np.where(dataset.active_mask, dataset.group_indices, -1).tolist()
            for dataset in event.roster.datasets
        }
        cohort_sizes.append((record.time, K))
    elif kind == "RoundPlanned":
        plan, keys = event.plan, list_keys(event.plan.evaluation_ids)
        round_keys[plan.round_id] = keys
        for position, key in enumerate(keys):
            whole, split = (
                decode_bits(plan.cohorts, position, len(keys)),
                convert_to_sites(decode_bits(plan.split_members, position, len(keys))),
            )
            weights = {
                site: 1.0
                for site, group in zip(site_numbers, groups[plan.dataset], strict=False)
                if group in whole
            } | dict.fromkeys(split, plan.split_weights[position] if split else 0)
            attempts[key][plan.round_id] = (
                weights,
                split,
                plan.noise_factors[position] if plan.split_members else 1.0,
            )
        deadline_ranks[plan.round_id] = dict(zip(keys, plan.deadline_ranks.tolist(), strict=False))
        cohort_classes[plan.round_id] = dict(zip(keys, plan.cohort_classes.tolist(), strict=False))
        counts["plans with deadline ranks"] += bool(deadline_ranks[plan.round_id])
    elif kind == "RoundCommitted":
        first_ranks[event.round_id] = event.first_rank
        counts["commits after an expiry"] += bool(event.first_rank)
        for key in round_keys[event.round_id]:
            is_masked = deadline_ranks[event.round_id].get(key, 0) < event.first_rank
            if (
                is_masked
                or event.withheld_classes >> cohort_classes[event.round_id].get(key, 0) & 1
            ):
                continue
            if key // 8 in end_times:
                violations["B24 a commit unmasks a closed evaluation"].append(key)
            commits[key].append((event.round_id, convert_to_sites(decode_bits(event.survivors)), K))
    elif kind == "RoundReleased":
        release_counts.update(keys := list_keys(event.evaluation_ids))
        counts["releases after an expiry"] += len(keys) * bool(first_ranks[event.round_id])
        violations["C17 release after a cancellation"] += [
            key
            for key in keys
            if key in studies and state_changes[studies[key]][-1][1] == "cancelled"
        ]
    elif kind == "EvaluationsAssigned":
        assigned |= dict.fromkeys(
            list_keys(event.evaluation_ids), convert_to_sites(decode_bits(event.sites))
        )
    elif kind == "DeadlinesStarted":
        deadline_starts |= dict.fromkeys(list_keys(event.evaluation_ids), record.time)
    elif kind == "TrialsStarted":
        violations["S8/S9 trial started in a study that does not run"] += [
            names[index]
            for index in event.study_indices.tolist()
            if state_changes[names[index]][-1][1] != "running"
        ]
    elif kind in ("TrialsDecided", "EvaluationsClosed"):
        outcomes = (
            event.outcomes.tolist() if kind == "TrialsDecided" else itertools.repeat(event.outcome)
        )
        end_times |= {
            key // 8: (record.time, outcome)
            for key, outcome in zip(list_keys(event.evaluation_ids), outcomes, strict=False)
            if outcome != PROMOTED
        }
    elif kind == "StudyCreated":
        names.append(event.spec.name)
        definitions[event.spec.name] = event
        state_changes[event.spec.name].append((record.time, "running", "create"))
    elif kind == "StudyExtended":
        name = names[event.study_index]
        if len(getattr(event, "enqueued_codes", ())):
            enqueue_times[name].append(record.time)
        else:
            extensions[name].append((record.time, event.trial_count, event.repeat_request))
        state_changes[name] += [(record.time, "running", "extend")] * (
            state_changes[name][-1][1] in TERMINAL_STATES
        )
    elif kind == "TrialsEnqueued":
        enqueue_times[names[event.study_index]].append(record.time)
    elif kind == "StudyStateChanged":
        state_changes[names[event.study_index]].append(
            (
                record.time,
                event.state.value,
                {"paused": "pause", "running": "resume", "cancelled": "cancel"}.get(
                    event.state.value
                ),
            )
        )
        if event.state.value == "insufficient_sites" or (
            event.state.value == "budget_exhausted" and config["epsilons"][0] > 1
        ):
            violations["S13 study ended early"].append(
                (names[event.study_index], format_time(record.time), event.detail)
            )
        elif event.detail:
            print(
                "study end",
                names[event.study_index],
                format_time(record.time),
                event.state.value,
                event.detail,
            )
    elif kind == "SitesJoined":
        joins += [(record.time, site) for site in convert_to_sites(event.site_indices)]
violations["B14 committed or released twice"] = [
    key for key in commits if len(commits[key]) > 1 or release_counts[key] > 1
]


def get_cohort_size(time):
    return [
        size
        for first_time, size in cohort_sizes
        if first_time <= time or first_time == cohort_sizes[0][0]
    ][-1]


params = {
    (event["study"], trial): value for event in by_kind["params"] for trial, value in event["rows"]
}
shared_names = {name for name, event in definitions.items() if event.spec.shared_models}
shared_params = {key: params.pop(key) for key in list(params) if key[0] in shared_names}
shared_releases = []


def get_epochs(key):
    return definitions[studies[key]].spec.rung_epochs[rows[key].rung]


def get_noise(key):
    return definitions[studies[key]].total_noise[rows[key].rung]


identities = {(studies[key], row.trial, get_epochs(key)): key for key, row in rows.items()}
trial_ids = {(studies[key], row.trial): key // 8 for key, row in rows.items()}
calls, calls_by_key = {}, defaultdict(list)
for event in read_events("training-*.jsonl"):
    calls.setdefault(event["call"], event).update(last_time=event["time"], score=event.get("score"))
for call in [call for call in calls.values() if call["study"] and call["time"] < last_read_time]:
    identity, changes = (call["study"], call["trial"]), state_changes[call["study"]]
    # After a study's end, a site trains its winner from epoch 0 to the last rung.
    is_winner = (
        not call["completed_epochs"]
        and call["epochs"] == definitions[call["study"]].spec.rung_epochs[-1]
    )
    is_winner &= any(time < call["time"] and state in TERMINAL_STATES for time, state, _ in changes)
    key, (end_time, outcome) = (
        identities.get((*identity, call["epochs"])),
        end_times.get(trial_ids.get(identity), (math.inf, None)),
    )
    if (key is None and not is_winner) or call["params"] != params.get(identity, call["params"]):
        violations["B20 training that the final state lacks"].append(call)
    if not call["is_checkpoint_valid"]:
        violations["U35 invalid checkpoint"].append(call)
    if outcome == PRUNED and (delay := call["time"] - end_time) > 0:
        label = (
            "as the winner"
            if is_winner
            else "after the lease"
            if delay > LEASE_SECONDS + 1
            else "within the lease"
        )
        violations[f"B22 pruned trial ran again {label}"].append(
            (
                *identity,
                f"site {call['site']} at {format_time(call['time'])} s, "
                f"{delay:.1f} s after the prune",
            )
        )
    calls_by_key[key].append(call)
for site in range(site_count):
    own_calls = [
        call for call in calls.values() if call["site"] == site and call["last_time"] > call["time"]
    ]
    edges = sorted(
        [(call["time"], 1) for call in own_calls] + [(call["last_time"], -1) for call in own_calls]
    )
    violations["C29 more trainings than slots"] += [
        (site, format_time(time))
        for (time, _), count in zip(edges, np.cumsum([step for _, step in edges]), strict=False)
        if count > config["slot_count"]
    ]

released, z_scores = (
    {
        key: row
        for key, row in rows.items()
        if row.outcome in (PROMOTED, PRUNED, COMPLETED, WAITING, STOPPED)
    },
    defaultdict(list),
)
for key, row in rows.items():
    spec = definitions[studies[key]].spec
    if (
        row.rung
        and not row.is_confirmation
        and (rows[key - 1].outcome != PROMOTED or rows[key - 1].closed > row.opened)
    ):
        violations["B21 rung without promotion"].append(key)
    added_epochs = get_epochs(key) - (
        spec.rung_epochs[row.rung - 1] if row.rung and not row.is_confirmation else 0
    )
    seconds = (
        spec.deadline_base_seconds
        + spec.deadline_cost_factor * spec.seconds_per_epoch * added_epochs
    )
    if (
        math.isfinite(row.deadline)
        and not spec.shared_models  # Their deadlines add the download's time.
        and row.outcome != OPEN
        and abs(row.deadline - deadline_starts.get(key, 0) - seconds) > 1e-3
    ):
        violations["C18 wrong deadline length"].append(key)
    if key not in released:
        if row.mean is not None or row.cohort or (release_counts[key] and row.outcome != OPEN):
            violations["B24 value without release"].append(key)
        continue
    (round_id, survivors, minimum_size), members = (
        commits[key][0],
        convert_to_sites(list_bits(row.cohort)),
    )
    weights, split, _ = attempts[key][round_id]
    if len(members) < minimum_size or members != survivors & weights.keys():
        violations["B15 cohort below K or not as planned"].append(key)
    if any(
        mate not in members - split
        for site in members - split
        for mate in range(site // 4 * 4, site // 4 * 4 + 4)
    ):
        violations["V9 split group without exposure charge"].append(key)
    if row.closed > row.deadline:
        violations["B23 late release"].append(key)
    if spec.shared_models:
        if x := shared_params.get((spec.name, row.trial), {}).get("x"):
            shared_releases.append(
                (spec.name, x, get_epochs(key), row, {site: weights[site] for site in members})
            )
        continue
    if row.closed < last_read_time and members - {
        call["site"] for call in calls_by_key[key] if call["score"] is not None
    }:
        violations["C3 cohort member never trained"].append(key)
    if (studies[key], row.trial) in params:
        scores = [
            np.clip(compute_score(site, params[studies[key], row.trial], get_epochs(key)), 0, 1)
            for site in members
        ]
        z_scores[row.is_fallback].append(
            (row.mean - np.average(scores, weights=[weights[site] for site in members]))
            / row.noise_sd
        )
        if abs(z_scores[row.is_fallback][-1]) > 5.5:
            violations["C3 mean differs from trainer scores"].append(
                (key, z_scores[row.is_fallback][-1])
            )
counts.update(
    {
        "releases": len(released),
        "split releases": sum(row.is_fallback for row in released.values()),
        "releases with noise_sd > 0.5": sum(row.noise_sd > 0.5 for row in released.values()),
    }
)
print(
    "z (is_fallback: count, sd, max)",
    {
        flag: (len(values), round(float(np.std(values)), 3), round(float(np.abs(values).max()), 2))
        for flag, values in z_scores.items()
    },
)
settings = Counter(
    (studies[key], str(params.get((studies[key], row.trial), key)))
    for key, row in rows.items()
    if not row.rung
    and definitions[studies[key]].spec.sampler != "external"
    and not row.is_confirmation
    and end_times.get(key // 8, (0, 0))[1] not in (ABANDONED, CANCELLED)
)
violations["S23 configuration ran twice"] = [item for item, count in settings.items() if count > 1]
for name, definition in definitions.items():
    edges = sorted(
        edge
        for key, row in rows.items()
        if studies[key] == name
        for edge in ((row.opened, 1), (row.closed or math.inf, -1))
    )
    if np.cumsum([step for _, step in edges]).max(initial=0) > definition.spec.concurrent_trials:
        violations["S5 more than concurrent_trials"].append(name)

# B1: exact encodings of scores in the exported log and the replicas' stderr.
scores = {call["score"] for call in calls.values() if call["score"] is not None and call["study"]}
blob = b"".join(log.values()) + b"".join(
    path.read_bytes() for path in directory.glob("replica-*.log")
)
if mutation == "score":
    blob += struct.pack("<d", min(scores))
patterns = np.frombuffer(
    b"".join(
        struct.pack("<d", score) + struct.pack(">d", score) + repr(score)[2:10].ljust(8).encode()
        for score in scores
    ),
    "<u8",
)
violations["B1 score in the log"] = [
    int(value)
    for offset in range(8)
    for words in [np.frombuffer(blob[offset : offset + (len(blob) - offset) // 8 * 8], "<u8")]
    for value in words[np.isin(words, patterns)]
]

# B18: both costs of every commit that includes the site, since the leader could unmask it.
spending = defaultdict(lambda: np.zeros(2))
for key in commits.keys() & rows.keys():
    for round_id, survivors, _ in commits[key]:
        weights, split, factor = attempts[key][round_id]
        for site in survivors & weights.keys():
            spending[definitions[studies[key]].dataset, site] += (
                (1 / config["validation_records"] / get_noise(key)) ** 2 / 2,
                (site in split) * (weights[site] / get_noise(key) / factor) ** 2,
            )
budgets = np.array(
    [list(map(compute_rho_budget, config["epsilons"])), config["exposure_budgets"]]
).T
violations["B18 overspent"] = [
    (*key, amounts / budgets[key[1]])
    for key, amounts in spending.items()
    if (amounts > budgets[key[1]]).any()
]
print(
    "highest spent fractions (rho, exposure)",
    np.max(
        [amounts / np.maximum(budgets[key[1]], 1e-30) for key, amounts in spending.items()]
        or [[0, 0]],
        axis=0,
    ).round(4),
)

for name, definition in definitions.items():
    limit = max(
        [definition.precision_budget]
        + [
            record.event.precision_budget
            for record in records
            if type(record.event).__name__ == "StudyExtended"
            and names[record.event.study_index] == name
        ]
    )
    if (
        precision := sum(
            len({round_id >> 32 for round_id in attempts[key]}) / get_noise(key) ** 2
            for key in rows
            if studies[key] == name
        )
    ) > limit * (1 + 1e-6):
        violations["V33 study spent more than its budget_fraction"].append(
            (name, precision / limit)
        )

# B20: every decision and log position in a site's ledger is in the final state. V23: the ledger has
# every charge.
last_actions = {event["node"]: event["action"] for event in by_kind["fault"]}
stopped_sites = {
    int(node[1:])
    for node, action in last_actions.items()
    if node[0] == "s" and action not in ("start", "SIGCONT")
}
confirmers, ledger_ratios = defaultdict(set), []
for path in [*directory.glob("data/s*/ledger.sqlite"), *directory.glob("copies/s*/ledger.sqlite")]:
    connection, confirmed_rounds, site, ledger = (
        sqlite3.connect(path),
        {},
        int(path.parent.name[1:]),
        LedgerState(),
    )
    violations["V49 false alarm"] += [
        (site, format_time(time), message[:200])
        for message, time in connection.execute("SELECT message, first_time FROM alarms")
    ]
    for (payload,) in connection.execute("SELECT payload FROM entries ORDER BY entry_index"):
        kind = type(entry := decode_entry(payload)).__name__
        ledger.apply_entry(entry)
        if kind == "RoundConfirmed":
            confirmers[entry.round_id].add(site)
            violations["C5 site confirmed two rounds"] += [
                key
                for key in list_keys(entry.locked_ids)
                if confirmed_rounds.setdefault(key, entry.round_id) != entry.round_id
            ]
        elif kind == "UpdateReceived":
            position = entry.update.position
            if (
                position.index in hashes
                and hashes[position.index] != position.entry_hash.hex()[:16]
            ):
                violations["B20 site saw another log entry"].append((path, position.index))
            for key, outcome in zip(
                list_keys(entry.update.closed_ids), entry.update.outcomes.tolist(), strict=False
            ):
                if (
                    outcome
                    and position.index <= len(records)
                    and records[position.index - 1].time < last_read_time - 0.5
                ):
                    counts["ledger decisions"] += 1
                    if key not in rows or rows[key].outcome != outcome:
                        violations["B20 site decision lost"].append((path, key, outcome))
    for dataset in (
        config["datasets"]
        if path.parent.parent.name == "data" and site not in stopped_sites
        else ()
    ):
        charged = np.array(
            [
                convert_units_to_amount(units[dataset])
                for units in (ledger.rho_units, ledger.exposure_units)
            ]
        )
        ledger_ratios.append(charged[0] / (spending[dataset, site][0] or math.inf))
        if (charged < spending[dataset, site] * (1 - 1e-3)).any():
            violations["V23 ledger lacks charges"].append((site, charged, spending[dataset, site]))
        if (charged > budgets[site] * (1 + 1e-3)).any():
            violations["B18 ledger shows more than the budget"].append(
                (site, charged / budgets[site])
            )
print(
    "ledger rho / committed rho (min, max)",
    np.round([min(ledger_ratios, default=0), max(ledger_ratios, default=0)], 3),
)

# U19 and U20: an acknowledged write has its effect in the log between request and response, and at
# no later time.
final_studies = {study["name"]: study for study in by_kind["final"][0]["studies"]}
acknowledged = [event for event in by_kind["write"] if event["status"] in (200, 201)]
if mutation == "write":
    acknowledged.append(acknowledged[0] | {"action": "cancel"})
for event in acknowledged:
    name, action, changes = event["study"], event["action"], state_changes[event["study"]]
    possible = [state for time, state, _ in changes if time < event["start"]][-1:] + [
        state for time, state, _ in changes if event["start"] - 0.1 <= time <= event["time"] + 0.1
    ]
    if action == "extend":
        has_effect = event["body"]["trial_count"] in [count for _, count, _ in extensions[name]]
    elif action == "confirm":
        has_effect = any(request for _, _, request in extensions[name])
    elif action == "accept":  # `check_views` covers it.
        continue
    elif action == "queue":
        has_effect = any(time < event["time"] + 0.1 for time in enqueue_times[name])
        evaluated = [
            params[name, row.trial]["x"]
            for key, row in released.items()
            if studies[key] == name and (name, row.trial) in params
        ]
        if final_studies[name]["state"] == "completed" and any(
            each["x"] not in evaluated for each in event["body"]["params"]
        ):
            has_started = all(
                each["x"] in [value["x"] for (study, _), value in params.items() if study == name]
                for each in event["body"]["params"]
            )
            violations[
                f"S11 enqueued configuration {'was abandoned' if has_started else 'never started'}"
            ].append((name, format_time(event["time"])))
    else:
        has_effect = (
            possible
            and {
                "create": possible[0],
                "pause": "paused",
                "resume": "running",
                "cancel": "cancelled",
            }[action]
            in possible
        )
    if not has_effect:
        violations["C34 acknowledged write lost"].append(event)
for name, changes in state_changes.items():
    if name.startswith("quota"):  # Their commands are recorded as calls.
        continue
    effects = [
        (time, action, None)
        for time, _, action in changes
        if action in ("pause", "resume", "cancel")
    ]
    for time, action, count in effects + [
        (time, "extend", count) for time, count, request in extensions[name] if not request
    ]:
        operations = [
            event
            for event in by_kind["operation"]
            if (event["study"], event["action"]) == (name, action)
            and (not count or event["body"]["trial_count"] == count)
        ]
        if not any(
            event["start"] - 0.2 <= time
            and (time <= event["time"] + 0.2 or event["status"] in (0, 503))
            for event in operations
        ):
            violations["U19/U20 answered request took effect again later"].append(
                (name, action, count, format_time(time))
            )
views = defaultdict(dict)
for event in by_kind["studies"]:
    view = views[event["replica"]] = views[event["replica"]] | event["changes"]
    for name, changes in state_changes.items():
        visible = [state for time, state, _ in changes if time <= event["time"] + 0.1]
        completed_time = max(
            (
                write["start"] - 0.1
                for write in acknowledged
                if write["study"] == name and write["time"] < event["start"]
            ),
            default=None,
        )
        if (
            completed_time
            and view.get(name)
            not in visible[max(sum(time < completed_time for time, _, _ in changes) - 1, 0) :]
        ):
            violations["U19 stale study list"].append(
                (event["replica"], name, view.get(name), format_time(event["start"]))
            )
counts["acknowledged writes"] = len(acknowledged)

# Results: trial counts and the interval.
for name, study in final_studies.items():
    if (
        study["state"] in TERMINAL_STATES
        and study["ended_time"] < last_read_time - 5
        and study["open_trial_count"] + study["waiting_trial_count"]
    ):
        violations["S12 ended study has unfinished trials"].append(name)
    if study["state"] != "completed" or name in shared_names:
        continue
    result, last_epochs = study["recommendation"], study["spec"]["rung_epochs"][-1]
    has_all_trials = (
        study["finished_trial_count"] == study["spec"]["trial_count"]
        or study["end_reason"] != "trial_count"
    )
    if not has_all_trials or not (result and result["confirmation_count"]):
        violations["S5/S28 completed without its trials or confirmation"].append(
            (name, study["finished_trial_count"], study["end_reason"], result)
        )
        continue
    expected = np.mean(
        [
            np.clip(compute_score(site, result["params"], last_epochs), 0, 1)
            for site in range(config["datasets"][study["dataset"]])
        ]
    )
    counts.update(
        {
            "results": 1,
            "results inside their interval": int(
                result["lower_bound"] <= expected <= result["upper_bound"]
            ),
        }
    )

# B23: availability on a time grid, from the injected faults. A started site responds once the log
# has its session.
times = np.arange(start_time, last_read_time, STEP_SECONDS)
is_site_up, is_replica_up = (
    np.ones((site_count, len(times)), bool),
    np.ones((replica_count, len(times)), bool),
)
is_link_up = defaultdict(lambda: np.ones(len(times), bool))
for event in [
    event
    for event in by_kind["fault"]
    if event["time"] > start_time
    and not event["action"].endswith("disk")
    and " " not in event["action"]
]:
    is_site, time = event["node"][0] == "s", event["time"]
    index = int(event["node"][1:]) if is_site else int(event["node"][-1]) - 1
    if event["action"] == "start":
        time = (
            min([each for each, site in joins if site == index and each > time] + [time + 30])
            if is_site
            else time + 5
        )
    (is_site_up if is_site else is_replica_up)[index, times >= time] = event["action"] in (
        "start",
        "SIGCONT",
    )
for event in [event for event in by_kind["links"] if event["mode"] != "delay"]:
    for link in itertools.product(event["sources"], event["targets"]):
        if not event["mode"] and is_link_up[frozenset(link)][-1]:
            continue
        # A site retries a connection at most 3 s apart, and then needs 5 round trips.
        is_link_up[frozenset(link)][
            times >= event["time"] + (0 if event["mode"] else 3 + 5 * config["round_trip"])
        ] = not event["mode"]
for event in by_kind["stall"]:
    is_stalled = (times >= event["time"]) & (times <= event["time"] + event["duration"])
    is_site_up[int(event["site"][1:]), is_stalled] = False
replica_names = [f"replica-{index + 1}" for index in range(replica_count)]
in_majority = np.array(
    [
        is_replica_up[i]
        & (
            np.sum(
                [
                    is_replica_up[j] & is_link_up[frozenset([replica_names[i], replica_names[j]])]
                    for j in range(replica_count)
                    if j != i
                ],
                axis=0,
            )
            >= replica_count // 2
        )
        for i in range(replica_count)
    ]
)
is_responding = np.array(
    [
        is_site_up[site]
        & (
            sum(
                in_majority[i] & is_link_up[frozenset([f"s{site:02}", replica_names[i]])]
                for i in range(replica_count)
            )
            > replica_count // 2
        )
        for site in range(site_count)
    ]
)
# This is the documented time for a release and one failover, plus 2 s.
release_seconds, details = 6 + 9 * config["round_trip"], defaultdict(list)


def may_have_declined(site, key):
    """The log lacks declines. The site never started, and its budget or share could have been full.

    It may hold the charges of planned and failed trainings, and of all that were open meanwhile.
    """
    row, definition = rows[key], definitions[studies[key]]
    if site in {call["site"] for call in calls_by_key[key]}:
        return False
    spent, study_spent = 0.0, 0.0
    for other, other_row in rows.items():
        if (
            other_row.opened > row.closed
            or definitions[studies[other]].dataset != definition.dataset
        ):
            continue
        own_calls = [call for call in calls_by_key[other] if call["site"] == site]
        is_held = any(site in weights for weights, _, _ in attempts[other].values())
        is_held |= site in assigned.get(other, ()) and not other_row.closed < row.opened - 2
        other_definition = definitions[studies[other]]
        noises = [
            get_noise(other),
            *(item[other_row.rung] for item in other_definition.tracked_noise),
        ]
        cost = sum((1 / config["validation_records"] / noise) ** 2 / 2 for noise in noises)
        cost *= is_held + sum(call["score"] is None for call in own_calls)
        spent, study_spent = spent + cost, study_spent + cost * (studies[other] == studies[key])
    share = math.inf if definition.spec.total_noise else definition.spec.budget_fraction
    return max(spent, study_spent / share) * 1.001 > budgets[site, 0]


for key, row in rows.items():
    if row.outcome == OPEN and row.deadline < last_read_time - 10:
        violations["B24 open after its deadline"].append(key)
    if row.outcome != ABANDONED:
        continue
    K, end_time = (
        get_cohort_size(row.closed - 1e-3),
        row.deadline if math.isfinite(row.deadline) else row.closed,
    )
    if commits[key] and len(confirmers[commits[key][0][0]]) >= K:
        violations["B24 abandoned although K sites confirmed its round"].append(
            (studies[key], row.trial, row.rung, format_time(row.closed))
        )
    sites = {
        site for site in assigned.get(key, range(site_count)) if not may_have_declined(site, key)
    }
    throughout, at_deadline = (
        {
            site
            for site in sites
            if is_responding[site, (times >= first_time) & (times <= end_time)].all()
        }
        for first_time in (row.opened, end_time - release_seconds)
    )
    trained = {
        call["site"]
        for call in calls_by_key[key]
        if call["score"] is not None and call["last_time"] < end_time - release_seconds
    }
    if row.closed <= end_time and any(abs(row.closed - time) < 1e-3 for time, _ in cohort_sizes):
        label = "B23/O17 abandoned at a roster change"
    elif len(at_deadline) < K:
        label = "excused: fewer than K assigned sites responded and could pay, or no majority"
    elif commits[key]:
        label = "B23 committed round abandoned"
    elif row.closed < end_time - 2:
        label = "B23 abandoned before its deadline"
    elif len(trained & at_deadline) >= K:
        label = "B23 abandoned, K trained sites responded at the deadline"
    else:
        label = (
            "B23 abandoned, K assigned sites responded throughout"
            if len(throughout) >= K
            else "excused: sites returned without a score"
        )
    counts[label] += 1
    details[label].append(
        f"{studies[key]}/{row.trial}/{row.rung} id={key} opened={format_time(row.opened)} "
        f"closed={format_time(row.closed)} "
        f"deadline={format_time(row.deadline)} assigned={len(sites)} "
        f"throughout={len(throughout)} at_deadline={len(at_deadline)} "
        f"started={len({call['site'] for call in calls_by_key[key]})} "
        f"trained={len(trained)} plans={len(attempts[key])}"
    )
violations |= {label: items for label, items in details.items() if label.startswith("B23")}

# C13, O17, U36, U39 and S43: what the trainers saw, and what the sites keep.
seeds, finished_calls = defaultdict(set), defaultdict(list)
disk_times = defaultdict(list)
for event in by_kind["fault"]:
    disk_times[event["node"]] += [event["time"]] * (event["action"] in ("old_disk", "empty_disk"))
for key, call in sorted(
    ((key, call) for key, items in calls_by_key.items() for call in items if key is not None),
    key=lambda pair: pair[1]["time"],
):
    site, (end_time, outcome) = call["site"], end_times.get(key // 8, (math.inf, None))
    if call["time"] > min(
        end_time, rows[key].closed if rows[key].outcome == COMPLETED else math.inf
    ):
        continue
    seeds[site, key // 8].add(call.get("seed"))
    if (
        call["last_time"] > end_time + 6
        and is_responding[site, (times >= end_time) & (times <= end_time + 6)].all()
    ):
        violations["C13 training went on after its trial ended"].append(
            (
                site,
                call["study"],
                call["trial"],
                format_time(end_time),
                format_time(call["last_time"]),
            )
        )
    for earlier in finished_calls[site, key // 8]:
        if earlier["epochs"] > call["epochs"] and not any(
            earlier["time"] < time < call["time"] for time in disk_times[f"s{site:02}"]
        ):
            has_new_roster = any(
                earlier["time"] < time + 30 and time < call["time"] for time, _ in cohort_sizes[1:]
            )
            violations[
                "O17 checkpoint lost at a roster change"
                if has_new_roster
                else "U35 checkpoint lost"
            ].append(
                (
                    site,
                    call["study"],
                    call["trial"],
                    earlier["epochs"],
                    call["epochs"],
                    format_time(call["time"]),
                )
            )
    finished_calls[site, key // 8] += [call] * (call["score"] is not None)
violations["U36 several seeds in one trial at one site"] = [
    trial_id for trial_id, values in seeds.items() if len(values) > 1
]
unfinished_count = sum(row.outcome in (OPEN, WAITING) for row in rows.values())
for site in set(range(site_count)) - stopped_sites:
    if (count := len(list(directory.glob(f"data/s{site:02}/checkpoints/*")))) > unfinished_count:
        violations["U39 checkpoints of ended trials"].append((site, count, unfinished_count))
    if (count := len(list(directory.glob(f"data/s{site:02}/round-secrets/*")))) > 64:
        violations["V47 secrets of ended rounds"].append((site, count))
    models = [
        json.loads(path.read_text())
        for path in directory.glob(f"data/s{site:02}/studies/*/*/model.json")
    ]
    for name, study in final_studies.items():
        if (
            study["ended_time"]
            and name not in shared_names
            and study["ended_time"] < last_read_time - 30
            and (result := study["recommendation"])
            and site < config["datasets"][study["dataset"]]
        ):
            counts["winner checkpoints"] += 1
            if [
                result["params"]["x"],
                result["params"]["y"],
                study["spec"]["rung_epochs"][-1],
            ] not in models:
                first_time = max(disk_times[f"s{site:02}"], default=0)
                has_trained = any(
                    (call["site"], call["study"]) == (site, name)
                    and call["score"] is not None
                    and call["time"] > first_time
                    for call in calls.values()
                )
                violations[
                    "S43 winner checkpoint missing"
                    + " at a site without a training of the study" * (not has_trained)
                ].append((name, site))

# A stall: a study runs, K sites respond and have a free slot, and no evaluation of its own trains,
# opens or closes.
busy_counts = np.zeros((site_count, len(times)))
for call in calls.values():
    busy_counts[call["site"], (times >= call["time"]) & (times <= call["last_time"])] += 1
for name in state_changes.keys() - shared_names:
    changes = state_changes[name]
    is_idle = np.zeros(len(times), bool)
    for time, state, _ in changes:
        is_idle[times >= time] = state == "running" and definitions[name].spec.sampler != "external"
    is_idle &= (is_responding & (busy_counts < config["slot_count"]))[
        : config["datasets"][definitions[name].dataset]
    ].sum(axis=0) >= [get_cohort_size(time) for time in times]
    for key in [key for key in rows if studies[key] == name]:
        for first_time, last_time in [
            (rows[key].opened,) * 2,
            (rows[key].closed,) * 2,
            *((call["time"], call["last_time"]) for call in calls_by_key[key]),
        ]:
            is_idle[(times >= first_time - STEP_SECONDS) & (times <= last_time + STEP_SECONDS)] = (
                False
            )
    edges = np.flatnonzero(np.diff(np.r_[False, is_idle, False])).reshape(-1, 2) * STEP_SECONDS
    violations["C58 stall"] += [
        (name, first, last) for first, last in edges.tolist() if last - first > STALL_SECONDS
    ]

settled_time, client_calls = last_read_time - 10, by_kind["call"]
released_settings = {
    (studies[key], params[studies[key], row.trial]["x"], get_epochs(key), row.mean)
    for key, row in released.items()
    if (studies[key], row.trial) in params
}
counts.update({"client calls": len(client_calls), "webhook deliveries": len(by_kind["webhook"])})
counts.update(
    {
        "views": len(by_kind["view"]),
        "prunes": sum(outcome == PRUNED for _, outcome in end_times.values()),
    }
)
checks = [
    check_features.check_requests(client_calls, final_studies, site_count, released_settings),
    check_features.check_constraints(final_studies, site_count),
    check_features.check_quotas(client_calls),
    read_workloads.check_views(by_kind["view"]),
    read_workloads.check_final_views(by_kind["final"], settled_time),
    check_features.check_isolation(calls.values()),
    check_features.check_shared_models(
        client_calls, final_studies, read_events("joint-models.jsonl"), shared_releases, site_count
    ),
]
checks += [check_features.check_webhook(by_kind["webhook"], final_studies, settled_time)] * config[
    "has_features"
]
checks += [
    check_features.check_site(directory, f"s{site:02}", final_studies, settled_time)
    for site in range(0, site_count, max(3, site_count // 6))
    if site not in stopped_sites
]
for promise, item in itertools.chain(*checks):
    violations.setdefault(promise, []).append(item)

violations = {name: items for name, items in violations.items() if items}
print("counts", dict(counts))
for name, items in violations.items():
    print(
        "VIOLATION",
        name,
        len(items),
        *[
            f"\n    {str(item)[:300]}"
            for item in items[
                : 1
                if "as the winner" in name or "without a training" in name or "O17 check" in name
                else int(os.environ.get("SHOWN_COUNT", 5))
            ]
        ],
    )
if not mutation:
    (directory / "summary.json").write_text(
        json.dumps(
            {
                "counts": counts,
                "violations": {name: len(items) for name, items in violations.items()},
                "abandonments": details,
            }
        )
    )
sys.exit(bool(violations))
