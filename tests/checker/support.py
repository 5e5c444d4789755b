"""Runs the promise checker alone on a virtual campaign."""

import dataclasses

from blindtune.coordinator.state.campaign import CampaignState
from blindtune.simulation.checker.promises import check_promises
from tests.deterministic.verdict import build_evidence, publish_results


def run_checker(cluster, **evidence_fields):
    cluster.run_campaign()
    state = CampaignState()
    for payload in cluster.log.payloads:
        state.apply_payload(payload)
    evidence = dataclasses.replace(build_evidence(cluster), **evidence_fields)
    return check_promises(evidence, lambda: publish_results(cluster, state))


def find_violations(cluster, **evidence_fields):
    """Run `cluster`, and return what the checker reports, as one text."""
    return "\n".join(run_checker(cluster, **evidence_fields).violations)
