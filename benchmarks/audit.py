"""Time `blindtune audit` on a full campaign: `uv run python -m benchmarks.audit`.

The log and the ledger are written by the production state and record classes, with real
signatures. No masks are computed, so the totals and the escrows are random bytes of the real size.
"""

import contextlib
import os
import resource
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import typer

from benchmarks.aggregation.consortium import (
    OPEN_EVALUATION_COUNT,
    SEARCH_SPACE,
    SETTING_COUNT,
    STUDY_COUNT,
    create_roster,
)
from blindtune.coordinator.effects import Outbox
from blindtune.coordinator.leader.announcements import build_update
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.crypto.hash_chain import GENESIS_HASH
from blindtune.crypto.keys import KEY_SIZE, TAG_SIZE
from blindtune.crypto.shamir import COMMITMENT_SIZE
from blindtune.privacy.planner import SiteBudget
from blindtune.protocol import messages, records
from blindtune.protocol.bitmaps import encode_bitmap
from blindtune.protocol.plan import add_plan_digests, compute_submission_statement
from blindtune.protocol.sessions import SiteSession, compute_table_digest
from blindtune.protocol.trial_table import get_rungs
from blindtune.schema.study import Outcome, StudySpec
from blindtune.site.core.budgets import SiteBudgets
from blindtune.site.core.effects import SiteRules
from blindtune.site.ledger import entries as ledger_entries
from blindtune.site.ledger.file import LEDGER_FILE_NAME, LedgerFile
from blindtune.site.ledger.state import LedgerState
from blindtune.site.ledger.store import create_ledger_owner
from blindtune.store.config import LOG_FILE_NAME
from blindtune.store.log_file import LogFile, chain_payloads

AUDITED_SITE = 0
BUDGET = SiteBudget(1.0, 2000, 0.2)
RUNG_EPOCHS = (1, 3, 9, 27)
# The proportions of a run of scenarios/consortium.toml.
EVALUATIONS_PER_ROUND = 400
TRIAL_BATCHES_PER_ROUND = 4
SCORE_BATCHES_PER_ROUND = 10
DROPOUT_GROUP_FRACTION = 0.08


