"""A second promise checker. Of the product, it uses only the decoders of the stored formats.

Usage: python experiments/promise_check/check_run.py SCENARIO.toml OUTPUT_DIRECTORY
See journal/decisions/independent-promise-check.md.
"""

import csv
import json
import multiprocessing
import sys
import tomllib
from collections import Counter, defaultdict
from pathlib import Path

import numpy as np
from scipy.optimize import brentq
from scipy.stats import chi2

from blindtune.deployment.kits import load_site_kit
from blindtune.schema.evaluations import EvaluationColumns
from blindtune.schema.study import MAX_RUNG_COUNT, Outcome
from blindtune.simulation.trace.files import TraceReader
from blindtune.simulation.trace.packing import unpack_integers
from blindtune.site.ledger.entries import decode_entry
from blindtune.site.ledger.file import LEDGER_FILE_NAME, LedgerFile

SCENARIO, DIRECTORY = tomllib.loads(Path(sys.argv[1]).read_text()), Path(sys.argv[2])
CAMPAIGN = json.loads((DIRECTORY / "run/campaign/campaign.json").read_text())
START_TIME, DURATION = CAMPAIGN["start_time"], CAMPAIGN["end_time"] - CAMPAIGN["start_time"]
ROSTER = load_site_kit(DIRECTORY / "run/consortium/kits/sites/site-0").roster
SITE_COUNT, K = ROSTER.site_count, ROSTER.minimum_cohort_size
TRACES = TraceReader(DIRECTORY / "run/traces")
ROWS = sorted(
    csv.DictReader((DIRECTORY / "evaluations.csv").read_text().splitlines()),
    key=lambda row: int(row["evaluation_id"]),
)
IDS = np.array([row["evaluation_id"] for row in ROWS] + [2**62], np.int64)
# From docs/explanation-guarantees.md and the scheduler's rule 5.
LEASE_SECONDS, OVERDUE_SECONDS = 15, 10
LINKS = SCENARIO.get("links", {})
ROUND_TRIP_MS = max(item.get("round_trip_ms", 0) for item in [LINKS, *LINKS.get("overrides", [])])
CLOSING_SECONDS = 8 + 5 * ROUND_TRIP_MS / 1000 + 0.004 * SITE_COUNT
THRESHOLD = 2 * K - SITE_COUNT if max(ROSTER.colluder_count, 1) < 2 * K - SITE_COUNT else K
violations = defaultdict(list)


def find_rows(evaluation_ids):
    """Return indices of `ROWS`, or `len(ROWS)` for an evaluation that is not in the CSV."""
    rows = IDS.searchsorted(evaluation_ids)
    return np.where(IDS[rows] == evaluation_ids, rows, len(ROWS))


def parse_column(name):
    return np.array([float(row[name] or "nan") for row in ROWS] + [np.nan])


def unpack_bitmaps(data, row_count, width=SITE_COUNT):
    packed = np.frombuffer(data, np.uint8).reshape(row_count, -1)
    return np.unpackbits(packed, axis=1, count=width, bitorder="little").astype(bool)


def report_rows(description, is_violated):
    if is_violated[:-1].any():
        violations[description] += IDS[:-1][is_violated[:-1]].tolist()


