import json
import re
import subprocess
import sys
import threading
from pathlib import Path

import optuna
import pytest
from optuna.storages.journal import JournalFileBackend, JournalStorage
from typer.testing import CliRunner

from blindtune.cli import study as study_commands
from blindtune.protocol.records import RecommendationChanged, ResultUpdated, StudyStateChanged
from blindtune.schema.files import load_toml_file
from blindtune.schema.study import EndReason, Recommendation, StudySpec
from tests.api.campaign import build_spec
from tests.api.names import MARKUP_NAME, SITE_NAMES

GUIDE = (Path(__file__).parents[2] / "docs/how-to-run-studies.md").read_text(encoding="utf-8")
STUDY_FILE = re.search(r"```toml\n(.*?)```", GUIDE, re.DOTALL)[1]


def test_study_file_of_the_guide_runs_through_every_state(campaign, run_command):
    text = STUDY_FILE.replace('"chest"', '"côte"')
    Path("study.toml").write_text(text, encoding="utf-8")
    Path("windows.toml").write_text(text, encoding="utf-8-sig", newline="\r\n")
    Path("trials.toml").write_text(text[text.index("[[enqueued]]") :].replace("64", "32"))

    created = json.loads(run_command("study", "create", "study.toml", "--json"))

    assert created["spec"]["trial_count"] == 200
    assert json.loads(run_command("study", "create", "windows.toml", "--json")) == created
    assert "paused" in run_command("study", "pause", "côte")
    assert "running" in run_command("study", "resume", "côte")
    run_command("study", "enqueue", "côte", "trials.toml")
    assert len(campaign.cluster.replicas[-1].state.studies_by_name["côte"].enqueued_codes) == 2
    assert "0%, 0 of 250 trials" in run_command("study", "extend", "côte", "--trial-count", 250)
    assert "cancelled" in run_command("study", "cancel", "côte")


@pytest.mark.parametrize(
    ("old", "new", "expected"),
    [
        ("trial_count = 200", "trial_count = 0", "trial_count = 0"),
        ("trial_count", "Trial_Count", "`Trial_Count`; did you mean `trial_count`?"),
        ("trial_count", "xyz", "`xyz`; the valid keys are name, trainer, "),
        ('"maximize"', '"max"', "direction = 'max' must be one of 'maximize', 'minimize'"),
        ("low = 1e-5", "low = 0", "search_space.learning_rate.low = 0"),
        ("low = 0.0", "low = nan", "search_space.momentum.low = nan"),
        ("batch_size = 64", "batch_size = 65", "batch_size = 65"),
        ("0.1", "0,1", "line 8"),
    ],
)
def test_invalid_study_file_is_named_with_the_key(run_command, old, new, expected):
    Path("study.toml").write_text(STUDY_FILE.replace(old, new))

    error = run_command("study", "create", "study.toml", expected_exit_code=2)

    assert "study.toml" in error
    assert expected in error


def test_metric_names_ignore_letter_case(campaign, run_command):
    text = STUDY_FILE.replace('"accuracy"', '"AUC"\nreported_metrics = ["Sensitivity@0.9 "]')
    Path("study.toml").write_text(text)

    spec = load_toml_file(Path("study.toml"), StudySpec)

    assert (spec.metric, spec.reported_metrics) == ("auc", ("sensitivity@0.9",))


def test_enumerated_values_ignore_letter_case(campaign, run_command):
    text = STUDY_FILE.replace('"maximize"', '"MINIMIZE"').replace('"chest"', '"Chest"')
    Path("study.toml").write_text(text.replace('metric = "accuracy"', ""))

    created = json.loads(run_command("study", "create", "study.toml", "--json"))

    assert (created["name"], created["spec"]["direction"]) == ("Chest", "minimize")


def test_show_explains_why_a_study_makes_no_progress(cluster, campaign, client, run_command):
    assert client.get_study(MARKUP_NAME).notice is None
    campaign.add_study(
        build_spec("slow", seconds_per_epoch=0.5), 0, 1, open_count=1, abandoned_count=3
    )
    assert "seconds_per_epoch = 0.5" in run_command("study", "show", "slow")

    for replica in cluster.replicas:
        replica.apply_entries()
        replica.state.studies[-1].search_error = "MemoryError"
    assert "being retried: MemoryError" in run_command("study", "show", "slow")
    cluster.awaited_sites = [2, 7]
    assert "Waiting for hospital-2, hospital-7" in run_command("study", "show", "slow")
    cluster.connected_mask[:5] = False
    assert "Waiting for sites: 6 are connected" in run_command("study", "show", "slow")
    assert "Waiting" not in client.get_study("chest").notice


