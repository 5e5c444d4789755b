import os
import threading
from concurrent.futures import Future

import pytest

from tests.api.campaign import build_spec


def test_close_ends_the_call_of_another_thread(client, monkeypatch):
    client.create_study(build_spec())
    get_study, is_waiting, result = client._client.get_study, threading.Event(), Future()
    monkeypatch.setattr(
        client._client, "get_study", lambda name: is_waiting.set() or get_study(name)
    )

    def wait_for_study():
        try:
            result.set_result(client.wait_for_study("chest"))
        except RuntimeError as error:
            result.set_exception(error)

    threading.Thread(target=wait_for_study, daemon=True).start()
    assert is_waiting.wait(60)
    client.close()
    with pytest.raises(RuntimeError, match="closed Client"):
        result.result(60)


def test_a_client_of_another_process_raises_instead_of_waiting(client, monkeypatch):
    monkeypatch.setattr(client, "_process_id", os.getppid())
    with pytest.raises(RuntimeError, match="create a Client in this process"):
        client.list_studies()
