"""A forked training leaves the same files and draws as independently as a new interpreter."""

import subprocess
import sys

import pytest

from tests.support.waiting import wait_until

# A preloaded library. `unloaded` shows whether the last training's exit has finalized it.
LIBRARY = """
import ctypes, sqlite3, random as default_generator
class Writer:
    def __init__(self, path):
        self.path = path
    def __del__(self, open=open):
        with open(self.path, "ab") as file:
            file.write(b"saved")
ctypes.marker = Writer("unloaded")
cache = []
def write_on_close():
    try:
        yield
    finally:
        Writer("result")
"""
TRAINER = """
import atexit, ctypes, gc, os, sqlite3, sys, threading, torch
objects = []
def train(**_):
    for name in {{"result", "unloaded"}}.intersection(os.listdir()):
        os.remove(name)
    {statement}
    return 0.5
"""
C_STREAM = (
    "libc = ctypes.CDLL(None); libc.fopen.restype = ctypes.c_void_p; "
    "libc.fputs(b'saved', ctypes.c_void_p(libc.fopen(b'result', b'w')))"
)


@pytest.fixture
def open_trainer(open_backend, tmp_path):
    # The native modules of the standard library are preloaded, as they are with the real PyTorch.
    (tmp_path / "torch.py").write_text(LIBRARY)
    return lambda statement, **fields: open_backend(TRAINER.format(statement=statement), **fields)


@pytest.mark.parametrize(
    ("statement", "is_short"),
    [
        ("threading.Timer(0.05, torch.Writer, ['result']).start()", True),
        ("atexit.register(torch.Writer, 'result')", True),
        ("objects.append(torch.Writer('result'))", True),
        ("cycle = [torch.Writer('result')]; cycle.append(cycle)", True),
        ("objects.append(open('result', 'w')); objects[0].write('saved')", True),
        ("torch.cache.append(torch.write_on_close()); torch.Writer('result')", True),
        ("ctypes.generator = torch.write_on_close(); next(ctypes.generator)", False),
        ("torch.cache.append(train); objects.append(torch.Writer('result'))", False),
        ("torch.cache.append(torch.Writer('result'))", False),
        ("ctypes.writer = torch.Writer('result'); gc.freeze()", False),
        ("torch.cache.append(open('result', 'w')); torch.cache[0].write('saved')", False),
        ("sys.stdout = open('result', 'w'); print('saved', end='')", False),
        (C_STREAM, False),
    ],
)
async def test_exit_writes_what_a_new_interpreter_writes(
    open_trainer, tmp_path, statement, is_short
):
    driver = await open_trainer(statement)
    assert await driver.train_trial() == 0.5
    forked_content = (tmp_path / "result").read_text()
    assert (tmp_path / "unloaded").exists() != is_short

    command = [sys.executable, "-c", "import trainer; trainer.train()"]
    subprocess.run(command, cwd=tmp_path, check=True)
    assert forked_content == (tmp_path / "result").read_text() == "saved"


async def test_native_library_of_the_training_gets_the_full_exit(open_trainer, tmp_path):
    driver = await open_trainer("import msgspec")
    assert await driver.train_trial() == 0.5
    assert (tmp_path / "unloaded").exists()


async def test_preloaded_trainer_gets_the_full_exit(open_trainer, tmp_path):
    driver = await open_trainer("pass", preload=True)
    assert await driver.train_trial() == 0.5
    assert (tmp_path / "unloaded").exists()


@pytest.mark.parametrize(
    "statement", ["sys.exit(3)", "sys.stdout = open('/dev/full', 'w'); print('lost')"]
)
async def test_failure_keeps_its_exit_code(open_trainer, tmp_path, statement):
    score = "open(os.environ['BLINDTUNE_SCORE_FILE'], 'w').write('0.5')"
    driver = await open_trainer(f"if _['study_name']: {score}; {statement}")
    driver.start_trial()
    await wait_until(lambda: driver.charged_failures)


@pytest.mark.parametrize(
    ("module_name", "attribute"),
    [
        ("sympy.core.random", "rng"),
        ("sympy.core.random", "_assumptions_rng"),
        ("monai.transforms.transform", "Randomizable.R"),
    ],
)
async def test_generator_of_a_preloaded_library_is_reseeded(
    open_backend, tmp_path, module_name, attribute
):
    (path := tmp_path / f"{module_name.replace('.', '/')}.py").parent.mkdir(parents=True)
    (tmp_path / module_name.partition(".")[0] / "__init__.py").touch()
    path.write_text(f"import random\nclass Randomizable: pass\n{attribute} = random.Random()")
    source = f"""
        import {module_name} as library
        def train(**_):
            return library.{attribute}.random()
    """
    driver = await open_backend(source, preload=True)
    assert len({await driver.train_trial(trial_id=index) for index in range(3)}) == 3
