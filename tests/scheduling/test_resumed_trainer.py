"""The end of a suspension must not turn a cancellation into an abandonment."""

from unittest.mock import Mock

import numpy as np

from blindtune.coordinator.scheduling.scheduler import Scheduler
from blindtune.protocol.messages import NO_IDS, Decline, DeclineReason


def test_pending_declines_are_closed_before_their_suspension_is_cleared():
    scheduler = Mock(_has_declines=False)
    for ids in (np.array([8]), NO_IDS):
        Scheduler.handle_message(scheduler, 0, Decline(ids, DeclineReason.TRAINER_SUSPENDED), 0.0)
    names = [call[0] for call in scheduler.mock_calls if "decline" in call[0]]
    assert names == ["progress.add_decline", "_close_declined", "progress.add_decline"]
