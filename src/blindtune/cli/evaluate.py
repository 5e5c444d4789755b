"""`blindtune evaluate`: the sites score shared models blindly."""

from pathlib import Path
from typing import Annotated

import typer

from blindtune.cli.connection import JsonOption, KitOption, open_client, print_json
from blindtune.cli.study import NameArgument, report_study
from blindtune.schema.errors import InputError


def evaluate_models(
    model: Annotated[Path, typer.Option(help="A safetensors file.")],
    trainer: Annotated[str, typer.Option(help="The sites' trainer that scores shared models.")],
    metric: Annotated[str, typer.Option(help="A built-in metric, such as auc.")],
    kit: KitOption,
    against: Annotated[Path | None, typer.Option(help="The model to compare it with.")] = None,
    key: Annotated[
        Path | None, typer.Option(help="A supplier's private key, with which to sign the models.")
    ] = None,
    name: Annotated[
        str | None, typer.Option(help="The study's name. Default: derived from the other options.")
    ] = None,
    dataset: Annotated[str | None, typer.Option(help="Default: the one with the trainer.")] = None,
    budget_fraction: Annotated[
        float, typer.Option(help="Of the privacy budgets, and of any exposure.")
    ] = 0.1,
    scoring_seconds: Annotated[
        float, typer.Option(help="The time that a typical site takes to score a model.")
    ] = 60.0,
    allow_high_noise: Annotated[
        bool, typer.Option("--allow-high-noise", help="Accept a noise above 0.1 of the range.")
    ] = False,
    dry_run: Annotated[
        bool, typer.Option("--dry-run", help="Only show the noise and the charges.")
    ] = False,
    wait: Annotated[bool, typer.Option(help="Wait for the scores.")] = True,
    as_json: JsonOption = False,
) -> None:
    """Score one or two model files on the sites' records, and report the difference.

    A repeated command returns the same result, and spends nothing. Exits with 1 without a score.
    """
    from blindtune.cli.study_tables import describe_noise_forecast
    from blindtune.client.comparison import create_comparison_spec
    from blindtune.crypto.model_signatures import load_signing_key

    paths = [model, against] if against else [model]
    fields = {
        "dataset": dataset,
        "budget_fraction": budget_fraction,
        "seconds_per_epoch": scoring_seconds,
        "allow_high_noise": allow_high_noise,
        **({} if name is None else {"name": name}),
    }
    signing_key = load_signing_key(key) if key else None
    spec = create_comparison_spec(paths, trainer, metric, signing_key, fields)
    with open_client(kit) as client:
        forecast = client.forecast_noise(spec)
        if dry_run and as_json:
            print_json(forecast)
        else:
            typer.echo(describe_noise_forecast(forecast), err=not dry_run)
        if not dry_run:
            report_study(client, client.start_comparison(spec, paths), wait, as_json)


def download_model(
    name: NameArgument,
    output: Annotated[Path, typer.Option(help="The safetensors file to write.")],
    kit: KitOption,
) -> None:
    """Download the shared model that a study recommends. It is kept for 30 days after the end."""
    with open_client(kit) as client:
        if (model := client.get_study(name).model) is None:
            raise InputError(f"study {name!r} recommends no shared model")
        client.download_model(model, output)


def upload_model(
    path: Annotated[Path, typer.Argument(help="A safetensors file.")], kit: KitOption
) -> None:
    """Store a model again that every replica has lost, and print its SHA-256."""
    with open_client(kit) as client:
        print(client.upload_model(path).digest)