def read_site(site_index):
    """Return one site's received and sent messages, and its values per evaluation."""
    received, sent, alarms = {}, [], []
    ready_times, end_times, decline_times = np.full((3, len(IDS)), np.inf, np.float32)
    start_times, scores = np.full((2, len(IDS)), np.nan, np.float32)
    has_refused = np.zeros(len(IDS), bool)
    for event in TRACES.read_events(site_index):
        name, time = type(event).__name__, event.time - START_TIME
        if name == "Received" and event.is_accepted and event.digest:
            received.setdefault(event.digest, time)
            if event.kind == "Update":
                rows = find_rows(TRACES.load_message(event.digest).closed_ids)
                end_times[rows] = np.minimum(end_times[rows], time)
        elif name == "Sent" and event.kind in ("Ready", "Decline"):
            rows = find_rows(unpack_integers(event.evaluation_ids))
            if event.kind == "Decline":
                decline_times[rows] = np.minimum(decline_times[rows], time)
            elif event.is_dropped:
                has_refused[rows] = True
            else:
                ready_times[rows] = np.minimum(ready_times[rows], time)
        elif name == "Sent" and event.round_id is not None:
            sent.append(("Dropped" if event.is_dropped else event.kind, event.round_id, time))
        elif name == "Trained":
            start_times[find_rows(unpack_integers(event.evaluation_ids))] = time
            has_refused[find_rows(unpack_integers(event.silent_ids))] = True
        elif name == "Alarm":
            alarms.append(event.text)
    if (path := DIRECTORY / f"run/data/site-{site_index}" / LEDGER_FILE_NAME).exists():
        with LedgerFile(path) as ledger:
            for payload in ledger.read_entries():
                if b"ScoresStored" in payload[:40]:
                    entry = decode_entry(payload)
                    scores[find_rows(entry.evaluation_ids)] = np.nan_to_num(entry.scores, nan=-1)
    matrices = ready_times, has_refused, scores, start_times, end_times, decline_times
    return received, sent, alarms, *matrices


def compute_epsilon(rho, delta):
    """Corollary 13 of Canonne, Kamath and Steinke (2020)."""
    orders = 1 + np.geomspace(1e-3, 1e5, 50_000)
    return (rho * orders + np.log1p(-1 / orders) - np.log(delta * orders) / (orders - 1)).min()


def select_responding(start_time, end_time):
    """Return the sites that no fault silenced in the interval; none without a replica majority."""
    is_responding = np.ones(SITE_COUNT, bool)
    is_responding[slice(*SCENARIO["sites"].get("offline_sites", (0, 0)))] = False
    for fault in SCENARIO.get("faults", []):
        is_outage = fault["kind"].endswith(("_sites", "_replicas"))
        is_outage &= 2 * fault.get("replica_count", np.inf) > SCENARIO.get("replica_count", 1)
        fault_end = fault["at_seconds"] + fault.get("duration_seconds", 0)
        if is_outage and fault["at_seconds"] <= end_time and fault_end >= start_time:
            is_responding[slice(*fault.get("sites", (0, SITE_COUNT)))] = False
    return is_responding


with multiprocessing.get_context("fork").Pool(3) as pool:
    received, sent, alarms, *matrices = zip(*pool.map(read_site, range(SITE_COUNT)), strict=True)
