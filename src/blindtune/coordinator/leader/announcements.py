"""Builds the `Update` and `Sync` messages that keep the sites' ledgers level with the log."""

import functools
from collections import defaultdict
from collections.abc import Mapping, Sequence

import numpy as np
from msgspec.structs import replace

from blindtune.coordinator.leader.reservations import Share
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.coordinator.state.site_costs import select_outliers
from blindtune.coordinator.state.study import Study
from blindtune.coordinator.state.tables import EvaluationTable
from blindtune.coordinator.studies.holdings import TOLERANCE, StudyCosts
from blindtune.protocol import records
from blindtune.protocol.codec import encode_struct
from blindtune.protocol.messages import (
    NO_BYTES,
    NO_IDS,
    Assignment,
    Hello,
    StudyEnd,
    StudyShares,
    StudyTerms,
    Sync,
    Update,
)
from blindtune.protocol.messages.base import MAX_RHO, NO_FLOATS
from blindtune.protocol.rho_accounts import RELATIVE_TOLERANCE
from blindtune.protocol.trial_table import group_indices_by_value
from blindtune.schema.arrays import IntArray
from blindtune.schema.study import MAX_RUNG_COUNT, Outcome

_MAX_SYNC_PREFIX_COUNT = 256
# About 4 s of a slow link.
MAX_STUDY_PAGE_BYTES = 2**20


def _has_queues(state: CampaignState) -> bool:
    return any(profile and profile.training_slots for profile in state.profiles)


def _list_assignments(state: CampaignState, rows: IntArray, has_queues: bool) -> list[Assignment]:
    """List the evaluations in the order of their offers, as far as their sites are equal.

    Only a site's queue needs that order, and the order of ids compresses better.
    """
    evaluations = state.evaluations
    if has_queues:
        rows = rows[np.argsort(evaluations.opened_time[rows], kind="stable")]
    bitmaps = evaluations.assigned[rows]
    deadline_times = np.where(has_queues, evaluations.deadline_time[rows], np.inf)
    keys = np.hstack([deadline_times[:, None].view(np.uint8), bitmaps])
    keys = keys.view(f"V{keys.shape[1]}").ravel()
    # Sorting wide keys is slow, and most equal their predecessor.
    is_run_start = np.append(np.ones(len(keys[:1]), np.bool_), keys[1:] != keys[:-1])
    _, first_runs, batches = np.unique(keys[is_run_start], return_index=True, return_inverse=True)
    first_run_by_row = first_runs[batches][is_run_start.cumsum() - 1]
    return [
        Assignment(
            evaluation_ids=evaluations.evaluation_ids[rows[positions]],
            sites=bitmaps[positions[0]].tobytes(),
            deadline_time=float(deadline_times[positions[0]]),
        )
        for _, positions in group_indices_by_value(first_run_by_row)
    ]


def _announce_trials(state: CampaignState, trial_limit: int) -> Update:
    """Return an update that opens the unfinished trials from the id `trial_limit` on."""
    new, setting_counts = EvaluationTable(), state.catalog.setting_counts
    for table in (state.evaluations, state.waiting):
        rows = np.arange(
            table.evaluation_ids.searchsorted(trial_limit * MAX_RUNG_COUNT), len(table)
        )
        new.insert_evaluations(
            table.evaluation_ids[rows],
            table.study_indices[rows],
            table.concatenate_codes(rows, setting_counts),
            setting_counts,
            is_confirmation=table.is_confirmation[rows],
            trial_number=table.get_public_numbers(rows),
        )
    return Update(
        position=state.get_position(),
        trial_limit=state.evaluations.trial_limit,
        studies=[],
        closed_ids=NO_IDS,
        outcomes=NO_BYTES,
        opened_ids=new.evaluation_ids,
        study_indices=new.study_indices,
        codes=new.concatenate_codes(np.arange(len(new)), setting_counts),
        ended_round_ids=[],
        confirmation_ids=new.evaluation_ids[new.is_confirmation],
        trial_numbers=new.trial_number,
    )


