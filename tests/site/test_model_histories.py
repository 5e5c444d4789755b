"""Random histories of one study at a site: ends, crashes, late mounts, restores and damage.

The production keeper works on real files. Only the trainer and the coordinator are simulated. The
oracle knows nothing of descriptions and log times: it follows the models by their unique content.
"""

import asyncio
import contextlib
import itertools
import os
import random
import shutil
import uuid
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace
from typing import NamedTuple

import numpy as np
import pytest
from msgspec.structs import replace

from blindtune.protocol.messages import NO_BYTES, NO_FLOATS, NO_IDS, LogPosition, StudyEnd, Update
from blindtune.schema.errors import InputError
from blindtune.schema.space import SearchSpace
from blindtune.site.ledger.entries import UpdateReceived
from blindtune.site.ledger.state import LedgerState
from blindtune.site.training import retry_queue
from blindtune.site.training.checkpoints import CheckpointStore, TrialCheckpoint
from blindtune.site.training.model_export import SiteStudies
from blindtune.site.training.model_keeper import ModelKeeper
from blindtune.site.training.study_table import StudyTable
from blindtune.site.training.training import LogTime, Scores, TrainerId, create_training
from tests.site.builders import BEHAVIOR_SPACE, create_policy, create_terms
from tests.site.crashing_disk import Crash, CrashingDisk

TERMS = create_terms(search_space=BEHAVIOR_SPACE)
BEHAVIORS = ("succeed", "hang")
STEP_COUNT = 40
HISTORY_COUNT = int(os.environ.get("BLINDTUNE_HISTORY_COUNT", "30"))


class Result(NamedTuple):
    """`numbers` are the released confirmations of the winner's settings, which start with it."""

    behavior: str
    numbers: list[int]


class TrainedModel(NamedTuple):
    number: int
    is_confirmation: bool


