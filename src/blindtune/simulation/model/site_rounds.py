"""All sites' side of the rounds. Responses have their real sizes, and no cryptographic content."""

from dataclasses import dataclass, field

import numpy as np

from blindtune.crypto.keys import KEY_SIZE, SIGNATURE_SIZE, TAG_SIZE
from blindtune.crypto.shamir import COMMITMENT_SIZE, SECRET_SIZE
from blindtune.protocol import messages
from blindtune.protocol.mask_layers import FIRST_RANK_SECRET, list_layers
from blindtune.protocol.roster import Roster
from blindtune.protocol.round_submissions import VerifiedSubmit
from blindtune.protocol.sealed_shares import select_key_sharing
from blindtune.protocol.share_holder import (
    compute_layer_escrow_size,
    count_escrowed_secrets,
    count_receivers,
    select_round_sharing,
)
from blindtune.schema.arrays import FloatArray
from blindtune.simulation.model.network import AddressedMessages
from blindtune.simulation.sites.dropouts import ROUND_STEP_COUNT


@dataclass
class _Round:
    """Sets of site indices. Of these, a restarted site stays only in `share_holders`.

    Attributes:
        silent_sites: The dropouts at the submission, at the confirmation and at the reveal.
        shares: As many bytes as one share per participant.
    """

    share_threshold: int = 0
    secret_holders: set[int] = field(default_factory=set)
    share_holders: set[int] = field(default_factory=set)
    plan_holders: set[int] = field(default_factory=set)
    revealers: set[int] = field(default_factory=set)
    silent_sites: list[set[int]] = field(default_factory=lambda: [set()] * ROUND_STEP_COUNT)
    shares: bytes = b""
    plan: messages.Plan | None = None
    commit: messages.Commit | None = None