class CampaignGenerator:
    """Logs rounds, and keeps the ledger of `AUDITED_SITE` in step."""

    def __init__(self, site_count, rng):
        self._rng = rng
        self._keys, roster = create_roster(site_count)
        self._roster = roster
        self.state, self._ledger = CampaignState(), LedgerState()
        self._outbox, self._ledger_payloads = Outbox(self.state), []
        rules = SiteRules(BUDGET, 0, lambda terms: None)
        self._budgets = SiteBudgets(roster, AUDITED_SITE, rules, self._ledger, self._persist_entry)
        sessions = [
            SiteSession(roster, index, key, os.urandom).session
            for index, key in enumerate(self._keys)
        ]
        self._table_digest = compute_table_digest(roster, sessions)
        profiles = [messages.SiteProfile(BUDGET, 0)] * site_count
        self._log_event(records.RosterAdopted(roster))
        self._log_event(records.SitesJoined(list(range(site_count)), sessions, profiles))
        for index in range(STUDY_COUNT):
            spec = StudySpec(
                name=f"study-{index}",
                trainer="trainer",
                search_space=SEARCH_SPACE,
                trial_count=10**6,
                rung_epochs=RUNG_EPOCHS,
            )
            self._log_event(records.StudyCreated(spec, (0.5,) * len(RUNG_EPOCHS), None))

    def _log_event(self, event):
        self._outbox.log_event(event, time.time())

    def _persist_entry(self, entry):
        self._ledger.apply_entry(entry)
        self._ledger_payloads.append(ledger_entries.encode_entry(entry))

    def _announce_events(self):
        events, self._outbox.unannounced_events = self._outbox.unannounced_events, []
        update = build_update(self.state, events, self._ledger.position.index)
        self._persist_entry(ledger_entries.UpdateReceived(update))
        self._budgets.charge_evaluations(self._ledger.trials.find_rows(update.opened_ids), [])

    def _start_trials(self, trial_count):
        study_indices = self._rng.integers(STUDY_COUNT, size=trial_count)
        codes = self._rng.random(trial_count * SETTING_COUNT, np.float32).astype(np.float64)
        self._log_event(
            records.TrialsStarted(self.state.evaluations.trial_limit, study_indices, codes)
        )
        self._announce_events()

    def run_round(self):
        state, rng, roster = self.state, self._rng, self._roster
        for remaining_count in range(TRIAL_BATCHES_PER_ROUND, 0, -1):
            self._start_trials((OPEN_EVALUATION_COUNT - len(state.evaluations)) // remaining_count)
        rows = np.sort(rng.choice(len(state.evaluations), EVALUATIONS_PER_ROUND, replace=False))
        ids = state.evaluations.evaluation_ids[rows]
        for batch in np.array_split(ids, SCORE_BATCHES_PER_ROUND):
            self._persist_entry(ledger_entries.ScoresStored(batch, rng.random(len(batch))))
        group_indices = roster.datasets[0].group_indices
        group_count = group_indices.max() + 1
        omitted_count = round(DROPOUT_GROUP_FRACTION * group_count)
        cohorts = rng.random((len(ids), group_count)).argsort(axis=1) >= omitted_count
        survivors = (rng.permutation(group_count) >= omitted_count)[group_indices]
        round_id = state.highest_round_id + 1
        participants, slack = encode_bitmap(roster.active_mask), int((~survivors).sum())
        plan = messages.Plan(
            round_id,
            participants,
            True,
            slack,
            ids,
            encode_bitmap(cohorts),
            version=messages.PLAN_VERSION,
        )
        plan = add_plan_digests(plan, self._table_digest, state.evaluations, rows, state.catalog)
        self._log_event(records.RoundOpened(round_id))
        self._log_event(records.RoundPlanned(plan))
        member_ids = ids[cohorts[:, group_indices[AUDITED_SITE]]]
        self._persist_entry(
            ledger_entries.PlanAccepted(round_id, plan.digest, True, member_ids, True, ids)
        )
        self._commit_round(plan, survivors)
        self._release_round(plan)

    def _commit_round(self, plan, survivors):
        site_count, statement = len(survivors), compute_submission_statement(plan.digest)
        escrow_size = site_count * KEY_SIZE + TAG_SIZE
        commit = records.RoundCommitted(
            plan.round_id,
            encode_bitmap(survivors),
            b"".join(self._keys[index].sign(statement) for index in np.flatnonzero(survivors)),
            self._rng.integers(2**64, size=len(plan.evaluation_ids), dtype=np.uint64),
            self._rng.bytes(site_count * COMMITMENT_SIZE),
            [self._rng.bytes(escrow_size) for _ in range((~survivors).sum())],
        )
        self._log_event(commit)
        self._persist_entry(
            ledger_entries.RoundConfirmed(plan.round_id, commit.survivors, plan.evaluation_ids)
        )

    def _release_round(self, plan):
        ids = plan.evaluation_ids
        outcomes = np.where(self._rng.random(len(ids)) < 1 / 3, Outcome.PROMOTED, Outcome.PRUNED)
        outcomes[get_rungs(ids) == len(RUNG_EPOCHS) - 1] = Outcome.COMPLETED
        totals = self._rng.integers(2**31, size=len(ids), dtype=np.uint64)
        self._log_event(records.RoundReleased(plan.round_id, ids, totals, outcomes.astype("u1")))
        self._announce_events()

    def write_files(self, directory):
        with contextlib.closing(LogFile(directory / LOG_FILE_NAME, is_writable=True)) as log:
            log.insert_entries(chain_payloads(GENESIS_HASH, 1, self._outbox.effects.payloads))
            log.merge_write_ahead_log()
        owner = create_ledger_owner(self._roster, AUDITED_SITE)
        checkpoint = ledger_entries.encode_entry(self._ledger.create_checkpoint())
        with LedgerFile(directory / LEDGER_FILE_NAME, owner) as ledger:
            ledger.append_entries(self._ledger_payloads, checkpoint, is_durable=True)


def generate_campaign(directory, site_count, release_count):
    generator = CampaignGenerator(site_count, np.random.default_rng())
    while generator.state.release_count < release_count:
        generator.run_round()
    generator.write_files(directory)


def time_audit(directory):
    """Return the wall and CPU seconds of one audit, which must pass, and its report."""
    command = ["-m", "blindtune", "audit", directory / LOG_FILE_NAME, "--data-directory", directory]
    cpu_start, start = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]), time.perf_counter()
    report = subprocess.check_output([sys.executable, *command], text=True)
    cpu_end = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
    return time.perf_counter() - start, cpu_end - cpu_start, report


def print_audit_times(site_count: int = 240, release_count: int = 296_000, repeat_count: int = 3):
    """Generate a campaign's log and one site's ledger, and time their audit."""
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        generate_campaign(directory, site_count, release_count)
        for file_name in (LOG_FILE_NAME, LEDGER_FILE_NAME):
            print(f"{file_name}: {(directory / file_name).stat().st_size / 1e6:.0f} MB")
        for _ in range(repeat_count):
            seconds, cpu_seconds, report = time_audit(directory)
            print(f"audit: {seconds:.1f} s, {cpu_seconds:.1f} s of CPU", flush=True)
        print(report, end="")


if __name__ == "__main__":
    typer.run(print_audit_times)
