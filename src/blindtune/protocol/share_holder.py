"""A site's steps after a round's submissions: it confirms the survivors and reveals its shares.

They need only secrets of that one round, so a site can store those and go on after a restart. The
session key, from which every other round's secrets follow, stays in memory.
"""

import functools
import hmac
from collections.abc import Iterator

import numpy as np

from blindtune.crypto.keys import (
    DIGEST_SIZE,
    KEY_SIZE,
    SIGNATURE_SIZE,
    TAG_SIZE,
    compute_digest,
    compute_mac,
    verify_signature,
)
from blindtune.crypto.pair_keys import KEY_TYPE
from blindtune.crypto.shamir import COMMITMENT_SIZE, SECRET_SIZE, SECRET_WIDTH, SHARE_TYPE, Sharing
from blindtune.protocol import messages
from blindtune.protocol.bitmaps import decode_bitmap, encode_bitmap, split_rows
from blindtune.protocol.codec import RemoteProtocolError
from blindtune.protocol.mask_layers import (
    FIRST_RANK_SECRET,
    SECRET_COUNT,
    derive_layer_secrets,
    derive_rank_secrets,
    list_layers,
    select_base_secrets,
)
from blindtune.protocol.plan import PlanCohorts, compute_submission_statement
from blindtune.protocol.roster import Roster
from blindtune.schema.arrays import AnyArray, BoolArray

# A packed round of ledger format 5 has this many secrets.
_FORMAT_5_SECRET_COUNT = 5
# With fewer sites, packing saves under 5 kB a round, which is not worth 7 colluders of margin.
MIN_PACKED_SITE_COUNT = 64
# A roster whose ciphertexts of one layer fit this many bytes of the log escrows no layer ahead.
MAX_LOGGED_LAYER_BYTES = 8192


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


def compute_share_threshold(roster: Roster) -> int:
    """Return the least t, which is the number of shares that yield a round's secret.

    Any K sites include 2K - n of a round's K or more participants. That number must exceed the
    colluders, of which there is taken to be at least one. Otherwise no t is safe and keeps P4.
    See journal/decisions/share-threshold.md.
    """
    overlap = 2 * roster.minimum_cohort_size - roster.active_count
    return overlap if overlap > max(roster.colluder_count, 1) else roster.minimum_cohort_size


def compute_round_threshold(roster: Roster, holder_count: int) -> int:
    """Return the highest t with which any K sites finish a round of `holder_count` holders."""
    overlap = holder_count + roster.minimum_cohort_size - roster.active_count
    return select_round_sharing(roster, overlap).threshold


def select_round_sharing(roster: Roster, share_threshold: int = 0) -> Sharing:
    """Return how a round's secrets are shared. `share_threshold` counts from the least t to K.

    Only the roster decides on packing. See journal/decisions/packed-shares.md.
    """
    least_threshold = compute_share_threshold(roster)
    is_private = least_threshold - SECRET_WIDTH >= max(roster.colluder_count, 1)
    threshold = min(max(share_threshold, least_threshold), roster.minimum_cohort_size)
    return Sharing(threshold, is_private and roster.active_count >= MIN_PACKED_SITE_COUNT)


def count_escrowed_secrets(roster: Roster) -> int:
    """Return how many secrets have their share ciphertexts in `Escrow`.

    A site of a small roster sends those of a layer only with a `Submit` that uses it, and the
    commit logs them. Their receivers then hold and reveal the keystream instead of the share.
    """
    sharing = select_round_sharing(roster)
    size = roster.site_count * count_receivers(roster) * sharing.share_size
    return FIRST_RANK_SECRET if size <= MAX_LOGGED_LAYER_BYTES else SECRET_COUNT


def count_receivers(roster: Roster, share_threshold: int = 0) -> int:
    """Return how many of a dealer's peers do not derive their shares."""
    return roster.site_count - 1 - select_round_sharing(roster, share_threshold).privacy_threshold


