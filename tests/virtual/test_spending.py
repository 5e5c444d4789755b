"""Each charge is priced once and counted once, whatever the ledger or the log loses."""

import random
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from blindtune.coordinator.api.waiting import find_wait
from blindtune.coordinator.leader.announcements import ShareTable
from blindtune.coordinator.leader.commands import ConfirmStudy, ExtendStudy, SetStudyState
from blindtune.coordinator.leader.free_budget import compute_extended_fraction
from blindtune.coordinator.leader.study_creation import create_study
from blindtune.coordinator.state.study import Study
from blindtune.privacy.planner import SiteBudget
from blindtune.protocol import records
from blindtune.protocol.messages import SiteProfile
from blindtune.protocol.roster_changes import change_roster
from blindtune.schema.api import StudyConflictError
from blindtune.schema.study import StudyState
from blindtune.site.core.assignments import Assignments
from tests.deterministic.scenario import build_study_spec
from tests.support.stepped_campaign import RECORD_COUNT, Agent, SteppedCampaign, compute_rho

PLANNED = {"total_noise": None, "allow_high_noise": True}


def assert_spending(campaign, agent, expected_rho):
    campaign.run_steps(5)
    assert agent.spent_rho == pytest.approx(expected_rho, rel=1e-3)
    assert campaign.state.spent_rho["default"][agent.index] == pytest.approx(agent.spent_rho)


def start_trainings(campaign, agent, name="study", **fields):
    campaign.create_study(name, **{"trial_count": 4} | fields)
    index = campaign.state.studies_by_name[name].index
    campaign.run_until(lambda: index in agent.running.values(), is_training=False)


@pytest.fixture
def campaign():
    return SteppedCampaign()


