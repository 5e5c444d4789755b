"""One site's secrets and steps in one round of double masking.

The protocol is that of Bonawitz et al., "Practical Secure Aggregation for Privacy-Preserving
Machine Learning" (2017), on the complete graph. Pair seeds come from long-lived pair keys, so the
secret that replaces the paper's Diffie-Hellman key is an escrow key that encrypts those seeds.
The rules that span rounds are in `blindtune.site.core.rounds`.
"""

import functools
import hmac
from collections.abc import Callable, Iterator

import numpy as np

from blindtune.crypto.keys import (
    KEY_SIZE,
    SIGNATURE_SIZE,
    TAG_SIZE,
    IdentityKey,
    compute_digest,
    compute_mac,
    encrypt_once,
    verify_signature,
)
from blindtune.crypto.masks import sum_masks
from blindtune.crypto.pair_keys import KEY_TYPE
from blindtune.crypto.shamir import (
    SHARE_SIZE,
    SHARE_TYPE,
    commit_secret,
    derive_secret_key,
    generate_secrets,
    split_secrets,
)
from blindtune.protocol import messages
from blindtune.protocol.bitmaps import decode_bitmap, encode_bitmap, split_rows
from blindtune.protocol.codec import RemoteProtocolError
from blindtune.protocol.plan import PlanCohorts, compute_submission_statement
from blindtune.protocol.roster import Roster
from blindtune.protocol.sealed_shares import Pads, derive_pads, seal_shares
from blindtune.protocol.sessions import SessionTable
from blindtune.schema.arrays import BoolArray, IntArray

SELF_MASK_SECRET, ESCROW_SECRET = 0, 1
SHARE_CIPHERTEXT_SIZE = 2 * SHARE_SIZE + TAG_SIZE

_CIPHERTEXT_TYPE = np.dtype(f"V{SHARE_CIPHERTEXT_SIZE}")
_SHARE_PAIR_TYPE = np.dtype(f"V{2 * SHARE_SIZE}")


class RuleViolationError(RemoteProtocolError):
    """The coordinator requested something that an honest one never does."""


class InvalidMacError(RemoteProtocolError):
    """MACs do not verify. The site cannot tell whether their senders or the leader caused that."""

    def __init__(self, problem: str, roster: Roster, round_id: int, senders: BoolArray) -> None:
        names = [roster.sites[index].name for index in np.flatnonzero(senders).tolist()]
        super().__init__(
            f"{problem}; the MACs from {', '.join(names[:10])} are invalid, so either those "
            "sites are faulty, or the coordinator sent them another plan or other survivors"
        )
        self.sender_count = len(names)
        self.response = messages.RejectMacs(round_id, encode_bitmap(senders))


def iterate_site_fields(
    sites: BoolArray, data: bytes | memoryview, size: int
) -> Iterator[tuple[int, bytes]]:
    """Pair each of `sites` with its `size` bytes of `data`."""
    indices = np.flatnonzero(sites).tolist()
    fields = split_rows(data, len(indices), size).view(f"V{size}")
    return zip(indices, fields.ravel().tolist(), strict=True)


