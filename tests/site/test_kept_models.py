"""A site exports the model whose confirmation was released, and loses it to no fault or edit."""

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
from blindtune.protocol.messages import NO_BYTES, NO_IDS, LogPosition, StudyEnd, Update
from blindtune.protocol.trial_table import convert_trial_ids
from blindtune.schema.errors import InputError
from blindtune.site.ledger.entries import ScoresStored, UpdateReceived
from blindtune.site.ledger.state import LedgerState
from blindtune.site.ledger.store import create_ledger_owner, open_ledger
from blindtune.site.runtime.service import create_agent_with_backend
from blindtune.site.training import model_keeper, study_store
from blindtune.site.training.checkpoints import read_manifest
from blindtune.site.training.model_migration import complete_migrated_records
from blindtune.site.training.study_record import DamagedRecordError, read_record
from blindtune.site.training.study_store import StudyStore
from blindtune.site.training.training import create_training
from tests.site.builders import BEHAVIOR_SPACE, create_policy, create_terms
from tests.support.waiting import wait_until

FORMAT_3_SAMPLE = Path(__file__).parents[1] / "stored_formats/version_3/site"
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
    monkeypatch.setattr(model_keeper, "MIN_RETRY_SECONDS", 0.02)
    monkeypatch.setattr(model_keeper, "MAX_RETRY_SECONDS", 0.1)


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


def export_model(study_name="study", **creation_ids):
    output_directory = Path(tempfile.mkdtemp(dir="."))
    StudyStore(Path("data"), creation_ids).export_model(study_name, output_directory)
    model = (output_directory / "checkpoint/model").read_text()
    description = json.loads((output_directory / "model.json").read_text())
    assert [description[key] for key in ("trial_number", "seed", "epochs")] == json.loads(model)[:3]
    return model


def get_summary():
    return StudyStore(Path("data")).summarize_studies()[-1]


async def wait_for_digest():
    store = StudyStore(Path("data"))
    await wait_until(lambda: store.list_records()[-1].find_winning_model().content_digest)


async def wait_for_model():
    await wait_until(lambda: get_summary().model_path)
    return export_model()


@pytest.mark.parametrize("winner_number", [0, 1, 19])
async def test_the_named_trial_is_exported_among_confirmations_of_one_configuration(
    open_backend, winner_number
):
    driver = await open_backend(SOURCE)
    models = [await confirm_trial(driver, number) for number in range(20)]
    end_study(driver, winner_number)
    assert export_model() == models[winner_number]
    await wait_until(lambda: len(list(Path("data/studies").glob("*/*/"))) == 1)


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


@pytest.mark.parametrize("has_trained_late", [False, True])
async def test_a_released_repeat_replaces_a_confirmation_that_the_site_lacks(
    open_backend, has_trained_late
):
    driver = await open_backend(SOURCE)
    if has_trained_late:
        driver.end_study("succeed", 1, 1, confirmation_numbers=[1])
        await wait_for_model()
    _, released_model, _ = [await confirm_trial(driver, number) for number in (2, 3, 4)]
    driver.end_study("succeed", 1, 1, confirmation_numbers=[1, 3, 4])
    assert export_model() == released_model


async def test_an_end_without_a_winner_deletes_and_exports_nothing(open_backend):
    driver = await open_backend(SOURCE)
    model = await confirm_trial(driver, 1)
    end_study(driver, 1)
    driver.backend.end_study(StudyStore(Path("data")).list_records()[0].study_id, None)
    with pytest.raises(InputError, match="it has no winner"):
        export_model()
    end_study(driver, 1)
    assert export_model() == model


async def test_a_study_that_takes_a_lost_name_has_its_own_models(open_backend):
    driver = await open_backend(SOURCE)
    lost_model = await confirm_trial(driver, 1)
    end_study(driver, 1)
    with pytest.raises(InputError, match="has not trained for"):
        export_model(study=b"new")
    driver.terms = replace(driver.terms, creation_id=b"new")
    model = await confirm_trial(driver, 1)
    end_study(driver, 1)
    assert export_model(study=b"new") == export_model() == model != lost_model
    assert export_model(study=b"") == lost_model


async def test_a_diverged_confirmation_has_no_model(open_backend):
    driver = await open_backend(SOURCE)
    await confirm_trial(driver, 1, "overflow")
    end_study(driver, 1, "overflow")
    with pytest.raises(InputError, match="diverged at this site"):
        export_model()


async def test_a_damaged_model_is_not_exported(open_backend):
    driver = await open_backend(SOURCE)
    await confirm_trial(driver, 1)
    end_study(driver, 1)
    Path(get_summary().model_path, "model").write_text("")
    with pytest.raises(InputError, match="is damaged"):
        StudyStore(Path("data")).export_model("study", Path("output"))
    assert list(Path("output").iterdir()) == []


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