@pytest.mark.parametrize("record_count", [RECORD_COUNT // 4, RECORD_COUNT * 4])
def test_a_lost_ledger_is_not_repriced_with_the_current_policy(campaign, record_count, tmp_path):
    agent = campaign.sites[0]
    campaign.create_study()
    campaign.run_to_end()
    campaign.restart_agent(agent, payloads=[], record_count=record_count)
    assert_spending(campaign, agent, campaign.state.release_count * compute_rho())
    assert campaign.run_audit(agent, tmp_path).findings == []


def test_a_lost_ledger_is_not_repriced_with_the_current_roster():
    campaign = SteppedCampaign(8, dataset_names=("default", "other"))
    agent = campaign.sites[0]
    campaign.restart_agent(campaign.sites[1], record_count=RECORD_COUNT // 5)
    campaign.run_steps(3)
    campaign.create_study(record_cap=RECORD_COUNT, allow_high_noise=True)
    campaign.run_to_end()
    campaign.change_roster(
        dataset_members={"default": [f"site-{index}" for index in range(8) if index != 1]}
    )
    assert not campaign.roster.get_dataset("default").active_mask[0]
    campaign.restart_agent(agent, payloads=[])
    assert_spending(campaign, agent, campaign.state.release_count * compute_rho() / 5**2)


def test_a_retried_training_is_charged_once(campaign):
    agent = campaign.sites[0]
    start_trainings(campaign, agent)
    agent.fail_attempts()
    campaign.run_to_end()
    assert_spending(campaign, agent, expected_rho := campaign.state.release_count * compute_rho())
    campaign.restart_agent(agent, payloads=[])
    assert_spending(campaign, agent, expected_rho)


def test_a_restored_log_regains_the_spending_and_passes_it_to_an_empty_ledger(campaign):
    agent, backup = campaign.sites[0], list(campaign.payloads)
    campaign.create_study(budget_fraction=0.9, trial_count=20, **PLANNED)
    campaign.run_to_end()
    expected_rho = agent.spent_rho
    campaign.restore_log(backup)
    assert_spending(campaign, agent, expected_rho)
    with pytest.raises(StudyConflictError, match="that other studies have left"):
        campaign.create_study("next", budget_fraction=0.9, **PLANNED)
    campaign.restart_agent(agent, payloads=[])
    assert_spending(campaign, agent, expected_rho)


@pytest.mark.parametrize("withdraws_acceptances", [True, False])
def test_an_agent_that_returns_after_its_standby_stays_within_the_budget(
    campaign, withdraws_acceptances, monkeypatch
):
    """Without the withdrawal after `Sync`, the check of each plan alone must hold the budget."""
    if not withdraws_acceptances:
        monkeypatch.setattr(Assignments, "withdraw_unaffordable", lambda self: self._trailing_ids)
    first, rho_budget = campaign.sites[0], 8.5 * compute_rho()
    campaign.restart_agent(first, rho_budget=rho_budget)
    start_trainings(campaign, first, "slow")
    campaign.disconnect_site(0)
    # The standby can afford none of the first study's trainings, and most of the second's.
    standby = Agent(campaign, 0, record_count=RECORD_COUNT // 4, rho_budget=rho_budget)
    campaign.connect_agent(standby)
    paused = {agent: agent.running for agent in campaign.sites[1:]}
    for agent in paused:
        agent.running = {}
    campaign.create_study("fast", total_noise=0.8)
    campaign.run_until(lambda: campaign.state.studies[1].is_settled)
    assert standby.spent_rho > 5 * compute_rho()
    for agent, running in paused.items():
        agent.running = running
    campaign.connect_agent(first)
    campaign.run_steps(5, is_training=False)
    campaign.run_to_end()
    assert standby.spent_rho + sum(first.revealed_rho.values()) <= rho_budget


def test_a_lower_record_count_costs_the_difference_and_declines_nothing(campaign):
    agent = campaign.sites[0]
    start_trainings(campaign, agent)
    campaign.restart_agent(agent, record_count=RECORD_COUNT - 1)
    campaign.run_steps(5, is_training=False)
    campaign.run_to_end()
    assert_spending(campaign, agent, campaign.state.release_count * compute_rho(RECORD_COUNT - 1))


def test_a_retry_without_a_plan_keeps_only_the_charge_of_its_failure(campaign):
    agent = campaign.sites[0]
    start_trainings(campaign, agent)
    agent.fail_attempts()
    campaign.run_steps(2, is_training=False)
    campaign.restart_agent(agent, record_count=RECORD_COUNT // 2)
    campaign.run_steps(5, is_training=False)
    campaign.execute_command(SetStudyState("study", StudyState.CANCELLED))
    campaign.run_steps(5, is_training=False)
    assert_spending(campaign, agent, sum(agent.revealed_rho.values()))


@pytest.mark.parametrize("outcome", ["cancelled", "failed", "released", "late"])
@pytest.mark.parametrize(
    "events",
    [
        "50",
        "50 100",
        "50 25",
        "50 election",
        "50 ledger 50",
        "ledger 50",
        "400 ledger 400 50",
        "unreported 50",
        "unreported 50 ledger 50",
    ],
)
def test_a_repriced_retry_costs_its_highest_revealed_price(campaign, events, outcome, tmp_path):
    """A number in `events` is a restart with that record count."""
    agent = campaign.sites[0]
    start_trainings(campaign, agent, rung_epochs=(1, 2))
    agent.fail_attempts()
    if "unreported" in events:
        agent.collect_messages()
    else:
        campaign.run_steps(2, is_training=False)
    for event in events.split():
        if event == "ledger":
            agent.payloads = []
        elif event == "election":
            campaign.elect_leader()
        elif event.isdigit():
            campaign.restart_agent(agent, record_count=int(event))
            campaign.run_steps(5, is_training=False)
    campaign.run_steps(5, is_training=False)
    assert agent.running
    if outcome == "released":
        campaign.run_to_end()
    else:
        if outcome == "late":
            for other_agent in campaign.sites[1:]:
                other_agent.finish_trainings()
            campaign.run_until(lambda: campaign.state.release_count, is_training=False)
            campaign.run_steps(5, is_training=False)
            for evaluation_id in (
                agent.running.keys() - campaign.state.evaluations.evaluation_ids.tolist()
            ):
                assert agent.revealed_rho[evaluation_id] >= compute_rho(agent.record_count)
        if outcome == "failed":
            agent.fail_attempts()
        campaign.execute_command(SetStudyState("study", StudyState.CANCELLED))
    assert_spending(campaign, agent, expected_rho := sum(agent.revealed_rho.values()))
    assert campaign.run_audit(agent, tmp_path).findings == []
    campaign.restart_agent(agent, payloads=[])
    assert_spending(campaign, agent, expected_rho)


def test_a_third_attempt_is_priced_with_the_current_record_count(campaign):
    agent = campaign.sites[0]
    start_trainings(campaign, agent)
    agent.fail_attempts()
    campaign.run_steps(2, is_training=False)
    campaign.restart_agent(agent, record_count=4 * RECORD_COUNT)
    campaign.run_steps(5, is_training=False)
    agent.fail_retries()
    campaign.run_to_end()
    assert_spending(campaign, agent, sum(agent.revealed_rho.values(), agent.retry_rho))


@pytest.mark.parametrize("loses_ledger", [False, True])
@pytest.mark.parametrize("policy", [{"record_count": RECORD_COUNT // 2}, {"rho_budget": 0.25}])
def test_a_study_keeps_to_its_share_at_a_site_that_its_plan_did_not_know(
    campaign, policy, loses_ledger
):
    agent = campaign.sites[0]
    campaign.create_study(budget_fraction=0.1, trial_count=30, **PLANNED)
    campaign.restart_agent(agent, **policy)
    campaign.run_until(lambda: campaign.state.release_count >= 8)
    campaign.restart_agent(agent, payloads=[] if loses_ledger else agent.payloads)
    campaign.run_to_end()
    assert 0.08 < agent.spent_rho / agent.rho_budget <= 0.1
    assert "exceed its budget_fraction" in agent.notices[-1]
    assert campaign.state.studies[0].progress.finished_count == 30


def test_a_study_keeps_to_its_share_across_a_restore(campaign):
    campaign.create_study(budget_fraction=0.1, trial_count=30, **PLANNED)
    backup = list(campaign.payloads)
    campaign.run_to_end()
    campaign.restore_log(backup)
    campaign.run_to_end()
    assert 0.09 < campaign.sites[0].spent_rho <= 0.1


@pytest.mark.parametrize(("record_count", "weight"), [(42, 0.4), (99, 1.0), (400, 1.0)])
def test_a_weight_that_was_planned_without_the_records_follows_them(campaign, record_count, weight):
    campaign.create_study(record_cap=RECORD_COUNT)
    campaign.restart_agent(campaign.sites[0], record_count=record_count)
    campaign.run_to_end()
    (study,) = campaign.state.studies
    assert campaign.state.site_release_counts[0] == campaign.state.release_count
    assert (study.progress.finished_count, study.population.weights[0]) == (6, weight)
    spent_rho = [agent.spent_rho for agent in campaign.sites]
    assert campaign.state.spent_rho["default"] == pytest.approx(spent_rho)


@pytest.mark.parametrize(
    ("record_cap", "record_count", "planned_weights"),
    [
        (RECORD_COUNT, 42, None),
        (RECORD_COUNT, 42, (0.45,) * 4),
        (2 * RECORD_COUNT, 100, (1.0,) * 4),
    ],
)
def test_a_site_submits_at_no_higher_weight_than_it_pays_for(
    campaign, monkeypatch, record_cap, record_count, planned_weights
):
    campaign.create_study(record_cap=record_cap, allow_high_noise=True)
    monkeypatch.setattr(Study, "limit_weights", lambda self, profiles: planned_weights)
    campaign.restart_agent(campaign.sites[0], record_count=record_count)
    campaign.run_steps(100)
    assert any(b"RoundPlanned" in payload for payload in campaign.payloads)
    assert campaign.state.site_release_counts[0] == 0


def test_a_study_that_waits_for_refunds_has_a_notice(campaign):
    for agent in campaign.sites:
        campaign.restart_agent(agent, rho_budget=4.5 * compute_rho())
    start_trainings(campaign, agent, "slow")
    campaign.create_study("waiting")
    campaign.run_steps(20, is_training=False)
    replica = SimpleNamespace(
        kit=campaign,
        is_leader=True,
        get_connected_mask=campaign.leader.get_synchronized_mask,
        get_awaited_sites=lambda study: [],
        get_time=lambda: campaign.state.time,
    )
    slow, waiting = (find_wait(replica, campaign.state, study) for study in campaign.state.studies)
    assert slow is None and "Waiting for other evaluations to close" in waiting.notice


def test_failures_after_a_close_count_towards_the_share(campaign):
    agent = campaign.sites[0]
    start_trainings(campaign, agent, budget_fraction=0.1, trial_count=60, **PLANNED)
    closed_id = min(agent.running)
    campaign.run_until(lambda: campaign.state.release_count >= 8)
    for _ in range(30):
        agent.core.handle_failed_attempt(0, closed_id, False)
    campaign.run_to_end()
    assert 0.09 < agent.spent_rho <= 0.1


@pytest.mark.parametrize(
    "command", [ExtendStudy("study", trial_count=31), ConfirmStudy("study", 2)]
)
@pytest.mark.parametrize("is_restored", [False, True])
def test_a_study_that_sites_stopped_at_its_share_can_be_finished(campaign, is_restored, command):
    campaign.create_study(budget_fraction=0.1, trial_count=30, concurrent_trials=2, **PLANNED)
    campaign.run_until(lambda: campaign.state.release_count >= 8)
    if is_restored:
        backup = list(campaign.payloads)
        campaign.run_to_end()
        campaign.restore_log(backup)
    else:
        for agent in campaign.sites[:4]:
            campaign.restart_agent(agent, record_count=70)
    campaign.run_to_end()
    (study,) = campaign.state.studies
    assert study.progress.state == "budget_exhausted"

    campaign.execute_command(command)
    campaign.run_to_end()

    assert study.recommendation.confirmation_count
    assert 0.1 < campaign.sites[0].spent_rho <= study.spec.budget_fraction < 0.25


def test_an_outlier_has_no_share_in_an_earlier_format_or_with_a_new_key(campaign):
    campaign.restart_agent(campaign.sites[0], rho_budget=0.05)
    campaign.run_steps(3)
    event = create_study(
        campaign.state, build_study_spec(budget_fraction=0.01, **PLANNED), None, 9.0
    )
    roster = change_roster(campaign.roster, added_keys={"site-0": bytes(32)}, revoked_indices=[0])
    for item in (
        replace(event, creation_id=b"", outlier_indices=()),
        records.RosterAdopted(roster),
    ):
        campaign.state.apply_payload(records.encode_record(9.0, item))
    table = ShareTable(campaign.state, campaign.state.studies)
    assert [len(table.build_shares(index).fractions) for index in range(7)] == [0, *[1] * 5, 0]


@pytest.mark.parametrize(
    "command", [ExtendStudy("manual", max_epochs=100), ConfirmStudy("manual", 60, max_epochs=100)]
)
def test_a_study_with_total_noise_does_not_run_again_on_a_reserved_share(campaign, command):
    campaign.create_study("manual", total_noise=0.07, trial_count=70, max_epochs=5)
    campaign.run_to_end()
    campaign.create_study("planned", budget_fraction=0.8, **PLANNED)
    with pytest.raises(StudyConflictError, match="such as 'planned' have left"):
        campaign.execute_command(command)
    campaign.execute_command(ConfirmStudy("manual", 2, max_epochs=100))


def test_an_outlier_with_a_new_key_does_not_raise_an_extensions_share():
    campaign = SteppedCampaign(4)
    campaign.restart_agent(campaign.sites[0], rho_budget=0.05)
    campaign.run_steps(3)
    campaign.create_study(budget_fraction=0.01, trial_count=10, **PLANNED)
    campaign.run_to_end()
    state, (study,) = campaign.state, campaign.state.studies
    study.definition = replace(study.definition, outlier_indices=(0,))
    expected_fraction = compute_extended_fraction(state, study, 2 * study.precision_budget)
    roster = change_roster(campaign.roster, added_keys={"site-0": bytes(32)}, revoked_indices=[0])
    state.apply_payload(records.encode_record(campaign.now, records.RosterAdopted(roster)))
    state.profiles[4] = SiteProfile(SiteBudget(1e-6, RECORD_COUNT, 0.0), 0)
    fraction = compute_extended_fraction(state, study, 2 * study.precision_budget)
    assert fraction == pytest.approx(expected_fraction)


def test_an_extension_raises_the_share_and_an_outlier_has_none(campaign):
    outlier, regular = campaign.sites[0], campaign.sites[5]
    campaign.restart_agent(outlier, rho_budget=0.05)
    campaign.run_steps(3)
    campaign.create_study(budget_fraction=0.01, trial_count=10, **PLANNED)
    campaign.run_to_end()
    campaign.execute_command(ExtendStudy("study", trial_count=40))
    campaign.run_to_end()
    study = campaign.state.studies[0]
    assert study.progress.finished_count == 40
    assert 0.01 < regular.spent_rho <= study.spec.budget_fraction
    assert outlier.spent_rho == regular.spent_rho


def test_creation_counts_the_spending_and_the_plans_of_studies_with_total_noise(campaign):
    costly = {"total_noise": 0.025, "trial_count": 7}  # 8 releases cost 0.64.
    campaign.create_study("manual", **costly)
    for _ in ("running", "ended"):
        with pytest.raises(StudyConflictError, match="that other studies have left") as refusal:
            campaign.create_study("large", budget_fraction=0.4, **PLANNED)
        free_fraction = float(str(refusal.value).partition("more than the ")[2].split()[0])
        assert f"{free_fraction:.4g}" == "0.36"
        campaign.run_to_end()
    campaign.create_study("small", budget_fraction=0.3, **PLANNED)
    with pytest.raises(StudyConflictError, match="such as 'small' have left"):
        campaign.create_study("second", **costly | {"trial_count": 1})


@pytest.mark.parametrize("is_declared", [False, True])
def test_audit_judges_each_charge_by_the_budget_of_its_time(campaign, is_declared, tmp_path):
    agent = campaign.sites[0]
    campaign.create_study()
    campaign.run_to_end()
    if is_declared:
        campaign.restart_agent(agent, rho_budget=0.0)
        campaign.run_steps(3)
    profile = SiteProfile(SiteBudget(0.0, RECORD_COUNT, 0.0), 0)
    report = campaign.run_audit(agent, tmp_path, profile=profile)
    assert report.findings == []
    assert "more rho than its current budget" in report.notes[-1]


@pytest.mark.parametrize("kept_fraction", [0, 0.5])
def test_audit_passes_split_releases_that_a_ledger_has_restored(kept_fraction, tmp_path):
    campaign = SteppedCampaign(4, 3)
    agent = campaign.sites[0]
    campaign.disconnect_site(1)
    campaign.create_study()
    campaign.run_to_end()
    kept_count = int(kept_fraction * len(agent.payloads))
    campaign.restart_agent(agent, payloads=agent.payloads[:kept_count])
    campaign.run_steps(5)
    report = campaign.run_audit(agent, tmp_path)
    assert (report.findings, report.split_release_count) == ([], campaign.state.release_count)


class RandomHistory:
    """Applies random faults to site 0. One of the ledger and the log is lost at a time."""

    def __init__(self, seed, has_outages):
        self._has_outages = has_outages
        self.rng, self.campaign = random.Random(seed), SteppedCampaign()
        self.rho_budget = self.rng.choice([15, 40, 1000]) * compute_rho()
        self.agents = [Agent(self.campaign, 0, rho_budget=self.rho_budget) for _ in range(2)]
        self.campaign.connect_agent(self.agents[0])
        self._ledger_copies, self._log_copies = [[]], [list(self.campaign.payloads)]
        self._study_count = 0

    def apply_action(self):
        campaign, agent, rng = self.campaign, self.agents[0], self.rng
        if not campaign.state.running_studies:
            self._study_count += 1
            campaign.create_study(f"study-{self._study_count}", rung_epochs=(1, 2))
        campaign.run_steps(rng.randint(0, 6))
        campaign.run_steps(rng.randint(1, 6), is_training=False)
        self._ledger_copies.append(list(agent.payloads))
        self._log_copies.append(list(campaign.payloads))
        match rng.choice(["policy", "roster", "retry", "ledger", "standby", "log", "election"]):
            case "policy":
                campaign.restart_agent(agent, record_count=rng.choice([50, 99, 100, 400]))
            case "roster":
                campaign.change_roster()
                self.agents[1].restart_process()
            case "retry":
                agent.fail_attempts()
                if self._has_outages:
                    agent.fail_retries()
                campaign.run_steps(1, is_training=False)
            case "ledger":
                self.exchange_charges()
                campaign.restart_agent(agent, payloads=list(rng.choice(self._ledger_copies)))
            case "standby":
                campaign.disconnect_site(0)
                self.agents.reverse()
                campaign.connect_agent(self.agents[0])
            case "log":
                self.exchange_charges()
                campaign.restore_log(rng.choice(self._log_copies), has_marker=rng.random() < 0.7)
                self.agents[1].restart_process()
                self.exchange_charges()
            case "election":
                campaign.elect_leader()

    def exchange_charges(self):
        self.campaign.connect_agent(self.agents[0])
        self.campaign.run_until(lambda: self.agents[0].core.is_synchronized, is_training=False)
        self.campaign.run_steps(2, is_training=False)

    def sum_revealed_rho(self):
        first, second = (agent.revealed_rho for agent in self.agents)
        rho = sum(max(first.get(key, 0), second.get(key, 0)) for key in first | second)
        return rho + sum(agent.retry_rho for agent in self.agents)


@pytest.mark.parametrize(
    ("seed", "has_outages"),
    [(seed, False) for seed in (*range(24), 82, 342)] + [(seed, True) for seed in range(8)],
)
def test_random_histories_neither_forget_nor_repeat_a_charge(seed, has_outages, tmp_path):
    history = RandomHistory(seed, has_outages)
    for _ in range(20):
        history.apply_action()
    campaign, agent = history.campaign, history.agents[0]
    campaign.run_to_end()
    history.exchange_charges()

    assert 0 < history.sum_revealed_rho() <= history.rho_budget
    assert_spending(campaign, agent, agent.spent_rho)
    # If both agents have revealed a training of one evaluation, each of the two may be charged.
    upper_rho = sum(sum(item.revealed_rho.values(), item.retry_rho) for item in history.agents)
    assert history.sum_revealed_rho() <= agent.spent_rho <= upper_rho * 1.001
    assert campaign.run_audit(agent, tmp_path).findings == []
