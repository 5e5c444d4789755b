"""An open leak. journal/decisions/record-side-channels.md shows why no agent can close it."""

import pytest

from tests.site.backend_driver import FAILURE

TRAINER = """
    def train(params, **_):
        if params["x"] > {record_value} and 0.3 < params["y"] < 0.4:
            raise ValueError
        return 0.5
"""
SETTINGS = {name: {"type": "float", "low": 0.0, "high": 1.0} for name in "xy"}


@pytest.mark.parametrize(
    "record_value",
    [
        0.62,
        pytest.param(
            0.60,
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is visible"),
        ),
    ],
)
async def test_one_record_does_not_decide_whether_a_site_reports(open_backend, record_value):
    driver = await open_backend(TRAINER.format(record_value=record_value), settings=SETTINGS)
    assert await driver.train_trial({"x": 0.61, "y": 0.35}) != FAILURE
