"""Classification datasets: scikit-learn's handwritten digits, and generated ones.

Each function returns features and class indices in random order.
"""

import numpy as np
from sklearn import datasets

from blindtune.schema.arrays import FloatArray, IntArray

RECORD_COUNT = 4000

Dataset = tuple[FloatArray, IntArray]


def load_digits(rng: np.random.Generator) -> Dataset:
    """1,797 images of 8 x 8 pixels (Alpaydin and Kaynak, 1998)."""
    features, labels = datasets.load_digits(return_X_y=True)
    order = rng.permutation(len(labels))
    return features[order], labels[order]


def load_shifted_digits(rng: np.random.Generator) -> Dataset:
    """The digits, each moved by up to one pixel along each axis."""
    features, labels = load_digits(rng)
    images = [np.roll(row.reshape(8, 8), rng.integers(-1, 2, 2), (0, 1)) for row in features]
    return np.reshape(images, features.shape), labels


def generate_spirals(rng: np.random.Generator) -> Dataset:
    """Three interleaved spirals, and two irrelevant features."""
    labels = rng.integers(3, size=RECORD_COUNT)
    radii = np.sqrt(rng.random(RECORD_COUNT))
    angles = 2 * np.pi * (1.2 * radii + labels / 3) + rng.normal(0, 0.4, RECORD_COUNT)
    irrelevant = rng.normal(0, 0.3, (RECORD_COUNT, 2))
    return np.column_stack([radii * np.cos(angles), radii * np.sin(angles), irrelevant]), labels


def generate_clusters(rng: np.random.Generator) -> Dataset:
    """Clusters at the vertices of a hypercube, as in Madelon (Guyon, 2003)."""
    features, labels = datasets.make_classification(
        RECORD_COUNT,
        n_features=24,
        n_informative=7,
        n_classes=4,
        n_clusters_per_class=3,
        class_sep=1.4,
        random_state=rng.integers(2**31),
    )
    return features / features.std(axis=0), labels


def generate_signals(rng: np.random.Generator) -> Dataset:
    """Six smooth templates under random translation, gain and noise."""
    labels = rng.integers(6, size=RECORD_COUNT)
    shapes = rng.standard_normal((6, 12)).cumsum(axis=1) * np.hanning(12)
    templates = np.pad(shapes, [(0, 0), (0, 20)])
    templates /= templates.std(axis=1, keepdims=True)
    positions = (np.arange(32) - rng.integers(20, size=(RECORD_COUNT, 1))) % 32
    signals = templates[labels[:, None], positions] * rng.uniform(0.6, 1.4, (RECORD_COUNT, 1))
    return rng.normal(signals, 0.3), labels


def generate_teacher_labels(rng: np.random.Generator) -> Dataset:
    """Normal features, labelled by a random network with one hidden layer."""
    features = rng.standard_normal((RECORD_COUNT, 16))
    logits = np.abs(features @ rng.standard_normal((16, 8)) + 1) @ rng.standard_normal((8, 5))
    return features, ((logits - logits.mean(axis=0)) / logits.std(axis=0)).argmax(axis=1)


def generate_shells(rng: np.random.Generator) -> Dataset:
    """Three concentric shells in 6 of 14 dimensions."""
    features = rng.standard_normal((RECORD_COUNT, 14))
    return features, _label_quantiles(np.linalg.norm(features[:, :6], axis=1), 3)


def generate_friedman_quartiles(rng: np.random.Generator) -> Dataset:
    """The quartile of the first regression function of Friedman (1991), with 15 features."""
    features, values = datasets.make_friedman1(
        RECORD_COUNT, n_features=15, noise=0.5, random_state=rng.integers(2**31)
    )
    return features, _label_quantiles(values, 4)


def _label_quantiles(values: FloatArray, class_count: int) -> IntArray:
    return values.argsort().argsort() * class_count // len(values)