def build_update(
    state: CampaignState, events: Sequence[records.LogEvent], announced_index: int
) -> Update | None:
    """Return one update for `events`, the latest in the log, or None if sites need none.

    `announced_index` is the position of the previous update.
    """
    changed_ids, changes, assigned_ids = [NO_IDS], [NO_BYTES], [NO_IDS]
    ended_round_ids: list[int] = []
    study_count, trial_limit, has_changes = len(state.studies), state.evaluations.trial_limit, False
    for event in events:
        match event:
            case records.RoundReleased() | records.TrialsDecided():
                changed_ids.append(event.evaluation_ids)
                changes.append(event.outcomes)
                if isinstance(event, records.RoundReleased):
                    ended_round_ids.append(event.round_id)
            case records.EvaluationsClosed():
                changed_ids.append(event.evaluation_ids)
                changes.append(np.full(len(event.evaluation_ids), event.outcome, np.uint8))
            case records.EvaluationsAssigned():
                assigned_ids.append(event.evaluation_ids)
            case records.RoundsAborted():
                ended_round_ids += event.round_ids
            case records.StudyCreated():
                study_count -= 1
            case records.TrialsStarted():
                trial_limit = min(trial_limit, event.first_trial_id)
            case records.StudyStateChanged() if event.state.is_terminal:
                pass
            case records.ResultUpdated() | records.ResultAccepted():
                pass
            case _:
                continue
        has_changes = True
    if not has_changes:
        return None
    evaluations, ids, outcomes = (
        state.evaluations,
        np.concatenate(changed_ids),
        np.concatenate(changes),
    )
    is_waiting = outcomes == Outcome.WAITING.value
    promoted_rows = evaluations.find_open_rows(np.sort(ids[outcomes == Outcome.PROMOTED.value]) + 1)
    assigned_rows = evaluations.find_open_rows(np.unique(np.concatenate(assigned_ids)))
    update = _announce_trials(state, trial_limit)
    opened_ids = np.concatenate([evaluations.evaluation_ids[promoted_rows], update.opened_ids])
    return replace(
        update,
        studies=state.catalog.terms[study_count:],
        closed_ids=ids[~is_waiting],
        outcomes=outcomes[~is_waiting],
        opened_ids=opened_ids,
        models=evaluations.select_models(opened_ids),
        ended_round_ids=ended_round_ids,
        hash_prefixes=state.get_hash_prefixes(announced_index),
        waiting_ids=state.waiting.evaluation_ids[state.waiting.find_open_rows(ids[is_waiting])],
        assignments=_list_assignments(state, assigned_rows, _has_queues(state)),
        study_ends=state.list_study_ends(announced_index),
    )


class ShareTable:
    """The `StudyShares` of some studies, for every site.

    A study with `total_noise` has a share only in `shares`, which are `Reservations.shares`.
    """

    def __init__(
        self, state: CampaignState, studies: Sequence[Study], shares: Mapping[int, Share] = {}
    ) -> None:
        costs = StudyCosts(state)
        self.studies = [
            study for study in studies if study.spec.total_noise is None or study.index in shares
        ]
        self._indices = np.array([study.index for study in self.studies], np.int64)
        self._spent = np.zeros((len(self.studies), state.roster.site_count))
        self._fractions = np.full(self._spent.shape, MAX_RHO)
        self._margins = np.zeros(self._spent.shape)
        self._has_share = np.ones(self._spent.shape, np.bool_)
        for row, study in enumerate(self.studies):
            self._spent[row] = state.rho.study_rho.get(study.index, 0)
            if share := shares.get(study.index):
                factors, limits = costs.compute_share_factors(study), self._fractions[row].copy()
                for site_index, limit in share.site_limits:
                    limits[site_index] = limit
                fractions = np.minimum((share.reservation + share.margin) * factors, limits)
                ratios = costs.compute_cost_ratios(study)
                reserved = share.reservation * ratios if share.reservation < MAX_RHO else limits
                self._margins[row] = fractions - np.minimum(reserved, fractions)
                fractions = fractions * (1 + RELATIVE_TOLERANCE) + TOLERANCE * factors
                self._fractions[row] = np.minimum(fractions, MAX_RHO)
            if study.spec.total_noise:
                continue
            self._fractions[row] = study.spec.budget_fraction
            if study.definition.outlier_indices:
                self._has_share[row] = ~select_outliers(study, state.roster)
            if study.progress.is_share_provisional:  # A site's report precedes its share.
                names = [site.name for site in state.roster.sites]
                self._has_share[row] &= ~np.isin(names, state.unreported_site_names)

    def group_sites(self, site_indices: list[int]) -> list[list[int]]:
        """Return lists of sites that have equal shares, as nearly all have of a new study."""
        columns = np.vstack(
            [np.where(self._has_share, self._spent, -1), self._fractions, self._margins]
        ).T
        groups = defaultdict(list)
        for index in site_indices:
            groups[columns[index].tobytes()].append(index)
        return list(groups.values())

    def build_shares(self, site_index: int) -> StudyShares:
        rows = self._has_share[:, site_index]
        margins = self._margins[rows, site_index]
        return StudyShares(
            self._indices[rows],
            self._fractions[rows, site_index],
            self._spent[rows, site_index],
            margins if margins.any() else NO_FLOATS,
        )


