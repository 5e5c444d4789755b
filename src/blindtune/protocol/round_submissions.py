"""The coordinator's side of a round from its plan to its commit."""

import numpy as np
from msgspec.structs import asdict

from blindtune.crypto.keys import verify_signature
from blindtune.crypto.shamir import COMMITMENT_SIZE
from blindtune.protocol import messages
from blindtune.protocol.bitmaps import encode_bitmap, split_rows
from blindtune.protocol.codec import RemoteProtocolError
from blindtune.protocol.mask_layers import list_layers, select_base_secrets
from blindtune.protocol.mask_syndromes import MaskSyndromes
from blindtune.protocol.plan import PlanCohorts, compute_submission_statement
from blindtune.protocol.records import RoundCommitted
from blindtune.protocol.roster import Roster
from blindtune.protocol.round_preparation import RoundPreparation
from blindtune.protocol.sealed_shares import SealedShareCollector, should_pack_key
from blindtune.protocol.share_holder import compute_layer_escrow_size, select_round_sharing
from blindtune.schema.arrays import BoolArray


class VerifiedSubmit(messages.Submit, frozen=True):
    """A submission that signs `plan_digest`. It is no `SiteMessage`, so no site can send one."""

    plan_digest: bytes = b""


def verify_submission(
    roster: Roster, site_index: int, submission: messages.Submit, plan_digest: bytes
) -> VerifiedSubmit:
    """Check the signature, unless another process of the replica has done that."""
    if isinstance(submission, VerifiedSubmit) and submission.plan_digest == plan_digest:
        return submission
    public_key = roster.sites[site_index].identity_key
    if not verify_signature(
        public_key, submission.signature, compute_submission_statement(plan_digest)
    ):
        raise RemoteProtocolError("a submission has an invalid signature of the plan digest")
    fields = asdict(submission)
    fields["plan_digest"] = plan_digest
    return VerifiedSubmit(**fields)


class RoundSubmissions:
    """Collects the masked vectors of a planned round."""

    _collector_type = SealedShareCollector

    def __init__(self, roster: Roster, preparation: RoundPreparation, plan: messages.Plan) -> None:
        self._roster = roster
        self.preparation = preparation
        self.plan = plan
        self.cohorts = PlanCohorts(plan, roster)
        self._participant_count = int(self.cohorts.participants.sum())
        self._word_count = len(plan.get_word_cells())
        self._pad_size = select_round_sharing(roster).share_size
        self._layers = list_layers(plan, 0, range(plan.rank_count))
        self._layer_escrow_size = compute_layer_escrow_size(roster, plan.share_threshold)
        self._submissions: dict[int, messages.Submit] = {}
        self.has_submitted = np.zeros(roster.site_count, np.bool_)
        self.syndromes = MaskSyndromes(plan, self.cohorts.participants)

    def add_submission(self, site_index: int, submission: messages.Submit) -> None:
        """Keep a participant's first submission."""
        if not self.cohorts.participants[site_index] or self.has_submitted[site_index]:
            return
        lengths = len(submission.masked_values), len(submission.mask_syndromes)
        if lengths != (expected := (self._word_count, self._participant_count)):
            raise RemoteProtocolError(
                f"a submission has {lengths} masked_values and mask_syndromes, expected {expected}"
            )
        split_rows(submission.pads, self._participant_count, self._pad_size)
        split_rows(submission.layer_escrows, len(self._layers), self._layer_escrow_size)
        verify_submission(self._roster, site_index, submission, self.plan.digest)
        self._submissions[site_index] = submission
        self.has_submitted[site_index] = True
        self.syndromes.add_submission(site_index, submission)

    def select_valid(self) -> BoolArray:
        """Return the sites whose submission has passed every check so far."""
        is_valid = self.has_submitted.copy()
        is_valid[self.syndromes.list_rejected_indices()] = False
        return is_valid

    def create_collector(
        self, survivors: BoolArray, ignored: BoolArray, has_wrong_pads: BoolArray, is_urgent: bool
    ) -> SealedShareCollector:
        """Return the receiver of the answers to a sealed `Commit`.

        With `is_urgent`, any K answers must suffice (P4).
        """
        pads = {i: self._submissions[i].pads for i in np.flatnonzero(survivors).tolist()}
        roster, participants = self._roster, self.cohorts.participants
        submitter_count = int((self.has_submitted & ~ignored).sum())
        is_key_packed = not is_urgent and should_pack_key(roster, submitter_count)
        required = has_wrong_pads & survivors
        return self._collector_type(roster, is_key_packed, participants, pads, ignored, required)

    def create_commit(
        self, survivors: BoolArray, scope: messages.Scope = messages.WHOLE_PLAN
    ) -> RoundCommitted:
        """Sum the survivors' vectors. The other vectors are discarded."""
        submissions = [self._submissions[index] for index in np.flatnonzero(survivors).tolist()]
        masked_sum = np.zeros(self._word_count, np.uint64)
        for submission in submissions:
            masked_sum += submission.masked_values
        participants = np.flatnonzero(self.cohorts.participants).tolist()
        preparation, plan = self.preparation, self.plan
        base_indices = select_base_secrets(plan, scope, survivors)
        commitments = [preparation.commitments[i][base_indices[i]].tobytes() for i in participants]
        # The commitment to the last secret of the chain of ranks binds the earlier ones too.
        last_ranks = range(scope.first_rank, plan.rank_count - 1)[-1:]
        layers = list_layers(plan, scope.withheld_classes, last_ranks)
        escrows = np.frombuffer(b"".join(item.layer_escrows for item in submissions), np.uint8)
        escrows = escrows.reshape(len(submissions), -1, self._layer_escrow_size).swapaxes(0, 1)
        commitments.append(
            escrows[list(map(self._layers.index, layers)), :, :COMMITMENT_SIZE].tobytes()
        )
        layers = list_layers(plan, scope.withheld_classes, range(scope.first_rank, plan.rank_count))
        ciphertexts = escrows[list(map(self._layers.index, layers)), :, COMMITMENT_SIZE:]
        return RoundCommitted(
            round_id=self.plan.round_id,
            survivors=encode_bitmap(survivors),
            signatures=b"".join(submission.signature for submission in submissions),
            masked_sum=masked_sum,
            commitments=b"".join(commitments),
            seed_ciphertexts=[
                preparation.seed_ciphertexts[index]
                for index in participants
                if not survivors[index]
            ],
            table_digest=preparation.table_digest,
            first_rank=scope.first_rank,
            withheld_classes=scope.withheld_classes,
            layer_ciphertexts=ciphertexts.tobytes(),
        )
