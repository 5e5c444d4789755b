"""Every view of a result shows its logged status, and `accept` adopts a provisional one."""

import csv
import io
import re
import shlex

import msgspec
import pytest

from blindtune.client import Client
from blindtune.coordinator.runtime.snapshot import capture_snapshot, restore_snapshot
from blindtune.crypto.redaction import SALT_SIZE
from blindtune.protocol import records
from blindtune.schema.api import AuthorizationError, StudyConflictError
from blindtune.schema.failures import FailureCause
from blindtune.schema.study import Estimate, MissingSites, ProvisionalReason
from tests.api.campaign import build_spec

FAILURE = {
    "reasons": (ProvisionalReason.FAILED_SITES,),
    "missing_sites": MissingSites(failed=(9,), down_weighted=(6, 7, 8)),
    "missing_site_indices": (6, 7, 8, 9),
}


def read_study(cluster, name):
    replica = cluster.replicas[-1]
    replica.apply_entries()
    return replica.state, replica.state.studies_by_name[name]


def test_a_failed_site_is_named_apart_from_its_group(
    campaign, confirmed_study, client, run_command
):
    campaign.end_study(confirmed_study, **FAILURE)

    best = client.get_study(confirmed_study).recommendation
    assert (best.status, best.reasons) == ("provisional", ("failed_sites",))
    assert (best.failed_sites, best.late_sites, best.offline_sites) == (["hospital-9"], [], [])
    output = run_command("study", "show", confirmed_study)
    assert "Provisional: the trainer failed at these settings at hospital-9." in output
    assert re.search(r"Down-weighted sites +hospital-6, hospital-7, hospital-8", output)
    assert "Missing" not in output
    assert re.search(r"confirmed +completed .* provisional", run_command("study", "list"))


@pytest.mark.parametrize("reason", ProvisionalReason)
def test_each_reason_has_its_own_words(campaign, confirmed_study, client, reason):
    sites = MissingSites(failed=(2,), late=(3,), offline=(4,))
    campaign.end_study(confirmed_study, reasons=(reason,), missing_sites=sites, rival_trial=7)
    expected = {
        "too_few_releases": "too few confirmations (1)",
        "baseline_not_released": "the baseline lacks confirmations",
        "failed_sites": "failed at these settings at hospital-2",
        "late_sites": "hospital-3 did not finish",
        "offline_sites": "offline: hospital-4",
        "unresolved_rival": "trial 7 may be better",
        "low_score": "chance level",
        "may_diverge": "similar settings diverged",
        "constraints_not_met": "no trial meets the constraints",
    }
    assert expected[reason] in client.get_study(confirmed_study).result_summary


@pytest.mark.parametrize("offline", [(4,), (4, 5)])
def test_a_declining_site_is_not_named_offline(
    cluster, campaign, confirmed_study, client, run_command, offline
):
    index = read_study(cluster, confirmed_study)[1].index
    campaign._append_event(
        records.StudiesDeclined(4, {index: [FailureCause.POLICY]}, [bytes(SALT_SIZE)])
    )
    reasons, sites = (ProvisionalReason.OFFLINE_SITES,), MissingSites(offline=offline)
    campaign.end_study(confirmed_study, reasons=reasons, missing_sites=sites)

    study = client.get_study(confirmed_study)
    assert study.recommendation.offline_sites == ["hospital-5"] * (5 in offline)
    assert "declined the study: hospital-4." in study.result_summary
    assert (
        ("offline" in study.result_summary) == ("study confirm" in study.notice) == (5 in offline)
    )
    assert re.search(r"Declining sites +hospital-4", run_command("study", "show", confirmed_study))


def test_a_confirmed_result_names_the_sites_that_it_does_not_cover(
    campaign, confirmed_study, client
):
    campaign.end_study(confirmed_study, reasons=(), missing_sites=MissingSites(offline=(9,)))
    study = client.get_study(confirmed_study)
    assert (study.recommendation.status, study.notice) == ("confirmed", None)
    assert "Confirmed by 1 fresh trial, for the sites other than hospital-9" in study.result_summary
    assert client.accept_result(confirmed_study).recommendation.acceptance is None


def test_a_tie_is_inconclusive_and_the_baseline_is_not_compared_with_itself(
    campaign, confirmed_study, client, run_command
):
    best = client.get_study(confirmed_study).recommendation
    tie = {"gain": Estimate(-0.014, -0.054, 0.026), "gain_trial": best.trial, "reasons": ()}
    campaign.end_study(confirmed_study, trial=best.trial + 1, is_baseline=True, **tie)

    result = client.get_study(confirmed_study).recommendation
    assert (result.gain_verdict, result.baseline_metrics) == ("inconclusive", {})
    output, number = run_command("study", "show", confirmed_study), best.original_trial
    assert re.search(
        rf"Gain of trial {number} +-0.0140 \(90% interval -0.0540 to 0.0260\): inconclusive", output
    )
    assert re.search(rf"dice +0.6000 .*, trial {number} 0.7000", output)


