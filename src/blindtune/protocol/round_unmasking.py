"""The coordinator's side of a committed round. `coordinator.rounds` ends each phase."""

from collections.abc import Iterator, Mapping

import numpy as np
from msgspec.structs import replace

from blindtune.crypto.keys import SIGNATURE_SIZE, TAG_SIZE, decrypt_once, verify_signature
from blindtune.crypto.pair_keys import KEY_TYPE
from blindtune.crypto.shamir import (
    COMMITMENT_SIZE,
    SHARE_TYPE,
    Sharing,
    commit_secret,
    derive_secret_key,
    find_wrong_shares,
    interpolate_secrets,
    reconstruct_secrets,
)
from blindtune.protocol import messages
from blindtune.protocol.bitmaps import decode_bitmap, encode_bitmap, split_rows
from blindtune.protocol.codec import RemoteProtocolError
from blindtune.protocol.deadline_ranks import derive_rank_seeds
from blindtune.protocol.mask_removal import MaskRemoval
from blindtune.protocol.mask_syndromes import SitePair
from blindtune.protocol.records import RoundCommitted
from blindtune.protocol.roster import Roster
from blindtune.protocol.seed_repair import SeedRepair
from blindtune.protocol.share_holder import compute_witness_statement, select_round_sharing
from blindtune.schema.arrays import BoolArray, IntArray, UInt16Array


