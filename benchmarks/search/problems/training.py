"""Objectives that train a network for every configuration that they score.

A problem's training records form one shard, or several of uneven size and class mix. Sites are
divided equally among the shards by speed, and the sites of a shard share one training. A site's
score is that network's validation accuracy under the site's own class mix. The mixes average to
the uniform one, so the true score is the mean balanced accuracy, at any site count and seed.
"""

from collections.abc import Callable
from functools import cache, lru_cache
from typing import Any, NamedTuple

import numpy as np

from benchmarks.search.problems import datasets
from benchmarks.search.problems.network import SEARCH_SPACE, Network, Records
from blindtune.schema.arrays import AnyArray, FloatArray, IntArray
from blindtune.simulation.objectives import Params
from blindtune.simulation.objectives.hospitals import sample_site_costs

CHECKPOINT_COUNT = 512
CLASS_MIX_CONCENTRATION = 2.0

Configuration = tuple[Any, ...]


class TrainingProblem(NamedTuple):
    """A dataset and its division. The records beyond the shards are the validation set.

    Attributes:
        shard_sizes: The training records of each shard, from the fastest sites to the slowest.
        label_noise: The fraction of training labels that are drawn at random.
        best_score: The best true score at 27 epochs that any search has found. Running
            `benchmarks.search.problems.reference` gives a lower bound.
    """

    create_dataset: Callable[[np.random.Generator], datasets.Dataset]
    shard_sizes: tuple[int, ...]
    label_noise: float
    best_score: float


TRAINING_PROBLEMS = {
    "digits": TrainingProblem(datasets.load_digits, (600,), 0.3, 0.9608),
    "spirals": TrainingProblem(datasets.generate_spirals, (1000,), 0.0, 0.9781),
    "clusters": TrainingProblem(datasets.generate_clusters, (200, 400, 800), 0.1, 0.6888),
    "signals": TrainingProblem(datasets.generate_signals, (300, 900), 0.0, 0.9491),
    "shifted-digits": TrainingProblem(datasets.load_shifted_digits, (300, 700), 0.05, 0.8209),
    "teacher": TrainingProblem(datasets.generate_teacher_labels, (1000,), 0.1, 0.7926),
    "shells": TrainingProblem(datasets.generate_shells, (1000,), 0.0, 0.9370),
    "friedman": TrainingProblem(datasets.generate_friedman_quartiles, (200, 400, 800), 0.0, 0.7490),
}


class TrainingObjective:
    """One of `TRAINING_PROBLEMS`. `seed` draws only the sites' speeds and class mixes."""

    search_space = SEARCH_SPACE
    direction = "maximize"

    def __init__(self, name: str, site_count: int, seed: int) -> None:
        problem = TRAINING_PROBLEMS[name]
        self.best_score = problem.best_score
        self._shards, self._validation = _divide_records(problem)
        self._class_sizes = np.bincount(self._validation.labels)
        rng = np.random.default_rng(seed)
        self.site_costs = sample_site_costs(site_count, rng)
        self._site_mixes = _sample_site_mixes(
            self.site_costs, len(self._shards), len(self._class_sizes), rng
        )
        self._get_checkpoint = lru_cache(CHECKPOINT_COUNT)(self._create_networks)
        self._get_accuracies = cache(self._measure_accuracies)

    def compute_score_matrix(self, params: Params, epochs: AnyArray) -> FloatArray:
        configurations = zip(*(params[name].tolist() for name in SEARCH_SPACE), strict=True)
        rows = list(map(self._get_accuracies, configurations, epochs.tolist()))
        accuracies = np.reshape(rows, (-1, self._site_mixes.shape[1]))
        is_diverged = np.isnan(accuracies) @ self._site_mixes.T > 0
        return np.where(is_diverged, np.nan, np.nan_to_num(accuracies) @ self._site_mixes.T)

    def compute_scores(self, site_index: int, params: Params, epochs: AnyArray) -> FloatArray:
        return self.compute_score_matrix(params, epochs)[:, site_index]

    def compute_epoch_costs(self, site_index: int, params: Params) -> FloatArray:
        """Return a model of the time, so that runs are reproducible: steps plus arithmetic."""
        layer_costs = 64 / params["batch_size"] + 0.6 + (params["hidden_units"] / 64) ** 1.5
        return (params["layer_count"] + 1) * layer_costs / 7 * self.site_costs[site_index]

    def _create_networks(self, configuration: Configuration) -> list[Network]:
        params = dict(zip(SEARCH_SPACE, configuration, strict=True))
        return [Network(params, shard, len(self._class_sizes)) for shard in self._shards]

    def _measure_accuracies(self, configuration: Configuration, epoch_count: int) -> FloatArray:
        """Return the accuracy by shard and class. It is NaN for a shard that has diverged."""
        networks = self._get_checkpoint(configuration)
        if networks[0].epoch_count > epoch_count:
            networks = self._create_networks(configuration)
        features, labels = self._validation
        accuracies = np.full((len(networks), len(self._class_sizes)), np.nan)
        for row, network in zip(accuracies, networks, strict=True):
            network.train_until(epoch_count)
            if (predictions := network.predict_labels(features)) is not None:
                row[:] = np.bincount(labels, predictions == labels) / self._class_sizes
        return accuracies


def _divide_records(problem: TrainingProblem) -> tuple[list[Records], Records]:
    """Return the shards and the validation set."""
    rng = np.random.default_rng(0)
    features, labels = problem.create_dataset(rng)
    features = features - features.mean(axis=0)
    records = Records((features / features.std()).astype(np.float32), labels)
    training_count, class_count = sum(problem.shard_sizes), labels.max() + 1
    # Sorting by a noisy key of the class gives each shard its own class mix.
    keys = rng.normal(labels[:training_count] / class_count, 1.0)
    is_mislabelled = rng.random(training_count) < problem.label_noise
    labels[:training_count][is_mislabelled] = rng.integers(class_count, size=is_mislabelled.sum())
    shard_rows: list[IntArray] = np.split(keys.argsort(), np.cumsum(problem.shard_sizes)[:-1])
    validation = records.select_rows(np.arange(training_count, len(labels)))
    return [records.select_rows(rows) for rows in shard_rows], validation


def _sample_site_mixes(
    site_costs: FloatArray, shard_count: int, class_count: int, rng: np.random.Generator
) -> FloatArray:
    """Return weights of shape (sites, shards * classes): rows sum to 1, and columns equally."""
    site_count = len(site_costs)
    # A site on the border of two shards belongs to both in part.
    parts = np.eye(shard_count).repeat(site_count, axis=0).reshape(site_count, shard_count, -1)
    memberships = parts.mean(axis=1)[site_costs.argsort().argsort(), :, None]
    mixes = rng.gamma(CLASS_MIX_CONCENTRATION, size=(site_count, shard_count, class_count))
    for _ in range(100):  # Iterative proportional fitting.
        mixes /= (memberships * mixes).sum(axis=0)
        mixes /= mixes.sum(axis=2, keepdims=True)
    return (memberships * mixes).reshape(site_count, -1)
