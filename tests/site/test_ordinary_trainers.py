"""The log of executed files refuses no ordinary trainer, and excuses none of its own code."""

import hashlib
import os
import subprocess
import sys
import zipfile

import pytest

from blindtune.site.training.runner.startup import sitecustomize
from tests.site.test_executed_code import LOAD, SCRIPT
from tests.site.test_trainer_digest import scan_files, write_files

PYTHON = sys.executable
SHELL = ("sh", "run.sh")
# The statement that precedes the execution of the file, and that file.
GENERATED_CODE = {
    "variable": ("os.environ['TORCH_HOME'] = 'models'", "models/hub/a.py"),
    "temporary directory": ("os.environ['TMP'] = 'work'", "work/a.py"),
    "link in the cache": ("pass", "home/.cache/torch/a.py"),
    "torch.hub.set_dir": (
        "import sys, types; sys.modules['torch.hub'] = types.SimpleNamespace(_hub_dir='models')",
        "models/a.py",
    ),
}


@pytest.mark.parametrize("case", GENERATED_CODE)
async def test_a_cache_that_the_trainer_chooses_needs_no_listing(open_backend, tmp_path, case):
    statement, name = GENERATED_CODE[case]
    write_files(tmp_path, {"volume/empty": "", "home/.cache/empty": "", "config": name})
    (tmp_path / "home/.cache/torch").symlink_to(tmp_path / "volume")
    write_files(tmp_path, {name: "score = 0.8", "fit.py": SCRIPT.format(f"{statement}\n{LOAD}")})
    assert await (await open_backend(command=(PYTHON, "fit.py"))).train_trial() == 0.8


async def test_a_project_s_home_is_no_cache(open_backend, tmp_path):
    files = {"fit.py": SCRIPT.format(LOAD), "config": "lab/a.py", "lab/a.py": "score = 0.8"}
    write_files(tmp_path, files)
    driver = await open_backend(command=(PYTHON, "fit.py"), environment={"PROJECT_HOME": "lab"})
    assert "lab/a.py, which its version does not cover" in driver.health.error


@pytest.mark.parametrize(
    "launcher",
    [
        f"PYTHONPATH=${{PYTHONPATH:-src}} {PYTHON} fit.py",
        f': "${{PYTHONPATH:="src"}}"; export PYTHONPATH; {PYTHON} fit.py',
        f"{PYTHON} launch.py",
    ],
)
async def test_a_trainer_s_default_import_path_applies(
    open_backend, tmp_path, monkeypatch, launcher
):
    monkeypatch.delenv("PYTHONPATH", raising=False)
    source = f"import os\nos.environ.setdefault('PYTHONPATH', 'src')\nos.system('{PYTHON} fit.py')"
    files = {"fit.py": SCRIPT.format("from a import score"), "src/a.py": "score = 0.8"}
    write_files(tmp_path, files | {"run.sh": launcher, "launch.py": source})
    assert await (await open_backend(command=SHELL)).train_trial() == 0.8


async def test_an_empty_default_import_path_keeps_the_log(open_backend, tmp_path):
    files = {"fit.py": SCRIPT.format(LOAD), "config": "lab/a.py", "lab/a.py": "score = 0.8"}
    launcher = f'PYTHONPATH="src:${{PYTHONPATH:-}}" {PYTHON} fit.py'
    write_files(tmp_path, files | {"run.sh": launcher})
    assert "which its version does not cover" in (await open_backend(command=SHELL)).health.error


async def test_the_interpreter_s_sitecustomize_needs_no_listing(open_backend, tmp_path):
    source = SCRIPT.format("score = os.environ['SCORE']")
    startup = "import os; os.environ['SCORE'] = '0.8'"
    write_files(tmp_path, {"fit.py": source, "cluster/sitecustomize.py": startup})
    driver = await open_backend(command=(PYTHON, "fit.py"), environment={"PYTHONPATH": "cluster"})
    assert await driver.train_trial() == 0.8


@pytest.mark.parametrize("name", ["fit", "fit.py"])
async def test_a_python_program_on_the_path_is_covered(tmp_path, name):
    (tmp_path / "site").mkdir()
    files = {f"../tools/{name}": f"#!{PYTHON}\nimport a, numpy\na.fit(0.1)", "../tools/a.py": ""}
    fields = {"command": (name,), "environment": {"PATH": str(tmp_path / "tools")}}
    snapshot = await scan_files(tmp_path / "site", files, **fields)
    assert set(snapshot.digests) == {str(tmp_path / "tools" / item) for item in (name, "a.py")}


