import re
from pathlib import Path

from prometheus_client.parser import text_string_to_metric_families

from tests.api.test_http import send_request  # noqa: F401

RULES_PATH = Path(__file__).parents[2] / "examples/prometheus/alerts.yml"


async def test_alert_rules_use_only_exported_metrics(campaign, send_request):  # noqa: F811
    _, content = await send_request("GET", "/metrics", "viewer")

    exported_names = {
        sample.name
        for family in text_string_to_metric_families(content.decode())
        for sample in family.samples
    }
    used_names = set(re.findall(r"blindtune_\w+", RULES_PATH.read_text()))
    assert used_names and used_names <= exported_names
