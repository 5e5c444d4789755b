"""Shamir sharing (1979) of batches of secrets, with commitments that detect corrupt shares.

A secret is `SECRET_WIDTH` uniform elements of GF(65521), which is 127.997 bits. Each element has
its own polynomial. The site at roster position i holds the evaluations at i + 1.
"""

import functools
from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np

from blindtune.crypto import field
from blindtune.crypto.fixed_point import MAX_SITE_COUNT
from blindtune.crypto.keys import KEY_SIZE, compute_digest
from blindtune.schema.arrays import AnyArray, BoolArray, FloatArray, IntArray, UInt16Array

SECRET_WIDTH = 8
SHARE_TYPE = np.dtype("<u2")
SHARE_SIZE = SECRET_WIDTH * SHARE_TYPE.itemsize
COMMITMENT_SIZE = KEY_SIZE
# The uniform bytes from which one share is sampled. They run out with a probability below 2**-140.
SHARE_SOURCE_SIZE = 40


def generate_secrets(random_bytes: Callable[[int], bytes], count: int) -> UInt16Array:
    """Return fresh secrets with shape (count, SECRET_WIDTH)."""
    return field.sample_elements(random_bytes, count * SECRET_WIDTH).reshape(count, SECRET_WIDTH)


def derive_secret_key(secret_row: UInt16Array) -> bytes:
    """Return the 16-byte key or mask seed of one secret."""
    return _hash_secret(b"blindtune secret key", secret_row)


def commit_secret(secret_row: UInt16Array) -> bytes:
    """Return a public 16-byte commitment, which is independent of `derive_secret_key`."""
    return _hash_secret(b"blindtune secret commitment", secret_row)


def _hash_secret(domain: bytes, secret_row: AnyArray) -> bytes:
    return compute_digest(domain, secret_row.astype("<u2").tobytes())[:KEY_SIZE]


@functools.lru_cache(maxsize=2)
def _build_dealing_matrix(site_count: int, threshold: int) -> FloatArray:
    points = np.arange(1, site_count + 1)
    return field.build_vandermonde_matrix(points, threshold).astype(np.float64)


def split_secrets(
    secrets: UInt16Array, threshold: int, site_count: int, random_bytes: Callable[[int], bytes]
) -> UInt16Array:
    """Return shares with shape (site_count, count, SECRET_WIDTH); any `threshold` rows suffice."""
    if not 1 <= threshold <= site_count <= MAX_SITE_COUNT:
        raise ValueError(
            f"threshold = {threshold} and site_count = {site_count} must satisfy "
            f"1 <= threshold <= site_count <= {MAX_SITE_COUNT}"
        )
    random_coefficients = field.sample_elements(random_bytes, (threshold - 1) * secrets.size)
    coefficients = np.concatenate([secrets.ravel(), random_coefficients])
    shares = field.multiply_matrices(
        _build_dealing_matrix(site_count, threshold), coefficients.reshape(threshold, secrets.size)
    )
    return shares.astype(np.uint16).reshape(site_count, *secrets.shape)


