import pytest

from blindtune.store.etcd.member_state import MemberState
from blindtune.store.etcd.peers import ReplicaStatus
from blindtune.store.etcd.start_policy import StartAction, select_start_action
from blindtune.store.etcd.tail import Head

URL = "https://b:1"
CURRENT = MemberState(10, True, URL)


def create_status(member=CURRENT, known_generation=10, index=5, is_admitted=False):
    known_generations = {"b": known_generation}
    return ReplicaStatus(
        Head(index, b""), 0, None, member, known_generations, is_member_admitted=is_admitted
    )


EMPTY, STALE = create_status(None, 0, 0), create_status(MemberState(10, False, URL))
REBOOTED, VERIFIED = create_status(), create_status(is_admitted=True)
LONGER, KNOWS_LATER = create_status(index=6), create_status(known_generation=11)
MOVED = create_status(MemberState(10, True, "https://z:1"), is_admitted=True)
# The statuses of the replicas b, c, ..., where b decides. None is a replica that does not respond.
CASES = {
    "first start": ([EMPTY] * 3, StartAction.BOOTSTRAP),
    "a silent peer may have the data": ([EMPTY, EMPTY, None], StartAction.AWAIT_FIRST_START),
    "wiped disk": ([EMPTY, REBOOTED, None], StartAction.REJOIN),
    "two wiped disks": ([EMPTY, EMPTY, REBOOTED], StartAction.REJOIN),
    "restart of the process": ([VERIFIED, None, None], StartAction.RESUME),
    "reboot of all": ([REBOOTED] * 3, StartAction.RESUME),
    "reboot of a majority": ([REBOOTED, REBOOTED, None], StartAction.AWAIT_QUORUM),
    "a running peer may lag": ([REBOOTED, VERIFIED, None], StartAction.AWAIT_QUORUM),
    "reboot of four of five": ([REBOOTED] * 4 + [None], StartAction.AWAIT_QUORUM),
    "reboot during the first start": ([REBOOTED, EMPTY, EMPTY], StartAction.RESUME),
    "the shortest log starts last": ([REBOOTED, LONGER, LONGER], StartAction.DEFER),
    "a running peer needs the longest log": ([REBOOTED, VERIFIED, LONGER], StartAction.DEFER),
    "a stale peer cannot go first": ([REBOOTED, STALE, LONGER], StartAction.RESUME),
    "rollback": ([REBOOTED, REBOOTED, KNOWS_LATER], StartAction.REJOIN),
    "a peer outranks the marker": ([VERIFIED, KNOWS_LATER, None], StartAction.REJOIN),
    "rollback that was detected earlier": ([STALE, REBOOTED, REBOOTED], StartAction.REJOIN),
    "new address": ([MOVED, REBOOTED, None], StartAction.REJOIN),
}


@pytest.mark.parametrize(("statuses", "expected"), CASES.values(), ids=CASES)
def test_start_action(statuses, expected):
    responses = {name: status for name, status in zip("bcdef", statuses, strict=False) if status}
    assert select_start_action("b", URL, responses, len(statuses)) is expected


def test_only_the_lowest_name_founds_a_cluster():
    statuses = dict.fromkeys("abc", EMPTY)
    assert select_start_action("b", URL, statuses, 3) is StartAction.AWAIT_FIRST_START