@pytest.mark.parametrize("is_retrained", [False, True])
async def test_a_confirmed_model_is_exported_again_once_its_files_are_restored(
    open_backend, is_retrained
):
    driver = await open_backend(SOURCE)
    model = await confirm_trial(driver, 1)
    end_study(driver, 1)
    await driver.backend.close()
    (extra_path := Path(get_summary().model_path, ".DS_Store")).touch()
    driver = await open_backend(SOURCE, max_epochs=9 if is_retrained else 3)
    if is_retrained:
        assert await wait_for_model() != model
    end_study(driver, 1)
    extra_path.unlink()
    assert (export_model(), get_summary().problem) == (model, None)
    await driver.backend.close()
    driver = await open_backend(SOURCE)
    end_study(driver, 1)
    assert (export_model(), driver.alarms) == (model, [])
    assert not driver.backend.is_training_winner()


async def test_a_damaged_model_is_restored_from_its_remaining_checkpoint(open_backend):
    driver = await open_backend(SOURCE)
    await driver.train_trial("succeed", 1, 2, is_confirmation=True, trial_numbers=1)
    end_study(driver, 1)
    await driver.backend.close()
    shutil.rmtree(get_summary().model_path)
    driver = await open_backend(SOURCE)
    await wait_until(lambda: not driver.backend._models.unkept_confirmations)
    assert [export_model()] == list_calls()


async def test_a_model_is_kept_across_file_systems(open_backend, monkeypatch):
    def restrict_operation(operation):
        def run_operation(source, destination, **keywords):
            if ("studies" in Path(source).parts) != ("studies" in Path(destination).parts):
                raise OSError(errno.EXDEV, "Invalid cross-device link")
            return operation(source, destination, **keywords)

        return run_operation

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
    Path("data/studies").touch()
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
    StudyStore(Path("data")).export_model("study", Path("output"))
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
    StudyStore(Path("data")).export_model("study", Path("output"))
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
def deliver_end(site_kit, tmp_path, exit_stack):
    """Deliver the study's end, with trial 1 as its winner, to an agent with an edited policy."""

    async def deliver(edit_policy):
        policy = edit_policy(create_policy(tmp_path, function="trainer:train"))
        agent, backend = create_agent_with_backend(site_kit, policy, tmp_path, tmp_path / "data")
        await backend.open(None)
        exit_stack.push_async_callback(backend.close)
        end = StudyEnd(0, winner_number=1, winner_codes=np.zeros(1), winner_trial_id=1)
        agent._on_study_end(create_terms(search_space=BEHAVIOR_SPACE), end)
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


@pytest.fixture
def restart_agent(site_kit, tmp_path, exit_stack):
    """Start an agent with an edited policy, up to its first connection."""

    async def restart(edit_policy=lambda policy: policy):
        policy = edit_policy(create_policy(tmp_path, function="trainer:train"))
        agent, backend = create_agent_with_backend(site_kit, policy, tmp_path, tmp_path / "data")
        await backend.open(None)
        exit_stack.push_async_callback(backend.close)
        agent._create_core(site_kit.roster, 0, site_kit.identity_key, agent.rules, LedgerState())
        return agent

    return restart


@pytest.mark.parametrize("edit_policy", NARROWER_POLICIES.values(), ids=NARROWER_POLICIES)
async def test_the_winner_of_a_missed_study_waits_for_a_wider_policy(
    open_backend, deliver_end, restart_agent, edit_policy
):
    await (await open_backend(SOURCE)).backend.close()
    await (await deliver_end(edit_policy)).close()
    await (await restart_agent(edit_policy)).backend.close()
    assert StudyStore(Path("data")).summarize_studies() == []
    await restart_agent()
    assert [await wait_for_model()] == list_calls()
    assert list(Path("data/deferred-ends").iterdir()) == []


async def test_an_outdated_deferred_end_deletes_no_model(open_backend, deliver_end, restart_agent):
    await (await open_backend(SOURCE)).backend.close()
    await (await deliver_end(NARROWER_POLICIES["max_epochs"])).close()
    driver = await open_backend(SOURCE)
    model = await confirm_trial(driver, 2)
    end_study(driver, 2)
    await driver.backend.close()
    await restart_agent()
    assert export_model() == model


@pytest.mark.parametrize("has_former_winner", [False, True])
async def test_an_end_before_the_mount_applies_under_a_narrower_policy(
    open_backend, deliver_end, restart_agent, has_former_winner
):
    driver = await open_backend(SOURCE)
    await confirm_trial(driver, 2)
    if has_former_winner:
        end_study(driver, 2)
    model = await confirm_trial(driver, 1)
    await driver.backend.close()
    Path("data/studies").rename("volume")
    await (await deliver_end(NARROWER_POLICIES["max_epochs"])).close()
    shutil.rmtree("data/studies", ignore_errors=True)
    Path("volume").rename("data/studies")

    await restart_agent()

    assert export_model() == model