class ModelSiteRounds:
    """Follows `SiteRounds`: there is no response for a round or a plan that a site never got.

    Attributes:
        dropout_probabilities: Per site, of going silent at one of a round's three steps.
    """

    def __init__(self, roster: Roster, rng: np.random.Generator) -> None:
        self.dropout_probabilities: FloatArray = np.zeros(roster.site_count)
        self._site_count, self._rng = roster.site_count, rng
        self._roster, sharing = roster, select_round_sharing(roster)
        self._share_size = sharing.share_size
        self._escrowed_count = count_escrowed_secrets(roster)
        self._rounds: dict[int, _Round] = {}

    def list_held_round_ids(self, site_index: int) -> list[int]:
        return [key for key, round_ in self._rounds.items() if site_index in round_.share_holders]

    def find_plan_round_id(self, site_index: int) -> int:
        rounds = self._rounds.items()
        return max((key for key, round_ in rounds if site_index in round_.plan_holders), default=0)

    def list_dropouts(self, request: messages.Plan | messages.Commit) -> set[int]:
        """Return the sites that are silent by the end of the steps that `request` starts."""
        round_ = self._rounds.get(request.round_id, _Round())
        return round_.silent_sites[0 if isinstance(request, messages.Plan) else -1]

    def end_rounds(self, round_ids: list[int]) -> None:
        for round_id in round_ids:
            self._rounds.pop(round_id, None)

    def restart_sites(self, sites: set[int]) -> None:
        for round_ in self._rounds.values():
            for holders in (round_.secret_holders, round_.plan_holders, round_.revealers):
                holders.difference_update(sites)

    def answer_request(
        self, sites: set[int], request: messages.Open | messages.RoundRequest
    ) -> AddressedMessages:
        if isinstance(request, messages.Open):
            self._rounds.setdefault(request.round_id, _Round(request.share_threshold))
        round_ = self._rounds.get(request.round_id)
        responses = self._create_responses(round_, sites, request) if round_ else []
        return [(sorted(senders), response) for senders, response in responses if senders]

    def _create_responses(
        self, round_: _Round, sites: set[int], request: messages.Open | messages.RoundRequest
    ) -> list[tuple[set[int], messages.RoundResponse]]:
        round_id, site_count = request.round_id, self._site_count
        match request:
            case messages.Open():
                round_.secret_holders |= sites
                receiver_count = count_receivers(self._roster, round_.share_threshold)
                shares = bytes(receiver_count * self._escrowed_count * self._share_size)
                seeds = bytes(site_count * KEY_SIZE + TAG_SIZE)
                commitments = bytes(FIRST_RANK_SECRET * COMMITMENT_SIZE)
                return [(sites, messages.Escrow(round_id, shares, seeds, commitments))]
            case messages.Shares():
                round_.share_holders |= (sites := sites & round_.secret_holders)
                return [(sites, messages.Acknowledge(round_id))]
            case messages.Plan():
                self._accept_plan(round_, sites := sites & round_.secret_holders, request)
                word_count = len(request.get_word_cells())
                values, syndromes = (
                    self._rng.integers(2**64, size=size, dtype=np.uint64)
                    for size in (word_count, len(round_.shares) // self._share_size)
                )
                fields = values, bytes(SIGNATURE_SIZE), round_.shares, syndromes
                layer_count = len(list_layers(request, 0, range(request.rank_count)))
                layer_size = compute_layer_escrow_size(self._roster, request.share_threshold)
                layer_escrows = bytes(layer_count * layer_size)
                submit = VerifiedSubmit(round_id, *fields, layer_escrows, request.digest)
                return [(sites - round_.silent_sites[0], submit)]
            case messages.RepeatResponses():
                sites = sites & round_.secret_holders
                escrows = self._create_responses(round_, sites, messages.Open(round_id, None))
                if round_.plan is None:
                    return [
                        (sites & round_.share_holders, messages.Acknowledge(round_id)),
                        *escrows,
                    ]
                return (
                    self._create_responses(round_, sites & round_.plan_holders, round_.plan)
                    + escrows
                )
            case messages.LatePlan():
                if request.sessions:
                    round_.secret_holders |= sites - round_.share_holders
                if request.shares:
                    round_.share_holders |= sites & round_.secret_holders
                self._accept_plan(round_, sites, request.plan)
                return []
        witnesses = (sites & round_.plan_holders) - round_.share_holders
        sites, shares = sites & round_.plan_holders & round_.share_holders, round_.shares
        round_.commit = request if isinstance(request, messages.Commit) else round_.commit
        reveal = messages.Reveal(round_id, shares, self._create_layer_shares(round_, False))
        if not isinstance(request, messages.Commit):
            round_.revealers |= sites - round_.silent_sites[2]
            return [(sites & round_.revealers, reveal)]
        sealers = sites & round_.secret_holders if request.is_sealed else set()
        ciphertext = (
            shares + self._create_layer_shares(round_, True) + bytes(SECRET_SIZE + TAG_SIZE)
        )
        key_share_size = select_key_sharing(self._roster, request.is_key_packed).share_size
        pads = bytes(len(shares) // self._share_size * key_share_size)
        sealed = messages.SealedShares(round_id, pads, pads, ciphertext)
        confirm = messages.Confirm(round_id, bytes(site_count * TAG_SIZE))
        signed = messages.Confirm(round_id, b"", bytes(SIGNATURE_SIZE))
        return [
            (sealers - round_.silent_sites[2], sealed),
            (sites - sealers - round_.silent_sites[1], confirm),
            (witnesses - round_.silent_sites[1], signed),
            (sites & round_.revealers, reveal),
        ]

    def _create_layer_shares(self, round_: _Round, is_sealed: bool) -> bytes:
        if not (round_.plan and (commit := round_.commit)):
            return b""
        ranks = commit.list_ranks(is_sealed)
        layer_count = len(list_layers(round_.plan, commit.scope.withheld_classes, ranks))
        return bytes(layer_count * int.from_bytes(commit.survivors).bit_count() * self._share_size)

    def _accept_plan(self, round_: _Round, sites: set[int], plan: messages.Plan) -> None:
        round_.plan = plan
        round_.plan_holders |= sites
        if not round_.shares:
            round_.shares = bytes(int.from_bytes(plan.participants).bit_count() * self._share_size)
            draws = ROUND_STEP_COUNT * self._rng.random(self._site_count)
            round_.silent_sites = [
                set(np.flatnonzero(draws < (step + 1) * self.dropout_probabilities).tolist())
                for step in range(ROUND_STEP_COUNT)
            ]
