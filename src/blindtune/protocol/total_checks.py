"""The checks between the removal of a round's masks and its release."""

from blindtune.crypto.checksums import VectorChecksum
from blindtune.crypto.fixed_point import SCALE, extend_sign
from blindtune.protocol.messages import Plan
from blindtune.schema.arrays import AnyArray, FloatArray, IntArray, UInt64Array

# Discrete Gaussians are subgaussian, so honest noise exceeds this with a probability below 4e-22.
_MAX_NOISE_SDS = 10


def is_in_range(values: IntArray, weights: FloatArray, noise_sds: AnyArray) -> bool:
    """Return whether each value can be a sum of scores with these `weights`, plus its noise."""
    margins = _MAX_NOISE_SDS * noise_sds
    return bool(((values >= -margins) & (values <= weights * SCALE + margins)).all())


def extract_totals(plan: Plan, vector: UInt64Array) -> UInt64Array | None:
    """Return the totals of an unmasked `vector`, or None if its checksum is wrong."""
    cells = plan.get_word_cells()
    if plan.has_checksum and VectorChecksum(plan.digest, cells).compute_syndrome(vector):
        return None
    return extend_sign(vector[: plan.value_count])
