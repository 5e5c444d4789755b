import asyncio
from collections import Counter

import msgspec
import numpy as np
import optuna
import pytest

from blindtune.client import AsyncClient, Client, StudyState
from blindtune.coordinator.api import study_handlers
from blindtune.coordinator.api.finish_time import estimate_end_time
from blindtune.protocol.records import decode_record
from blindtune.schema.api import AuthorizationError, NotFoundError, StudyConflictError
from blindtune.schema.errors import InputError
from tests.api.campaign import PARAMS, TOTAL_NOISE, VALIDATION_RECORDS, build_spec
from tests.api.names import MARKUP_NAME, SITE_NAMES


def test_create_is_idempotent_and_refuses_another_definition(cluster, client):
    spec = build_spec(enqueued=(PARAMS,))

    study = client.create_study(spec)

    assert (study.spec, study.state, study.recommendation) == (spec, StudyState.RUNNING, None)
    assert client.create_study(spec) == study
    with pytest.raises(StudyConflictError, match="different definition"):
        client.create_study(msgspec.structs.replace(spec, trial_count=7))
    assert client.list_studies() == [study]
    assert len(cluster.entries) == 2


def test_pause_resume_and_cancel(client):
    client.create_study(build_spec())

    assert client.pause_study("chest").state == StudyState.PAUSED
    assert client.resume_study("chest").state == StudyState.RUNNING
    cancelled = client.cancel_study("chest")
    assert cancelled.state == StudyState.CANCELLED
    assert client.cancel_study("chest") == client.wait_for_study("chest") == cancelled
    with pytest.raises(StudyConflictError, match="has ended"):
        client.resume_study("chest")


def test_enqueue_accepts_numpy_values_and_names_an_invalid_one(cluster, client):
    client.create_study(build_spec())

    client.enqueue_trials("chest", [{**PARAMS, "batch_size": np.int64(32)}])
    client.enqueue_trials("chest", [PARAMS])

    study = cluster.replicas[-1].state.studies[0]
    assert study.space.decode_params(study.enqueued_codes) == [PARAMS]
    with pytest.raises(InputError, match=r"learning_rate = 5 must be a number in \[1e-05, 0.1\]"):
        client.enqueue_trials("chest", [{**PARAMS, "learning_rate": 5}])


@pytest.mark.parametrize("name", [MARKUP_NAME, "a/pause", "../status", "%", "a\nb", " ", "..."])
def test_name_stays_one_path_segment(client, name):
    client.create_study(build_spec(name))

    assert client.pause_study(name).name == name
    assert client.get_study(name).state == StudyState.PAUSED


def test_name_that_a_url_cannot_contain_is_refused(client):
    with pytest.raises(InputError, match=r"name = '\.\.'"):
        client.create_study(build_spec(".."))


def test_unknown_study_is_named(client):
    for call in (client.get_study, client.cancel_study, client.download_evaluations):
        with pytest.raises(NotFoundError, match="'absent'"):
            call("absent")


def test_list_has_every_study_in_creation_order(client, monkeypatch):
    monkeypatch.setattr(study_handlers, "MAX_STATE_HOLD_SECONDS", 0.0)
    names = ["b", "a", "c"]
    for name in names:
        client.create_study(build_spec(name))

    assert [study.name for study in client.list_studies()] == names


def test_study_without_trials_has_empty_results(client):
    client.create_study(build_spec())

    assert client.export_study("chest").evaluations == []
    assert client.get_analysis("chest").trials == []


