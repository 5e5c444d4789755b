"""Which files a trainer's version covers, and what it does not depend on."""

import shutil
import sys
import venv
from pathlib import Path

import pytest

from blindtune.schema.errors import InputError
from blindtune.site.policy import SitePolicy
from blindtune.site.trainer_policy import TrainerPolicy
from blindtune.site.training.code_snapshot import scan_code
from blindtune.site.training.directories import compute_path_key
from tests.site.builders import BEHAVIOR_SPACE

FUNCTION = {"function": "train:run"}
SITE_PACKAGES = f"env/lib/python{sys.version_info.major}.{sys.version_info.minor}/site-packages"
UNRELATED_FILES = {"notes.py": "", "records.npz": "", "other/tool.py": "", "export.sh": ""}


def write_files(directory, files):
    for name, text in files.items():
        (path := directory / name).parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(text.encode())
        path.chmod(0o755)


async def scan_files(directory, files, **fields):
    write_files(directory, files)
    trainers = {"model": TrainerPolicy(settings=BEHAVIOR_SPACE, **fields)}
    snapshot = await scan_code(trainers, "model", directory, directory / "data")
    assert snapshot.error is None
    return snapshot


# Each case has the policy's fields, and exactly the files that the version must cover.
COVERED_FILES = {
    "imports": (
        FUNCTION,
        {"train.py": "import json, numpy, a", "a.py": "import train, b", "b.py": ""},
    ),
    "import in a function": (FUNCTION, {"train.py": "def run():\n from a import x", "a.py": ""}),
    "package": (
        {"function": "p.q.train:run"},
        {
            "p/__init__.py": "",
            "p/q/__init__.py": "",
            "p/q/train.py": "from . import a\nfrom ..b import x",
            "p/q/a.py": "",
            "p/b.py": "",
        },
    ),
    "namespace package": (FUNCTION, {"train.py": "from other import a", "other/a.py": ""}),
    "extended import path": (
        FUNCTION,
        {
            "train.py": "import paths\nimport a",
            "paths.py": "import sys\nsys.path.append(Path(__file__).parent / 'lib')",
            "lib/a.py": "",
        },
    ),
    "PYTHONPATH": (
        FUNCTION | {"environment": {"PYTHONPATH": "lib"}},
        {"train.py": "import a", "lib/a.py": ""},
    ),
    "constant name": (FUNCTION, {"train.py": "importlib.import_module('a')", "a.py": ""}),
    "computed name": (
        FUNCTION,
        {"train.py": "import_module(f'models.{name}')", "models/a.py": "", "models/b.py": ""},
    ),
    "subprocess": (
        FUNCTION,
        {"train.py": "run(['Rscript', 'fit.R'])", "fit.R": "source('a.R')", "a.R": ""},
    ),
    "module in a subprocess": (
        FUNCTION,
        {"train.py": "run([sys.executable, '-m', 'tools.fit'])", "tools/fit.py": ""},
    ),
    "joined paths": (
        FUNCTION,
        {
            "train.py": "load(ROOT / 'lib' / 'a.py')\nrun(os.path.join(ROOT, 'bin', 'b.sh'))",
            "lib/a.py": "",
            "bin/b.sh": "",
        },
    ),
    "docstring and comment": (FUNCTION, {"train.py": "'''See notes.py'''\n# import notes"}),
    "syntax error": (FUNCTION, {"train.py": "def"}),
    "code_files": (
        FUNCTION | {"code_files": ("*.yaml", "plugins")},
        {"train.py": "", "model.yaml": "", "plugins/x/a.py": "import b", "b.py": ""},
    ),
    "script": (
        {"command": ("torchrun", "--nproc-per-node=2", "src/train.py", "records.npz")},
        {"src/train.py": "import a", "src/a.py": ""},
    ),
    "module": (
        {"command": (sys.executable, "-m", "p")},
        {"p/__init__.py": "", "p/__main__.py": "from .a import x", "p/a.py": ""},
    ),
    "shell script": (
        {"command": ("./run",)},
        {
            "run": '#!/bin/sh\n# export.sh\n. "$(dirname "$0")/env.sh"\ncd src && python train.py',
            "env.sh": "",
            "src/train.py": "import a",
            "src/a.py": "",
        },
    ),
    "inline shell": ({"command": ("sh", "-c", "python 'my train.py' >log")}, {"my train.py": ""}),
    "inline Python": ({"command": ("python", "-c", "import a; a.run()")}, {"a.py": ""}),
    "newer syntax": (
        {"command": ("unknown-launcher", "train.py")},
        {
            "train.py": "from p import (\n  a,\n)\nif x:\n  import b as c\nrun('fit.R') ?",
            "p/a.py": "",
            "fit.R": "",
            "b.py": "",
        },
    ),
    "notebook": (
        {"command": ("papermill", "train.ipynb")},
        {
            "train.ipynb": '{"cells": [{"cell_type": "code", "source": ["%time\\n", "import a"]}]}',
            "a.py": "",
        },
    ),
    "cd to a computed directory": (
        {"command": ("sh", "bin/run.sh")},
        {"bin/run.sh": 'cd "$(dirname "$0")/../src"\npython train.py', "src/train.py": ""},
    ),
    "cd before a nested script": (
        {"command": ("sh", "-c", "cd src && sh ../bin/run.sh")},
        {"bin/run.sh": "python train.py", "src/train.py": ""},
    ),
    "joined import path": (
        FUNCTION,
        {
            "train.py": "sys.path.append(join(ROOT, 'vendor', 'lab'))\nimport a",
            "vendor/lab/a.py": "",
        },
    ),
    "computed import path": (
        {"command": ("sh", "run.sh")},
        {
            "run.sh": 'PYTHONPATH="$(dirname "$0")/p/src:$ROOT/q/src:$PYTHONPATH" python train.py',
            "train.py": "import a, b",
            "p/src/a.py": "",
            "q/src/b.py": "",
        },
    ),
    "ambiguous path": (
        {"function": "p.train:run"},
        {"p/train.py": "run(['Rscript', 'fit.R'])", "p/fit.R": "", "fit.R": ""},
    ),
    "binary": ({"command": ("bin/train",)}, {"bin/train": "\x7fELF\0\r\n"}),
}


