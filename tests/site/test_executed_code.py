"""A score comes from code that the study's version covers, and that has passed its check."""

import asyncio
import os
import shutil
import sys
import zipfile

import pytest
from msgspec.structs import replace

from blindtune.site.policy import SitePolicy
from blindtune.site.trainer_policy import TrainerPolicy
from blindtune.site.training import trainer_code
from blindtune.site.training.subprocess_backend import SubprocessBackend
from blindtune.site.training.trainer_health import clear_blocked_regions
from tests.shared_models.support import TRAINER_ID, create_scorer, create_site
from tests.site.backend_driver import FAILURE, INTERRUPTION, BackendDriver
from tests.site.test_trainer_changes import pin_current_version
from tests.site.test_trainer_digest import write_files
from tests.support.waiting import wait_until

SETTINGS = {"x": {"type": "float", "low": 0.0, "high": 1.0}}
PARAMS = {"x": 0.5}
FUNCTION = {"function": "train:train"}
SCRIPT = "import os\n{}\nopen(os.environ['BLINDTUNE_SCORE_FILE'], 'w').write(str(score))"
PYTHON = {"environment": {"PYTHON": sys.executable}}


def create_function(statements):
    return f"import os, subprocess, sys\ndef train(params, **_):\n {statements}\n return score"


@pytest.fixture(autouse=True)
def disable_polling(monkeypatch):
    monkeypatch.setattr(trainer_code, "POLL_INTERVAL_SECONDS", 3600)
    monkeypatch.delenv("PYTHONDONTWRITEBYTECODE", raising=False)


@pytest.fixture
def directory(tmp_path):
    (tmp_path / "site").mkdir()
    return tmp_path / "site"


@pytest.fixture
def open_site(directory, exit_stack):
    async def open_with(fields, previous_fields=None):
        trainers = {"model": TrainerPolicy(settings=SETTINGS, max_epochs=9, **fields)}
        if previous_fields:
            trainers["v1"] = replace(
                trainers["model"], previous_version_of="model", **previous_fields
            )
        policy = SitePolicy(epsilon=3, validation_records=100, trainers=trainers)
        driver = BackendDriver(policy, directory)
        await driver.backend.open(driver)
        exit_stack.push_async_callback(driver.backend.close)
        pin_current_version(driver)
        return driver

    return open_with


COPY = {"code_directory": "v1"}
RUN_STEP = "score = float(subprocess.check_output([sys.executable, {}]))"
LAUNCHER = {"run.sh": 'cat ../records >/dev/null && exec "$PYTHON" train.py'}
# The entry's fields, those that step 2 changes, and the code. The update replaces each 0.8.
UPDATES = {
    "import": (
        FUNCTION,
        COPY,
        {"train.py": create_function("from a import score"), "a.py": "score = 0.8"},
    ),
    "script in a subprocess": (
        FUNCTION,
        COPY,
        {"train.py": create_function(RUN_STEP.format("'step.py'")), "step.py": "print(0.8)"},
    ),
    "module in a subprocess": (
        FUNCTION,
        COPY,
        {"train.py": create_function(RUN_STEP.format("'-m', 'p.step'")), "p/step.py": "print(0.8)"},
    ),
    "code_files and site_files": (
        FUNCTION | {"code_files": ("*.yaml", "p"), "site_files": ("local.py",)},
        COPY,
        {
            "train.py": create_function(
                "import local; open('records'); assert os.listdir('p') == ['a.txt']; "
                "score = float(open('config.yaml').read())"
            ),
            "config.yaml": "0.8",
            "p/a.txt": "",
            "local.py": "",
        },
    ),
    "launcher by its path": (
        PYTHON | {"command": ("sh", "run.sh")},
        {"command": ("sh", "v1/run.sh")},
        LAUNCHER | {"train.py": SCRIPT.format("score = 0.8")},
    ),
    "launcher by code_directory": (
        PYTHON | {"command": ("sh", "run.sh")},
        COPY,
        LAUNCHER | {"train.py": SCRIPT.format("score = 0.8")},
    ),
    "shell scripts": (
        {"command": ("sh", "bin/run.sh")},
        {"command": ("sh", "v1/bin/run.sh")},
        {"bin/run.sh": "cd src\nsh fit.sh", "src/fit.sh": "echo 0.8 >$BLINDTUNE_SCORE_FILE"},
    ),
    "package": (
        {"command": (sys.executable, "-m", "p")},
        COPY,
        {"p/__main__.py": SCRIPT.format("from .a import score"), "p/a.py": "score = 0.8"},
    ),
    "import path": (
        {"command": (sys.executable, "train.py"), "environment": {"PYTHONPATH": "src"}},
        {"command": (sys.executable, "v1/train.py")},
        {"train.py": SCRIPT.format("from a import score"), "src/a.py": "score = 0.8"},
    ),
    "contents of code_directory": (
        FUNCTION | {"code_directory": "src", "code_files": ("*/*.yaml",)},
        COPY,
        {
            "src/train.py": create_function("score = float(open('src/a.yaml').read())"),
            "src/a.yaml": "0.8",
        },
    ),
}


