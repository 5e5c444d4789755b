"""Shamir sharing (1979) of batches of secrets, with commitments that detect corrupt shares.

A secret is `SECRET_WIDTH` uniform elements of GF(65521), which is 127.997 bits. The site at roster
position i holds the evaluations at i + 1. The last axis of an array of shares shows their form:

- Width `SECRET_WIDTH`: each element has its own polynomial, at the point 0.
- Width 1, or *packed* (Franklin and Yung, 1992): one polynomial has all elements, at the points 0,
  -1 and so on. Only `threshold - SECRET_WIDTH` shares are then independent of the secret.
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
SECRET_SIZE = SECRET_WIDTH * SHARE_TYPE.itemsize
COMMITMENT_SIZE = KEY_SIZE
# The uniform bytes from which one share is sampled. They run out with a probability below 2**-140.
SHARE_SOURCE_SIZE = 40


CommitFunction = Callable[[UInt16Array], list[bytes]]


class Sharing(NamedTuple):
    """Any `threshold` shares yield a secret."""

    threshold: int
    is_packed: bool = False

    @property
    def share_width(self) -> int:
        return 1 if self.is_packed else SECRET_WIDTH

    @property
    def share_size(self) -> int:
        return self.share_width * SHARE_TYPE.itemsize

    @property
    def privacy_threshold(self) -> int:
        """The highest number of shares that are independent of the secret."""
        return self.threshold - SECRET_WIDTH // self.share_width


def generate_secrets(random_bytes: Callable[[int], bytes], count: int) -> UInt16Array:
    """Return fresh secrets with shape (count, SECRET_WIDTH)."""
    return field.sample_elements(random_bytes, count * SECRET_WIDTH).reshape(count, SECRET_WIDTH)


def derive_secret_key(secret_row: UInt16Array) -> bytes:
    """Return the 16-byte key or mask seed of one secret."""
    return _hash_secret(b"blindtune secret key", secret_row)


def commit_secret(secret_row: UInt16Array) -> bytes:
    """Return a public 16-byte commitment, which is independent of `derive_secret_key`."""
    return _hash_secret(b"blindtune secret commitment", secret_row)


def commit_secrets(secrets: UInt16Array) -> list[bytes]:
    return list(map(commit_secret, secrets))


def _hash_secret(domain: bytes, secret_row: AnyArray) -> bytes:
    return compute_digest(domain, secret_row.astype("<u2").tobytes())[:KEY_SIZE]


def _arrange_by_point(secrets: UInt16Array, share_width: int) -> UInt16Array:
    """Return the polynomials' values at the points 0, -1 and so on, in the layout of shares."""
    return secrets.reshape(len(secrets), -1, share_width).swapaxes(0, 1)


@functools.lru_cache(maxsize=2)
def _build_dealing_matrix(site_count: int, threshold: int) -> FloatArray:
    matrix = field.build_interpolation_matrix(-np.arange(threshold), np.arange(1, site_count + 1))
    return matrix.astype(np.float64)


def split_secrets(
    secrets: UInt16Array, sharing: Sharing, site_count: int, random_bytes: Callable[[int], bytes]
) -> UInt16Array:
    """Return shares with shape (site_count, count, share_width)."""
    threshold, width = sharing.threshold, sharing.share_width
    if not SECRET_WIDTH // width <= threshold <= site_count <= MAX_SITE_COUNT:
        raise ValueError(
            f"threshold = {threshold} and site_count = {site_count} must satisfy "
            f"{SECRET_WIDTH // width} <= threshold <= site_count <= {MAX_SITE_COUNT}"
        )
    elements = field.sample_elements(random_bytes, sharing.privacy_threshold * len(secrets) * width)
    values = np.concatenate([_arrange_by_point(secrets, width).ravel(), elements])
    shares = field.multiply_matrices(
        _build_dealing_matrix(site_count, threshold), values.reshape(threshold, -1)
    )
    return shares.astype(np.uint16).reshape(site_count, len(secrets), width)


