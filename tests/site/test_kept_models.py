"""Models from real trainers: their export, the policy's say, and the alarms.

`test_model_histories.py` covers the orders of ends, crashes, mounts, restores and damage.
"""

import contextlib
import errno
import json
import os
import shutil
import tempfile
import threading
from pathlib import Path
from unittest.mock import Mock

import numpy as np
import pytest
from msgspec.structs import replace

from blindtune.cli import site as site_commands
from blindtune.schema.errors import InputError
from blindtune.schema.study import ProvisionalReason, ResultStatus
from blindtune.site.ledger.state import LedgerState
from blindtune.site.ledger.store import create_ledger_owner, open_ledger
from blindtune.site.training import model_keeper, model_store, retry_queue
from blindtune.site.training.checkpoints import read_manifest
from blindtune.site.training.checksums import DamagedFileError, read_json_file
from blindtune.site.training.model_export import SiteStudies
from blindtune.site.training.model_store import Model
from blindtune.site.training.study_table import StudyRow
from blindtune.site.training.subprocess_backend import SubprocessBackend
from tests.site.backend_driver import BackendDriver
from tests.site.builders import BEHAVIOR_SPACE, create_policy, create_terms
from tests.support.waiting import wait_until

# Each training writes a model of its own, as a training on a GPU does.
SOURCE = """
    import json, time, uuid
    from pathlib import Path
    def train(params, epochs, checkpoint_directory, study_name, trial_number, seed, **_):
        model = json.dumps([trial_number, seed, epochs, uuid.uuid4().hex])
        if study_name:
            print(model, file=open("calls", "a"), flush=True)
            while Path(f"hold-{trial_number}").exists():
                time.sleep(0.01)
            assert not Path("outage").exists()
            if params["behavior"] == "overflow":
                raise OverflowError
        (checkpoint_directory / "model").write_text(model)
        return 0.5
"""


@pytest.fixture(autouse=True)
def shorten_retries(monkeypatch, tmp_path):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(retry_queue, "MIN_RETRY_SECONDS", 0.02)
    monkeypatch.setattr(retry_queue, "MAX_RETRY_SECONDS", 0.1)


def list_calls():
    return Path("calls").read_text().splitlines() if Path("calls").exists() else []


async def confirm_trial(driver, number, behavior="succeed", **keywords):
    """Train a confirmation and end its trial. Return its model."""
    await driver.train_trial(
        behavior, number, 2, is_confirmation=True, trial_numbers=number, **keywords
    )
    driver.backend.end_trials(np.array([number]))
    return list_calls()[-1]


def end_study(driver, number, behavior="succeed"):
    driver.end_study(behavior, trial_id=number, trial_number=number)


def export_model(study_name="study", creation_id=None):
    ledger = LedgerState()
    if creation_id is not None:
        ledger.catalog.add_study(create_terms(creation_id=creation_id))
    output_directory = Path(tempfile.mkdtemp(dir="."))
    SiteStudies(Path("data"), ledger).export_model(study_name, output_directory)
    model = (output_directory / "checkpoint/model").read_text()
    description = json.loads((output_directory / "model.json").read_text())
    assert [description[key] for key in ("trial_number", "seed", "epochs")] == json.loads(model)[:3]
    return model


def replace_studies_with_file():
    shutil.rmtree("data/studies")
    Path("data/studies").touch()


def get_summary():
    return SiteStudies(Path("data")).summarize_studies()[-1]


async def wait_for_model():
    await wait_until(lambda: get_summary().model_path)
    return export_model()


async def test_a_missed_winner_is_trained_with_the_seed_of_its_confirmation(open_backend):
    driver = await open_backend(SOURCE)
    missed_model = await confirm_trial(driver, 3)
    await driver.backend.close()
    shutil.rmtree("data/studies")
    driver = await open_backend(SOURCE)
    await confirm_trial(driver, 2)
    end_study(driver, 3)
    assert json.loads(await wait_for_model())[:3] == json.loads(missed_model)[:3]


