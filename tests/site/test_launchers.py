"""A command has the same version behind a launcher, and different trainers have different ones."""

import os
import shlex
import shutil
import venv
from pathlib import Path

import pytest

from blindtune.site.trainer_policy import TrainerPolicy
from blindtune.site.training.code_snapshot import scan_code
from tests.site.builders import BEHAVIOR_SPACE
from tests.site.test_trainer_digest import FUNCTION, SITE_PACKAGES, scan_files, write_files

PACKAGE_FILE = f"{SITE_PACKAGES}/chest/cli.py"
SLURM = "./submit.sh /shared --time=60 -p test job.sh"
LAUNCHERS = [
    SLURM + " {}",
    "srun -p batch -n 1 --exclusive env -u A timeout 2h {}",
    "bash -l job.sh conda run --no-capture-output -p ./env {}",
    f"bash -lc 'module load cuda && {SLURM} {{}}'",
]
# Each has the file whose edit must change its version.
COMMANDS = {
    "python -m chest.cli": PACKAGE_FILE,
    "python -u -m chest.cli config.py": PACKAGE_FILE,
    "chest-train test": PACKAGE_FILE,
    "chest-train config.py": PACKAGE_FILE,
    "sh train.sh": "train.sh",
    "sh train.sh config.py": "train.sh",
    "./train.sh test": "train.sh",
    "python train.py": "train.py",
    "apptainer run docker://chest@sha256:1": None,
}


@pytest.fixture
def scan_command(tmp_path):
    shutil.copytree(Path(__file__).parents[2] / "examples/slurm", tmp_path, dirs_exist_ok=True)
    venv.create(tmp_path / "env", symlinks=True)
    script = f"#!{tmp_path}/env/bin/python\nimport sys\nfrom %s import %s\nsys.exit(main())"
    files = {
        PACKAGE_FILE: "import torch",
        f"{SITE_PACKAGES}/chest/__init__.py": "",
        f"{SITE_PACKAGES}/torch/distributed/run.py": "",
        "env/bin/chest-train": script % ("chest.cli", "main"),
        "env/bin/chest-tune": script % ("chest.cli", "tune"),
        "env/bin/torchrun": script % ("torch.distributed.run", "main"),
        "train.sh": '#!/bin/sh\nrun() {\n"$@"\n}\nchest-train --augment strong "$@"',
        "train.py": "",
        "config.py": "",
    }
    write_files(tmp_path, files)

    async def scan(command, files=None, path=f"{tmp_path}/env/bin:{os.defpath}"):
        fields = {"command": tuple(shlex.split(command)), "environment": {"PATH": path}}
        fields["environment"]["CONDA_ENVS_PATH"] = str(tmp_path)
        return await scan_files(tmp_path, files or {}, **fields)

    return scan


@pytest.mark.parametrize("command", COMMANDS)
async def test_a_launcher_leaves_the_version_unchanged(tmp_path, scan_command, command):
    direct = await scan_command(command)
    for launcher in LAUNCHERS:
        wrapped = await scan_command(launcher.format(command))
        assert (wrapped.version, wrapped.digests) == (direct.version, direct.digests), launcher
    if name := COMMANDS[command]:
        assert (await scan_command(f"srun env A=1 timeout 2h {command}")).version == direct.version
        edited = await scan_command(
            f"{SLURM} {command}", {name: (tmp_path / name).read_text() + "\nx"}
        )
    else:
        edited = await scan_command(f"{SLURM} {command}2")
    assert edited.version != direct.version


@pytest.mark.parametrize(
    "launcher", ["torchrun --nproc-per-node 2", "python -m torch.distributed.run"]
)
@pytest.mark.parametrize("arguments", ["train.py", "-m chest.cli", "-m chest.cli config.py"])
async def test_a_python_launcher_is_a_library(scan_command, launcher, arguments):
    direct = await scan_command(f"python {arguments}")
    assert (await scan_command(f"{launcher} {arguments}")).version == direct.version