class SiteRound:
    """Creates a round's secrets. Keeps each response, so that a repeated request gets it again."""

    def __init__(
        self,
        roster: Roster,
        site_index: int,
        round_id: int,
        table: SessionTable,
        random_bytes: Callable[[int], bytes],
    ) -> None:
        self._roster = roster
        self._site_index = site_index
        self.round_id = round_id
        self.table = table
        self._random_bytes = random_bytes
        self._peers = peers = table.pair_keys.peers
        self._context = round_id.to_bytes(8, "little") + table.digest
        self._seeds = table.pair_keys.derive_keys(b"seed", self._context, peers).shared.copy()
        self._secrets = generate_secrets(random_bytes, 2)
        self._held_shares = np.zeros(roster.site_count, _SHARE_PAIR_TYPE)
        self._holds_shares = np.arange(roster.site_count) == site_index
        self.escrow = self._create_escrow(random_bytes)
        self.acknowledgement: messages.Acknowledge | None = None
        self.plan: messages.Plan | None = None
        self.cohorts: PlanCohorts | None = None
        self.submission: messages.Submit | messages.Abstain | None = None
        self.commit: messages.Commit | None = None
        self._sealed_shares: messages.SealedShares | None = None
        self._confirmation: messages.Confirm | None = None
        self.reveal: messages.Reveal | None = None

    @property
    def _pair_seeds(self) -> dict[int, bytes]:
        return dict(zip(self._peers.tolist(), self._seeds.tolist(), strict=True))

    def _create_escrow(self, random_bytes: Callable[[int], bytes]) -> messages.Escrow:
        site_count = self._roster.site_count
        shares = split_secrets(
            self._secrets, self._roster.minimum_cohort_size, site_count, random_bytes
        )
        pairs = np.frombuffer(shares.astype(SHARE_TYPE).tobytes(), _SHARE_PAIR_TYPE)
        self._held_shares[self._site_index] = pairs[self._site_index]
        encrypted = self.table.pair_keys.encrypt_messages(
            self._context, self._peers, pairs[self._peers].tolist()
        )
        ciphertexts, seeds = np.zeros(site_count, _CIPHERTEXT_TYPE), np.zeros(site_count, KEY_TYPE)
        ciphertexts[self._peers] = np.frombuffer(b"".join(encrypted), _CIPHERTEXT_TYPE)
        seeds[self._peers] = self._seeds
        return messages.Escrow(
            self.round_id,
            ciphertexts.tobytes(),
            encrypt_once(derive_secret_key(self._secrets[ESCROW_SECRET]), seeds.tobytes()),
            b"".join(commit_secret(secret) for secret in self._secrets),
        )

    def store_shares(self, shares: messages.Shares) -> messages.Acknowledge:
        """Keep the shares that decrypt, and acknowledge their senders."""
        if self.acknowledgement is None:
            senders = decode_bitmap(shares.senders, self._roster.site_count)
            rows = split_rows(shares.ciphertexts, int(senders.sum()), SHARE_CIPHERTEXT_SIZE)
            peers = self._peers[senders[self._peers]]
            ciphertexts = rows.view(_CIPHERTEXT_TYPE)[senders.cumsum()[peers] - 1, 0].tolist()
            pairs = self.table.pair_keys.decrypt_messages(self._context, peers, ciphertexts)
            peers = np.fromiter(pairs, np.int64, len(pairs))
            self._held_shares[peers] = np.frombuffer(b"".join(pairs.values()), _SHARE_PAIR_TYPE)
            self._holds_shares[peers] = True
            self.acknowledgement = messages.Acknowledge(
                self.round_id, encode_bitmap(self._holds_shares)
            )
        return self.acknowledgement

    def holds_all_shares(self, plan: messages.Plan) -> bool:
        """Return whether the site has the shares of every participant of `plan`."""
        participants = decode_bitmap(plan.participants, self._roster.site_count)
        return bool(self._holds_shares[participants].all())

    def accept_plan(self, plan: messages.Plan, cohorts: PlanCohorts, is_late: bool = False) -> None:
        """Check the round's only plan. The site never submits under one that `is_late`."""
        participants = cohorts.participants
        if not (is_late or participants[self._site_index]):
            raise RuleViolationError("the plan does not list this site as a participant")
        if not self.holds_all_shares(plan):
            raise RuleViolationError("the plan has a participant whose shares this site lacks")
        if (cohorts.select_any_members() & ~participants).any():
            raise RuleViolationError("a cohort has a site that is not a participant")
        if cohorts.sizes.min() < self._roster.minimum_cohort_size:
            raise RuleViolationError(
                f"a cohort has {cohorts.sizes.min()} sites, "
                f"fewer than K = {self._roster.minimum_cohort_size}"
            )
        self.plan, self.cohorts = plan, cohorts

    def _get_accepted_plan(self) -> tuple[messages.Plan, PlanCohorts]:
        if self.plan is None or self.cohorts is None:
            raise RuleViolationError("the round has no accepted plan")
        return self.plan, self.cohorts

    @functools.cached_property
    def _submission_pads(self) -> Pads:
        plan, cohorts = self._get_accepted_plan()
        statement = compute_submission_statement(plan.digest)
        return derive_pads(self.table, self._site_index, cohorts.participants, statement)

    def submit_values(self, values: IntArray, identity_key: IdentityKey) -> None:
        """Mask `values`. Of each pair, the site with the lower index adds the pair mask."""
        plan, cohorts = self._get_accepted_plan()
        peers, seeds = np.flatnonzero(cohorts.participants).tolist(), self._pair_seeds
        added = [seeds[peer] for peer in peers if peer > self._site_index]
        added.append(derive_secret_key(self._secrets[SELF_MASK_SECRET]))
        subtracted = [seeds[peer] for peer in peers if peer < self._site_index]
        masked_values = (
            values.astype(np.uint64)
            + sum_masks(added, plan.digest, len(values))
            - sum_masks(subtracted, plan.digest, len(values))
        )
        signature = identity_key.sign(compute_submission_statement(plan.digest))
        pads = self._submission_pads.outgoing.tobytes()
        self.submission = messages.Submit(self.round_id, masked_values, signature, pads)

    def _check_survivors(self, commit: messages.Commit) -> None:
        plan, cohorts = self._get_accepted_plan()
        survivors = decode_bitmap(commit.survivors, self._roster.site_count)
        if commit.plan_digest != plan.digest:
            raise RuleViolationError("the commit has another plan digest than the accepted plan")
        if (survivors & ~cohorts.participants).any():
            raise RuleViolationError("a survivor is not a participant")
        if survivors[self._site_index] and not isinstance(self.submission, messages.Submit):
            raise RuleViolationError("the survivors list this site, which did not submit")
        if (survivors != cohorts.select_survivors(survivors)).any():
            raise RuleViolationError("the survivors split a group that the plan has whole")
        if not cohorts.meets_floors(survivors):
            raise RuleViolationError("a cohort has fewer survivors than its floor")

    def accept_commit(self, commit: messages.Commit) -> None:
        """Check the round's only survivor set."""
        self._check_survivors(commit)
        self.commit = commit

    def _get_accepted_commit(self) -> messages.Commit:
        if self.commit is None:
            raise RuleViolationError("shares were requested before this site confirmed")
        return self.commit

    def seal_shares(self) -> messages.SealedShares:
        """Confirm the survivors, and encrypt the shares under the conditions of `reveal_shares`."""
        if self._sealed_shares is None:
            commit = self._get_accepted_commit()
            participants = self._get_accepted_plan()[1].participants
            if not participants[self._site_index]:
                raise RuleViolationError("only a participant can seal its shares")
            survivors = decode_bitmap(commit.survivors, self._roster.site_count)
            shares = np.frombuffer(self._select_shares(survivors, participants), np.uint8)
            proof_pads = self._submission_pads.incoming * survivors[participants, None]
            is_survivor = survivors[self._site_index]
            own_secret = self._encode_self_mask_secret() if is_survivor else bytes(SHARE_SIZE)
            statement = _compute_confirmation_statement(commit)
            self._sealed_shares = seal_shares(
                self.round_id,
                self._roster,
                participants,
                (shares ^ proof_pads.ravel()).tobytes() + own_secret,
                derive_pads(self.table, self._site_index, participants, statement),
                self._random_bytes,
            )
        return self._sealed_shares

    @functools.cached_property
    def _confirmation_keys(self) -> dict[int, tuple[bytes, bytes]]:
        """The outgoing and the incoming MAC key, by peer."""
        keys = self.table.pair_keys.derive_keys(b"confirm", self._context, self._peers)
        pairs = zip(keys.outgoing.tolist(), keys.incoming.tolist(), strict=True)
        return dict(zip(self._peers.tolist(), pairs, strict=True))

    def confirm_survivors(self) -> messages.Confirm:
        """Authenticate the survivors to every peer."""
        if self._confirmation is None:
            statement = _compute_confirmation_statement(self._get_accepted_commit())
            macs = [bytes(TAG_SIZE)] * self._roster.site_count
            for peer, (outgoing_key, _) in self._confirmation_keys.items():
                macs[peer] = compute_mac(outgoing_key, statement)
            self._confirmation = messages.Confirm(self.round_id, b"".join(macs))
        return self._confirmation

    def _verify_confirmations(
        self, request: messages.RevealRequest, commit: messages.Commit
    ) -> BoolArray:
        """Return the sites that confirmed the same plan digest and survivors."""
        statement = _compute_confirmation_statement(commit)
        confirmers = decode_bitmap(request.confirmers, self._roster.site_count)
        verified, keys = np.zeros_like(confirmers), self._confirmation_keys
        verified[
            [
                peer
                for peer, mac in iterate_site_fields(confirmers, request.macs, TAG_SIZE)
                if peer in keys and hmac.compare_digest(mac, compute_mac(keys[peer][1], statement))
            ]
        ] = True
        verified[self._site_index] = True
        return verified

    def reveal_shares(self, request: messages.RevealRequest) -> messages.Reveal:
        """Reveal one share per participant, given K confirmations and proof of each submission."""
        if self.reveal is not None:
            return self.reveal
        plan, cohorts = self._get_accepted_plan()
        commit = self._get_accepted_commit()
        confirmers = self._verify_confirmations(request, commit)
        threshold, site_count = self._roster.minimum_cohort_size, self._roster.site_count
        rejected = decode_bitmap(request.confirmers, site_count) & ~confirmers
        if confirmers.sum() < threshold:
            raise self._create_refusal(
                f"shares were requested with {confirmers.sum()} valid confirmations, "
                f"fewer than K = {threshold}",
                rejected & ((confirmers | rejected).sum() >= threshold),
            )
        survivors = decode_bitmap(commit.survivors, site_count)
        signers = decode_bitmap(request.signers, site_count)
        signatures = dict(iterate_site_fields(signers, request.signatures, SIGNATURE_SIZE))
        statement = compute_submission_statement(plan.digest)
        for peer in np.flatnonzero(survivors & ~confirmers).tolist():
            public_key = self._roster.sites[peer].identity_key
            if not verify_signature(public_key, signatures.get(peer, b""), statement):
                raise self._create_refusal(
                    f"survivor {peer} has no proof of a submission",
                    rejected & (rejected[peer] and not signers[peer]),
                )
        shares = self._select_shares(survivors, cohorts.participants)
        self.reveal = messages.Reveal(self.round_id, shares)
        return self.reveal

    def _create_refusal(self, problem: str, rejected: BoolArray) -> RemoteProtocolError:
        """`rejected` has the senders of the invalid MACs, if those explain `problem`."""
        if rejected.any():
            return InvalidMacError(problem, self._roster, self.round_id, rejected)
        return RuleViolationError(problem)

    def reveal_seeds(self, request: messages.SeedRequest) -> messages.Seeds:
        """Reveal directly what this site's `Reveal` helps to recover from a valid escrow."""
        if self.reveal is None:
            raise RuleViolationError("seeds were requested before this site revealed its shares")
        survivors = decode_bitmap(self._get_accepted_commit().survivors, self._roster.site_count)
        if not survivors[self._site_index]:
            raise RuleViolationError("seeds were requested from a site that is not a survivor")
        dropouts = self._get_accepted_plan()[1].participants & ~survivors
        seeds = {peer: seed for peer, seed in self._pair_seeds.items() if dropouts[peer]}
        seeds[self._site_index] = self._encode_self_mask_secret()
        owners = np.flatnonzero(decode_bitmap(request.owners, self._roster.site_count)).tolist()
        data = b"".join(seeds.get(owner, bytes(KEY_SIZE)) for owner in owners)
        return messages.Seeds(self.round_id, request.owners, data)

    def _encode_self_mask_secret(self) -> bytes:
        return bytes(self._secrets[SELF_MASK_SECRET].astype(SHARE_TYPE))

    def _select_shares(self, survivors: BoolArray, participants: BoolArray) -> bytes:
        """Return the self-mask share of each survivor, and the escrow share of the others."""
        shares = self._held_shares.view(f"V{SHARE_SIZE}").reshape(-1, 2)
        secret_indices = np.where(survivors[participants], SELF_MASK_SECRET, ESCROW_SECRET)
        return shares[np.flatnonzero(participants), secret_indices].tobytes()


def _compute_confirmation_statement(commit: messages.Commit) -> bytes:
    return compute_digest(b"blindtune confirmation", commit.plan_digest, commit.survivors)
