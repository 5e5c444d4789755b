"""`blindtune test-webhook`, and the option that names a webhook's file."""

import time
import uuid
from pathlib import Path
from typing import Annotated

import typer

WebhookOption = Annotated[
    Path | None, typer.Option("--webhook", help="A TOML file with a webhook's url and secret.")
]


def send_test_event(path: Annotated[Path, typer.Argument(help="The webhook's TOML file.")]) -> None:
    """Send one signed event of the type `test` to a webhook."""
    import asyncio

    from blindtune.deployment.webhook import WebhookEvent, load_webhook

    event = WebhookEvent(uuid.uuid4().hex, "test", time.time(), "A test from blindtune.", {})
    asyncio.run(load_webhook(path).send_event(event))
    print("The receiver has acknowledged the event.")
