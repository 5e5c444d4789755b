"""An exception at any step of a site's handlers gives the coordinator nothing."""

import contextlib
import sys
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from blindtune.protocol import messages
from blindtune.protocol.codec import RemoteProtocolError
from blindtune.protocol.plan import PlanCohorts
from blindtune.protocol.roster import encode_signed_fields
from blindtune.protocol.share_holder import RuleViolationError
from blindtune.schema.errors import InputError
from blindtune.schema.space import MAX_SETTING_COUNT
from blindtune.schema.study import MAX_STUDY_COUNT, Outcome, StudySpec
from blindtune.site.core import state_machine
from blindtune.site.core.fail_stop import CoreStoppedError
from blindtune.site.core.rounds import SiteRounds
from blindtune.site.core.update_rules import check_search_spaces
from blindtune.site.ledger.entries import encode_entry
from tests.lying_coordinator.coordinator import LyingCoordinator, create_ids, create_terms
from tests.lying_coordinator.rank import find_violations
from tests.lying_coordinator.sites import replay_ledger

SITE_DIRECTORY = str(Path(state_machine.__file__).parents[1])
HANDLER_CODES = {
    getattr(state_machine.SiteCore, name).__wrapped__.__code__
    for name in ("handle_message", "handle_results", "collect_effects")
}
PARTITION_COUNT = 4


class FaultInjector:
    """Raises `error` when the handlers of site 0 first reach the line `location`."""

    def __init__(self, coordinator, location=None, error=None):
        self.locations, self.has_stopped = {}, False
        self._coordinator, self._site = coordinator, coordinator.sites[0]
        self._location, self._error, self._depth = location, error, 0
        self._receive_message = self._site.receive_message
        self._site.receive_message = self.receive_message

    def _trace_call(self, frame, event, argument):
        is_site_code = frame.f_code.co_filename.startswith(SITE_DIRECTORY)
        self._depth += frame.f_code in HANDLER_CODES
        is_guard = frame.f_code.co_filename.endswith("fail_stop.py")
        return self._trace_line if self._depth and is_site_code and not is_guard else None

    def _trace_line(self, frame, event, argument):
        self._depth -= event == "return" and frame.f_code in HANDLER_CODES
        if event == "line":
            self.locations[location := (frame.f_code.co_filename, frame.f_lineno)] = None
            if location == self._location:
                self._location = None
                raise self._error
        return self._trace_line

    def receive_message(self, message):
        """A stopped core must store and answer nothing. The site then restarts from its disk."""
        site, previous_tracer, self._depth = self._site, sys.gettrace(), 0
        if self._location or not self._error:
            sys.settrace(self._trace_call)
        try:
            responses = self._receive_message(message)
        except Exception:  # An injected refusal can also cause a later exception.
            sys.settrace(previous_tracer)
            require_stopped(site.core, message)
            self.has_stopped, responses = True, []
            site.restart()
        sys.settrace(previous_tracer)
        if not isinstance(message, messages.Lead | messages.Sync) and not site.core.is_synchronized:
            self._coordinator.synchronize([0])
        return responses


def require_stopped(core, message):
    lead = messages.Lead(9, 10**6, core._roster.version, core._roster.digest)
    for call in (
        lambda: core.handle_message(1, lead),
        lambda: core.handle_message(0, message),
        lambda: core.handle_connect(2),
        lambda: core.may_call_trainer(0),
        core.collect_effects,
    ):
        with pytest.raises(CoreStoppedError):
            call()


def request_other_survivors(coordinator, plan, evaluation_ids):
    """Give site 0 another plan of the round, in which its peers drop out one after the other."""
    other_plan = coordinator.create_plan(plan.round_id, evaluation_ids, viewer=1, slack=3)
    for dropout in (1, 2):
        coordinator.send(coordinator.create_late_plan(other_plan), [0])
        survivors = [index for index in coordinator.everyone if index != dropout]
        coordinator.finish_round(other_plan, survivors, [0])
        coordinator.finish_round(plan, survivors, [0])
        coordinator.request_seeds(plan, [0])