class SyncBuilder:
    """Answers the `Hello` messages of one step, and computes what they share only once.

    Attributes:
        shares: `Reservations.shares`. The first `build_sync` reads them.
    """

    def __init__(self, state: CampaignState, shares: Mapping[int, Share] = {}) -> None:
        self._state, self.shares = state, shares
        evaluations, terms = state.evaluations, state.catalog.terms
        open_ids = np.r_[evaluations.evaluation_ids, state.waiting.evaluation_ids]
        self._opened_ids, order = np.unique(open_ids, return_index=True)
        numbers = [table.get_public_numbers(slice(None)) for table in (evaluations, state.waiting)]
        self._trial_numbers = np.concatenate(numbers)[order]
        self._waiting_ids = state.waiting.evaluation_ids.copy()
        self._has_queues = _has_queues(state)
        self._list_assignments = functools.cache(
            functools.partial(_list_assignments, state, np.arange(len(evaluations)))
        )
        self._locked_ids = evaluations.evaluation_ids[state.select_committed()]
        self._charged_rows = np.flatnonzero(evaluations.charged.any(axis=1))
        # The members of a group have equal charges, and the gateway encodes each array once.
        self._charged_ids: dict[bytes, IntArray] = {}
        self._count_term_bytes = functools.cache(lambda index: len(encode_struct(terms[index])))
        self._get_hash_prefixes = functools.cache(state.get_hash_prefixes)
        self._announce_trials = functools.cache(functools.partial(_announce_trials, state))

    @functools.cached_property
    def _share_table(self) -> ShareTable:
        studies = [item for item in self._state.studies if not item.is_settled]
        return ShareTable(self._state, studies, self.shares)

    def find_study_page(self, hello: Hello) -> list[StudyTerms]:
        """Return the next terms that the site lacks, unless one `Sync` can carry them all."""
        missing, size = self._state.catalog.terms[hello.study_count :], 0
        for count, terms in enumerate(missing):
            if size > MAX_STUDY_PAGE_BYTES:
                return missing[:count]
            size += self._count_term_bytes(terms.index)
        return []

    def build_sync(self, site_index: int, hello: Hello) -> Sync:
        """Return the unfinished trials, and the charges and locks that the ledger may lack."""
        state, evaluations = self._state, self._state.evaluations
        # After a restore from a backup, the ledger's index can refer to entries not in this log.
        newer_rosters = [
            index
            for version, index in state.roster_indices
            if version > hello.ledger_roster_version
        ]
        known_index = min([hello.log_index, *newer_rosters])
        update = self._announce_trials(hello.trial_limit)
        if not hello.has_trial_numbers:
            update = replace(update, trial_numbers=self._trial_numbers)
        has_queues = self._has_queues or hello.profile.training_slots > 0
        prefix_index = max(known_index, state.log_index - _MAX_SYNC_PREFIX_COUNT)
        is_charged = evaluations.select_charged(self._charged_rows, site_index)
        if (key := is_charged.tobytes()) not in self._charged_ids:
            self._charged_ids[key] = evaluations.evaluation_ids[self._charged_rows[is_charged]]
        study_ends = state.list_study_ends(known_index)
        site_entry_hash = state.get_entry_hash(hello.log_index)
        # A ledger that was restored too does not show which lost entries its site has seen.
        precedes_restore = max(hello.ledger_roster_version, 1) < state.restored_version
        if site_entry_hash != hello.entry_hash or precedes_restore:
            # Lost entries can have named any study's winner. An end without one withdraws it.
            study_ends = [
                study.create_end()
                if study.progress.is_final
                else StudyEnd(
                    study.index, previous_winner_number=study.progress.previous_winner_number
                )
                for study in state.studies
            ]
        return Sync(
            update=replace(
                update,
                studies=state.catalog.terms[hello.study_count :],
                opened_ids=self._opened_ids,
                models=dict(evaluations.models),
                hash_prefixes=self._get_hash_prefixes(prefix_index),
                waiting_ids=self._waiting_ids,
                assignments=self._list_assignments(has_queues),
                study_ends=study_ends,
            ),
            site_entry_hash=site_entry_hash,
            charged_ids=self._charged_ids[key],
            locked_ids=self._locked_ids,
            active_round_ids=list(state.rounds),
            exposure=state.exposure.create_statement(site_index, state.roster, evaluations),
            rho_accounts=state.rho.get_accounts(site_index),
            shares=self._share_table.build_shares(site_index),
            paid_rho=state.rho.find_paid_rho(site_index, evaluations),
        )
