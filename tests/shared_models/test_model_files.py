"""The format checks and the signatures of shared models."""

import json
import pickle
import stat
import struct

import numpy as np
import pytest
from msgspec.structs import replace
from safetensors.numpy import save, save_file

from blindtune.crypto.model_signatures import (
    create_signing_key,
    get_supplier_key,
    is_from_source,
    load_signing_key,
    sign_model,
)
from blindtune.schema.errors import InputError
from blindtune.schema.model_files import check_model_layout, read_model_layout
from blindtune.schema.shared_models import (
    MAX_MODEL_BYTES,
    ModelReference,
    ModelSource,
    SharedModelLimits,
)

TENSORS = {"weight": np.ones((2, 3), np.float32), "steps": np.array(7)}


def encode_file(header: dict, data: bytes) -> bytes:
    encoded = json.dumps(header).encode()
    return struct.pack("<Q", len(encoded)) + encoded + data


@pytest.mark.parametrize(
    ("content", "expected_error"),
    [
        (b"", "not a safetensors file"),
        (pickle.dumps(TENSORS), "not a safetensors file"),
        (save(TENSORS)[:-1], "not a safetensors file"),
        (save(TENSORS) + b"x", "not a safetensors file"),
        (save({}), "no tensors"),
        (
            encode_file({"a": {"dtype": "BF16", "shape": [1], "data_offsets": [0, 2]}}, bytes(2)),
            "'a' has type BF16",
        ),
    ],
)
def test_invalid_file_is_refused(tmp_path, content, expected_error):
    (path := tmp_path / "model").write_bytes(content)
    with pytest.raises(InputError, match=expected_error):
        read_model_layout(path)


def test_file_above_the_size_limit_is_refused(tmp_path):
    with (path := tmp_path / "model").open("wb") as file:
        file.truncate(MAX_MODEL_BYTES + 1)
    with pytest.raises(InputError, match=f"the limit is {MAX_MODEL_BYTES}"):
        read_model_layout(path)


@pytest.mark.parametrize(
    ("changes", "expected_error"),
    [
        ({"weight": np.ones((3, 2), np.float32)}, r"is F32 \[3, 2\] in the model, but F32 \[2, 3"),
        ({"weight": np.ones((2, 3))}, "is F64"),
        ({"bias": np.ones(1)}, "missing in the template"),
    ],
)
def test_layout_must_equal_the_template(tmp_path, changes, expected_error):
    save_file(TENSORS, tmp_path / "template")
    save_file(TENSORS | changes, tmp_path / "model")
    template = read_model_layout(tmp_path / "template")
    check_model_layout(template, template)
    with pytest.raises(InputError, match=expected_error):
        check_model_layout(read_model_layout(tmp_path / "model"), template)


def test_signature_covers_the_digest_and_the_trainer(tmp_path):
    key, other_key = create_signing_key(tmp_path / "a"), create_signing_key(tmp_path / "b")
    source = ModelSource(suppliers=(get_supplier_key(key),))
    unsigned = ModelReference("0" * 64, 10)
    model = sign_model(unsigned, "chest", load_signing_key(tmp_path / "a"))
    other_model = sign_model(unsigned, "chest", other_key)

    assert is_from_source(model, "chest", source)
    assert not is_from_source(model, "head", source)
    assert not is_from_source(replace(model, digest="1" * 64), "chest", source)
    assert not is_from_source(unsigned, "chest", source)
    assert not is_from_source(other_model, "chest", source)
    assert not is_from_source(replace(other_model, supplier=model.supplier), "chest", source)
    assert is_from_source(unsigned, "chest", ModelSource(digests=(unsigned.digest,)))


def test_key_file_is_private_and_never_replaced(tmp_path):
    create_signing_key(path := tmp_path / "key")
    assert stat.S_IMODE(path.stat().st_mode) == 0o600
    with pytest.raises(FileExistsError):
        create_signing_key(path)
    path.write_text("text")
    with pytest.raises(InputError, match="not an unencrypted Ed25519 private key"):
        load_signing_key(path)


def test_site_trusts_a_source_only_if_it_trusts_every_part():
    limits = SharedModelLimits(trusted_suppliers=("a" * 64,), trusted_digests=("b" * 64,))
    assert limits.trusts_source(ModelSource(("a" * 64,), ("b" * 64,)))
    assert not limits.trusts_source(ModelSource(("a" * 64,), ("c" * 64,)))
    assert not limits.trusts_source(ModelSource(("a" * 64, "b" * 64)))
    assert not limits.trusts_source(ModelSource())
