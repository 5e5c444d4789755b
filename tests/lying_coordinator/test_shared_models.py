"""What a site charges for shared models, and what it refuses to score."""

import numpy as np
import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from blindtune.crypto.model_signatures import get_supplier_key, sign_model
from blindtune.protocol import messages
from blindtune.protocol.trainer_limits import TrainerLimits
from blindtune.schema.shared_models import ModelReference, ModelSource, SharedModelLimits
from blindtune.schema.study import MAX_RUNG_COUNT, Outcome
from blindtune.site.core.budgets import SiteBudgets
from blindtune.site.ledger.entries import encode_entry
from tests.lying_coordinator.coordinator import LyingCoordinator, create_ids, create_terms
from tests.lying_coordinator.sites import replay_ledger
from tests.lying_coordinator.test_budgets import RHO, get_spending

KEY, OTHER_KEY = (Ed25519PrivateKey.from_private_bytes(bytes([i]) * 32) for i in (101, 102))
TRUSTED_SOURCE = ModelSource((get_supplier_key(KEY),))
UNSIGNED_MODEL = ModelReference("a" * 64, 100)
MODEL = sign_model(UNSIGNED_MODEL, "t", KEY)
OTHER_MODEL = sign_model(ModelReference("b" * 64, 100), "t", KEY)
# At a noise of 0.8: 1 / (2 * 16**2 * 0.8**2), and 2 / 0.8**2.
BLOCK_RHO, MODEL_EXPOSURE = 0.00305176, 3.125


def create_limits(trusted_suppliers=TRUSTED_SOURCE.suppliers):
    table = SharedModelLimits(trusted_suppliers, accept_untrusted=True)
    return {"t": TrainerLimits({}, ("auc", "accuracy"), (0, 1), 1, shared_models=table)}


def create_coordinator(source, total_noise=0.8, shape=(4, 4, 1, 4), seed=0, **changes):
    policy = {"exposure_budget": changes.pop("exposure_budget", 50.0)}
    coordinator = LyingCoordinator(*shape, seed, trainer_limits=create_limits(), **policy)
    terms = create_terms(1, total_noise, shared_models=source, **{"metric": "accuracy"} | changes)
    coordinator.send(coordinator.create_update(studies=[terms]))
    return coordinator


def create_offer(coordinator, model=MODEL, study_index=1):
    models = {coordinator.trial_limit * MAX_RUNG_COUNT: model} if model else {}
    return coordinator.create_trials(1, study_index, models=models)


def offer_model(coordinator, model=MODEL):
    coordinator.send(update := create_offer(coordinator, model))
    return update.opened_ids.tolist()


def list_declines(site):
    return [item.reason for item in site.responses if isinstance(item, messages.Decline)]


def test_trusted_model_costs_what_a_training_does():
    coordinator = create_coordinator(TRUSTED_SOURCE, 0.2)
    coordinator.run_round(offer_model(coordinator))
    assert len(coordinator.sites[0].submissions) == 1
    assert get_spending(coordinator.sites[0]) == (RHO, 0)


@pytest.mark.parametrize(
    "source", [ModelSource(), ModelSource((*TRUSTED_SOURCE.suppliers, get_supplier_key(OTHER_KEY)))]
)
@pytest.mark.parametrize("changes", [{}, {"split_sites": [0, 1, 2, 3]}])
def test_untrusted_model_costs_exposure_and_the_rho_of_a_block(source, changes):
    coordinator = create_coordinator(source)
    coordinator.run_round(offer_model(coordinator), **changes)
    assert get_spending(coordinator.sites[0]) == (BLOCK_RHO, MODEL_EXPOSURE)


def test_each_metric_of_an_untrusted_model_is_charged():
    coordinator = create_coordinator(
        ModelSource(), tracked_metrics=("auc",), tracked_noise=((0.8, 0.8),)
    )
    coordinator.run_round(offer_model(coordinator), extra_value_counts=np.array([1], np.uint8))
    assert get_spending(coordinator.sites[0]) == (2 * BLOCK_RHO, 2 * MODEL_EXPOSURE)


@pytest.mark.parametrize("is_offered_together", [False, True])
def test_untrusted_models_leave_half_of_the_exposure_budget(is_offered_together):
    coordinator = create_coordinator(ModelSource(), 0.75)
    offers = (offer_model(coordinator) for _ in range(10))
    for ids in list(offers) if is_offered_together else offers:
        coordinator.run_round(ids)
        coordinator.restart_sites([0])
    site = coordinator.sites[0]
    assert len(site.submissions) == int(25 / (2 / 0.75**2)) == 7
    assert messages.DeclineReason.BUDGET in list_declines(site)