async def test_a_damaged_deferred_end_raises_an_alarm(open_backend, deliver_end, restart_agent):
    await (await open_backend(SOURCE)).backend.close()
    await (await deliver_end(NARROWER_POLICIES["max_epochs"])).close()
    (path,) = Path("data/deferred-ends").iterdir()
    path.write_bytes(path.read_bytes().replace(b"winner_number\x01", b"winner_number\x03"))
    (alarm,) = (await restart_agent())._alarms
    assert f"{path.name} is damaged" in alarm
    assert StudyStore(Path("data")).summarize_studies() == []


async def test_models_and_blocked_settings_of_format_3_survive_the_upgrade(open_backend):
    shutil.copytree(FORMAT_3_SAMPLE, "data")
    expected = json.loads(Path("data/models.json").read_text())
    assert [export_model(name) for name in ("ended", "late")] == [
        expected["ended"],
        expected["late"],
    ]

    driver = await open_backend(SOURCE)

    assert driver.health.list_problems() == ["not served with behavior = 'raise'"]
    for name in ("ended", "late", "running"):  # A lost ledger repeats every end.
        driver.terms = replace(driver.terms, name=name)
        end_study(driver, 1)
        assert export_model(name) == expected[name]
    store = StudyStore(Path("data"))
    await wait_until(lambda: all(summary.model_path for summary in store.summarize_studies()))
    assert [export_model("pending")] == list_calls()


async def test_the_upgrade_takes_seeds_and_divergences_from_the_ledger(open_backend, site_kit):
    shutil.copytree(FORMAT_3_SAMPLE, "data")
    trial_id, terms = convert_trial_ids(7, 1), create_terms(name="pending")
    trials, position = (
        (np.array([trial_id * 8]), np.array([0]), np.zeros(1)),
        LogPosition(1, bytes(32), 1),
    )
    update = Update(
        position, trial_id + 1, [terms], NO_IDS, NO_BYTES, *trials, [], trial_numbers=np.array([1])
    )
    divergence = ScoresStored(np.array([convert_trial_ids(1, 1) * 8 + 2]), np.array([np.nan]))
    async with open_ledger(Path("data"), create_ledger_owner(site_kit.roster, 0)) as ledger:
        await ledger.append_entries([divergence, UpdateReceived(update)], True)

    await open_backend(SOURCE)

    with pytest.raises(InputError, match="diverged at this site"):
        export_model("ended")
    await wait_until(
        lambda: StudyStore(Path("data")).list_records("pending")[0].find_winning_model()
    )
    assert (
        json.loads(export_model("pending"))[1]
        == create_training(terms, {}, 9, 1, True, trial_id).seed
    )


def test_a_damaged_ledger_does_not_prevent_an_export(run_cli):
    shutil.copytree(FORMAT_3_SAMPLE, "data")
    Path("data/ledger.sqlite").write_text("damaged" * 100)
    run_cli("site", "export-model", "ended", "output", "--data-directory=data")
    assert json.loads(Path("output/checkpoint/model").read_text())[-1] == "ended"


@pytest.mark.parametrize("has_files", [True, False])
async def test_the_upgrade_keeps_a_model_with_the_worst_metric_unless_it_is_empty(
    capsys, site_kit, has_files
):
    shutil.copytree(FORMAT_3_SAMPLE, "data")
    for path in list(Path("data/studies").glob("*/study.json")):
        if json.loads(path.read_text())["name"] != "ended":  # The samples share one trial id.
            shutil.rmtree(path.parent)
    store = StudyStore(Path("data"))
    if not has_files:
        Path(store.summarize_studies()[0].model_path, "model").unlink()
    trial_id, terms = convert_trial_ids(1, 1), create_terms(name="ended", metric="sensitivity@0.9")
    trials = np.array([trial_id * 8]), np.array([0]), np.zeros(1)
    position = LogPosition(1, bytes(32), 1)
    update = Update(
        position, trial_id + 1, [terms], NO_IDS, NO_BYTES, *trials, [], trial_numbers=np.array([1])
    )
    scores = ScoresStored(np.array([trial_id * 8 + 2]), np.zeros(1))
    async with open_ledger(Path("data"), create_ledger_owner(site_kit.roster, 0)) as ledger:
        await ledger.append_entries([UpdateReceived(update), scores], True)
    if not has_files:  # Before the upgraded agent's first start.
        with pytest.raises(InputError, match="diverged at this site"):
            site_commands.export_model("ended", Path("output"), Path("data"))
        assert store.list_records()[0].needs_ledger_check

    complete_migrated_records(store, Path("data/ledger.sqlite"))

    if has_files:
        assert export_model("ended") == json.loads(Path("data/models.json").read_text())["ended"]
        site_commands.export_model("ended", Path("output"), Path("data"))
        assert "worst possible score" in capsys.readouterr().err
    else:
        with pytest.raises(InputError, match="diverged at this site"):
            export_model("ended")


