"""P0: searches all that the coordinator receives and stores for each site's scores."""

import struct

import numpy as np
import pytest
from msgspec.structs import replace

from blindtune.coordinator.runtime.snapshot import capture_snapshot
from blindtune.crypto import checksums, masks
from blindtune.crypto.fixed_point import SCALE
from blindtune.crypto.shamir import SECRET_SIZE
from blindtune.privacy.effective_size import MIN_SPLIT_WEIGHT
from blindtune.privacy.exposure import BASE_SPLIT_WEIGHT
from blindtune.protocol import messages
from blindtune.simulation.scenario_faults import (
    KillLeader,
    WipeSites,
)
from tests.deterministic.faults import (
    ResetConnections,
)
from tests.deterministic.verdict import compute_plaintext
from tests.virtual.support import build_cluster, run_without_failures


def remove_own_pad(message):
    """Remove the sender's zero pad: with 3 random bytes of the next one, it resembles an int64."""
    if not isinstance(message, messages.Submit):
        return message
    pads = [message.pads[i : i + SECRET_SIZE] for i in range(0, len(message.pads), SECRET_SIZE)]
    return replace(message, pads=b"".join(filter(any, pads)))


def find_exposed_scores(is_split):
    """Return the encodings of scores that occur, and the submitted values that are near one."""
    cluster = build_cluster(
        site_count=6,
        minimum_cohort_size=5 if is_split else 4,
        group_size=2,
        dropout_probability=0.1,
        faults=(
            ResetConnections(at_seconds=0.0, duration_seconds=100.0, sites=(0, int(is_split))),
            KillLeader(at_seconds=1.2, duration_seconds=1.0),
            WipeSites(at_seconds=1.0, duration_seconds=0.2, sites=(5, 6)),
        ),
    )
    received = []

    def record_message(site_index, message):
        received.append(remove_own_pad(message))
        return message

    cluster.network.intercept_message = record_message
    verdict = run_without_failures(cluster)
    assert verdict.counts["fallback_total" if is_split else "grouped_total"] > 0
    stored = [array.tobytes() for array in capture_snapshot(verdict.state).values()]
    content = b"".join([*map(messages.encode_message, received), *cluster.log.payloads, *stored])
    patterns, terms = set(), verdict.state.catalog.terms[0]
    for site in cluster.sites:
        for part in site.contributions.values():
            if 0 < part.score < 1:
                value = compute_plaintext(terms, part.score)
                split_value = compute_plaintext(terms, part.score, BASE_SPLIT_WEIGHT)
                patterns.add(f"{part.score:.6f}"[:-1].encode())
                for order in "<>":
                    patterns.add(struct.pack(f"{order}d", part.score))
                    patterns.add(struct.pack(f"{order}f", part.score))
                    patterns.add(struct.pack(f"{order}q", value))
                    patterns.add(struct.pack(f"{order}q", value + part.noise))
                    patterns.add(struct.pack(f"{order}q", split_value + part.noise))
                # This value has two bytes. In big-endian order, which no array uses, it can equal
                # the zeros of a float and the start of the next field's name.
                low_value = compute_plaintext(terms, part.score, MIN_SPLIT_WEIGHT)
                patterns.add(struct.pack("<q", low_value + part.noise))
    assert len(patterns) > 100
    submitted = [message for message in received if isinstance(message, messages.Submit)]
    values = np.concatenate([message.masked_values[:-1] for message in submitted]).astype(np.int64)
    # A masked value is uniform over 64 bits, and so is the difference of two.
    differences = np.diff(np.sort(np.append(values, 0)))
    return [pattern for pattern in patterns if pattern in content], differences < 4 * SCALE


@pytest.mark.parametrize("is_split", [False, True])
def test_the_coordinator_holds_no_score(is_split):
    exposed_patterns, is_near = find_exposed_scores(is_split)
    assert exposed_patterns == []
    assert not is_near.any()


def test_the_search_finds_the_scores_of_an_unmasked_protocol(monkeypatch):
    def generate_zeros(seeds, digest, length):
        yield np.zeros((len(seeds), length), "u8")

    for module in (checksums, masks):
        monkeypatch.setattr(module, "generate_masks", generate_zeros)
    exposed_patterns, is_near = find_exposed_scores(is_split=False)
    assert len(exposed_patterns) > 10
    assert is_near.all()
