"""One site's secrets and steps in one round of double masking.

The protocol is that of Bonawitz et al., "Practical Secure Aggregation for Privacy-Preserving
Machine Learning" (2017), on the complete graph. Pair seeds come from long-lived pair keys, so the
secret that replaces the paper's Diffie-Hellman key is an escrow key that encrypts those seeds.
The `privacy_threshold` sites that follow a dealer in cyclic roster order derive their shares from
the pair's keystream, and the others get theirs encrypted with it. So a session must deal
only once per round id and table. See journal/decisions/derived-shares.md.
The rules that span rounds are in `blindtune.site.core.rounds`.
"""

import functools
import hashlib
import math
from collections.abc import Callable

import numpy as np

from blindtune.crypto import field
from blindtune.crypto.checksums import VectorChecksum
from blindtune.crypto.keys import KEY_SIZE, IdentityKey, compute_digest, encrypt_once
from blindtune.crypto.pair_keys import KEY_TYPE
from blindtune.crypto.shamir import (
    SECRET_SIZE,
    SHARE_SOURCE_SIZE,
    SHARE_TYPE,
    commit_secret,
    commit_secrets,
    complete_shares,
    derive_secret_key,
    generate_secrets,
    sample_shares,
)
from blindtune.protocol import messages
from blindtune.protocol.bitmaps import decode_bitmap, split_rows
from blindtune.protocol.mask_layers import (
    ESCROW_SECRET,
    FIRST_RANK_SECRET,
    SELF_MASK_SECRET,
    derive_layer_secrets,
    derive_seeds,
    list_layers,
    select_layer_words,
    sum_self_masks,
)
from blindtune.protocol.plan import compute_submission_statement
from blindtune.protocol.roster import Roster
from blindtune.protocol.sealed_shares import Pads, derive_pads, seal_shares, select_key_sharing
from blindtune.protocol.sessions import SessionTable
from blindtune.protocol.share_holder import (
    RuleViolationError,
    ShareHolder,
    compute_confirmation_statement,
    count_escrowed_secrets,
    create_row_type,
    select_round_sharing,
)
from blindtune.schema.arrays import AnyArray, IntArray, UInt16Array, UInt64Array


