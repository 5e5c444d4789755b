"""Judges each study's result against the true scores, and summarizes the judgements."""

from collections.abc import Callable, Sequence

import msgspec
import numpy as np

from benchmarks.result_rule.campaign import LATENCY, REPORTED_METRIC, MixtureCampaign
from benchmarks.result_rule.mixture import FAULT_PROBABILITIES, MAX_LATENCY_MS
from blindtune.coordinator.api.results import capture_recommendations
from blindtune.schema.study import Recommendation

# A result is wrong if it is this far below the best trainable and feasible configuration that the
# study tried, or if it exceeds its constraint's bound by this fraction.
WRONG_REGRET = WRONG_VIOLATION = 0.05
_GRID = np.stack(np.meshgrid(*[np.linspace(0, 1, 16)] * 2), axis=-1).reshape(-1, 2)


class Judgement(msgspec.Struct):
    """One study. Without a result, it is wrong, and has the regret of the worst score.

    Attributes:
        is_untrainable: A site cannot train the result.
        is_named_offline: The result names each such site as offline in its confirmations.
        regret: Against the best trainable and feasible configuration of the whole space.
        is_metric_covered: By the intervals of the constraint's metric and the reported one.
        batch_count: The longest sequence of confirmations, of which each awaited the previous.
        verdict: With the property `comparison`: whether it is conclusive, wrong and covered.
    """

    seed: int
    segments: list[str]
    epochs: int
    seconds: float
    confirmation_count: int
    regret: float
    is_wrong: bool = True
    is_confirmed: bool = False
    is_untrainable: bool = False
    is_named_offline: bool = False
    is_covered: bool | None = None
    is_gain_covered: bool | None = None
    is_infeasible: bool = False
    is_metric_covered: list[bool] = []
    width: float | None = None
    reasons: list[str] = []
    batch_count: int = 0
    verdict: tuple[bool, bool, bool | None] | None = None


def describe_status(result: Recommendation) -> tuple[list[str], set[int]]:
    """Return the reasons why `result` is provisional, and its offline sites."""
    return [*(result.reasons or ())], set(result.missing_sites.offline)


def judge_study(
    campaign: MixtureCampaign,
    describe: Callable[[Recommendation], tuple[list[str], set[int]]] = describe_status,
) -> Judgement:
    mixture, study, trials = campaign.mixture, campaign.study, campaign.study.trials
    sites = np.arange(mixture.site_count) < campaign.state.roster.site_count
    baseline = [] if mixture.baseline is None else [mixture.baseline]
    tried = [*trials.codes[~np.isnan(trials.means).all(axis=1)], *baseline]
    segments = ["all", *(sorted(mixture.faults) or ["no_fault"]), *sorted(mixture.properties)]
    segments += ["no_sporadic_divergence"] * ("sporadic_divergence" not in mixture.faults)
    segments += ["commands"] * campaign.has_commands + ["baseline"] * len(baseline)
    judgement = Judgement(
        seed=mixture.seed,
        segments=[*segments, f"{mixture.site_count}_sites", mixture.sampler],
        epochs=study.progress.assigned_epochs,
        seconds=study.progress.get_running_seconds(campaign.now),
        confirmation_count=int(trials.is_confirmation.sum()),
        regret=mixture.compute_best_score([*_GRID, *tried], sites),
        batch_count=campaign.batch_count,
    )
    if (result := study.recommendation) is None:
        return judgement
    point = trials.codes[result.trial]
    score, untrainable = (
        mixture.compute_true_score(point, sites),
        mixture.find_untrainable_sites(point, sites),
    )
    judgement.reasons, offline_sites = describe(result)
    judgement.is_confirmed = not judgement.reasons
    judgement.is_untrainable = bool(untrainable)
    judgement.is_named_offline = bool(untrainable) and untrainable <= offline_sites
    shortfall = mixture.compute_best_score(tried, sites) - score
    judgement.is_infeasible = not mixture.is_feasible(point, sites, WRONG_VIOLATION)
    judgement.is_wrong = bool(untrainable) or judgement.is_infeasible or shortfall > WRONG_REGRET
    if {"constraint", "reported_metric"} & mixture.properties:
        (view,) = capture_recommendations(study, campaign.state.roster, [(0.0, result)])()
        latency = mixture.compute_latencies(point)[sites].mean()
        values = {LATENCY: latency, REPORTED_METRIC: latency / MAX_LATENCY_MS}
        judgement.is_metric_covered = [
            bool(item.lower_bound <= values[name] <= item.upper_bound)
            for name, item in view.metrics.items()
        ]
    judgement.regret = max(judgement.regret - score, 0.0)
    judgement.is_covered = result.lower_bound - 1e-9 <= score <= result.upper_bound + 1e-9
    judgement.width = result.upper_bound - result.lower_bound
    if result.gain and not result.is_baseline:
        gain = score - mixture.compute_true_score(baseline[0], sites)
        judgement.is_gain_covered = result.gain.lower_bound <= gain <= result.gain.upper_bound
    return judgement


