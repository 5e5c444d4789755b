"""What a site trains, and in which order."""

import numpy as np
import pytest
from msgspec.structs import replace

from blindtune.crypto.keys import IdentityKey
from blindtune.privacy.accounting import convert_budget_to_units
from blindtune.privacy.planner import SiteBudget
from blindtune.protocol import messages
from blindtune.protocol.codec import RemoteProtocolError
from blindtune.protocol.deadlines import LEASE_SECONDS
from blindtune.protocol.roster import build_roster
from blindtune.protocol.trainer_limits import TrainerLimits
from blindtune.protocol.trial_table import IDS_PER_ROSTER_VERSION
from blindtune.schema.shared_models import ModelReference, ModelSource, SharedModelLimits
from blindtune.schema.study import MAX_RUNG_COUNT, Outcome
from blindtune.site.core.effects import SiteRules
from blindtune.site.core.state_machine import SiteCore
from blindtune.site.ledger.state import LedgerState
from tests.site.builders import create_terms

IDS = FIRST, SECOND, THIRD = [
    (IDS_PER_ROSTER_VERSION + index) * MAX_RUNG_COUNT for index in range(3)
]
KEYS = [IdentityKey.from_private_bytes(bytes([index]) * 32) for index in range(3)]
ROSTER = build_roster(
    "test", ["a", "b", "c"], [key.public_key().public_bytes_raw() for key in KEYS]
)
OTHER_SITES = b"\x06"


def build_assignment(evaluation_id, sites=b"\x07"):
    return messages.Assignment(np.array([evaluation_id]), sites)


def build_update(assignments=(), outcomes=(), studies=(), codes=(), **ids):
    names = "closed_ids", "opened_ids", "study_indices", "waiting_ids"
    return messages.Update(
        position=messages.LogPosition(1, bytes(32), 1),
        trial_limit=IDS_PER_ROSTER_VERSION + len(IDS),
        studies=list(studies),
        outcomes=np.array(outcomes, np.uint8),
        codes=np.array(codes, float),
        ended_round_ids=[],
        trial_numbers=np.arange(len(codes)),
        assignments=list(assignments),
        **{name: np.array(ids.get(name, ()), np.int64) for name in names},
    )


class Site:
    """Site 0, with one slot. It has synchronized with a log that has three open trials."""

    def __init__(self, *assignments, ledger=None, rho_budget=1.0, slot_count=1, **fields):
        rules = SiteRules(
            SiteBudget(rho_budget, 100, 0.2), slot_count, lambda terms: None, **fields
        )
        self.now = 0.0
        self.core = SiteCore(
            ROSTER, 0, KEYS[0], rules, ledger or LedgerState(), get_time=lambda: self.now
        )
        self.started_ids, self.cancelled_ids, self.reports = [], [], []
        self.batches = []
        trials = {"studies": [create_terms()], "study_indices": [0] * 3, "codes": [0.5] * 3}
        update = build_update(assignments, opened_ids=IDS, **{} if ledger else trials)
        self.core.handle_message(0, messages.Lead(1, 1, 1, ROSTER.digest))
        entry_hash, no_ids = self.core.ledger.position.entry_hash, messages.NO_IDS
        self.core.handle_message(0, messages.Sync(update, entry_hash, no_ids, no_ids, []))
        self.collect_effects()

    def collect_effects(self):
        effects = self.core.collect_effects()
        self.cancelled_ids += self.core.collect_cancelled_ids().tolist()
        self.batches += effects.trainings
        self.started_ids += [
            evaluation_id for batch in effects.trainings for evaluation_id in batch.evaluation_ids
        ]
        self.reports = [message for _, message in effects.messages]

    def apply_update(self, **fields):
        self.core.handle_message(0, build_update(**fields))
        self.collect_effects()

    def finish_training(self):
        self.core.handle_results(np.array(self.started_ids[-1:]), np.array([0.5]))
        self.collect_effects()


def test_a_site_trains_and_is_charged_for_only_its_assignments_in_the_order_of_their_offers():
    site = Site(
        build_assignment(THIRD),
        build_assignment(SECOND, OTHER_SITES),
        build_assignment(FIRST),
    )
    site.finish_training()
    (ready,) = site.reports
    assert (ready.evaluation_ids, ready.running_ids) == (THIRD, FIRST)
    site.finish_training()
    assert site.started_ids == [THIRD, FIRST]
    assert (site.core.ledger.trials.cost > 0).tolist() == [True, False, True]


