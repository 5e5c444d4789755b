"""The coordinator's side of a committed round. `coordinator.rounds` ends each phase."""

import functools
from collections.abc import Iterator, Mapping
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from blindtune.crypto.keys import SIGNATURE_SIZE, TAG_SIZE, decrypt_once, verify_signature
from blindtune.crypto.pair_keys import KEY_TYPE
from blindtune.crypto.shamir import (
    COMMITMENT_SIZE,
    SECRET_SIZE,
    SHARE_TYPE,
    CommitFunction,
    Sharing,
    commit_secrets,
    derive_secret_key,
    find_wrong_shares,
    interpolate_secrets,
    reconstruct_secrets,
)
from blindtune.protocol import messages
from blindtune.protocol.bitmaps import decode_bitmap, encode_bitmap, split_rows
from blindtune.protocol.codec import RemoteProtocolError
from blindtune.protocol.mask_layers import (
    FIRST_RANK_SECRET,
    SELF_MASK_SECRET,
    derive_rank_secrets,
    derive_seeds,
    list_layers,
    select_layer_words,
)
from blindtune.protocol.mask_removal import MaskRemoval
from blindtune.protocol.mask_syndromes import SitePair
from blindtune.protocol.records import RoundCommitted
from blindtune.protocol.roster import Roster
from blindtune.protocol.sealed_shares import DecryptedShares
from blindtune.protocol.seed_repair import SeedRepair
from blindtune.protocol.share_holder import (
    compute_witness_statement,
    count_receivers,
    select_round_sharing,
)
from blindtune.schema.arrays import AnyArray, BoolArray, IntArray, UInt16Array

Secrets = dict[int, UInt16Array]


class _Layer(NamedTuple):
    """One secret of each of `owners`, which are site indices, and how to check it."""

    owners: IntArray
    commitments: list[bytes]
    commit: CommitFunction = commit_secrets


class StackedShares(NamedTuple):
    """For the base and each further layer, shares with shape (holders, owners, width)."""

    holders: IntArray
    layers: list[UInt16Array]


def _commit_successors(rank_count: int, secrets: UInt16Array) -> list[bytes]:
    return commit_secrets(derive_rank_secrets(secrets, rank_count)[-1])


