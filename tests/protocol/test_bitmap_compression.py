import msgspec
import numpy as np
import pytest

from blindtune.protocol import plan_builder, records
from blindtune.protocol.bitmap_compression import compress_cohorts, compress_split_members
from blindtune.protocol.bitmaps import encode_bitmap
from blindtune.protocol.codec import RemoteProtocolError
from blindtune.protocol.messages import Plan, decode_coordinator_message, encode_message
from tests.privacy.test_exposure import Leader

# In bytes, of 60 groups that are each absent with probability 0.12.
ENTROPY = -60 * (0.12 * np.log2(0.12) + 0.88 * np.log2(0.88)) / 8


def create_plan(count, site_count):
    """Return a plan, and its uncompressed bitmaps."""
    rng = np.random.default_rng(count)
    indices = rng.permutation(site_count) // 4
    groups = rng.random((count, indices.max() + 1)) < 0.8
    members = (rng.random((count, site_count)) < 0.9) & ~groups[:, indices]
    plan = Plan(
        1, b"", True, 0, np.arange(count), compress_cohorts(groups),
        split_members=compress_split_members(members, groups, indices),
    )  # fmt: skip
    return plan, (encode_bitmap(groups), encode_bitmap(members))


@pytest.mark.parametrize("site_count", [3, 13, 240])
@pytest.mark.parametrize("count", [1, 7, 1001])
def test_bitmaps_survive_messages_and_log_records(count, site_count):
    plan, expected = create_plan(count, site_count)
    logged = records.decode_record(records.encode_record(0.0, records.RoundPlanned(plan)))
    for copy in (plan, decode_coordinator_message(encode_message(plan)), logged.event.plan):
        assert (copy.cohorts, copy.split_members) == expected
        assert encode_message(copy) == encode_message(plan)


@pytest.mark.parametrize(
    ("offline_count", "absence", "ratio"), [(0, 0.0315, 1.1), (24, 0.0315, 2), (80, 0, 0.2)]
)
def test_plans_are_near_the_entropy_of_whole_groups(offline_count, absence, ratio):
    leader, rng = Leader(240, 160), np.random.default_rng(0)
    is_online = rng.permutation(240) >= offline_count
    ready = is_online & (rng.random((2000, 240)) >= absence)
    ids, balances = leader.replace_trials(2000), leader.get_balances()
    cohorts = plan_builder.add_split_members(leader.dataset, ready, 160, balances)
    plan = plan_builder.create_plan(
        1, is_online, leader.dataset, ids, 0 * ids, cohorts, 0, leader.catalog, balances, 160
    )
    assert len(encode_message(plan)) < 2000 * ratio * ENTROPY


@pytest.mark.parametrize(
    ("index", "value"),
    [(0, 2**40), (0, 0), (0, 1000), (1, 239), (2, b"\1"), (2, b""), (3, b"damaged"), (3, None)],
)
def test_damaged_bitmaps_are_a_protocol_error(index, value):
    plan, _ = create_plan(1001, 240)
    plan.split_members.encoded = list(msgspec.structs.astuple(plan.split_members.encoded))
    plan.split_members.encoded[index] = value
    with pytest.raises(RemoteProtocolError, match="invalid coordinator message"):
        decode_coordinator_message(encode_message(plan))