def sample_shares(uniform_bytes: bytes) -> UInt16Array:
    """Return one uniform share for each `SHARE_SOURCE_SIZE` bytes, by rejection."""
    words = np.frombuffer(uniform_bytes, SHARE_TYPE).reshape(-1, SHARE_SOURCE_SIZE // 2)
    return field.select_elements(words, SECRET_WIDTH)


@functools.lru_cache(maxsize=1024)
def _build_completion_matrix(dealer: int, site_count: int, threshold: int) -> UInt16Array:
    points = np.roll(np.arange(1, site_count + 1), -dealer - 1)
    given, targets = np.r_[0, points[: threshold - 1]], points[threshold - 1 :]
    return field.build_interpolation_matrix(given, targets).astype(np.uint16)


def complete_shares(
    secrets: UInt16Array, first_shares: UInt16Array, dealer: int, site_count: int
) -> UInt16Array:
    """Return the other shares for the threshold `len(first_shares) + 1`.

    Rows are in cyclic roster order: `first_shares` starts after `dealer`, and the result ends with
    the dealer's own. Uniform `first_shares` give the distribution of `split_secrets`.
    """
    values = np.concatenate([secrets[None], first_shares]).reshape(-1, secrets.size)
    matrix = _build_completion_matrix(dealer, site_count, len(values))
    return field.multiply_matrices(matrix, values).astype(np.uint16).reshape(-1, *secrets.shape)


class Reconstruction(NamedTuple):
    """`is_corrupt` has the rows of shares that had to be omitted."""

    secrets: UInt16Array
    is_corrupt: BoolArray


def reconstruct_secrets(
    site_indices: IntArray, shares: UInt16Array, threshold: int, commitments: Sequence[bytes]
) -> Reconstruction | None:
    """Return the secrets that match `commitments`, or None if more shares are needed.

    `shares` has shape (len(site_indices), len(commitments), SECRET_WIDTH). With e corrupt rows,
    `threshold + 2 * e` rows always suffice, and `threshold + 1` suffice for e = 1.
    """
    if len(np.unique(site_indices)) != len(shares) or len(commitments) != shares.shape[1]:
        raise ValueError(
            f"shares has shape {shares.shape}, but needs one row per distinct site index "
            f"({len(np.unique(site_indices))}) and one column per commitment ({len(commitments)})"
        )
    points = all_points = np.asarray(site_indices, dtype=np.int64) + 1
    is_corrupt = shares.max(axis=(1, 2), initial=0) >= field.PRIME
    while True:
        if is_corrupt.any():
            points, shares = points[~is_corrupt], shares[~is_corrupt]
        if len(points) < threshold:
            return None
        secrets = interpolate_secrets(points[:threshold] - 1, shares[:threshold])
        mismatch = _find_mismatch(secrets, commitments)
        if mismatch is None:
            return Reconstruction(secrets, ~np.isin(all_points, points))
        if len(points) == threshold + 1:
            is_corrupt = _locate_single_error(points, shares[:, mismatch], commitments[mismatch])
        else:
            is_corrupt = field.locate_errors(points, shares[:, mismatch], threshold)
        if not is_corrupt.any():
            return None


def find_wrong_shares(
    site_indices: IntArray, shares: UInt16Array, threshold: int, is_corrupt: BoolArray
) -> BoolArray:
    """Return, by row and column, which shares are off the polynomials of a `Reconstruction`."""
    points, basis = site_indices + 1, np.flatnonzero(~is_corrupt)[:threshold]
    is_other = ~np.isin(np.arange(len(points)), basis)
    matrix = field.build_interpolation_matrix(points[basis], points[is_other])
    expected = field.multiply_matrices(matrix, shares[basis].reshape(threshold, -1))
    is_wrong = np.zeros(shares.shape[:2], np.bool_)
    is_wrong[is_other] = (expected.reshape(-1, *shares.shape[1:]) != shares[is_other]).any(axis=2)
    return is_wrong


def interpolate_secrets(site_indices: IntArray, shares: UInt16Array) -> UInt16Array:
    """Return the secrets from one row of `shares` per site, without any check."""
    weights = field.compute_lagrange_weights(site_indices + 1)
    elements = field.sum_weighted_rows(weights, shares.reshape(len(site_indices), -1))
    return elements.astype(np.uint16).reshape(shares.shape[1:])


def _find_mismatch(secrets: UInt16Array, commitments: Sequence[bytes]) -> int | None:
    for index, commitment in enumerate(commitments):
        if commit_secret(secrets[index]) != commitment:
            return index
    return None


def _locate_single_error(points: IntArray, shares: UInt16Array, commitment: bytes) -> BoolArray:
    """Return the rows whose omission yields the committed secret, given one spare row.

    Omitting row i multiplies the Lagrange weight of row j by 1 - points[j] / points[i].
    """
    weights = field.compute_lagrange_weights(points)
    intercept = field.multiply_matrices(weights, shares)
    slope = field.multiply_matrices(weights * points % field.PRIME, shares)
    candidates = (intercept - np.outer(field.invert_elements(points), slope)) % field.PRIME
    return np.array([commit_secret(candidate) == commitment for candidate in candidates])