@pytest.mark.parametrize("case", COVERED_FILES)
async def test_a_version_covers_exactly_the_trainers_code(tmp_path, case):
    fields, files = COVERED_FILES[case]
    snapshot = await scan_files(tmp_path / "first", files | UNRELATED_FILES, **fields)
    assert set(snapshot.digests) == {str(tmp_path / "first" / name) for name in files}
    assert (await scan_files(tmp_path / "second", files, **fields)).version == snapshot.version

    last_name = list(files)[-1]
    edited = await scan_files(tmp_path / "first", {last_name: files[last_name] + "\nx"}, **fields)
    assert not snapshot.is_current()
    assert edited.is_current()
    assert edited.version != snapshot.version


async def test_a_version_ignores_line_endings_and_the_interpreter_path(tmp_path):
    texts = [
        "#!/usr/bin/python3\nimport a\nx = 1\n",
        "#!/opt/env/bin/python\r\nimport a\r\nx = 1\r\n",
        "\ufeffimport a\r\nx = 1",
    ]
    snapshots = [await scan_files(tmp_path, {"train.py": t, "a.py": ""}, **FUNCTION) for t in texts]
    assert len({snapshot.version for snapshot in snapshots}) == 1


async def test_a_version_ignores_the_location_and_name_of_the_entry(tmp_path):
    files = {"train.py": "import a", "a.py": "x = 1"}
    snapshot = await scan_files(tmp_path, files, **FUNCTION)
    write_files(tmp_path / "v1", files)
    moved = await scan_files(tmp_path, {"a.py": "x = 2"}, **FUNCTION, code_directory="v1")
    assert moved.version == snapshot.version

    first = await scan_files(tmp_path, {}, command=("python", "v1/train.py"))
    command = (sys.executable, str(tmp_path / "v1/copy.py"), "--data=/mnt/records")
    second = await scan_files(tmp_path, {"v1/copy.py": "import a"}, command=command)
    assert first.version == second.version


async def test_a_version_covers_the_function_and_the_names_of_modules(tmp_path):
    files = {"train.py": "import a, b", "a.py": "x = 1", "b.py": "x = 2"}
    snapshots = [
        await scan_files(tmp_path, files, **FUNCTION),
        await scan_files(tmp_path, files, function="train:other"),
        await scan_files(tmp_path, {"a.py": "x = 2", "b.py": "x = 1"}, **FUNCTION),
    ]
    assert len({snapshot.version for snapshot in snapshots}) == 3