@pytest.mark.parametrize("launcher", ["conda run -n env", "env PATH=env/bin", "sh activate.sh"])
async def test_a_program_is_found_in_the_launchers_environment(scan_command, launcher):
    direct = await scan_command("chest-train", {"activate.sh": '. env/bin/activate\nexec "$@"'})
    wrapped = await scan_command(f"{launcher} chest-train", path=os.defpath)
    assert wrapped.version == direct.version


@pytest.mark.parametrize(
    "command",
    [
        "srun --container-image=chest:{} chest-fit",
        SLURM + " remote-trainer-{}",
        "sh train.sh a@sha256:{}",
        "./submit.sh /shared --container-image=chest:{} job.sh python -m chest.cli",
        "./submit.sh /shared --container-image chest:{} job.sh python train.py",
        "env IMAGE=a@sha256:{} remote-compose run trainer",
        SLURM + " /opt/env/bin/remote-trainer --model {}",
        SLURM + " /opt/remote-trainer --model {}",
    ],
)
async def test_arguments_identify_a_program_that_the_host_lacks(scan_command, command):
    assert len({(await scan_command(command.format(index))).version for index in (1, 2)}) == 2


async def test_an_unknown_launcher_hides_no_installed_module(tmp_path, scan_command):
    snapshot = await scan_command("python train.py python -m chest.cli")
    assert str(tmp_path / PACKAGE_FILE) in snapshot.digests


@pytest.mark.parametrize(
    ("text", "arguments"),
    [
        ('srun docker run a "$@"', "python -m remote"),
        ('docker run a@sha256:1 "$@"', "python train.py"),
        ('CONFIG=$1\nmim train mmdet "$CONFIG"', "config.py"),
        ("fit | awk '{print $2}'", "config.py"),
        ('srun --exclusive remote-trainer "$@"', "config.py"),
        ('remote-trainer 2>&1 "$@"', "python"),
        ('#SBATCH --container-image=a@sha256:1\n"$@"', "python train.py"),
        ('"$@"\nsh train.sh', "python train.py"),
        ('$CONTAINER "$@"', "python train.py"),
        ('"$@"\nremote-trainer "$@"', "python train.py"),
        ('exec $CONTAINER "$@"', "python train.py"),
        ('fit\\ "$@"', "python train.py"),
        ('RUNNER="docker run a"\nsrun $RUNNER "$@"', "python train.py"),
        ('srun ${RUNNER:-remote-trainer} "$@"', "python train.py"),
        ('export SLURM_CONTAINER=a@sha256:1\nsrun $OPTIONS "$@"', "python train.py"),
        ('docker run a sh -c "cd /app; $*"', "python train.py"),
        ('run() {\n"$@"\n}\nrun remote-trainer "$@"', "python train.py"),
    ],
)
async def test_a_script_with_its_own_program_is_no_launcher(
    tmp_path, scan_command, text, arguments
):
    direct = await scan_command(f"sh run.sh {arguments}", {"run.sh": text})
    assert str(tmp_path / "run.sh") in direct.digests
    assert (await scan_command(f"{SLURM} sh run.sh {arguments}")).version == direct.version


async def test_entry_points_with_the_same_files_have_different_versions(scan_command):
    files = {"p/__init__.py": "from . import a, b", "p/a.py": "x = 1", "p/b.py": "x = 2"}
    files[f"{SITE_PACKAGES}/chest-1.dist-info/METADATA"] = "Name: chest"
    files[f"{SITE_PACKAGES}/chest-1.dist-info/entry_points.txt"] = (
        "[console_scripts]\nchest-train = chest.cli:main\nchest-tune = chest.cli:tune"
    )
    commands = ["python -m p.a", "python -m p.b", "chest-train", "chest-tune"]
    assert len({(await scan_command(command, files)).version for command in commands}) == 4


