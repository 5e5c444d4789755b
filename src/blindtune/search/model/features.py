"""The surrogate's inputs: centered unit coordinates and embedded categories."""

from collections.abc import Callable, Sequence

import numpy as np

from blindtune.schema.arrays import FloatArray
from blindtune.schema.space import SearchSpace

MAX_EMBEDDING_WIDTH = 16
EMBEDDING_NORM = 0.5
UNIFORM_SD = 12**-0.5

# Maps codes to predictions with mean 0 and variance 1 over the search space.
Predictor = Callable[[FloatArray], FloatArray]


class FeatureEncoder:
    """Converts codes to features. Numeric settings come first, and inactive settings are 0.

    Each of the `predictors` adds a last feature: an earlier study's prediction of the score.

    Attributes:
        feature_settings: For each feature, an index that the features of one setting share.
    """

    def __init__(self, space: SearchSpace, predictors: Sequence[Predictor] = ()) -> None:
        self._space, self._predictors = space, predictors
        self._is_numeric = space.choice_counts == 0
        self._embeddings = {
            index: _create_embedding(count)
            for index, count in enumerate(space.choice_counts.tolist())
            if count
        }
        self.numeric_count = int(self._is_numeric.sum())
        widths = [1] * self.numeric_count + [table.shape[1] for table in self._embeddings.values()]
        widths += [1] * len(predictors)
        self.feature_settings = np.repeat(np.arange(len(widths)), widths)

    def encode_codes(self, codes: FloatArray) -> FloatArray:
        numeric = self._space.convert_to_unit(codes)[:, self._is_numeric] - 0.5
        numeric[np.isnan(numeric)] = 0.0
        rows = np.fmax(codes + 1, 0.0)
        embedded = [table[rows[:, i].astype(np.intp)] for i, table in self._embeddings.items()]
        predictions = [UNIFORM_SD * predict(codes) for predict in self._predictors]
        return np.column_stack([numeric, *embedded, *predictions])

    def compute_prior_means(self, features: FloatArray) -> FloatArray:
        """Return the earlier studies' mean prediction, or 0 without any."""
        columns = features[:, features.shape[1] - len(self._predictors) :]
        return np.asarray(columns.sum(axis=1) / max(len(self._predictors), 1))


def _create_embedding(choice_count: int) -> FloatArray:
    """Return a zero row for "inactive", then one row per choice: one-hot, or random signs."""
    table: FloatArray = np.eye(choice_count)
    if choice_count > MAX_EMBEDDING_WIDTH:
        signs = np.random.default_rng(0).choice([-1.0, 1.0], (choice_count, MAX_EMBEDDING_WIDTH))
        table = signs / np.sqrt(MAX_EMBEDDING_WIDTH)
    return np.vstack([np.zeros(table.shape[1]), EMBEDDING_NORM * table])
