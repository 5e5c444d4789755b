"""`blindtune model` and `blindtune worker`: the commands of a shared model's supplier."""

from pathlib import Path
from typing import Annotated

import typer

from blindtune.cli.connection import KitOption
from blindtune.cli.logs import configure_logging
from blindtune.cli.study import NameArgument

app = typer.Typer(no_args_is_help=True, help="Sign and transfer shared models.")

KeyArgument = Annotated[Path, typer.Argument(help="The file of the supplier's private key.")]


@app.command("create-key")
def create_key(path: KeyArgument) -> None:
    """Create a supplier's key, and print the public key that sites and studies name."""
    from blindtune.crypto.model_signatures import create_signing_key, get_supplier_key

    print(get_supplier_key(create_signing_key(path)))


@app.command("public-key")
def print_public_key(path: KeyArgument) -> None:
    """Print a supplier's public key again."""
    from blindtune.crypto.model_signatures import get_supplier_key, load_signing_key

    print(get_supplier_key(load_signing_key(path)))


def run_worker(
    name: NameArgument,
    config_path: Annotated[Path, typer.Option("--config", help="The worker's file (TOML).")],
    kit: KitOption,
) -> None:
    """Train a study's joint models, one at a time, until it ends. Several workers can share it."""
    import uvloop

    from blindtune.client import AsyncClient
    from blindtune.schema.files import load_toml_file
    from blindtune.site.runtime.service import run_until_signal
    from blindtune.worker import Worker, WorkerConfig

    config = load_toml_file(config_path, WorkerConfig)
    configure_logging()

    async def serve_jobs() -> None:
        async with AsyncClient(kit) as client:
            await Worker(client, name, config, config_path.parent).serve_jobs()

    uvloop.run(run_until_signal(serve_jobs()))
