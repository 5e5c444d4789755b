"""Compares a study with the limits that the sites have declared for its trainer.

A comparison of two search spaces can take 0.1 s, and each site can have its own. So the API makes
them in a thread, and the leader's step then finds their results.
"""

import functools
from collections.abc import Iterable

import msgspec

from blindtune.crypto.keys import compute_digest
from blindtune.protocol.messages import SiteProfile
from blindtune.protocol.trainer_limits import TrainerLimits
from blindtune.schema.errors import InputError
from blindtune.schema.space import SearchSpace
from blindtune.schema.study import StudySpec
from blindtune.schema.workload import MAX_PLANNED_COUNT


@functools.lru_cache(maxsize=4 * MAX_PLANNED_COUNT)
def _get_space_errors(trainer: str, space_digest: bytes) -> dict[bytes, str | None]:
    """Return the known results of `check_search_space`, by `TrainerLimits.settings_digest`."""
    return {}


class PolicyChecks:
    """The results of `TrainerLimits.check_terms` for one study."""

    def __init__(self, spec: StudySpec) -> None:
        self.spec = spec
        digest = compute_digest(msgspec.msgpack.encode(spec.search_space))
        self._space_errors = _get_space_errors(spec.trainer, digest)

    @functools.cached_property
    def _space(self) -> SearchSpace:
        return SearchSpace(self.spec.search_space)

    def find_violation(self, limits: TrainerLimits) -> str | None:
        """Return why `limits` exclude the study."""
        try:
            limits.check_outputs(self.spec)
        except InputError as error:
            return str(error)
        return None if limits.shared_models else self._find_space_error(limits)

    def _find_space_error(self, limits: TrainerLimits) -> str | None:
        if (digest := limits.settings_digest) not in self._space_errors:
            message = None
            try:
                limits.check_search_space(self._space, self.spec.trainer)
            except InputError as error:
                message = str(error)
            self._space_errors[digest] = message
        return self._space_errors[digest]

    def check_profiles(self, profiles: Iterable[SiteProfile | None]) -> None:
        """Compute the result for every entry that could serve the study."""
        for profile in filter(None, profiles):
            for dataset_name, declared in profile.datasets.items():
                for name, limits in declared.trainer_limits.items():
                    is_trainer = self.spec.trainer in (name, limits.previous_version_of)
                    if is_trainer and self.spec.dataset in (None, dataset_name):
                        self.find_violation(limits)