@pytest.mark.parametrize("count", [0, 1])
def test_a_result_of_an_earlier_release_keeps_its_values_and_is_provisional(
    campaign, confirmed_study, client, run_command, count
):
    fields = {"is_baseline": True, "gain": Estimate(0, 0, 0), "confirmation_count": count}
    campaign.end_study(confirmed_study, **fields)

    best = client.get_study(confirmed_study).recommendation
    assert (best.status, best.reasons, best.gain_verdict) == ("provisional", None, None)
    assert (best.gain, best.missing_sites) == (fields["gain"], ["hospital-9"])
    output = run_command("study", "show", confirmed_study)
    assert "Provisional: an earlier release" in output and "Gain" not in output
    assert "blindtune study confirm confirmed" in client.get_study(confirmed_study).notice
    assert client.accept_result(confirmed_study).recommendation.acceptance.user == "researcher"


def test_a_result_of_an_earlier_release_keeps_its_failed_sites(
    cluster, campaign, confirmed_study, client
):
    campaign.end_study(confirmed_study, missing_site_indices=(6, 7, 8, 9))
    for replica in cluster.replicas:
        replica.apply_entries()
        study = replica.state.studies_by_name[confirmed_study]
        trial = study.recommendation.trial
        study.progress.failed_sites = {trial: [9], trial + 1: [8]}

    study = client.get_study(confirmed_study)
    assert study.recommendation.failed_sites == ["hospital-9"]
    assert "The trainer failed at these settings at hospital-9." in study.result_summary


def test_an_acceptance_is_logged_and_reaches_the_exports_and_the_sites(
    cluster, campaign, confirmed_study, client, run_command
):
    campaign.end_study(confirmed_study, **FAILURE)
    before, end_index = client.get_study(confirmed_study), len(cluster.entries)
    assert "`blindtune study accept confirmed`" in before.notice

    assert "User researcher has accepted it" in run_command("study", "accept", confirmed_study)

    study = client.accept_result(confirmed_study)
    best = study.recommendation
    assert (study.notice, best.acceptance.user) == (None, "researcher")
    assert msgspec.structs.replace(best, acceptance=None) == before.recommendation
    state, stored = read_study(cluster, confirmed_study)
    (end,) = restore_snapshot(capture_snapshot(state)).list_study_ends(end_index)
    assert (end.study_index, end.winner_number) == (stored.index, best.trial)
    assert (end.result_status, end.is_result_accepted) == ("provisional", True)

    export = client.export_study(confirmed_study)
    expected = {
        "result_status": "provisional",
        "result_reasons": "failed_sites",
        "result_accepted_by": "researcher",
    }
    rows = csv.DictReader(io.StringIO(export.encode_csv().decode()))
    (row,) = (row for row in rows if row["result_status"])
    assert row.items() >= (expected | {"trial": str(best.trial)}).items()
    expected |= {"recommended_trial": best.trial, "original_trial": best.original_trial}
    assert export.build_optuna_study().user_attrs == expected
    assert [item.acceptance for item in export.recommendations] == [None, best.acceptance]


def test_an_acceptance_ends_when_the_study_runs_again(campaign, confirmed_study, client):
    campaign.end_study(confirmed_study, **FAILURE)
    client.accept_result(confirmed_study)
    assert client.extend_study(confirmed_study, trial_count=200).recommendation.acceptance is None
    with pytest.raises(StudyConflictError, match="accept it once it has ended"):
        client.accept_result(confirmed_study)


def test_only_a_writer_accepts_and_only_a_result(cluster, campaign, confirmed_study, client):
    campaign.end_study(confirmed_study, **FAILURE)
    with Client(cluster.kits["viewer"]) as viewer, pytest.raises(AuthorizationError):
        viewer.accept_result(confirmed_study)
    client.cancel_study(client.create_study(build_spec("empty")).name)
    with pytest.raises(StudyConflictError, match="no recommendation to accept"):
        client.accept_result("empty")


@pytest.mark.parametrize("name", ["two words", "it's; $HOME"])
def test_the_commands_of_a_notice_work_as_printed(campaign, client, run_command, name):
    campaign.add_study(build_spec(name, max_epochs=200, max_seconds=30), 1, 30)
    accept, confirm = re.findall("`blindtune (.*?)`", client.get_study(name).notice)
    assert "has accepted it" in run_command(*shlex.split(accept))
    run_command(*shlex.split(confirm))
    assert client.get_study(name).phase == "final_stage"


def test_a_study_without_slots_names_the_studies_that_hold_them(
    cluster, campaign, client, run_command
):
    campaign.add_study(build_spec("behind"), 1, 9, open_count=1, is_training=False)

    study = client.get_study("behind")
    assert (study.state, study.wait_reason, study.expected_end_time) == ("running", "slots", None)
    assert "which other studies hold" in study.notice and "=1+1" in study.notice
    assert re.search(r"behind +running \(waiting for slots\)", run_command("study", "list"))

    cluster.append_event(records.StudyQueued(2, True))
    study = client.get_study("behind")
    assert (study.state, study.phase, study.wait_reason) == ("running", "queued", "other_studies")
    assert re.search(r"behind +queued", run_command("study", "list"))
