import io
import itertools

import numpy as np
import pytest
from scipy import stats

from blindtune.crypto import field, shamir


def deal_secrets(threshold, site_count, count=3):
    rng = np.random.default_rng([threshold, site_count])
    secrets = shamir.generate_secrets(rng.bytes, count)
    shares = shamir.split_secrets(secrets, threshold, site_count, rng.bytes)
    return rng, secrets, shares, [shamir.commit_secret(secret) for secret in secrets]


def test_shares_equal_the_polynomial_in_integer_arithmetic_at_the_largest_values():
    secrets = np.full((1, 8), field.PRIME - 1, np.uint16)
    shares = shamir.split_secrets(secrets, 667, 1000, lambda size: b"\xf0\xff" * (size // 2))
    for index in (0, 1, 500, 999):
        expected = sum(65520 * (index + 1) ** power for power in range(667)) % field.PRIME
        assert shares[index].tolist() == [[expected] * 8]


def test_every_nonzero_element_has_its_inverse():
    elements = np.arange(1, field.PRIME)
    assert (elements * field.invert_elements(elements) % field.PRIME == 1).all()


def test_words_outside_the_field_are_drawn_again():
    stream = io.BytesIO(np.array([65521, 7, 65535, 65520, 65530, 9], "<u2").tobytes())
    assert field.sample_elements(stream.read, 3).tolist() == [65520, 7, 9]


def test_a_derived_share_skips_words_outside_the_field():
    words = np.arange(shamir.SHARE_SOURCE_SIZE, dtype="<u2")
    words[[0, 2, 8, 27]] = 65521, 65535, 65530, 65520
    expected = [[1, 3, 4, 5, 6, 7, 9, 10], [*range(20, 27), 65520]]
    assert shamir.sample_shares(words.tobytes()).tolist() == expected


def test_every_subset_at_the_threshold_reconstructs_and_none_below_it():
    _, secrets, shares, commitments = deal_secrets(4, 7)
    for subset in map(np.array, itertools.combinations(range(7), 4)):
        assert (
            shamir.reconstruct_secrets(subset, shares[subset], 4, commitments).secrets == secrets
        ).all()
        for threshold in (3, 4):
            rows = subset[:3]
            assert shamir.reconstruct_secrets(rows, shares[rows], threshold, commitments) is None


def test_shares_below_the_threshold_are_jointly_uniform():
    secrets = np.zeros((4000, 8), np.uint16)
    shares = shamir.split_secrets(secrets, 3, 5, np.random.default_rng(0).bytes)
    bounds = [(0, field.PRIME)] * 2
    for first, second in itertools.combinations(shares.reshape(5, -1), 2):
        counts = np.histogram2d(first, second, 16, bounds)[0]
        assert stats.chisquare(counts.ravel()).pvalue > 1e-6


@pytest.mark.parametrize(
    ("threshold", "row_count", "corrupt_count"),
    [(1, 2, 1), (2, 4, 1), (160, 161, 1), (160, 162, 1), (160, 240, 40), (667, 1000, 100)],
)
@pytest.mark.parametrize("corrupts_whole_rows", [False, True])
def test_corrupt_rows_are_located(threshold, row_count, corrupt_count, corrupts_whole_rows):
    rng, secrets, shares, commitments = deal_secrets(threshold, row_count + 5)
    indices = rng.permutation(len(shares))[:row_count]
    received = shares[indices]
    for row in [0, *(1 + rng.permutation(row_count - 1)[: corrupt_count - 1])]:
        cell = row if corrupts_whole_rows else (row, rng.integers(3), rng.integers(8))
        received[cell] = (received[cell] + rng.integers(1, field.PRIME)) % field.PRIME
    assert (
        shamir.reconstruct_secrets(indices, received, threshold, commitments).secrets == secrets
    ).all()


def test_out_of_field_rows_cost_one_spare_row_each():
    _, secrets, shares, commitments = deal_secrets(5, 8)
    shares[:3, 1, 2] = 65535
    assert (
        shamir.reconstruct_secrets(np.arange(8), shares, 5, commitments).secrets == secrets
    ).all()
    assert shamir.reconstruct_secrets(np.arange(7), shares[:7], 5, commitments) is None


@pytest.mark.parametrize("row_count", [5, 6, 7, 12])
def test_consistent_shares_of_another_secret_are_never_returned(row_count):
    rng, _, shares, commitments = deal_secrets(5, row_count)
    forged = shamir.split_secrets(shamir.generate_secrets(rng.bytes, 3), 5, row_count, rng.bytes)
    shares[:-1] = forged[:-1]
    assert shamir.reconstruct_secrets(np.arange(row_count), shares, 5, commitments) is None


def test_key_and_commitment_differ_and_cover_every_bit():
    secret = np.arange(8, dtype=np.uint16)
    flips = np.kron(np.eye(8, dtype=np.uint16), 1 << np.arange(16, dtype=np.uint16)[:, None])
    functions = (shamir.derive_secret_key, shamir.commit_secret)
    assert len({f(row) for row in [secret, *(secret ^ flips)] for f in functions}) == 2 * 129
    assert shamir.derive_secret_key(secret).hex() == "ec5676aaebceb06b8b8a7880fdc2a03d"


def test_invalid_arguments_are_refused():
    rng, secrets, shares, commitments = deal_secrets(2, 3)
    with pytest.raises(ValueError, match="threshold = 4"):
        shamir.split_secrets(secrets, 4, 3, rng.bytes)
    with pytest.raises(ValueError, match="distinct site index"):
        shamir.reconstruct_secrets(np.array([0, 1, 1]), shares, 2, commitments)
    with pytest.raises(ValueError, match="per commitment"):
        shamir.reconstruct_secrets(np.arange(3), shares, 2, commitments[:2])
