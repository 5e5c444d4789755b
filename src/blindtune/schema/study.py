"""The definition of a study, and the states of its evaluations."""

import enum
import math
import re
from typing import Annotated, Any, Literal

import msgspec
from msgspec import Meta
from msgspec.structs import force_setattr

from blindtune.metrics.catalog import parse_builtin_metric
from blindtune.schema.definitions import convert_to_builtins, normalize_definitions
from blindtune.schema.errors import InputError
from blindtune.schema.goals import MAX_CONSTRAINT_COUNT, TrackedMetric, parse_goals
from blindtune.schema.settings import CategoricalSetting
from blindtune.schema.shared_models import ModelReference, ModelSource
from blindtune.schema.space import SearchSpace

MAX_RUNG_COUNT = 8
MAX_STUDY_COUNT = 10_000
MAX_TOTAL_NOISE = 10_000.0
MAX_WARM_START_COUNT = 16
# The log repeats the whole queue of a study's jobs at each change.
MAX_CONCURRENT_JOB_COUNT = 64
ANY_TRAINER_VERSION = "any"
# Fewer repeats of a confirmation cannot estimate the variance between training seeds.
MIN_REPEAT_COUNT, MAX_REPEAT_COUNT = 2, 100

Name = Annotated[str, Meta(min_length=1, max_length=100)]
GoalText = Annotated[str, Meta(min_length=1, max_length=100)]
PositiveFloat = Annotated[float, Meta(gt=0, le=1e9)]
NonNegativeFloat = Annotated[float, Meta(ge=0, le=1e9)]
PositiveInt = Annotated[int, Meta(ge=1, le=10**12)]
TrainerVersion = Annotated[str, Meta(pattern=r"^[0-9a-f]{16}$", max_length=16)]
ScoreBound = Annotated[float, Meta(ge=-1e12, le=1e12)]


class Outcome(enum.IntEnum):
    """The state of one evaluation. The values are stored in logs and ledgers."""

    NOT_STARTED = 0
    OPEN = 1
    PROMOTED = 2
    PRUNED = 3
    COMPLETED = 4
    ABANDONED = 5
    CANCELLED = 6
    WAITING = 7  # Released. The trial holds no slot until it is promoted or pruned.
    STOPPED = 8  # Released. The trial waited when its study ended, and the study recommended it.


class StudyState(enum.StrEnum):
    """The life cycle of a study. Every state but `RUNNING` and `PAUSED` is terminal."""

    RUNNING = "running"
    PAUSED = "paused"
    COMPLETED = "completed"
    CANCELLED = "cancelled"
    BUDGET_EXHAUSTED = "budget_exhausted"
    INSUFFICIENT_SITES = "insufficient_sites"
    FAILED = "failed"

    @property
    def is_terminal(self) -> bool:
        return self not in (StudyState.RUNNING, StudyState.PAUSED)


class EndReason(enum.StrEnum):
    """Why a study ended. The values are stored in logs."""

    TRIAL_COUNT = "trial_count"
    MAX_SECONDS = "max_seconds"
    MAX_EPOCHS = "max_epochs"
    PLATEAU = "plateau"
    SPACE_EXHAUSTED = "space_exhausted"
    CANCELLED = "cancelled"
    SITE_BUDGETS = "site_budgets"
    STUDY_BUDGET = "study_budget"
    SITE_POLICIES = "site_policies"
    TRAINER_FAILURES = "trainer_failures"
    CHECKPOINT_FAILURES = "checkpoint_failures"
    DEADLINE_TOO_SHORT = "deadline_too_short"
    INTERNAL_ERROR = "internal_error"
    FINISHED = "finished"
    MODELS_LOST = "models_lost"
    ABANDONED_TRIALS = "abandoned_trials"

    @property
    def state(self) -> StudyState:
        """The terminal state of a study that ends for this reason."""
        return _END_STATES.get(self, StudyState.COMPLETED)


