"""Helpers for scripted virtual runs."""

import numpy as np
from msgspec.structs import replace

from blindtune.coordinator.scheduling.admission import Admission
from blindtune.protocol import messages
from blindtune.protocol.records import decode_record
from blindtune.simulation.checker.liveness import WITHDRAWN
from blindtune.simulation.virtual_loop import START_TIME
from tests.deterministic.cluster import VirtualCluster
from tests.deterministic.scenario import build_scenario, build_study_spec
from tests.deterministic.verdict import verify_campaign


def build_cluster(study=None, **fields):
    """Return a cluster with one study, whose defaults `study` replaces."""
    return VirtualCluster(build_scenario(studies=(build_study_spec(**study or {}),), **fields))


def create_study(trial_count, **fields):
    """Return the fields of a study whose trials have one rung, and all run at once."""
    defaults = {"trial_count": trial_count, "concurrent_trials": trial_count, "rung_epochs": (1,)}
    return defaults | fields


def run_without_failures(cluster):
    """Run `cluster`. The verdict includes the comparison of each total with its plaintext sum."""
    verdict = verify_campaign(cluster)
    assert verdict.failures == [], verdict.failures
    return verdict


def run_with_withdrawals(cluster):
    """Allow only the open bug of `test_k_sites_in_split_groups_release_their_offers`."""
    verdict = verify_campaign(cluster)
    assert [text for text in verdict.failures if WITHDRAWN not in text] == [], verdict.failures
    return verdict


def list_events(cluster, event_type):
    events = (decode_record(payload).event for payload in cluster.log.payloads)
    return [event for event in events if isinstance(event, event_type)]


def list_times(cluster, event_type):
    logged = map(decode_record, cluster.log.payloads)
    return np.array([record.time for record in logged if isinstance(record.event, event_type)])


def list_cohorts(state):
    """Return the site indices of each released total."""
    rows = np.unpackbits(state.history["cohort"], axis=1, bitorder="little")
    return [set(np.flatnonzero(row).tolist()) for row in rows if row.any()]


def corrupt_field(message, field_name):
    data = bytes(byte ^ 1 for byte in getattr(message, field_name))
    return replace(message, **{field_name: data})


def silence_sites(cluster, site_indices, message_type, end_seconds=np.inf):
    """From its first `message_type` until `end_seconds`, each site sends nothing at all.

    `Confirm` and `Reveal` follow only if sealed shares fail, so for these steps all are lost.
    """
    silent_sites = set()
    loses_sealed_shares = message_type in (messages.Confirm, messages.Reveal)

    def intercept_message(site_index, message):
        if loses_sealed_shares and isinstance(message, messages.SealedShares):
            return None
        if site_index in site_indices and isinstance(message, message_type):
            silent_sites.add(site_index)
        is_silent = site_index in silent_sites and cluster.loop.now < START_TIME + end_seconds
        return None if is_silent else message

    cluster.network.intercept_message = intercept_message
    return silent_sites


def limit_offer_rate(monkeypatch, offers_per_second):
    """Start trials evenly, so that every plan has work."""
    offer_steps = Admission.offer_steps

    def offer_evenly(admission, lacks_round, now):
        total = int(offers_per_second * (now - START_TIME))
        count = total - getattr(admission, "offered_total", total)
        admission.offered_total, admission.window.count_free_offers = total, lambda *_: count
        return offer_steps(admission, lacks_round, now)

    monkeypatch.setattr(Admission, "offer_steps", offer_evenly)
