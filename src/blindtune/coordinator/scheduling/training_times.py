"""Learns how long trainings take. Only efficiency depends on it, and no promise."""

from dataclasses import dataclass

import numpy as np

from blindtune.schema.arrays import FloatArray, IntArray

# A site's factor averages over about this many of its trainings, and a study's over as many trials.
_MEMORY_COUNT = 20
# A prior counts as this fraction of the first measured training.
_PRIOR_WEIGHT = 0.1


@dataclass(slots=True)
class _Factor:
    """The ratio of two decaying sums, so that short trainings with their overhead count little."""

    value: float
    weight: float = 0.0

    def add_sample(self, seconds: float, expected_seconds: float, decay: float) -> None:
        weight = decay * self.weight or _PRIOR_WEIGHT * expected_seconds
        self.weight = weight + expected_seconds
        self.value = (weight * self.value + seconds) / self.weight


class TrainingTimes:
    """A training takes its *work* times a factor of its trial and a factor of its site.

    Work is in the seconds that the study's `seconds_per_epoch` predicts. A trial has its study's
    factor until some site has trained it.
    """

    def __init__(self, site_count: int) -> None:
        self._sites = [_Factor(1.0) for _ in range(site_count)]
        self._studies: dict[int, _Factor] = {}
        self._trials: dict[int, _Factor] = {}
        self.site_factors: FloatArray = np.ones(site_count)

    def get_trial_factor(self, study_index: int, trial_id: int) -> float:
        factor = self._trials.get(trial_id) or self._studies.get(study_index)
        return factor.value if factor else 1.0

    def add_training(
        self, site_index: int, study_index: int, trial_id: int, work: float, seconds: float
    ) -> None:
        """Fit each factor to `seconds`, with the other one held fixed.

        A new site's factor is unknown, so the trial gets only the error that its fit leaves. A new
        study's is unknown too, so it gets the whole error at a known site.
        """
        if min(work, seconds) <= 0:
            return
        site = self._sites[site_index]
        known_value = site.value if site.weight else None
        first_value = seconds / (work * known_value) if known_value else 1.0
        study = self._studies.setdefault(study_index, _Factor(first_value))
        trial = self._trials.setdefault(trial_id, _Factor(study.value))
        site.add_sample(seconds, work * trial.value, 1 - 1 / _MEMORY_COUNT)
        site_work = work * (known_value or site.value)
        trial.add_sample(seconds, site_work, 1.0)
        study.add_sample(seconds, site_work, 1 - 1 / (_MEMORY_COUNT * len(self._sites)))
        self.site_factors[site_index] = site.value

    def add_lower_bound(
        self, site_index: int, study_index: int, trial_id: int, work: float, seconds: float
    ) -> None:
        """Note an unfinished training, if its `seconds` exceed the prediction.

        Once other sites have trained the trial, the whole error is the site's. An average would
        stay below every such bound, and the site would be awaited each time.
        """
        site = self._sites[site_index]
        predicted_seconds = work * self.get_trial_factor(study_index, trial_id) * site.value
        if not 0 < predicted_seconds < seconds:
            return
        if trial_id in self._trials:
            site.value *= seconds / predicted_seconds
            self.site_factors[site_index] = site.value
        else:
            self.add_training(site_index, study_index, trial_id, work, seconds)

    def expire_factor(self, site_index: int) -> None:
        """Keep the site's factor only as the prior of its next training."""
        self._sites[site_index].weight = 0.0

    def retain_trials(self, trial_ids: IntArray) -> None:
        """Forget the other trials, once they are the majority."""
        if len(self._trials) > 2 * len(trial_ids):
            retained_ids = self._trials.keys() & trial_ids.tolist()
            self._trials = {key: self._trials[key] for key in retained_ids}
