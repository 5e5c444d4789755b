"""`blindtune quota`: each user's share of the sites' privacy budgets, and priority limit."""

from typing import TYPE_CHECKING, Annotated

import typer

from blindtune.cli.connection import JsonOption, KitOption, StaleOption, open_client, print_json
from blindtune.schema.errors import InputError

if TYPE_CHECKING:
    from blindtune.schema.quotas import Quota, QuotaList, UserQuota

app = typer.Typer(no_args_is_help=True, help="Show and set the users' budget shares.")

UserArgument = Annotated[str | None, typer.Argument(help="A researcher's or an operator's name.")]
DefaultOption = Annotated[
    bool, typer.Option("--default", help="For the users without a quota of their own.")
]


@app.command("list")
def list_quotas(
    kit: KitOption, as_json: JsonOption = False, allow_stale: StaleOption = False
) -> None:
    """List each user's quota, and what the user's studies hold of the sites' budgets."""
    with open_client(kit, allow_stale) as client:
        _print_quotas(client.list_quotas(), as_json)


@app.command("set")
def set_quota(
    kit: KitOption,
    user: UserArgument = None,
    is_default: DefaultOption = False,
    budget_fraction: Annotated[
        float | None, typer.Option(help="The most that the user's studies may hold, from 0 to 1.")
    ] = None,
    max_priority: Annotated[
        float | None, typer.Option(help="The highest priority of the user's new studies.")
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Change a quota, as an operator. Running studies keep their shares; paused ones may not."""
    _require_one_subject(user, is_default)
    with open_client(kit) as client:
        quotas = client.set_quota(user, budget_fraction=budget_fraction, max_priority=max_priority)
    _print_quotas(quotas, as_json)


@app.command("reset")
def reset_quota(
    kit: KitOption,
    user: UserArgument = None,
    is_default: DefaultOption = False,
    as_json: JsonOption = False,
) -> None:
    """Remove the limits that `quota set` has set, as an operator."""
    _require_one_subject(user, is_default)
    with open_client(kit) as client:
        _print_quotas(client.set_quota(user, reset=True), as_json)


def _require_one_subject(user: str | None, is_default: bool) -> None:
    if (user is not None) == is_default:
        raise InputError("give exactly one of a user's name and --default")


def _print_quotas(quotas: "QuotaList", as_json: bool) -> None:
    from blindtune.cli.tables import build_table, create_console

    if as_json:
        print_json(quotas)
        return
    rows = [
        [item.user, _format_studies(item), _format_held(item), *_format_quota(item.quota)]
        for item in quotas.users
    ]
    rows.append(["(default)", "", "", *_format_quota(quotas.default)])
    headers = ["Budget held", "Budget quota", "Max priority"]
    create_console().print(build_table(["User", "Largest studies"], headers, rows))


def _format_quota(quota: "Quota") -> list[str]:
    return [f"{quota.budget_fraction:.1%}", f"{quota.max_priority:g}"]


def _format_held(item: "UserQuota") -> str:
    has_one_dataset = len(item.held_fractions) == 1
    return ", ".join(
        f"{fraction:.1%}" if has_one_dataset else f"{name} {fraction:.1%}"
        for name, fraction in item.held_fractions.items()
    )


def _format_studies(item: "UserQuota") -> str:
    from blindtune.deployment.names import join_names

    studies = sorted(item.studies, key=lambda study: -study.budget_fraction)
    return join_names([f"{s.name} ({s.state}, {s.budget_fraction:.1%})" for s in studies]) or "-"
