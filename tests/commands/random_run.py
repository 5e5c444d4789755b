"""Several users send random commands to all kinds of study, between random faults.

The checks use the sites' ledgers and the run's own record of the acknowledged commands.
"""

import collections
import contextlib
import copy
import random
from types import SimpleNamespace

import numpy as np
from msgspec.structs import replace

from blindtune.coordinator.api.notices import list_notices
from blindtune.coordinator.api.quota_handlers import _build_quota_list
from blindtune.coordinator.api.request_handlers import build_request_view
from blindtune.coordinator.leader.commands import (
    AcceptResult,
    ConfirmStudy,
    CreateStudy,
    EnqueueTrials,
    ExtendStudy,
    SetStudyState,
    convert_command,
)
from blindtune.coordinator.leader.quotas import SetQuota
from blindtune.coordinator.leader.requesting import FinishSearch, RequestEvaluation
from blindtune.coordinator.studies.requested import find_request_index, tabulate_requests
from blindtune.schema.api import StudyConflictError, UnavailableError
from blindtune.schema.errors import InputError
from blindtune.schema.quotas import QuotaRequest
from blindtune.schema.study import EndReason, StudyState
from tests.commands.campaign import MINIMUM_COHORT_SIZE, RHO_BUDGET, SITE_COUNT, ArchivingCampaign
from tests.deterministic.scenario import build_study_spec
from tests.shared_models.campaign import SOURCE, create_comparison_spec, create_model

USERS = ("ada", "bob", "eve")
ACTION_COUNT = 40
RECORD_COUNT = 1000
# At this noise, one evaluation costs a site with `RECORD_COUNT` records 0.01 of its budget.
UNIT_NOISE = (2 * 0.01 * RHO_BUDGET) ** -0.5 / RECORD_COUNT
TOLERANCE = 1e-6
RATE_RANGE = {"type": "float", "low": 0.0, "high": 1.0}
# The notice lists this many of the missing configurations, and counts the others.
LISTED_COUNT = 5
# From this seed on, trainings and their retries also fail in outages of the trainers.
FIRST_RETRY_SEED = 1000
# From this one on, such sites can be cut off during a command.
FIRST_CUT_SEED = 200_000
# From this one on, users also reserve all that is free, and K sites must be able to pay each share.
FIRST_GREEDY_SEED = 1_000_000
# From this one on, the first site also replaces its key, or lowers its budget.
FIRST_SITE_CHANGE_SEED = 10_000_000


