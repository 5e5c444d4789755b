import json
import math
import re

import numpy as np
import pytest
from typer.testing import CliRunner

from blindtune.cli.main import app
from blindtune.protocol import messages
from blindtune.schema.errors import InputError
from tests.virtual.support import build_cluster, run_without_failures, silence_sites

RHO_AT_EPSILON_3 = 0.18506984
SITES = "name,epsilon,validation_records\n" + "".join(f"h{i},3,2000\n" for i in range(28))
OUTLIERS = "tiny [b],0.1,2000\nnone,0,2000\n"
STUDY = """
name = "chest"
trainer = "chest"
search_space.rate = { type = "float", low = 0, high = 1 }
"""
SCENARIO = """
sites.count = 30
[privacy]
total_noise = {total_noise}
[[studies]]
name = "chest"
objective = "blindtune.simulation.objectives:SmoothBowl"
count = 2
trial_count = 50000
"""


@pytest.fixture
def run_plan(tmp_path):
    def run_command(*options, sites=SITES + OUTLIERS, study="trial_count = 9000", suffix=".csv"):
        paths = [tmp_path / f"campaign{suffix}"]
        paths[0].write_bytes(sites.encode())
        if study is not None:
            paths.append(tmp_path / "study.toml")
            paths[1].write_text(STUDY + study)
        return CliRunner().invoke(app, ["plan", *map(str, paths), *options], catch_exceptions=False)

    return run_command


def test_shared_models_have_a_forecast_for_sites_that_do_not_trust_them(run_plan):
    study = 'metric = "accuracy"\nshared_models = {}\nrung_epochs = [1]\ntrial_count = 3\n'
    study += "concurrent_trials = 1\nbudget_fraction = 1"
    (forecast,) = json.loads(run_plan("--json", sites=SITES, study=study).stdout)["studies"]
    # Three trials, two replacements and a confirmation spend half of the budget of 50.
    expected_noise = math.sqrt(2 * 6 / 25) / math.sqrt(28 * 26)
    assert forecast["untrusted"]["lowest_mean_noise"] == pytest.approx(expected_noise, rel=1e-3)
    assert "each pays 25 of exposure" in " ".join(run_plan(sites=SITES, study=study).stdout.split())


def test_forecast_matches_the_zcdp_formula_and_ranks_the_sites(run_plan):
    result = run_plan("--json")
    forecast = json.loads(result.stdout)
    rungs = forecast["studies"][0]["rungs"]
    rho = sum(rung["evaluation_count"] / (2 * (2000 * rung["total_noise"]) ** 2) for rung in rungs)
    unfunded, tiny, regular = forecast["sites"][:3]
    assert result.exit_code == 0
    assert regular["required_fraction"] == pytest.approx(rho / RHO_AT_EPSILON_3, rel=1e-3)
    assert 0.09 < regular["required_fraction"] < 0.1
    assert (unfunded["name"], unfunded["required_fraction"]) == ("none", None)
    assert tiny["name"] == "tiny [b]" and tiny["required_fraction"] > 50
    # Five of the six groups in which every site has a budget; the floor is K = 20, and c = 3.
    assert rungs[0]["mean_noise"] == pytest.approx(rungs[0]["total_noise"] / math.sqrt(21 * 17))


@pytest.mark.parametrize("absent_sites", [(), (0,)])
def test_forecast_equals_the_noise_that_a_small_roster_reports(run_plan, absent_sites):
    sites = "".join(SITES.splitlines(keepends=True)[:9])
    result = run_plan("--json", "--no-duration", sites=sites, study="total_noise = 0.3")
    forecast = json.loads(result.stdout)
    assert forecast["cohorts"]["tolerated_absence_count"] == 0
    key = "split_mean_noise" if absent_sites else "mean_noise"
    cluster = build_cluster({"total_noise": 0.3}, site_count=8, minimum_cohort_size=6, group_size=4)
    silence_sites(cluster, absent_sites, messages.Hello)
    results = run_without_failures(cluster).state.studies[0].get_results()
    noise_sds = results.noise_sds[~results.is_confirmation]
    assert noise_sds[:, 0] == pytest.approx(forecast["studies"][0]["rungs"][0][key], rel=1e-3)


def test_a_site_without_a_budget_can_make_every_release_split_a_group(run_plan):
    sites = "".join(SITES.splitlines(keepends=True)[:8]) + "none,0,2000\n"
    assert "every release splits a group" in run_plan(sites=sites).stdout
    assert "cohorts of 7 to 6 sites" in run_plan("--group-size=1", sites=sites).stdout


def test_affordable_trial_count_is_the_last_within_the_target_noise(run_plan):
    def get_study(trial_count):
        result = run_plan("--json", "--target-noise=0.02", study=f"trial_count = {trial_count}")
        return json.loads(result.stdout)["studies"][0]

    count = get_study(100)["affordable_trial_count"]
    assert get_study(count)["rungs"][0]["mean_noise"] <= 0.02
    assert get_study(count + 1)["rungs"][0]["mean_noise"] > 0.02