async def test_a_late_former_winner_deletes_no_confirmation_of_an_extension(open_backend):
    driver = await open_backend(SOURCE, training_slots=2)
    Path("hold-2").touch()
    end_study(driver, 2)
    await wait_until(list_calls)
    model = await confirm_trial(driver, 5, "hang")
    Path("hold-2").unlink()
    await wait_for_model()
    end_study(driver, 5, "hang")
    assert export_model() == model


async def test_a_study_that_takes_a_lost_name_has_its_own_models(open_backend):
    driver = await open_backend(SOURCE)
    lost_model = await confirm_trial(driver, 1)
    end_study(driver, 1)
    with pytest.raises(InputError, match="has not trained for"):
        export_model(creation_id=b"new")
    driver.terms = replace(driver.terms, creation_id=b"new")
    model = await confirm_trial(driver, 1)
    end_study(driver, 1)
    assert export_model(creation_id=b"new") == export_model() == model != lost_model
    assert export_model(creation_id=b"") == lost_model


async def test_a_diverged_confirmation_has_no_model(open_backend):
    driver = await open_backend(SOURCE)
    await confirm_trial(driver, 1, "overflow")
    end_study(driver, 1, "overflow")
    with pytest.raises(InputError, match="diverged at this site"):
        export_model()


async def test_a_damaged_model_is_not_exported(open_backend):
    driver = await open_backend(SOURCE)
    original = await confirm_trial(driver, 1)
    end_study(driver, 1)
    (path := Path(get_summary().model_path, "model")).write_text("")
    with pytest.raises(InputError, match="is damaged"):
        SiteStudies(Path("data")).export_model("study", Path("output"))
    assert not Path("output").exists()
    path.write_text(original)
    SiteStudies(Path("data")).export_model("study", Path("output"))
    assert Path("output/checkpoint/model").read_text() == original


@pytest.mark.parametrize("is_deleted", [False, True])
async def test_a_damaged_model_is_trained_again_after_a_restart(open_backend, is_deleted):
    driver = await open_backend(SOURCE)
    model = await confirm_trial(driver, 1)
    end_study(driver, 1)
    await driver.backend.close()
    path = Path(get_summary().model_path)
    (path / "model").write_text("")
    if is_deleted:
        shutil.rmtree(path)
    driver = await open_backend(SOURCE)
    assert json.loads(await wait_for_model())[:3] == json.loads(model)[:3]
    assert (path.exists(), len(driver.alarms)) == (not is_deleted, 1)


async def test_a_damaged_model_is_restored_from_its_remaining_checkpoint(open_backend):
    driver = await open_backend(SOURCE)
    await driver.train_trial("succeed", 1, 2, is_confirmation=True, trial_numbers=1)
    end_study(driver, 1)
    await driver.backend.close()
    shutil.rmtree(get_summary().model_path)
    driver = await open_backend(SOURCE)
    await wait_until(lambda: not driver.backend.models.unkept_confirmations)
    assert [export_model()] == list_calls()


async def test_a_model_is_kept_across_file_systems(open_backend, monkeypatch):
    def restrict_operation(operation):
        def run_operation(source, destination, **keywords):
            if ("studies" in Path(source).parts) != ("studies" in Path(destination).parts):
                raise OSError(errno.EXDEV, "Invalid cross-device link")
            return operation(source, destination, **keywords)

        return run_operation

    Path("data/studies").mkdir(parents=True)
    for name in ("rename", "link"):
        monkeypatch.setattr(os, name, restrict_operation(getattr(os, name)))
    driver = await open_backend(SOURCE)
    model = await confirm_trial(driver, 1)
    end_study(driver, 1)
    assert (await wait_for_model(), driver.alarms) == (model, [])


@pytest.mark.parametrize("is_restarted", [False, True])
async def test_a_model_that_cannot_be_kept_raises_an_alarm_and_outlasts_its_trial(
    open_backend, is_restarted
):
    driver = await open_backend(SOURCE)
    replace_studies_with_file()
    model = await confirm_trial(driver, 1)
    assert "cannot keep the model" in driver.alarms[0]
    if is_restarted:
        await driver.backend.close()
        driver = await open_backend(SOURCE)
        driver.backend.end_trials(np.array([1]))
    Path("data/studies").unlink()
    end_study(driver, 1)
    assert [await wait_for_model()] == list_calls() == [model]
    await wait_until(lambda: not list(Path("data/checkpoints").iterdir()))