async def test_an_exported_model_has_the_params_that_its_trainer_got(open_backend):
    source = """
        def train(params, checkpoint_directory, **_):
            (checkpoint_directory / "model").write_text(repr(params))
            return 0.5
    """
    settings = {"fraction": {"type": "float", "low": 0, "high": 1}}
    driver = await open_backend(source, settings=settings)
    driver.terms = create_terms(search_space={"fraction": {"type": "categorical", "choices": [1]}})
    winner = create_training(driver.terms, {"fraction": 1}, 2, 1, True, trial_id=1)
    driver.backend.end_study(winner.study_id, winner)
    await wait_until(lambda: get_summary().model_path)
    StudyStore(Path("data")).export_model("study", Path("output"))
    params = json.loads(Path("output/model.json").read_text())["params"]
    assert Path("output/checkpoint/model").read_text() == "{'fraction': 1.0}"
    assert repr(params) == repr(get_summary().winner["params"]) == "{'fraction': 1.0}"


async def test_a_damaged_study_record_stops_neither_the_agent_nor_the_study(open_backend):
    driver = await open_backend(SOURCE)
    await confirm_trial(driver, 1)
    await driver.backend.close()
    (path,) = Path("data/studies").glob("*/study.json")
    path.write_bytes(damaged := path.read_bytes()[:20])
    old_models = list(path.parent.glob("*/model"))

    driver = await open_backend(SOURCE)

    assert f"{path.parent.name}/study.json is damaged" in driver.alarms[0]
    assert "is damaged" in get_summary().problem
    with pytest.raises(InputError, match="is damaged"):
        export_model()
    end_study(driver, 1)
    assert await wait_for_model() == list_calls()[-1]
    assert [item.read_bytes() for item in path.parent.glob("study.json.*")] == [damaged]
    assert old_models and all(map(Path.exists, old_models))


async def test_a_model_with_changed_bytes_is_not_exported(open_backend):
    driver = await open_backend(SOURCE)
    model = await confirm_trial(driver, 1)
    end_study(driver, 1)
    await wait_for_digest()
    Path(get_summary().model_path, "model").write_bytes(bytes(len(model)))
    with pytest.raises(InputError, match="is damaged"):
        StudyStore(Path("data")).export_model("study", Path("output"))
    await driver.backend.close()
    driver = await open_backend(SOURCE)
    await wait_until(lambda: driver.alarms)
    assert await wait_for_model() == list_calls()[1]


@pytest.mark.parametrize("is_confirmed", [False, True])
async def test_a_model_displaces_its_replacement_only_once_it_is_fully_restored(
    open_backend, is_confirmed
):
    driver = await open_backend(SOURCE)
    if is_confirmed:
        await confirm_trial(driver, 1)
    end_study(driver, 1)
    model = await wait_for_model()
    await wait_for_digest()
    await driver.backend.close()
    (path := Path(get_summary().model_path, "model")).unlink()
    driver = await open_backend(SOURCE)
    replacement = await wait_for_model()

    path.write_text(model[:5].ljust(len(model), "\0"))  # The copy has preallocated the file.
    end_study(driver, 1)

    assert Path(get_summary().model_path) != path.parent
    assert export_model() == replacement != model
    path.write_text(model)
    assert export_model() == model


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
    StudyStore(Path("data")).export_model("study", Path("output"))
    assert json.loads(Path("output/model.json").read_text())["params"] == {"behavior": "succeed"}


@pytest.mark.parametrize("has_former_winner", [False, True])
async def test_a_record_from_before_the_last_end_does_not_change_the_winner(
    open_backend, has_former_winner
):
    driver = await open_backend(SOURCE)
    await confirm_trial(driver, 1)
    if has_former_winner:
        end_study(driver, 1)
    await driver.backend.close()
    shutil.copytree("data/studies", "backup")
    driver = await open_backend(SOURCE)
    model = await confirm_trial(driver, 5, "hang")
    end_study(driver, 5, "hang")
    await driver.backend.close()

    shutil.copytree("backup", "data/studies", dirs_exist_ok=True)

    assert export_model() == model
    driver = await open_backend(SOURCE)
    assert (export_model(), driver.alarms) == (model, [])
    model = await confirm_trial(driver, 7)
    end_study(driver, 7)
    assert export_model() == model


