"""Quotas through the API, the client and the commands."""

import asyncio
import contextlib
import io
import json

import pytest

from blindtune.client import Client
from blindtune.coordinator.runtime.snapshot import capture_snapshot, restore_snapshot
from blindtune.crypto.hash_chain import GENESIS_HASH
from blindtune.deployment import changes
from blindtune.deployment.users import User
from blindtune.protocol import records
from blindtune.protocol.codec import encode_struct
from blindtune.schema.api import AuthorizationError, NotFoundError, StudyConflictError
from blindtune.schema.errors import InputError
from blindtune.schema.quotas import Quota
from blindtune.store.log_file import chain_payloads
from tests.api.campaign import CampaignWriter, build_spec


def build_planned_spec(name, budget_fraction, **fields):
    return build_spec(name, total_noise=None, budget_fraction=budget_fraction, **fields)


def add_researcher(cluster, name):
    return Client(changes.add_user(cluster.kits["operator"].directory.parents[2], User(name)))


def find_entry(quotas, user):
    return next(entry for entry in quotas.users if entry.user == user)


@pytest.fixture
def operator(cluster):
    CampaignWriter(cluster)
    with Client(cluster.kits["operator"]) as client:
        yield client


@pytest.fixture
def ada(cluster, operator):
    with add_researcher(cluster, "ada") as client:
        yield client


def test_a_sole_researcher_has_no_limits_and_a_refusal_names_the_holder(cluster, operator, client):
    client.create_study(build_planned_spec("large", 0.94, priority=100))

    with add_researcher(cluster, "ada") as ada:
        expected = r"0\.06 that .* Held: 0\.94 by user 'researcher' \(running study 'large' 0\.94\)"
        with pytest.raises(StudyConflictError, match=expected + ".* a pause is enough"):
            ada.create_study(build_planned_spec("small", 0.1))
        operator.cancel_study("large")
        ada.create_study(build_planned_spec("small", 0.1))


def test_a_paused_study_above_its_owners_quota_yields_its_share(cluster, operator, client):
    client.create_study(build_planned_spec("large", 0.94, priority=100))
    client.pause_study("large")

    with add_researcher(cluster, "ada") as ada:
        ada.create_study(build_planned_spec("new", 0.5))
        with pytest.raises(StudyConflictError, match=r"quota budget_fraction = 0\.5\. Held: 0\.94"):
            client.resume_study("large")
        operator.set_quota("researcher", budget_fraction=1)
        with pytest.raises(StudyConflictError, match=r"sum to 1\.44\..* 0\.5 by user 'ada'"):
            client.resume_study("large")
        ada.cancel_study("new")
        client.resume_study("large")


def test_a_paused_study_within_its_owners_quota_keeps_its_share(ada, operator, client):
    ada.create_study(build_planned_spec("paused", 0.5))
    ada.pause_study("paused")
    operator.set_quota("researcher", budget_fraction=1)
    with pytest.raises(StudyConflictError, match=r"0\.5 by user 'ada' \(paused study 'paused'"):
        client.create_study(build_planned_spec("large", 0.6))
    ada.resume_study("paused")


def test_several_researchers_have_equal_shares_and_a_priority_limit(ada, client):
    assert ada.list_quotas().default == Quota(0.5, 3)
    with pytest.raises(StudyConflictError, match=r"needs 0\.94 .* 'ada' has 0\.5 left"):
        ada.create_study(build_planned_spec("large", 0.94))
    with pytest.raises(StudyConflictError, match="priority = 100 is above max_priority = 3"):
        ada.create_study(build_planned_spec("urgent", 0.1, priority=100))
    ada.create_study(build_planned_spec("first", 0.3, priority=3))
    ada.create_study(build_planned_spec("second", 0.2))
    with pytest.raises(StudyConflictError, match=r"study 'first' 0\.3, running study 'second'"):
        ada.create_study(build_planned_spec("third", 0.01, allow_high_noise=True))

    client.create_study(build_planned_spec("other", 0.5))
    ada.create_study(build_planned_spec("second", 0.2))  # A retry needs no further share.
    assert find_entry(client.list_quotas(), "ada").held_fractions == {"default": 0.5}


def test_a_consortium_of_an_earlier_release_has_no_quotas_until_they_are_set(cluster):
    record = records.LogRecord(4, 1e9, records.RosterAdopted(cluster.roster))
    cluster.entries = chain_payloads(GENESIS_HASH, 1, [encode_struct(record)])
    CampaignWriter(cluster)

    with add_researcher(cluster, "ada") as ada, Client(cluster.kits["operator"]) as operator:
        ada.create_study(build_planned_spec("large", 0.8, priority=100))
        assert ada.list_quotas().default == Quota()
        operator.set_quota(None, budget_fraction=0.8)
        with pytest.raises(StudyConflictError, match="quota"):
            ada.create_study(build_planned_spec("small", 0.1))


def test_a_study_with_fixed_noise_holds_its_cost(ada, operator):
    ada.create_study(build_spec("fixed", total_noise=0.02))
    (holding,) = find_entry(ada.list_quotas(), "ada").studies
    # About 150 evaluations at 1 / (2 * 0.02^2 * 2,000^2) each, of a budget of 0.2.
    assert 0.22 < holding.budget_fraction < 0.27

    with pytest.raises(StudyConflictError, match="quota"):
        ada.create_study(build_spec("precise", total_noise=0.015))
    with pytest.raises(StudyConflictError, match="more of the sites' budgets"):
        ada.extend_study("fixed", trial_count=300)
    ada.cancel_study("fixed")
    ada.create_study(build_spec("precise", total_noise=0.015))


