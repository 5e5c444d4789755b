"""The checker's record of which sites were assigned each evaluation."""

from types import SimpleNamespace

import numpy as np

from blindtune.protocol.messages import Assignment, LogPosition
from blindtune.simulation.checker.assignments import AssignmentTable


def test_a_delayed_sync_does_not_restore_an_earlier_assignment():
    ids = np.array([8])
    updates = [
        (
            SimpleNamespace(
                position=LogPosition(log_index, b"", 1), assignments=[Assignment(ids, sites)]
            ),
            time,
        )
        for log_index, sites, time in [(1, b"\x03", 1.0), (3, b"\x06", 2.0), (2, b"\x03", 3.0)]
    ]
    table = AssignmentTable(ids, updates, 3)
    assert (table.last_sites.tolist(), table.last_times.tolist()) == ([[6]], [2.0])


def test_a_delayed_sync_does_not_postpone_an_assignment_that_a_site_saw():
    ids = np.array([8])
    updates = [
        (
            SimpleNamespace(
                position=LogPosition(log_index, b"", 1), assignments=[Assignment(ids, b"\x03")]
            ),
            time,
        )
        for log_index, time in [(2, 2.0), (1, 30.0)]
    ]
    assert AssignmentTable(ids, updates, 3).last_times.tolist() == [2.0]