class History:
    """Each step starts an agent, delivers one event, and lets the agent finish or crash."""

    def __init__(self, directory, disk, seed):
        self.directory, self.data, self.disk = directory, directory / "data", disk
        self.random = random.Random(seed)
        self.policy = create_policy(directory)
        self.ledger, self.roster_version, self.log_index = LedgerState(), 1, 0
        self.ledger_entries, self.backups = [], {}
        # The coordinator's state.
        self.result, self.logged_result, self.is_final = None, None, False
        self.released, self.trial_count = {behavior: [] for behavior in BEHAVIORS}, 0
        self.is_end_pending = self.may_lack_result = False
        # The oracle's state. `protected` are the models that the agent must not have deleted.
        self.models, self.protected = {}, set()
        self.damaged_files, self.is_mounted = {}, True

    # The coordinator.

    def receive_update(self, *ends):
        self.log_index += 1
        position = LogPosition(self.log_index, bytes(32), self.roster_version)
        studies = [TERMS] * (position.roster_version != self.ledger.position.roster_version)
        update = Update(position, 0, studies, NO_IDS, NO_BYTES, NO_IDS, NO_IDS, NO_FLOATS, [])
        self.ledger.apply_entry(entry := UpdateReceived(replace(update, study_ends=list(ends))))
        for end in ends:
            self.keeper.record_end(TERMS, end)
        self.ledger_entries.append(entry)

    def create_end(self):
        if not self.is_final:
            number = self.result.numbers[0] if self.result else None
            return StudyEnd(0, previous_winner_number=number)
        behavior, numbers = self.result
        (codes,) = SearchSpace(BEHAVIOR_SPACE).encode_params([{"behavior": behavior}])
        return StudyEnd(0, numbers[0], codes, numbers[0], confirmation_numbers=np.array(numbers))

    # The site.

    def train_model(self, training, directory):
        content = f"{len(self.models):04}"
        directory.mkdir(exist_ok=True)
        checkpoint = TrialCheckpoint(directory, training, self.policy)
        checkpoint.restore_working_copy()
        self.models[content] = TrainedModel(training.trial_number, training.is_confirmation)
        for name in ("weights", "optimizer"):
            (checkpoint.working_path / name).write_text(content)
        checkpoint.commit_working_copy(Scores((0.5,), False), checkpoint.prepare_commit(), 0)
        return content

    async def train_winner(self, training, directory):
        assert self.is_mounted, "a winner is trained onto the mount point"
        if not self.is_end_pending:
            assert training.trial_number == self.result.numbers[0]
            assert not self.list_winning_models(), "an intact winner is trained again"
        self.train_model(training, directory)
        return Scores((0.5,), False)

    def load_ledger(self):
        previous, self.ledger = LedgerState(), LedgerState()
        for entry in self.ledger_entries:
            previous.apply_entry(entry)
        self.ledger.apply_entry(previous.create_checkpoint())

    async def run_agent(self, deliver_event, write_count):
        """Return False after a crash, which happens at the write with index `write_count`."""
        self.load_ledger()
        asyncio.get_running_loop().set_default_executor(executor := ThreadPoolExecutor(1))
        self.checkpoints = CheckpointStore(self.data)
        self.table = StudyTable(self.data)
        queue = SimpleNamespace(
            policy=self.policy, checkpoints=self.checkpoints, run_training=self.train_winner
        )
        health = {TrainerId("default", "model"): SimpleNamespace(is_blocked=lambda *_: False)}
        arguments = (
            self.data,
            self.table,
            queue,
            health,
            lambda training: training,
            self.ledger,
            lambda terms: True,
        )
        self.keeper = ModelKeeper(*arguments, lambda alarm: None, self.delete_checkpoints)
        self.disk.remaining_count, self.disk.has_crashed, workers = write_count, False, []
        with contextlib.suppress(Crash):
            self.keeper.load_studies()
            self.receive_update(*[self.create_end()] * self.is_end_pending)
            self.is_end_pending = False
            deliver_event()
            workers = [asyncio.create_task(worker()) for worker in self.keeper.list_workers()]
            while self.keeper.is_busy() and not any(worker.done() for worker in workers):
                await asyncio.sleep(0.001)
        for worker in workers:
            worker.cancel()
        for outcome in await asyncio.gather(*workers, return_exceptions=True):
            if isinstance(outcome, Exception):
                raise outcome
        executor.shutdown()
        self.disk.remaining_count = None
        return not self.disk.has_crashed

    def delete_checkpoints(self):
        for trial_id in self.checkpoints.trial_ids - set(self.keeper.unkept_confirmations):
            shutil.rmtree(self.data / "checkpoints" / str(trial_id), ignore_errors=True)

    # Events at a running agent.

    def confirm_trial(self):
        """The site may miss the confirmation, and the coordinator may abandon it."""
        self.is_final, self.trial_count = False, self.trial_count + 1
        number, behavior = self.trial_count, self.random.choice(BEHAVIORS)
        if self.random.random() < 0.8:
            self.released[behavior].append(number)
        self.receive_update()
        if self.random.random() < 0.8:
            training = create_training(TERMS, {"behavior": behavior}, 9, number, True, number)
            training = replace(training, log_time=LogTime.from_position(self.ledger.position))
            self.table.add_training_time(training.study_id, 1.0)
            content = self.train_model(training, self.checkpoints.register_trial(number))
            self.protected.add(content)
            self.keeper.keep_confirmation(training)

    def end_study(self):
        if behaviors := [behavior for behavior in BEHAVIORS if self.released[behavior]]:
            behavior = self.random.choice(behaviors)
            self.logged_result, self.is_final = self.result, True
            self.result = Result(behavior, list(self.released[behavior]))
            self.may_lack_result, self.is_end_pending = False, True
            self.protected &= set(self.list_winning_models(roots=("data", "volume"))[:1])
            self.receive_update(self.create_end())
            self.is_end_pending = False

    def restore_log(self):
        """The backup is from the last extension, so it lacks an end that has followed."""
        if self.is_end_pending:
            return
        behavior = self.logged_result.behavior if self.logged_result else None
        if self.is_final and behavior != self.result.behavior:
            self.result, self.may_lack_result, self.protected = self.logged_result, True, set()
        self.roster_version, self.log_index = self.roster_version + 1, 0
        self.is_final, self.is_end_pending = False, True

    # Events at a stopped agent.

    def toggle_mount(self):
        studies, volume = self.data / "studies", self.directory / "volume"
        if not (studies.exists() and [*self.data.glob("study-table/*.json")]):
            return  # Without a row, nothing would distinguish the site from a new one.
        if self.is_mounted:
            studies.rename(volume)
            studies.mkdir()
        else:
            studies.rmdir()  # It fails if the agent has written below the mount point.
            volume.rename(studies)
        self.is_mounted = not self.is_mounted

    def back_up_site(self):
        path = self.directory / f"backup-{len(self.backups)}"
        if self.is_mounted:
            shutil.copytree(self.data, path)
            self.backups[path] = list(self.ledger_entries)

    def restore_site(self):
        """Replace, overwrite or delete any of the table, the models and the ledger."""
        if not (self.is_mounted and self.backups):
            return
        path = self.random.choice(list(self.backups))
        for name in ("study-table", "studies"):
            action = self.random.choice(["keep", "overwrite", "replace", "delete"])
            if action in ("replace", "delete"):
                shutil.rmtree(self.data / name, ignore_errors=True)
            if action in ("overwrite", "replace") and (path / name).exists():
                shutil.copytree(path / name, self.data / name, dirs_exist_ok=True)
        if self.random.random() < 0.3:
            self.replace_ledger(path)
        self.protected &= set(self.list_intact_models())

    def replace_ledger(self, backup_path):
        self.ledger_entries = self.random.choice([[], list(self.backups[backup_path])])
        self.load_ledger()
        self.is_end_pending = True
        self.may_lack_result |= not self.is_final

    def restore_ledger(self):
        """An older ledger changes no export, even before the site has synchronized."""
        if self.backups and not self.disk.has_crashed:
            expected = self.export_model()
            self.replace_ledger(self.random.choice(list(self.backups)))
            assert self.export_model() == expected

    def damage_file(self):
        patterns = ["studies/*/*/weights", "studies/*/*.json", "study-table/*.json"]
        if self.is_mounted and (paths := sorted(self.data.glob(self.random.choice(patterns)))):
            content = (path := self.random.choice(paths)).read_bytes()
            self.damaged_files.setdefault(path, content)
            path.unlink()  # A checkpoint can have a hard link.
            if self.random.random() < 0.7:
                path.write_bytes(self.random.choice([bytes(len(content)), content[:2]]))
            self.protected &= set(self.list_intact_models())

    def repair_files(self):
        for path, content in self.damaged_files.items():
            if path.parent.exists() and self.is_mounted:
                path.unlink(missing_ok=True)
                path.write_bytes(content)
        self.damaged_files = {}

    # The oracle.

    def list_intact_models(self, roots=("data",)):
        """Return the directory of each model that has all its files, by content."""
        paths = {}
        for root in roots:
            for path in sorted((self.directory / root).glob("**/optimizer")):
                content, model = path.read_text(), path.parent
                if "checkpoints" in path.parts:
                    description = model.with_name("manifest.msgpack")
                else:
                    description = model.with_suffix(".model.json")
                with contextlib.suppress(FileNotFoundError):
                    is_described = model.stem.encode() in description.read_bytes()
                    if is_described and (model / "weights").read_text() == content:
                        paths[content] = model
        return paths

    def rank_model(self, content):
        """The best is the earliest released confirmation, and then the earliest replacement."""
        return not self.models[content].is_confirmation, self.models[content].number, content

    def is_winning(self, content):
        model, numbers = self.models[content], self.result.numbers if self.result else []
        return model.number in (numbers if model.is_confirmation else numbers[:1])

    def list_winning_models(self, roots=("data",)):
        return sorted(filter(self.is_winning, self.list_intact_models(roots)), key=self.rank_model)

    def export_model(self):
        output = self.directory / "output"
        shutil.rmtree(output, ignore_errors=True)
        try:
            SiteStudies(self.data, self.ledger).export_model(TERMS.name, output)
        except InputError:
            return None
        contents = {path.name: path.read_text() for path in (output / "checkpoint").iterdir()}
        assert contents == dict.fromkeys(("weights", "optimizer"), contents["weights"])
        return contents["weights"]

    def check_site(self, is_idle):
        intact = self.list_intact_models(roots=("data", "volume"))
        for content in self.protected - set(intact):  # Only a restored, better model replaces one.
            assert self.is_winning(content), "a model that may still win is deleted"
            (best, *_) = self.list_winning_models(roots=("data", "volume"))
            assert self.rank_model(best) < self.rank_model(content)
            self.protected ^= {content}
            self.protected |= {best}
        if self.is_end_pending:
            return
        exported, winning_models = self.export_model(), self.list_winning_models()
        assert exported is None or exported in winning_models
        if not (is_idle and self.is_mounted):
            return
        if self.result and not self.may_lack_result:
            assert [exported] == winning_models[:1]
        assert not [*self.data.glob("studies/*/*.partial")]
        if self.is_final:
            losers = [
                item for item in intact if self.models[item].number not in self.result.numbers
            ]
            assert not [item for item in losers if "studies" in intact[item].parts]

    async def run_steps(self):
        agent_events = [self.confirm_trial] * 5 + [self.end_study] * 3
        disk_events = [self.toggle_mount, self.back_up_site, self.restore_site, self.damage_file]
        disk_events += [self.restore_log, self.restore_ledger, self.repair_files]
        assert await self.run_agent(self.confirm_trial, None)
        for _ in range(STEP_COUNT):
            event = self.random.choice(agent_events + disk_events)
            if event in disk_events:
                event()
            write_count = self.random.randrange(45) if self.random.random() < 0.5 else None
            is_idle = await self.run_agent(event if event in agent_events else list, write_count)
            self.check_site(is_idle)


