"""A site's responses in a round."""

from blindtune.protocol.messages.base import Index, Message, Signature
from blindtune.schema.arrays import IntArray, UInt64Array


class Escrow(Message, frozen=True):
    """A site's round secrets.

    Attributes:
        share_ciphertexts: An encrypted share of every secret, for each site that does not derive
            them, in cyclic roster order.
        seed_ciphertext: The site's pair seeds, encrypted under its escrow key.
        commitments: One per secret.
    """

    round_id: Index
    share_ciphertexts: bytes
    seed_ciphertext: bytes
    commitments: bytes


class Acknowledge(Message, frozen=True):
    """The site has stored its `Shares`."""

    round_id: Index


class Submit(Message, frozen=True):
    """The masked vector, and two proofs of it: a signature, and one pad per participant.

    Attributes:
        mask_syndromes: Per participant, that of the pair mask, or of the sender's own self mask.
    """

    round_id: Index
    masked_values: UInt64Array
    signature: Signature
    pads: bytes
    mask_syndromes: UInt64Array


class Abstain(Message, frozen=True):
    """The site submits nothing in this round, because it cannot serve `evaluation_ids`.

    Attributes:
        is_faulty: Its own vector has failed a check instead, and `evaluation_ids` is empty.
    """

    round_id: Index
    evaluation_ids: IntArray
    is_faulty: bool = False


class Confirm(Message, frozen=True):
    """One MAC of (plan digest, survivors) per roster position, or a witness's signature of them."""

    round_id: Index
    macs: bytes
    signature: Signature | None = None


class RejectMacs(Message, frozen=True):
    """The site needs a `RevealRequest` that does without the invalid MACs of `senders`."""

    round_id: Index
    senders: bytes


class Seeds(Message, frozen=True):
    """Per owner: the sender's own self-mask secret, its pair seed with a dropout, or zeros."""

    round_id: Index
    owners: bytes
    seeds: bytes


class Reveal(Message, frozen=True):
    """One share per participant: of a survivor's self-mask secret, or else of the escrow secret."""

    round_id: Index
    shares: bytes


class SealedShares(Message, frozen=True):
    """A confirmation, and the content of a `Reveal` that only K matching confirmations decrypt.

    Attributes:
        pads: Per participant, the pad of this site's share of that participant's key.
        key_shares: Per participant, its encrypted share of the key of `ciphertext`.
        ciphertext: The shares, and then the sender's self-mask secret if it is a survivor.
    """

    round_id: Index
    pads: bytes
    key_shares: bytes
    ciphertext: bytes
