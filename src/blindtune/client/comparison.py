"""Defines the study that compares model files."""

import hashlib
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

import msgspec

from blindtune.client.model_transfer import describe_model_file
from blindtune.crypto.model_signatures import SigningKey, get_supplier_key, sign_model
from blindtune.schema.errors import InputError
from blindtune.schema.model_files import check_model_layout, read_model_layout
from blindtune.schema.shared_models import ModelSource
from blindtune.schema.study import StudySpec

_MAX_LABEL_LENGTH = 80


def create_comparison_spec(
    paths: Sequence[Path],
    trainer: str,
    metric: str,
    key: SigningKey | None,
    fields: Mapping[str, Any],
) -> StudySpec:
    """Without a `name` in `fields`, equal arguments give the same name, and so the same study."""
    models = list(map(describe_model_file, paths))
    source = ModelSource(digests=tuple(model.digest for model in models))
    if len(set(source.digests)) < len(models):
        raise InputError(f"{paths[0]} and {paths[1]} have the same content")
    try:
        check_model_layout(read_model_layout(paths[0]), read_model_layout(paths[-1]))
    except InputError as error:
        raise InputError(
            f"the sites accept only one layout, but with {paths[-1]} as the template, {error}"
        ) from error
    if key:
        models = [sign_model(model, trainer, key) for model in models]
        source = ModelSource(suppliers=(get_supplier_key(key),))
    labels = [path.name.encode(errors="replace").decode()[:_MAX_LABEL_LENGTH] for path in paths]
    if len(set(labels)) < len(labels):
        labels = [f"{labels[0]} ({model.digest[:8]})" for model in models]
    spec = StudySpec(
        **{"name": "evaluate", **fields},
        trainer=trainer,
        metric=metric,
        search_space={},
        shared_models=source,
        compared_models=dict(zip(labels, models, strict=True)),
    )
    digest = hashlib.sha256(msgspec.json.encode(spec)).hexdigest()
    return msgspec.structs.replace(spec, name=fields.get("name", f"evaluate-{digest[:12]}"))
