import re

import pytest

from blindtune.schema.errors import InputError
from blindtune.simulation.campaign import build_site_budgets, build_studies, measure_site_speeds
from blindtune.simulation.cluster.site_fleet import assign_processes
from blindtune.simulation.conditions import (
    LinkConditions,
    compute_link_conditions,
    compute_training_conditions,
)
from blindtune.simulation.layout import RunLayout
from blindtune.simulation.scenario import load_scenario
from tests.simulation.simulation_support import (
    OBJECTIVE_SOURCE,
    SCENARIO_DIRECTORY,
    create_study_table,
    write_scenario,
)


def create_faults(kind, **keys):
    return {"faults": [{"kind": kind, "at_seconds": 1} | keys]}


@pytest.mark.parametrize(
    ("keys", "expected_text"),
    [
        ({"replica_count": 2}, "replica_count = 2"),
        ({"seed": -1}, "seed = -1"),
        ({"sites": {"count": "six"}}, "sites.count = 'six'"),
        ({"sites": {"count": 6, "slots": 1}}, "slots"),
        ({"sites": {"count": 6, "group_size": 7}}, "sites.group_size = 7"),
        ({"links": {"megabits_per_second": 0}}, "links.megabits_per_second = 0"),
        ({"links": {"overrides": [{"sites": [2, 7]}]}}, "links.overrides[0].sites = [2, 7]"),
        ({"aggregation": {"minimum_cohort_size": 7}}, "minimum_cohort_size = 7"),
        ({"aggregation": {"colluder_count": 3}}, "colluder_count = 3"),
        ({"aggregation": {"rung_epochs": [3, 1]}}, "rung_epochs = [3, 1]"),
        ({"privacy": {"epsilon": -1}}, "privacy.epsilon = -1"),
        ({"privacy": {"delta": 1}}, "privacy.delta = 1"),
        ({"studies": []}, "studies = []"),
        ({"studies": [create_study_table(trial_count=0)]}, "studies[0].trial_count = 0"),
        ({"studies": [create_study_table(objective="absent:A")]}, "objective = 'absent:A'"),
        ({"studies": [create_study_table(enrolled_sites=[4, 2])]}, "enrolled_sites = [4, 2]"),
        (
            {"studies": [create_study_table("a", count=2), create_study_table("a-1")]},
            "studies[1].name = 'a-1'",
        ),
        (create_faults("flood"), "faults[0].kind = 'flood'"),
        (create_faults("kill_replicas", replica_count=2), "faults[0].replica_count = 2"),
        (create_faults("cancel_study", study="absent"), "faults[0].study = 'absent'"),
        (create_faults("wipe_sites", sites=[0, 9]), "faults[0].sites = [0, 9]"),
        (create_faults("slow_training", sites=[0, 1]), "cost_factor"),
        (create_faults("isolate_leader"), "replica_count = 1"),
    ],
)
def test_errors_name_the_key_and_the_value(tmp_path, keys, expected_text):
    with pytest.raises(InputError, match=re.escape(expected_text)):
        build_studies(load_scenario(write_scenario(tmp_path, **keys)))


@pytest.mark.parametrize(
    ("module_name", "costs", "expected_text"),
    [
        ("negative_costs", "-np.ones(16)", "returned -1.0"),
        ("scalar_costs", "1.0", "returned shape ()"),
        ("failing_costs", "1 / 0", "ZeroDivisionError"),
    ],
)
def test_a_faulty_objective_is_refused(tmp_path, module_name, costs, expected_text):
    source = OBJECTIVE_SOURCE[: OBJECTIVE_SOURCE.rindex("return")] + f"return {costs}"
    (tmp_path / f"{module_name}.py").write_text(source)
    studies = [create_study_table(objective=f"{module_name}:Parabola")]
    scenario = load_scenario(write_scenario(tmp_path, studies=studies))
    with pytest.raises(InputError, match=re.escape(expected_text)):
        measure_site_speeds(scenario, build_studies(scenario))


def test_a_byte_order_mark_and_crlf_change_nothing(tmp_path):
    path = write_scenario(tmp_path)
    expected = load_scenario(path)
    path.write_bytes(b"\xef\xbb\xbf" + path.read_bytes().replace(b"\n", b"\r\n"))
    assert load_scenario(path) == expected


@pytest.mark.parametrize("path", sorted(SCENARIO_DIRECTORY.rglob("*.toml")), ids=lambda p: p.stem)
def test_shipped_scenarios_divide_one_budget(path):
    studies = build_studies(load_scenario(path))
    assert sum(study.spec.budget_fraction for study in studies) == pytest.approx(1)


def test_the_consortium_is_the_main_job():
    specs = [s.spec for s in build_studies(load_scenario(SCENARIO_DIRECTORY / "consortium.toml"))]
    assert len(specs) == 40
    assert sum(spec.trial_count for spec in specs) == 200_000
    assert sum(spec.concurrent_trials for spec in specs) == 16_000


