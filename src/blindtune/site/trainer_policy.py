"""The part of a site's policy that describes one trainer, and what a study may ask of it."""

import reprlib
from typing import Annotated, Any

import msgspec
from msgspec import Meta

from blindtune.metrics.catalog import MetricKind, parse_metric
from blindtune.protocol.messages import StudyTerms
from blindtune.schema.definitions import normalize_definitions
from blindtune.schema.errors import InputError
from blindtune.schema.settings import CategoricalSetting, NumericSetting, Setting, parse_setting
from blindtune.schema.space import SearchSpace
from blindtune.schema.study import NonNegativeFloat, PositiveFloat, PositiveInt, ScoreBound

Argument = Annotated[str, Meta(pattern=r"^[^\x00]*$")]


class TrainerPolicy(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """One trainer. Relative paths start at the policy file's directory.

    Attributes:
        function: `module:name` of a Python function.
        command: A program and its arguments. No value from a study is ever added to them.
        python: The interpreter for `function`; by default the agent's.
        preload: Import the module of `function` once per slot, as its numeric libraries always
            are. That saves its module-level work in each training. It is off because threads, CUDA
            state and random generators do not survive a fork; turn it on for a module that only
            loads data. See journal/trainer-processes.md.
        metrics: What studies may compute from the trainer's per-record predictions. Empty for a
            trainer that returns its own score.
        settings: Every setting that a study may tune, with its widest bounds.
        score_range: Bounds of the per-record values whose mean is the trainer's own score.
        stop_grace_seconds: The time between SIGTERM and SIGKILL.
    """

    function: Annotated[str, Meta(pattern=r"^[\w.]+:\w+$")] | None = None
    command: tuple[Argument, ...] = ()
    python: Argument | None = None
    preload: bool = False
    environment: dict[Annotated[str, Meta(pattern=r"^\w+$")], Argument] = {}
    settings: dict[str, dict[str, Any]]
    metrics: tuple[MetricKind, ...] = ()
    score_range: tuple[ScoreBound, ScoreBound] = (0.0, 1.0)
    max_epochs: PositiveInt = 100
    timeout_seconds: PositiveFloat = 3600.0
    stop_grace_seconds: NonNegativeFloat = 10.0

    def __post_init__(self) -> None:
        if bool(self.function) == bool(self.command):
            raise InputError("exactly one of function and command must be set")
        if not self.score_range[0] < self.score_range[1]:
            raise InputError(f"score_range = {list(self.score_range)} must have low < high")
        try:
            msgspec.structs.force_setattr(self, "settings", normalize_definitions(self.settings))
            SearchSpace(self.settings)
        except InputError as error:
            raise InputError(str(error).replace("search_space", "settings")) from error

    def check_terms(self, terms: StudyTerms) -> None:
        """Raise InputError unless the trainer may serve the study."""
        if (max_epochs := max(terms.rung_epochs)) > self.max_epochs:
            raise InputError(
                f"rung_epochs reach {max_epochs}, above max_epochs = {self.max_epochs}"
            )
        self._check_metrics(terms)
        bounds = SearchSpace(self.settings)
        for name, definition in terms.search_space.items():
            if name not in bounds.names:
                raise InputError(
                    f"setting {name!r} is not among the settings of trainer {terms.trainer!r}"
                )
            try:
                _check_setting(
                    parse_setting(name, definition), bounds.settings[bounds.names.index(name)]
                )
            except InputError as error:
                raise InputError(
                    f"{error}, the policy's bounds for trainer {terms.trainer!r}"
                ) from error

    def _check_metrics(self, terms: StudyTerms) -> None:
        for name in (terms.metric, *terms.reported_metrics):
            if (name and parse_metric(name).kind) not in (self.metrics or (None,)):
                raise InputError(
                    f"metric = {name!r} is not among the trainer's metrics = {list(self.metrics)}"
                )
        # Scores are normalized by the study's range. A narrower one would magnify each record's
        # influence beyond what the ledger charges for.
        score_range = parse_metric(terms.metric).score_range if terms.metric else self.score_range
        if terms.score_range != score_range:
            raise InputError(
                f"score_range = {list(terms.score_range)} must equal the trainer's "
                f"score_range = {list(score_range)}"
            )


def _check_setting(setting: Setting, bounds: Setting) -> None:
    """Raise InputError unless every value of `setting` is a value of `bounds`."""
    if isinstance(setting, CategoricalSetting):
        values = setting.choices.tolist()
    elif isinstance(bounds, NumericSetting):
        if bounds.is_integer and not setting.is_integer:
            raise InputError(f"{setting.name} has type 'float' but must have type 'int'")
        values = [setting.low, setting.high]
        if bounds.step is not None and setting.low < setting.high:
            if not setting.is_discrete:
                raise InputError(f"{setting.name} must have a multiple of step = {bounds.step}")
            values.append(min(setting.low + (setting.step or 1), setting.high))
    else:
        choices = reprlib.repr(bounds.choices.tolist())
        raise InputError(f"{setting.name} is a range but must be a choice among {choices}")
    for value in values:
        bounds.encode_value(value)
