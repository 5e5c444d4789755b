"""The expected digests of version 1 come from the last release that wrote that version."""

import numpy as np
import pytest
from msgspec.structs import replace

from blindtune.crypto.keys import compute_digest
from blindtune.protocol.frozen_encoding import encode_sessions, encode_terms
from blindtune.protocol.messages import Plan, Session, StudyTerms
from blindtune.protocol.plan import compute_plan_digest
from blindtune.schema.shared_models import ModelSource

SPACE = {"x": {"type": "float", "low": 0.0, "high": 1.0}}
TERMS = StudyTerms(3, "study", "trainer", SPACE, True, (0.0, 1.0), (1, 3), (0.5, 0.25), None)
PLAN = Plan(2**32 + 1, b"\xff", True, 2, np.array([8, 17]), b"\x03\x01")
ADDED_TERMS = {
    "dataset": "ct",
    "metric": "auc",
    "reported_metrics": ("brier",),
    "reported_noise": (0.5,),
    "site_weights": (0.5, 1.0),
}
ADDED_PLAN_FIELDS = {
    "version": 2,
    "dataset": "ct",
    "split_members": b"\x00\x10",
    "split_weights": np.array([0.1, 0.1]),
    "noise_factors": np.array([1.0, 2.0]),
    "extra_value_counts": np.array([0, 1], np.uint8),
}


def hash_terms(terms):
    return compute_digest(encode_terms(terms)).hex()[:16]


def hash_plan(plan):
    return compute_plan_digest(plan, bytes(32)).hex()[:16]


def test_version_1_digests_are_unchanged():
    assert hash_terms(TERMS) == "4d7d5e0dbb5959e4"
    assert hash_plan(PLAN) == "23cae664796a322f"
    sessions = encode_sessions([Session(b"k" * 32, b"s" * 64), None])
    assert compute_digest(sessions).hex()[:16] == "9cdaeab134ca9b4b"


def test_version_2_digests_are_unchanged():
    assert hash_terms(replace(TERMS, **ADDED_TERMS)) == "4ed09870e4df5a98"
    assert hash_plan(replace(PLAN, **ADDED_PLAN_FIELDS)) == "671df9ac6ce10de9"


@pytest.mark.parametrize("name", Plan.__struct_fields__[8:])
def test_plan_digest_covers_each_added_field(name):
    fields = ADDED_PLAN_FIELDS | {"site_weights": {0: (1.0, 0.5)}, "share_threshold": 3}
    fields |= dict.fromkeys(("deadline_ranks", "cohort_classes"), np.array([0, 1], np.uint8))
    assert hash_plan(replace(PLAN, **{name: fields[name]})) != hash_plan(PLAN)


def test_terms_encoding_has_every_field():
    later_fields = {"creation_id": bytes(8), "weight_cap": 9, "trainer_version": "0" * 16}
    later_fields |= {"tracked_metrics": ("auc",), "tracked_noise": (TERMS.total_noise,)}
    later_fields |= {"shared_models": ModelSource()}
    encoded = encode_terms(replace(TERMS, **ADDED_TERMS, **later_fields))
    assert all(name.encode() in encoded for name in StudyTerms.__struct_fields__)