def run_campaign(location=None, error=None):
    """Cover every request, and attack the first round before and after the update that ends it."""
    coordinator = LyingCoordinator(4, 3, 1)
    injector = FaultInjector(coordinator, location, error)
    evaluation_ids = coordinator.start_trials(3)
    coordinator.send(messages.Barrier(1, create_ids(evaluation_ids)), [0])
    plan = coordinator.create_plan(coordinator.open_round(), evaluation_ids[:1], viewer=1)
    coordinator.finish_round(plan, coordinator.send_plan(plan))
    request_other_survivors(coordinator, plan, evaluation_ids[1:2])
    update = coordinator.create_update(
        studies=[create_terms(1)],
        closed_ids=create_ids(evaluation_ids[2:]),
        outcomes=np.array([Outcome.PROMOTED], np.uint8),
        opened_ids=create_ids(evaluation_ids[2:]) + 1,
        ended_round_ids=[plan.round_id],
    )
    coordinator.send(update)
    request_other_survivors(coordinator, plan, evaluation_ids[1:2])
    retry = coordinator.create_plan(
        coordinator.open_round(), evaluation_ids[:1], [[0, 1, 3]], viewer=1
    )
    coordinator.send_plan(retry, [1])
    coordinator.send_late_plan(retry, [0])
    coordinator.finish_round(retry, [0, 1, 3])
    coordinator.synchronize([0], active_round_ids=[])
    return coordinator, injector


def encode_state(ledger):
    return encode_entry(ledger.create_checkpoint()), sorted(ledger.rounds.secrets)


@pytest.mark.parametrize("partition", range(PARTITION_COUNT))
@pytest.mark.parametrize("error_type", [MemoryError, RuleViolationError])
def test_an_exception_at_any_line_reveals_nothing(error_type, partition):
    _, control = run_campaign()
    locations = list(control.locations)
    assert len(locations) > 500 and not control.has_stopped
    for location in locations[partition::PARTITION_COUNT]:
        coordinator, injector = run_campaign(location, error_type("injected"))
        site = coordinator.sites[0]
        assert injector.has_stopped or error_type is RuleViolationError, location
        assert find_violations(coordinator) == set(), location
        seeds = [item.seeds for item in site.responses if isinstance(item, messages.Seeds)]
        assert not any(any(data[16:]) for data in seeds), location
        assert encode_state(site.core.ledger) == encode_state(replay_ledger(site.entries)), location


@pytest.mark.parametrize("is_stopped", [True, False])
def test_a_round_that_only_the_ledger_has_ended_reveals_no_pair_seed(monkeypatch, is_stopped):
    """The stop and the share holder's own rules each suffice."""
    coordinator = LyingCoordinator(4, 3, 1)
    evaluation_ids = coordinator.start_trials(2)
    plan, site = coordinator.run_round(evaluation_ids[:1]), coordinator.sites[0]
    with monkeypatch.context() as patch, pytest.raises(ZeroDivisionError):
        patch.setattr(SiteRounds, "end_rounds", lambda *_: 1 / 0)
        coordinator.send(coordinator.create_update(ended_round_ids=[plan.round_id]), [0])
    if not is_stopped:
        site.core.stop_cause = None
    response_count = len(site.responses)
    with pytest.raises(CoreStoppedError) if is_stopped else contextlib.nullcontext():
        other_plan = coordinator.create_plan(plan.round_id, evaluation_ids[1:], viewer=1)
        coordinator.send(coordinator.create_late_plan(other_plan), [0])
        assert "has a plan already" in site.alarms[-1]
    assert site.responses[response_count:] == []