class RoundUnmasking:
    """Finishes a committed round. It needs only the log, so any leader can run it.

    Attributes:
        share_threshold: K for a round that a log of format 4 or earlier has committed.
        is_witness: The site has confirmed with a signature, and so has no shares.
        share_disputes: The holder and the dealer of each wrong share that was corrected.
    """

    def __init__(self, roster: Roster, plan: messages.Plan, commit: RoundCommitted) -> None:
        self._roster = roster
        self.plan = plan
        self._commit = commit
        self.request = messages.Commit(
            plan.round_id, plan.digest, commit.survivors, first_rank=commit.first_rank
        )
        self.participants = decode_bitmap(plan.participants, roster.site_count)
        self.survivors = decode_bitmap(commit.survivors, roster.site_count)
        self.has_confirmed = np.zeros(roster.site_count, np.bool_)
        self.is_witness = np.zeros(roster.site_count, np.bool_)
        self._witness_signatures: dict[int, bytes] = {}
        self._sharing = (
            select_round_sharing(roster)
            if plan.version >= 4
            else Sharing(roster.minimum_cohort_size)
        )
        self.share_threshold = self._sharing.threshold
        self.has_revealed = np.zeros(roster.site_count, np.bool_)
        self._macs = np.zeros((roster.site_count, roster.site_count, TAG_SIZE), np.uint8)
        self._participant_count = int(self.participants.sum())
        commitments = split_rows(commit.commitments, self._participant_count, COMMITMENT_SIZE)
        self._commitments: list[bytes] = commitments.view(f"V{COMMITMENT_SIZE}").ravel().tolist()
        self._shares: dict[int, bytes] = {}
        self._attempted_share_count = 0
        self.share_disputes: set[SitePair] = set()

    def add_confirmation(self, site_index: int, confirmation: messages.Confirm) -> None:
        """Keep a site's MACs for its peers, or its signature."""
        if signature := confirmation.signature:
            self._verify_witness(site_index, signature)
            self._witness_signatures[site_index] = signature
        else:
            site_count = self._roster.site_count
            self._macs[site_index] = split_rows(confirmation.macs, site_count, TAG_SIZE)
        self.has_confirmed[site_index], self.is_witness[site_index] = True, bool(signature)

    def _verify_witness(self, site_index: int, signature: bytes) -> None:
        statement = compute_witness_statement(self._roster, self.request)
        if not verify_signature(self._roster.sites[site_index].identity_key, signature, statement):
            raise RemoteProtocolError("a confirmation has an invalid signature")

    def create_reveal_requests(
        self,
        receivers: BoolArray,
        is_retransmission: bool,
        rejected_macs: Mapping[int, BoolArray],
    ) -> Iterator[tuple[int, messages.RevealRequest]]:
        """Yield a request for each receiver that has K confirmations besides its `rejected_macs`.

        A retransmission has every MAC and every survivor's signature.
        """
        has_macs = self.has_confirmed & ~self.is_witness
        usual = self._select_evidence(has_macs, is_retransmission)
        tags, witness_count = self._macs.view(f"V{TAG_SIZE}"), int(self.is_witness.sum())
        for receiver in np.flatnonzero(receivers).tolist():
            confirmers, request = usual
            if receiver in rejected_macs and not is_retransmission:
                accepted = has_macs & ~rejected_macs[receiver]
                confirmers, request = self._select_evidence(accepted, False)
            if len(confirmers) + witness_count >= self._roster.minimum_cohort_size:
                yield receiver, replace(request, macs=tags[:, receiver, 0][confirmers].tobytes())

    def _select_evidence(
        self, confirmers: BoolArray, has_all_signatures: bool
    ) -> tuple[IntArray, messages.RevealRequest]:
        """Return a request without MACs. A survivor's signature stands in for its confirmation."""
        signers = self.survivors & (has_all_signatures | ~confirmers)
        logged = np.frombuffer(self._commit.signatures, np.uint8).reshape(-1, SIGNATURE_SIZE)
        missing_count = self._roster.minimum_cohort_size - confirmers.sum()
        is_needed = has_all_signatures | (self.is_witness.cumsum() <= missing_count)
        witnesses = self.is_witness & is_needed
        return np.flatnonzero(confirmers), messages.RevealRequest(
            self.plan.round_id,
            encode_bitmap(confirmers),
            b"",
            encode_bitmap(signers),
            logged[signers[self.survivors]].tobytes(),
            encode_bitmap(witnesses),
            b"".join(self._witness_signatures[i] for i in np.flatnonzero(witnesses).tolist()),
        )

    def add_reveal(self, site_index: int, reveal: messages.Reveal) -> None:
        """Keep a site's shares, in memory only."""
        split_rows(reveal.shares, self._participant_count, self._sharing.share_size)
        self._shares.setdefault(site_index, reveal.shares)
        self.has_revealed[site_index] = True

    def recover_seeds(self) -> MaskRemoval | None:
        """Return the masks' seeds, or None until there are t shares that match the commitments."""
        threshold = self.share_threshold
        if len(self._shares) < max(threshold, self._attempted_share_count + 1):
            return None
        self._attempted_share_count = len(self._shares)
        return self.recover_seeds_from(*self._stack_shares())

    def recover_seeds_from(self, holders: IntArray, shares: UInt16Array) -> MaskRemoval | None:
        """Return the masks' seeds, or None if `shares` do not match the commitments."""
        secrets = self._reconstruct_secrets(holders, shares, slice(None))
        return None if secrets is None else self._collect_seeds(secrets, {})

    def find_wrong_pad_owners(self, holders: IntArray, shares: UInt16Array) -> BoolArray:
        """Return the survivors whose sealed `shares` do not match their commitments.

        One holder's wrong shares spoil every secret, so a majority of mismatches implicates nobody.
        """
        secrets, is_wrong = interpolate_secrets(holders, shares), np.zeros_like(self.survivors)
        is_wrong[self.participants] = [
            commit_secret(secret) != commitment
            for secret, commitment in zip(secrets, self._commitments, strict=True)
        ]
        owners: BoolArray = is_wrong & self.survivors & (2 * is_wrong.sum() <= len(secrets))
        return owners

    def recover_repaired_seeds(self, repair: SeedRepair) -> MaskRemoval | None:
        """Return the masks' seeds, with those of a complete `repair` for the invalid escrows."""
        is_valid = ~repair.owners[self.participants]
        secrets = self._reconstruct_secrets(*self._stack_shares(), np.flatnonzero(is_valid))
        if secrets is None:
            return None
        pair_seeds = {}
        for column in np.flatnonzero(~is_valid).tolist():
            owner = int(np.flatnonzero(self.participants)[column])
            if not self.survivors[owner]:
                pair_seeds[owner] = repair.get_pair_seeds(owner)
            elif self._is_confirmed_secret(column, secret := repair.get_self_mask_secret(owner)):
                secrets[owner] = secret
            else:
                return None
        return self._collect_seeds(secrets, pair_seeds)

    def _is_confirmed_secret(self, column: int, secret: UInt16Array) -> bool:
        """Return whether a participant's commitment, or else its shares, agree with `secret`."""
        commitment, (holders, shares) = commit_secret(secret), self._stack_shares()
        if commitment == self._commitments[column]:
            return True
        threshold = self.share_threshold
        return (
            reconstruct_secrets(holders, shares[:, [column]], threshold, [commitment]) is not None
        )

    def _stack_shares(self) -> tuple[IntArray, UInt16Array]:
        shares = np.frombuffer(b"".join(self._shares.values()), SHARE_TYPE)
        shape = len(self._shares), self._participant_count, self._sharing.share_width
        return np.array(list(self._shares)), shares.reshape(shape)

    def _reconstruct_secrets(
        self, holders: IntArray, shares: UInt16Array, columns: slice | IntArray
    ) -> dict[int, UInt16Array] | None:
        """Return, by site index, the secrets of the participants in `columns`."""
        commitments = [self._commitments[index] for index in np.arange(shares.shape[1])[columns]]
        threshold = self.share_threshold
        shares, owners = shares[:, columns], np.flatnonzero(self.participants)[columns]
        if (result := reconstruct_secrets(holders, shares, threshold, commitments)) is None:
            return None
        if result.is_corrupt.any():
            is_wrong = find_wrong_shares(holders, shares, threshold, result.is_corrupt)
            # With more errors, colluders could have fitted another polynomial to the same secret.
            limit = len(holders) - threshold + 1 - max(self._roster.colluder_count, 1)
            rows, indices = np.nonzero(is_wrong & (is_wrong.sum(axis=0) <= limit))
            pairs = zip(holders[rows].tolist(), owners[indices].tolist(), strict=True)
            self.share_disputes.update(pair for pair in pairs if pair[0] != pair[1])
        return dict(zip(owners.tolist(), result.secrets, strict=True))

    def find_invalid_escrows(self) -> list[int]:
        """Return the participants whose escrow prevents the unmasking.

        One corrupt `Reveal` cannot implicate a site, since t + 1 shares correct it. Several can,
        so a result with more sites than there are spare shares is discarded.
        """
        spare_count = len(self._shares) - self.share_threshold
        if spare_count < 1:
            return []
        dropouts = np.flatnonzero(self.participants & ~self.survivors).tolist()
        ciphertexts = dict(zip(dropouts, self._commit.seed_ciphertexts, strict=True))
        site_indices, (holders, shares) = [], self._stack_shares()
        for column, site_index in enumerate(np.flatnonzero(self.participants).tolist()):
            secrets = self._reconstruct_secrets(holders, shares, slice(column, column + 1))
            ciphertext = ciphertexts.get(site_index)
            if secrets is None or (
                ciphertext and not decrypt_once(derive_secret_key(secrets[site_index]), ciphertext)
            ):
                site_indices.append(site_index)
                if len(site_indices) > min(spare_count, self._participant_count - 1):
                    return []
        return site_indices

    def _collect_seeds(
        self, secrets: dict[int, UInt16Array], repaired_pair_seeds: dict[int, bytes]
    ) -> MaskRemoval | None:
        """Select the survivors' self masks, and their pair masks with the other participants."""
        survivors = np.flatnonzero(self.survivors)
        dropouts = np.flatnonzero(self.participants & ~self.survivors).tolist()
        added, subtracted = [np.empty(0, KEY_TYPE)], [np.empty(0, KEY_TYPE)]
        for dropout, ciphertext in zip(dropouts, self._commit.seed_ciphertexts, strict=True):
            plaintext = repaired_pair_seeds.get(dropout) or decrypt_once(
                derive_secret_key(secrets[dropout]), ciphertext
            )
            if plaintext is None:
                return None
            seeds = np.frombuffer(plaintext, KEY_TYPE).take(survivors)
            lower_count = survivors.searchsorted(dropout)
            added.append(seeds[:lower_count])
            subtracted.append(seeds[lower_count:])
        word_ranks = self.plan.get_word_ranks()
        rank_count = int(word_ranks.max()) + 1 - self._commit.first_rank
        self_secrets = np.array([secrets[survivor] for survivor in survivors.tolist()])
        return MaskRemoval(
            self.plan.round_id,
            self.plan.digest,
            self._commit.masked_sum,
            word_ranks,
            derive_rank_seeds(self_secrets, rank_count),
            np.concatenate(added),
            np.concatenate(subtracted),
        )