@pytest.mark.parametrize("winner_number", [1, 5])
async def test_an_end_that_arrives_before_the_studies_are_mounted_applies_to_them(
    open_backend, winner_number
):
    driver = await open_backend(SOURCE)
    models = {1: await confirm_trial(driver, 1)}
    end_study(driver, 1)
    models[5] = await confirm_trial(driver, 5)
    await driver.backend.close()
    Path("data/studies").rename("volume")
    driver = await open_backend(SOURCE)
    end_study(driver, winner_number)
    await driver.backend.close()

    shutil.rmtree("data/studies")
    Path("volume").rename("data/studies")

    assert export_model() == models[winner_number]


async def test_a_damaged_model_is_hashed_only_once_per_change(open_backend, monkeypatch):
    driver = await open_backend(SOURCE)
    model = await confirm_trial(driver, 1)
    end_study(driver, 1)
    await wait_for_digest()
    await driver.backend.close()
    (path := Path(get_summary().model_path, "model")).write_bytes(bytes(len(model)))
    store = StudyStore(Path("data"))
    assert store.release_damaged_winner(store.list_records()[0].study_id, True) == path.parent
    compute_digest = Mock(wraps=study_store.compute_content_digest)
    monkeypatch.setattr(study_store, "compute_content_digest", compute_digest)

    store = StudyStore(Path("data"))
    assert (store.list_records()[0].models, compute_digest.call_count) == ([], 0)
    damage_time = path.stat().st_ctime_ns
    await wait_until(lambda: path.write_text(model) and path.stat().st_ctime_ns != damage_time)
    for _ in range(2):
        assert (len(store.list_records()[0].models), compute_digest.call_count) == (1, 1)


@pytest.mark.parametrize("has_hard_links", [False, True])
async def test_keeping_a_model_delays_no_report(open_backend, monkeypatch, has_hard_links):
    has_reported, waits, link_directory = threading.Event(), [], study_store.link_directory

    def copy_slowly(source, destination):
        waits.append(has_reported.wait(20))
        link_directory(source, destination)

    if not has_hard_links:
        monkeypatch.setattr(os, "link", Mock(side_effect=OSError(errno.EXDEV, "cross-device link")))
    monkeypatch.setattr(study_store, "link_directory", copy_slowly)
    driver = await open_backend(SOURCE)
    _, model = [await confirm_trial(driver, number, waits_for_model=False) for number in (1, 2)]
    end_study(driver, 2)
    has_reported.set()
    assert (await wait_for_model(), waits, driver.alarms) == (model, [True, True], [])
    await wait_until(lambda: len(list(Path("data/studies").glob("*/*/"))) == 1)
    await wait_until(lambda: not list(Path("data/checkpoints").iterdir()))


async def restart_without_studies(open_backend):
    """Return the restarted driver, and the winner's model that was deleted with `studies/`."""
    driver = await open_backend(SOURCE)
    model = await confirm_trial(driver, 1)
    end_study(driver, 1)
    await driver.backend.close()
    shutil.rmtree("data/studies")
    return await open_backend(SOURCE), model


async def test_a_missing_record_is_reported_with_the_copy_that_replaces_it(open_backend):
    driver, model = await restart_without_studies(open_backend)
    await driver.backend.close()
    (copy_path,) = Path("data/study-ends").resolve().glob("*/*.json")
    record_path = Path("data/studies", copy_path.parent.name, "study.json").resolve()

    assert ["no study.json" in alarm for alarm in driver.alarms] == [True]
    with pytest.raises(InputError) as error:
        export_model()
    for message in (str(error.value), get_summary().problem):
        assert f"{record_path} is missing" in message and str(copy_path) in message
    for arguments in ({"study_name": "other"}, {"study": b"later creation_id"}):
        with pytest.raises(InputError, match="has not trained for"):
            export_model(**arguments)

    record_path.parent.mkdir(parents=True)
    shutil.copy(copy_path, record_path)
    driver = await open_backend(SOURCE)
    assert json.loads(await wait_for_model())[:3] == json.loads(model)[:3]
    assert not any("no study.json" in alarm for alarm in driver.alarms)


@pytest.mark.xfail(strict=True, raises=InputError, reason="studies/ can be an empty mount point")
async def test_the_winner_of_a_study_without_a_record_is_trained(open_backend):
    driver, model = await restart_without_studies(open_backend)
    await wait_until(lambda: not driver.backend.is_training_winner())
    assert json.loads(export_model())[:3] == json.loads(model)[:3]


async def mount_studies_after_winner_training(open_backend, is_stopped):
    """The volume has only the model of trial 1, and hides that of the winner, trial 5."""
    driver = await open_backend(SOURCE)
    await confirm_trial(driver, 1)
    await driver.backend.close()
    Path("data/studies").rename("volume")
    driver = await open_backend(SOURCE)
    end_study(driver, 5)
    await wait_until(lambda: not driver.backend.is_training_winner())
    await wait_for_digest()
    if is_stopped:
        await driver.backend.close()
    Path("data/studies").rename("hidden")
    Path("volume").rename("data/studies")


