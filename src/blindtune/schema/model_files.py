"""Checks of a shared model's file. Only the safetensors format is accepted: it executes no code."""

import hashlib
import json
from pathlib import Path
from typing import NamedTuple

from safetensors import SafetensorError, safe_open

from blindtune.schema.errors import InputError
from blindtune.schema.shared_models import MAX_MODEL_BYTES

# The types that NumPy has, since a trainer gets arrays.
_DTYPES = ("F64", "F32", "F16", "I64", "I32", "I16", "I8", "U64", "U32", "U16", "U8", "BOOL")


class TensorLayout(NamedTuple):
    dtype: str
    shape: tuple[int, ...]

    def __str__(self) -> str:
        return f"{self.dtype} {list(self.shape)}"


def compute_file_digest(path: Path) -> str:
    """Return the `ModelDigest` of a file."""
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()


def read_model_layout(path: Path) -> dict[str, TensorLayout]:
    """Return a model's tensors by name. Raises InputError, which omits `path`, or OSError."""
    if (size := path.stat().st_size) > MAX_MODEL_BYTES:
        raise InputError(f"the model has {size} bytes; the limit is {MAX_MODEL_BYTES}")
    try:
        with safe_open(path, "numpy") as file:
            slices = {name: file.get_slice(name) for name in file.offset_keys()}
            layout = {
                name: TensorLayout(item.get_dtype(), tuple(item.get_shape()))
                for name, item in slices.items()
            }
    except SafetensorError as error:
        raise InputError(
            f"the model is not a safetensors file ({str(error)[:200]}); other formats can execute "
            "code, so write its tensors with safetensors.numpy.save_file"
        ) from error
    if not layout:
        raise InputError("the model has no tensors")
    for name, tensor in layout.items():
        if tensor.dtype not in _DTYPES:
            raise InputError(
                f"tensor {name[:100]!r} has type {tensor.dtype}, which must be one of "
                f"{', '.join(_DTYPES)}"
            )
    return layout


def compute_layout_digest(layout: dict[str, TensorLayout]) -> str:
    return hashlib.sha256(json.dumps(layout, sort_keys=True).encode()).hexdigest()[:16]


def check_model_layout(layout: dict[str, TensorLayout], template: dict[str, TensorLayout]) -> None:
    """Raise InputError unless both have the same tensor names, types and shapes."""
    for name in sorted(layout.keys() | template.keys()):
        if layout.get(name) != template.get(name):
            raise InputError(
                f"tensor {name[:100]!r} is {layout.get(name, 'missing')} in the model, but "
                f"{template.get(name, 'missing')} in the template"
            )