def compute_layer_escrow_size(roster: Roster, share_threshold: int) -> int:
    """Return the bytes of one layer in `Submit.layer_escrows`."""
    size = count_receivers(roster, share_threshold) * select_round_sharing(roster).share_size
    return COMMITMENT_SIZE + size * (count_escrowed_secrets(roster) < SECRET_COUNT)


@functools.cache
def create_row_type(share_size: int, secret_count: int) -> np.dtype[np.void]:
    """Return a round's secrets per roster position.

    In a site's own row, `seed` is its base secret, and `outgoing_mac_key` the seed of its layers.
    """
    return np.dtype(
        [
            ("is_peer", np.bool_),
            ("has_shares", np.bool_),
            ("shares", f"V{secret_count * share_size}"),
            ("seed", KEY_TYPE),
            ("outgoing_mac_key", KEY_TYPE),
            ("incoming_mac_key", KEY_TYPE),
        ]
    )


def iterate_site_fields(
    sites: BoolArray, data: bytes | memoryview, size: int
) -> Iterator[tuple[int, bytes]]:
    """Pair each of `sites` with its `size` bytes of `data`."""
    indices = np.flatnonzero(sites).tolist()
    fields = split_rows(data, len(indices), size).view(f"V{size}")
    return zip(indices, fields.ravel().tolist(), strict=True)


