"""The output of failed trainings that a site's administrator has approved for sharing."""

from typing import Annotated

import msgspec
from msgspec import Meta

from blindtune.protocol.messages.base import CreationId, Index, Message
from blindtune.schema.study import Name, PositiveInt

MAX_TRACEBACK_COUNT = 20
MAX_TRACEBACK_LENGTH = 4000


class Traceback(msgspec.Struct, frozen=True):
    """`creation_id` is that of the study's terms."""

    study_name: Name
    creation_id: CreationId
    trial_number: Index
    epochs: PositiveInt
    text: Annotated[str, Meta(max_length=MAX_TRACEBACK_LENGTH)]


class SharedTracebacks(Message, frozen=True):
    """Replaces the site's earlier ones. No message requests it.

    A site sends it to every replica, which keeps it in memory until the connection ends.
    """

    tracebacks: Annotated[list[Traceback], Meta(max_length=MAX_TRACEBACK_COUNT)]
