import pytest

from blindtune.audit.quota_rules import QuotaRules
from blindtune.audit.report import AuditReport
from blindtune.protocol import records
from blindtune.schema.quotas import Quota, QuotaOverride
from blindtune.schema.study import StudySpec, StudyState

SPACE = {"x": {"type": "float", "low": 0, "high": 1}}
CANCELLATION = records.StudyStateChanged(0, StudyState.CANCELLED)


def create_study(owner, fraction, **fields):
    spec = StudySpec(name="s", trainer="t", search_space=SPACE, budget_fraction=fraction, **fields)
    return records.StudyCreated(spec, (1.0,), owner=owner)


def extend_study(fraction):
    return records.StudyExtended(0, 100, fraction, 1.0, None, None, None)


def set_quota(fraction):
    return records.QuotaSet("ada", QuotaOverride(fraction), "operator")


@pytest.mark.parametrize(
    ("events", "expected_message"),
    [
        ([create_study("ada", 0.2), create_study("bob", 0.5), create_study(None, 0.9)], None),
        ([create_study("ada", 0.21)], "user 'ada' reserves 0.51"),
        ([create_study("ada", 0.1, priority=4)], "priority = 4, above max_priority = 3"),
        ([CANCELLATION, create_study("ada", 0.5)], None),
        ([extend_study(0.6)], "user 'ada' reserves 0.6"),
        ([set_quota(0.6), extend_study(0.6)], None),
        ([set_quota(0.1), extend_study(0.3)], None),
    ],
)
def test_a_share_or_priority_above_the_logged_quota_is_a_finding(events, expected_message):
    rules = QuotaRules(report := AuditReport(site_name="alder"))
    events = [records.EqualQuotaSet(Quota(0.5, 3)), create_study("ada", 0.3), *events]

    for log_index, event in enumerate(events, 1):
        rules.apply_event(log_index, event)

    assert len(report.findings) == bool(expected_message)
    for finding in report.findings:
        assert (finding.check, finding.first_index) == ("quota", len(events))
        assert expected_message in finding.message
