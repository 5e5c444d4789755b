"""Identifies shared models and their suppliers. See journal/decisions/shared-models.md."""

from typing import Annotated

import msgspec
from msgspec import Meta

MAX_MODEL_BYTES = 256 * 2**20
MAX_SOURCE_COUNT = 64

# Both are in hexadecimal: a file's SHA-256, and an Ed25519 public key.
ModelDigest = Annotated[str, Meta(pattern=r"^[0-9a-f]{64}$", max_length=64)]
SupplierKey = ModelDigest
LayoutDigest = Annotated[str, Meta(pattern=r"^[0-9a-f]{16}$", max_length=16)]


class ModelReference(msgspec.Struct, frozen=True):
    """An uploaded model file.

    Attributes:
        digest: Its SHA-256.
        size: Its length in bytes, at most 256 MiB.
        supplier: The public key that has signed it.
        signature: That of `sign_model` by `supplier`, in hexadecimal.
        layout: Only lets the coordinator refuse a mistake early. Each site checks the file itself.
    """

    digest: ModelDigest
    size: Annotated[int, Meta(ge=1, le=MAX_MODEL_BYTES)]
    supplier: SupplierKey | None = None
    signature: Annotated[str, Meta(pattern=r"^[0-9a-f]{128}$", max_length=128)] | None = None
    layout: LayoutDigest | None = None


class ModelSource(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The models of a study.

    A site trusts the study if it trusts all these suppliers and digests. Otherwise it pays
    `budget_fraction` of half its exposure budget. With neither key, the study may name any model,
    and no site trusts it.

    Attributes:
        suppliers: Public keys. The study accepts the models that one of them has signed.
        digests: The SHA-256 of further files that it accepts.
    """

    suppliers: Annotated[tuple[SupplierKey, ...], Meta(max_length=MAX_SOURCE_COUNT)] = ()
    digests: Annotated[tuple[ModelDigest, ...], Meta(max_length=MAX_SOURCE_COUNT)] = ()


class SharedModelLimits(msgspec.Struct, frozen=True):
    """The public fields of a trainer's `shared_models` table.

    Attributes:
        untrusted_seconds: The fixed time that the site takes to score an untrusted model.
        layout: That of the template, once the site has read it.
    """

    trusted_suppliers: tuple[SupplierKey, ...] = ()
    trusted_digests: tuple[ModelDigest, ...] = ()
    accept_untrusted: bool = False
    untrusted_seconds: Annotated[float, Meta(ge=0, le=1e9)] = 0.0
    layout: LayoutDigest | None = None

    def trusts_source(self, source: ModelSource) -> bool:
        """Trust is per study, so that all its evaluations have the same charges at a site."""
        return (
            bool(source.suppliers or source.digests)
            and set(source.suppliers) <= set(self.trusted_suppliers)
            and set(source.digests) <= set(self.trusted_digests)
        )
