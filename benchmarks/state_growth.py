"""Measure a replica's state over many studies: `uv run python -m benchmarks.state_growth`.

One process writes a log of studies that run in batches. Another applies it as a follower does,
snapshots included, and prints its resident memory and its time per record.
"""

import asyncio
import contextlib
import multiprocessing
import resource
import tempfile
import time
from pathlib import Path

import numpy as np
import typer

from benchmarks.aggregation.consortium import SEARCH_SPACE, SETTING_COUNT, create_roster
from blindtune.coordinator.effects import Outbox
from blindtune.coordinator.runtime.state_loader import SNAPSHOT_FILE_NAME, StateLoader
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.privacy.planner import SiteBudget
from blindtune.protocol import messages, records
from blindtune.protocol.bitmaps import encode_bitmap
from blindtune.schema.study import Outcome, Recommendation, StudySpec, StudyState
from blindtune.store.archive import iterate_log_entries
from blindtune.store.config import LOG_FILE_NAME
from blindtune.store.log_file import LogFile, chain_payloads

STUDIES_PER_BATCH = 10
TRIALS_PER_ROUND = 250
REPORT_COUNT = 5


class LogGenerator:
    """Each round releases every open evaluation. A third of them are promoted."""

    def __init__(self, site_count: int) -> None:
        self.state, self._rng = CampaignState(), np.random.default_rng(0)
        self._outbox = Outbox(self.state)
        sessions = [messages.Session(bytes(32), bytes(64))] * site_count
        profiles = [messages.SiteProfile(SiteBudget(1.0, 2000, 0.2), 0)] * site_count
        self._log_event(records.RosterAdopted(create_roster(site_count)[1]))
        self._log_event(records.SitesJoined(list(range(site_count)), sessions, profiles))

    def _log_event(self, event: records.LogEvent) -> None:
        self._outbox.log_event(event, time.time())
        self._outbox.unannounced_events.clear()

    def run_studies(self, trial_count: int) -> list[bytes]:
        """Run one batch of studies, and return the payloads since the last call."""
        state, indices = self.state, len(self.state.studies) + np.arange(STUDIES_PER_BATCH)
        for index in indices:
            spec = StudySpec(name=f"study-{index}", trainer="net", search_space=SEARCH_SPACE)
            self._log_event(records.StudyCreated(spec, (0.5,) * len(spec.rung_epochs)))
        pending = np.tile(indices, trial_count)
        while len(pending) or len(state.evaluations):
            started, pending = np.split(pending, [TRIALS_PER_ROUND])
            if len(started):
                codes = self._rng.random(len(started) * SETTING_COUNT)
                self._log_event(
                    records.TrialsStarted(state.evaluations.trial_limit, started, codes)
                )
            self._run_round()
            study = state.studies[self._rng.choice(indices)]
            recommendation = Recommendation(len(study.trials) - 1, 0.5, 0.4, 0.6)
            self._log_event(records.RecommendationChanged(study.index, recommendation))
        for index in indices.tolist():
            self._log_event(records.StudyStateChanged(index, StudyState.COMPLETED))
        return self._outbox.collect_effects().payloads

    def _run_round(self) -> None:
        state, roster, rng = self.state, self.state.roster, self._rng
        ids, round_id = state.evaluations.evaluation_ids.copy(), state.highest_round_id + 1
        sites, totals = (
            encode_bitmap(roster.active_mask),
            rng.integers(2**32, size=len(ids), dtype=np.uint64),
        )
        groups = np.ones((len(ids), roster.datasets[0].group_indices.max() + 1), np.bool_)
        plan = messages.Plan(
            round_id, sites, True, 0, ids, encode_bitmap(groups), version=messages.PLAN_VERSION
        )
        signatures = rng.bytes(64 * roster.site_count)
        self._log_event(records.RoundOpened(round_id))
        self._log_event(records.RoundPlanned(plan))
        self._log_event(records.RoundCommitted(round_id, sites, signatures, totals, b"", []))
        self._log_event(
            records.RoundReleased(round_id, ids, totals, state.get_release_outcomes(ids))
        )
        if len(ids := state.waiting.evaluation_ids.copy()):
            is_promoted = rng.random(len(ids)) < 1 / 3
            outcomes = np.where(is_promoted, Outcome.PROMOTED, Outcome.PRUNED).astype(np.uint8)
            self._log_event(
                records.TrialsDecided(ids, outcomes, np.zeros(is_promoted.sum(), np.uint8))
            )


def write_log(path: Path, site_count: int, batch_count: int, trial_count: int) -> list[int]:
    """Return the log index at the end of each batch."""
    generator, end_indices = LogGenerator(site_count), [0]
    with contextlib.closing(LogFile(path, is_writable=True)) as log:
        for _ in range(batch_count):
            payloads, index = generator.run_studies(trial_count), end_indices[-1]
            log.insert_entries(
                chain_payloads(generator.state.get_entry_hash(index), index + 1, payloads)
            )
            end_indices.append(generator.state.log_index)
    return end_indices[1:]


async def apply_log(directory: Path, report_indices: set[int], trial_count: int) -> None:
    loader, seconds = StateLoader(directory, directory / LOG_FILE_NAME), []
    print("   trials  resident MB  mean us/record  max ms/record  snapshot MB")
    for entry in iterate_log_entries(directory / LOG_FILE_NAME):
        start_time = time.thread_time()
        loader.apply_entry(entry)
        await loader.wait_for_snapshot()
        seconds.append(time.thread_time() - start_time)
        if entry.index in report_indices:
            resident_bytes = (
                int(Path("/proc/self/statm").read_text().split()[1]) * resource.getpagesize()
            )
            snapshot_bytes = sum(path.stat().st_size for path in directory.glob(SNAPSHOT_FILE_NAME))
            print(
                f"{len(loader.state.studies) * trial_count:9,} {resident_bytes / 1e6:12.0f} "
                f"{np.mean(seconds) * 1e6:15.0f} {max(seconds) * 1e3:14.1f} "
                f"{snapshot_bytes / 1e6:12.1f}"
            )
            seconds.clear()


def measure_growth(site_count: int = 240, study_count: int = 200, trial_count: int = 5000) -> None:
    with tempfile.TemporaryDirectory() as directory:
        with multiprocessing.Pool(1) as pool:
            arguments = site_count, study_count // STUDIES_PER_BATCH, trial_count
            end_indices = pool.apply(write_log, (Path(directory, LOG_FILE_NAME), *arguments))
        parts = np.array_split(end_indices, min(REPORT_COUNT, len(end_indices)))
        asyncio.run(apply_log(Path(directory), {part[-1] for part in parts}, trial_count))


if __name__ == "__main__":
    typer.run(measure_growth)