@pytest.mark.parametrize(
    ("name", "contents", "edited_contents"),
    [
        ("a.py", "112", "122"),
        ("a.yaml", "112", "122"),
        ("a.yaml", "12", "21"),
        pytest.param(
            "a.py", "12", "21", marks=pytest.mark.xfail(strict=True, reason="Known issue")
        ),
    ],
)
async def test_a_version_covers_which_file_of_one_name_has_which_content(
    tmp_path, name, contents, edited_contents
):
    versions = set()
    for texts in (contents, edited_contents):
        files = {f"conf/{index}/{name}": text for index, text in enumerate(texts)}
        snapshot = await scan_files(
            tmp_path, files | {"train.py": ""}, **FUNCTION, code_files=("conf",)
        )
        versions.add(snapshot.version)
    assert len(versions) == 2


@pytest.mark.parametrize("pattern", ["~/a.yaml", "*.{yaml,json}", "missing"])
async def test_a_pattern_of_code_files_must_match(tmp_path, pattern):
    write_files(tmp_path, {"train.py": "", "a.yaml": ""})
    trainer = TrainerPolicy(settings=BEHAVIOR_SPACE, **FUNCTION, code_files=(pattern,))
    snapshot = await scan_code({"model": trainer}, "model", tmp_path, tmp_path / "data")
    assert snapshot.version is None
    assert f"{pattern!r} of code_files matches no file" in snapshot.error


@pytest.mark.parametrize("name", ["__init__.py", "a.yaml"])
async def test_a_version_does_not_depend_on_the_order_of_its_roots(tmp_path, name):
    versions = set()
    for root in ("libraries", "vendor"):
        files = {f"site/{package}/{name}": "# Licence" for package in "ab"}
        files |= {f"{root}/c/{name}": "x = 1", "train.py": ""}
        fields = FUNCTION | {"code_files": ("site", root)}
        versions.add((await scan_files(tmp_path / root, files, **fields)).version)
    assert len(versions) == 1


async def test_a_version_does_not_depend_on_the_name_of_the_common_directory(tmp_path):
    files = {"train.py": "", "config.yaml": "1", "configs/config.yaml": "2"}
    fields = FUNCTION | {"code_files": ("config.yaml", "configs")}
    snapshots = [await scan_files(tmp_path / name, files, **fields) for name in ("a", "v1")]
    assert snapshots[0].version == snapshots[1].version


@pytest.mark.parametrize(
    "text",
    [
        'echo "$(date) running $*"\n"$@"',
        'if ! "$@"; then exit 1; fi',
        'srun $OPTIONS "$@"',
        'OPTIONS="-p gpu --gpus=1"\nsrun $OPTIONS "$@"',
        'timeout "${LIMIT:-2h}" flock "$HOME/gpu.lock" "$@"',
        'until "$@"; do sleep 1; done',
        '{ ("$@"); } 2>&1 | tee log',
        '[ -z "$*" ] && exit 2\nTMPDIR=$(mktemp -d) NAME="a b" "$@"',
        'command=(srun "$@")\n"${command[@]}"',
        'log() { echo "$@" >&2; }\nretry() {\n"$@" || "$@"\n}\nlog "start $*"\nretry "$@"',
        'srun bash -lc "module load cuda; $*"',
        'eval "cd . && $*"',
        'NAME="chest model" QUEUE=gpu\n[ -z "$GPU" ] && QUEUE=cpu\nsrun -J "$NAME" -p $QUEUE "$@"',
        'function main {\nsbatch --wait --wrap="$*"\n}\nmain "$@"',
        "cat <<END\nthe job's log\nEND\n\"$@\"\necho 'done'",
    ],
)
async def test_a_launcher_with_other_shell_syntax_leaves_the_version_unchanged(scan_command, text):
    direct = await scan_command("python train.py", {"run.sh": text})
    assert (await scan_command("sh run.sh python train.py")).version == direct.version


