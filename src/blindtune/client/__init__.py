"""The typed client of the HTTP API, for scripts, notebooks and asyncio programs."""

from blindtune.client.asynchronous import AsyncClient
from blindtune.client.blocking import Client
from blindtune.client.export import StudyExport
from blindtune.schema.life_cycle import StudyPhase
from blindtune.schema.requests import EvaluationFailedError
from blindtune.schema.study import ResultStatus, StudySpec, StudyState

__all__ = [
    "AsyncClient",
    "Client",
    "EvaluationFailedError",
    "ResultStatus",
    "StudyExport",
    "StudyPhase",
    "StudySpec",
    "StudyState",
]
