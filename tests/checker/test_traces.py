"""Alters the evidence of a correct run, and expects the checker to report each change."""

import copy
import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace

from blindtune.privacy.planner import SiteBudget
from blindtune.protocol import messages
from blindtune.protocol.messages import Commit, Plan, Update
from blindtune.schema.study import Outcome
from blindtune.simulation.checker.promises import check_promises
from blindtune.simulation.trace import events
from blindtune.simulation.trace.packing import pack_integers, unpack_integers
from tests.deterministic.scenario import LARGE_BUDGET
from tests.deterministic.verdict import build_evidence, publish_results
from tests.virtual.support import build_cluster, run_without_failures


@pytest.fixture(scope="module")
def finished_run():
    cluster = build_cluster(site_count=6, minimum_cohort_size=4, group_size=2)
    state = run_without_failures(cluster).state
    return build_evidence(cluster), publish_results(cluster, state)


def check_altered(finished_run, alter_traces=lambda traces: None, **evidence_fields):
    evidence, results = finished_run
    traces = copy.deepcopy(evidence.traces)
    alter_traces(traces)
    altered = dataclasses.replace(evidence, traces=traces, **evidence_fields)
    return "\n".join(check_promises(altered, lambda: results).violations)


def is_kind(event, kind):
    return getattr(event, "kind", type(event).__name__) == kind


def change_position(update, **fields):
    return {"position": replace(update.position, **fields)}


@pytest.mark.parametrize(
    ("get_changes", "expected"),
    [
        (
            lambda message: change_position(message, entry_hash=bytes(32)),
            "different entries at log",
        ),
        (
            lambda message: change_position(message, index=999 - message.position.index),
            "accepted log index",
        ),
        (
            lambda message: {
                "studies": [replace(terms, trainer="other") for terms in message.studies]
            },
            "different terms",
        ),
        (
            lambda message: {
                "studies": [replace(terms, dataset="other") for terms in message.studies]
            },
            "another dataset's groups",
        ),
        (lambda message: {"codes": message.codes / 2}, "different settings"),
        (
            lambda message: {"outcomes": message.outcomes * 0 + Outcome.PRUNED.value},
            "two decisions",
        ),
    ],
)
def test_updates_that_differ_at_one_site(finished_run, get_changes, expected):
    def alter_traces(traces):
        for index, event in enumerate(traces.events[0]):
            if is_kind(event, "Update") or is_kind(event, "Sync"):
                message = traces.load_message(event.digest)
                update = getattr(message, "update", message)
                update = replace(update, **get_changes(update))
                message = replace(message, update=update) if event.kind == "Sync" else update
                traces.payloads[event.digest[::-1]] = messages.encode_message(message)
                traces.events[0][index] = replace(
                    event, digest=event.digest[::-1], time=event.time - 0.01
                )

    assert expected in check_altered(finished_run, alter_traces)


def select_new_trials(update):
    return update.opened_ids[len(update.opened_ids) - len(update.study_indices) :]


@pytest.mark.parametrize(
    ("message_type", "field_name", "get_value", "expected"),
    [
        (
            Update,
            "opened_ids",
            lambda message: np.r_[message.closed_ids, message.opened_ids],
            "opened again",
        ),
        (
            Update,
            "opened_ids",
            lambda message: np.r_[message.waiting_ids + 1, message.opened_ids],
            "before the decision",
        ),
        (
            Update,
            "opened_ids",
            lambda message: np.r_[8, message.opened_ids],
            "ran without settings",
        ),
        (Update, "opened_ids", select_new_trials, "did not get its next rung"),
        (
            Update,
            "outcomes",
            lambda message: message.outcomes * 0 + Outcome.PRUNED.value,
            "ran again after it had ended",
        ),
        (
            Update,
            "outcomes",
            lambda message: message.outcomes * 0 + Outcome.ABANDONED.value,
            "two decisions",
        ),
        (
            Update,
            "confirmation_ids",
            lambda message: message.opened_ids,
            "a confirmation is not a new",
        ),
        (Update, "assignments", lambda message: [], "more often than it was assigned"),
        (
            Plan,
            "evaluation_ids",
            lambda message: message.evaluation_ids + 4,
            "an unassigned evaluation",
        ),
        (Commit, "survivors", lambda message: bytes([0b011111]), "a part of a group"),
        (Commit, "survivors", lambda message: bytes([0b000011]), "fewer than K = 4 sites"),
        (Plan, "slack", lambda message: 0, "another noise_sd"),
    ],
)
def test_messages_that_break_a_rule(finished_run, message_type, field_name, get_value, expected):
    def alter_traces(traces):
        for digest in traces.payloads:
            if isinstance(message := traces.load_message(digest), message_type):
                altered = replace(message, **{field_name: get_value(message)})
                traces.payloads[digest] = messages.encode_message(altered)

    assert expected in check_altered(finished_run, alter_traces)


