"""The part of a site's policy that describes one trainer."""

from typing import Annotated, Any

import msgspec
import numpy as np
from msgspec import Meta

from blindtune.metrics.blocks import BLOCK_COUNT, BLOCK_METRIC_KINDS
from blindtune.metrics.catalog import MetricKind, check_measurements, parse_metric
from blindtune.metrics.measurements import OWN_SCORE_NAME, Measurement
from blindtune.protocol.trainer_limits import TrainerLimits
from blindtune.schema.definitions import normalize_definitions
from blindtune.schema.errors import InputError
from blindtune.schema.settings import parse_setting
from blindtune.schema.shared_models import ModelDigest, SharedModelLimits, SupplierKey
from blindtune.schema.space import SearchSpace
from blindtune.schema.study import NonNegativeFloat, PositiveFloat, PositiveInt, ScoreBound

Argument = Annotated[str, Meta(pattern=r"^[^\x00]*$")]
Pattern = Annotated[str, Meta(pattern=r"^[^\x00]+$")]

_VERSION_FIELDS = ("code_directory", "code_files", "site_files", "previous_version_of")


class SharedModelPolicy(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Which shared models a trainer scores. Read the threat model first.

    The site trusts a study if it trusts all the suppliers and digests that the study lists. The
    coordinator sees these keys, but only a digest of the template's layout.

    Attributes:
        template: A working model, as a safetensors file. Every model must have its tensor names,
            shapes and types.
        trusted_suppliers: Public keys, as { NAME = "KEY" }. Get them from the suppliers themselves.
            Only the site's administrator sees the names.
        trusted_digests: The SHA-256 of each trusted file.
        accept_untrusted: Score other models too, in blocks, and pay exposure for them. It is off
            because their supplier can then estimate any one mean over the site's records. AUC and
            balanced accuracy need 80 declared records of each class, and `auprc`, `sensitivity` and
            `specificity` are refused.
        block_seconds: The fixed time that each block takes. A call on 1/16 of the records, with its
            imports, must end within 3/4 of it. An untrusted model holds a slot for 17 times this
            long. Each call gets an empty `TMPDIR`, so a cache of compiled code must be elsewhere.
    """

    template: Pattern
    trusted_suppliers: dict[str, SupplierKey] = {}
    trusted_digests: tuple[ModelDigest, ...] = ()
    accept_untrusted: bool = False
    block_seconds: Annotated[float, Meta(gt=0, le=86_400)] = 10.0

    def get_limits(self) -> SharedModelLimits:
        return SharedModelLimits(
            tuple(sorted(self.trusted_suppliers.values())),
            tuple(sorted(self.trusted_digests)),
            self.accept_untrusted,
            # The template is scored on one block first.
            (1 + BLOCK_COUNT) * self.block_seconds * self.accept_untrusted,
        )


class TrainerPolicy(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """One trainer. Relative paths start at the directory of the policy's or the worker's file.

    Attributes:
        function: `module:name` of a Python function. Give either this or `command`.
        command: A program and its arguments. No value from a study is ever added to them.
        python: The interpreter for `function`: 3.9 or later, with or without blindtune. By default
            it is the agent's.
        preload: Import the module of `function` once per slot, as its numeric libraries always are.
            That saves its module-level work in each training. It is off because CUDA state and
            random generators do not survive a fork; turn it on for a module that only loads data,
            and has no exit handler that undoes the import. It has no effect if the import leaves a
            thread (also of OpenMP), a pipe, a socket, shared memory, a temporary path, or a file
            open for writing other than appending. See journal/decisions/trainer-processes.md.
        environment: Variables to add to the agent's.
        settings: Required, except with `shared_models`. Every setting that a study may tune, in the
            format of its `search_space`, with the widest bounds or choices. Where those are
            integers, a study's must be too: 4, not 4.0. Where they are floats, the trainer gets 1.0
            for a study's 1. A study must also keep within any `when` condition. `allow_none = true`
            adds the choice None.
        metrics: What studies may compute from the trainer's per-record predictions. Omit it for a
            trainer that returns its own score.
        score_range: The bounds of the per-record values whose mean is the trainer's own score. A
            study's range must equal it.
        max_epochs: The highest rung that a study may have.
        timeout_seconds: The limit of one call. A confirmation trains from epoch 0 to the last rung
            in one call.
        stop_grace_seconds: The time between SIGTERM and SIGKILL.
        code_directory: Precedes that file's directory on the import path of `function`. With
            `previous_version_of`, it has the copy of the code, also for a command.
        code_files: Patterns of further files or directories that the trainer's version covers.
        site_files: Patterns of files or directories that the version omits, because each site has
            its own.
        previous_version_of: The trainer whose studies this entry serves if they pin its version.
            Relative paths and patterns of code then lead to the copy.
        measurements: By name, the per-record bounds of further values that the trainer returns,
            such as a latency.
        shared_models: With it, the trainer gets a model's weights and predicts, and never trains.
            It then needs `metrics`, and has no `settings`, `measurements` or `preload`.
    """

    function: Annotated[str, Meta(pattern=r"^[\w.]+:\w+$")] | None = None
    command: tuple[Argument, ...] = ()
    python: Argument | None = None
    preload: bool = False
    environment: dict[Annotated[str, Meta(pattern=r"^\w+$")], Argument] = {}
    settings: dict[str, dict[str, Any]] = {}
    metrics: tuple[MetricKind, ...] = ()
    score_range: tuple[ScoreBound, ScoreBound] = (0.0, 1.0)
    max_epochs: PositiveInt = 100
    timeout_seconds: PositiveFloat = 3600.0
    stop_grace_seconds: NonNegativeFloat = 10.0
    code_directory: Argument = "."
    code_files: tuple[Pattern, ...] = ()
    site_files: tuple[Pattern, ...] = ()
    previous_version_of: str | None = None
    measurements: dict[str, tuple[ScoreBound, ScoreBound]] = {}
    shared_models: SharedModelPolicy | None = None

    def __post_init__(self) -> None:
        if bool(self.function) == bool(self.command):
            raise InputError("exactly one of function and command must be set")
        if self.command and self.code_directory != "." and not self.previous_version_of:
            raise InputError("code_directory needs function or previous_version_of")
        for pattern in (*self.code_files, *self.site_files):
            if any("**" in part and part != "**" for part in pattern.split("/")):
                raise InputError(f"in the pattern {pattern!r}, ** must be a whole path component")
        if not self.score_range[0] < self.score_range[1]:
            raise InputError(f"score_range = {list(self.score_range)} must have low < high")
        check_measurements(self.measurements)
        if self.shared_models:
            self._check_shared_models(self.shared_models)
            return
        if not self.settings:
            raise InputError("missing required field `settings`")
        try:
            msgspec.structs.force_setattr(self, "settings", normalize_definitions(self.settings))
            for name, definition in self.settings.items():
                _expand_allow_none(name, definition)
            SearchSpace(self.settings)
        except InputError as error:
            raise InputError(str(error).replace("search_space", "settings")) from error

    def _check_shared_models(self, table: SharedModelPolicy) -> None:
        """Weights could make one record's own score or measurement span the whole range."""
        if not self.metrics:
            raise InputError("shared_models needs metrics")
        for name in ("settings", "measurements", "preload"):
            if getattr(self, name):
                raise InputError(f"shared_models excludes {name}")
        if not (table.trusted_suppliers or table.trusted_digests or table.accept_untrusted):
            raise InputError(
                "shared_models needs trusted_suppliers, trusted_digests or accept_untrusted = true"
            )
        if table.accept_untrusted and not set(self.metrics) & set(BLOCK_METRIC_KINDS):
            raise InputError(f"accept_untrusted needs one of {list(BLOCK_METRIC_KINDS)} in metrics")

    def get_limits(self) -> TrainerLimits:
        """Return the public fields, without the command and its environment."""
        return TrainerLimits(
            self.settings,
            self.metrics,
            self.score_range,
            self.max_epochs,
            self.previous_version_of,
            measurements=self.measurements,
            shared_models=self.shared_models.get_limits() if self.shared_models else None,
        )

    def list_metrics(self) -> tuple[str, ...]:
        """Return the `Training.metrics` of all that the trainer must be able to return."""
        names = [
            str(Measurement(name, high, low)) for name, (low, high) in self.measurements.items()
        ]
        return (*(self.metrics or [OWN_SCORE_NAME] * bool(names)), *names)

    def select_metrics(self, names: tuple[str, ...]) -> tuple[str, ...]:
        """Return those of a study's `Training.metrics` that the trainer still provides."""
        kinds = {name: parse_metric(name).kind for name in names if name != OWN_SCORE_NAME}
        metrics = [name for name, kind in kinds.items() if kind in self.metrics]
        measurements = [name for name, kind in kinds.items() if kind in self.measurements]
        own_scores = [OWN_SCORE_NAME] * bool(measurements)
        return (*(metrics or self.metrics or own_scores), *measurements)

    def get_checked_fields(self) -> dict[str, Any]:
        """Return the fields on which a health check depends. Stored keys cover their encoding."""
        fields = msgspec.structs.asdict(self)
        for name in ("measurements", "shared_models"):
            if not fields[name]:
                del fields[name]
        return {name: value for name, value in fields.items() if name not in _VERSION_FIELDS}

    def find_violation(self, params: dict[str, Any], epochs: int) -> str | None:
        """Return why one configuration is beyond the bounds, or None."""
        if epochs > self.max_epochs:
            return f"epochs = {epochs} is above max_epochs = {self.max_epochs}"
        if unknown_names := [name for name in params if name not in self.settings]:
            return f"setting {unknown_names[0]!r} is not among the settings of the trainer"
        space, codes = SearchSpace(self.settings), {}
        for name, value in params.items():
            index = space.names.index(name)
            try:
                codes[index] = space.settings[index].encode_value(value)
            except InputError as error:
                return str(error)
        for index in codes:
            for parent, allowed_codes in space.collect_requirements(index).items():
                if codes.get(parent) not in allowed_codes.tolist():
                    return f"the `when` condition of {space.names[index]} is false"
        return None

    def convert_params(self, params: dict[str, Any]) -> dict[str, Any]:
        """Return `params` with 1.0 for 1 where `settings` allows only the float."""
        converted = dict(params)
        for name, value in params.items():
            if type(value) is int:
                setting = parse_setting(name, self.settings[name])
                (allowed,) = setting.decode_column(np.array([setting.encode_value(value)])).tolist()
                converted[name] = type(allowed)(value)
        return converted


def _expand_allow_none(name: str, definition: Any) -> None:
    """Replace `allow_none = true` with the choice None, which TOML cannot express."""
    if not isinstance(definition, dict) or "allow_none" not in definition:
        return
    allows_none, choices = definition.pop("allow_none"), definition.get("choices")
    if not isinstance(allows_none, bool):
        raise InputError(f"settings.{name}.allow_none = {allows_none!r} must be true or false")
    if not isinstance(choices, list):
        raise InputError(f'settings.{name}.allow_none needs choices, so use type = "categorical"')
    if allows_none:
        choices.append(None)