async def test_a_launcher_such_as_the_slurm_example_leaves_the_version_unchanged(tmp_path):
    shutil.copytree(Path(__file__).parents[2] / "examples/slurm", tmp_path, dirs_exist_ok=True)
    files = {"train.py": "run('prepare.sh')", "prepare.sh": ""}
    direct = await scan_files(tmp_path, files, command=("python", "train.py"))
    command = ("./submit.sh", "/shared", "job.sh", "python", "train.py")
    assert len(direct.digests) == 2
    assert (await scan_files(tmp_path, {}, command=command)).version == direct.version
    listed = await scan_files(tmp_path, {}, command=command, code_files=("job.sh",))
    assert listed.digests.keys() - direct.digests.keys() == {str(tmp_path / "job.sh")}


async def test_what_a_launcher_runs_is_covered(tmp_path):
    files = {"run.sh": 'python train.py "$1"', "train.py": "", "config.py": ""}
    snapshot = await scan_files(tmp_path, files, command=("./run.sh", "config.py"))
    assert set(snapshot.digests) == {str(tmp_path / name) for name in files}


@pytest.mark.parametrize(
    ("command", "text"),
    [
        (("sh", "train.sh", "config.py"), 'python fit.py --augment strong "$@"'),
        (("./launch.sh", "sh", "train.sh", "config.py"), 'sh inner.sh "$1"'),
        (("bash", "-c", "python config.py && sh train.sh"), "installed-trainer --augment strong"),
    ],
)
async def test_a_shell_script_that_starts_other_code_is_no_launcher(tmp_path, command, text):
    files = {"train.sh": text, "inner.sh": "python fit.py", "fit.py": "", "config.py": ""}
    files |= {"launch.sh": '. ./modules.sh\nsrun "$@"', "modules.sh": "module load cuda"}
    names = {
        Path(path).name for path in (await scan_files(tmp_path, files, command=command)).digests
    }
    assert "train.sh" in names and not names & {"launch.sh", "modules.sh"}


async def test_site_files_are_omitted_but_their_imports_are_not(tmp_path):
    files = {"train.py": "import loader", "loader.py": "import a", "a.py": ""}
    snapshot = await scan_files(tmp_path, files, **FUNCTION, site_files=("load*.py",))
    assert set(snapshot.digests) == {str(tmp_path / "train.py"), str(tmp_path / "a.py")}


async def test_a_new_module_that_shadows_a_library_outdates_a_snapshot(tmp_path):
    snapshot = await scan_files(tmp_path, {"train.py": "import numpy"}, **FUNCTION)
    edited = await scan_files(tmp_path, {"numpy.py": ""}, **FUNCTION)
    assert not snapshot.is_current()
    assert edited.version != snapshot.version


@pytest.mark.parametrize(
    "fields",
    [
        {"function": "study.train:run"},
        {"command": ("python", "-m", "study.train")},
        {"command": ("env/bin/study",)},
    ],
)
async def test_an_installed_trainer_is_covered_without_its_libraries(tmp_path, fields):
    venv.create(tmp_path / "env")
    python = str(tmp_path / "env/bin/python")
    files = {"study/__init__.py": "", "study/train.py": "import library, json"}
    write_files(tmp_path / SITE_PACKAGES, files | {"library.py": ""})
    script = {"env/bin/study": f"#!{python}\nimport re\nfrom study.train import run"}
    snapshot = await scan_files(tmp_path, script, python=python, **fields)
    assert set(snapshot.digests) == {str(tmp_path / SITE_PACKAGES / name) for name in files}


async def test_arguments_without_their_paths_identify_a_command_without_files(tmp_path):
    versions = [
        (await scan_files(tmp_path, {}, command=("true", f"-v={path}:/data", image))).version
        for path, image in (
            ("/mnt/a", "org/net:1"),
            ("/srv/b", "org/net:1"),
            ("/mnt/a", "org/net:2"),
        )
    ]
    assert versions[0] == versions[1] != versions[2]


async def test_a_missing_interpreter_gives_an_error_and_no_version(tmp_path):
    trainer = TrainerPolicy(settings=BEHAVIOR_SPACE, python="./missing", **FUNCTION)
    snapshot = await scan_code({"model": trainer}, "model", tmp_path, tmp_path / "data")
    assert snapshot.version is None
    assert "missing" in snapshot.error


