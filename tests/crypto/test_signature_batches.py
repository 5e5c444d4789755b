import os

import pytest

from blindtune.crypto.keys import IdentityKey
from blindtune.crypto.signature_batches import SignedMessage, find_invalid_signature


@pytest.mark.parametrize("core_count", [None, 1, 3])
@pytest.mark.parametrize("invalid_indices", [(), (0,), (49,), (5, 6, 7), (47, 48)])
def test_the_lowest_invalid_index_is_found(monkeypatch, core_count, invalid_indices):
    monkeypatch.setattr(os, "cpu_count", lambda: core_count)
    key = IdentityKey.generate()
    valid = SignedMessage(key.public_key().public_bytes_raw(), key.sign(b"a"), b"a")
    batch = [valid._replace(message=b"b") if i in invalid_indices else valid for i in range(50)]
    assert find_invalid_signature(batch) == min(invalid_indices, default=None)