_END_STATES = {
    EndReason.CANCELLED: StudyState.CANCELLED,
    EndReason.SITE_BUDGETS: StudyState.BUDGET_EXHAUSTED,
    EndReason.STUDY_BUDGET: StudyState.BUDGET_EXHAUSTED,
    EndReason.SITE_POLICIES: StudyState.INSUFFICIENT_SITES,
    EndReason.TRAINER_FAILURES: StudyState.INSUFFICIENT_SITES,
    EndReason.CHECKPOINT_FAILURES: StudyState.INSUFFICIENT_SITES,
    EndReason.DEADLINE_TOO_SHORT: StudyState.INSUFFICIENT_SITES,
    EndReason.ABANDONED_TRIALS: StudyState.INSUFFICIENT_SITES,
    EndReason.INTERNAL_ERROR: StudyState.FAILED,
    EndReason.MODELS_LOST: StudyState.FAILED,
}


class StudySpec(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """A study file: what a researcher submits.

    Attributes:
        name: Unique in the consortium. It has 1 to 100 characters, in Unicode form NFC.
        trainer: The name of a trainer in the sites' policies.
        search_space: 1 to 64 settings, each a table with a `type`. "float" and "int" take `low`,
            `high`, and `log` or `step`. "categorical" takes `choices`: strings, numbers, booleans,
            lists, tables or, from Python, None. With `when`, a setting exists only for the listed
            values of other settings. A name can have dots, as in `optimizer.momentum`. Proposed
            floats have a resolution of a thousandth of their range or finer.
        direction: Whether a higher or a lower score is better.
        score_range: The sites clip scores to this range. The noise is proportional to its width.
        trial_count: Abandoned trials and confirmations do not count. A study also ends when it has
            tried every configuration.
        concurrent_trials: An upper limit on the number of open trials. With `shared_models` it
            counts the jobs too, and is at most 64.
        rung_epochs: 1 to 8 increasing numbers of epochs, after which a trial is promoted or pruned.
        seconds_per_epoch: A typical site's training time, which sets the deadlines. It is at least
            1e-12, as are `budget_fraction` and `total_noise`.
        deadline_base_seconds: A deadline lasts this long, plus `deadline_cost_factor` x
            `seconds_per_epoch` x the rung's added epochs, from when its sites have started
            training. 15 covers any one leader fault, and 10 a killed or paused leader.
        deadline_cost_factor: See `deadline_base_seconds`.
        budget_fraction: The share of the sites' privacy budgets that the study may spend. A larger
            share or fewer trials gives less noise.
        total_noise: Bypasses the planner: the guaranteed standard deviation of every total, as a
            fraction of the score range.
        record_cap: Weights each site by `min(validation_records, record_cap) / record_cap`. By
            default sites have equal weights.
        sampler: With "external", the study trains only the configurations that a client requests.
        seed: Seeds the search.
        enqueued: Up to 1,000 configurations that run before any proposal. Omitted settings are
            sampled.
        warm_start: The names of up to 16 earlier studies whose releases inform the search, at no
            cost in budget. Settings are matched by name. Between a study with `shared_models` and
            one without, only the best settings carry over: they run first, as a quarter of the
            trials and at most 8.
        max_seconds: No evaluation opens once the study has run this long. Pauses, outages and the
            wait in the queue of studies do not count.
        max_epochs: No evaluation opens beyond this many assigned epochs. Those that every site
            declines do not count. It must pay for one trial, and for the confirmations of it and of
            the baseline.
        baseline: A complete configuration, such as the one in use. The result gives the winner's
            gain over it.
        dataset: A dataset of the roster. By default, the one that offers `trainer`.
        priority: Studies share scarce training slots in proportion to it. A user's studies together
            count with at most the quota's `max_priority`, if that is below 100.
        plateau_trials: The study ends once this many released trials have started after the
            recommended one and after each rung's best trial. The first 20 released trials do not
            count, nor do trials that ran beside one of the best, or whose releases are pure noise.
        allow_high_noise: Accepts a noise above 0.1 of the range at the last rung or on a reported
            metric, and a `record_cap` that raises the noise.
        metric: A built-in metric that the sites compute from their trainer's predictions: accuracy,
            log_loss, brier, dice, auc, auprc, balanced_accuracy, sensitivity@0.9 or
            specificity@0.9. It sets `direction` and `score_range`. Without one, the trainer returns
            the score.
        reported_metrics: Further built-in metrics, which only the confirmations release.
        trainer_version: The digest of the code that every site must run. By default, the one that
            most sites run. With "any", each site runs its own code.
        constraints: Bounds such as "sensitivity@0.9 >= 0.9" on the sites' mean at the last rung.
        second_objective: Such as "minimize latency_ms". The result then has a Pareto front.
        measurements: By name, the range of each value that the trainer reports for a constraint or
            the second objective.
        shared_models: The sites score model files from this source, and do not train. Deadlines
            also have time to download `concurrent_trials` models at 1 Mbit/s.
        compared_models: What `blindtune evaluate` sets: by label, uploaded models that the study
            releases once each, without a search. They set `search_space`, `enqueued`, the numbers
            of trials and `rung_epochs`.
        common_seed: The trainer derives one seed for all sites from `trial_number`, so a release
            does not average over seeds. By default, whether its code may read `trial_number`.
    """

    name: Name
    trainer: Name
    search_space: dict[str, Any]
    direction: Literal["maximize", "minimize"] = "maximize"
    score_range: tuple[ScoreBound, ScoreBound] = (0.0, 1.0)
    trial_count: Annotated[int, Meta(ge=1, le=1_000_000)] = 100
    concurrent_trials: Annotated[int, Meta(ge=1, le=100_000)] = 16
    rung_epochs: tuple[Annotated[int, Meta(ge=1, le=1_000_000)], ...] = (1, 3, 9, 27)
    seconds_per_epoch: PositiveFloat = 60.0
    deadline_base_seconds: PositiveFloat = 15.0
    deadline_cost_factor: NonNegativeFloat = 12.0
    budget_fraction: Annotated[float, Meta(gt=0, le=1)] = 0.1
    total_noise: Annotated[float, Meta(gt=0, le=MAX_TOTAL_NOISE)] | None = None
    record_cap: PositiveInt | None = None
    sampler: Literal["gaussian_process", "random", "external"] = "gaussian_process"
    seed: Annotated[int, Meta(ge=0, le=2**63 - 1)] = 0
    enqueued: tuple[dict[str, Any], ...] = ()
    warm_start: Name | tuple[Name, ...] | None = None
    max_seconds: PositiveFloat | None = None
    max_epochs: PositiveInt | None = None
    baseline: dict[str, Any] | None = None
    dataset: Name | None = None
    priority: Annotated[float, Meta(ge=0.01, le=100)] = 1.0
    plateau_trials: Annotated[int, Meta(ge=1, le=1_000_000)] | None = None
    allow_high_noise: bool = False
    metric: Name | None = None
    reported_metrics: Annotated[tuple[Name, ...], Meta(max_length=6)] = ()
    trainer_version: str | None = None
    constraints: Annotated[tuple[GoalText, ...], Meta(max_length=MAX_CONSTRAINT_COUNT)] = ()
    second_objective: GoalText | None = None
    measurements: dict[str, tuple[ScoreBound, ScoreBound]] = {}
    shared_models: ModelSource | None = None
    compared_models: Annotated[dict[Name, ModelReference], Meta(max_length=2)] = {}
    common_seed: bool | None = None

    def __post_init__(self) -> None:
        self._apply_compared_models()
        force_setattr(self, "search_space", normalize_definitions(self.search_space))
        force_setattr(self, "enqueued", tuple(map(convert_to_builtins, self.enqueued)))
        force_setattr(self, "baseline", convert_to_builtins(self.baseline))
        # JSON would turn these into null, which is valid.
        if isinstance(self.max_seconds, float) and not self.max_seconds > 0:
            raise InputError(f"max_seconds = {self.max_seconds} must be above 0")
        if isinstance(self.total_noise, float) and not math.isfinite(self.total_noise):
            raise InputError(f"total_noise = {self.total_noise} must be finite")
        self._apply_metric()
        self._check_goals()
        self._normalize_trainer_version()
        if self.shared_models and (self.metric is None or self.measurements):
            raise InputError("shared_models needs a built-in metric, and excludes measurements")
        if self.shared_models and self.concurrent_trials > MAX_CONCURRENT_JOB_COUNT:
            raise InputError(
                f"concurrent_trials = {self.concurrent_trials} must be at most "
                f"{MAX_CONCURRENT_JOB_COUNT} with shared_models"
            )
        epochs = list(self.rung_epochs)
        if not 1 <= len(epochs) <= MAX_RUNG_COUNT or epochs != sorted(set(epochs)):
            raise InputError(
                f"rung_epochs = {epochs} must be 1 to {MAX_RUNG_COUNT} strictly increasing values"
            )
        if not self.score_range[0] < self.score_range[1]:
            raise InputError(f"score_range = {list(self.score_range)} must have low < high")
        if len(self.enqueued) > self.trial_count:
            raise InputError(
                f"enqueued has {len(self.enqueued)} configurations, "
                f"more than trial_count = {self.trial_count}"
            )
        if self.sampler == "external" and (self.enqueued or self.plateau_trials):
            raise InputError(
                "sampler = 'external' chooses the trials and their number; omit enqueued and "
                "plateau_trials"
            )
        if len(self.warm_start_names) > MAX_WARM_START_COUNT:
            raise InputError(f"warm_start names more than {MAX_WARM_START_COUNT} studies")
        space = SearchSpace(self.search_space)
        space.complete_params(self.enqueued, self.seed)
        if self.baseline is not None:
            try:
                space.encode_params([self.baseline])
            except InputError as error:
                raise InputError(f"baseline: {error}") from error

    @property
    def warm_start_names(self) -> tuple[str, ...]:
        return (self.warm_start,) if isinstance(self.warm_start, str) else self.warm_start or ()

    def has_same_objective(self, other: "StudySpec") -> bool:
        """Return whether both score a shared model, or both a model per site."""
        return (self.shared_models is None) == (other.shared_models is None)

    @property
    def tracked_metrics(self) -> tuple[TrackedMetric, ...]:
        return parse_goals(self.constraints, self.second_objective, self.measurements)

    @property
    def released_metrics(self) -> tuple[str | None, ...]:
        """The names of a confirmation's values, in their order. None is a trainer's own score."""
        return self.metric, *(item.name for item in self.tracked_metrics), *self.reported_metrics

    def _apply_compared_models(self) -> None:
        if not (labels := list(self.compared_models)):
            return
        names = ("baseline", "warm_start", "reported_metrics", "constraints", "second_objective")
        names_in_use = [name for name in (*names, "max_seconds") if getattr(self, name)]
        if names_in_use or not self.shared_models:
            raise InputError(f"compared_models needs shared_models, and excludes {names_in_use}")
        fields = {
            "search_space": {"model": {"type": "categorical", "choices": labels}},
            "enqueued": tuple({"model": label} for label in labels),
            "trial_count": len(labels),
            "concurrent_trials": len(labels),
            "rung_epochs": (1,),
            "sampler": "random",
        }
        for name, value in fields.items():
            force_setattr(self, name, value)

    def _check_goals(self) -> None:
        if isinstance(self.constraints, str):
            raise InputError(f"constraints = {self.constraints!r} must be a list of strings")
        force_setattr(self, "constraints", tuple(self.constraints))
        for item in self.tracked_metrics:
            if item.label == self.metric:
                raise InputError(
                    f"metric = {self.metric!r} is the first objective, so it can be neither a "
                    "constraint nor second_objective"
                )
            if item.label in self.reported_metrics:
                raise InputError(
                    f"every evaluation releases {item.label!r}; remove it from reported_metrics"
                )
            if self.metric is None and item.label not in self.measurements:
                raise InputError(
                    f"the built-in metric {item.label!r} in constraints or second_objective needs "
                    "metric to be set"
                )

    def is_same_definition(self, other: "StudySpec") -> bool:
        """Unlike `==`, tell the choices 1, 1.0 and True apart."""
        if self != other:
            return False
        if msgspec.msgpack.encode(self) == msgspec.msgpack.encode(other):  # As in every retry.
            return True
        names = list(self.search_space)
        return self._encode_choices(names) == other._encode_choices(names)

    def _encode_choices(self, names: list[str]) -> list[object]:
        """Return the choices, and the codes of all that refers to them, in the order of `names`."""
        space = SearchSpace({name: self.search_space[name] for name in names})
        params = [*self.enqueued, self.baseline] if self.baseline else self.enqueued
        encoded: list[object] = [space.complete_params(params, self.seed).tobytes()]
        for index, setting in enumerate(space.settings):
            encoded.append(space.collect_required_codes(index))
            if isinstance(setting, CategoricalSetting):
                encoded.append(setting.list_choice_keys())
        return encoded

    def _normalize_trainer_version(self) -> None:
        if self.trainer_version is None:
            return
        version = str(self.trainer_version).strip().lower()
        if version != ANY_TRAINER_VERSION and not re.fullmatch("[0-9a-f]{16}", version):
            raise InputError(
                f"trainer_version = {self.trainer_version!r} must be {ANY_TRAINER_VERSION!r}, or "
                "the 16 hexadecimal digits of a version that `blindtune status` lists"
            )
        force_setattr(self, "trainer_version", version)

    def _apply_metric(self) -> None:
        if self.metric is None:
            if self.reported_metrics:
                raise InputError("reported_metrics needs metric to be set")
            return
        names = [name.strip().lower() for name in (self.metric, *self.reported_metrics)]
        metric, *_ = map(parse_builtin_metric, names)
        force_setattr(self, "metric", names[0])
        force_setattr(self, "reported_metrics", tuple(names[1:]))
        direction = "maximize" if metric.maximize else "minimize"
        is_range_valid = self.score_range in ((0, 1), metric.score_range)
        if self.direction not in ("maximize", direction) or not is_range_valid:
            raise InputError(
                f"metric = {self.metric!r} has direction = {direction!r} and "
                f"score_range = {list(metric.score_range)}; omit both keys"
            )
        force_setattr(self, "direction", direction)
        force_setattr(self, "score_range", metric.score_range)


class Estimate(msgspec.Struct, frozen=True):
    """A value with its 90% interval."""

    estimate: float
    lower_bound: float
    upper_bound: float


class ResultStatus(enum.StrEnum):
    """Whether the evidence for a result is complete."""

    CONFIRMED = "confirmed"
    PROVISIONAL = "provisional"


class ProvisionalReason(enum.StrEnum):
    """What the evidence for a result lacks. The values are stored in logs.

    Attributes:
        TOO_FEW_RELEASES: It has no confirmation release, or fewer than `study confirm` requested.
        BASELINE_NOT_RELEASED: The same for the baseline, or for the baseline's best rival.
        FAILED_SITES: `MissingSites.failed` is not empty.
        LATE_SITES: `MissingSites.late` is not empty.
        OFFLINE_SITES: `MissingSites.offline` has too much of the weight.
        UNRESOLVED_RIVAL: `Recommendation.rival_trial` may be better.
        LOW_SCORE: The confirmations lost much of the score of the lower rungs.
        MAY_DIVERGE: Other settings diverged, and it has too few confirmations to exclude that.
        CONSTRAINTS_NOT_MET: No trial meets them with the `REQUIRED_PROBABILITY`.
    """

    TOO_FEW_RELEASES = "too_few_releases"
    BASELINE_NOT_RELEASED = "baseline_not_released"
    FAILED_SITES = "failed_sites"
    LATE_SITES = "late_sites"
    OFFLINE_SITES = "offline_sites"
    UNRESOLVED_RIVAL = "unresolved_rival"
    LOW_SCORE = "low_score"
    MAY_DIVERGE = "may_diverge"
    CONSTRAINTS_NOT_MET = "constraints_not_met"


class GainVerdict(enum.StrEnum):
    """How the best configuration other than the baseline compares with the baseline."""

    BETTER = "better"
    INCONCLUSIVE = "inconclusive"
    WORSE = "worse"


class MissingSites(msgspec.Struct, frozen=True):
    """The roster positions of the sites that a result's confirmations lack. The sets are disjoint.

    Attributes:
        failed: The site finished none of them, and its trainer failed at one.
        late: Otherwise, it finished none, and was still training one when its cohort was chosen.
        offline: Otherwise, it finished none: it was disconnected or suspended, or had declined.
        down_weighted: It finished one, but has little or no weight in the releases, because it
            dropped out of the round or its group was incomplete.
    """

    failed: tuple[int, ...] = ()
    late: tuple[int, ...] = ()
    offline: tuple[int, ...] = ()
    down_weighted: tuple[int, ...] = ()


class ParetoPoint(msgspec.Struct, frozen=True, array_like=True):
    """A trial's estimated last-rung objectives, from its releases of up to `epochs`."""

    trial: int
    epochs: int
    score: Estimate
    second_objective: Estimate
    feasibility: float


class GoalResult(msgspec.Struct, frozen=True):
    """What a result says about `StudySpec.tracked_metrics`, in their order.

    Attributes:
        probabilities: That each meets its constraint. `feasibility` is that of all at once.
        other_estimates: Those of the other side of `Recommendation.gain`, if there is one.
        pareto_front: The probably feasible trials that no other one dominates, best score first.
    """

    estimates: tuple[Estimate, ...]
    probabilities: tuple[float, ...]
    feasibility: float
    other_estimates: tuple[Estimate, ...] = ()
    pareto_front: tuple[ParetoPoint, ...] = ()


class Recommendation(msgspec.Struct, frozen=True):
    """A study's best configuration, with a 90% interval of its true score in the study's units.

    The true score is the mean over the dataset's sites and over training seeds.

    Attributes:
        trial: The number, within the study, of the trial that ran the configuration. It is a
            released confirmation if the configuration has one.
        confirmation_count: The confirmation releases behind the estimate.
        missing_site_indices: The dataset's sites that have little or no weight in those releases.
        is_baseline: The configuration is the study's baseline.
        gain: The improvement of `gain_trial` over the baseline. It is positive when better, in
            either direction.
        reasons: Empty if the result is confirmed. None in formats 1 to 4, which have none of the
            later attributes either.
        missing_sites: `missing_site_indices` by cause.
        gain_trial: `trial` or, if that is the baseline, the best other configuration's trial.
        rival_trial: The trial of `ProvisionalReason.UNRESOLVED_RIVAL`.
        model_score: The score of the models that the sites trained in `trial`, and export.
        blocking_limit: The limit that prevents a confirmation which could remove a reason:
            `MAX_EPOCHS`, `MAX_SECONDS`, `STUDY_BUDGET`, or `TRIAL_COUNT` for the number of
            confirmations, which `study confirm` raises.
    """

    trial: int
    estimate: float
    lower_bound: float
    upper_bound: float
    confirmation_count: int = 0
    missing_site_indices: tuple[int, ...] = ()
    is_baseline: bool = False
    gain: Estimate | None = None
    reasons: tuple[ProvisionalReason, ...] | None = None
    missing_sites: MissingSites = MissingSites()
    gain_trial: int | None = None
    rival_trial: int | None = None
    model_score: Estimate | None = None
    blocking_limit: EndReason | None = None
    goals: GoalResult | None = None

    @property
    def status(self) -> ResultStatus:
        """A result of formats 1 to 4 is provisional, because any reason may apply to it."""
        is_confirmed = self.confirmation_count > 0 and self.reasons == ()
        return ResultStatus.CONFIRMED if is_confirmed else ResultStatus.PROVISIONAL

    @property
    def gain_verdict(self) -> GainVerdict | None:
        """None without a `gain`. The gain of 0 that formats 1 to 4 give a baseline has none."""
        if self.gain is None or (self.is_baseline and self.gain_trial is None):
            return None
        if self.gain.lower_bound > 0:
            return GainVerdict.BETTER
        return GainVerdict.WORSE if self.gain.upper_bound < 0 else GainVerdict.INCONCLUSIVE


class RepeatRequest(msgspec.Struct, frozen=True):
    """The configuration of `trial` and the baseline each get `count` + 1 confirmations in total.

    Attributes:
        end_reason: Why the study's search had ended. `end_detail` has it in words.
    """

    trial: int
    count: int
    end_reason: EndReason | None
    end_detail: str = ""
