"""Puts a result's logged status, reasons and missing sites into words. It decides nothing."""

from collections.abc import Iterator

import numpy as np

from blindtune.coordinator.api.goal_views import describe_feasibility
from blindtune.coordinator.api.waiting import SITE_STATUS_HINT
from blindtune.coordinator.state.study import Study
from blindtune.deployment.names import join_names
from blindtune.metrics.weights import compute_lowest_weight, describe_lowest_weight
from blindtune.protocol.bitmaps import unpack_rows
from blindtune.protocol.roster import Roster
from blindtune.schema.api import RecommendedTrial
from blindtune.schema.arrays import IntArray
from blindtune.schema.goals import REQUIRED_PROBABILITY
from blindtune.schema.study import GainVerdict, ProvisionalReason, ResultStatus

# Format strings over the `RecommendedTrial` as `best`, and the names of its sites by cause.
_REASONS = {
    ProvisionalReason.TOO_FEW_RELEASES: "it has too few confirmations ({best.confirmation_count})",
    ProvisionalReason.BASELINE_NOT_RELEASED: "the comparison with the baseline lacks confirmations",
    ProvisionalReason.FAILED_SITES: "the trainer failed at these settings at {failed}",
    ProvisionalReason.LATE_SITES: "{late} did not finish training these settings in time",
    ProvisionalReason.OFFLINE_SITES: "{absent}",
    ProvisionalReason.UNRESOLVED_RIVAL: "trial {best.rival_trial} may be better",
    ProvisionalReason.LOW_SCORE: "it scored at chance level, or far below its lower rungs",
    ProvisionalReason.MAY_DIVERGE: "similar settings diverged, and it may do so for some seeds",
    ProvisionalReason.CONSTRAINTS_NOT_MET: (
        f"no trial meets the constraints with a probability of {REQUIRED_PROBABILITY:.0%}"
    ),
}
_VERDICTS = {
    GainVerdict.BETTER: "Trial {best.gain_trial} is better than the baseline.",
    GainVerdict.INCONCLUSIVE: (
        "The comparison of trial {best.gain_trial} with the baseline is inconclusive: the "
        "interval of the gain includes 0."
    ),
    GainVerdict.WORSE: "Trial {best.gain_trial} is worse than the baseline.",
}
# A rung looks clipped if the mean of this many releases or more is within this many standard errors
# of the best bound, and the standard error is below this fraction of the score range.
_MIN_SATURATED_COUNT, _SATURATION_SDS, _MAX_SATURATION_ERROR = 3, 2.0, 0.02


def describe_result(study: Study, best: RecommendedTrial | None, roster: Roster) -> str:
    """Say how certain `best` is, which sites it describes, and how it compares with a baseline."""
    has_ended = study.progress.state.is_terminal
    if best is None:
        return (
            "The study ended without a recommendation." if has_ended else "No recommendation yet."
        )
    sentences = list(_describe_status(best, has_ended))
    names = [roster.sites[index].name for index in _find_unmeasured_sites(study)]
    if names := [name for name in names if name not in best.missing_sites]:
        sentences.append(f"No release has measured {join_names(names)}.")
    if best.is_baseline:
        sentences.append("The recommended settings are the baseline.")
    if best.gain_verdict:
        sentences.append(_VERDICTS[best.gain_verdict].format(best=best))
    elif has_ended and best.is_baseline:
        sentences.append("No comparison with other settings is recorded.")
    elif has_ended and study.spec.baseline is not None:
        sentences.append("The gain over the baseline is unknown.")
    sentences += [*describe_feasibility(best), *describe_weights(study)]
    if epochs := _find_saturated_epochs(study):
        sentences.append(
            f"The releases at {epochs} epochs are at the best bound of score_range = "
            f"{list(study.spec.score_range)}, to which sites clip their scores. {SITE_STATUS_HINT}"
        )
    return " ".join(sentences)


def describe_weights(study: Study) -> list[str]:
    """Return a sentence if the sites' weights differ."""
    population = study.progress.final_population or study.population
    return describe_lowest_weight(compute_lowest_weight(population.weights))


def _find_unmeasured_sites(study: Study) -> IntArray:
    """Return the sites that no cohort has had, and their mates, which had next to no weight."""
    population = study.progress.final_population or study.population
    bitmap = np.bitwise_or.reduce(study.trials.cohorts, axis=(0, 1))
    is_member = population.weights > 0
    is_absent = is_member & ~unpack_rows(bitmap, len(is_member))
    is_split = population.expand_to_groups(is_absent)
    # The mates lose their weight only to a whole group.
    return np.flatnonzero(is_split if (is_member & ~is_split).any() else is_absent)


def _describe_status(best: RecommendedTrial, has_ended: bool) -> Iterator[str]:
    count = best.confirmation_count
    if best.status == ResultStatus.CONFIRMED:
        confirmed = f"Confirmed by {count} fresh {'trial' if count == 1 else 'trials'}"
        if absent := [name for name in best.missing_sites if name not in best.down_weighted_sites]:
            names = join_names(absent)
            yield f"{confirmed}, for the sites other than {names}, which did not take part."
            if count := len(best.down_weighted_sites):
                yield f"Further sites with little or no weight: {count}."
        else:
            yield f"{confirmed}."
    elif best.reasons is None:
        yield "Provisional: an earlier release of blindtune chose it, and recorded no status."
        if best.missing_sites:
            yield f"Its confirmations lack {join_names(best.missing_sites)}."
        if best.failed_sites:
            yield f"The trainer failed at these settings at {join_names(best.failed_sites)}."
    else:
        absences = {"were offline": best.offline_sites, "declined the study": best.declining_sites}
        sites = {
            "failed": join_names(best.failed_sites),
            "late": join_names(best.late_sites),
            "absent": "too many sites "
            + "; some ".join(
                f"{cause}: {join_names(names)}" for cause, names in absences.items() if names
            ),
        }
        reasons = best.reasons or [ProvisionalReason.TOO_FEW_RELEASES]
        causes = "; ".join(_REASONS[reason].format(best=best, **sites) for reason in reasons)
        yield f"{'Provisional' if has_ended else 'Provisional so far'}: {causes}."
        known = {
            *best.failed_sites,
            *best.late_sites,
            *best.offline_sites,
            *best.declining_sites,
            *best.down_weighted_sites,
        }
        if skipped := [name for name in best.missing_sites if name not in known]:
            yield f"Its confirmations did not await {join_names(skipped)}."
    if best.acceptance:
        yield f"User {best.acceptance.user} has accepted it."


def _find_saturated_epochs(study: Study) -> int | None:
    """Return the epochs of the first rung whose mean release is the best possible score."""
    spec, trials = study.spec, study.trials
    low, high = spec.score_range
    gaps = high - trials.means if spec.direction == "maximize" else trials.means - low
    counts = np.maximum(np.count_nonzero(~np.isnan(gaps), axis=0), 1)
    errors = np.sqrt(np.nansum(trials.noise_sds**2, axis=0)) / counts
    is_saturated = np.nansum(gaps, axis=0) / counts < _SATURATION_SDS * errors
    is_saturated &= counts >= _MIN_SATURATED_COUNT
    is_saturated &= errors < _MAX_SATURATION_ERROR * (high - low)
    return spec.rung_epochs[is_saturated.argmax()] if is_saturated.any() else None