@pytest.mark.parametrize(
    "command",
    [
        "docker run a@sha256:{} python train.py",
        "srun --container-image=a@sha256:{} python -m chest.cli",
        "sh train.sh a@sha256:{} train.py",
        "sh -c 'docker run a@sha256:{} python train.py | tee log'",
        "native-{} --augment",
        SLURM + " env/bin/native-{} --augment",
        "env MODEL={} docker run -e MODEL a",
        "srun --export=ALL,MODEL={} native-1",
        "qsub -l h_rt=60 -v MODEL={} native-1",
        "srun --exclusive env -i MODEL={} native-1",
        "sh -c 'export MODEL={} && docker compose run trainer'",
    ],
)
async def test_the_words_that_select_code_without_a_file_count(scan_command, command):
    files = {f"env/bin/native-{index}": "\x7fELF\0" for index in (1, 2)}
    assert len({(await scan_command(command.format(i), files)).version for i in (1, 2)}) == 2


@pytest.mark.parametrize(
    "commands",
    [
        ("docker run a:1", "/usr/bin/podman run a:1", "sudo nerdctl run a:1"),
        ("docker run a:1", "bsub -K -gpu num=1 docker run a:1", "qsub -l h_rt=60 docker run a:1"),
        ("env A=1 docker run a:1", "env A=1 srun --tres-per-task=cpu=4 -m plane=2 docker run a:1"),
        ("docker run a@sha256:1", "other-runtime run a@sha256:1"),
        ("/opt/a/native --augment", "/srv/b/native --augment", "native --augment"),
        ("docker run a@sha256:1 python train.py", "podman run -i mirror/a@sha256:1 train.py"),
        ("python train.py", "env GPU=1 docker run a:1 python train.py --data sha256:1"),
        ("chest-train --image a.png", "env GPU=1 chest-train --image b.png"),
        ("sh run.sh --gpus 1", "sh run.sh --gpus 2"),
    ],
)
async def test_the_words_that_select_no_code_do_not_count(scan_command, commands):
    files = {"run.sh": 'exec "$TRAINER" "$@"'}
    assert len({(await scan_command(command, files)).version for command in commands}) == 1


@pytest.mark.parametrize("program", ["./train.py", "./fit", "sh ./fit.sh", "./fit.sh"])
async def test_a_previous_version_behind_a_launcher_needs_no_original(
    tmp_path, scan_command, program
):
    files = dict.fromkeys(["train.py", "fit"], "#!/usr/bin/env python\nprint(1)")
    files["fit.sh"] = "#!/bin/sh\npython train.py"
    original = await scan_command(f"{SLURM} {program}", files)
    write_files(tmp_path / "v1", files)
    for name in files:
        (tmp_path / name).unlink()
    fields = {"settings": BEHAVIOR_SPACE, "command": tuple(f"{SLURM} {program}".split())}
    trainers = {
        "new": TrainerPolicy(**fields),
        "old": TrainerPolicy(**fields, previous_version_of="new", code_directory="v1"),
    }
    previous = await scan_code(trainers, "old", tmp_path, tmp_path / "data")
    assert previous.version == original.version


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Known issue")
@pytest.mark.parametrize(
    "text",
    [
        '>&2 echo "$*"\n"$@"',
        '$PREFIX "$@"',
        'cat <<END\nrunning $*\nEND\n"$@"',
        'ARGS="$*"\ncurl -d "$ARGS" "$URL"\n"$@"',
    ],
)
async def test_a_launcher_that_the_scan_misreads_leaves_the_version_unchanged(scan_command, text):
    direct = await scan_command("python train.py", {"run.sh": text})
    assert (await scan_command("sh run.sh python train.py")).version == direct.version


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Known issue")
async def test_an_image_s_tag_counts_beside_a_script(scan_command):
    commands = [f"srun --container-image=chest:{tag} python train.py" for tag in "ab"]
    assert len({(await scan_command(command)).version for command in commands}) == 2
