"""Lists a site's studies and exports their models. It writes nothing to the data directory."""

import functools
import uuid
from pathlib import Path
from typing import NamedTuple

import msgspec

from blindtune.schema.errors import InputError
from blindtune.schema.files import format_json
from blindtune.schema.study import ResultStatus
from blindtune.site.ledger.state import LedgerState
from blindtune.site.training.directories import (
    compute_path_key,
    copy_directory,
    delete_tree,
    make_external_links_absolute,
)
from blindtune.site.training.local_report import LocalReport, create_report
from blindtune.site.training.model_migration import read_former_studies
from blindtune.site.training.model_store import OPT_OUT_NAME, Model, ModelStore, has_digests
from blindtune.site.training.reconciliation import Reconciliation, reconcile_models
from blindtune.site.training.study_table import (
    StudyResult,
    StudyRow,
    StudyTable,
    iterate_ledger_results,
)
from blindtune.site.training.training import LogTime, StudyId, Training


class StudySummary(msgspec.Struct, frozen=True):
    """`model_path` is None until the site has the winner's checkpoint. `problem` can say why."""

    name: str
    training_count: int
    training_seconds: float
    winner: dict[str, object] | None
    model_path: str | None
    problem: str | None


class ExportedModel(NamedTuple):
    model: Model
    result: StudyResult

    def list_warnings(self) -> list[str]:
        model, result, warnings = self.model, self.result, []
        study = f"study {model.training.study_name!r}"
        # A result of 0.4.0 or earlier has no status, and no rule has confirmed it.
        if result.status in (None, ResultStatus.PROVISIONAL) and not result.is_accepted:
            reasons = f" ({', '.join(result.reasons)})" if result.reasons else ""
            warnings.append(f"the result of {study} is provisional{reasons}")
        if model.has_diverged:
            warnings.append(
                f"the training of {study} diverged at this site: most of the model's predictions "
                "were not finite"
            )
        if origin := model.format_3:  # A later digest shows no earlier damage.
            warnings.append(
                f"the model of {study} cannot be verified, because 0.3.0 or earlier stored no "
                "digest; if it was copied or restored, check that it is complete"
            )
        if origin and origin.doubt:
            warnings.append(
                f"the model of {study} {origin.doubt} at this site, and 0.3.0 or earlier did not "
                "record whether its training diverged"
            )
        return warnings


