"""Writes one encoded sample of every log event and ledger entry, also of those that faults cause.

`create_samples` calls it. When only a type is added, run
`python -m tests.stored_formats.create_record_samples DIRECTORY`, which keeps the other samples.
"""

import json
import sys
from pathlib import Path
from typing import get_args

import numpy as np

from blindtune.protocol import records
from blindtune.protocol.site_faults import SiteFault
from blindtune.schema.failures import FailureCause
from blindtune.schema.quotas import Quota, QuotaOverride
from blindtune.schema.shared_models import ModelReference
from blindtune.site.ledger import entries
from tests.deterministic.cluster import VirtualCluster
from tests.deterministic.generator import generate_scenario

SEED_LIMIT = 400
TYPE_NAMES = {
    "log": {cls.__name__ for cls in get_args(records.LogEvent)},
    "ledger": {cls.__name__ for cls in get_args(entries.LedgerEntry)},
}
# The seeded schedules do not produce these.
OTHER_EVENTS = [
    records.ChargesReported(0, {"default": {1: 0.25, 2**56: 0.5}}, np.array([2**35])),
    records.ClockCorrected(-86400.0),
    records.ClockRead(-1.5, True, 30.0),
    records.OutageChanged([0]),
    records.CommandAccepted(0, bytes(range(16))),
    records.RequestRefused(bytes(range(16))),
    records.FailuresCharged({0: {"default": 0.25}}),
    records.LogRestored(has_new_roster=True),
    records.RollbackSuspected(),
    records.RollbackExcluded(),
    records.StudyExtended(0, 400, 0.2, 1500.0, 3600.0, 5000, 50),
    records.ResultUpdated(0),
    records.SiteFailuresReported(np.array([8]), [[3]]),
    records.ResultAccepted(0, "alice"),
    records.FinalStageStarted(0),
    records.ShareRaised(0, 0.25),
    records.ShareFreed(0),
    records.TrainingsOverdue(0, 16, True),
    records.DropoutPeriodStarted(0),
    records.OfferTimeoutsChanged(np.array([8]), np.array([16])),
    records.TotalsRejected(2**32),
    records.SiteExcluded(0, SiteFault.DISPUTES),
    records.StudyQueued(0, True),
    records.QuotaSet("alice", QuotaOverride(0.25, 2.0), "operator"),
    records.EqualQuotaSet(Quota(0.5, 3.0)),
    records.FailuresRecorded(0, FailureCause.UNFINISHED, *np.array([[3], [7], [1]])),
    records.StudiesDeclined(3, {0: [FailureCause.POLICY]}, [bytes(16)]),
    records.StudyStalled(0, "sites", "Waiting for sites."),
    records.NotificationsEnded([5]),
    records.TrialsEnqueued(0, np.array([0.25, 0.5])),
    records.EvaluationRequested(0, 0, 1, np.array([0.25, 0.5])),
    records.SearchFinished(0),
    records.StepsQueued(0, [records.QueuedStep(bytes(9), -1, True, False, 0)]),
    records.ModelAttached(0, 1, bytes(9), ModelReference("a" * 64, 100, "b" * 64, "c" * 128)),
    records.JobLeased(0, 1, 30.0),
    records.JobFailed(0, 1, "out of memory"),
    records.ModelsLost(0, [bytes(9)]),
]


def create_record_samples(samples):
    def add_events(events):
        for event in events:
            samples["log"][type(event).__name__] = records.encode_record(1e9, event).hex()

    retired = entries.FailureChargesRestored({"default": 0.25})  # Only format 3 wrote it.
    samples["ledger"].setdefault(type(retired).__name__, entries.encode_entry(retired).hex())
    for seed in range(SEED_LIMIT):
        add_events(OTHER_EVENTS)
        if all(samples[kind].keys() == names for kind, names in TYPE_NAMES.items()):
            return samples
        cluster = VirtualCluster(generate_scenario(seed))
        cluster.run_campaign()
        add_events(records.decode_record(payload).event for payload in cluster.log.payloads)
        for site in cluster.sites:
            checkpoint = site.disk.restore_state().create_checkpoint()
            secrets = entries.RoundSecretsStored(1, bytes(range(64)))
            for entry in (*site.disk.read_entries(), checkpoint, secrets):
                samples["ledger"][type(entry).__name__] = entries.encode_entry(entry).hex()
    missing_names = {kind: names - samples[kind].keys() for kind, names in TYPE_NAMES.items()}
    raise LookupError(f"no seed below {SEED_LIMIT} produces {missing_names}")


def write_record_samples(directory):
    path = Path(directory, "records.json")
    samples = json.loads(path.read_text()) if path.exists() else {"log": {}, "ledger": {}}
    path.write_text(json.dumps(create_record_samples(samples), indent=2, sort_keys=True) + "\n")


if __name__ == "__main__":
    write_record_samples(sys.argv[1])
