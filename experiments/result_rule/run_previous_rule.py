"""Runs benchmarks.result_rule on 75836ae2, whose log lacks `busy_sites`.

From this repository's root:
OLD_CHECKOUT/.venv/bin/python -m experiments.result_rule.run_previous_rule
"""

import numpy as np

from benchmarks.result_rule.campaign import MixtureCampaign
from benchmarks.result_rule.mixture import Mixture, SiteStatus
from benchmarks.result_rule.report import judge_study
from benchmarks.result_rule.runner import run_benchmark
from blindtune.protocol.records import ConfirmationsPlanned


class PreviousCampaign(MixtureCampaign):
    def log_site_statuses(self, ids, statuses, is_confirmation):
        """A site that was not awaited is unfinished, without a cause."""
        if not is_confirmation:
            return super().log_site_statuses(ids, statuses, is_confirmation)
        failed, late = (
            {0: np.flatnonzero(statuses == status).tolist()}
            for status in (SiteStatus.FAILED, SiteStatus.LATE)
        )
        unfinished = [np.flatnonzero(statuses).tolist()]
        return self.log_event(ConfirmationsPlanned(ids, unfinished, failed, late))


def run_mixture(seed, has_common_seed):
    campaign = PreviousCampaign(Mixture(seed, has_common_seed))
    campaign.run_study()
    return judge_study(campaign)


if __name__ == "__main__":
    run_benchmark(run_mixture)