async def test_a_transient_read_error_loses_no_model(open_backend, monkeypatch):
    driver, read_bytes = await open_backend(SOURCE), Path.read_bytes

    def read_unless_exhausted(path):
        if path.name == "manifest.msgpack" and not driver.alarms:
            raise OSError(errno.EMFILE, "Too many open files")
        return read_bytes(path)

    monkeypatch.setattr(Path, "read_bytes", read_unless_exhausted)
    model = await confirm_trial(driver, 1)
    end_study(driver, 1)
    assert await wait_for_model() == model


async def test_resolved_links_are_exported_if_the_checkpoints_are_behind_a_link(open_backend):
    for name in ("data", "disk"):
        Path(name).mkdir()
    Path("data/checkpoints").symlink_to("../disk")
    driver = await open_backend("""
        def train(checkpoint_directory, completed_epochs, **_):
            (path := checkpoint_directory / "weights").write_text("weights")
            if not completed_epochs:
                (checkpoint_directory / "latest").symlink_to(path.resolve())
            return 0.5
    """)
    await driver.train_trial(rung=2, is_confirmation=True)
    driver.end_study()
    SiteStudies(Path("data")).export_model("study", Path("output"))
    assert Path("output/checkpoint/latest").read_text() == "weights"


@pytest.mark.parametrize("is_confirmed", [False, True])
async def test_a_relative_link_out_of_the_checkpoint_resolves_in_the_export(
    open_backend, is_confirmed
):
    for name in ("data", "disk"):
        Path(name).mkdir()
    Path("data/checkpoints").symlink_to("../disk")
    Path("pretrained").write_text("weights")
    driver = await open_backend("""
        import os
        def train(checkpoint_directory, completed_epochs, **_):
            if not completed_epochs:
                (directory := checkpoint_directory.resolve() / "encoder").mkdir()
                (directory / "base").symlink_to(os.path.relpath("pretrained", directory))
                (directory / "latest").symlink_to("../encoder/base")
            return 0.5
    """)
    if is_confirmed:
        await driver.train_trial(rung=2, is_confirmation=True)
    driver.end_study()
    await wait_until(lambda: get_summary().model_path)
    SiteStudies(Path("data")).export_model("study", Path("output"))
    assert Path("output/checkpoint/encoder/latest").read_text() == "weights"
    assert Path("output/checkpoint/encoder/latest").readlink() == Path("../encoder/base")


async def test_a_failed_training_of_the_winner_is_shown_and_retried(open_backend):
    driver = await open_backend(SOURCE)
    Path("outage").touch()
    end_study(driver, 1)
    await wait_until(lambda: driver.alarms)
    assert "cannot train the winner" in driver.alarms[0]
    with pytest.raises(InputError, match="will be retried: the trainer exited with code 1"):
        export_model()
    Path("outage").unlink()
    assert await wait_for_model() == list_calls()[-1]


NARROWER_POLICIES = {
    "allowed_studies": lambda policy: replace(policy, allowed_studies=("other",)),
    "not in the policy": lambda policy: replace(policy, trainers={}),
    "`when` condition": lambda policy: edit_trainer(
        policy,
        settings={
            "kind": {"type": "categorical", "choices": ["a"]},
            "behavior": BEHAVIOR_SPACE["behavior"] | {"when": {"kind": ["a"]}},
        },
    ),
    "max_epochs": lambda policy: edit_trainer(policy, max_epochs=3),
    "behavior": lambda policy: edit_trainer(
        policy, settings={"behavior": {"type": "categorical", "choices": ["hang"]}}
    ),
}


def edit_trainer(policy, **changes):
    return replace(policy, trainers={"model": replace(policy.trainers["model"], **changes)})