@pytest.mark.parametrize("is_restarted", [True, False])
async def test_a_winner_that_a_mount_hides_is_trained_again(
    open_backend, monkeypatch, is_restarted
):
    monkeypatch.setattr(model_keeper, "MOUNT_POLL_SECONDS", 0.02)
    await mount_studies_after_winner_training(open_backend, is_stopped=is_restarted)
    if is_restarted:
        await open_backend(SOURCE)
    await wait_until(lambda: len(list_calls()) == 3)
    assert await wait_for_model() == list_calls()[2]
    assert json.loads(export_model())[0] == 5


async def test_a_mount_with_the_confirmed_model_causes_no_training(open_backend, monkeypatch):
    monkeypatch.setattr(model_keeper, "MOUNT_POLL_SECONDS", 0.02)
    driver = await open_backend(SOURCE)
    model = await confirm_trial(driver, 1)
    await driver.backend.close()
    Path("data/studies").rename("volume")
    driver = await open_backend(SOURCE)
    end_study(driver, 1)
    await wait_until(lambda: not driver.backend.is_training_winner())
    await wait_for_digest()
    store = driver.backend._studies
    monkeypatch.setattr(store, "get_root_id", get_root_id := Mock(wraps=store.get_root_id))

    Path("data/studies").rename("hidden")
    Path("volume").rename("data/studies")

    await wait_until(lambda: get_root_id.call_count > 3)
    assert (export_model(), driver.alarms) == (model, [])
    assert (len(list_calls()), driver.backend.is_training_winner()) == (2, False)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a merge discards no model")
async def test_an_end_before_the_mount_deletes_the_losing_models(open_backend):
    await mount_studies_after_winner_training(open_backend, is_stopped=True)
    (losing_path,) = Path("data/studies").glob("*/*/")
    await open_backend(SOURCE)
    await wait_for_model()
    assert not losing_path.exists()


async def test_a_failed_copy_delays_no_later_model(open_backend, monkeypatch):
    link_directory = study_store.link_directory

    def copy_unless_first_trial(source, destination):
        if json.loads((source / "model").read_text())[0] == 1:
            raise OSError(errno.ENOSPC, "No space left on device")
        link_directory(source, destination)

    for name in ("MIN_RETRY_SECONDS", "MAX_RETRY_SECONDS"):
        monkeypatch.setattr(model_keeper, name, 3600)
    monkeypatch.setattr(os, "link", Mock(side_effect=OSError(errno.EXDEV, "cross-device link")))
    monkeypatch.setattr(study_store, "link_directory", copy_unless_first_trial)
    driver = await open_backend(SOURCE)
    await confirm_trial(driver, 1)
    await wait_until(lambda: driver.alarms)
    model = await confirm_trial(driver, 2)
    end_study(driver, 2)
    assert await wait_for_model() == model


