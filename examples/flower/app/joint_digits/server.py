"""Runs on the SuperLink, which shares the worker's file system."""

from flwr.app import Array, ArrayRecord, Context
from flwr.serverapp import Grid, ServerApp
from flwr.serverapp.strategy import FedAvg
from safetensors.numpy import load_file, save_file

from joint_digits.network import create_weights

app = ServerApp()


@app.main()
def train_jointly(grid: Grid, context: Context) -> None:
    config, node_count = context.run_config, context.run_config["hospital_count"]
    previous_path = config["previous_model_file"]
    weights = load_file(previous_path) if previous_path else create_weights(config["seed"])
    # Flower's own evaluation would send each hospital's score in the clear.
    strategy = FedAvg(
        fraction_evaluate=0.0, min_train_nodes=node_count, min_available_nodes=node_count
    )
    arrays = ArrayRecord({name: Array(value) for name, value in weights.items()})
    round_count = config["rounds"] - config["completed_rounds"]
    result = strategy.start(grid, arrays, round_count)
    # Flower skips a round without replies, and the worker would sign the model for all rounds.
    if (trained_count := len(result.train_metrics_clientapp)) < round_count:
        raise RuntimeError(f"only {trained_count} of {round_count} rounds have trained the model")
    save_file({name: array.numpy() for name, array in result.arrays.items()}, config["model_file"])
