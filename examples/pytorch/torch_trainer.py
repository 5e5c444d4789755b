"""A convolutional classifier with DataLoader workers, as a function or under `torchrun`.

It reads `records.npz` in the format that examples/screening/create_hospitals.py writes.
"""

import json
import os
from pathlib import Path
from typing import Any

import numpy as np
import torch
from torch import distributed, nn
from torch.utils.data import DataLoader, DistributedSampler, TensorDataset


def load_records(split: str) -> TensorDataset:
    records = np.load("records.npz")
    images = torch.tensor(records[f"{split}_images"]).float().reshape(-1, 1, 8, 8)
    return TensorDataset(images, torch.tensor(records[f"{split}_labels"]))


def create_model(channel_count: int) -> nn.Module:
    return nn.Sequential(
        nn.Conv2d(1, channel_count, 3, padding=1),
        nn.ReLU(),
        nn.MaxPool2d(2),
        nn.Flatten(),
        nn.Linear(16 * channel_count, 2),
    )


def train(
    params: dict[str, Any],
    epochs: int,
    completed_epochs: int,
    checkpoint_directory: Path,
    seed: int,
) -> dict[str, torch.Tensor]:
    torch.manual_seed(seed + completed_epochs)
    model = create_model(params.get("channel_count", 16))
    optimizer = torch.optim.Adam(model.parameters(), lr=params.get("learning_rate", 1e-3))
    path = checkpoint_directory / "state.pt"
    if completed_epochs:
        state = torch.load(path)
        model.load_state_dict(state["model"])
        optimizer.load_state_dict(state["optimizer"])
    records, sampler, trained_model = load_records("training"), None, model
    if distributed.is_initialized():
        sampler = DistributedSampler(records, seed=seed)
        trained_model = nn.parallel.DistributedDataParallel(model)
    loader = DataLoader(records, 32, shuffle=sampler is None, sampler=sampler, num_workers=2)
    for epoch in range(completed_epochs, epochs):
        if sampler is not None:
            sampler.set_epoch(epoch)
        for images, labels in loader:
            optimizer.zero_grad()
            nn.functional.cross_entropy(trained_model(images), labels).backward()
            optimizer.step()
    if sampler is None or distributed.get_rank() == 0:
        torch.save({"model": model.state_dict(), "optimizer": optimizer.state_dict()}, path)
    images, labels = load_records("validation").tensors
    with torch.no_grad():
        return {"predictions": model.eval()(images).softmax(dim=1), "labels": labels}


if __name__ == "__main__":
    distributed.init_process_group("gloo")
    result = train(
        json.loads(Path(os.environ["BLINDTUNE_PARAMS_FILE"]).read_text()),
        int(os.environ["BLINDTUNE_EPOCHS"]),
        int(os.environ["BLINDTUNE_COMPLETED_EPOCHS"]),
        Path(os.environ["BLINDTUNE_CHECKPOINT_DIRECTORY"]),
        int(os.environ["BLINDTUNE_SEED"]),
    )
    if distributed.get_rank() == 0:
        with Path(os.environ["BLINDTUNE_SCORE_FILE"]).open("wb") as file:
            np.savez(file, **result)
    distributed.destroy_process_group()
