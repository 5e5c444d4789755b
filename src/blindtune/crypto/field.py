"""Vectorized arithmetic in GF(65521), and Reed-Solomon error location.

Nothing here runs in constant time. Dealing shares uses only `multiply_matrices` on secret values;
the table look-ups are indexed by public evaluation points or by revealed shares.
"""

import functools
from collections.abc import Callable

import numpy as np

from blindtune.schema.arrays import AnyArray, BoolArray, IntArray, UInt16Array

PRIME = 65521
_GROUP_ORDER = PRIME - 1
_GENERATOR = 17
_ELEMENTS_PER_BATCH = 2**16


@functools.cache
def _build_tables() -> tuple[UInt16Array, UInt16Array]:
    """Return the powers of the generator and the discrete logarithms, with log(0) = 0."""
    powers = np.ones(1, dtype=np.int64)
    while len(powers) < _GROUP_ORDER:
        powers = np.concatenate([powers, powers * pow(_GENERATOR, len(powers), PRIME) % PRIME])
    powers = powers[:_GROUP_ORDER]
    logarithms = np.zeros(PRIME, dtype=np.uint16)
    logarithms[powers] = np.arange(_GROUP_ORDER)
    return powers.astype(np.uint16), logarithms


def _compute_logarithms(values: IntArray) -> IntArray:
    return _build_tables()[1][values].astype(np.int64)


def _compute_antilogarithms(exponents: IntArray) -> IntArray:
    return _build_tables()[0][exponents % _GROUP_ORDER].astype(np.int64)


def sample_elements(random_bytes: Callable[[int], bytes], count: int) -> UInt16Array:
    """Return `count` uniform field elements, by rejection from 16-bit words."""
    elements = np.frombuffer(random_bytes(2 * count), dtype="<u2").astype(np.uint16)
    while (rejected := np.flatnonzero(elements >= PRIME)).size:
        elements[rejected] = np.frombuffer(random_bytes(2 * rejected.size), dtype="<u2")
    return elements


def select_elements(words: UInt16Array, count: int) -> UInt16Array:
    """Return each row's first `count` words below `PRIME`. A row with fewer reduces the others."""
    elements = words[:, :count].copy()
    for row in (np.flatnonzero(elements >= PRIME) // count).tolist():
        elements[row] = words[row, np.argsort(words[row] >= PRIME, kind="stable")[:count]] % PRIME
    return elements


def multiply_matrices(left: AnyArray, right: AnyArray) -> IntArray:
    """Return `left @ right` in the field.

    The float64 product is exact: terms are below 2**32 and the inner dimension is below 2**21.
    """
    product = np.asarray(left, dtype=np.float64) @ np.asarray(right, dtype=np.float64)
    return product.astype(np.int64) % PRIME


def sum_weighted_rows(weights: IntArray, rows: UInt16Array) -> IntArray:
    """Return `weights @ rows` in the field, converting only as many rows as fit the cache."""
    batch_size = 1 + _ELEMENTS_PER_BATCH // max(rows.shape[1], 1)
    factors, total = weights.astype(np.float64), np.zeros((len(weights), rows.shape[1]))
    for start in range(0, len(rows), batch_size):
        batch = slice(start, start + batch_size)
        total += factors[:, batch] @ rows[batch].astype(np.float64)
    return total.astype(np.int64) % PRIME


def invert_elements(values: IntArray) -> IntArray:
    """Return the inverses of nonzero `values`."""
    return _compute_antilogarithms(-_compute_logarithms(values))


def build_vandermonde_matrix(points: IntArray, column_count: int) -> IntArray:
    """Return the matrix of `points[i] ** j` for nonzero `points`."""
    return _compute_antilogarithms(np.outer(_compute_logarithms(points), np.arange(column_count)))


def compute_lagrange_weights(points: IntArray) -> IntArray:
    """Return w such that f(0) = sum(w * f(points)) for every f of degree below `len(points)`.

    `points` must be distinct and nonzero.
    """
    point_logarithms = _compute_logarithms(points)
    # A negative difference d indexes the table at PRIME + d, which is d in the field.
    denominators = _build_tables()[1][points - points[:, None]].sum(axis=1, dtype=np.int64)
    return _compute_antilogarithms(point_logarithms.sum() - point_logarithms - denominators)


def build_interpolation_matrix(points: IntArray, targets: IntArray) -> IntArray:
    """Return M such that f(targets) = M @ f(points) for every f of degree below `len(points)`.

    All of `points` and `targets` must be distinct.
    """
    numerators = _compute_logarithms(targets[:, None] - points)
    denominators = _compute_logarithms(points[:, None] - points).sum(axis=1)
    return _compute_antilogarithms(numerators.sum(axis=1)[:, None] - numerators - denominators)


def locate_errors(points: IntArray, values: UInt16Array, threshold: int) -> BoolArray:
    """Return the rows that differ from a polynomial of degree below `threshold` in some column.

    A column with at most `(len(points) - threshold) // 2` errors is decoded correctly. A column
    with more errors marks no rows or, rarely, wrong ones, so the caller verifies the result.
    """
    spare_count = len(points) - threshold
    # x**(j + 1) * f(x) vanishes at zero and has degree below len(points) for j < spare_count.
    multipliers = compute_lagrange_weights(points) * points % PRIME
    powers = build_vandermonde_matrix(points, spare_count + 1)
    syndromes = multiply_matrices(multipliers * values.T % PRIME, powers[:, :spare_count])
    is_error = np.zeros(len(points), dtype=np.bool_)
    for column_syndromes in syndromes:
        locator = _find_error_locator(column_syndromes)
        error_count = len(locator) - 1
        is_root = multiply_matrices(powers[:, : len(locator)], locator[::-1]) == 0
        if 2 * error_count <= spare_count and is_root.sum() == error_count:
            is_error |= is_root
    return is_error


def _find_error_locator(syndromes: IntArray) -> IntArray:
    """Return the shortest linear recurrence of `syndromes` (Berlekamp-Massey)."""
    locator = np.zeros(len(syndromes) + 1, dtype=np.int64)
    locator[0] = 1
    correction = locator.copy()
    degree = 0
    for step in range(len(syndromes)):
        correction = np.concatenate([[0], correction[:-1]])
        discrepancy = int(locator[: degree + 1] @ syndromes[step - degree : step + 1][::-1]) % PRIME
        if discrepancy == 0:
            continue
        previous, locator = locator, (locator - discrepancy * correction) % PRIME
        if 2 * degree <= step:
            degree = step + 1 - degree
            correction = previous * pow(discrepancy, -1, PRIME) % PRIME
    return locator[: degree + 1]
