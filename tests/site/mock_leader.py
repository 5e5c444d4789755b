"""A scripted leader: it assigns evaluations of one study over a `MockReplica`, without rounds."""

import numpy as np

from blindtune.crypto.hash_chain import GENESIS_HASH
from blindtune.protocol import messages
from blindtune.protocol.bitmaps import encode_bitmap
from blindtune.protocol.messages import NO_IDS, decode_site_message, encode_message
from blindtune.protocol.trial_table import IDS_PER_ROSTER_VERSION
from blindtune.schema.study import Outcome
from tests.site.builders import BEHAVIOR_SPACE, BEHAVIORS, create_terms
from tests.support.waiting import wait_until


class MockLeader:
    def __init__(self, replica, roster, **term_overrides):
        self.replica = replica
        self.roster = roster
        self.terms = create_terms(search_space=BEHAVIOR_SPACE, **term_overrides)
        self.trial_limit = roster.version * IDS_PER_ROSTER_VERSION
        self.open_trials = {}
        self.log_index = 1
        self.socket_count = 0

    def add_trial(self, behavior="succeed"):
        """Open a trial, which the next synchronization assigns, and return its evaluation id."""
        self.open_trials[self.trial_limit] = float(BEHAVIORS.index(behavior))
        self.trial_limit += 1
        return (self.trial_limit - 1) * 8

    def get_messages(self, message_type):
        received = map(decode_site_message, self.replica.payloads)
        return [message for message in received if isinstance(message, message_type)]

    def get_reported_ids(self, message_type=messages.Ready):
        return [i for report in self.get_messages(message_type) for i in report.evaluation_ids]

    async def send_lead(self):
        """Wait for the site's next connection, and announce the leadership on it."""
        await wait_until(lambda: len(self.replica.sockets) > self.socket_count)
        self.socket_count = len(self.replica.sockets)
        lead = messages.Lead(1, self.log_index, self.roster.version, self.roster.digest)
        await self.replica.sockets[-1].send_bytes(encode_message(lead))

    async def synchronize(self):
        hello_count = len(self.get_messages(messages.Hello))
        self.log_index += 1
        await self.send_lead()
        await wait_until(lambda: len(self.get_messages(messages.Hello)) > hello_count)
        hello = self.get_messages(messages.Hello)[-1]
        opened_ids = np.array(list(self.open_trials), np.int64) * 8
        sites = encode_bitmap(self.roster.active_mask)
        new_codes = [code for i, code in self.open_trials.items() if i >= hello.trial_limit]
        update = messages.Update(
            position=messages.LogPosition(self.log_index, GENESIS_HASH, self.roster.version),
            trial_limit=self.trial_limit,
            studies=[self.terms][hello.study_count :],
            closed_ids=NO_IDS,
            outcomes=np.zeros(0, np.uint8),
            opened_ids=opened_ids,
            study_indices=np.zeros(len(new_codes), np.int64),
            codes=np.array(new_codes, np.float64),
            ended_round_ids=[],
            assignments=[messages.Assignment(opened_ids, sites)],
            trial_numbers=np.arange(len(opened_ids)),
        )
        sync = messages.Sync(update, GENESIS_HASH, NO_IDS, NO_IDS, [])
        await self.replica.sockets[-1].send_bytes(encode_message(sync))

    async def prune_evaluation(self, evaluation_id):
        del self.open_trials[evaluation_id // 8]
        await self.send_update(closed_ids=np.array([evaluation_id]))

    async def send_update(self, closed_ids=NO_IDS, outcome=Outcome.PRUNED, **fields):
        self.log_index += 1
        update = messages.Update(
            position=messages.LogPosition(self.log_index, GENESIS_HASH, self.roster.version),
            trial_limit=self.trial_limit,
            studies=[],
            closed_ids=closed_ids,
            outcomes=np.full(len(closed_ids), outcome, np.uint8),
            ended_round_ids=[],
            **{"opened_ids": NO_IDS, "study_indices": NO_IDS, "codes": np.zeros(0)} | fields,
        )
        await self.replica.sockets[-1].send_bytes(encode_message(update))
