import time

import pytest

from blindtune.deployment import webhook as webhook_module
from blindtune.deployment.webhook import WebhookDispatcher, WebhookEvent, load_webhook
from blindtune.schema.errors import InputError
from tests.support.webhook_receiver import SECRET, SECRET_PATH, WebhookReceiver

URL = f"https://127.0.0.1{SECRET_PATH}"


@pytest.fixture
def receiver():
    with WebhookReceiver() as receiver:
        yield receiver


def create_event(event_id, event_type="alarm", age_seconds=0, text="text"):
    return WebhookEvent(event_id, event_type, time.time() - age_seconds, text, {"id": event_id})


def test_the_command_sends_a_signed_event(receiver, run_cli, tmp_path):
    path = receiver.write_file(tmp_path / "webhook.toml")
    assert "acknowledged" in run_cli("test-webhook", path)
    assert len(receiver.list_accepted("test")) == 1

    path.write_text(path.read_text().replace(SECRET, "A" * 40))
    assert "HTTP status 401" in run_cli("test-webhook", path, expected_exit_code=2)


async def test_a_rejected_event_backs_off_and_delays_no_other(receiver, tmp_path, caplog):
    dispatcher = WebhookDispatcher(load_webhook(receiver.write_file(tmp_path / "webhook.toml")))
    events = [create_event("first"), create_event("second", text="<!channel> & co")]
    receiver.choose_status = lambda event: 307 if event["data"]["id"] == "first" else 200

    assert [await dispatcher.try_delivery(event) for event in events] == [False, True]
    for _ in range(12):
        assert not await dispatcher.try_delivery(events[0])

    assert dispatcher.select_due_events(events) == events[1:]
    assert [event["text"] for event in receiver.list_accepted("alarm")] == [
        "&lt;!channel&gt; &amp; co"
    ]
    assert len(receiver.attempts) == 14  # No redirect is followed.
    assert "retrying in 2 s" in caplog.text and "retrying in 300 s" in caplog.text


async def test_unselected_and_expired_events_are_not_sent(receiver, tmp_path):
    path = receiver.write_file(tmp_path / "webhook.toml", 'events = ["study.ended"]')
    dispatcher = WebhookDispatcher(load_webhook(path))

    assert await dispatcher.try_delivery(create_event("unselected"))
    assert await dispatcher.try_delivery(create_event("expired", "study.ended", 4 * 86400))
    assert receiver.attempts == []


async def test_no_failure_logs_the_url_or_the_secret(receiver, tmp_path, caplog, monkeypatch):
    path = receiver.write_file(tmp_path / "webhook.toml")
    webhook = load_webhook(path)
    receiver.choose_status = lambda event: 12  # No valid status line.
    assert not await WebhookDispatcher(webhook).try_delivery(create_event("invalid"))
    path.write_text(path.read_text().replace("http:", "https:"))
    assert not await WebhookDispatcher(load_webhook(path)).try_delivery(create_event("tls"))
    monkeypatch.setattr(webhook_module, "REQUEST_TIMEOUT_SECONDS", 1e-9)
    assert not await WebhookDispatcher(webhook).try_delivery(create_event("timeout"))

    assert caplog.text.count("cannot deliver") == 3
    assert SECRET_PATH not in caplog.text + repr(webhook) and SECRET not in caplog.text


@pytest.mark.parametrize(
    ("text", "expected_cause"),
    [
        (f'url = "{URL}"', "missing required field `secret`"),
        (f'url = "{URL}"\nsecret = {SECRET}', "invalid TOML"),
        (f'url = {URL}\nsecret = "{SECRET}"', "invalid TOML"),
        (f'url = "{URL}"\nsecret = ["{SECRET}"]', "Expected `str`"),
        (f'url = "{URL}"\nsecret = "{SECRET[:16]}"', "at least 24 random bytes"),
        (f'url = "{URL}"\nsecret = "ä{SECRET}"', "in base64"),
        (f'url = "http://example.org{SECRET_PATH}"\nsecret = "{SECRET}"', "needs a loopback"),
        (f'url = "example.org{SECRET_PATH}"\nsecret = "{SECRET}"', "must have the form"),
        (f'url = "https://[{SECRET_PATH}"\nsecret = "{SECRET}"', "must have the form"),
        (f'url = "{URL}"\nsecret = "{SECRET}"\nevents = ["end"]', "events"),
        (f'url = "{URL}"\nsecret = "{SECRET}"\nca_file = "missing.pem"', "cannot load ca_file"),
    ],
)
def test_an_invalid_file_is_refused_without_quoting_a_secret(tmp_path, text, expected_cause):
    (path := tmp_path / "webhook.toml").write_text(text)

    with pytest.raises(InputError, match=expected_cause) as error:
        load_webhook(path)

    assert SECRET[:8] not in str(error.value) and SECRET_PATH[-8:] not in str(error.value)


@pytest.mark.parametrize(
    ("target", "expected"),
    [("/a%3Ab?c=%2F&d=%2b+", "/a%3Ab?c=%2F&d=%2b+"), ("/ä b?c=ö#d", "/%C3%A4%20b?c=%C3%B6")],
)
def test_the_url_keeps_its_escapes(tmp_path, target, expected):
    (path := tmp_path / "webhook.toml").write_text(
        f'url = "https://localhost:8443{target}"\nsecret = "{SECRET}"'
    )
    assert str(load_webhook(path).url) == f"https://localhost:8443{expected}"