def test_a_study_can_have_a_baseline(tmp_path):
    (study,) = build_studies(load_scenario(write_scenario(tmp_path)))
    (baseline,) = study.space.decode_params(study.space.complete_params([{}], 0))
    path = write_scenario(tmp_path, studies=[create_study_table(baseline=baseline)])
    assert build_studies(load_scenario(path))[0].spec.baseline == baseline

    path = write_scenario(tmp_path, studies=[create_study_table(baseline={"absent": 1})])
    with pytest.raises(InputError, match=r"baseline.*absent"):
        build_studies(load_scenario(path))


def test_studies_expand_by_count(tmp_path):
    tables = [
        create_study_table("a", count=2, arrival_seconds=1, arrival_interval_seconds=2),
        create_study_table("b", trial_count=60, objective_seed=5),
    ]
    path = write_scenario(tmp_path, studies=tables)
    studies = build_studies(load_scenario(path))
    assert [(s.spec.name, s.arrival_seconds, s.spec.budget_fraction) for s in studies] == [
        ("a-0", 1, 0.2),
        ("a-1", 3, 0.2),
        ("b", 0, 0.6),
    ]
    assert studies[0].objective is studies[1].objective is not studies[2].objective
    reseeded = build_studies(load_scenario(path, seed=9))
    assert len({study.spec.seed for study in studies + reseeded}) == 6


def test_privacy_overrides_apply_to_their_sites(tmp_path):
    overrides = [{"sites": [0, 2], "epsilon": 0}, {"sites": [1, 3], "validation_records": 50}]
    budgets = build_site_budgets(
        load_scenario(write_scenario(tmp_path, privacy={"overrides": overrides}))
    )
    assert [budget.rho_budget for budget in budgets[:3]] == pytest.approx([0, 0, 0.18507], 1e-4)
    assert [budget.validation_records for budget in budgets[:4]] == [2000, 50, 50, 2000]


def test_conditions_follow_the_fault_schedule(tmp_path):
    period = {"at_seconds": 10, "duration_seconds": 5, "sites": [0, 2]}
    path = write_scenario(
        tmp_path,
        links={"round_trip_ms": 600, "overrides": [{"sites": [0, 6], "megabits_per_second": 2}]},
        faults=[
            period | {"kind": "degrade_links", "round_trip_ms": 1000},
            period | {"kind": "slow_training", "cost_factor": 3},
            {"kind": "disconnect_sites", "at_seconds": 20, "sites": [1, 2]},
            {"kind": "set_dropout_probability", "at_seconds": 12, "dropout_probability": 0.5},
        ],
    )
    scenario = load_scenario(path)
    assert compute_link_conditions(scenario, 1, 9) == LinkConditions(250_000, 0.3)
    assert compute_link_conditions(scenario, 1, 10) == LinkConditions(250_000, 0.5)
    assert compute_link_conditions(scenario, 2, 10) == LinkConditions(250_000, 0.3)
    assert compute_link_conditions(scenario, 1, 1e6) == LinkConditions(250_000, 0.3, is_cut=True)
    assert vars(compute_training_conditions(scenario, 0, 13)) == {
        "evaluation_dropout_probability": 0.3,
        "round_dropout_probability": 0.2,
        "cost_factor": 3,
    }


def test_a_fault_kills_no_site_outside_its_range(tmp_path):
    sites = {"count": 10, "sites_per_process": 4}
    path = write_scenario(tmp_path, sites=sites, **create_faults("wipe_sites", sites=[1, 3]))
    assert assign_processes(load_scenario(path), range(10)) == [
        range(0, 1),
        range(1, 3),
        range(3, 7),
        range(7, 10),
    ]


def test_only_a_simulations_own_files_are_replaced(tmp_path):
    layout = RunLayout(tmp_path)
    (tmp_path / "notes.txt").write_text("kept")
    layout.report_path.write_text("foreign")
    with pytest.raises(InputError, match="no simulation wrote it"), layout.claim_directory():
        pass
    layout.report_path.unlink()
    with layout.claim_directory():
        layout.trace_directory.mkdir()
        with pytest.raises(InputError, match="in use"), layout.claim_directory():
            pass
        assert layout.trace_directory.exists()
    with layout.claim_directory():
        assert not layout.trace_directory.exists()
    assert (tmp_path / "notes.txt").read_text() == "kept"


def test_a_cut_waits_for_its_message(tmp_path):
    cut = {"kind": "disconnect_sites", "at_seconds": 10, "duration_seconds": 5}
    scenario = load_scenario(write_scenario(tmp_path, faults=[cut | {"at_message": "Reveal"}]))

    def is_cut(elapsed_seconds, **step_seconds):
        return compute_link_conditions(scenario, 0, elapsed_seconds, step_seconds).is_cut

    assert not is_cut(12, Confirm=11, Reveal=9)
    assert is_cut(12, Confirm=11, Reveal=11.5)
    assert not is_cut(15, Confirm=11, Reveal=11.5)