@pytest.mark.parametrize(
    ("name", "unreleased"), [("chest", {"abandoned": 2}), (MARKUP_NAME, {"open": 5})]
)
def test_evaluations_equal_the_logged_releases(campaign, client, name, unreleased):
    export = client.export_study(name)

    expected = {key[1:]: value for key, value in campaign.releases.items() if key[0] == name}
    released = [row for row in export.evaluations if row.mean is not None]
    assert [(row.trial, row.epochs) for row in released] == sorted(expected)
    for row in released:
        outcome, mean, cohort = expected[row.trial, row.epochs]
        assert (row.outcome, row.mean) == (outcome, pytest.approx(mean, abs=1e-6))
        assert int(row.cohort, 16) == sum(1 << int(index) for index in np.flatnonzero(cohort))
        assert row.cohort_size == len(SITE_NAMES) - 1
        assert row.opened_time < row.closed_time < row.deadline_time
    assert all(row.params == campaign.params[name][row.trial] for row in export.evaluations)
    assert Counter(row.outcome for row in export.evaluations if row.cohort is None) == unreleased
    assert all((row.closed_time is None) == (row.outcome == "open") for row in export.evaluations)
    counts = Counter((row.epochs, row.outcome) for row in export.evaluations)
    for rung in export.study.rungs:
        for outcome in ("open", "promoted", "pruned", "completed", "abandoned", "cancelled"):
            assert getattr(rung, f"{outcome}_count") == counts[rung.epochs, outcome]
    best = export.study.recommendation
    assert best == export.recommendations[-1]
    assert best.params == campaign.params[name][best.trial]


@pytest.mark.parametrize(("name", "select_best"), [("chest", max), (MARKUP_NAME, min)])
def test_analysis_lists_the_best_trial_first(campaign, client, name, select_best):
    analysis = client.get_analysis(name)

    final_means = [
        mean for key, (_, mean, _) in campaign.releases.items() if key[::2] == (name, 27)
    ]
    assert analysis.trials[0].means[-1] == pytest.approx(select_best(final_means))
    assert len(analysis.final_releases) == len(final_means)
    assert max(analysis.settings, key=lambda setting: setting.importance).name == "learning_rate"


def test_status_and_sites_count_the_logged_releases(cluster, campaign, client):
    cluster.connected_mask[3] = False

    status, sites = client.get_status(), client.list_sites()

    assert (status.replica_name, status.is_leader) == (cluster.leader_name, True)
    assert (status.connected_site_count, status.open_evaluation_count) == (10, 5)
    assert status.release_count == len(campaign.releases) == status.closed_evaluation_count - 2
    assert [site.name for site in sites if not site.is_connected] == ["hospital-3"]
    counts = np.sum([cohort for _, _, cohort in campaign.releases.values()], axis=0)
    assert [site.release_count for site in sites] == counts.tolist()
    rho = counts / (2 * (VALIDATION_RECORDS * TOTAL_NOISE) ** 2)
    assert [site.budget_fraction_spent for site in sites] == pytest.approx(rho / 0.2, rel=1e-3)


async def test_both_clients_work_inside_a_running_event_loop(cluster):
    kit_directory = str(cluster.kits["researcher"].directory)
    async with AsyncClient(kit_directory) as client:
        await asyncio.gather(*(client.create_study(build_spec(name)) for name in "abc"))

    with Client(kit_directory) as blocking_client:
        assert {study.name for study in blocking_client.list_studies()} == set("abc")
    with pytest.raises(RuntimeError, match="closed Client"):
        blocking_client.list_studies()


def test_blocking_client_has_every_method():
    def list_methods(client_type):
        return {name for name in vars(client_type) if not name.startswith("_")}

    assert list_methods(Client) == list_methods(AsyncClient)


def test_only_the_owner_or_an_operator_changes_a_study(cluster, client):
    with Client(cluster.kits["operator"]) as operator:
        assert operator.create_study(build_spec("theirs")).owner == "operator"
        client.create_study(build_spec("own"))
        for call in (
            client.pause_study,
            client.resume_study,
            client.cancel_study,
            lambda name: client.enqueue_trials(name, [PARAMS]),
            lambda name: client.extend_study(name, trial_count=500),
            lambda name: client.confirm_study(name, repeats=2),
        ):
            with pytest.raises(AuthorizationError, match="only its owner 'operator'"):
                call("theirs")
        assert operator.cancel_study("own").state == StudyState.CANCELLED


def test_extension_runs_a_finished_study_again_and_can_be_repeated(cluster, campaign, client):
    entry_count = len(cluster.entries)
    with pytest.raises(InputError, match=r"max_seconds = 0\.001 must be above"):
        client.extend_study("chest", trial_count=300, max_seconds=0.001)

    for _ in range(2):
        study = client.extend_study("chest", trial_count=300)

    assert (study.state, study.spec.trial_count, study.ended_time) == ("running", 300, None)
    events = [decode_record(entry.payload).event for entry in cluster.entries[entry_count:]]
    assert [type(event).__name__ for event in events] == ["StudyExtended", "CommandAccepted"]
    assert study.revision == 2
    with pytest.raises(InputError, match="at least one of"):
        client.extend_study("chest")