async def test_a_model_that_is_overwritten_before_its_digest_is_damaged(open_backend, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(StudyStore, "add_content_digest", Mock())
        driver = await open_backend(SOURCE)
        model = await confirm_trial(driver, 1)
        end_study(driver, 1)
        await driver.backend.close()
    assert export_model() == model
    shutil.copy2(path := Path(get_summary().model_path, "model"), "backup")
    write_time = path.stat().st_mtime
    await wait_until(
        lambda: path.write_bytes(bytes(len(model))) and path.stat().st_mtime > write_time + 1
    )

    with pytest.raises(InputError, match="is damaged"):
        export_model()
    driver = await open_backend(SOURCE)
    await wait_until(lambda: driver.alarms)
    assert await wait_for_model() == list_calls()[1]
    assert "was deleted or changed" in driver.alarms[0]
    shutil.copy2("backup", path)
    os.utime(path, (int(write_time), int(write_time)))  # As tar's default format restores it.
    assert export_model() == model


@pytest.mark.parametrize("previous_winner_number", [0, 3, None])
async def test_an_end_without_a_winner_withdraws_only_one_that_the_log_lacks(
    open_backend, previous_winner_number
):
    driver = await open_backend(SOURCE)
    model = await confirm_trial(driver, 0)
    end_study(driver, 0)
    extension_model = await confirm_trial(driver, 5)
    (record,) = StudyStore(Path("data")).list_records()

    driver.backend.end_study(record.study_id, None, (), previous_winner_number)

    if previous_winner_number == 0:
        assert export_model() == model
    else:
        with pytest.raises(InputError, match="it has no winner"):
            export_model()
    end_study(driver, 5)
    assert export_model() == extension_model


@pytest.mark.parametrize("winner_number", [1, 2])
@pytest.mark.parametrize("is_extended", [False, True])
async def test_a_losing_model_that_is_copied_after_a_restart_is_deleted(
    open_backend, monkeypatch, winner_number, is_extended
):
    driver = await open_backend(SOURCE)
    models = {1: await confirm_trial(driver, 1)}
    with monkeypatch.context() as patch:
        patch.setattr(study_store, "link_directory", Mock(side_effect=OSError(errno.ENOSPC, "")))
        models[2] = await confirm_trial(driver, 2)
        end_study(driver, winner_number)
        if is_extended:
            models[3] = await confirm_trial(driver, 3)
        await driver.backend.close()
    driver = await open_backend(SOURCE)
    driver.backend.end_trials(np.array(list(models)))
    await wait_until(lambda: not list(Path("data/checkpoints").iterdir()))
    assert len(list(Path("data/studies").glob("*/*/"))) == 1 + is_extended
    assert export_model() == models[winner_number]
    if is_extended:
        end_study(driver, 3)
        assert export_model() == models[3]


@pytest.mark.parametrize("delay_ns", [10**7, 0])
async def test_damage_in_the_second_of_the_save_is_detected(open_backend, monkeypatch, delay_ns):
    monkeypatch.setattr(StudyStore, "add_content_digest", Mock())
    driver = await open_backend("""
        import os
        def train(checkpoint_directory, epochs, **_):
            (checkpoint_directory / "model").write_text("weights")
            os.utime(checkpoint_directory / "model", (epochs + 0.5, epochs + 0.5))
            return 0.5
    """)
    await driver.train_trial(rung=2, is_confirmation=True)
    driver.end_study()
    path, store = Path(get_summary().model_path, "model"), StudyStore(Path("data"))
    save_time_ns = path.stat().st_mtime_ns
    os.utime(path, ns=(0, save_time_ns + 200))  # As a backup that stores mtimes as floats.
    store.export_model("study", Path("intact"))

    path.write_text("damaged")
    os.utime(path, ns=(0, save_time_ns + delay_ns))

    with pytest.raises(InputError, match="is damaged"):
        store.export_model("study", Path("output"))


async def test_an_earlier_record_loses_no_winner_that_was_kept_after_the_end(
    open_backend, monkeypatch
):
    driver = await open_backend(SOURCE)
    await confirm_trial(driver, 1)
    (path,) = Path("data/studies").glob("*/study.json")
    backup = path.read_bytes()
    with monkeypatch.context() as patch:
        patch.setattr(study_store, "link_directory", Mock(side_effect=OSError(errno.ENOSPC, "")))
        model = await confirm_trial(driver, 2)
        end_study(driver, 2)
    assert await wait_for_model() == model
    await driver.backend.close()

    path.write_bytes(backup)

    await open_backend(SOURCE)
    assert await wait_for_model() == model


async def test_a_restored_end_deletes_no_later_confirmation(open_backend):
    driver, _ = await restart_without_studies(open_backend)
    Path("data/study-ends").rename("backup")
    model = await confirm_trial(driver, 5, "hang")
    await driver.backend.close()
    Path("backup").rename("data/study-ends")

    end_study(await open_backend(SOURCE), 5, "hang")

    assert await wait_for_model() == model


async def test_a_late_mount_trains_no_winner_of_an_earlier_study(open_backend):
    """Such models would fill the file system of the ledger, below the mount point."""
    driver, model = await restart_without_studies(open_backend)
    await wait_until(lambda: not driver.backend.is_training_winner())
    assert list_calls() == [model]


async def test_pending_models_stay_in_the_checkpoints_until_the_store_recovers(open_backend):
    driver = await open_backend(SOURCE)
    Path("data/studies").touch()
    await driver.train_trial(trial_id=9)
    driver.backend.end_trials(np.array([9]))
    models = {await confirm_trial(driver, number) for number in range(4)}
    await wait_until(lambda: sorted(driver.backend.get_checkpointed_trial_ids()) == [0, 1, 2, 3])
    Path("data/studies").unlink()
    await wait_until(lambda: not list(Path("data/checkpoints").iterdir()))
    assert {path.read_text() for path in Path("data/studies").glob("*/*/model")} == models


async def test_a_model_that_is_overwritten_before_it_is_kept_is_damaged(open_backend):
    driver = await open_backend(SOURCE)
    Path("data/studies").touch()
    model = await confirm_trial(driver, 1)
    (path,) = Path("data/checkpoints").rglob("model")
    path.write_bytes(bytes(len(model)))
    Path("data/studies").unlink()
    await wait_until(lambda: not list(Path("data/checkpoints").iterdir()))
    end_study(driver, 1)

    with pytest.raises(InputError, match="is damaged"):
        StudyStore(Path("data")).export_model("study", Path("output"))


@pytest.mark.parametrize("damage", ["truncated", "overwritten", "deleted before the upgrade"])
async def test_a_damaged_model_of_format_3_is_trained_again(open_backend, damage):
    shutil.copytree(FORMAT_3_SAMPLE, "data")
    model, store = export_model("ended"), StudyStore(Path("data"))
    (path,) = (Path(item.model_path) for item in store.summarize_studies() if item.name == "ended")
    shutil.copytree(path, "backup")
    if damage == "deleted before the upgrade":
        shutil.rmtree(path)
    else:
        driver = await open_backend(SOURCE)
        await wait_until(lambda: store.list_records("ended")[0].find_winning_model().content_digest)
        await driver.backend.close()
        assert export_model("ended") == model
        (path / "model").write_bytes(bytes(len(model) * (damage == "overwritten")))
    with pytest.raises(InputError):
        export_model("ended")

    driver = await open_backend(SOURCE)

    await wait_until(lambda: "was deleted or changed" in str(driver.alarms))
    await wait_until(lambda: store.list_records("ended")[0].find_winning_model())
    assert export_model("ended") in list_calls()
    if damage != "deleted before the upgrade":  # See test_migrated_model_restores.py for that.
        shutil.copytree("backup", path, dirs_exist_ok=True)
        assert export_model("ended") == model


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="format 3 has no digest")
def test_a_model_of_format_3_that_was_damaged_before_the_upgrade_is_not_exported():
    store = StudyStore(Path(shutil.copytree(FORMAT_3_SAMPLE, "data")))
    for path in Path("data/studies").glob("*/*/model"):
        path.write_bytes(bytes(path.stat().st_size))
    with pytest.raises(InputError, match="is damaged"):
        store.export_model("ended", Path("output"))


