"""Writes `format_5_round.msgpack`. Run it in a checkout of 0.5.0, with the output path."""

import sys
from pathlib import Path

import msgspec
import numpy as np

from blindtune.protocol import messages, records, share_holder
from blindtune.protocol.round_preparation import RoundPreparation
from blindtune.protocol.round_submissions import RoundSubmissions
from tests.lying_coordinator.coordinator import LyingCoordinator

if __name__ == "__main__":
    share_holder.MIN_PACKED_SITE_COUNT = 0
    coordinator, ranks = LyingCoordinator(13, 11, 0), np.array([2, 0, 3, 1], np.uint8)
    plan = coordinator.submit_round(coordinator.start_trials(4), deadline_ranks=ranks)
    preparation = RoundPreparation(coordinator.roster, plan.round_id, b"")
    submissions = RoundSubmissions(coordinator.roster, preparation, plan)
    for index, site in coordinator.sites.items():
        preparation.add_escrow(index, site.rounds[0].escrow)
        submissions.add_submission(index, site.rounds[0].submission)
    commit = submissions.create_commit(np.arange(13) > 0, 1)
    sites = list(coordinator.sites.values())
    sample = {
        "plan": messages.encode_message(plan),
        "commit": records.encode_record(0.0, commit),
        "secrets": [site.rounds[0].encode_secrets() for site in sites],
        "totals": sum(site.submissions[0].remove_masks() for site in sites[1:]).tolist(),
    }
    Path(sys.argv[1]).write_bytes(msgspec.msgpack.encode(sample))