@pytest.mark.parametrize(
    "statement",
    [
        r"sys.argv[0] = re.sub(r'(-script\.pyw|\.exe)?$', '', sys.argv[0])",
        'if sys.argv[0].endswith(".exe"):\n        sys.argv[0] = sys.argv[0][:-4]',
    ],
)
async def test_a_generated_console_script_is_not_covered(tmp_path, statement):
    (tmp_path / "site").mkdir()
    source = f"#!{PYTHON}\n# -*- coding: utf-8 -*-\nimport sys\nfrom a import main\n"
    source += f"if __name__ == '__main__':\n    {statement}\n    sys.exit(main())\n"
    files, command = {"../bin/fit": source, "a.py": ""}, (str(tmp_path / "bin/fit"),)
    snapshot = await scan_files(tmp_path / "site", files, command=command)
    assert set(snapshot.digests) == {str(tmp_path / "site/a.py")}


async def test_a_script_without_a_suffix_that_the_scan_misses_is_refused(open_backend, tmp_path):
    launcher = f"{PYTHON} $(cat config)"
    write_files(tmp_path, {"run.sh": launcher, "config": "fit", "fit": SCRIPT.format("score = 1")})
    driver = await open_backend(command=SHELL)
    assert "/fit, which its version does not cover" in driver.health.error


async def test_a_console_script_outside_an_environment_needs_no_listing(open_backend, tmp_path):
    """Spack and `PYTHONUSERBASE` install launchers such as `torchrun` there."""
    files = {"fit.py": SCRIPT.format("score = 0.8"), "config": "tool", "tool": "import sys"}
    write_files(tmp_path, files | {"run.sh": f"{PYTHON} $(cat config) && {PYTHON} fit.py"})
    assert await (await open_backend(command=SHELL)).train_trial() == 0.8


def test_a_working_directory_below_the_cache_is_no_cache(tmp_path, monkeypatch):
    (directory := tmp_path / ".cache/site").mkdir(parents=True)
    monkeypatch.chdir(directory)
    assert f"{directory}/p" not in sitecustomize._list_cache_directories(f"{directory}/p/a.py")


def test_an_archive_is_read_once_for_all_its_modules(tmp_path, monkeypatch):
    zipfile.ZipFile(tmp_path / "code.zip", "w").close()
    contents, compute_hash = [], hashlib.sha256
    monkeypatch.setattr(hashlib, "sha256", lambda data: contents.append(data) or compute_hash(data))
    monkeypatch.setattr(sitecustomize, "_records", set())
    for name in "abc":
        code = compile("", f"{tmp_path}/code.zip/{name}.py", "exec")
        sitecustomize.record_execution("exec", (code,))
    assert len(contents) == 1


@pytest.mark.parametrize(
    "statement",
    [
        "shutil.copy(__file__, 'output/a.py')",
        "shutil.copyfile(__file__, dst=os.path.join('output', 'a.py'))",
        "open('output/a.py', 'w').write('x = 1')",
        "(Path('output') / 'a.py').open(mode='wb').close()",
        "Path('output/a.py').write_text('x = 1')",
        "config.dump('output/a.py')",
    ],
)
async def test_a_python_file_that_the_trainer_writes_is_not_code(tmp_path, statement):
    files = {"train.py": statement, "output/a.py": ""}
    snapshot = await scan_files(tmp_path, files, function="train:run")
    assert set(snapshot.digests) == {str(tmp_path / "train.py")}


@pytest.mark.parametrize(
    "statement",
    ["shutil.copy(__file__, path)", "shutil.copy(__file__, 'next'); os.replace('next', path)"],
)
@pytest.mark.parametrize("site_files", [(), ("output",)])
async def test_the_check_refuses_a_trainer_that_writes_to_a_covered_file(
    open_backend, tmp_path, statement, site_files
):
    source = f"import os, shutil\npath, score = 'output/a.py', 0.8\n{statement}"
    write_files(tmp_path, {"fit.py": SCRIPT.format(source), "output/a.py": SCRIPT.format(source)})
    driver = await open_backend(command=(PYTHON, "fit.py"), site_files=site_files)
    if site_files:
        assert await driver.train_trial() == 0.8
    else:
        assert "a.py, which its version covers; list it in site_files" in driver.health.error


