"""Properties of the message, log record and ledger entry decoders."""

import contextlib

import msgspec
import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from hypothesis.extra.numpy import arrays

from blindtune.protocol import messages, records
from blindtune.protocol.codec import RemoteProtocolError, encode_struct
from blindtune.site.ledger import entries as ledger_entries

IDS = np.array([2**35, 2**35 + 8, 2**35 + 70_000])
POSITION = messages.LogPosition(7, bytes(32), 1)
TERMS = messages.StudyTerms(0, "a", "b", {"x": {"type": "int"}}, True, (0, 1), (1,), (0.5,), None)
UPDATE = messages.Update(
    POSITION, 9, [TERMS], IDS, np.zeros(3, np.uint8), IDS, IDS % 2, np.array([0.1]), [4]
)
PLAN = messages.Plan(3, b"\x07", True, 1, IDS, b"\x07" * 3, bytes(32))
SAMPLES = [
    (messages.decode_coordinator_message, RemoteProtocolError, encode_struct(message))
    for message in (UPDATE, PLAN, messages.Sync(UPDATE, b"", IDS, IDS, [1]))
]
SAMPLES += [
    (messages.decode_site_message, RemoteProtocolError, encode_struct(message))
    for message in (
        messages.Decline(IDS, messages.DeclineReason.BUDGET),
        messages.Submit(3, IDS.astype(np.uint64), bytes(64), bytes(32), IDS.astype(np.uint64)),
    )
]
SAMPLES += [
    (records.decode_record, records.LogFormatError, records.encode_record(1.0, event))
    for event in (
        records.RoundPlanned(PLAN),
        records.TrialsStarted(1, np.arange(2000), IDS / 3),
    )
]
SAMPLES.append(
    (
        ledger_entries.decode_entry,
        ledger_entries.LedgerFormatError,
        encode_struct(ledger_entries.UpdateReceived(UPDATE)),
    )
)


@settings(deadline=None)
@given(
    arrays(np.int64, st.integers(0, 2000)),
    arrays(np.float64, st.integers(0, 2000)),
)
def test_arrays_survive_narrowing(integers, floats):
    payload = records.encode_record(0.0, records.TrialsStarted(0, integers, floats))
    event = records.decode_record(payload).event
    np.testing.assert_array_equal(event.study_indices, integers, strict=True)
    np.testing.assert_array_equal(event.codes, floats, strict=True)


def test_nearby_ids_and_float32_values_are_narrowed():
    event = records.TrialsStarted(0, 2**35 + np.arange(1000), np.arange(1000) / 4)
    assert len(records.encode_record(0.0, event)) < 1000 * (2 + 4) + 200


@pytest.mark.parametrize(("decode", "error_type", "payload"), SAMPLES)
@settings(deadline=None, max_examples=200)
@given(st.data())
def test_a_damaged_payload_raises_only_the_decoder_error(decode, error_type, payload, data):
    assert isinstance(decode(payload), msgspec.Struct)
    damaged = bytearray(payload)
    for _ in range(data.draw(st.integers(1, 3))):
        start = data.draw(st.integers(0, len(damaged)))
        damaged[start : start + data.draw(st.integers(0, 3))] = data.draw(st.binary(max_size=3))
    with contextlib.suppress(error_type):
        assert isinstance(decode(bytes(damaged)), msgspec.Struct)


@pytest.mark.parametrize(("decode", "error_type", "payload"), SAMPLES)
def test_every_truncation_is_refused(decode, error_type, payload):
    for length in range(len(payload)):
        with pytest.raises(error_type):
            decode(payload[:length])


def test_an_array_of_another_type_is_refused():
    payload = encode_struct(messages.Submit(3, np.zeros(2), bytes(64), b"", np.zeros(1, np.uint64)))
    with pytest.raises(RemoteProtocolError, match="expected an array of uint64"):
        messages.decode_site_message(payload)


def test_a_record_of_another_format_version_is_refused():
    payload = encode_struct(records.LogRecord(7, 0.0, records.RoundOpened(1)))
    with pytest.raises(records.LogFormatError, match="format_version"):
        records.decode_record(payload)
