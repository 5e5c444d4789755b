"""Runs benchmarks.result_rule on 24c7cdb, whose log and commands lack some fields.

From this repository's root:
OLD_CHECKOUT/.venv/bin/python -m experiments.result_rule.run_former_rule
"""

import numpy as np

from benchmarks.result_rule.campaign import NAME, MixtureCampaign
from benchmarks.result_rule.mixture import Mixture, SiteStatus
from benchmarks.result_rule.report import judge_study
from benchmarks.result_rule.runner import run_benchmark
from blindtune.coordinator.leader.commands import ConfirmStudy
from blindtune.protocol.records import ConfirmationsPlanned


class FormerCampaign(MixtureCampaign):
    def describe_seed(self):
        return {}

    def build_repeats(self, count, limits):
        return ConfirmStudy(NAME, count)

    def check_limits(self):
        """That commit's confirmations can exceed `max_epochs` and `max_seconds`."""

    def log_site_statuses(self, ids, statuses, is_confirmation):
        if is_confirmation:
            failed = np.flatnonzero(statuses == SiteStatus.FAILED).tolist()
            unfinished = [np.flatnonzero(statuses).tolist()]
            self.log_event(ConfirmationsPlanned(ids, unfinished, {0: failed} if failed else {}))


def describe_status(result):
    return [] if result.confirmation_count else ["too_few_releases"], set()


def run_mixture(seed, has_common_seed):
    mixture = Mixture(seed, has_common_seed)
    mixture.properties -= {"constraint", "reported_metric"}  # Compare only the other studies.
    mixture.latency_bound = np.inf
    campaign = FormerCampaign(mixture)
    campaign.run_study()
    return judge_study(campaign, describe_status)


if __name__ == "__main__":
    run_benchmark(run_mixture)