ready_times, has_refused, scores, start_times, end_times, decline_times = (
    np.array(item).T for item in matrices
)
means, noise_sds = parse_column("mean"), parse_column("noise_sd")
opened, deadlines, closed = (parse_column(f"{x}_seconds") for x in ("opened", "deadline", "closed"))
outcomes = np.array([Outcome[row["outcome"].upper()] for row in ROWS] + [0])
is_released = np.isfinite(means)
cohorts = unpack_bitmaps(
    b"".join(
        int(text or "0", 16).to_bytes((SITE_COUNT + 7) // 8, "little")
        for text in [*(row["cohort"] for row in ROWS), ""]
    ),
    len(IDS),
)
first_times, send_times = {}, defaultdict(lambda: np.full(SITE_COUNT, np.inf))
for site_index in range(SITE_COUNT):
    for digest, time in received[site_index].items():
        first_times[digest] = min(time, first_times.get(digest, np.inf))
    for kind, round_id, time in reversed(sent[site_index]):
        for step in ("Confirm", "Reveal") if kind == "SealedShares" else (kind,):
            send_times[step, round_id][site_index] = time
    for text in alarms[site_index]:
        violations["a site raised an alarm"].append(text)

# P3: everything that any site saw agrees with the researcher's final results.
plans, commits, terms, hashes, unclosed_ids = {}, {}, {}, {}, set()
assigned, seen_closed = np.zeros_like(cohorts), np.full(len(IDS), np.inf)
for digest, time in sorted(first_times.items(), key=lambda item: item[1]):
    message = TRACES.load_message(digest)
    message = getattr(message, "update", message)
    if (name := type(message).__name__) in ("Plan", "Commit"):
        table = plans if name == "Plan" else commits
        if table.setdefault(message.round_id, message) is not message:
            violations[f"P1: two different {name} messages"].append(message.round_id)
    elif name == "Update":
        terms |= {study.name: study for study in message.studies}
        position, rows = message.position, find_rows(message.closed_ids)
        if hashes.setdefault(position.index, position.entry_hash) != position.entry_hash:
            violations["P3: two entries at one log index"].append(position.index)
        if time < DURATION and (is_changed := outcomes[rows] != message.outcomes).any():
            violations["P3: a decision changed"] += message.closed_ids[is_changed].tolist()
        rows = np.append(rows, find_rows(message.waiting_ids))
        seen_closed[rows] = np.minimum(seen_closed[rows], time)
        unclosed_ids.update(message.opened_ids[find_rows(message.opened_ids) == len(ROWS)])
        for assignment in message.assignments:
            bitmap = assignment.sites.ljust(SITE_COUNT, b"\0")
            rows = find_rows(assignment.evaluation_ids)
            # An offer can move to other sites. Once its deadline runs, no site is released from it.
            assigned[rows] &= np.isfinite(assignment.deadline_time)
            assigned[rows] |= unpack_bitmaps(bitmap, 1)
follows_promotion = (np.roll(IDS, 1) == IDS - 1) & (np.roll(outcomes, 1) == Outcome.PROMOTED)
is_later_rung = (IDS % MAX_RUNG_COUNT > 0) & (parse_column("is_confirmation") == 0)
is_ordered = follows_promotion & (np.roll(closed, 1) <= opened)
report_rows("P3: a rung without an earlier promotion", is_later_rung & ~is_ordered)
has_ended = outcomes != Outcome.PROMOTED
has_rerun = (start_times > end_times).any(axis=1)
report_rows("P3: a site trained a trial that it saw end", has_ended & has_rerun)
exceeds_lease = np.fmax.reduce(start_times, axis=1) > end_times.min(axis=1) + LEASE_SECONDS
report_rows("P3: a training started over one lease after its trial", has_ended & exceeds_lease)

# P0, P1 and P2: recompute cohorts, means and charges from the plans that the sites served.
row_terms = [terms[row["study"]] for row in ROWS]
rungs = (IDS % MAX_RUNG_COUNT).tolist()
noise = np.array([item.total_noise[rungs[row]] for row, item in enumerate(row_terms)] + [np.inf])
usual_weights = np.ones(cohorts.shape, np.float32)
for row, item in enumerate(row_terms):
    usual_weights[row] = item.site_weights or 1
precisions, exposures, weights = np.zeros((3, *cohorts.shape), np.float32)
reveal_counts, quorum_times = np.zeros(len(IDS), int), np.full(len(IDS), np.inf)
attempts, dropped_out = np.zeros(len(IDS), int), np.zeros_like(cohorts)
submit_times = np.full(len(IDS), np.inf)
for round_id, plan in sorted(plans.items()):
    rows, groups = find_rows(plan.evaluation_ids), ROSTER.get_dataset(plan.dataset).group_indices
    whole = unpack_bitmaps(plan.cohorts, len(rows), groups.max() + 1)[:, groups]
    plan_weights, plan_noise = whole.astype(float), noise[rows]
    if plan.split_members:
        plan_weights += unpack_bitmaps(plan.split_members, len(rows)) * plan.split_weights[:, None]
        plan_noise *= plan.noise_factors
    plan_weights *= usual_weights[rows]
    has_submitted = np.isfinite(send_times["Submit", round_id])
    charges = (plan_weights * has_submitted / plan_noise[:, None]) ** 2
    precisions[rows] = np.maximum(precisions[rows], charges)
    exposures[rows] = np.maximum(exposures[rows], charges * ~whole)
    attempts[rows] += 1
    submit_times[rows] = np.minimum(submit_times[rows], send_times["Submit", round_id].min())
    dropped_out[rows] = np.isfinite(send_times["Dropped", round_id])
    if np.isfinite(send_times["Reveal", round_id]).any():
        survivors = unpack_bitmaps(commits[round_id].survivors, 1)[0]
        first_rank, withheld_classes = commits[round_id].scope
        is_unmasked = plan.get_evaluation_ranks() >= first_rank
        is_unmasked &= withheld_classes >> plan.get_evaluation_classes() & 1 == 0
        if (survivors & ~has_submitted).any():
            violations["P1: a survivor did not submit"].append(round_id)
        if (whole & survivors & np.isin(groups, groups[~survivors])).any():
            violations["P0: a group was split without an exposure charge"].append(round_id)
        rows, plan_weights = rows[is_unmasked], plan_weights[is_unmasked]
        reveal_counts[rows] += 1
        confirmation_times = np.fmin(
            *(send_times[step, round_id] for step in ("Confirm", "Reveal"))
        )
        quorum_times[rows] = max(
            np.sort(confirmation_times)[K - 1],
            np.sort(send_times["Reveal", round_id])[THRESHOLD - 1],
        )
        weights[rows] = plan_weights * survivors
report_rows("P1: shares revealed in two rounds", reveal_counts > 1)
report_rows("P1: fewer than K sites", (reveal_counts > 0) & ((weights > 0).sum(axis=1) < K))
effective_sizes = weights.sum(axis=1) ** 2 / (weights**2).sum(axis=1).clip(1e-30)
report_rows("P1: an effective size below K / 3", (reveal_counts > 0) & (effective_sizes < K / 3))
report_rows("P1: a cohort differs", is_released & ((weights > 0) != cohorts).any(axis=1))
report_rows(
    "P1: a release before K confirmations and t reveals",
    is_released & (quorum_times > closed + 0.1),
)
keys = Counter((row["study"], row["trial"], row["epochs"]) for row in ROWS if row["mean"])
if duplicates := [key for key, count in keys.items() if count > 1]:
    violations["P1: two releases of one study, trial and rung"] = duplicates
worst_scores = np.array([not item.maximize for item in row_terms] + [0], np.float32)
scores = np.where(weights > 0, np.where(scores == -1, worst_scores[:, None], scores), 0)
errors = (means - (weights * scores).sum(axis=1) / weights.sum(axis=1).clip(1e-30)) / noise_sds
report_rows("P1: a mean is over 6 noise_sd from the ledgers' scores", np.abs(errors) > 6)
errors = errors[np.isfinite(errors)]
if len(errors) and chi2.cdf((errors**2).sum(), len(errors)) < 1e-9:
    violations["P2: the noise is below noise_sd"].append(errors.std())
observation_count = 0
for path in sorted(Path(f"{DIRECTORY}.client").glob("*.npz")):
    columns = EvaluationColumns.decode_npz(path.read_bytes())
    has_mean, rows = np.isfinite(columns.means), find_rows(columns.evaluation_ids)
    is_decided = np.isin(columns.outcomes, (Outcome.PROMOTED, Outcome.PRUNED, Outcome.COMPLETED))
    if float(path.name.partition("-")[0]) > CAMPAIGN["end_time"]:
        # After a time limit, a download can be newer than the final results.
        has_mean &= rows < len(ROWS)
        is_decided &= (rows < len(ROWS)) & (outcomes[rows] != Outcome.WAITING)
    observation_count += has_mean.sum()
    if (has_mean & ((columns.means != means[rows]) | (columns.noise_sds != noise_sds[rows]))).any():
        violations["P1: a release that the client saw changed"].append(path.name)
    if (is_decided & (columns.outcomes != outcomes[rows])).any():
        violations["P3: a decision that the client saw changed"].append(path.name)


def select_false_declines(site_index, policy):
    """Return the declines of an enrolled site whose budget and share had room for all it held."""
    is_false = np.isfinite(times := decline_times[:, site_index])
    is_kept = precisions[:, site_index] > 0
    is_held = np.isinf(times) | np.isfinite(start_times[:, site_index])
    free_times = np.where(
        is_kept, np.inf, np.fmin(end_times[:, site_index], closed + LEASE_SECONDS)
    )
    # An unseen plan of a failed leader has a charge too.
    free_times[np.isfinite(ready_times[:, site_index]) & bool(SCENARIO.get("faults"))] = np.inf
    costs = 1.001 / (noise * policy["validation_records"]) ** 2 / 2
    budget = (
        brentq(lambda rho: compute_epsilon(rho, policy["delta"]) - policy["epsilon"], 0, 1e9)
        if policy["epsilon"]
        else 0
    )
    for row in np.flatnonzero(is_false[:-1]):
        spec = studies[ROWS[row]["study"]]["spec"]
        table = next(
            item for item in SCENARIO["studies"][::-1] if spec["name"].startswith(item["name"])
        )
        held = costs * (is_held & (opened <= times[row]) & (free_times >= times[row]))
        share = np.inf if spec["total_noise"] else spec["budget_fraction"]
        spent = max(
            held.sum() + costs[row], (held[names == spec["name"]].sum() + costs[row]) / share
        )
        is_false[row] = (
            spent <= budget
            and noise[row] >= policy.get("minimum_total_noise", 0.2)
            and site_index in range(*table.get("enrolled_sites", (SITE_COUNT,)))
        )
    return is_false


studies = {study["name"]: study for study in CAMPAIGN["studies"]}
names = np.array([row["study"] for row in ROWS] + [""])
budget_shares, spent_exposures = [], exposures.sum(axis=0, dtype=float)
for site_index, precision in enumerate(precisions.sum(axis=0, dtype=float)):
    policy = {"epsilon": 3.0, "delta": 1e-6, "validation_records": 2000, "exposure_budget": 50}
    policy |= SCENARIO.get("privacy", {})
    for override in policy.get("overrides", []):
        policy |= override if site_index in range(*override["sites"]) else {}
    rho = precision / policy["validation_records"] ** 2 / 2
    budget_shares.append(compute_epsilon(rho, policy["delta"]) / policy["epsilon"])
    if budget_shares[-1] > 1:
        violations["P2: a budget is overspent"].append(site_index)
    if spent_exposures[site_index] > policy["exposure_budget"]:
        violations["P0: an exposure budget is overspent"].append(site_index)
    report_rows(
        "P4: a site declined what it could afford", select_false_declines(site_index, policy)
    )

# P4: only the scenario's own outages, dropouts and the sites' declines excuse an abandonment.
is_abandoned, deadline_lengths = outcomes == Outcome.ABANDONED, np.zeros(len(IDS))
for index, row in enumerate(ROWS):
    study = studies[row["study"]]
    is_abandoned[index] |= row["outcome"] == "cancelled" and study["state"] != "cancelled"
    spec, epochs = study["spec"], int(row["epochs"])
    epochs -= spec["rung_epochs"][rungs[index] - 1] if is_later_rung[index] else 0
    training_seconds = spec["deadline_cost_factor"] * spec["seconds_per_epoch"] * epochs
    deadline_lengths[index] = spec["deadline_base_seconds"] + training_seconds
# A deadline has started before the first submission, whatever the results say.
is_extended = np.fmin(deadlines, np.inf) > submit_times + deadline_lengths
report_rows("P4: a deadline started after the first submission", is_extended)
for row in np.flatnonzero(closed > deadlines + OVERDUE_SECONDS):
    if select_responding(deadlines[row], deadlines[row] + OVERDUE_SECONDS).any():
        violations["P4: still open long after its deadline"].append(int(IDS[row]))
report_rows("P4: a release after its deadline", is_released & (closed > deadlines))
report_rows("P4: an abandoned evaluation has a mean", is_abandoned & is_released)
states = Counter(study["state"] for study in CAMPAIGN["studies"])
if unclosed_ids and "running" not in states:
    violations["P4: an evaluation never closed"] = sorted(unclosed_ids)
window = min(CLOSING_SECONDS, SCENARIO.get("aggregation", {}).get("deadline_base_seconds", 15))
abandonments = defaultdict(list)
for row in np.flatnonzero(is_abandoned):
    deadline = np.fmax(deadlines[row], closed[row])
    # Assigning fewer than K sites is no excuse.
    is_willing = (assigned[row] | (assigned[row].sum() < K)) & ~has_refused[row]
    is_willing &= decline_times[row] > deadline
    is_ready = ready_times[row] <= deadline - window
    in_window = is_willing & select_responding(deadline - window, deadline)
    throughout = is_willing & select_responding(opened[row], deadline)
    if (throughout & ~dropped_out[row]).sum() >= K:
        label = "P4: abandoned although K assigned sites responded from its offer on"
    elif (in_window & is_ready & ~dropped_out[row]).sum() >= K:
        label = "P4: abandoned although K ready sites responded in the closing window"
    elif max(throughout.sum(), (in_window & is_ready).sum()) >= K:
        label = "excused: dropouts in its last round left fewer than K"
    elif (is_willing & select_responding(deadline, deadline)).sum() >= K:
        label = "excused: K sites responded at the deadline, but were not ready in the window"
    elif (assigned[row] & select_responding(deadline, deadline)).sum() >= K:
        label = "excused: declines and withheld reports left fewer than K"
    else:
        label = "excused: fewer than K assigned sites responded at the deadline"
    if label.startswith("P4"):
        violations[label].append(int(IDS[row]))
    counts = in_window.sum(), (in_window & is_ready).sum(), attempts[row], reveal_counts[row]
    abandonments[label, int(closed[row] // 30)].append(
        (opened[row], deadline, closed[row], *counts)
    )

release_times = np.sort(np.append(closed[is_released], [0, DURATION]))
gap_indices = np.diff(release_times).argsort()[:-4:-1]
print(
    f"{DIRECTORY.name}: {DURATION:.0f} s, studies {dict(states)}, {is_released.sum()} releases, "
    f"{is_abandoned.sum()} abandoned, {observation_count} client observations\n"
    f"  {len(errors)} means recomputed, error {errors.std():.3f} noise_sd; most spent: "
    f"{max(budget_shares):.4f} of epsilon, exposure {spent_exposures.max():.2f}\n"
    f"  {(is_released & (closed > opened + deadline_lengths)).sum()} releases would be late if "
    f"deadlines ran from the offer; {(is_abandoned & np.isfinite(quorum_times)).sum()} abandoned "
    f"evaluations had t reveals; {len(unclosed_ids)} were open at the end\n"
    f"  longest intervals without a release: "
    f"{[release_times[index : index + 2].round(1).tolist() for index in gap_indices]}"
)
names = "offered", "due", "closed", "responding", "ready", "attempts", "revealed"
for (label, _), values in abandonments.items():
    ranges = zip(names, np.min(values, axis=0), np.max(values, axis=0), strict=True)
    print(f"  {len(values)} {label}:", ", ".join(f"{n} {a:.4g}-{b:.4g}" for n, a, b in ranges))
for description, examples in violations.items():
    print(f"  VIOLATION {description}: {len(examples)}, such as {examples[:3]}")
sys.exit(bool(violations))