class SiteRound(ShareHolder):
    """Adds the steps that need the session's pair keys: escrow, submission and sealed shares."""

    def __init__(
        self,
        roster: Roster,
        site_index: int,
        round_id: int,
        table: SessionTable,
        random_bytes: Callable[[int], bytes],
        share_threshold: int = 0,
    ) -> None:
        self.table = table
        self._random_bytes = random_bytes
        self._sharing = sharing = select_round_sharing(roster, share_threshold)
        self._context = create_round_context(round_id, table, sharing.threshold)
        secrets = generate_secrets(random_bytes, 2)
        # A round discloses at most one of the two secrets.
        layer_seed = compute_digest(b"blindtune layer seed", secrets.tobytes())[:KEY_SIZE]
        self._secrets = np.vstack([secrets, derive_layer_secrets(layer_seed)])
        rows = np.zeros(roster.site_count, create_row_type(sharing.share_size, len(self._secrets)))
        peers = table.pair_keys.peers
        keys = table.pair_keys.derive_keys(b"round", self._context, peers)
        rows["is_peer"][peers] = rows["has_shares"][site_index] = True
        rows["outgoing_mac_key"][peers] = keys.outgoing
        rows["incoming_mac_key"][peers] = keys.incoming
        rows["seed"][peers] = keys.shared
        rows["seed"][site_index] = self._secrets[SELF_MASK_SECRET].astype(SHARE_TYPE).tobytes()
        rows["outgoing_mac_key"][site_index] = layer_seed
        super().__init__(roster, site_index, round_id, table.digest, rows)
        self._escrowed_size = count_escrowed_secrets(roster) * sharing.share_size
        self.escrow = self._create_escrow(random_bytes)
        self.acknowledgement: messages.Acknowledge | None = None
        self._is_sender = False
        self.submission: messages.Submit | messages.Abstain | None = None
        self._sealed_shares: messages.SealedShares | None = None
        self._sealed_open_rank = 0

    def _derive_shares(self, peers: IntArray, is_outgoing: bool) -> UInt16Array:
        """Return a share of every secret per peer. Each secret has its own part of the stream."""
        size = len(self._secrets) * SHARE_SOURCE_SIZE
        streams = self.table.pair_keys.derive_streams(self._context, peers, is_outgoing, size)
        width = self._sharing.share_width
        return sample_shares(streams, width).reshape(-1, len(self._secrets), width)

    def _join_shares(self, shares: UInt16Array) -> AnyArray:
        return np.frombuffer(shares.astype(SHARE_TYPE).tobytes(), self._held_shares.dtype)

    def _apply_keystreams(self, shares: AnyArray, peers: IntArray, is_outgoing: bool) -> AnyArray:
        """Encrypt or decrypt the joined shares of each peer. A reveal corrects a wrong one."""
        size = shares.itemsize
        streams = self.table.pair_keys.derive_streams(self._context, peers, is_outgoing, size)
        return (shares.view(np.uint8) ^ np.frombuffer(streams, np.uint8)).view(shares.dtype)

    def _create_escrow(self, random_bytes: Callable[[int], bytes]) -> messages.Escrow:
        site_count, derived_count = self._roster.site_count, self._sharing.privacy_threshold
        holders = (self._site_index + np.arange(1, site_count)) % site_count
        derivers, receivers = holders[:derived_count], holders[derived_count:]
        # A position without a session has no pair key, and keeps its random shares.
        shape = derived_count, FIRST_RANK_SECRET, self._sharing.share_width
        derived = field.sample_elements(random_bytes, math.prod(shape)).reshape(shape)
        derived = np.hstack([derived, self._sample_layer_shares(derived_count)])
        is_peer = self._rows["is_peer"][derivers]
        derived[is_peer] = self._derive_shares(derivers[is_peer], is_outgoing=True)
        shares = complete_shares(self._secrets, derived, self._site_index, site_count)
        joined = self._join_shares(shares)
        self._held_shares[self._site_index] = joined[-1]
        is_peer = self._rows["is_peer"][receivers]
        ciphertexts = np.zeros(len(receivers), joined.dtype)
        ciphertexts[is_peer] = self._apply_keystreams(
            joined[:-1][is_peer], receivers[is_peer], is_outgoing=True
        )
        self._ciphertexts = ciphertexts.view(np.uint8).reshape(len(receivers), joined.itemsize)
        seeds = np.zeros(site_count, KEY_TYPE)
        seeds[self._peers] = self._rows["seed"][self._peers]
        return messages.Escrow(
            self.round_id,
            self._ciphertexts[:, : self._escrowed_size].tobytes(),
            encrypt_once(derive_secret_key(self._secrets[ESCROW_SECRET]), seeds.tobytes()),
            b"".join(commit_secrets(self._secrets[:FIRST_RANK_SECRET])),
        )

    def _sample_layer_shares(self, count: int) -> UInt16Array:
        """Return `count` pseudorandom shares of each layer, which no other site can derive."""
        shape = count, len(self._secrets) - FIRST_RANK_SECRET, self._sharing.share_width
        source = hashlib.shake_128(b"blindtune unheld shares" + self._secrets[:2].tobytes())
        size = shape[0] * shape[1] * SHARE_SOURCE_SIZE
        return sample_shares(source.digest(size), shape[2]).reshape(shape)

    def _create_layer_escrow(self, index: int) -> bytes:
        start, size = index * self._sharing.share_size, self._sharing.share_size
        ciphertexts = self._ciphertexts[:, start : start + size * (start >= self._escrowed_size)]
        return commit_secret(self._secrets[index]) + ciphertexts.tobytes()

    def store_shares(self, shares: messages.Shares) -> messages.Acknowledge:
        """Derive or decrypt this site's shares of each sender."""
        if self.acknowledgement is None:
            site_count, derived_count = self._roster.site_count, self._sharing.privacy_threshold
            is_sender = decode_bitmap(shares.senders, site_count) & self._rows["is_peer"]
            dealers = (self._site_index - np.arange(1, site_count)) % site_count
            peers, dealers = dealers[:derived_count], dealers[derived_count:]
            rows, size = np.zeros_like(self._ciphertexts), self._escrowed_size
            rows[:, :size] = split_rows(shares.ciphertexts, len(dealers), size)
            peers = peers[is_sender[peers]]
            derived = self._derive_shares(peers, is_outgoing=False)
            self._held_shares[peers] = self._join_shares(derived)
            peers = dealers[is_sender[dealers]]
            ciphertexts = rows.view(self._held_shares.dtype)[is_sender[dealers], 0]
            self._held_shares[peers] = self._apply_keystreams(ciphertexts, peers, is_outgoing=False)
            self._holds_shares |= is_sender
            self._is_sender = bool(decode_bitmap(shares.senders, site_count)[self._site_index])
            self.acknowledgement = messages.Acknowledge(self.round_id)
        return self.acknowledgement

    def _check_threshold(self, plan: messages.Plan) -> None:
        if select_round_sharing(self._roster, plan.share_threshold) != self._sharing:
            raise RuleViolationError(
                f"the plan's share_threshold is {plan.share_threshold}, "
                f"but the round opened with {self._sharing.threshold}"
            )

    def list_repeated_responses(self) -> list[messages.RoundResponse | None]:
        """Return what a new leader needs to continue the round. The escrow ends the list.

        Only a site whose own shares have been routed can still become a participant.
        """
        if self.plan is None:
            return [self.acknowledgement if self._is_sender else None, self.escrow]
        return [self.submission, self.escrow]

    @functools.cached_property
    def _submission_pads(self) -> Pads:
        plan, cohorts = self._get_accepted_plan()
        statement = compute_submission_statement(plan.digest)
        pads = derive_pads(self.table, self._site_index, cohorts.participants, statement)
        return pads.truncate_rows(self._sharing.share_size)

    def submit_values(self, vector: UInt64Array, identity_key: IdentityKey) -> None:
        """Mask `vector`, which has its checksum. The lower index of a pair adds its pair mask.

        The leader could read a bit of a value from the syndrome of a wrong vector, so the site
        makes the leader's check first, and abstains if that fails.
        """
        plan, cohorts = self._get_accepted_plan()
        peers, seeds = np.flatnonzero(cohorts.participants).tolist(), self._pair_seeds
        checksum = VectorChecksum(plan.digest, plan.get_word_cells())
        subtracted, lower_syndromes = checksum.expand_masks(
            [seeds[peer] for peer in peers if peer < self._site_index]
        )
        added, upper_syndromes = checksum.expand_masks(
            [seeds[peer] for peer in peers if peer > self._site_index]
        )
        layers = [SELF_MASK_SECRET, *list_layers(plan, 0, range(plan.rank_count))]
        self_seeds = derive_seeds(self._secrets[layers, None])
        self_mask = sum_self_masks(self_seeds, plan.digest, select_layer_words(plan, layers))
        self_syndrome = np.uint64(checksum.compute_syndrome(self_mask))
        syndromes = np.concatenate([lower_syndromes, [self_syndrome], upper_syndromes])
        masked_values = vector + self_mask + added - subtracted
        if not checksum.matches_masks(masked_values, syndromes, len(lower_syndromes)):
            self.report_fault()
            return
        self.submission = messages.Submit(
            self.round_id,
            masked_values,
            identity_key.sign(compute_submission_statement(plan.digest)),
            self._submission_pads.outgoing.tobytes(),
            syndromes,
            b"".join(map(self._create_layer_escrow, layers[1:])),
        )
        self.has_submitted = True

    def report_fault(self) -> None:
        """Abstain, without the signature or the pads that could make the site a survivor."""
        self.submission = messages.Abstain(self.round_id, messages.NO_IDS, is_faulty=True)

    def seal_shares(self, open_rank: int = 0) -> messages.SealedShares | None:
        """Confirm the survivors, and encrypt the shares under the conditions of `reveal_shares`.

        A site seals only once, since its pads serve one message. Return None if that message has a
        rank that has expired since.
        """
        if self._sealed_shares is None:
            commit = self._get_accepted_commit()
            participants = self._get_accepted_plan()[1].participants
            if not participants[self._site_index]:
                raise RuleViolationError("only a participant can seal its shares")
            key_sharing = select_key_sharing(self._roster, commit.is_key_packed)
            if participants.sum() < key_sharing.threshold:
                raise RuleViolationError(
                    f"the commit requests a key with threshold {key_sharing.threshold} "
                    f"from {participants.sum()} participants"
                )
            survivors = decode_bitmap(commit.survivors, self._roster.site_count)
            layers = self._list_layers(open_rank, is_sealed=True)
            base_shares, layer_shares = self._select_shares(layers)
            shares, self._sealed_open_rank = np.frombuffer(base_shares, np.uint8), open_rank
            proof_pads = self._submission_pads.incoming * survivors[participants, None]
            is_survivor = survivors[self._site_index]
            own_secret = self._encode_self_mask_secret() if is_survivor else bytes(SECRET_SIZE)
            statement = compute_confirmation_statement(commit)
            self._sealed_shares = seal_shares(
                self.round_id,
                key_sharing,
                participants,
                (shares ^ proof_pads.ravel()).tobytes() + layer_shares + own_secret,
                derive_pads(self.table, self._site_index, participants, statement),
                self._random_bytes,
            )
        return self._sealed_shares if open_rank <= self._sealed_open_rank else None


def create_round_context(round_id: int, table: SessionTable, share_threshold: int) -> bytes:
    """Return what binds every key and ciphertext to one round.

    The threshold decides whether a pair's keystream is a share or encrypts one.
    """
    return round_id.to_bytes(8, "little") + table.digest + share_threshold.to_bytes(4, "little")