def test_target_below_the_noise_floor_counts_the_trials_at_the_floor(run_plan):
    study = json.loads(run_plan("--json", "--target-noise=1e-6").stdout)["studies"][0]
    evaluation_count = 0.1 * RHO_AT_EPSILON_3 * 2 * (2000 * 0.2) ** 2
    assert evaluation_count / 2 < study["affordable_trial_count"] < evaluation_count


def test_table_shows_names_literally(run_plan):
    output = run_plan().stdout
    assert "28 of 30 sites can finish every study" in output
    assert "tiny [b]  runs out after 1.8% of the evaluations" in output


def test_spreadsheet_and_toml_site_lists_give_the_same_forecast(run_plan):
    spreadsheet = "\ufeffBudgets\r\n\r\nName;Epsilon;Validation records\r\n"
    spreadsheet += "".join(f"h{i};3,0;2.000\r\n" for i in range(28))
    toml = "".join(
        f'[[sites]]\nname = "h{i}"\nepsilon = 3\nvalidation_records = 2000\n' for i in range(28)
    )
    expected = run_plan("--json", sites=SITES).stdout
    assert run_plan("--json", sites=spreadsheet).stdout == expected
    assert run_plan("--json", sites=toml, suffix=".toml").stdout == expected


@pytest.mark.parametrize(
    ("total_noise", "exit_code", "message"),
    [
        (1.0, 0, "30 of 30 sites can finish"),
        (0.2, 1, "fewer than K = 20 sites with budget after"),
        (0.1, 1, "0 sites accept study 'chest-0'"),
    ],
)
def test_scenario_with_fixed_noise_reports_shortfalls(run_plan, total_noise, exit_code, message):
    result = run_plan(
        "--no-duration", sites=SCENARIO.format(total_noise=total_noise), study=None, suffix=".toml"
    )
    assert result.exit_code == exit_code
    assert message in result.stdout


@pytest.mark.parametrize(
    ("options", "files", "message"),
    [
        ([], {"sites": SITES + "bad,-1,2000\n"}, "site 'bad': epsilon = -1"),
        ([], {"sites": SITES + "bad,nan,2000\n"}, "site 'bad': epsilon = nan"),
        ([], {"sites": SITES + "bad,,2000\n"}, "site 'bad'.*epsilon"),
        ([], {"sites": SITES + "bad,3,0\n"}, "site 'bad': validation_records = 0"),
        ([], {"sites": SITES + "bad,3,2.5\n"}, "line 30: validation_records is '2.5'"),
        ([], {"sites": SITES + "Total,84,56000\n"}, "line 30.*[Tt]otal"),
        ([], {"study": None}, "at least one study file"),
        (["--minimum-cohort-size=31"], {}, "minimum_cohort_size is 31"),
        (["--target-noise=0"], {}, "--target-noise 0"),
    ],
)
def test_invalid_input_is_named(run_plan, options, files, message):
    with pytest.raises(InputError, match=message):
        run_plan(*options, **files)


def test_shares_above_the_whole_budget_are_refused(run_plan, tmp_path):
    other_path = tmp_path / "other.toml"
    other_path.write_text(STUDY.replace("chest", "skin") + "budget_fraction = 0.7")
    with pytest.raises(InputError, match=r"sum to 1\.2"):
        run_plan(str(other_path), study="budget_fraction = 0.5")


def test_output_says_when_the_floor_sets_the_noise(run_plan):
    output = run_plan(sites=SITES, study="trial_count = 10").stdout
    assert "minimum_total_noise sets this noise" in output
    # 25 / (1 / 1024 / 0.2)**2 releases spend half of the exposure budget.
    assert re.search(r"0\.200\* .* 1,048,576\n", output) and "exposure budget of 50" in output
    assert "sets this noise" not in run_plan(study="trial_count = 900000").stdout


def test_metric_is_planned_for_the_class_counts_of_its_dataset(run_plan):
    sites = "name,epsilon,validation_records,positives,datasets\n"
    sites += "".join(f"h{i},3,2000,20,{'ct;mri' if i < 9 else 'ct'}\n" for i in range(12))
    result = run_plan(sites=sites, study='dataset = "mri"\nmetric = "auc"')
    assert result.stdout.startswith("9 sites, K = 8")
    assert result.exit_code == 1 and "needs allow_high_noise" in result.stdout
    assert run_plan(sites=sites, study='dataset = "mri"').exit_code == 0


def test_sites_of_similar_speed_or_size_share_a_group(run_plan):
    def plan_with_column(heading, values):
        rows = [f"h{i},3,{[200, 5000][i % 2]},{values[i % len(values)]}" for i in range(12)]
        sites = "\n".join([f"name,epsilon,validation_records,{heading}", *rows])
        return json.loads(
            run_plan(
                "--json", "--no-duration", "--group-size=6", sites=sites, study="record_cap = 2000"
            ).stdout
        )

    by_speed = plan_with_column("relative_speed", [0.5, 2])
    assert by_speed == plan_with_column("region", ["north", "south"])
    assert by_speed == plan_with_column("relative_speed", [1, 1])
    assert by_speed != plan_with_column("region", ["a", "a", "b", "b"])


