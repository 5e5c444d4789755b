"""The link roofline of one site, from the sizes of encoded messages."""

import itertools
import math

import numpy as np

from benchmarks.aggregation.blindtune_round import MeasuredRound
from benchmarks.aggregation.consortium import SETTING_COUNT, STUDY_COUNT
from blindtune.protocol import messages
from blindtune.schema.space import SearchSpace
from blindtune.schema.study import MAX_RUNG_COUNT, Outcome

# With rungs at a reduction factor of 3, a trial has 1 + 1/3 + 1/9 + 1/27 evaluations.
NEW_TRIALS_PER_DECISION = 27 / 40
READY_MESSAGES_PER_ROUND = 10
LOG_ENTRIES_PER_ROUND = 5
SPACE = SearchSpace({f"x{i}": {"type": "float", "low": 0, "high": 1} for i in range(SETTING_COUNT)})
# Upper bounds: a masked WebSocket header, a TLS 1.3 record, and IPv4 + TCP with timestamps.
_WEBSOCKET_HEADER_SIZE = 14
_TLS_RECORD_SIZE, _TLS_OVERHEAD = 2**14, 22
_SEGMENT_SIZE, _SEGMENT_OVERHEAD = 1448, 52


def add_transport_overhead(message_size):
    """Return the IP bytes of one message. TCP acknowledgements are not counted."""
    size = message_size + _WEBSOCKET_HEADER_SIZE
    size += math.ceil(size / _TLS_RECORD_SIZE) * _TLS_OVERHEAD
    return size + math.ceil(size / _SEGMENT_SIZE) * _SEGMENT_OVERHEAD


def _draw_open_ids(trials, count, rng):
    return np.sort(rng.choice(trials.evaluation_ids, count, replace=False))


def _build_update(trials, decision_count, rng):
    """Return the steady-state update: each decision promotes its trial or starts a new one."""
    new_count = round(NEW_TRIALS_PER_DECISION * decision_count)
    new_ids = trials.evaluation_ids[-1] + MAX_RUNG_COUNT * np.arange(1, new_count + 1)
    closed_ids = _draw_open_ids(trials, decision_count, rng)
    is_promoted = rng.permutation(decision_count) >= new_count
    opened_ids = np.concatenate([closed_ids[is_promoted] + 1, new_ids])
    return messages.Update(
        position=messages.LogPosition(10**5, bytes(32), 1),
        trial_limit=int(new_ids[-1]) // MAX_RUNG_COUNT + 1,
        studies=[],
        closed_ids=closed_ids,
        outcomes=np.where(is_promoted, Outcome.PROMOTED, Outcome.PRUNED).astype(np.uint8),
        opened_ids=opened_ids,
        study_indices=np.sort(rng.integers(STUDY_COUNT, size=new_count)),
        codes=SPACE.sample_codes(rng, new_count).ravel(),
        ended_round_ids=[2**32],
        hash_prefixes=bytes(LOG_ENTRIES_PER_ROUND * messages.HASH_PREFIX_SIZE),
        waiting_ids=_draw_open_ids(trials, decision_count, rng),
        assignments=[messages.Assignment(opened_ids, b"")],
        trial_numbers=np.arange(new_count),
    )


def _measure_encoded_sizes(*batch):
    return [len(messages.encode_message(message)) for message in batch]


def measure_message_sizes(consortium, decision_count, dropout_count, rng):
    """Return the size of each message of one round, by direction and message type."""
    measured = MeasuredRound(consortium, decision_count, dropout_count, rng)
    upload = {name: [size] for name, size in measured.upload_bytes.items()}
    download = {name: [size] for name, size in measured.download_bytes.items()}
    ready_count = decision_count // READY_MESSAGES_PER_ROUND
    upload["Ready"] = _measure_encoded_sizes(
        *(
            messages.Ready(_draw_open_ids(consortium.trials, ready_count, rng))
            for _ in range(READY_MESSAGES_PER_ROUND)
        )
    )
    download["Update"] = _measure_encoded_sizes(
        _build_update(consortium.trials, decision_count, rng)
    )
    return {"up": upload, "down": download}


def _sum_sizes(sizes_by_type):
    sizes = list(itertools.chain(*sizes_by_type.values()))
    return {name: sum(type_sizes) for name, type_sizes in sizes_by_type.items()} | {
        "all messages": sum(sizes),
        "with transport": sum(map(add_transport_overhead, sizes)),
    }


def print_roofline(consortium, dropout_count, megabits_per_second, rng):
    """Fit bytes = fixed + slope * decisions to two rounds, and solve for the link's rate."""
    counts = 1000, 3000
    rounds = [measure_message_sizes(consortium, count, dropout_count, rng) for count in counts]
    print(f"{consortium.roster.site_count} sites: bytes per round + bytes per decision")
    for direction in ("up", "down"):
        small, large = (_sum_sizes(sizes[direction]) for sizes in rounds)
        lines = {name: np.polyfit(counts, [small[name], large[name]], 1) for name in small}
        for name, (slope, fixed) in lines.items():
            print(f"  {direction:<5}{name:<16}{fixed:8.0f} + {slope:z5.1f}")
        slope, fixed = lines["with transport"]
        for round_rate in (0.5, 1, 2):
            rate = max(megabits_per_second * 1e6 / 8 - round_rate * fixed, 0) / slope
            print(f"  {direction:<5}limit at {round_rate} rounds/s: {rate:.0f} decisions/s")
