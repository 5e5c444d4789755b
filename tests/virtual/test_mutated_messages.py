"""Whatever one site puts into a field of a message, at worst its own connection closes."""

import copy
import math
import random
import typing

import msgspec
import numpy as np
import pytest

from blindtune.coordinator.api import site_views
from blindtune.coordinator.leader.commands import CreateStudy, convert_command
from blindtune.coordinator.runtime.gateway.site_limits import SiteLimits
from blindtune.coordinator.runtime.snapshot import capture_snapshot, restore_snapshot
from blindtune.protocol import messages
from blindtune.protocol.array_format import encode_array
from blindtune.protocol.codec import RemoteProtocolError, encode_struct
from blindtune.protocol.messages.tracebacks import Traceback
from blindtune.schema.study import StudyState
from tests.deterministic.scenario import build_study_spec
from tests.virtual.support import build_cluster, create_study

NUMBERS = (-1, 0, 1, 2**31, 2**62, 2**64 - 1, 1e-320, 1e30, 1e308, math.inf, math.nan)
NESTED = [msgspec.Raw(b"\x91" * depth + b"\x01") for depth in (20, 900, 100_000)]
ARRAYS = [
    np.zeros(0, np.int64),
    np.array([-1, -(2**63), 2**63 - 1]),
    np.arange(messages.MAX_OPEN_EVALUATIONS),
    np.arange(messages.MAX_OPEN_EVALUATIONS + 1),
    np.zeros(0, np.uint64),
    np.full(100_000, 2**64 - 1, np.uint64),
]
REPLACEMENTS = [
    *(None, True, "", "[" * 100_000, b"", bytes(2**20), [], [[]] * 300_000, [0] * 100_000),
    *(
        {},
        {"": {}},
        {"default": 1e30},
        {2**62: 1e30},
        dict.fromkeys(range(20_000), 1.0),
        {str(index): 0 for index in range(20_000)},
    ),
    *NUMBERS,
    *NESTED,
    *map(encode_array, ARRAYS),
]
SETTINGS = {
    "rate": {"type": "float", "low": 0.0, "high": 1.0},
    "depth": {"type": "int", "low": 1, "high": 4, "when": {"kind": ["a"]}},
    "kind": {"type": "categorical", "choices": ["a"]},
}
LIMITS = {"settings": SETTINGS, "metrics": [], "score_range": [0.0, 1.0], "max_epochs": 9}
# Honest sites send these only after a fault, so each replaces a message of the same phase.
SUBSTITUTES = {
    messages.Defer: (messages.Ready, lambda sent: messages.Defer(sent.evaluation_ids)),
    messages.Decline: (
        messages.Ready,
        lambda sent: messages.Decline(sent.evaluation_ids, messages.DeclineReason.TRAINER_FAILURE),
    ),
    messages.SpendingReport: (
        messages.Ready,
        lambda sent: messages.SpendingReport(
            {"default": {-1: 0.1, 0: 0.1}},
            sent.evaluation_ids,
            {0: 0.1},
        ),
    ),
    messages.SharedTracebacks: (
        messages.Ready,
        lambda sent: messages.SharedTracebacks([Traceback("study", b"", 0, 1, "ValueError")]),
    ),
    messages.HeldRounds: (
        messages.Acknowledge,
        lambda sent: messages.HeldRounds(1, [sent.round_id]),
    ),
    messages.Abstain: (messages.Submit, lambda sent: messages.Abstain(sent.round_id, np.arange(1))),
    messages.RejectMacs: (messages.Reveal, lambda sent: messages.RejectMacs(sent.round_id, b"\2")),
    messages.Seeds: (messages.Reveal, lambda sent: messages.Seeds(sent.round_id, b"\1", bytes(16))),
}


def list_paths(value, path=()):
    children = value.items() if isinstance(value, dict) else ()
    for key, child in enumerate(value) if isinstance(value, list) else children:
        yield (*path, key)
        yield from list_paths(child, (*path, key))


def list_frames(fields, path, rng):
    """Yield the encodings of `fields` with each replacement of the value at `path`."""
    parent = fields = copy.deepcopy(fields)
    for key in path[:-1]:
        parent = parent[key]
    value, similar = parent[path[-1]], []
    if isinstance(value, bytes):
        similar = [value[:-1], value + b"\0", b"\xff" * len(value), rng.randbytes(len(value))]
    for replacement in [*REPLACEMENTS, *similar]:
        parent[path[-1]] = replacement
        yield msgspec.msgpack.encode(fields)


def convert_to_fields(message):
    if isinstance(message, messages.Hello):
        dataset = msgspec.structs.replace(
            message.profile.datasets["default"],
            trainers={"virtual": ()},
            trainer_limits={"virtual": LIMITS},
        )
        profile = msgspec.structs.replace(
            message.profile,
            budget=dataset.budget,
            named_datasets={"default": dataset},
            allowed_studies=("*",),
            spent_exposure={"default": 0.0},
        )
        message = msgspec.structs.replace(message, profile=profile, held_round_ids=[0])
    return msgspec.msgpack.decode(encode_struct(message))


def is_accepted(frame):
    try:
        SiteLimits().decode_message(frame)
    except RemoteProtocolError:
        return False
    return True


def run_with_frame(message_type, create_frame):
    """Site 0 sends `create_frame(fields)` for its first `message_type`. The others must finish."""
    cluster = build_cluster(create_study(2), site_count=5, replica_count=1)
    sent_type, convert_message = SUBSTITUTES.get(message_type, (message_type, lambda sent: sent))
    originals = []

    def intercept_message(site_index, message):
        needs_reveal = sent_type in (messages.Confirm, messages.Reveal) and not originals
        if needs_reveal and isinstance(message, messages.SealedShares):
            return None
        if site_index or originals or not isinstance(message, sent_type):
            return message
        originals.append(convert_to_fields(convert_message(message)))
        return msgspec.Raw(create_frame(originals[0]))

    cluster.network.intercept_message = intercept_message
    assert cluster.run_campaign()
    state = restore_snapshot(capture_snapshot(cluster.find_leader().core.state))
    assert state.studies[0].progress.state == StudyState.COMPLETED
    assert convert_command(state, CreateStudy(build_study_spec("later")), state.time)
    site_views.build_offers(state)
    return originals[0]


def check_mutations(message_type, seed, runs_per_field):
    """The gateway judges every mutation. The leader gets `runs_per_field` of those that pass."""
    fields, rng = run_with_frame(message_type, msgspec.msgpack.encode), random.Random(seed)
    assert is_accepted(msgspec.msgpack.encode(fields))
    for path in list_paths(fields):
        frames = list(filter(is_accepted, list_frames(fields, path, rng)))
        for frame in rng.sample(frames, min(len(frames), runs_per_field)):
            print(path, frame[:400])
            assert run_with_frame(message_type, lambda _, frame=frame: frame) == fields


@pytest.mark.parametrize("message_type", typing.get_args(messages.SiteMessage))
def test_a_mutated_field_costs_at_most_the_connection(message_type):
    check_mutations(message_type, seed=0, runs_per_field=3)