class SiteStudies:
    """The studies as the agent's next start would find them. Raises OSError.

    A study that a log restore has lost keeps its row, also if a new study takes its name.
    """

    def __init__(self, data_directory: Path, ledger: LedgerState | None = None) -> None:
        ledger, table = ledger or LedgerState(), StudyTable(data_directory)
        self.store = ModelStore(data_directory)
        self._creation_ids = {terms.name: terms.creation_id for terms in ledger.catalog.terms}
        # The agent writes a row before it deletes the former files, so these are read first.
        log_time = LogTime.from_position(ledger.position)
        self._former = read_former_studies(data_directory, self.store, log_time)
        stored_rows, damaged_paths = table.read_rows()
        rows = {row.study_id: row for row in stored_rows}
        for study_id in self._former.rows:
            self._former.complete_row(rows.setdefault(study_id, StudyRow(study_id)))
        for terms, result in iterate_ledger_results(ledger):
            study_id = StudyId(terms.name, terms.creation_id)
            if study_id in rows or self.store.get_study_directory(study_id).exists():
                rows.setdefault(study_id, StudyRow(study_id)).merge_result(result)
        for copy in self.store.read_results():
            if table.get_path(copy.study_id) not in damaged_paths:
                rows.setdefault(copy.study_id, copy).restore_result(copy)
        self.rows = sorted(rows.values(), key=lambda row: (row.study_id.name, row.created_time))
        self._table, self._damaged_row_paths = table, damaged_paths
        replaced_paths = {table.get_path(row.study_id) for row in self.rows if row.result}
        self._damaged_paths = [
            path
            for path in damaged_paths + self._former.damaged_paths
            if path not in replaced_paths
        ]

    def read_models(self, study_id: StudyId) -> list[Model]:
        former = map(self.store.accept_late_files, self._former.models.get(study_id, {}).values())
        models = [*former, *self.store.read_models(study_id)[0]]
        return list({model.name: model for model in models}.values())

    def summarize_studies(self) -> list[StudySummary]:
        summaries = list(map(self._summarize_study, self.rows))
        for path in self._damaged_paths:
            summaries.append(StudySummary("", 0, 0.0, None, None, f"{path} is damaged"))
        return summaries

    def _is_intact(self, models: list[Model], model: Model) -> bool:
        """Only a choice between `models` is worth a hash of the content."""
        return has_digests(self.store.get_path(model), model, len(models) > 1)

    def _summarize_study(self, row: StudyRow) -> StudySummary:
        try:
            models = self.read_models(row.study_id)
            plan = reconcile_models(row.result, models, functools.partial(self._is_intact, models))
            model, problem = plan.winning_model, self._find_problem(row, plan)
        except OSError as error:
            model, problem = None, str(error)
        winner = None
        if row.result and row.result.winner:
            training = model.training if model else row.result.winner
            winner = _describe_model(training, model, row.result)
        return StudySummary(
            row.study_id.name,
            row.training_count,
            row.training_seconds,
            winner,
            str(self.store.get_path(model)) if model and model.has_files else None,
            "a later study has this name" if self._is_superseded(row) else problem,
        )

    def _find_problem(self, row: StudyRow, plan: Reconciliation) -> str | None:
        """Return why the winner has no model, unless the site only waits for an idle slot."""
        if model := plan.winning_model:
            return (
                None if model.has_files else "its training diverged at this site, or saved nothing"
            )
        if plan.missing_winner is None:
            return None
        if self.store.is_unmounted():
            return f"{self.store.root} is empty or no directory; mount or restore it"
        if self.store.has_opt_out(row.study_id):
            return f"{self.store.get_study_directory(row.study_id) / OPT_OUT_NAME} exists"
        problems = [
            f"its model is damaged: the files in {self.store.get_path(model)} have changed since "
            "its training; restore them, or restart the agent, which trains the winner again"
            for model in plan.damaged_models[:1]
        ]
        return "; ".join(filter(None, [*problems, row.winner_problem])) or None

    def _is_superseded(self, row: StudyRow) -> bool:
        name, creation_id = row.study_id
        return self._creation_ids.get(name, creation_id) != creation_id

    def _find_row(self, study_name: str) -> StudyRow:
        rows = [row for row in self.rows if row.study_id.name == study_name]
        row = next((row for row in reversed(rows) if not self._is_superseded(row)), None)
        if row is None or row.result is None:
            for path in self._damaged_paths:
                if compute_path_key(study_name) in str(path):
                    raise InputError(f"{path} is damaged; restore it from a backup")
        if row is None:
            raise InputError(f"this site has not trained for a study named {study_name!r}")
        if row.result and row.result.terms and row.result.terms.shared_models:
            raise InputError(
                f"study {study_name!r} has shared models, so a site keeps no model or score of it; "
                "a researcher gets its winner with `blindtune model download`"
            )
        return row

    def create_report(self, study_name: str) -> LocalReport:
        """Return this site's own scores of the study's winner and baseline."""
        row = self._find_row(study_name)
        if (path := self._table.get_path(row.study_id)) in self._damaged_row_paths:
            raise InputError(f"{path} is damaged; restore it from a backup")
        models = self.read_models(row.study_id)
        plan = reconcile_models(row.result, models, functools.partial(self._is_intact, models))
        return create_report(row, plan.winning_model)

    def export_model(self, study_name: str, output_directory: Path) -> ExportedModel:
        """Write the winner's `checkpoint/`, and its settings and status to `model.json`."""
        row = self._find_row(study_name)
        plan = reconcile_models(row.result, self.read_models(row.study_id), self.store.is_intact)
        if row.result is None or (model := plan.winning_model) is None or not model.has_files:
            reason = "the agent has yet to train it" if plan.missing_winner else "it has no winner"
            reason = self._find_problem(row, plan) or reason
            raise InputError(f"there is no model of study {study_name!r}: {reason}")
        destination = output_directory / "checkpoint"
        partial_path = output_directory / f".checkpoint-{uuid.uuid4().hex}"
        try:
            if destination.exists():
                raise OSError(f"{destination} exists")
            copy_directory(path := self.store.get_path(model), partial_path)
            if not has_digests(partial_path, model):
                raise OSError(f"the copy differs from the model in {path}")
            for root_name in ("checkpoints", "scratch"):  # Where confirmations and winners train.
                working_path = self.store.root.with_name(root_name) / "trial" / "checkpoint"
                make_external_links_absolute(partial_path, working_path)
            description = format_json(_describe_model(model.training, model, row.result))
            (output_directory / "model.json").write_bytes(description)
            partial_path.rename(destination)
        except OSError as error:
            raise InputError(f"cannot export to {output_directory}: {error}") from error
        finally:
            delete_tree(partial_path)
        return ExportedModel(model, row.result)


def _describe_model(
    training: Training, model: Model | None, result: StudyResult
) -> dict[str, object]:
    return {
        "study_name": training.study_name,
        "dataset": training.trainer_id.dataset,
        "trainer": training.requested_trainer_id.name,
        "trainer_version": training.trainer_version,
        "trial_number": training.trial_number,
        "seed": model and model.get_seed(),
        "epochs": training.epochs,
        "params": (model and model.trainer_params) or training.params,
        "result_status": result.status,
        "result_reasons": result.reasons,
        "is_result_accepted": result.is_accepted,
    }