@pytest.fixture
def create_history(tmp_path, monkeypatch):
    monkeypatch.setattr(retry_queue, "MIN_RETRY_SECONDS", 0.0)
    disk = CrashingDisk(monkeypatch)

    def create(seed, directory_name="site"):
        generator = random.Random(seed)
        monkeypatch.setattr(uuid, "uuid4", lambda: uuid.UUID(bytes=generator.randbytes(16)))
        (directory := tmp_path / directory_name).mkdir()
        return History(directory, disk, seed)

    return create


@pytest.mark.parametrize("seed", range(HISTORY_COUNT))
async def test_a_site_exports_the_best_model_of_the_winner_and_keeps_no_loser(create_history, seed):
    await create_history(seed).run_steps()


async def test_that_also_holds_after_a_crash_at_every_write(create_history):
    """The steps keep confirmations, delete losers, and train a winner whose model is gone."""
    for write_count in itertools.count():
        history, has_crashed = create_history(0, str(write_count)), False
        await history.run_agent(history.confirm_trial, None)
        for event in [history.confirm_trial] * 2 + [history.end_study, None]:
            if event is None:
                shutil.rmtree(history.data / "studies")
                history.protected &= set(history.list_intact_models())
            is_idle = await history.run_agent(event or list, write_count)
            history.check_site(is_idle)
            history.check_site(await history.run_agent(list, None))
            has_crashed |= not is_idle
        if not has_crashed:
            break
    assert write_count > 20 and not all(model.is_confirmation for model in history.models.values())


async def test_the_ledger_keeps_a_winner_that_a_restored_log_still_has(create_history):
    history = create_history(0)
    for event in [history.confirm_trial] * 3 + [history.end_study, history.confirm_trial]:
        await history.run_agent(event, None)
    history.restore_log()
    await history.run_agent(list, None)
    shutil.rmtree(history.data / "study-table")
    assert history.export_model() == history.list_winning_models()[0]
