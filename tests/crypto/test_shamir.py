import io
import itertools

import numpy as np
import pytest
from scipy import stats

from blindtune.crypto import field, shamir


def deal_secrets(threshold, site_count, count=3, is_packed=False):
    rng = np.random.default_rng([threshold, site_count])
    secrets = shamir.generate_secrets(rng.bytes, count)
    sharing = shamir.Sharing(threshold, is_packed)
    shares = shamir.split_secrets(secrets, sharing, site_count, rng.bytes)
    return rng, secrets, shares, [shamir.commit_secret(secret) for secret in secrets]


@pytest.mark.parametrize("is_packed", [False, True])
def test_shares_equal_the_polynomial_in_integer_arithmetic_at_the_largest_degree(is_packed):
    def evaluate(point):
        return sum(65520 * point**power for power in range(667)) % field.PRIME

    values = np.array([evaluate(-index) for index in range(667)], "<u2")
    values = values if is_packed else values.repeat(8)
    stream, sharing = io.BytesIO(values[8:].tobytes()), shamir.Sharing(667, is_packed)
    shares = shamir.split_secrets(values[None, :8], sharing, 1000, stream.read)
    for index in (0, 1, 500, 999):
        assert shares[index].tolist() == [[evaluate(index + 1)] * sharing.share_width]


def test_packed_shares_up_to_the_privacy_threshold_are_a_bijection_of_the_randomness():
    """So they are uniform for every secret. The secret 0 and unit vectors give the linear map."""
    sharing, secrets = shamir.Sharing(10, is_packed=True), np.zeros((2, 8), np.uint16)
    stream = io.BytesIO(np.eye(2, dtype="<u2").tobytes())
    rows = shamir.split_secrets(secrets, sharing, 200, stream.read)[:, :, 0].tolist()
    assert sharing.privacy_threshold == 2
    for (a, b), (c, d) in itertools.combinations(rows, 2):
        assert (a * d - b * c) % field.PRIME


def test_every_subset_of_packed_shares_at_the_threshold_reconstructs():
    _, secrets, shares, commitments = deal_secrets(10, 12, is_packed=True)
    for subset in map(np.array, itertools.combinations(range(12), 10)):
        result = shamir.reconstruct_secrets(subset, shares[subset], 10, commitments)
        assert (result.secrets == secrets).all()
        assert shamir.reconstruct_secrets(subset[:9], shares[subset[:9]], 9, commitments) is None


@pytest.mark.parametrize("is_packed", [False, True])
def test_completed_shares_are_those_of_the_same_polynomial(is_packed):
    _, secrets, shares, _ = deal_secrets(11, 15, is_packed=is_packed)
    shares, count = np.roll(shares, -5, axis=0), shamir.Sharing(11, is_packed).privacy_threshold
    assert (shamir.complete_shares(secrets, shares[:count], 4, 15) == shares[count:]).all()


@pytest.mark.parametrize("share_width", [1, 8])
def test_known_secrets_pass_as_shares_at_any_threshold(share_width):
    _, secrets, _, commitments = deal_secrets(1, 1)
    indices = np.arange(3, 43, 2)
    shares = shamir.encode_known_secrets(secrets, indices, share_width)
    assert (shamir.reconstruct_secrets(indices, shares, 13, commitments).secrets == secrets).all()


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
    assert shamir.sample_shares(words.tobytes(), 8).tolist() == expected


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
    shares = shamir.split_secrets(secrets, shamir.Sharing(3), 5, np.random.default_rng(0).bytes)
    bounds = [(0, field.PRIME)] * 2
    for first, second in itertools.combinations(shares.reshape(5, -1), 2):
        counts = np.histogram2d(first, second, 16, bounds)[0]
        assert stats.chisquare(counts.ravel()).pvalue > 1e-6


@pytest.mark.parametrize(
    ("threshold", "row_count", "corrupt_count", "is_packed"),
    [(1, 2, 1, False), (2, 4, 1, False), (8, 9, 1, True)]
    + [
        (*counts, is_packed)
        for counts in [(160, 161, 1), (160, 162, 1), (160, 240, 40), (667, 1000, 100)]
        for is_packed in (False, True)
    ],
)
@pytest.mark.parametrize("corrupts_whole_rows", [False, True])
def test_corrupt_rows_are_located(
    threshold, row_count, corrupt_count, is_packed, corrupts_whole_rows
):
    rng, secrets, shares, commitments = deal_secrets(threshold, row_count + 5, is_packed=is_packed)
    indices = rng.permutation(len(shares))[:row_count]
    received = shares[indices]
    for row in [0, *(1 + rng.permutation(row_count - 1)[: corrupt_count - 1])]:
        cell = row if corrupts_whole_rows else (row, rng.integers(3), rng.integers(shares.shape[2]))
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
    forged = shamir.split_secrets(
        shamir.generate_secrets(rng.bytes, 3), shamir.Sharing(5), row_count, rng.bytes
    )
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
        shamir.split_secrets(secrets, shamir.Sharing(4), 3, rng.bytes)
    with pytest.raises(ValueError, match="8 <= threshold"):
        shamir.split_secrets(secrets, shamir.Sharing(7, is_packed=True), 9, rng.bytes)
    with pytest.raises(ValueError, match="distinct site index"):
        shamir.reconstruct_secrets(np.array([0, 1, 1]), shares, 2, commitments)
    with pytest.raises(ValueError, match="per commitment"):
        shamir.reconstruct_secrets(np.arange(3), shares, 2, commitments[:2])
