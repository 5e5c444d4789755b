"""The text that `blindtune site` prints."""

from collections.abc import Sequence
from datetime import datetime, timedelta
from typing import TYPE_CHECKING

from blindtune.schema.errors import escape_control_characters

if TYPE_CHECKING:
    from blindtune.site.runtime.status import SiteStatus
    from blindtune.site.training.local_report import LocalConfiguration, LocalReport
    from blindtune.site.training.model_export import StudySummary


def format_status(status: "SiteStatus") -> str:
    rows = [
        ("site", f"{status.site_name} ({status.consortium})"),
        ("agent", "running" if status.is_running else "not running"),
    ]
    has_one_dataset = sum(len(budget.datasets) for budget in status.budgets) == 1
    for budget in status.budgets:
        suffix = "" if has_one_dataset else f" for {', '.join(budget.datasets)}"
        exposure = _format_spending(budget.exposure_spent, budget.exposure_budget)
        rho = _format_spending(budget.rho_spent, budget.rho_budget, "rho ")
        rows += [("budget spent", rho + suffix), ("exposure", exposure + suffix)]
    if not status.budgets:
        rows.append(("budget spent", _format_spending(status.rho_spent, status.rho_budget, "rho ")))
    for replica in status.replicas:
        state = "connected" if replica.is_connected else replica.error
        rows.append(("replica", f"{replica.name}: {state}"))
    if status.trainings:
        rows.append(("trainings", ", ".join(f"{n} {name}" for name, n in status.trainings.items())))
    for trainer in status.trainers:
        name = trainer.name if has_one_dataset else f"{trainer.dataset}/{trainer.name}"
        rows += [("trainer", f"{name}: {problem}") for problem in trainer.problems or ["offered"]]
        if trainer.version:
            rows.append(("version", f"{name}: {trainer.version}"))
    rows += [("notice", repr(notice)) for notice in status.notices]
    for alarm in status.alarms:
        last_time = datetime.fromtimestamp(alarm.last_time)
        rows.append(("ALARM", f"{last_time:%F %T} ({alarm.repeat_count}x) {alarm.message!r}"))
    if not status.alarms:
        rows.append(("alarms", "none"))
    return "\n".join(f"{label:14}{text}" for label, text in rows)


def format_studies(summaries: Sequence["StudySummary"]) -> str:
    rows = [("study", "trainings", "training time", "model")]
    for study in summaries:
        model = "none"
        if study.winner:
            state = "kept" if study.model_path else "missing" if study.problem else "to be trained"
            model = f"trial {study.winner['trial_number']}, {state}"
            if status := study.winner["result_status"]:
                model += f", {status}" + " and accepted" * bool(study.winner["is_result_accepted"])
        if study.problem:
            model += f" ({study.problem})"
        duration = str(timedelta(seconds=round(study.training_seconds)))
        rows.append((repr(study.name), str(study.training_count), duration, model))
    width = max(len(row[0]) for row in rows)
    return "\n".join(f"{row[0]:{width}}{row[1]:>11}{row[2]:>19}  {row[3]}" for row in rows)


def format_report(report: "LocalReport") -> str:
    winner, baseline = report.winner, report.baseline
    lines = [
        f"study     {report.study_name!r}, with a {report.result_status or 'provisional'} result",
        f"winner    {_describe_trainings(winner)}",
    ]
    columns = {"exported model": report.model_scores, "winner": winner.means}
    if report.is_baseline_winner:
        lines.append("baseline  the same settings as the winner")
    elif baseline:
        lines.append(f"baseline  {_describe_trainings(baseline)}")
        columns |= {"baseline": baseline.means, "gain": report.gains}
    if metrics := list({metric: None for scores in columns.values() for metric in scores}):
        width = max(map(len, [*metrics, "metric"]))
        lines += ["", f"{'metric':{width}}" + "".join(f"{title:>16}" for title in columns)]
        for metric in metrics:
            cells = (
                f"{scores[metric]:{'+' * (title == 'gain')}.4g}" if metric in scores else "-"
                for title, scores in columns.items()
            )
            lines.append(f"{metric:{width}}" + "".join(f"{cell:>16}" for cell in cells))
        lines += [
            "",
            "These are means over this site's trainings, without noise. A positive gain is better.",
            "With few validation records, a small gain can be chance. Do not share these scores.",
        ]
    return "\n".join(map(escape_control_characters, lines))


def _describe_trainings(configuration: "LocalConfiguration") -> str:
    count = configuration.training_count
    text = f"{count} training{'s' * (count > 1)}" if count else "this site has no score of it"
    if configuration.diverged_count:
        text += f", of which {configuration.diverged_count} diverged"
    return f"{configuration.params}; {text}"


def _format_spending(spent: float, budget: float | None, unit: str = "") -> str:
    amount = f"{unit}{spent:.6g}"
    return f"{spent / budget:.1%} ({amount} of {budget:.6g})" if budget else amount