def test_a_replacement_precedes_later_offers():
    site = Site(
        build_assignment(FIRST), build_assignment(SECOND, OTHER_SITES), build_assignment(THIRD)
    )
    site.apply_update(assignments=[build_assignment(SECOND)])
    site.finish_training()
    assert site.started_ids == [FIRST, SECOND]


@pytest.mark.parametrize("grant_delay", [1, LEASE_SECONDS])
def test_a_queued_training_starts_only_within_a_lease_of_the_request(grant_delay):
    site = Site(*map(build_assignment, IDS))
    site.now = LEASE_SECONDS
    site.core.handle_message(0, messages.Barrier(7, np.array(IDS)))
    site.finish_training()
    assert site.started_ids == [FIRST]
    ready, answer = site.reports
    assert ready.evaluation_ids == [FIRST]
    assert (answer.barrier_index, answer.pending, answer.requests_lease) == (7, b"\x06", True)
    site.now += grant_delay
    site.core.handle_message(0, messages.Lease(7))
    site.collect_effects()
    assert (SECOND in site.started_ids) == (grant_delay < LEASE_SECONDS)


def test_no_queued_training_starts_without_a_leader():
    site = Site(*map(build_assignment, IDS))
    site.core.handle_disconnect(0)
    site.finish_training()
    assert (site.started_ids, site.core.count_queued_trainings()) == ([FIRST], 2)


def test_a_withdrawn_assignment_is_cancelled_or_dequeued():
    site = Site(*map(build_assignment, IDS))
    site.apply_update(
        assignments=[build_assignment(evaluation_id, OTHER_SITES) for evaluation_id in IDS[:2]]
    )
    assert (site.started_ids, site.cancelled_ids) == ([FIRST, THIRD], [FIRST])


def test_a_site_that_is_behind_on_a_waiting_and_promoted_trial_keeps_its_progress():
    site = Site(build_assignment(FIRST))
    site.apply_update(waiting_ids=[FIRST])
    site.apply_update(
        closed_ids=[FIRST],
        outcomes=[Outcome.PROMOTED],
        opened_ids=[FIRST + 1],
        assignments=[build_assignment(FIRST + 1)],
    )
    assert (site.started_ids, site.cancelled_ids) == ([FIRST], [])
    site.finish_training()
    assert site.started_ids == [FIRST, FIRST + 1]


def test_a_prune_stops_the_training_of_an_earlier_rung():
    site = Site(build_assignment(FIRST))
    site.apply_update(closed_ids=[FIRST], outcomes=[Outcome.PROMOTED], opened_ids=[FIRST + 1])
    site.apply_update(closed_ids=[FIRST + 1], outcomes=[Outcome.PRUNED])
    assert site.cancelled_ids == [FIRST]


def test_waiting_trials_hold_no_slot():
    site = Site(*map(build_assignment, IDS))
    site.apply_update(waiting_ids=[FIRST, SECOND])
    assert (site.started_ids, site.cancelled_ids) == ([FIRST, THIRD], [FIRST])


def test_a_shared_model_takes_a_waiting_trials_slot_only_once_it_is_downloaded():
    model, downloaded_models = ModelReference("0" * 64, 1000), []
    source = ModelSource(digests=(model.digest,))
    terms = create_terms(index=1, name="joint", metric="accuracy", shared_models=source)
    limits = TrainerLimits(
        {},
        ("accuracy",),
        (0, 1),
        1,
        shared_models=SharedModelLimits(trusted_digests=source.digests),
    )
    dataset = messages.DatasetProfile(SiteBudget(1, 100, 0.2), trainer_limits={"model": limits})
    site = Site(
        build_assignment(FIRST),
        named_datasets={"default": dataset},
        check_model=lambda terms, model: model in downloaded_models,
    )
    shared_id = THIRD + MAX_RUNG_COUNT
    update = build_update(
        [build_assignment(shared_id)],
        studies=[terms],
        codes=[0.5],
        opened_ids=[shared_id],
        study_indices=[1],
        waiting_ids=[FIRST],
    )
    update = replace(update, models={shared_id: model}, trial_limit=update.trial_limit + 1)
    site.core.handle_message(0, update)
    site.collect_effects()
    assert site.core.list_needed_models() == [model] and not site.cancelled_ids

    downloaded_models.append(model)
    site.collect_effects()
    assert (site.started_ids, site.cancelled_ids) == ([FIRST, shared_id], [FIRST])


def test_an_evaluation_that_was_released_without_the_site_is_refunded_once():
    site = Site(build_assignment(FIRST), build_assignment(SECOND))
    units = site.core.ledger.spent_units
    site.apply_update(waiting_ids=[FIRST])
    assert site.core.ledger.spent_units == units // 2
    site.apply_update(closed_ids=[FIRST], outcomes=[Outcome.PRUNED])
    assert site.core.ledger.spent_units == units // 2