async def test_the_encoding_of_a_version_is_frozen(tmp_path):
    snapshot = await scan_files(tmp_path, {"train.py": "import a\n", "a.py": "x = 1\n"}, **FUNCTION)
    assert snapshot.version == "d22553bc6e19019e"


def test_the_key_of_a_stored_health_record_is_that_of_format_4():
    trainer = TrainerPolicy(settings=BEHAVIOR_SPACE, **FUNCTION, site_files=("a.py",))
    assert compute_path_key(trainer.get_checked_fields()) == "dc09df0ac88a7a75"


def test_invalid_version_fields_are_refused():
    with pytest.raises(InputError, match="code_directory needs function"):
        TrainerPolicy(settings=BEHAVIOR_SPACE, command=("true",), code_directory="v1")
    with pytest.raises(InputError, match=r"'a\*\*.py'"):
        TrainerPolicy(settings=BEHAVIOR_SPACE, **FUNCTION, code_files=("a**.py",))
    trainer = TrainerPolicy(settings=BEHAVIOR_SPACE, **FUNCTION, previous_version_of="model")
    with pytest.raises(InputError, match="previous_version_of = 'model' of trainer 'old'"):
        SitePolicy(epsilon=1, validation_records=10, trainers={"old": trainer})


@pytest.mark.parametrize(
    ("fields", "files", "expected"),
    [
        (FUNCTION, {"train.py": "def run(seed): ...", "notes.py": "trial_number"}, False),
        (FUNCTION, {"train.py": "import a", "a.py": "seed_all(kwargs['trial_number'])"}, True),
        (FUNCTION, {"train.py": "def run(params, **_): train = run = 1"}, False),
        (FUNCTION, {"train.py": "def run(**kwargs): library.fit(**kwargs)"}, True),
        (FUNCTION, {"train.py": "from library import run"}, True),
        (FUNCTION, {"train.py": "@library.seed_all\ndef run(seed): ..."}, True),
        (FUNCTION, {"train.py": "def run(seed): ...\nrun = library.seed_all(run)"}, True),
        (FUNCTION, {"train.py": "def run(seed"}, True),
        ({"command": ("./train.sh",)}, {"train.sh": "#!/bin/sh\nfit $BLINDTUNE_SEED"}, True),
        ({"command": ("./train.sh",)}, {"train.sh": "#!/bin/sh\nrun image:1.0"}, True),
        ({"command": ("./train.sh",)}, {"train.sh": "#!/bin/sh\n# BLINDTUNE_SEED\nfit"}, True),
        ({"command": ("env", "-u", "BLINDTUNE_SEED_FILE", "image:1.0")}, {}, True),
        ({"command": ("sh", "-c", "run -e BLINDTUNE_SEED image:1.0")}, {}, True),
        (
            {"command": ("./train.sh",)},
            {"train.sh": "#!/bin/sh\nfit $BLINDTUNE_TRIAL_NUMBER"},
            True,
        ),
        ({"command": ("sh", "-c", "./a.sh $BLINDTUNE_TRIAL_NUMBER")}, {"a.sh": ""}, True),
        ({"command": ("env", "image:1.0")}, {}, True),
    ],
)
async def test_the_scan_says_whether_the_code_may_read_the_trial_number(
    tmp_path, fields, files, expected
):
    assert (await scan_files(tmp_path, files, **fields)).may_read_trial_number == expected


@pytest.mark.parametrize(
    ("script", "expected"),
    [
        ("python train.py", "train.py"),
        ('python "$(dirname "$0")/train.py"', "bin/train.py"),
        ('cd "$(dirname "$0")"\npython train.py', "bin/train.py"),
        ('ROOT=$(cd "$(dirname "$0")" && pwd)\npython train.py', "train.py"),
        ("cd v1 && python train.py", "v1/train.py"),
    ],
)
async def test_a_script_is_found_where_the_shell_finds_it(tmp_path, script, expected):
    files = {"bin/run.sh": script, "train.py": "", "bin/train.py": "", "v1/train.py": ""}
    snapshot = await scan_files(tmp_path, files, command=("sh", "bin/run.sh"))
    assert set(snapshot.digests) == {str(tmp_path / "bin/run.sh"), str(tmp_path / expected)}


async def test_a_linked_script_imports_from_the_directory_of_its_target(tmp_path):
    (tmp_path / "train.py").symlink_to("repository/train.py")
    files = {"repository/train.py": "import model", "repository/model.py": "", "model.py": ""}
    snapshot = await scan_files(tmp_path, files, command=("python", "train.py"))
    assert set(snapshot.digests) == {str(tmp_path / n) for n in ("train.py", "repository/model.py")}


