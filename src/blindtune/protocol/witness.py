"""A site that confirms a committed round without holding its shares.

Only t shares are needed, but K confirmations. A witness has no pair keys for the round, so it signs
with its identity key. The signature is no proof of a submission.
"""

import numpy as np

from blindtune.crypto.keys import IdentityKey
from blindtune.protocol import messages
from blindtune.protocol.roster import Roster
from blindtune.protocol.share_holder import (
    RuleViolationError,
    ShareHolder,
    compute_witness_statement,
    create_row_type,
)


class Witness(ShareHolder):
    """Checks the plan and the survivors as every confirmer does."""

    def __init__(
        self,
        roster: Roster,
        site_index: int,
        round_id: int,
        table_digest: bytes,
        identity_key: IdentityKey,
    ) -> None:
        rows = np.zeros(roster.site_count, create_row_type(share_size=0, secret_count=0))
        super().__init__(roster, site_index, round_id, table_digest, rows)
        self._identity_key = identity_key

    def accept_commit(self, commit: messages.Commit) -> None:
        """The survivors may list this site: it can have submitted, and then lost its disk."""
        self._check_survivors(commit)
        self.commit = commit

    def confirm_survivors(self) -> messages.Confirm:
        statement = compute_witness_statement(self._roster, self._get_accepted_commit())
        return messages.Confirm(self.round_id, b"", self._identity_key.sign(statement))

    def reveal_shares(self, request: messages.RevealRequest, open_rank: int = 0) -> messages.Reveal:
        raise RuleViolationError("shares were requested from a site that holds none")