@pytest.fixture
def deliver_end(tmp_path, exit_stack):
    """Deliver the study's end, with trial 1 as its winner, to a site with an edited policy."""

    async def deliver(edit_policy):
        policy = edit_policy(create_policy(tmp_path, function="trainer:train"))
        driver = BackendDriver(create_policy(tmp_path, function="trainer:train"), tmp_path)
        backend = SubprocessBackend(
            policy, tmp_path, tmp_path / "data", print, get_ledger=lambda: driver.ledger
        )
        await backend.open(None)
        exit_stack.push_async_callback(backend.close)
        driver.backend = backend
        end_study(driver, 1)
        await driver.wait_until_reconciled()
        return backend

    return deliver


@pytest.mark.parametrize("edit_policy", NARROWER_POLICIES.values(), ids=NARROWER_POLICIES)
async def test_a_narrower_policy_keeps_the_confirmed_model(open_backend, deliver_end, edit_policy):
    driver = await open_backend(SOURCE)
    model = await confirm_trial(driver, 1)
    await driver.backend.close()
    await deliver_end(edit_policy)
    assert export_model() == model


@pytest.mark.parametrize(("expected", "edit_policy"), NARROWER_POLICIES.items())
async def test_a_new_winner_outside_the_policy_replaces_the_former_and_waits_for_a_wider_policy(
    open_backend, deliver_end, expected, edit_policy
):
    driver = await open_backend(SOURCE)
    former_model = await confirm_trial(driver, 0, "hang")
    end_study(driver, 0, "hang")
    await driver.backend.close()
    backend = await deliver_end(edit_policy)
    await wait_until(lambda: get_summary().problem)
    with pytest.raises(InputError, match=f"the policy does not allow its training: .*{expected}"):
        export_model()
    await backend.close()
    assert list_calls() == [former_model]
    await open_backend(SOURCE)
    assert json.loads(await wait_for_model())[0] == 1


async def test_a_site_that_missed_the_whole_study_trains_the_winner(open_backend, deliver_end):
    await (await open_backend(SOURCE)).backend.close()
    await deliver_end(lambda policy: policy)
    assert [await wait_for_model()] == list_calls()


@pytest.mark.parametrize("edit_policy", NARROWER_POLICIES.values(), ids=NARROWER_POLICIES)
async def test_the_winner_of_a_missed_study_waits_for_a_wider_policy(
    open_backend, deliver_end, edit_policy
):
    await (await open_backend(SOURCE)).backend.close()
    await (await deliver_end(edit_policy)).close()
    assert "the policy does not allow" in get_summary().problem and not list_calls()
    await open_backend(SOURCE)
    assert [await wait_for_model()] == list_calls()


async def test_the_winner_of_a_declined_study_is_not_trained_although_its_settings_are_allowed(
    open_backend, deliver_end
):
    await (await open_backend(SOURCE)).backend.close()
    settings = {"behavior": {"type": "categorical", "choices": ["succeed"]}}
    await deliver_end(lambda policy: edit_trainer(policy, settings=settings))
    assert "the policy does not allow" in get_summary().problem and not list_calls()


async def test_the_export_shows_the_status_of_the_result(open_backend, site_kit, run_cli, capsys):
    driver = await open_backend(SOURCE)
    model = await confirm_trial(driver, 1)
    async with open_ledger(Path("data"), create_ledger_owner(site_kit.roster, 0)):
        pass
    provisional = {
        "result_status": ResultStatus.PROVISIONAL,
        "result_reasons": (ProvisionalReason.LATE_SITES,),
        "is_result_accepted": False,
    }
    confirmed = provisional | {"result_status": ResultStatus.CONFIRMED, "result_reasons": ()}
    for label, fields, warning in [
        (
            "provisional",
            provisional,
            "warning: the result of study 'study' is provisional (late_sites)\n",
        ),
        ("provisional and accepted", provisional | {"is_result_accepted": True}, ""),
        ("confirmed", confirmed, ""),
    ]:
        driver.end_study("succeed", 1, 1, **fields)
        await driver.wait_until_reconciled()
        site_commands.export_model("study", Path(label), Path("data"))
        assert capsys.readouterr().err == warning
        assert Path(label, "checkpoint/model").read_text() == model
        description = json.loads(Path(label, "model.json").read_text())
        assert {key: description[key] for key in fields} == json.loads(json.dumps(fields))
        listing = run_cli("site", "studies", "--data-directory=data")
        assert listing.rstrip().endswith(f"trial 1, kept, {label}")
    assert list_calls() == [model]


