"""Within a study, a shared model belongs to a configuration and a rung: its key."""

import numpy as np

from blindtune.protocol.trial_table import TrialTable, get_rungs
from blindtune.schema.arrays import FloatArray, IntArray
from blindtune.schema.shared_models import ModelReference
from blindtune.schema.study import StudySpec


def encode_model_key(code: FloatArray, rung: int) -> bytes:
    return bytes([rung]) + np.where(np.isnan(code), np.nan, code).astype("<f8").tobytes()


def decode_model_key(key: bytes) -> tuple[FloatArray, int]:
    return np.frombuffer(key[1:], "<f8"), key[0]


def list_model_keys(trials: TrialTable, rows: IntArray, setting_count: int) -> list[bytes]:
    """Return the keys of one study's evaluations."""
    rungs = get_rungs(trials.evaluation_ids[rows]).tolist()
    return list(map(encode_model_key, trials.get_codes(rows)[:, :setting_count], rungs))


def map_compared_models(spec: StudySpec) -> dict[bytes, ModelReference]:
    """Return the models that a study has from its creation, by key."""
    models = enumerate(spec.compared_models.values())
    return {encode_model_key(np.array([float(index)]), 0): model for index, model in models}
