"""No evaluation waits without a timeout for a suspended trainer, or behind a hung training."""

import numpy as np

from blindtune.coordinator.leader.requesting import RequestEvaluation
from blindtune.protocol import records
from blindtune.schema.study import Outcome
from tests.support.stepped_campaign import SteppedCampaign

DEADLINE_SECONDS, STEPS_PER_SECOND = 30.0, 5


class SingleSlots(SteppedCampaign):
    """Each site has one slot. Those in `suspended_indices` start no training."""

    def __init__(self, *arguments, **fields):
        super().__init__(*arguments, **fields)
        self.suspended_indices = set()
        for agent in self.sites:
            self.restart_agent(agent, rule_fields=self._create_rule_fields(agent.index))
        self.run_steps(5)

    def _create_rule_fields(self, index):
        def is_suspended(terms):
            return index in self.suspended_indices

        return {
            "training_slots": 1,
            "is_suspended": is_suspended,
            "select_deferred": lambda terms, codes: np.full(len(codes), is_suspended(terms)),
        }

    def interrupt_training(self, agent):
        self.suspended_indices.add(agent.index)
        agent.core.handle_interruptions(np.array(list(agent.running)))
        agent.running.clear()

    def run_deadlines(self, count):
        self.run_steps(int(count * DEADLINE_SECONDS * STEPS_PER_SECOND))

    def list_events(self, event_type):
        events = (records.decode_record(payload).event for payload in self.payloads)
        return [event for event in events if isinstance(event, event_type)]


def suspend_with_full_queue(site_count, minimum_size):
    """Suspend a site that trains one of two trials, and has queued the other."""
    campaign = SingleSlots(site_count, minimum_size)
    campaign.create_study(
        trial_count=2, deadline_base_seconds=DEADLINE_SECONDS, concurrent_trials=2
    )

    def list_queueing_sites():
        return [agent for agent in campaign.sites if agent.core.count_queued_trainings()]

    campaign.run_until(list_queueing_sites, is_training=False)
    campaign.interrupt_training(list_queueing_sites()[0])
    return campaign


def test_other_groups_replace_a_suspended_site():
    campaign = suspend_with_full_queue(6, 4)
    campaign.run_deadlines(0.5)
    assert campaign.state.release_count >= 2


def test_an_evaluation_that_needs_a_suspended_site_times_out():
    campaign = suspend_with_full_queue(4, 4)
    campaign.run_deadlines(2)
    closings = campaign.list_events(records.EvaluationsClosed)
    counts = [len(item.evaluation_ids) for item in closings if item.outcome == Outcome.ABANDONED]
    assert sum(counts) == 2


def test_a_training_that_starts_after_a_suspension_gets_its_whole_deadline():
    campaign = suspend_with_full_queue(4, 4)
    campaign.run_deadlines(0.8)
    agent = campaign.sites[campaign.suspended_indices.pop()]
    agent.finish_trainings = lambda: None
    campaign.run_deadlines(0.5)
    (evaluation_id,) = agent.running
    assert campaign.state.evaluations.find_rows(np.array([evaluation_id]))[0] >= 0


def test_a_site_whose_trainer_interrupted_a_confirmation_has_not_finished_it():
    campaign = SingleSlots(6, 4)
    campaign.create_study(trial_count=2, deadline_base_seconds=DEADLINE_SECONDS)
    campaign.run_until(lambda: campaign.state.evaluations.is_confirmation.any())
    campaign.run_until(lambda: campaign.sites[5].running, is_training=False)
    campaign.interrupt_training(campaign.sites[5])
    campaign.run_until(lambda: campaign.list_events(records.ConfirmationsPlanned))
    assert campaign.list_events(records.ConfirmationsPlanned)[0].unfinished_sites == [[5]]


def test_a_hung_training_of_an_earlier_rung_holds_no_deadline():
    campaign = SingleSlots(8, 6, group_size=4)
    campaign.sites[0].finish_trainings = lambda: None
    fields = {"rung_epochs": (1, 3), "concurrent_trials": 1, "trial_count": 4}
    campaign.create_study(deadline_base_seconds=DEADLINE_SECONDS, sampler="external", **fields)
    campaign.execute_command(RequestEvaluation("study", {"rate": 0.5, "depth": 2}))
    campaign.run_deadlines(4)
    assert campaign.state.release_count >= 2


def test_a_site_that_starts_nothing_in_its_free_slot_holds_no_deadline():
    """It stands for a model's download that fails, or a diagnosis that never runs."""
    campaign = SingleSlots(8, 6, group_size=4)
    fields = {
        "training_slots": 1,
        "select_deferred": lambda terms, codes: np.ones(len(codes), bool),
    }
    campaign.restart_agent(campaign.sites[0], rule_fields=fields)
    campaign.create_study(trial_count=1, deadline_base_seconds=DEADLINE_SECONDS)
    campaign.run_deadlines(1.5)
    assert campaign.state.release_count >= 1