@pytest.mark.parametrize(
    ("line", "is_code"),
    [
        ("cp train.py output/a.py", False),
        ('cp -p "$HERE/train.py" "$HERE/output/a.py" 2>/dev/null || true', False),
        ("cat train.py >output/a.py", False),
        ("cat train.py | tee output/a.py", False),
        ("if [ -d output ]; then cp train.py output/a.py; fi", False),
        ("cp output/a.py backup", True),
        ("fit --parallelism cp --config output/a.py", True),
        ("fit --parallelism \\\n cp --config output/a.py", True),
        ("srun -p gpu-cp python output/a.py", True),
        ("fit --log tee output/a.py", True),
        ("cp train.py output/a.py backup", True),
        ("cp -t backup train.py output/a.py", True),
        ("cp train.py output/a.py; python output/a.py", True),
    ],
)
async def test_a_python_file_that_a_shell_script_writes_is_not_code(tmp_path, line, is_code):
    files = {"run.sh": f"{line}\npython train.py", "train.py": "", "output/a.py": ""}
    snapshot = await scan_files(tmp_path, files, command=("sh", "run.sh"))
    assert (str(tmp_path / "output/a.py") in snapshot.digests) == is_code


@pytest.mark.parametrize(
    "setup",
    [
        "export PYTHONPATH=$PYTHONPATH:lib",
        'export PYTHONPATH="$(pwd)/lib:${PYTHONPATH:-}"',
        "export PYTHONPATH+=:lib",
        'export PYTHONPATH="lib${PYTHONPATH:+:$PYTHONPATH}"',
        '[ -n "$PYTHONPATH" ] && PYTHONPATH=lib:$PYTHONPATH',
        'echo "PYTHONPATH:$PYTHONPATH"',
    ],
)
@pytest.mark.parametrize("initial_path", [None, "other"])
async def test_a_command_imports_from_the_working_directory_as_in_a_shell(
    open_backend, tmp_path, monkeypatch, setup, initial_path
):
    monkeypatch.delenv("PYTHONPATH", raising=False)
    source = "import importlib.util\nscore = 0.8 if importlib.util.find_spec('network') else 0.2"
    files = {"tools/fit.py": SCRIPT.format(source), "network.py": ""}
    write_files(tmp_path, files | {"run.sh": f"{setup}\n{PYTHON} tools/fit.py"})
    environment = {"PYTHONPATH": initial_path} if initial_path else {}
    variables = os.environ | environment | {"BLINDTUNE_SCORE_FILE": "expected"}
    subprocess.run(["bash", "run.sh"], cwd=tmp_path, env=variables, check=True)
    driver = await open_backend(command=("bash", "run.sh"), environment=environment)
    assert await driver.train_trial() == float((tmp_path / "expected").read_text())


@pytest.mark.parametrize(
    ("statement", "is_executed"),
    [
        ("exec(open(path).read())", True),
        ("exec(compile(open(path, 'rb').read(), 'configuration', 'exec'))", True),
        ("import ast; ast.parse(open(path).read()); exec('score = 0.8')", False),
        ("compile(open(path).read(), '<string>', 'exec'); exec('score = 0.8')", False),
    ],
)
@pytest.mark.parametrize("code_files", [(), ("lab",)])
async def test_a_file_whose_text_is_executed_must_be_covered(
    open_backend, tmp_path, statement, is_executed, code_files, request
):
    if is_executed and not code_files:
        reason = "journal/bugs/trainers/executed-text.md"
        request.applymarker(pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))
    files = {"config": "lab/a.py", "lab/a.py": "# Größe\r\nscore = 0.8\r\n"}
    source = SCRIPT.format(f"path = open('config').read()\n{statement}")
    write_files(tmp_path, files | {"fit.py": source})
    driver = await open_backend(command=(PYTHON, "fit.py"), code_files=code_files)
    if is_executed and not code_files:
        assert "lab/a.py, which its version does not cover" in str(driver.health.error)
    else:
        assert await driver.train_trial() == 0.8


async def test_executed_text_is_not_taken_for_an_equal_file(open_backend, tmp_path):
    source = "import pathlib\n[p.read_bytes() for p in sorted(pathlib.Path().rglob('*.py'))]\n"
    files = {"fit.py": SCRIPT.format(source + "exec('pass'); exec(open('config.py').read())")}
    write_files(tmp_path, files | dict.fromkeys(["config.py", "runs/config.py"], "score = 0.8"))
    assert await (await open_backend(command=(PYTHON, "fit.py"))).train_trial() == 0.8