def test_a_failed_training_is_neither_repeated_after_a_restart_nor_refunded():
    site = Site(build_assignment(FIRST))
    site.core.handle_failures(np.array([FIRST]))
    site = Site(build_assignment(FIRST), ledger=site.core.ledger)
    assert site.started_ids == []
    assert site.reports[-1].reason == messages.DeclineReason.TRAINER_FAILURE
    site.apply_update(closed_ids=[FIRST], outcomes=[Outcome.ABANDONED])
    assert site.core.ledger.spent_units > 0


@pytest.mark.parametrize("event", ["interruption", "reassignment", "restart"])
def test_a_failed_attempt_leaves_exactly_one_retry(event):
    def restart_training(site, event):
        if event == "restart":
            return Site(build_assignment(FIRST), ledger=site.core.ledger)
        site.batches.clear()
        if event == "interruption":
            site.core.handle_interruptions(np.array([FIRST]))
        else:
            site.apply_update(assignments=[build_assignment(FIRST, OTHER_SITES)])
        site.apply_update(assignments=[build_assignment(FIRST)])
        return site

    site = Site(build_assignment(FIRST))
    assert [batch.is_retry.tolist() for batch in site.batches] == [[False]]
    site.core.handle_failed_attempt(0, FIRST, is_confirmation=False)
    site = restart_training(site, event)
    assert [batch.is_retry.tolist() for batch in site.batches] == [[True]]
    site.core.handle_failed_retry(FIRST)
    for later_event in ("reassignment", "restart"):
        site = restart_training(site, later_event)
        assert site.batches == []
    site.apply_update(closed_ids=[FIRST], outcomes=[Outcome.ABANDONED])
    assert site.core.ledger.spent_units > 0


def test_each_further_retry_is_charged_within_the_budget():
    site = Site(build_assignment(FIRST))
    units, charge_count = site.core.ledger.spent_units, 1
    assert not site.core.charge_retry(FIRST)
    site.core.handle_failed_attempt(0, FIRST, is_confirmation=False)
    site.core.handle_failed_retry(FIRST)
    while site.core.charge_retry(FIRST):
        charge_count += 1
        if charge_count == 2:
            site = Site(build_assignment(FIRST), ledger=site.core.ledger)
            assert [batch.is_retry.tolist() for batch in site.batches] == [[True]]
        site.core.handle_failed_retry(FIRST)
    assert charge_count == convert_budget_to_units(1.0) // units > 1
    assert Site(build_assignment(FIRST), ledger=site.core.ledger).batches == []
    site.apply_update(closed_ids=[FIRST], outcomes=[Outcome.ABANDONED])
    assert site.core.ledger.spent_units == charge_count * units


@pytest.mark.parametrize("is_promoted", [False, True])
@pytest.mark.parametrize(("charge_count", "expected_ids"), [(1.5, [FIRST]), (2.5, [])])
def test_a_late_training_runs_only_while_its_failure_is_affordable(
    charge_count, expected_ids, is_promoted
):
    cost = float(Site(build_assignment(FIRST)).core.ledger.trials.cost[0])
    site = Site(build_assignment(FIRST), rho_budget=charge_count * cost, slot_count=2)
    if is_promoted:
        site.apply_update(closed_ids=[FIRST], outcomes=[Outcome.PROMOTED], opened_ids=[FIRST + 1])
    else:
        site.apply_update(waiting_ids=[FIRST])
    assert site.cancelled_ids == []
    site.apply_update(assignments=[build_assignment(SECOND)])
    assert (site.started_ids, site.cancelled_ids) == ([FIRST, SECOND], expected_ids)


@pytest.mark.parametrize("has_first_attempt", [False, True])
def test_the_failure_of_a_late_training_is_charged_once(has_first_attempt):
    site = Site(build_assignment(FIRST))
    expected_units = site.core.ledger.spent_units
    site.apply_update(waiting_ids=[FIRST])
    assert not site.core.ledger.spent_units
    if has_first_attempt:
        site.core.handle_failed_attempt(0, FIRST, False)
    site.core.handle_failures(np.array([FIRST]))
    assert site.core.ledger.spent_units == expected_units


def test_an_assignment_with_an_invalid_bitmap_is_refused():
    with pytest.raises(RemoteProtocolError, match="invalid bitmap"):
        Site(build_assignment(FIRST, sites=b""))
