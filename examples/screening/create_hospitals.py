"""Give each hospital in `hospitals.csv` its images, the trainer and a policy.

The images are scikit-learn's handwritten digits, shifted and with noise, and an 8 is a positive
finding. Training, validation and held-out images derive from disjoint thirds of the originals.
"""

import csv
import shutil
from pathlib import Path

import numpy as np
from sklearn.datasets import load_digits

EXAMPLE_DIRECTORY = Path(__file__).parent
OUTPUT_DIRECTORY = Path("hospitals")
POSITIVE_DIGIT = 8
TRAINING_RECORD_COUNT = 640
DIGITS = load_digits()
RNG = np.random.default_rng(0)


def draw_records(
    original_indices: np.ndarray, record_count: int, positive_rate: float
) -> tuple[np.ndarray, np.ndarray]:
    """Return flattened images and their labels."""
    is_positive = DIGITS.target[original_indices] == POSITIVE_DIGIT
    labels = np.arange(record_count) < round(positive_rate * record_count)
    indices = np.where(
        labels,
        RNG.choice(original_indices[is_positive], record_count),
        RNG.choice(original_indices[~is_positive], record_count),
    )
    columns = (np.arange(8) + RNG.integers(-1, 2, (record_count, 1, 1))) % 8
    images = np.take_along_axis(DIGITS.images[indices], columns, axis=2).reshape(-1, 64)
    return RNG.normal(images / 16 - 0.3, 0.1).astype(np.float32), labels.astype(int)


def main() -> None:
    with (EXAMPLE_DIRECTORY / "hospitals.csv").open(encoding="utf-8-sig") as file:
        rows = list(csv.DictReader(file))
    training, validation, held_out = np.array_split(RNG.permutation(len(DIGITS.target)), 3)
    record_counts = RNG.permutation(np.geomspace(100, 5000, len(rows)).round().astype(int))
    positive_rates = RNG.permutation(np.linspace(0.1, 0.3, len(rows)))
    for row, record_count, positive_rate in zip(rows, record_counts, positive_rates, strict=True):
        directory = OUTPUT_DIRECTORY / row["name"]
        directory.mkdir(parents=True, exist_ok=True)
        training_records = draw_records(training, TRAINING_RECORD_COUNT, positive_rate)
        images, labels = draw_records(validation, record_count, positive_rate)
        np.savez(
            directory / "records.npz",
            training_images=training_records[0],
            training_labels=training_records[1],
            validation_images=images,
            validation_labels=labels,
        )
        shutil.copy(EXAMPLE_DIRECTORY / "screening_trainer.py", directory)
        policy = (
            (EXAMPLE_DIRECTORY / "policy.toml")
            .read_text()
            .replace("validation_records = 100", f"validation_records = {record_count}")
            .replace("positive_records = 10", f"positive_records = {labels.sum() // 5 * 5}")
            .replace('RELATIVE_SPEED = "1"', f'RELATIVE_SPEED = "{row["relative_speed"]}"')
        )
        (directory / "policy.toml").write_text(policy)
        print(f"{row['name']}: {record_count} validation images, {labels.sum()} positive")
    images, labels = draw_records(held_out, 5000, 0.2)
    np.savez(OUTPUT_DIRECTORY / "held_out.npz", images=images, labels=labels)


if __name__ == "__main__":
    main()