def test_forecast_leaves_out_the_sites_on_standby(run_plan):
    sites = "name,epsilon,validation_records,datasets,group\n"
    sites += "".join(f"h{i},3,2000,{'ct;mri' if i < 11 else 'ct'},{i // 4}\n" for i in range(12))
    assert run_plan(sites=sites, study='dataset = "mri"').stdout.startswith("8 sites, K = 8")


UNEQUAL_SITES = "name,epsilon,validation_records,positive_records,group\n" + "".join(
    f"h{index},3,{count},{count // 5},{index // 4}\n"
    for index, count in enumerate([3000] * 8 + [100, 3000, 3000, 3000] * 2)
)


def test_reported_metrics_are_forecast_and_a_useless_one_is_refused(run_plan):
    study = (
        'metric = "auc"\nreported_metrics = ["sensitivity@0.97", "brier"]\nbudget_fraction = 0.4'
    )
    result = run_plan("--json", sites=UNEQUAL_SITES, study=study)
    forecast = json.loads(result.stdout)
    noise, (warning,) = forecast["studies"][0]["reported_noise"], forecast["warnings"]
    assert noise["brier"] < 0.1 < noise["sensitivity@0.97"]
    assert result.exit_code == 1 and "reported metric 'sensitivity@0.97'" in warning
    assert f"brier: {noise['brier']:.4f}" in run_plan(sites=UNEQUAL_SITES, study=study).stdout


def test_record_cap_is_refused_only_if_it_raises_the_noise(run_plan):
    assert run_plan(sites=UNEQUAL_SITES, study="record_cap = 110").exit_code == 0
    result = run_plan(sites=UNEQUAL_SITES, study="record_cap = 6000")
    assert result.exit_code == 1 and "record_cap = 6000 raises" in result.stdout


def test_highest_mean_noise_is_that_of_the_groups_with_the_lowest_weights(run_plan):
    result = run_plan("--json", sites=UNEQUAL_SITES, study="record_cap = 500")
    rung = json.loads(result.stdout)["studies"][0]["rungs"][0]
    expected = rung["total_noise"] * math.sqrt(12 / 10) / (8 * 0.2 + 4)  # K = 11 and c = 1.
    assert rung["mean_noise"] == pytest.approx(expected)


def test_noise_exceeds_the_smallest_gain_in_one_of_twenty_studies(run_plan):
    files = {"sites": SITES, "study": 'metric = "log_loss"'}
    (study,) = json.loads(run_plan("--json", **files).stdout)["studies"]
    noise = 5 * study["rungs"][-1]["lowest_mean_noise"]
    gains = np.diff(np.random.default_rng(0).normal(0, noise, (20_000, 2)))
    assert np.mean(gains > study["min_detectable_gain"]) == pytest.approx(0.05, abs=0.005)
    assert f"{study['min_detectable_gain']:.3g}" in run_plan(**files).stdout


@pytest.mark.parametrize(
    ("seconds", "expected"),
    [(9.5, ["killed, paused or silently cut off"]), (10, ["silently cut off"]), (15, [])],
)
def test_plan_names_the_faults_that_a_deadline_does_not_cover(run_plan, seconds, expected):
    result = run_plan("--json", study=f"deadline_base_seconds = {seconds}")
    assert result.exit_code == 0 and json.loads(result.stdout)
    pattern = f"deadline_base_seconds = {seconds} does not cover a leader that is (.*), so"
    assert re.findall(pattern, result.stderr) == expected


def test_the_noise_is_that_of_the_sites_that_accept_the_study(run_plan):
    def forecast_noise(last_site):
        rows = "".join(f"h{index},3,2000,0.01\n" for index in range(7))
        sites = f"name,epsilon,validation_records,minimum_total_noise\n{rows}h7,{last_site}\n"
        forecast = json.loads(run_plan("--json", sites=sites, study="total_noise = 0.2").stdout)
        return forecast["studies"][0]["rungs"][-1]["lowest_mean_noise"]

    assert forecast_noise("3,2000,1") == forecast_noise("0,2000,0.01")
    assert forecast_noise("3,2000,1") > 1.5 * forecast_noise("3,2000,0.01")


def test_plan_names_an_ignored_column(run_plan):
    sites = SITES.replace("records\n", "records,min_total_noise\n").replace("2000\n", "2000,0.6\n")
    result = run_plan("--json", "--no-duration", sites=sites)
    assert "ignored the columns ['min_total_noise']" in result.stderr
    assert json.loads(result.stdout)["studies"]


def test_the_forecast_has_the_quota_that_the_studies_need(run_plan):
    planned = run_plan(study="budget_fraction = 0.6\npriority = 5")
    assert "budget_fraction = 0.6 and max_priority = 5 for" in planned.stdout

    forecast = json.loads(run_plan("--json", study="total_noise = 0.2").stdout)
    (site,) = [site for site in forecast["sites"] if site["name"] == "h0"]
    expected = {"budget_fraction": pytest.approx(site["required_fraction"]), "max_priority": 1}
    assert forecast["required_quota"] == expected