def test_show_explains_why_a_study_ended(cluster, client, run_command):
    expected_texts = {
        EndReason.FINISHED: "takes no further request",
        EndReason.TRIAL_COUNT: "completed",
        EndReason.CANCELLED: "ended without a recommendation",
        EndReason.MAX_SECONDS: "reached max_seconds = 9",
        EndReason.MAX_EPOCHS: "reached max_epochs = 40",
        EndReason.PLATEAU: "plateau_trials = 7",
        EndReason.SPACE_EXHAUSTED: "every configuration",
        EndReason.STUDY_BUDGET: "`blindtune quota list`",
        EndReason.DEADLINE_TOO_SHORT: "more than seconds_per_epoch = 60",
    }
    for index, reason in enumerate(EndReason):
        client.create_study(
            build_spec(reason.value, max_seconds=9, max_epochs=40, plateau_trials=7)
        )
        cluster.append_event(StudyStateChanged(index, reason.state, "4 sites fail", reason))

        expected = expected_texts.get(reason, "because 4 sites fail")
        assert expected in run_command("study", "show", reason.value)


def test_show_has_the_result_of_the_confirmations(confirmed_study, run_command):
    output = run_command("study", "show", confirmed_study)

    assert "Its confirmations lack hospital-9" in output
    assert re.search(r"Gain over baseline +0.1000 \(90% interval 0.0960 to 0.1040\)", output)
    assert re.search(r"dice +0.7000 .* baseline 0.6000 \(90% interval", output)


def test_show_has_the_progress_and_every_missing_site(cluster, campaign, run_command):
    result = Recommendation(0, 0.5, 0.4, 0.6, 1, tuple(range(1, 11)))
    cluster.append_event(RecommendationChanged(0, result))

    output = run_command("study", "show", "chest")

    assert re.search(r"Progress +180 of 180 trials", output)
    assert ", ".join(SITE_NAMES[1:]) in output


def test_show_says_that_the_baseline_was_not_measured(
    cluster, client, confirmed_study, run_command
):
    index = [study.name for study in client.list_studies()].index(confirmed_study)
    result = Recommendation(0, 0.9, 0.8, 1.0, confirmation_count=1)
    cluster.append_event(RecommendationChanged(index, result))
    assert "baseline is unknown" not in run_command("study", "show", confirmed_study)

    reason = EndReason.TRIAL_COUNT
    cluster.append_event(StudyStateChanged(index, reason.state, "", reason))
    assert "baseline is unknown" in run_command("study", "show", confirmed_study)


def test_confirm_runs_an_ended_study_again(cluster, client, confirmed_study, run_command):
    command = "study", "confirm", confirmed_study, "--repeats"
    assert "once it has ended" in run_command(*command, 2, expected_exit_code=2)
    index = [study.name for study in client.list_studies()].index(confirmed_study)
    reason = EndReason.TRIAL_COUNT
    cluster.append_event(StudyStateChanged(index, reason.state, "", reason))

    for repeats in (-1, 1, 101, 10**30):
        assert "repeats" in run_command(*command, repeats, expected_exit_code=2)
    assert "running" in run_command(*command, 2)


def test_status_lists_the_offers_for_which_create_refuses_a_study(campaign, run_command):
    campaign.join_sites(range(11), {"unet": ("dice",)})
    campaign.join_sites(range(7), {"unet": ("dice", "brier"), "resnet": ()})
    text = re.sub(r'trainer = ".*?"', 'trainer = "resnet"', STUDY_FILE.replace('"chest"', '"new"'))
    Path("study.toml").write_text(text)

    output = run_command("status")

    assert re.search(r"default +resnet +7 / 11 +- +hospital-7, .*hospital-10", output)
    assert re.search(r"default +unet +11 / 11 +dice +-", output)
    assert "Training slots: 75% busy" in output
    error = run_command("study", "create", "study.toml", expected_exit_code=2)
    assert "4 do not offer trainer 'resnet'" in error


def test_export_writes_through_a_link_and_refuses_an_unknown_suffix(campaign, client, run_command):
    Path("link.csv").symlink_to("target.csv")

    run_command("study", "export", "chest", "--output", "link.csv")

    assert Path("link.csv").is_symlink()
    assert Path("target.csv").read_bytes() == client.export_study("chest").encode_csv()
    error = run_command("study", "export", "chest", "--output", "out.xlsx", expected_exit_code=2)
    assert "must end in .csv or .json" in error


def test_directory_without_a_kit_gets_the_next_step(run_command):
    assert "kits/users" in run_command("status", "--kit", ".", expected_exit_code=2)
    run_command("kit", "request", "St Mary", "requested")
    assert "kit install RECEIVED_KIT requested" in run_command(
        "kit", "show", "requested", expected_exit_code=2
    )