async def test_a_model_keeps_its_local_score_out_of_the_export(open_backend):
    driver = await open_backend(SOURCE)
    await confirm_trial(driver, 1)
    end_study(driver, 1)
    assert SiteStudies(Path("data")).export_model("study", Path("output")).model.scores == (0.5,)
    assert "0.5" not in Path("output/model.json").read_text()


async def test_an_empty_mount_point_gets_no_model_until_it_is_marked(open_backend, monkeypatch):
    """The models would fill the file system of the ledger."""
    monkeypatch.setattr(model_keeper, "MOUNT_POLL_SECONDS", 0.02)
    driver = await open_backend(SOURCE)
    model = await confirm_trial(driver, 1)
    end_study(driver, 1)
    await driver.backend.close()
    Path("data/studies").rename("volume")
    Path("data/studies").mkdir()

    driver = await open_backend(SOURCE)
    await driver.wait_until_reconciled()

    assert ["studies/.mounted" in alarm for alarm in driver.alarms] == [True]
    assert (list_calls(), list(Path("data/studies").iterdir())) == ([model], [])
    with pytest.raises(InputError, match="mount or restore it"):
        export_model()
    Path("data/studies/.mounted").touch()
    assert json.loads(await wait_for_model())[:3] == json.loads(model)[:3]


@pytest.mark.parametrize("winner_number", [1, 5])
async def test_a_mount_under_a_running_agent_is_reconciled(
    open_backend, monkeypatch, winner_number
):
    """The volume has only the model of trial 1, and hides a winner that the site has trained."""
    monkeypatch.setattr(model_keeper, "MOUNT_POLL_SECONDS", 0.02)
    driver = await open_backend(SOURCE)
    model = await confirm_trial(driver, 1)
    await driver.backend.close()
    Path("data/studies").rename("volume")
    driver = await open_backend(SOURCE)
    end_study(driver, winner_number)
    await driver.wait_until_reconciled()

    Path("data/studies").rename("hidden")
    Path("volume").rename("data/studies")

    models = driver.backend.models
    await wait_until(lambda: models._root_id == models._store.get_root_id())
    await driver.wait_until_reconciled()
    assert [export_model()] == ([model] if winner_number == 1 else list_calls()[2:])
    assert (len(list(Path("data/studies").glob("*/*/"))), driver.alarms) == (1, [])
    assert len(list_calls()) == 2 + (winner_number == 5)


async def test_a_damaged_model_is_hashed_only_once_per_change(open_backend, monkeypatch):
    driver = await open_backend(SOURCE)
    content = await confirm_trial(driver, 1)
    await driver.backend.close()
    studies = SiteStudies(Path("data"))
    (model,) = studies.read_models(studies.rows[0].study_id)
    (path := studies.store.get_path(model) / "model").write_bytes(bytes(len(content)))
    compute_digest = Mock(wraps=model_store.compute_content_digest)
    monkeypatch.setattr(model_store, "compute_content_digest", compute_digest)

    for _ in range(2):
        assert (studies.store.is_intact(model), compute_digest.call_count) == (False, 1)
    damage_time = path.stat().st_ctime_ns
    await wait_until(lambda: path.write_text(content) and path.stat().st_ctime_ns != damage_time)
    for _ in range(2):
        assert (studies.store.is_intact(model), compute_digest.call_count) == (True, 2)