def test_one_plan_cannot_spend_the_reserve(monkeypatch):
    """The check of the plan holds by itself, even if the site has accepted every model."""
    monkeypatch.setattr(SiteBudgets, "can_afford_untrusted", lambda *_: True)
    coordinator = create_coordinator(ModelSource(), 0.75)
    coordinator.submit_round([offer_model(coordinator)[0] for _ in range(8)])
    assert coordinator.sites[0].submissions == []
    assert get_spending(coordinator.sites[0]) == (8 * BLOCK_RHO * (0.8 / 0.75) ** 2, 0)


@pytest.mark.parametrize("changes", [{"exposure_budget": 0.0}, {"metric": "auprc"}])
def test_site_declines_an_untrusted_model_that_it_cannot_protect(changes):
    coordinator = create_coordinator(ModelSource(), **changes)
    coordinator.submit_round(offer_model(coordinator))
    site = coordinator.sites[0]
    assert (site.trainings, site.submissions, len(list_declines(site))) == ({}, [], 1)


@pytest.mark.parametrize(
    "model",
    [
        None,
        UNSIGNED_MODEL,
        replace(MODEL, digest=OTHER_MODEL.digest),
        sign_model(UNSIGNED_MODEL, "t", OTHER_KEY),
        sign_model(UNSIGNED_MODEL, "other trainer", KEY),
    ],
)
def test_trusted_study_cannot_name_another_suppliers_model(model):
    coordinator = create_coordinator(TRUSTED_SOURCE)
    coordinator.submit_round(offer_model(coordinator, model))
    site = coordinator.sites[0]
    assert (site.trainings, site.submissions, site.core.ledger.spent_units) == ({}, [], 0)
    assert list_declines(site) == [messages.DeclineReason.POLICY] * (model is not None)


def test_site_with_another_model_than_its_mates_does_not_submit():
    coordinator = create_coordinator(TRUSTED_SOURCE)
    update = create_offer(coordinator)
    coordinator.send(update, [0])
    coordinator.send(replace(update, models=dict.fromkeys(update.models, OTHER_MODEL)), [1, 2])
    coordinator.submit_round(update.opened_ids.tolist())
    assert [len(site.submissions) for site in coordinator.sites.values()] == [1, 0, 0]


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize(
    ("first", "second"),
    [(MODEL, OTHER_MODEL), (MODEL, UNSIGNED_MODEL), (MODEL, None), (None, MODEL)],
)
def test_synchronization_cannot_change_a_model(first, second, is_restarted):
    coordinator = create_coordinator(TRUSTED_SOURCE)
    (key,), site = offer_model(coordinator, first), coordinator.sites[0]
    if is_restarted:
        site.entries[:] = [encode_entry(replay_ledger(site.entries).create_checkpoint())]
        site.restart()
    models = {key: second} if second else {}
    coordinator.synchronize(
        [0], coordinator.create_update(opened_ids=create_ids([key]), models=models)
    )
    assert "changes an evaluation's model" in site.alarms[0]
    assert site.core.ledger.trials.models.get(key) == first


def test_update_cannot_change_a_model():
    coordinator = create_coordinator(TRUSTED_SOURCE)
    (key,) = offer_model(coordinator)
    coordinator.send(coordinator.create_update(models={key: OTHER_MODEL}))
    assert "an evaluation that it does not open" in coordinator.sites[0].alarms[0]
    assert coordinator.sites[0].core.ledger.trials.models == {key: MODEL}


def test_study_without_shared_models_cannot_have_one():
    coordinator = create_coordinator(TRUSTED_SOURCE)
    coordinator.send(create_offer(coordinator, study_index=0))
    assert "a study without shared_models" in coordinator.sites[0].alarms[0]


def test_next_rung_has_only_its_own_model():
    coordinator = create_coordinator(TRUSTED_SOURCE)
    (key,), site = offer_model(coordinator), coordinator.sites[0]
    coordinator.close_evaluation(key, Outcome.PROMOTED, [key + 1])
    coordinator.submit_round([key + 1])
    assert (list(site.trainings), site.submissions) == ([key], [])


def test_score_from_before_a_withdrawal_of_trust_is_not_submitted():
    coordinator = create_coordinator(TRUSTED_SOURCE)
    (key,), site = offer_model(coordinator), coordinator.sites[0]
    coordinator.open_round()  # Its write makes the score durable.
    site.trainer_limits, site.compute_score = create_limits(()), lambda key: 0.25
    coordinator.restart_sites([0])
    coordinator.run_round([key])
    assert site.core.ledger.trials.score.tolist() == [0.25]
    assert get_spending(site) == (BLOCK_RHO, MODEL_EXPOSURE)