def test_a_share_holder_refuses_a_second_plan_and_other_survivors():
    coordinator = LyingCoordinator(4, 3, 1)
    plan = coordinator.run_round(coordinator.start_trials())
    (holder,) = coordinator.sites[0].rounds
    with pytest.raises(RuleViolationError, match="has a plan already"):
        holder.accept_plan(plan, PlanCohorts(plan, coordinator.roster), is_late=True)
    with pytest.raises(RuleViolationError, match="other survivors already"):
        holder.accept_commit(replace(holder.commit, survivors=coordinator.encode_sites([0, 1, 2])))


@pytest.mark.parametrize("is_paged", [False, True])
@pytest.mark.parametrize("depth", [17, 400])
def test_a_deep_search_space_is_refused_before_any_change(depth, is_paged):
    coordinator, value = LyingCoordinator(4, 3, 1), 0
    plan, site = coordinator.run_round(coordinator.start_trials()), coordinator.sites[0]
    for _ in range(depth):
        value = [value]
    studies, state = (
        [create_terms(1, search_space={"x": {"y": value}})],
        encode_state(site.core.ledger),
    )
    if is_paged:
        coordinator.send_lead([0], studies=studies)
    else:
        coordinator.send(
            coordinator.create_update(studies=studies, ended_round_ids=[plan.round_id]), [0]
        )
    assert "nested deeper" in site.alarms[-1]
    assert encode_state(site.core.ledger) == state


def test_compressed_arrays_and_long_lists_are_refused_by_the_decoder():
    coordinator = LyingCoordinator(4, 3, 1)
    assignments = [messages.Assignment(np.zeros(2**21, np.int64), b"\x0f")] * 17
    for changes, problem in (
        ({"assignments": assignments}, "elements in all"),
        ({"studies": [create_terms(1)] * (MAX_STUDY_COUNT + 1)}, "length <="),
    ):
        payload = messages.encode_message(coordinator.create_update(**changes))
        with pytest.raises(RemoteProtocolError, match=problem):
            messages.decode_coordinator_message(payload)


def test_the_current_roster_is_no_former_roster():
    coordinator = LyingCoordinator(4, 3, 1)
    coordinator.submit_round(coordinator.start_trials())
    fields = encode_signed_fields(coordinator.roster)
    coordinator.send_lead([0], roster_version=0, former_roster=fields)
    assert "former_roster has version 1" in coordinator.get_alarms()[-1]


def test_sites_accept_the_deepest_search_space_of_a_valid_study():
    def create_spec(depth):
        choice = 0
        for _ in range(depth):
            choice = [choice]
        choices = [choice, None, True, "x" * 200, 10**15, {"key": [1.5]}]
        space = {"a": {"type": "categorical", "choices": choices}}
        space["b"] = {"type": "float", "low": 0, "high": 10**25, "when": {"a": [choice]}}
        return StudySpec(name="study", trainer="t", search_space=space)

    with pytest.raises(InputError, match="nested deeper"):
        create_spec(14)
    check_search_spaces([create_terms(0, search_space=create_spec(13).search_space)])


def test_sites_decode_the_largest_synchronization():
    ids, coordinator = np.arange(messages.MAX_OPEN_EVALUATIONS), LyingCoordinator(4, 3, 1)
    codes = np.zeros(MAX_SETTING_COUNT)
    update = coordinator.create_update(
        codes=np.zeros(len(ids) * MAX_SETTING_COUNT),
        study_ends=[messages.StudyEnd(0, 0, codes, 0, True, ids[:1000], baseline_codes=codes)]
        * MAX_STUDY_COUNT,
        **dict.fromkeys(("opened_ids", "study_indices", "waiting_ids", "confirmation_ids"), ids),
    )
    exposure = messages.ExposureStatement({}, ids, np.zeros(len(ids)))
    payload = messages.encode_message(messages.Sync(update, b"", ids, ids, [], exposure))
    assert len(messages.decode_coordinator_message(payload).update.codes) == len(update.codes)