@pytest.mark.parametrize("case", UPDATES)
async def test_the_documented_update_serves_each_version(open_site, directory, case):
    fields, previous_fields, files = UPDATES[case]
    write_files(directory, files | {"records": "", "../records": ""})
    await (driver := await open_site(fields)).backend.close()
    old_terms, prefix = driver.terms, fields.get("code_directory", ".") + "/"
    write_files(directory / "v1", {name.removeprefix(prefix): files[name] for name in files})
    driver = await open_site(fields, previous_fields)
    assert driver.terms.trainer_version == old_terms.trainer_version

    update = {
        name: text.replace("0.8", "0.2").replace("['a.txt']", "os.listdir('p')")
        for name, text in files.items()
    }
    write_files(directory, update | {"new.yaml": "", "p/new.txt": "", "local.py": "x = 1"})
    await driver.backend.code.refresh_snapshots()
    assert driver.backend.find_entry(old_terms) == "v1"
    assert await driver.train_trial(PARAMS) == 0.8
    pin_current_version(driver)
    await wait_until(lambda: not driver.health.error)
    assert await driver.train_trial(PARAMS, trial_id=1) == 0.2

    shutil.rmtree(directory / "v1")
    await driver.backend.code.refresh_snapshots()
    assert driver.backend.find_entry(driver.terms) == "model"


LOAD = "score = __import__('runpy').run_path(open('config').read())['score']"
HIDDEN_CODE = {
    "function": (FUNCTION, create_function(LOAD)),
    "preloaded": (FUNCTION | {"preload": True}, f"{LOAD}\ndef train(**_): return score"),
    "subprocess": (
        FUNCTION,
        create_function("score = 0.8; subprocess.run([sys.executable, open('config').read()])"),
    ),
    "command": ({"command": (sys.executable, "train.py")}, SCRIPT.format(LOAD)),
}


@pytest.mark.parametrize("case", HIDDEN_CODE)
@pytest.mark.parametrize("setting", [None, "code_files", "site_files"])
async def test_code_that_the_scan_misses_must_be_listed(open_site, directory, case, setting):
    fields, source = HIDDEN_CODE[case]
    write_files(directory, {"train.py": source, "config": "p/a.py", "p/a.py": "score = 0.8"})
    driver = await open_site(fields | ({setting: ("p",)} if setting else {}))
    if setting:
        assert await driver.train_trial(PARAMS) == 0.8
    else:
        assert not driver.health.is_offered
        assert (
            "p/a.py, which its version does not cover; list it in code_files" in driver.health.error
        )


async def test_an_archive_that_one_trial_imports_fails_it_with_an_alarm(open_site, directory):
    with zipfile.ZipFile(directory / "code.zip", "w") as archive:
        archive.writestr("archived.py", "")
    source = create_function("score = 0.8\n if params['x'] == 0.25: import archived")
    write_files(directory, {"train.py": source})
    driver = await open_site(FUNCTION | {"environment": {"PYTHONPATH": "code.zip"}})
    assert await driver.train_trial({"x": 0.25}) == FAILURE
    assert "code.zip, which its version does not cover" in driver.alarms[0]


@pytest.mark.parametrize("name", [".cache/a.py", "compiled/a.py", "data/a.py", "../temporary.py"])
async def test_generated_code_needs_no_listing(open_site, directory, name):
    write_files(directory, {"train.py": create_function(LOAD), "config": name, name: "score = 0.8"})
    environment = {"TRITON_CACHE_DIR": "compiled", "TMPDIR": str(directory.parent)}
    driver = await open_site(FUNCTION | {"environment": environment})
    assert await driver.train_trial(PARAMS) == 0.8


async def test_a_command_keeps_its_own_sitecustomize(open_site, directory):
    source = SCRIPT.format("from sitecustomize import score")
    write_files(directory, {"train.py": source, "lib/sitecustomize.py": "score = 0.8"})
    fields = {"command": (sys.executable, "train.py"), "environment": {"PYTHONPATH": "lib"}}
    assert await (await open_site(fields)).train_trial(PARAMS) == 0.8


@pytest.mark.parametrize("is_link", [True, False])
async def test_preloaded_code_does_not_survive_a_rollback(open_site, directory, is_link):
    source = create_function("score = 0.8\n while os.path.exists('hold'): open('held', 'w')")
    write_files(directory, {"v1/train.py": source, "v2/train.py": source.replace("0.8", "0.25")})
    current = directory / "current"

    def deploy_release(name, earlier_name):
        if is_link:
            current.unlink(missing_ok=True)
            current.symlink_to(name)
        else:
            if earlier_name:
                current.rename(directory / earlier_name)
            (directory / name).rename(current)

    deploy_release("v1", None)
    fields = FUNCTION | {"code_directory": "current", "preload": True}
    await (await open_site(fields)).backend.close()
    driver = await open_site(fields)
    driver.backend._local_queue.serve_request = lambda *_, **__: asyncio.sleep(0, False)
    (directory / "hold").touch()
    evaluation_id = driver.start_trial(PARAMS)
    await wait_until((directory / "held").exists)
    deploy_release("v2", "v1")
    (directory / "hold").unlink()
    await wait_until(lambda: evaluation_id in driver.results)
    assert driver.results[evaluation_id] == INTERRUPTION

    deploy_release("v1", "v2")
    await driver.backend.code.refresh_snapshots()
    assert await driver.train_trial(PARAMS) == 0.8
    assert not driver.charged_failures


