"""A site's responses in a round."""

from blindtune.protocol.messages.base import Index, Message, Signature
from blindtune.schema.arrays import IntArray, UInt64Array


class Escrow(Message, frozen=True):
    """A site's round secrets.

    Attributes:
        share_ciphertexts: For each site that does not derive them, in cyclic roster order, its
            encrypted shares of the first `count_escrowed_secrets`.
        seed_ciphertext: The site's pair seeds, encrypted under its escrow key.
        commitments: To the base secret and to the escrow secret.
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
        layer_escrows: For each of the plan's `list_layers`, the commitment to its secret, and its
            share ciphertexts unless `Escrow` had them.
    """

    round_id: Index
    masked_values: UInt64Array
    signature: Signature
    pads: bytes
    mask_syndromes: UInt64Array
    layer_escrows: bytes = b""


class Abstain(Message, frozen=True):
    """The site submits nothing in this round, because it cannot serve `evaluation_ids`.

    Attributes:
        is_faulty: Its own vector has failed a check instead, and `evaluation_ids` is empty.
    """

    round_id: Index
    evaluation_ids: IntArray
    is_faulty: bool = False


class Confirm(Message, frozen=True):
    """Per roster position a MAC of the plan digest, survivors and scope, or else a signature."""

    round_id: Index
    macs: bytes
    signature: Signature | None = None


class RejectMacs(Message, frozen=True):
    """The site needs a `RevealRequest` that does without the invalid MACs of `senders`."""

    round_id: Index
    senders: bytes


class Seeds(Message, frozen=True):
    """Per owner: the sender's own self-mask secret, its pair seed with a dropout, or zeros.

    Attributes:
        layer_secrets: If the sender is an owner, its secrets of the layers that its `Reveal` has.
    """

    round_id: Index
    owners: bytes
    seeds: bytes
    layer_secrets: bytes = b""


class Reveal(Message, frozen=True):
    """One share per participant: of a survivor's self-mask secret, or else of the escrow secret.

    Attributes:
        layer_shares: For each layer of `list_layers` that has not expired, one share per survivor.
    """

    round_id: Index
    shares: bytes
    layer_shares: bytes = b""


class SealedShares(Message, frozen=True):
    """A confirmation, and the content of a `Reveal` that only K matching confirmations decrypt.

    Attributes:
        pads: Per participant, the pad of this site's share of that participant's key.
        key_shares: Per participant, its encrypted share of the key of `ciphertext`.
        ciphertext: The shares, the layer shares, and a survivor's own base secret or zeros.
    """

    round_id: Index
    pads: bytes
    key_shares: bytes
    ciphertext: bytes