def encode_known_secrets(
    secrets: UInt16Array, site_indices: IntArray, share_width: int
) -> UInt16Array:
    """Return shares without randomness, from which `reconstruct_secrets` yields `secrets`."""
    values = _arrange_by_point(secrets, share_width)
    matrix = field.build_interpolation_matrix(-np.arange(len(values)), site_indices + 1)
    shares = field.multiply_matrices(matrix, values.reshape(len(values), -1))
    return shares.astype(np.uint16).reshape(len(site_indices), len(secrets), share_width)


def sample_shares(uniform_bytes: bytes, share_width: int) -> UInt16Array:
    """Return one uniform share for each `SHARE_SOURCE_SIZE` bytes, by rejection."""
    words = np.frombuffer(uniform_bytes, SHARE_TYPE).reshape(-1, SHARE_SOURCE_SIZE // 2)
    return field.select_elements(words, share_width)


@functools.lru_cache(maxsize=1024)
def _build_completion_matrix(
    dealer: int, site_count: int, secret_point_count: int, given_count: int
) -> UInt16Array:
    points = np.roll(np.arange(1, site_count + 1), -dealer - 1)
    given = np.r_[-np.arange(secret_point_count), points[:given_count]]
    return field.build_interpolation_matrix(given, points[given_count:]).astype(np.uint16)


def complete_shares(
    secrets: UInt16Array, first_shares: UInt16Array, dealer: int, site_count: int
) -> UInt16Array:
    """Return the other shares for the privacy threshold `len(first_shares)`.

    Rows are in cyclic roster order: `first_shares` starts after `dealer`, and the result ends with
    the dealer's own. Uniform `first_shares` give the distribution of `split_secrets`.
    """
    secret_rows = _arrange_by_point(secrets, first_shares.shape[2])
    values = np.concatenate([secret_rows, first_shares])
    matrix = _build_completion_matrix(dealer, site_count, len(secret_rows), len(first_shares))
    shares = field.multiply_matrices(matrix, values.reshape(len(values), -1))
    return shares.astype(np.uint16).reshape(-1, *values.shape[1:])


class Reconstruction(NamedTuple):
    """`is_corrupt` has the rows of shares that had to be omitted."""

    secrets: UInt16Array
    is_corrupt: BoolArray


def reconstruct_secrets(
    site_indices: IntArray,
    shares: UInt16Array,
    threshold: int,
    commitments: Sequence[bytes],
    commit: CommitFunction = commit_secrets,
) -> Reconstruction | None:
    """Return the secrets that `commit` maps to `commitments`, or None without enough shares.

    `shares` has shape (len(site_indices), len(commitments), share_width). With e corrupt rows,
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
        mismatch = _find_mismatch(commit(secrets), commitments)
        if mismatch is None:
            return Reconstruction(secrets, ~np.isin(all_points, points))
        if len(points) == threshold + 1:
            is_corrupt = _locate_single_error(
                points, shares[:, mismatch], commitments[mismatch], commit
            )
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
    width = shares.shape[2]
    matrix = field.build_interpolation_matrix(site_indices + 1, -np.arange(SECRET_WIDTH // width))
    elements = field.sum_weighted_rows(matrix, shares.reshape(len(site_indices), -1))
    by_secret = elements.astype(np.uint16).reshape(len(matrix), -1, width).swapaxes(0, 1)
    return by_secret.reshape(-1, SECRET_WIDTH)


def _find_mismatch(actual: Sequence[bytes], commitments: Sequence[bytes]) -> int | None:
    for index, commitment in enumerate(commitments):
        if actual[index] != commitment:
            return index
    return None


def _locate_single_error(
    points: IntArray, shares: UInt16Array, commitment: bytes, commit: CommitFunction
) -> BoolArray:
    """Return the rows whose omission yields the committed secret, given one spare row.

    Omitting row i multiplies the Lagrange weight of row j at the point x by
    1 - (points[j] - x) / (points[i] - x).
    """
    targets = -np.arange(SECRET_WIDTH // shares.shape[1])
    weights, offsets = field.build_interpolation_matrix(points, targets), points - targets[:, None]
    intercepts = field.multiply_matrices(weights, shares)
    slopes = field.multiply_matrices(weights * offsets % field.PRIME, shares)
    candidates = (intercepts - field.invert_elements(offsets).T[:, :, None] * slopes) % field.PRIME
    return np.array([item == commitment for item in commit(candidates.reshape(len(points), -1))])
