"""The bytes that digests and signatures cover. They do not follow changes of the structs.

Logs hold signatures over these encodings, so no existing value's encoding may ever change. A new
field is encoded only where it differs from its default, or under a new `Plan.version`.
"""

from collections.abc import Sequence

from msgspec.msgpack import encode

from blindtune.protocol.messages import Plan, Session, StudyTerms


def encode_sessions(sessions: Sequence[Session | None]) -> bytes:
    """Encode a session table."""
    return encode([session and (session.public_key, session.signature) for session in sessions])


def encode_terms(terms: StudyTerms) -> bytes:
    """Encode a study's terms."""
    fields = {
        "index": terms.index,
        "name": terms.name,
        "trainer": terms.trainer,
        "search_space": terms.search_space,
        "maximize": terms.maximize,
        "score_range": list(map(float, terms.score_range)),
        "rung_epochs": terms.rung_epochs,
        "total_noise": list(map(float, terms.total_noise)),
        "record_cap": terms.record_cap,
    }
    optional_fields = {
        "dataset": terms.dataset != "default" and terms.dataset,
        "metric": terms.metric,
        "reported_metrics": terms.reported_metrics,
        "reported_noise": list(map(float, terms.reported_noise)),
        "site_weights": list(map(float, terms.site_weights)),
        "creation_id": terms.creation_id,
        "weight_cap": terms.weight_cap,
        "trainer_version": terms.trainer_version,
        "tracked_metrics": terms.tracked_metrics,
        "tracked_noise": [list(map(float, row)) for row in terms.tracked_noise],
        "shared_models": (source := terms.shared_models) and (source.suppliers, source.digests),
    }
    return encode(fields | {name: value for name, value in optional_fields.items() if value})


def encode_plan(plan: Plan) -> list[bytes]:
    """Encode every field of a plan but its `digest`, as parts for `compute_digest`."""
    parts = [
        encode((plan.round_id, plan.participants, plan.is_grouped, plan.slack)),
        plan.evaluation_ids.astype("<i8").tobytes(),
        plan.cohorts,
        plan.terms_digest,
    ]
    added_parts = [
        encode((plan.version, plan.dataset)),
        plan.split_members,
        plan.split_weights.astype("<f8").tobytes(),
        plan.noise_factors.astype("<f8").tobytes(),
        plan.extra_value_counts.tobytes(),
    ]
    if plan.site_weights:
        added_parts.append(encode(plan.site_weights))
    if len(plan.deadline_ranks):
        added_parts.append(encode(plan.deadline_ranks.tobytes()))
    if len(plan.cohort_classes):
        added_parts.append(encode({"cohort_classes": plan.cohort_classes.tobytes()}))
    if plan.share_threshold:
        added_parts.append(encode({"share_threshold": plan.share_threshold}))
    is_version_1 = b"".join(added_parts) == encode((1, "default"))
    return parts if is_version_1 else parts + added_parts