@pytest.mark.parametrize("has_opt_out", [False, True])
async def test_a_deleted_study_directory_is_trained_again_unless_it_has_an_opt_out(
    open_backend, has_opt_out
):
    driver = await open_backend(SOURCE)
    model = await confirm_trial(driver, 1)
    end_study(driver, 1)
    await driver.backend.close()
    shutil.rmtree(directory := Path(get_summary().model_path).parent)
    if has_opt_out:
        directory.mkdir()
        (directory / "no-model").touch()

    driver = await open_backend(SOURCE)
    await driver.wait_until_reconciled()

    if has_opt_out:
        assert (list_calls(), driver.alarms) == ([model], [])
        assert get_summary().problem.endswith("no-model exists")
    else:
        assert json.loads(export_model())[:3] == json.loads(model)[:3]


@pytest.mark.parametrize("pattern", ["study-table/*.json", "studies/*/*.model.json"])
async def test_a_damaged_row_or_description_raises_an_alarm_and_deletes_no_model(
    open_backend, pattern
):
    driver = await open_backend(SOURCE)
    await confirm_trial(driver, 1)
    await driver.backend.close()
    (path,), (model_path,) = Path("data").glob(pattern), Path("data").glob("studies/*/*/model")
    path.write_bytes(path.read_bytes()[:20])

    driver = await open_backend(SOURCE)
    await driver.wait_until_reconciled()

    assert [f"{path} is damaged" in alarm for alarm in driver.alarms] == [True]
    end_study(driver, 1)
    assert await wait_for_model() == list_calls()[-1]
    assert model_path.exists()


async def test_the_row_of_a_later_release_is_refused(open_backend):
    await confirm_trial(await open_backend(SOURCE), 1)
    Path("data/study-table/later.json").write_text('{"format_version": 99}')
    with pytest.raises(InputError, match="format_version = 99, above 5; upgrade"):
        export_model()


async def test_an_exported_model_has_the_params_that_its_trainer_got(open_backend):
    source = """
        def train(params, checkpoint_directory, **_):
            (checkpoint_directory / "model").write_text(repr(params))
            return 0.5
    """
    settings = {"fraction": {"type": "float", "low": 0, "high": 1}}
    driver = await open_backend(source, settings=settings)
    driver.terms = create_terms(search_space={"fraction": {"type": "categorical", "choices": [1]}})
    driver.end_study({"fraction": 1})
    await wait_until(lambda: get_summary().model_path)
    SiteStudies(Path("data")).export_model("study", Path("output"))
    params = json.loads(Path("output/model.json").read_text())["params"]
    assert Path("output/checkpoint/model").read_text() == "{'fraction': 1.0}"
    assert repr(params) == repr(get_summary().winner["params"]) == "{'fraction': 1.0}"


@pytest.mark.parametrize("has_repeat", [False, True])
async def test_a_model_with_mostly_nan_predictions_is_the_last_choice(
    open_backend, site_kit, capsys, has_repeat
):
    source = """
        def train(checkpoint_directory, trial_number, **_):
            (checkpoint_directory / "model").write_text(str(trial_number))
            nan_count = 99 * (trial_number == 1)
            predictions = [float("nan")] * nan_count + [0.9] * (100 - nan_count)
            return dict(predictions=predictions, labels=[1] * 100)
    """
    driver = await open_backend(source, metrics=("accuracy",))
    driver.terms = replace(driver.terms, metric="accuracy")
    for number in (numbers := [1, 2][: 1 + has_repeat]):
        await driver.train_trial("succeed", number, 2, is_confirmation=True, trial_numbers=number)
    driver.end_study("succeed", 1, 1, confirmation_numbers=numbers)
    async with open_ledger(Path("data"), create_ledger_owner(site_kit.roster, 0)):
        site_commands.export_model("study", Path("output"), Path("data"))
    assert Path("output/checkpoint/model").read_text() == str(numbers[-1])
    assert ("diverged" in capsys.readouterr().err) != has_repeat


async def test_the_settings_are_exported_for_a_trainer_that_never_saves(open_backend):
    driver = await open_backend("def train(**_): return 0.5")
    await driver.train_trial(rung=2, is_confirmation=True)
    driver.end_study()
    SiteStudies(Path("data")).export_model("study", Path("output"))
    assert json.loads(Path("output/model.json").read_text())["params"] == {"behavior": "succeed"}