def test_tables_print_names_as_text(campaign, client, run_command):
    client.create_study(build_spec("a\x1b[2Jb"))
    best = client.get_study("chest").recommendation

    listing = run_command("study", "list")

    assert re.search(rf"chest +completed +180 of 180 trials +0 +{best.estimate:.4f}", listing)
    assert MARKUP_NAME in listing
    assert "a\\x1b[2Jb" in listing
    assert str(best.params["learning_rate"]) in run_command("study", "show", "chest")
    assert MARKUP_NAME in run_command("status", "--sites")


def test_watch_exit_code_tells_whether_the_study_completed(
    cluster, campaign, client, run_command, monkeypatch
):
    def cancel_study():
        client.cancel_study(MARKUP_NAME)
        cluster.append_event(ResultUpdated(1))  # The mock has no search.

    monkeypatch.setattr(study_commands, "WATCH_INTERVAL_SECONDS", 0.05)
    cancellation = threading.Timer(0.5, cancel_study)
    cancellation.start()

    assert "cancelled" in run_command("study", "watch", MARKUP_NAME, expected_exit_code=1)
    assert "completed" in run_command("study", "watch", "chest")
    cancellation.join()


def test_export_formats(campaign, client, run_command):
    export = client.export_study("chest")

    run_command("study", "export", "chest", "--output", "out.JSON")
    run_command("study", "export", "chest", "--output", "out.log", "--format", "optuna")

    assert run_command("study", "export", "chest").encode() == export.encode_csv()
    assert Path("out.JSON").read_bytes() == export.encode_json()
    study = optuna.load_study(
        study_name="chest", storage=JournalStorage(JournalFileBackend("out.log"))
    )
    assert [trial.params for trial in study.trials] == campaign.params["chest"]
    error = run_command(
        "study", "export", "chest", "--output", "absent/out.csv", expected_exit_code=2
    )
    assert "cannot write absent/out.csv" in error


def test_viewer_gets_an_error_that_names_the_role(cluster, campaign, run_command):
    arguments = ("study", "cancel", "chest", "--kit", cluster.kits["viewer"].directory)

    assert "role viewer" in run_command(*arguments, expected_exit_code=2)


def test_status_exit_code_tells_whether_the_consortium_is_degraded(cluster, run_command):
    assert re.search(r"replica-2 .* leader", run_command("status"))
    cluster.connected_mask[:5] = False
    output = run_command("status", expected_exit_code=1)
    assert "6 / 11" in output
    assert "No trial starts until 8 sites are connected" in output
    cluster.connected_mask[:] = True
    cluster.stop_replica("replica-1")
    assert re.search(r"replica-1 .* error", run_command("status", expected_exit_code=1))


def test_status_fails_if_a_follower_knows_no_leader(cluster, run_command, monkeypatch):
    monkeypatch.setattr(cluster.replicas[1], "get_leader_name", lambda: None)

    assert re.search(r"replica-1 .* no leader", run_command("status", expected_exit_code=1))


def test_status_notes_sites_that_reach_only_a_follower(cluster, run_command, monkeypatch):
    monkeypatch.setattr(cluster.replicas[-1], "get_connected_mask", lambda: ~cluster.connected_mask)

    assert "The sites reach a follower" in run_command("status", expected_exit_code=1)


def test_export_log_and_dashboard_links(cluster, campaign, run_command):
    assert f"{len(cluster.entries)} log entries" in run_command("export-log", "log.sqlite")
    token = cluster.kits["researcher"].token
    assert run_command("dashboard").split() == [f"{url}/#token={token}" for url in cluster.urls]


def test_client_imports_only_base_dependencies():
    code = "import sys, blindtune.client, blindtune.cli.main; print(*sys.modules)"

    modules = subprocess.check_output([sys.executable, "-c", code], text=True).split()

    assert "aiohttp" in modules
    assert not {"grpc", "optuna", "pandas", "prometheus_client", "rich", "scipy"} & set(modules)


def test_a_name_with_decomposed_accents_is_refused(campaign, run_command):
    Path("study.toml").write_text(STUDY_FILE.replace('"chest"', r'"co\u0302te"'))
    error = run_command("study", "create", "study.toml", expected_exit_code=2)
    assert "must be in Unicode form NFC" in error


def test_create_names_the_fault_that_a_deadline_does_not_cover(campaign, run_command):
    Path("study.toml").write_text(
        "deadline_base_seconds = 12\n" + STUDY_FILE.replace('"chest"', '"short"')
    )
    result = CliRunner().invoke(study_commands.app, ["create", "study.toml", "--json"])
    assert json.loads(result.stdout)["state"] == "running"
    assert "= 12 does not cover a leader that is silently cut off" in result.stderr