def iterate_bit_flips(path):
    """Yield once per bit of the file, while that bit is inverted."""
    with path.open("r+b", buffering=0) as file:
        for offset, value in enumerate(file.read()):
            for bit in range(8):
                os.pwrite(file.fileno(), bytes([value ^ 1 << bit]), offset)
                yield
            os.pwrite(file.fileno(), bytes([value]), offset)


@pytest.mark.parametrize("pattern", ["studies/*/study.json", "study-ends/*/1.json"])
async def test_no_flipped_bit_changes_a_study_record_undetected(open_backend, pattern):
    driver = await open_backend(SOURCE)
    await confirm_trial(driver, 1)
    end_study(driver, 1)
    await driver.backend.close()
    (path,) = Path("data").glob(pattern)
    expected = repr(read_record(path))
    for _ in iterate_bit_flips(path):
        with contextlib.suppress(DamagedRecordError):
            assert repr(read_record(path)) == expected


async def test_no_flipped_bit_changes_a_manifest_undetected(open_backend):
    await (await open_backend(SOURCE)).train_trial()
    expected = read_manifest(directory := Path("data/checkpoints/0"))
    assert expected is not None
    for _ in iterate_bit_flips(directory / "manifest.msgpack"):
        assert read_manifest(directory) in (None, expected)


@pytest.mark.parametrize("study_name", ["late", "ended"])
@pytest.mark.parametrize("state", ["saved", "empty", "missing"])
async def test_the_upgrade_does_not_trust_a_model_without_a_score(
    capsys, site_kit, study_name, state
):
    shutil.copytree(FORMAT_3_SAMPLE, "data")
    model, store = export_model(study_name), StudyStore(Path("data"))
    (path,) = (
        Path(item.model_path) for item in store.summarize_studies() if item.name == study_name
    )
    if state == "empty":
        (path / "model").unlink()
    elif state == "missing":
        path.rename("backup")

    async with open_ledger(Path("data"), create_ledger_owner(site_kit.roster, 0)):
        complete_migrated_records(store, Path("data/ledger.sqlite"))

    if state == "missing":
        Path("backup").rename(path)
    if state == "empty":
        with pytest.raises(InputError, match="diverged at this site"):
            site_commands.export_model(study_name, Path("output"), Path("data"))
    else:
        site_commands.export_model(study_name, Path("output"), Path("data"))
        assert Path("output/checkpoint/model").read_text() == model
        assert "has no score" in capsys.readouterr().err


async def test_a_record_from_between_the_end_and_the_copy_loses_no_model(open_backend, monkeypatch):
    driver = await open_backend(SOURCE)
    with monkeypatch.context() as patch:
        patch.setattr(StudyStore, "keep_model", Mock(side_effect=OSError))
        model = await confirm_trial(driver, 1)
        end_study(driver, 1)
        await driver.backend.close()
    (path,) = Path("data/studies").glob("*/study.json")
    backup = path.read_bytes()
    driver = await open_backend(SOURCE)
    assert await wait_for_model() == model
    await driver.backend.close()

    path.write_bytes(backup)

    assert export_model() == model