@pytest.mark.parametrize("has_hard_links", [False, True])
async def test_keeping_a_model_delays_no_report(open_backend, monkeypatch, has_hard_links):
    has_reported, waits, link_directory = threading.Event(), [], model_store.link_directory

    def copy_slowly(source, destination):
        waits.append(has_reported.wait(20))
        link_directory(source, destination)

    if not has_hard_links:
        monkeypatch.setattr(os, "link", Mock(side_effect=OSError(errno.EXDEV, "cross-device link")))
    monkeypatch.setattr(model_store, "link_directory", copy_slowly)
    driver = await open_backend(SOURCE)
    _, model = [await confirm_trial(driver, number, waits_for_model=False) for number in (1, 2)]
    end_study(driver, 2)
    has_reported.set()
    assert (await wait_for_model(), waits, driver.alarms) == (model, [True, True], [])
    await wait_until(lambda: len(list(Path("data/studies").glob("*/*/"))) == 1)
    await wait_until(lambda: not list(Path("data/checkpoints").iterdir()))


async def test_a_failed_copy_delays_no_later_model(open_backend, monkeypatch):
    link_directory = model_store.link_directory

    def copy_unless_first_trial(source, destination):
        if json.loads((source / "model").read_text())[0] == 1:
            raise OSError(errno.ENOSPC, "No space left on device")
        link_directory(source, destination)

    for name in ("MIN_RETRY_SECONDS", "MAX_RETRY_SECONDS"):
        monkeypatch.setattr(retry_queue, name, 3600)
    monkeypatch.setattr(os, "link", Mock(side_effect=OSError(errno.EXDEV, "cross-device link")))
    monkeypatch.setattr(model_store, "link_directory", copy_unless_first_trial)
    driver = await open_backend(SOURCE)
    await confirm_trial(driver, 1)
    await wait_until(lambda: driver.alarms)
    model = await confirm_trial(driver, 2)
    end_study(driver, 2)
    assert await wait_for_model() == model


async def test_a_model_that_is_overwritten_before_it_is_kept_is_damaged(open_backend):
    driver = await open_backend(SOURCE)
    replace_studies_with_file()
    model = await confirm_trial(driver, 1)
    (path,) = Path("data/checkpoints").rglob("model")
    path.write_bytes(bytes(len(model)))
    Path("data/studies").unlink()
    await wait_until(lambda: not list(Path("data/checkpoints").iterdir()))
    end_study(driver, 1)

    with pytest.raises(InputError, match="is damaged"):
        SiteStudies(Path("data")).export_model("study", Path("output"))


def iterate_bit_flips(path):
    """Yield once per bit of the file, while that bit is inverted."""
    with path.open("r+b", buffering=0) as file:
        for offset, value in enumerate(file.read()):
            for bit in range(8):
                os.pwrite(file.fileno(), bytes([value ^ 1 << bit]), offset)
                yield
            os.pwrite(file.fileno(), bytes([value]), offset)


@pytest.mark.parametrize(
    ("pattern", "struct_type"),
    [("study-table/*.json", StudyRow), ("studies/*/*.model.json", Model)],
)
async def test_no_flipped_bit_changes_a_row_or_a_description_undetected(
    open_backend, pattern, struct_type
):
    driver = await open_backend(SOURCE)
    await confirm_trial(driver, 1)
    end_study(driver, 1)
    await driver.backend.close()
    (path,) = Path("data").glob(pattern)
    expected = read_json_file(path, struct_type)
    for _ in iterate_bit_flips(path):
        with contextlib.suppress(DamagedFileError):
            assert read_json_file(path, struct_type) == expected


async def test_no_flipped_bit_changes_a_manifest_undetected(open_backend):
    await (await open_backend(SOURCE)).train_trial()
    expected = read_manifest(directory := Path("data/checkpoints/0"))
    assert expected is not None
    for _ in iterate_bit_flips(directory / "manifest.msgpack"):
        assert read_manifest(directory) in (None, expected)