def summarize_segment(judgements: Sequence[Judgement]) -> dict[str, float]:
    """Return the figures of the table. Each share of results is one of all `judgements`."""

    def compute_mean(values: Sequence[float | None]) -> float:
        known = [value for value in values if value is not None]
        return sum(known) / len(known) if known else np.nan

    confirmed = [item for item in judgements if item.is_confirmed]
    untrainable = [item for item in confirmed if item.is_untrainable]
    return {
        "studies": len(judgements),
        "wrong_confirmed_%": 100 * sum(item.is_wrong for item in confirmed) / len(judgements),
        "untrainable": len(untrainable),
        "named_offline": sum(item.is_named_offline for item in untrainable),
        "infeasible": sum(item.is_infeasible for item in confirmed),
        "wrong_%": 100 * compute_mean([item.is_wrong for item in judgements]),
        "provisional_%": 100 * (1 - len(confirmed) / len(judgements)),
        "coverage_%": 100 * compute_mean([item.is_covered for item in judgements]),
        "if_confirmed_%": 100 * compute_mean([item.is_covered for item in confirmed]),
        "metrics_%": 100
        * compute_mean([hit for item in confirmed for hit in item.is_metric_covered]),
        "gain_%": 100 * compute_mean([item.is_gain_covered for item in judgements]),
        "width": float(np.median([item.width or 0 for item in confirmed] or [np.nan])),
        "regret": compute_mean([item.regret for item in judgements]),
        "epochs": compute_mean([item.epochs for item in judgements]),
        "confirmations": compute_mean([item.confirmation_count for item in judgements]),
        "batches": compute_mean([item.batch_count for item in judgements]),
        "seconds": compute_mean([item.seconds for item in judgements]),
    }


def format_table(judgements: Sequence[Judgement]) -> str:
    """Return one row per segment."""
    names = ["all", "no_fault", "no_sporadic_divergence", *FAULT_PROBABILITIES]
    names += sorted({name for item in judgements for name in item.segments} - set(names))
    lines = [f"{'segment':22} " + " ".join(f"{key:>7}" for key in summarize_segment(judgements))]
    for name in names:
        if rows := [item for item in judgements if name in item.segments]:
            cells = (
                f"{value:{max(len(key), 7)}.{4 if key in ('width', 'regret') else 1}f}"
                for key, value in summarize_segment(rows).items()
            )
            lines.append(f"{name:22} " + " ".join(cells))
    if verdicts := [item.verdict for item in judgements if item.verdict]:
        conclusive, wrong, covered = 100 * np.nanmean(np.array(verdicts, np.float64), axis=0)
        lines.append(
            f"{len(verdicts)} comparisons: {conclusive:.1f}% conclusive, {wrong:.1f}% wrong, "
            f"{covered:.1f}% covered"
        )
    return "\n".join(lines)