def test_spec_takes_optuna_distributions_numpy_values_and_partial_configurations(cluster, client):
    space = {
        "rate": optuna.distributions.FloatDistribution(1e-4, 1, log=True),
        "sizes": {"type": "categorical", "choices": [None, (64, 32), np.array([8])]},
    }
    spec = build_spec(search_space=space, enqueued=({"sizes": (64, 32)},))

    assert client.create_study(spec).spec == spec

    study = cluster.replicas[-1].state.studies[0]
    (params,) = study.space.decode_params(study.enqueued_codes)
    assert params["sizes"] == [64, 32] and 1e-4 <= params["rate"] <= 1


def test_spec_takes_a_numpy_array_of_rungs(client):
    study = client.create_study(build_spec(rung_epochs=np.array([2, 6])))

    assert study.spec.rung_epochs == (2, 6)


def test_confirmed_result_has_its_gain_metrics_and_missing_sites(client, confirmed_study):
    export = client.export_study(confirmed_study)

    best, last_row = export.study.recommendation, export.evaluations[-1]
    assert (best.missing_sites, best.gain.estimate) == (["hospital-9"], pytest.approx(0.1))
    assert best.metrics["dice"].estimate == pytest.approx(0.7, abs=1e-5)
    assert best.baseline_metrics["dice"].estimate == pytest.approx(0.6, abs=1e-5)
    assert (last_row.is_confirmation, last_row.is_fallback, last_row.cohort_size) == (
        True,
        True,
        10,
    )
    # A whole group of 6, and 4 sites with a weight of 1/1024.
    assert last_row.effective_cohort_size == round((6 + 4 / 1024) ** 2 / (6 + 4 / 1024**2), 2)
    exposure = 4 * (1 / 1024 / TOTAL_NOISE) ** 2 / 50
    fractions = [site.exposure_fraction_spent for site in client.list_sites()]
    assert fractions == pytest.approx([0] * 6 + [exposure] * 3 + [0, exposure])
    (curve,) = (
        trial for trial in client.get_analysis(confirmed_study).trials if trial.is_recommended
    )
    assert curve.params == best.params
    assert export.build_optuna_study().trials[best.trial].params == best.params


def test_finish_time_extrapolates_the_rate_of_trials(cluster, campaign, client):
    campaign.add_study(build_spec("half", trial_count=200), 10, 10, open_count=1)
    campaign.add_study(build_spec("whole", trial_count=200), 20, 10)
    whole, state = client.get_study("whole"), cluster.replicas[-1].state
    half = state.studies_by_name["half"]

    duration = estimate_end_time(half, state.history, now=0) - half.progress.created_time

    assert duration == pytest.approx(whole.ended_time - whole.created_time, rel=0.05)
    assert client.get_study("half").expected_end_time is not None
    assert client.pause_study("half").expected_end_time is whole.expected_end_time is None


def build_choice_spec(choices=(1, 1.0), parent=1, enqueued=1, baseline=1, low=0):
    space = {
        "choice": {"type": "categorical", "choices": choices},
        "parent": {"type": "categorical", "choices": [1, 1.0, 2]},
        "child": {"type": "float", "low": low, "high": 1, "when": {"parent": [parent]}},
    }
    configuration = {"choice": baseline, "parent": 2}
    return build_spec(search_space=space, enqueued=({"choice": enqueued},), baseline=configuration)


@pytest.mark.parametrize(
    "change",
    [{"choices": (1.0, 1)}, {"choices": (True, 1.0)}]
    + [{name: 1.0} for name in ("parent", "enqueued", "baseline")],
)
def test_create_refuses_a_choice_of_another_type(client, change):
    study = client.create_study(build_choice_spec())

    with pytest.raises(StudyConflictError, match="different definition"):
        client.create_study(build_choice_spec(**change))
    same = build_choice_spec(low=0.0)
    reordered = dict(reversed(same.search_space.items()))
    assert client.create_study(msgspec.structs.replace(same, search_space=reordered)) == study