class RoundUnmasking:
    """Finishes a committed round. It needs only the log, so any leader can run it.

    Attributes:
        share_threshold: K for a round that a log of format 4 or earlier has committed.
        open_rank: The lower ranks are outside the scope or have expired, and stay masked.
        is_witness: The site has confirmed with a signature, and so has no shares.
        share_disputes: The holder and the dealer of each wrong share that was corrected.
    """

    def __init__(self, roster: Roster, plan: messages.Plan, commit: RoundCommitted) -> None:
        self._roster = roster
        self.plan = plan
        self._commit = commit
        self.request = messages.Commit(
            plan.round_id, plan.digest, commit.survivors, scope=commit.scope
        )
        self.open_rank = commit.first_rank
        self.participants = decode_bitmap(plan.participants, roster.site_count)
        self.survivors = decode_bitmap(commit.survivors, roster.site_count)
        self.has_confirmed = np.zeros(roster.site_count, np.bool_)
        self.is_witness = np.zeros(roster.site_count, np.bool_)
        self._witness_signatures: dict[int, bytes] = {}
        self._sharing = (
            select_round_sharing(roster, plan.share_threshold)
            if plan.version >= 4
            else Sharing(roster.minimum_cohort_size)
        )
        self.share_threshold = self._sharing.threshold
        self.has_revealed = np.zeros(roster.site_count, np.bool_)
        self._macs = np.zeros((roster.site_count, roster.site_count, TAG_SIZE), np.uint8)
        self._participant_count = int(self.participants.sum())
        self._reveals: dict[int, messages.Reveal] = {}
        self._attempt: tuple[int, int] | None = None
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
        earlier = self._reveals.get(site_index)
        if not earlier or len(earlier.layer_shares) < len(reveal.layer_shares):
            self._reveals[site_index] = reveal
        self.has_revealed[site_index] = True

    def _list_needed_layers(self) -> list[int]:
        """Return the secret indices of the scope's classes, and that of `open_rank`."""
        ranks = range(self.open_rank, self.open_rank + 1)
        return list_layers(self.plan, self._commit.withheld_classes, ranks)

    def _describe_layers(self) -> list[_Layer]:
        """Return the base, and each of the needed layers."""
        commitments = np.frombuffer(self._commit.commitments, f"V{COMMITMENT_SIZE}")
        survivors, start = np.flatnonzero(self.survivors), self._participant_count
        layers = [_Layer(np.flatnonzero(self.participants), commitments[:start].tolist())]
        rows = commitments[start:].reshape(-1, len(survivors)).tolist()
        for index, row in zip(self._list_needed_layers(), rows, strict=False):
            layers.append(_Layer(survivors, row))
            if index == FIRST_RANK_SECRET + self.open_rank:
                commit = functools.partial(_commit_successors, self._count_masked_ranks())
                layers[-1] = _Layer(survivors, row, commit)
        return layers

    def _count_masked_ranks(self) -> int:
        """Return how many ranks from `open_rank` on have a layer."""
        return self.plan.rank_count - 1 - self.open_rank

    def _find_needed_slices(self, ranks: range, size: int) -> list[slice] | None:
        """Locate the needed layers in a field that has `size` bytes for each layer of `ranks`."""
        layers = list_layers(self.plan, self._commit.withheld_classes, ranks)
        if not set(needed := self._list_needed_layers()) <= set(layers):
            return None
        return [slice(i * size, (i + 1) * size) for i in map(layers.index, needed)]

    def stack_shares(self, decrypted: DecryptedShares, ranks: range) -> StackedShares | None:
        """Return the shares of the holders that have sent every needed layer, if they are t."""
        size = int(self.survivors.sum()) * self._sharing.share_size
        if (slices := self._find_needed_slices(ranks, size)) is None:
            return None
        length = max((item.stop for item in slices), default=0)
        rows = [row for row, data in enumerate(decrypted.layer_shares) if len(data) >= length]
        if len(rows) < self.share_threshold:
            return None
        parts = (b"".join(decrypted.layer_shares[row][item] for row in rows) for item in slices)
        shape = len(rows), -1, self._sharing.share_width
        layers = [np.frombuffer(part, SHARE_TYPE).reshape(shape) for part in parts]
        holders = decrypted.holders[rows]
        if self._commit.layer_ciphertexts:
            layers = list(map(np.bitwise_xor, layers, self._select_layer_ciphertexts(holders)))
        return StackedShares(holders, [decrypted.shares[rows], *layers])

    def _select_layer_ciphertexts(self, holders: IntArray) -> list[UInt16Array]:
        """Return those of the needed layers by holder and survivor, or 0 for a derived share."""
        survivors, site_count = np.flatnonzero(self.survivors), self._roster.site_count
        receiver_count = count_receivers(self._roster, self.share_threshold)
        shape = -1, len(survivors), receiver_count, self._sharing.share_width
        ciphertexts = np.frombuffer(self._commit.layer_ciphertexts, SHARE_TYPE).reshape(shape)
        by_distance = np.pad(ciphertexts, ((0, 0), (0, 0), (site_count - shape[2], 0), (0, 0)))
        distances = (holders[:, None] - survivors) % site_count
        slices = self._find_needed_slices(self.request.list_ranks(is_sealed=False), 1) or []
        return [by_distance[item.start, np.arange(len(survivors)), distances] for item in slices]

    def _stack_reveals(self) -> StackedShares | None:
        reveals = self._reveals.values()
        shares = np.frombuffer(b"".join(reveal.shares for reveal in reveals), SHARE_TYPE)
        shares = shares.reshape(len(reveals), self._participant_count, self._sharing.share_width)
        layer_shares = [reveal.layer_shares for reveal in reveals]
        decrypted = DecryptedShares(np.array(list(self._reveals)), shares, layer_shares)
        return self.stack_shares(decrypted, self.request.list_ranks(is_sealed=False))

    def recover_seeds(self) -> MaskRemoval | None:
        """Return the masks' seeds, or None until there are t shares that match the commitments."""
        size = sum(len(item.shares) + len(item.layer_shares) for item in self._reveals.values())
        if len(self._reveals) < self.share_threshold or self._attempt == (size, self.open_rank):
            return None
        self._attempt = size, self.open_rank
        return self.recover_seeds_from(shares) if (shares := self._stack_reveals()) else None

    def recover_seeds_from(self, shares: StackedShares) -> MaskRemoval | None:
        """Return the masks' seeds, or None if `shares` do not match the commitments."""
        secrets = self._reconstruct_secrets(shares, self.participants)
        return None if secrets is None else self._collect_seeds(secrets, {})

    def find_wrong_pad_owners(self, shares: StackedShares) -> BoolArray:
        """Return the survivors whose sealed `shares` do not match their commitments.

        One holder's wrong shares spoil every secret, so a majority of mismatches implicates nobody.
        """
        actual = commit_secrets(interpolate_secrets(shares.holders, shares.layers[0]))
        is_wrong, expected = np.zeros_like(self.survivors), self._describe_layers()[0].commitments
        is_wrong[self.participants] = list(map(bytes.__ne__, actual, expected))
        owners: BoolArray = is_wrong & self.survivors & (2 * is_wrong.sum() <= len(actual))
        return owners

    def recover_repaired_seeds(self, repair: SeedRepair) -> MaskRemoval | None:
        """Return the masks' seeds, with those of a complete `repair` for the invalid escrows."""
        shares = self._stack_reveals()
        if not (shares and (secrets := self._reconstruct_secrets(shares, ~repair.owners))):
            return None
        slices = self._find_needed_slices(self.request.list_ranks(is_sealed=False), SECRET_SIZE)
        for owner in np.flatnonzero(repair.owners & self.survivors).tolist():
            stated = [repair.get_self_mask_secret(owner).tobytes()]
            stated += [repair.layer_secrets[owner][item] for item in slices or []]
            for index, data in enumerate(stated):
                if len(data) != SECRET_SIZE:
                    return None
                secrets[index][owner] = np.frombuffer(data, SHARE_TYPE)
                if not self._is_confirmed_secret(shares, index, owner, secrets[index][owner]):
                    return None
        dropouts = np.flatnonzero(repair.owners & ~self.survivors).tolist()
        return self._collect_seeds(secrets, {i: repair.get_pair_seeds(i) for i in dropouts})

    def _is_confirmed_secret(
        self, shares: StackedShares, layer_index: int, owner: int, secret: UInt16Array
    ) -> bool:
        """Return whether the owner's commitment, or else its shares, agree with `secret`."""
        layer = self._describe_layers()[layer_index]
        column = int(layer.owners.searchsorted(owner))
        if layer.commit(secret[None]) == [layer.commitments[column]]:
            return True
        rows, commitments = shares.layers[layer_index][:, [column]], commit_secrets(secret[None])
        result = reconstruct_secrets(shares.holders, rows, self.share_threshold, commitments)
        return result is not None

    def _reconstruct_secrets(self, shares: StackedShares, sites: BoolArray) -> list[Secrets] | None:
        """Return, by layer and site index, the secrets of `sites`."""
        secrets: list[Secrets] = []
        for layer, rows in zip(self._describe_layers(), shares.layers, strict=True):
            columns = np.flatnonzero(sites[layer.owners])
            commitments = [layer.commitments[column] for column in columns.tolist()]
            selected = _Layer(layer.owners[columns], commitments, layer.commit)
            result = self._reconstruct_layer(shares.holders, rows.take(columns, axis=1), selected)
            if result is None:
                return None
            secrets.append(result)
        return secrets

    def _reconstruct_layer(
        self, holders: IntArray, shares: UInt16Array, layer: _Layer
    ) -> Secrets | None:
        threshold, owners = self.share_threshold, layer.owners
        if not len(owners):
            return {}
        result = reconstruct_secrets(holders, shares, threshold, layer.commitments, layer.commit)
        if result is None:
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
        shares = self._stack_reveals()
        if not shares or (spare_count := len(shares.holders) - self.share_threshold) < 1:
            return []
        dropouts = np.flatnonzero(self.participants & ~self.survivors).tolist()
        ciphertexts = dict(zip(dropouts, self._commit.seed_ciphertexts, strict=True))
        site_indices = []
        for owner in np.flatnonzero(self.participants).tolist():
            secrets = self._reconstruct_secrets(shares, np.arange(len(self.survivors)) == owner)
            ciphertext = ciphertexts.get(owner)
            if secrets is None or (
                ciphertext and not decrypt_once(derive_secret_key(secrets[0][owner]), ciphertext)
            ):
                site_indices.append(owner)
                if len(site_indices) > min(spare_count, self._participant_count - 1):
                    return []
        return site_indices

    def _derive_self_seeds(self, secrets: list[Secrets]) -> tuple[BoolArray, AnyArray]:
        """Return the words of each known layer, and the survivors' seeds of it."""
        plan, survivors = self.plan, np.flatnonzero(self.survivors).tolist()
        known = np.array([[layer[survivor] for survivor in survivors] for layer in secrets])
        if not plan.has_layers:
            ranks = np.arange(self._commit.first_rank, plan.rank_count)
            seeds = derive_seeds(derive_rank_secrets(known[0], len(ranks)))
            return ranks[:, None] == plan.get_word_cells(), seeds
        if (count := self._count_masked_ranks()) > 1:
            known = np.concatenate([known[:-1], derive_rank_secrets(known[-1], count)[::-1]])
        open_ranks = range(self.open_rank, plan.rank_count)
        layers = [SELF_MASK_SECRET, *list_layers(plan, self._commit.withheld_classes, open_ranks)]
        return select_layer_words(plan, layers), derive_seeds(known)

    def _collect_seeds(
        self, secrets: list[Secrets], repaired_pair_seeds: dict[int, bytes]
    ) -> MaskRemoval | None:
        """Select the survivors' self masks, and their pair masks with the other participants."""
        survivors = np.flatnonzero(self.survivors)
        dropouts = np.flatnonzero(self.participants & ~self.survivors).tolist()
        added, subtracted = [np.empty(0, KEY_TYPE)], [np.empty(0, KEY_TYPE)]
        for dropout, ciphertext in zip(dropouts, self._commit.seed_ciphertexts, strict=True):
            plaintext = repaired_pair_seeds.get(dropout) or decrypt_once(
                derive_secret_key(secrets[0][dropout]), ciphertext
            )
            if plaintext is None:
                return None
            seeds = np.frombuffer(plaintext, KEY_TYPE).take(survivors)
            lower_count = survivors.searchsorted(dropout)
            added.append(seeds[:lower_count])
            subtracted.append(seeds[lower_count:])
        return MaskRemoval(
            self.plan.round_id,
            self.plan.digest,
            self._commit.masked_sum,
            self.plan.select_scope_words(self._commit.scope._replace(first_rank=self.open_rank)),
            *self._derive_self_seeds(secrets),
            np.concatenate(added),
            np.concatenate(subtracted),
        )