@pytest.mark.parametrize(
    "fields",
    [
        {"command": ("env/bin/python", "train.py")},
        {"command": ("env/bin/torchrun", "train.py")},
        {"command": ("./train.py",)},
        {"command": ("sh", "-c", ". env/bin/activate; python train.py")},
        {"command": ("sh", "-c", "$PYTHON train.py"), "environment": {"PYTHON": "env/bin/python"}},
        {"command": ("python", "train.py"), "environment": {"PATH": "env/bin:/usr/bin"}},
    ],
)
async def test_a_command_is_scanned_in_its_own_interpreter(tmp_path, fields):
    venv.create(tmp_path / "env", symlinks=True)
    files = {
        "train.py": f"#!{tmp_path}/env/bin/python\nimport chest",
        "src/chest.py": "",
        "env/bin/torchrun": "#!/usr/bin/env python",
        f"{SITE_PACKAGES}/chest.pth": str(tmp_path / "src"),
    }
    snapshot = await scan_files(tmp_path, files, **fields)
    assert set(snapshot.digests) == {str(tmp_path / "train.py"), str(tmp_path / "src/chest.py")}


@pytest.mark.parametrize("name", ["trainers", "src", "bin", "share/chest"])
async def test_a_trainer_below_a_virtual_environment_is_not_a_library(tmp_path, name):
    files = {"../env/pyvenv.cfg": "", f"../env/{name}/train.py": "import a"}
    files[f"../env/{name}/a.py"] = ""
    (tmp_path / "site").mkdir()
    command = ("python", f"../env/{name}/train.py")
    assert len((await scan_files(tmp_path / "site", files, command=command)).digests) == 2


@pytest.mark.parametrize("link_name", ["site", "site/current"])
async def test_a_changed_and_restored_link_outdates_a_snapshot(tmp_path, link_name):
    write_files(tmp_path, {"v1/train.py": "", "v1/current/train.py": "", "v2/train.py": "x"})
    (link := tmp_path / link_name).parent.mkdir(exist_ok=True)
    link.symlink_to(tmp_path / "v1")
    fields = FUNCTION | {"code_directory": "current"}
    snapshot = await scan_files(tmp_path / "site", {}, **fields)
    for target in ("v2", "v1"):
        (tmp_path / "next").symlink_to(tmp_path / target)
        (tmp_path / "next").rename(link)
        assert not snapshot.is_current()
    assert (await scan_files(tmp_path / "site", {}, **fields)).list_written_paths(snapshot)


async def test_files_of_editors_and_of_the_agent_are_not_code(tmp_path):
    files = {
        "train.py": "import_module(name)",
        "plugins/a.py": "",
        "plugins/.env": "",
        "a.yaml": "",
    }
    fields = FUNCTION | {"code_files": ("plugins", "**/*.yaml")}
    names = [".ipynb_checkpoints/a-checkpoint.py", ".DS_Store", ".a.py.swp", "a.py~", ".git/HEAD"]
    names += ["#a.py#", "._a.py", "Thumbs.db", "a.py.orig", ".nfs0001", "../data/b.yaml"]
    others = {f"plugins/{name}": "" for name in names} | {"._a.yaml": "", "._train.py": ""}
    snapshot = await scan_files(tmp_path, files | others, **fields)
    assert set(snapshot.digests) == {str(tmp_path / name) for name in files}


@pytest.mark.parametrize("pattern", ["conf", "conf/*", "conf/**", "conf/**/*.yaml", "**/*.yaml"])
async def test_code_files_follow_a_link_to_a_directory(tmp_path, pattern):
    write_files(tmp_path, {"common/deep/network.yaml": "1", "site/conf/main.yaml": ""})
    (tmp_path / "site/conf/model").symlink_to(tmp_path / "common")
    (tmp_path / "common/deep/loop").symlink_to(tmp_path / "common")
    fields = FUNCTION | {"code_files": (pattern,)}
    snapshot = await scan_files(tmp_path / "site", {"train.py": ""}, **fields)
    edited = await scan_files(tmp_path / "site", {"conf/model/deep/network.yaml": "22"}, **fields)
    assert edited.version != snapshot.version and not snapshot.is_current()