async def test_an_edit_while_the_agent_is_stopped_leaves_no_bytecode(open_site, directory):
    for score in (0.8, 0.2):
        write_files(directory, {"train.py": create_function(f"score = {score}")})
        os.utime(directory / "train.py", (1e9, 1e9))
        driver = await open_site(FUNCTION)
        assert await driver.train_trial(PARAMS, trial_id=int(10 * score)) == score
        await driver.backend.close()


def list_offered_trainers(driver):
    (item,) = driver.backend._policy.describe_datasets().items()
    return list(driver.backend.add_versions(*item).trainers)


@pytest.mark.parametrize("is_restarted", [False, True])
async def test_changed_code_that_fails_its_check_is_not_offered(open_site, directory, is_restarted):
    write_files(directory, {"train.py": create_function("score = 0.8")})
    driver = await open_site(FUNCTION)
    old_terms = driver.terms
    write_files(directory, {"train.py": create_function("score = 80")})
    if is_restarted:
        await driver.backend.close()
        driver = await open_site(FUNCTION)
    else:
        await driver.backend.code.refresh_snapshots()
        assert driver.backend.is_suspended(replace(old_terms, trainer_version=None))
        await wait_until(lambda: "changed code failed its check" in str(driver.alarms))
    assert list_offered_trainers(driver) == []
    pin_current_version(driver)
    assert await driver.train_trial(PARAMS) == INTERRUPTION

    write_files(directory, {"train.py": create_function("score = 0.8")})
    await driver.backend.code.refresh_snapshots()
    driver.terms = old_terms
    assert list_offered_trainers(driver) == ["model"]
    assert await driver.train_trial(PARAMS) == 0.8


async def test_bounds_are_probed_after_a_change_and_after_clear_alarms(open_site, directory):
    source = create_function("score = 0.8; assert params['x'] < 0.9 or os.path.exists('fixed')")
    write_files(directory, {"train.py": create_function("score = 0.8")})
    driver = await open_site(FUNCTION)
    health = driver.health

    async def deploy_source(text):
        write_files(directory, {"train.py": text})
        await driver.backend.code.refresh_snapshots()
        await wait_until(lambda: not health.error)

    await deploy_source(source)
    assert health.is_blocked({"x": 0.95}, 1) and len(driver.alarms) == 1
    await deploy_source(create_function("score = 0.8"))
    assert not health.list_blocked_regions()

    await deploy_source(source)
    clear_blocked_regions(directory / "data")
    assert health.is_blocked({"x": 0.95}, 1)
    await wait_until(lambda: not health._record.must_repeat_probes)
    assert health.is_blocked({"x": 0.95}, 1) and len(driver.alarms) == 2
    (directory / "fixed").touch()
    clear_blocked_regions(directory / "data")
    await wait_until(lambda: not health.list_blocked_regions())


async def test_changed_code_suspends_a_scorer_until_its_check(tmp_path, start_task):
    scorer, changes = create_scorer(tmp_path, create_site(tmp_path)), []
    scorer._code.checks[TRAINER_ID] = scorer
    await scorer.check_template()
    start_task(scorer.end_suspensions(lambda: changes.append(scorer.error)))
    create_site(tmp_path, hook="labels = 2 * labels - 1")
    await scorer._code.refresh_snapshots()
    assert scorer.error
    await wait_until(lambda: "labels are not class indices" in scorer.error)
    create_site(tmp_path, hook="pass")
    await scorer._code.refresh_snapshots()
    await wait_until(lambda: changes == [None])


async def test_a_scorer_is_offered_only_once_its_template_has_passed(tmp_path, exit_stack):
    policy = create_site(tmp_path, hook="labels = 2 * labels - 1")
    backend = SubprocessBackend(policy, tmp_path, tmp_path / "data", print)
    await backend.open(None)
    exit_stack.push_async_callback(backend.close)
    (item,) = policy.describe_datasets().items()
    assert not backend.add_versions(*item).trainers
    create_site(tmp_path)
    await backend.code.refresh_snapshots()
    await wait_until(lambda: not backend.scorers[TRAINER_ID].error)
    assert list(backend.add_versions(*item).trainers) == ["joint"]


async def test_a_previous_version_must_not_read_the_current_configuration(open_site, directory):
    source = create_function(f"score = float(open('{directory}/a.yaml').read())")
    for path in (directory, directory / "v1"):
        write_files(path, {"train.py": source, "a.yaml": "0.8"})
    driver = await open_site(FUNCTION | {"code_files": ("*.yaml",)}, COPY)
    current, previous = driver.backend.health.values()
    assert current.is_offered and not previous.is_offered
    assert f"used {directory}/a.yaml, which its version does not cover" in previous.error
