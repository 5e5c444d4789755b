"""The API's types for a comparison of shared models, and for a forecast of a study's noise."""

import msgspec

from blindtune.schema.study import Estimate


class ModelScore(msgspec.Struct, frozen=True):
    """The mean over all sites, from a release of `cohort_size` of them.

    Its 90% interval covers the privacy noise, and the sites that the release lacks.
    """

    label: str
    digest: str
    score: Estimate | None = None
    cohort_size: int = 0


class Comparison(msgspec.Struct, frozen=True):
    """`difference` is the first score minus the second. It is null until both are released.

    It is also null without `has_equal_cohorts`, since the sites' own scores would shift it.

    Attributes:
        missing_sites: The absent sites, and the down-weighted members of their groups. The
            intervals allow for any score there. Above 48 sites, those that finished both models
            and then dropped out are a random sample of the others instead.
        measured_difference: With `missing_sites`, the difference at only the other sites.
    """

    scores: list[ModelScore]
    difference: Estimate | None = None
    has_equal_cohorts: bool = True
    missing_sites: list[str] = []
    measured_difference: Estimate | None = None


class NoiseForecast(msgspec.Struct, frozen=True, kw_only=True):
    """A study's plan for the `site_count` sites that serve it.

    Attributes:
        lowest_mean_noise: The standard deviation of a last-rung mean, in the score's units, with
            all of those sites and no allowance for dropouts.
        mean_noise: The same for the smallest cohort of whole groups.
        difference_margin: Half the 90% interval of the difference of two such means.
        tolerated_absence_count: With more absent sites, a release can split a group. Null if every
            release does.
        split_mean_noise: The noise of a mean once whole groups no longer reach K. It rises with
            each further split group.
        paying_site_count: The sites that do not trust its shared models.
        exposure_charge: The most that the whole study costs one of those.
        tracked_noise: Like `lowest_mean_noise`, for each constraint and the second objective.
        constraint_margins: By how much one confirmation must clear each constraint's bound.
        lowest_weight: Of a site in the study's means, relative to the highest.
        reserved_fraction: The share of the budgets for `dataset` that its creation would reserve.
        free_fraction: What the other studies and the user's quota leave for that. Null if nothing
            limits it, or the study exists.
    """

    name: str
    site_count: int
    lowest_mean_noise: float
    mean_noise: float
    difference_margin: float
    tolerated_absence_count: int | None
    split_mean_noise: float
    paying_site_count: int
    exposure_charge: float
    tracked_noise: dict[str, float] = {}
    constraint_margins: dict[str, float] = {}
    lowest_weight: float = 1.0
    dataset: str = ""
    reserved_fraction: float = 0.0
    free_fraction: float | None = None