def test_an_extension_counts_for_the_owner_whoever_requests_it(ada, operator):
    ada.create_study(build_planned_spec("study", 0.4, trial_count=30_000, allow_high_noise=True))
    for client in (ada, operator):
        with pytest.raises(StudyConflictError, match=r"user 'ada' has 0\.1 left"):
            client.extend_study("study", trial_count=60_000)
    operator.set_quota("ada", budget_fraction=0.1)
    ada.extend_study("study", max_seconds=1e6)  # It needs no further budget.

    operator.set_quota("ada", budget_fraction=0.9)
    assert 0.7 < ada.extend_study("study", trial_count=60_000).spec.budget_fraction <= 0.9


def test_an_operator_sets_and_resets_each_limit(cluster, ada, operator):
    operator.set_quota("ada", budget_fraction=0.7)
    operator.set_quota(None, max_priority=1)
    assert find_entry(ada.list_quotas(), "ada").quota == Quota(0.7, 1)
    quotas = operator.set_quota(" ada ", max_priority=10)
    assert find_entry(quotas, "ada").quota == Quota(0.7, 10)
    assert find_entry(quotas, "researcher").quota == quotas.default == Quota(0.5, 1)
    state = cluster.replicas[-1].state
    assert restore_snapshot(capture_snapshot(state)).quotas == state.quotas

    entry = find_entry(operator.set_quota("ada", reset=True), "ada")
    assert (entry.quota, entry.is_default) == (Quota(0.5, 1), True)


def test_invalid_changes_are_refused(ada, operator):
    with pytest.raises(AuthorizationError, match="only an operator"):
        ada.set_quota("ada", budget_fraction=1)
    for name in ("adda", "viewer"):
        with pytest.raises(NotFoundError, match=f"named '{name}'; .* 'ada', 'operator'"):
            operator.set_quota(name, budget_fraction=1)
    for value in (50, -0.1, float("nan"), None):
        with pytest.raises(InputError, match="budget_fraction"):
            operator.set_quota("ada", budget_fraction=value)
    assert operator.list_quotas().revision == 0


def test_a_delayed_change_does_not_undo_a_later_one(cluster, ada, operator):
    def send_request(revision, fraction):
        body = json.dumps({"user": "ada", "budget_fraction": fraction}).encode()
        transport = operator._client._transport
        request = transport.send_request("POST", f"/quotas?expected_revision={revision}", body)
        return asyncio.run_coroutine_threadsafe(request, operator._loop).result()

    send_request(0, 0.9)
    send_request(0, 0.9)  # A retry.
    operator.set_quota("ada", budget_fraction=0.2)

    with pytest.raises(StudyConflictError, match="revision = 2"):
        send_request(0, 0.9)
    assert find_entry(ada.list_quotas(), "ada").quota.budget_fraction == 0.2


def test_the_commands_list_and_set_quotas(cluster, ada, run_command):
    ada.create_study(build_planned_spec("[bold]first", 0.3))
    kit = ("--kit", cluster.kits["operator"].directory)

    run_command("quota", "set", "ada", "--budget-fraction", 0.4, *kit)

    rows = [" ".join(line.split()) for line in run_command("quota", "list").splitlines()]
    assert "ada [bold]first (running, 30.0%) 30.0% 40.0% 3" in rows
    assert rows[-1] == "(default) 50.0% 3"
    error = run_command("quota", "set", "--max-priority", 2, *kit, expected_exit_code=2)
    assert "--default" in error
    quotas = json.loads(run_command("quota", "reset", "ada", "--json", *kit))
    assert quotas["users"][0]["is_default"]


@pytest.mark.parametrize(("fraction", "has_warning"), [(0.5, False), (0.6, True)])
def test_a_sole_researcher_is_warned_above_half_the_budgets(
    operator, run_command, tmp_path, fraction, has_warning
):
    (path := tmp_path / "study.toml").write_text(
        f'name = "a"\ntrainer = "{build_spec("a").trainer}"\nbudget_fraction = {fraction}\n'
        'search_space.x = { type = "float", low = 0, high = 1 }'
    )
    with contextlib.redirect_stderr(io.StringIO()) as stderr:
        run_command("study", "create", path)
    assert (f"has no quota, and now holds {fraction}" in stderr.getvalue()) == has_warning


@pytest.mark.parametrize("paused_index", [0, 1])
def test_a_yielded_share_is_not_resumed_beside_total_noise(ada, operator, client, paused_index):
    specs = [build_spec("fixed", total_noise=0.012), build_planned_spec("planned", 0.9)]
    paused, other = specs[paused_index], specs[1 - paused_index]
    operator.set_quota(None, budget_fraction=1)
    ada.create_study(paused)
    with pytest.raises(StudyConflictError):
        client.create_study(other)
    ada.pause_study(paused.name)
    operator.set_quota("ada", budget_fraction=0.1)
    client.create_study(other)
    operator.set_quota("ada", budget_fraction=1)

    with pytest.raises(StudyConflictError, match=r"would sum to 1\.5"):
        ada.resume_study(paused.name)
    client.cancel_study(other.name)
    ada.resume_study(paused.name)