def send_unconfirmed_shares(event):
    return [replace(event, kind="Reveal")]


@pytest.mark.parametrize(
    ("replacements", "expected"),
    [
        ({"Submit": lambda event: []}, "a survivor that did not submit"),
        ({"Trained": lambda event: []}, "contributed without training"),
        (
            {
                "Trained": lambda event: [
                    replace(
                        event,
                        evaluation_ids=pack_integers(unpack_integers(event.evaluation_ids) % 8),
                    )
                ]
            },
            "an evaluation that never opened",
        ),
        (
            {"Commit": lambda event: [], "SealedShares": send_unconfirmed_shares},
            "precede its commit",
        ),
        (
            {
                "Commit": lambda event: [replace(event, digest=event.digest[::-1])],
                "SealedShares": send_unconfirmed_shares,
            },
            "after only 1 confirmations",
        ),
    ],
)
def test_events_that_break_a_rule_at_one_site(finished_run, replacements, expected):
    def alter_traces(traces):
        traces.payloads |= {digest[::-1]: payload for digest, payload in traces.payloads.items()}
        for kind, replace_event in replacements.items():
            traces.events[0] = [
                altered
                for event in traces.events[0]
                for altered in (replace_event(event) if is_kind(event, kind) else [event])
            ]

    assert expected in check_altered(finished_run, alter_traces)


def replace_sealed_shares(traces, confirmation_times, reveal_times):
    """Site i confirms and reveals that many seconds after its sealed shares, or never."""
    for site_index, site_events in traces.events.items():
        steps = ("Confirm", confirmation_times), ("Reveal", reveal_times)
        for index in reversed(range(len(site_events))):
            if is_kind(event := site_events[index], "SealedShares"):
                site_events[index : index + 1] = [
                    replace(event, kind=kind, time=event.time + times[site_index])
                    for kind, times in steps
                    if site_index < len(times)
                ]


@pytest.mark.parametrize(
    ("confirmation_times", "reveal_times", "expected"),
    [
        ([0, 0, 0, 0], [0.1] * 4, ""),
        ([0, 0, 0, 0], [0.1] * 3, "no total with K confirmations and t reveals"),
        ([0, 0, 0, 0], [0.1], "no total with K confirmations and t reveals"),
        ([0, 0, 0], [0.1, 0.1], "after only 3 confirmations"),
        ([0, 0, 0, 0.2, 0.2, 0.2], [0.1, 0.3, 0.3, 0.3], "after only 3 confirmations"),
        ([0], [0.1] * 6, "confirmations, with K = 4"),
    ],
)
def test_t_reveals_must_follow_k_confirmations(
    finished_run, confirmation_times, reveal_times, expected
):
    """K is 4. t is 2 in the first rounds, and then 4."""
    violations = check_altered(
        finished_run, lambda traces: replace_sealed_shares(traces, confirmation_times, reveal_times)
    )
    assert expected in violations and bool(violations) == bool(expected)


@pytest.mark.parametrize("late_count", [2, 3])
def test_sealed_shares_are_late_unless_k_sites_sent_them_in_time(finished_run, late_count):
    def delay_shares(traces):
        for site_index in range(late_count):
            traces.events[site_index] = [
                replace(event, time=event.time + 1000) if is_kind(event, "SealedShares") else event
                for event in traces.events[site_index]
            ]

    violations = check_altered(finished_run, delay_shares)
    assert ("released after its deadline" in violations) == (late_count == 3)


def test_a_training_that_starts_after_its_prune_arrived(finished_run):
    def alter_traces(traces):
        traces.events[0].sort(key=lambda event: isinstance(event, events.Trained))

    assert "a trial whose end it had seen" in check_altered(finished_run, alter_traces)


@pytest.mark.parametrize(
    ("name", "budget", "expected"),
    [
        ("default", SiteBudget(1000.0, 2000, 0.2), "with less than its minimum noise"),
        ("other", LARGE_BUDGET, "to a dataset that it does not have"),
    ],
)
def test_contributions_against_a_sites_policy(finished_run, name, budget, expected):
    profile = messages.SiteProfile(budget, 0, {name: messages.DatasetProfile(budget)})
    assert expected in check_altered(finished_run, profiles=[profile] * 6)
