"""Usage: python -m benchmarks.result_rule [--first-seed N] [--count N] [--common-seed]"""

from benchmarks.result_rule.campaign import MixtureCampaign
from benchmarks.result_rule.comparison import judge_comparison
from benchmarks.result_rule.mixture import Mixture
from benchmarks.result_rule.report import Judgement, judge_study
from benchmarks.result_rule.runner import run_benchmark


def run_mixture(seed: int, has_common_seed: bool) -> Judgement:
    campaign = MixtureCampaign(Mixture(seed, has_common_seed))
    try:
        campaign.run_study()
    except Exception as error:
        error.add_note(f"seed = {seed}")
        raise
    judgement = judge_study(campaign)
    if "comparison" in campaign.mixture.properties:
        judgement.verdict = judge_comparison(seed)
    return judgement


if __name__ == "__main__":
    run_benchmark(run_mixture)
