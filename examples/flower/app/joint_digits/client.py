"""Runs at each hospital. It reads only the training records, and reports no metric."""

import numpy as np
from flwr.app import Array, ArrayRecord, Context, Message, MetricRecord, RecordDict
from flwr.clientapp import ClientApp

from joint_digits.network import compute_gradients

BATCH_SIZE = 32

app = ClientApp()


@app.train()
def train_locally(message: Message, context: Context) -> Message:
    config, records = context.run_config, np.load(context.node_config["records"])
    images, labels = records["images"], records["labels"]
    weights = {name: array.numpy() for name, array in message.content["arrays"].items()}
    round_number = config["completed_rounds"] + message.content["config"]["server-round"]
    rng = np.random.default_rng([config["seed"], round_number])
    for batch in rng.integers(len(labels), size=(config["local_steps"], BATCH_SIZE)):
        for name, gradient in compute_gradients(weights, images[batch], labels[batch]).items():
            weights[name] = weights[name] - config["learning_rate"] * gradient
    content = {
        "arrays": ArrayRecord({name: Array(value) for name, value in weights.items()}),
        "metrics": MetricRecord({"num-examples": len(labels)}),
    }
    return Message(RecordDict(content), reply_to=message)