class RandomRun:
    """`counts` says what the run has covered.

    Attributes:
        enqueued_rates: By study name, the acknowledged ones. `requests` has rates with rungs.
    """

    def __init__(self, seed, directory):
        self.rng = rng = random.Random(seed)
        self.has_failed_retries, self.has_cuts = seed >= FIRST_RETRY_SEED, seed >= FIRST_CUT_SEED
        self.is_greedy = seed >= FIRST_GREEDY_SEED
        self.has_site_changes = seed >= FIRST_SITE_CHANGE_SEED
        record_counts = [RECORD_COUNT] * SITE_COUNT
        record_counts[0] = rng.choice([RECORD_COUNT, RECORD_COUNT, 600])
        self.campaign = ArchivingCampaign(record_counts, directory)
        self.counts = collections.Counter()
        self.enqueued_rates = collections.defaultdict(set)
        self.requests = collections.defaultdict(set)
        self.backup, self.quotas = None, {}
        self.lost_fractions = collections.Counter()
        self.may_restore = rng.random() < 0.4
        if rng.random() < 0.75:
            for user, fraction in zip(USERS, (0.5, 0.3, 0.2), strict=True):
                self.try_command(SetQuota(QuotaRequest(user, fraction), "operator"))
                self.quotas[user] = fraction
        self.campaign.run_steps(rng.choice([0, 4, 4, 4]))

    @property
    def studies(self):
        return self.campaign.state.studies

    def try_command(self, command):
        """Return whether the command was acknowledged. Any other exception would end the term."""
        try:
            self.campaign.leader.execute_command(command, self.campaign.now)
        except (InputError, StudyConflictError, UnavailableError):
            self.counts["refused"] += 1
            return False
        self.counts[type(command).__name__] += 1
        return True

    def choose_study(self, is_suitable=lambda study: True):
        suitable = [
            study
            for study in self.studies
            if is_suitable(study) and study.progress.state != StudyState.CANCELLED
        ]
        # An ended study has returned its share. One that ended early still has unused trials.
        weights = [
            1 + study.progress.is_final * (2 + 8 * (study.progress.end_reason == EndReason.PLATEAU))
            for study in suitable
        ]
        return self.rng.choices(suitable, weights)[0] if suitable else None

    def create_study(self):
        rng, name = self.rng, f"study-{self.counts['names']}"
        self.counts["names"] += 1
        fields = {"allow_high_noise": True, "budget_fraction": rng.choice([0.05, 0.15, 0.3, 0.5])}
        fields["total_noise"] = rng.choice([None, None, UNIT_NOISE, UNIT_NOISE / 1.5])
        kind = rng.choice(["search", "search", "reported", "external", "joint", "comparison"])
        if kind == "comparison":
            spec = create_comparison_spec(name, trainer_version="any", **fields)
            models = {label: create_model(name, label) for label in "ab"}
            spec = replace(spec, metric="accuracy", compared_models=models)
            if rng.random() < 0.3:
                self.campaign.lost_digests.add(models["b"].digest)
        else:
            fields |= {
                "search_space": {"rate": RATE_RANGE},
                "metric": "accuracy",
                "trial_count": rng.choice([2, 3, 12, 12]),
                "concurrent_trials": rng.choice([1, 2, 2, 6]),
                "rung_epochs": rng.choice([(1,), (1, 3)]),
                "max_seconds": rng.choice([None, None, 8, 60]),
                "max_epochs": rng.choice([None, None, None, 14]),
                "baseline": rng.choice([None, None, {"rate": 0.03125}]),
                "seed": rng.randrange(1000),
            }
            if kind == "reported":
                fields["reported_metrics"] = ("sensitivity",)
            if kind == "joint":
                fields |= {"trainer": "joint", "shared_models": SOURCE}
            if kind == "external" or (kind == "joint" and rng.random() < 0.3):
                fields["sampler"] = "external"
            else:
                fields["plateau_trials"] = rng.choice([None, 1, 2])
            spec = build_study_spec(name, **fields)
        if self.try_command(CreateStudy(spec, rng.choice(USERS))):
            self.counts[kind] += 1
            self.counts["undeclared"] += not all(self.campaign.state.profiles)

    def reserve_returned_share(self):
        """The owner of an ended study reserves as much as is free, with a study that idles."""
        if study := self.choose_study(lambda study: study.progress.is_final):
            name, space = f"study-{self.counts['names']}", {"rate": RATE_RANGE}
            self.counts["names"] += 1
            fields = {"sampler": "external", "total_noise": None, "allow_high_noise": True}
            for percent in (80, 60, 45, 35, 25, 18, 12, 8, 4):
                spec = build_study_spec(
                    name, search_space=space, budget_fraction=percent / 100, **fields
                )
                if self.try_command(CreateStudy(spec, study.definition.owner)):
                    return

    def reserve_free_budget(self):
        """Any user creates the largest idle study that the leader accepts."""
        campaign, name, user = (
            self.campaign,
            f"study-{self.counts['names']}",
            self.rng.choice(USERS),
        )
        self.counts["names"] += 1
        fields = {"sampler": "external", "total_noise": None, "allow_high_noise": True}
        spec = build_study_spec(name, search_space={"rate": RATE_RANGE}, **fields)
        fraction = 0.0
        for step in 0.5 ** np.arange(1, 13):
            command = CreateStudy(replace(spec, budget_fraction=fraction + float(step)), user)
            with contextlib.suppress(InputError, StudyConflictError, UnavailableError):
                convert_command(campaign.state, command, campaign.now)
                fraction += float(step)
        if fraction:
            self.try_command(CreateStudy(replace(spec, budget_fraction=fraction), user))

    def choose_limits(self, study, names):
        """The present value is as likely as any other."""
        limits = {name: getattr(study.spec, name) for name in names if self.rng.random() < 0.7}
        factors = [0.7, 1, 1, 1, 1.5, 3]
        return {
            name: max(int(limit * self.rng.choice(factors)), 1)
            for name, limit in limits.items()
            if limit
        }

    def extend_study(self):
        if study := self.choose_study(lambda study: not study.spec.compared_models):
            limits = self.choose_limits(study, ["trial_count", "max_seconds", "max_epochs"])
            self.try_command(ExtendStudy(study.spec.name, **limits))

    def enqueue_trials(self):
        if study := self.choose_study(
            lambda study: study.spec.sampler != "external" and not study.spec.compared_models
        ):
            rates = [self.rng.randint(1, 15) / 16 for _ in range(self.rng.randint(1, 3))]
            limits = self.choose_limits(study, ["trial_count", "max_seconds", "max_epochs"])
            params = [{"rate": rate} for rate in rates]
            if self.try_command(EnqueueTrials(study.spec.name, params, **limits)):
                self.enqueued_rates[study.spec.name].update(rates)

    def confirm_study(self):
        if study := self.choose_study(
            lambda study: study.progress.is_final and study.recommendation
        ):
            limits = self.choose_limits(study, ["max_seconds", "max_epochs"])
            self.try_command(ConfirmStudy(study.spec.name, self.rng.choice([2, 4, 12]), **limits))

    def request_evaluations(self):
        if study := self.choose_study(lambda study: study.spec.sampler == "external"):
            for _ in range(self.rng.randint(1, 4)):
                rate, epochs = self.rng.randint(1, 15) / 16, self.rng.choice(study.spec.rung_epochs)
                if self.try_command(RequestEvaluation(study.spec.name, {"rate": rate}, epochs)):
                    self.requests[study.spec.name].add((rate, study.spec.rung_epochs.index(epochs)))

    def change_state(self):
        if study := self.choose_study():
            name = study.spec.name
            commands = {
                SetStudyState(name, StudyState.PAUSED): 3,
                SetStudyState(name, StudyState.RUNNING): 4,
                SetStudyState(name, StudyState.CANCELLED): 1,
                FinishSearch(name): 2,
                AcceptResult(name, "ada"): 1,
            }
            self.try_command(*self.rng.choices(list(commands), list(commands.values())))

    def change_quota(self):
        if self.quotas:
            user = self.rng.choice(USERS)
            fraction = self.quotas[user] * self.rng.choice([0.3, 1, 1])
            self.try_command(SetQuota(QuotaRequest(user, fraction), "operator"))

    def run_steps(self):
        self.campaign.run_steps(self.rng.choice([1, 3, 10, 25, 40]))
        if self.rng.random() < 0.3:
            self.campaign.write_snapshot()

    def change_roster(self):
        is_revoking = self.campaign.roster.active_count == SITE_COUNT and self.rng.random() < 0.3
        self.campaign.change_roster(revoked_indices=[SITE_COUNT - 1] * is_revoking)

    def change_first_site(self):
        """Its quotas are still checked as fractions of `RHO_BUDGET`, which earlier plans knew."""
        campaign, agent = self.campaign, self.campaign.sites[0]
        if agent.record_count < RECORD_COUNT and self.rng.random() < 0.5:
            campaign.restart_agent(agent, rho_budget=0.99 * agent.rho_budget)
            self.counts["lowered_budget"] += 1
        elif not self.may_restore:
            campaign.replace_site_key(agent)
            if self.rng.random() < 0.5:
                campaign.run_steps(4)
                self.reserve_free_budget()
            campaign.connect_agent(agent)
            self.counts["replaced_key"] += 1
        campaign.run_steps(4)

    def back_up_or_restore(self):
        campaign = self.campaign
        if self.backup:
            (payloads, self.enqueued_rates, self.requests), self.backup = self.backup, None
            spent = np.min([self.list_spent_fractions(agent) for agent in campaign.sites], axis=0)
            owners = [study.definition.owner for study in self.studies]
            campaign.restore_log(payloads)
            for owner, fraction in list(zip(owners, spent, strict=True))[len(self.studies) :]:
                self.lost_fractions[owner] += fraction
                self.counts["lost_study"] += bool(fraction)
            self.counts["restore"] += 1
        elif self.may_restore and campaign.state.roster == campaign.roster:
            self.backup = copy.deepcopy((campaign.payloads, self.enqueued_rates, self.requests))

    def run_slow_steps(self, count, step_seconds):
        for _ in range(count):
            self.campaign.now += step_seconds
            self.campaign.run_steps(1)

    def run_outage(self):
        """Three sites disconnect, or suspend their trainers. Too few are left for a release."""
        campaign, is_suspension = self.campaign, self.rng.random() < 0.6
        for agent in campaign.sites[:3]:
            agent.is_suspended = is_suspension
            if not is_suspension:
                campaign.disconnect_site(agent.index)
        self.run_slow_steps(16, 1)
        seconds = {
            study: study.progress.get_running_seconds(campaign.now)
            for study in self.studies
            if study.spec.max_seconds and study.spec.sampler != "external"
        }
        self.run_slow_steps(5, 2)
        for study, earlier_seconds in seconds.items():
            added_seconds = study.progress.get_running_seconds(campaign.now) - earlier_seconds
            assert added_seconds < 6, f"an outage has added {added_seconds} s of running time"
            self.counts["outage"] += study.progress.state == StudyState.RUNNING
        for agent in campaign.sites[:3]:
            agent.is_suspended = False
            if not is_suspension:
                campaign.connect_agent(agent)

    def fail_trainings(self):
        """Open evaluations fail twice at some sites, which charge a third attempt."""
        campaign = self.campaign
        campaign.run_steps(3, is_training=False)
        connected = list(campaign.agents.values())
        agents = self.rng.sample(connected, min(self.rng.choice([1, 2, 4]), len(connected)))
        if is_cut := self.has_cuts and self.rng.random() < 0.4:  # A command outdates their shares.
            for agent in agents:
                campaign.disconnect_site(agent.index)
            self.rng.choice([self.create_study, self.reserve_returned_share, self.change_quota])()
        for agent in agents:
            agent.fail_attempts()
        campaign.run_steps(self.rng.choice([0, 2]), is_training=False)
        for agent in agents:
            previous_rho = agent.retry_rho
            agent.fail_retries()
            self.counts["charged_retries"] += agent.retry_rho > previous_rho
            if is_cut:
                campaign.connect_agent(agent)
        campaign.run_steps(3 * is_cut)

    def list_spent_fractions(self, agent):
        """Return what the site's ledger has charged for each of the log's studies."""
        ledger, digests = agent.core.ledger, self.campaign.state.catalog.digests
        amounts = {ledger.catalog.digests[index]: rho for index, rho in ledger.study_rho.items()}
        return [amounts.get(digest, 0.0) / RHO_BUDGET for digest in digests]

    def check_budgets(self):
        shortfalls = []
        for agent in self.campaign.sites:
            spent = dict(zip(self.studies, self.list_spent_fractions(agent), strict=True))
            # Lost entries can have given a running study's share to another study.
            held = spent | {
                study: max(study.spec.budget_fraction, fraction)
                for study, fraction in spent.items()
                if not study.spec.total_noise
                and study.progress.state == StudyState.RUNNING
                and not self.counts["restore"]
            }
            # A site that has left the roster pays for no share, so only its charges count.
            owned = held if self.campaign.roster.active_mask[agent.index] else spent
            # A study from before the sites' declarations has no plan that covers the small site.
            if agent.record_count == RECORD_COUNT or not self.counts["undeclared"]:
                for user, quota in self.quotas.items():
                    total = sum(owned[item] for item in owned if item.definition.owner == user)
                    total += self.lost_fractions[user]
                    assert total <= quota + TOLERANCE, f"{user} holds {total} of quota {quota}"
            if agent.record_count == RECORD_COUNT:
                shortfalls.append(sum(held.values()) - 1)
        shortfall = sorted(shortfalls)[MINIMUM_COHORT_SIZE - 1 if self.is_greedy else 0]
        assert shortfall <= TOLERANCE, f"the reserved shares lack {shortfall}"
        for study in self.studies:
            assert study.progress.end_reason != EndReason.INTERNAL_ERROR, study.progress.end_detail

    def run_actions(self):
        actions = {
            self.create_study: 12,
            self.run_steps: 30,
            self.extend_study: 10,
            self.enqueue_trials: 14,
            self.confirm_study: 8,
            self.request_evaluations: 8,
            self.change_state: 8,
            self.reserve_returned_share: 3,
            self.change_quota: 1,
            self.campaign.write_snapshot: 2,
            self.campaign.elect_leader: 3,
            self.change_roster: 1,
            self.back_up_or_restore: 6,
            self.run_outage: 2,
        }
        if self.has_failed_retries:
            actions[self.fail_trainings] = 10
        if self.is_greedy:
            actions[self.reserve_free_budget] = 6
        if self.has_site_changes:
            actions[self.change_first_site] = 6
        while not self.studies:
            self.create_study()
            self.campaign.run_steps(1)
        for action in self.rng.choices(list(actions), list(actions.values()), k=ACTION_COUNT):
            action()
            self.campaign.run_steps(1)
            self.check_budgets()

    def run_until(self, is_reached, description):
        for index in range(700):
            if is_reached():
                return
            self.run_slow_steps(1, index // 50)
        raise AssertionError(f"timeout while waiting for {description}")

    def have_requests_ended(self):
        for name, requests in self.requests.items():
            study = self.campaign.state.studies_by_name[name]
            table = tabulate_requests(study)
            for rate, rung in requests:
                index = find_request_index(study, np.array([rate]).tobytes())
                if not build_request_view(study, table, index, rung).state.is_final:
                    return False
        return True

    def finish_studies(self):
        self.campaign.run_steps(8)
        for study in self.studies:
            name, is_paused = study.spec.name, study.progress.state == StudyState.PAUSED
            if is_paused and not self.try_command(SetStudyState(name, StudyState.RUNNING)):
                assert self.try_command(SetStudyState(name, StudyState.CANCELLED))
        self.run_until(self.have_requests_ended, "the accepted requests")
        for study in self.studies:
            if study.spec.sampler == "external":
                assert self.try_command(FinishSearch(study.spec.name))
        self.run_until(lambda: all(study.is_settled for study in self.studies), "the studies")
        self.campaign.run_steps(8)

    def check_results(self):
        campaign = self.campaign
        for name, rates in self.enqueued_rates.items():
            study = campaign.state.studies_by_name[name]
            is_released = ~np.isnan(study.trials.means).all(axis=1)
            notice = " ".join(list_notices(study))
            for rate in rates - set(study.trials.codes[is_released, 0].tolist()):
                is_named = (
                    f'{{"rate":{rate}}}' in notice or notice.count('{"rate":') == LISTED_COUNT
                )
                assert is_named, f"{name} has neither released nor named the enqueued {rate}"
        users = [SimpleNamespace(name=user, role="researcher") for user in USERS]
        agents = [item for item in campaign.sites if not campaign.roster.sites[item.index].revoked]
        is_active = campaign.roster.active_mask[[agent.index for agent in agents]]
        ledgers = np.array(list(map(self.list_spent_fractions, agents)))
        budget_ratios = [agent.rho_budget / RHO_BUDGET for agent in agents]
        for user in _build_quota_list(campaign.state, users).users:
            for holding in user.studies:
                spent = ledgers[:, campaign.state.studies_by_name[holding.name].index]
                is_right = (
                    np.median(spent[is_active]) - TOLERANCE
                    <= holding.budget_fraction
                    <= (spent / budget_ratios).max() + TOLERANCE
                )
                assert is_right, f"{holding} differs from the ledgers' {spent}"
        replayed_state = campaign.load_state(None)
        for study, replayed in zip(self.studies, replayed_state.studies, strict=True):
            assert study.progress.charged_counts == replayed.progress.charged_counts
            np.testing.assert_equal(study.trials.means, replayed.trials.means)


def run_seed(seed, directory):
    """Return the run's `counts`, or raise the error of a failed check."""
    run = RandomRun(seed, directory)
    run.run_actions()
    run.finish_studies()
    run.check_budgets()
    run.check_results()
    run.counts.update(str(study.progress.end_reason) for study in run.studies)
    return run.counts