class ShareHolder:
    """Keeps each response, so that a repeated request gets it again."""

    def __init__(
        self, roster: Roster, site_index: int, round_id: int, table_digest: bytes, rows: AnyArray
    ) -> None:
        """`rows` has a type from `create_row_type`."""
        self._roster = roster
        self._site_index = site_index
        self.round_id = round_id
        self.table_digest = table_digest
        self._rows = rows
        self._peers = np.flatnonzero(rows["is_peer"])
        self._held_shares, self._holds_shares = rows["shares"], rows["has_shares"]
        self.plan: messages.Plan | None = None
        self.cohorts: PlanCohorts | None = None
        self.has_submitted = False
        self.commit: messages.Commit | None = None
        self._confirmation: messages.Confirm | None = None
        self.reveal: messages.Reveal | None = None

    def encode_secrets(self) -> bytes:
        """Return the input of `restore_share_holder`."""
        return self.table_digest + self._rows.tobytes() + self._roster.digest

    @property
    def _pair_seeds(self) -> dict[int, bytes]:
        seeds = self._rows["seed"][self._peers].tolist()
        return dict(zip(self._peers.tolist(), seeds, strict=True))

    @functools.cached_property
    def _confirmation_keys(self) -> dict[int, tuple[bytes, bytes]]:
        """The outgoing and the incoming MAC key, by peer."""
        pairs = self._rows[self._peers][["outgoing_mac_key", "incoming_mac_key"]].tolist()
        return dict(zip(self._peers.tolist(), pairs, strict=True))

    def holds_all_shares(self, plan: messages.Plan) -> bool:
        """Return whether the site has the shares of every participant of `plan`."""
        participants = decode_bitmap(plan.participants, self._roster.site_count)
        return bool(self._holds_shares[participants].all())

    def _check_threshold(self, plan: messages.Plan) -> None:
        """Stored secrets omit their threshold, but their MAC keys depend on it."""

    def accept_plan(self, plan: messages.Plan, cohorts: PlanCohorts, is_late: bool = False) -> None:
        """Check the round's only plan. The site never submits under one that `is_late`."""
        participants = cohorts.participants
        if self.plan is not None:
            raise RuleViolationError("the round's share holder has a plan already")
        self._check_threshold(plan)
        if not (is_late or participants[self._site_index]):
            raise RuleViolationError("the plan does not list this site as a participant")
        if not (is_late or self.holds_all_shares(plan)):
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

    def _check_survivors(self, commit: messages.Commit) -> None:
        plan, cohorts = self._get_accepted_plan()
        survivors = decode_bitmap(commit.survivors, self._roster.site_count)
        if self.commit is not None and commit.survivors != self.commit.survivors:
            raise RuleViolationError("the round's share holder has other survivors already")
        if self.commit is not None and commit.scope != self.commit.scope:
            raise RuleViolationError("the round's share holder has another scope already")
        if commit.plan_digest != plan.digest:
            raise RuleViolationError("the commit has another plan digest than the accepted plan")
        if (survivors & ~cohorts.participants).any():
            raise RuleViolationError("a survivor is not a participant")
        if (survivors != cohorts.select_survivors(survivors)).any():
            raise RuleViolationError("the survivors split a group that the plan has whole")
        if not plan.select_scope(commit.scope).any():
            raise RuleViolationError(f"the plan has no evaluation in {commit.scope}")
        if not cohorts.meets_floors(survivors, commit.scope):
            raise RuleViolationError("a cohort has fewer survivors than its floor")

    def accept_commit(self, commit: messages.Commit) -> None:
        """Check the round's only survivor set and scope."""
        self._check_survivors(commit)
        survivors = decode_bitmap(commit.survivors, self._roster.site_count)
        if survivors[self._site_index] and not self.has_submitted:
            raise RuleViolationError("the survivors list this site, which did not submit")
        self.commit = commit

    def _get_accepted_commit(self) -> messages.Commit:
        if self.commit is None:
            raise RuleViolationError("shares were requested before this site confirmed")
        return self.commit

    def confirm_survivors(self) -> messages.Confirm:
        """Authenticate the survivors to every peer."""
        if self._confirmation is None:
            statement = compute_confirmation_statement(self._get_accepted_commit())
            macs = [bytes(TAG_SIZE)] * self._roster.site_count
            for peer, (outgoing_key, _) in self._confirmation_keys.items():
                macs[peer] = compute_mac(outgoing_key, statement)
            self._confirmation = messages.Confirm(self.round_id, b"".join(macs))
        return self._confirmation

    def _verify_confirmations(
        self, request: messages.RevealRequest, commit: messages.Commit
    ) -> BoolArray:
        """Return the sites that confirmed the same plan digest, survivors and scope."""
        statement = compute_confirmation_statement(commit)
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

    def _verify_witnesses(
        self, request: messages.RevealRequest, commit: messages.Commit
    ) -> BoolArray:
        """Return the active sites that signed the same plan digest, survivors and scope."""
        roster, statement = self._roster, compute_witness_statement(self._roster, commit)
        witnesses = decode_bitmap(request.witnesses, roster.site_count)
        verified = np.zeros_like(witnesses)
        for peer, signature in iterate_site_fields(
            witnesses, request.witness_signatures, SIGNATURE_SIZE
        ):
            verified[peer] = verify_signature(roster.sites[peer].identity_key, signature, statement)
        return verified & roster.active_mask

    def reveal_shares(self, request: messages.RevealRequest, open_rank: int = 0) -> messages.Reveal:
        """Reveal the scope's shares, given K confirmations and proof of each submission.

        The ranks below `open_rank` have expired, and are omitted.
        """
        if self.reveal is None:
            self._verify_evidence(request)
        self.reveal = self._create_reveal(open_rank)
        return self.reveal

    def repeat_reveal(self, open_rank: int) -> messages.Reveal | None:
        """Return the shares again, if the site has revealed them."""
        return self.reveal and self._create_reveal(open_rank)

    def _create_reveal(self, open_rank: int) -> messages.Reveal:
        layers = self._list_layers(open_rank, is_sealed=False)
        return messages.Reveal(self.round_id, *self._select_shares(layers))

    def _verify_evidence(self, request: messages.RevealRequest) -> None:
        plan, commit = self._get_accepted_plan()[0], self._get_accepted_commit()
        confirmers = self._verify_confirmations(request, commit)
        threshold, site_count = self._roster.minimum_cohort_size, self._roster.site_count
        rejected = decode_bitmap(request.confirmers, site_count) & ~confirmers
        quorum = confirmers | self._verify_witnesses(request, commit)
        if quorum.sum() < threshold:
            raise self._create_refusal(
                f"shares were requested with {quorum.sum()} valid confirmations, "
                f"fewer than K = {threshold}",
                rejected & ((quorum | rejected).sum() >= threshold),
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

    def _create_refusal(self, problem: str, rejected: BoolArray) -> RemoteProtocolError:
        """`rejected` has the senders of the invalid MACs, if those explain `problem`."""
        if rejected.any():
            return InvalidMacError(problem, self._roster, self.round_id, rejected)
        return RuleViolationError(problem)

    def reveal_seeds(self, request: messages.SeedRequest, open_rank: int = 0) -> messages.Seeds:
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
        layers = self._list_layers(open_rank, is_sealed=False) if self._site_index in owners else []
        secrets = derive_layer_secrets(self._rows["outgoing_mac_key"][self._site_index].tobytes())
        secrets = secrets[np.array(layers, np.int64) - FIRST_RANK_SECRET].astype(SHARE_TYPE)
        return messages.Seeds(self.round_id, request.owners, data, secrets.tobytes())

    def _encode_self_mask_secret(self) -> bytes:
        """Return the base secret. Without layers, that is the one of the commit's first rank."""
        plan, scope = self._get_accepted_plan()[0], self._get_accepted_commit().scope
        secrets = np.frombuffer(self._rows["seed"][self._site_index].tobytes(), SHARE_TYPE)[None]
        chain = derive_rank_secrets(secrets, 1 if plan.has_layers else scope.first_rank + 1)
        return bytes(chain[-1].astype(SHARE_TYPE).tobytes())

    def _list_layers(self, open_rank: int, is_sealed: bool) -> list[int]:
        plan, commit = self._get_accepted_plan()[0], self._get_accepted_commit()
        ranks = commit.list_ranks(is_sealed)
        open_ranks = range(max(ranks.start, open_rank), ranks.stop)
        return list_layers(plan, commit.scope.withheld_classes, open_ranks)

    def _select_shares(self, layers: list[int]) -> tuple[bytes, bytes]:
        """Return each participant's base or escrow share, and the survivors' shares of `layers`."""
        (plan, cohorts), commit = self._get_accepted_plan(), self._get_accepted_commit()
        survivors = decode_bitmap(commit.survivors, self._roster.site_count)
        # A round from before ledger format 5 has two unpacked shares under any roster.
        is_unpacked = self._held_shares.itemsize == 2 * SECRET_SIZE
        size = SECRET_SIZE if is_unpacked else select_round_sharing(self._roster).share_size
        shares = self._held_shares.copy().view(f"V{size}").reshape(len(survivors), -1)
        indices = select_base_secrets(plan, commit.scope, survivors[cohorts.participants])
        if max([indices.max(), *layers]) >= shares.shape[1]:
            raise RuleViolationError(f"the round has no shares for {commit.scope}")
        base_shares = shares[np.flatnonzero(cohorts.participants), indices]
        return base_shares.tobytes(), shares[survivors][:, layers].T.tobytes()


def compute_confirmation_statement(commit: messages.Commit) -> bytes:
    parts = commit.plan_digest, commit.survivors, bytes(commit.scope)
    return compute_digest(b"blindtune confirmation", *parts)


def compute_witness_statement(roster: Roster, commit: messages.Commit) -> bytes:
    """Return what a witness signs. It cannot check that the plan digest covers `roster`."""
    return b"blindtune witness" + roster.digest + compute_confirmation_statement(commit)


def restore_share_holder(
    roster: Roster, site_index: int, round_id: int, secrets: bytes
) -> ShareHolder:
    """Return a round of an earlier session, without its plan.

    From ledger format 4 on, `secrets` end with the digest of `roster`. Before format 5, a round had
    two secrets, whose shares were never packed. In format 5, only packed rounds had more.
    """
    share_size = select_round_sharing(roster).share_size
    for form in (share_size, SECRET_COUNT), (share_size, _FORMAT_5_SECRET_COUNT), (SECRET_SIZE, 2):
        row_type = create_row_type(*form)
        if len(secrets) == 2 * DIGEST_SIZE + roster.site_count * row_type.itemsize:
            break
    rows = np.frombuffer(secrets, row_type, roster.site_count, offset=DIGEST_SIZE)
    return ShareHolder(roster, site_index, round_id, secrets[:DIGEST_SIZE], rows)
