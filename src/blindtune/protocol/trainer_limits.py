"""What a study may ask of a trainer. Sites enforce it, and declare it for `study create`."""

import functools
import reprlib
from typing import TYPE_CHECKING, Any

import msgspec
import numpy as np

from blindtune.crypto.keys import compute_digest
from blindtune.metrics.blocks import check_block_metric
from blindtune.metrics.catalog import MetricKind, parse_builtin_metric, parse_metric
from blindtune.metrics.measurements import Measurement, is_measurement
from blindtune.schema.errors import InputError
from blindtune.schema.settings import (
    MAX_CHOICE_COUNT,
    CategoricalSetting,
    NumericSetting,
    Setting,
)
from blindtune.schema.shared_models import SharedModelLimits
from blindtune.schema.space import SearchSpace
from blindtune.schema.study import PositiveInt, ScoreBound, StudySpec, TrainerVersion

if TYPE_CHECKING:
    from blindtune.protocol.messages import StudyTerms


class TrainerLimits(msgspec.Struct, frozen=True, dict=True):
    """The public fields of a site's `TrainerPolicy`.

    Attributes:
        version: The digest of its code. None if the site cannot read that, and up to format 4.
        shared_models: Set if the trainer scores shared models. It then has no settings.
        may_read_trial_number: The site cannot exclude that it derives one seed for all sites from
            `trial_number`, which the result's interval must then allow for.
    """

    settings: dict[str, dict[str, Any]]
    metrics: tuple[MetricKind, ...]
    score_range: tuple[ScoreBound, ScoreBound]
    max_epochs: PositiveInt
    previous_version_of: str | None = None
    version: TrainerVersion | None = None
    measurements: dict[str, tuple[ScoreBound, ScoreBound]] = {}
    shared_models: SharedModelLimits | None = None
    may_read_trial_number: bool = True

    @functools.cached_property
    def settings_digest(self) -> bytes:
        return compute_digest(msgspec.msgpack.encode(self.settings))

    def check_terms(self, terms: "StudyTerms | StudySpec") -> None:
        """Raise InputError unless the trainer may serve the study."""
        self.check_outputs(terms)
        if not self.shared_models:
            self.check_search_space(SearchSpace(terms.search_space), terms.trainer)

    def check_outputs(self, terms: "StudyTerms | StudySpec") -> None:
        """The part of `check_terms` whose cost does not depend on the search space."""
        if self.shared_models or terms.shared_models:
            self._check_shared_models(terms)
            return
        if (max_epochs := max(terms.rung_epochs)) > self.max_epochs:
            raise InputError(
                f"rung_epochs reach {max_epochs}, above max_epochs = {self.max_epochs}"
            )
        self._check_metrics(terms)

    def check_search_space(self, space: SearchSpace, trainer: str) -> None:
        """The rest of `check_terms`, for a trainer without `shared_models`."""
        bounds = SearchSpace(self.settings)
        for name, setting in zip(space.names, space.settings, strict=True):
            if name not in bounds.names:
                raise InputError(
                    f"setting {name!r} is not among the settings of trainer {trainer!r}"
                )
            try:
                _check_setting(setting, bounds.settings[bounds.names.index(name)])
            except InputError as error:
                raise InputError(f"{error}, the policy's bounds for trainer {trainer!r}") from error
        for index in range(len(space.names)):
            _check_condition(space, index, bounds)

    def _check_shared_models(self, terms: "StudyTerms | StudySpec") -> None:
        """Such a trainer gets only the weights, so the settings and epochs have no bounds."""
        if self.shared_models is None:
            raise InputError(f"trainer {terms.trainer!r} has no shared_models table")
        if terms.shared_models is None:
            raise InputError(
                f"trainer {terms.trainer!r} only scores shared models, so the study needs "
                "shared_models"
            )
        self._check_metrics(terms)
        if self.shared_models.trusts_source(terms.shared_models):
            return
        if not self.shared_models.accept_untrusted:
            raise InputError(
                f"the study's suppliers or digests are not among the trusted_suppliers and "
                f"trusted_digests of trainer {terms.trainer!r}, and accept_untrusted = false"
            )
        for name in filter(None, terms.released_metrics):
            check_block_metric(name)

    def _check_metrics(self, terms: "StudyTerms | StudySpec") -> None:
        for index, name in enumerate(terms.released_metrics):
            if index and name and is_measurement(name):
                self._check_measurement(Measurement.parse_text(name))
            elif (name and parse_builtin_metric(name).kind) not in (self.metrics or (None,)):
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

    def _check_measurement(self, measurement: Measurement) -> None:
        if (bounds := self.measurements.get(name := measurement.name)) is None:
            raise InputError(
                f"measurement {name!r} is not among the trainer's measurements = "
                f"{list(self.measurements)}"
            )
        if measurement.score_range != tuple(bounds):
            raise InputError(
                f"measurements.{name} = {list(measurement.score_range)} must equal the trainer's "
                f"measurements.{name} = {list(bounds)}"
            )


def _check_condition(space: SearchSpace, index: int, bounds: SearchSpace) -> None:
    """Raise InputError unless a setting of `space` is active only where `bounds` allows it.

    Its parents in `bounds` must be active with it, so their own checks cover their ancestors.
    """
    name = space.names[index]
    if not (condition := bounds.condition_codes.get(bounds.names.index(name))):
        return
    required = space.collect_required_codes(index)

    @functools.cache
    def get_possible_codes(other_index: int) -> frozenset[float]:
        """Return a discrete setting's codes while `index` is active, or more than `when` lists."""
        if other_index in required:
            return required[other_index]
        low, high = map(int, space.settings[other_index].code_bounds)
        return frozenset(range(low, min(high, low + MAX_CHOICE_COUNT) + 1))

    @functools.cache
    def is_implied(other_index: int) -> bool:
        """Return whether a setting is active wherever `index` is."""
        return other_index in required or all(
            is_implied(parent_index) and get_possible_codes(parent_index) <= codes
            for parent_index, codes in space.condition_codes.get(other_index, {}).items()
        )

    for parent_index, codes in condition.items():
        parent = bounds.settings[parent_index]
        if parent.name in space.names and is_implied(own_index := space.names.index(parent.name)):
            own_codes = np.fromiter(get_possible_codes(own_index), np.float64)
            values = space.settings[own_index].decode_column(own_codes).tolist()
            if codes.issuperset(map(parent.encode_value, values)):
                continue
        raise InputError(
            f"the policy allows {name} only when {parent.name} is in "
            f"{reprlib.repr(parent.decode_column(np.array(sorted(codes))).tolist())}, so "
            f"search_space needs {parent.name}, and that `when` condition"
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
        code = bounds.encode_value(value)
        (allowed,) = bounds.decode_column(np.array([code])).tolist()
        if isinstance(value, float) and isinstance(allowed, int):  # The trainer gets `value`.
            raise InputError(f"{setting.name} = {value} must be written as the integer {allowed}")
