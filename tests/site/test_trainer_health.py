"""Health checks, and what failures and divergence reveal to a coordinator."""

import asyncio
import itertools
import json
import math
import time

import numpy as np
import pytest
from msgspec.structs import replace

from blindtune.privacy.planner import SiteBudget
from blindtune.site.trainer_policy import TrainerPolicy
from blindtune.site.training import subprocess_backend, trainer_health
from blindtune.site.training.durations import sample_delay_seconds
from blindtune.site.training.failure_regions import Observation, locate_region
from blindtune.site.training.health_check import list_corners, list_probe_values
from blindtune.site.training.score_file import read_scores
from tests.site.backend_driver import FAILURE, INTERRUPTION, BackendDriver
from tests.site.builders import create_policy, read_trainer_events
from tests.support.waiting import wait_until

UNIT_RANGE = {"type": "float", "low": 0, "high": 1}
SETTINGS = {"x": UNIT_RANGE, "unused": UNIT_RANGE}
SECRET_VALUE = 0.7315926
THRESHOLD_SOURCE = f"""
    def train(params, **_):
        if params["x"] > {SECRET_VALUE}:
            raise ValueError
        return 0.5
"""
# The first check misses this threshold, because it needs another categorical value.
CONDITIONAL_SOURCE = THRESHOLD_SOURCE.replace("if ", "if params['kind'] == 'b' and ")
CONDITIONAL_SETTINGS = SETTINGS | {"kind": {"type": "categorical", "choices": ["a", "b"]}}
PROBE_VALUES = list_probe_values(
    TrainerPolicy(
        function="a:b",
        settings={f"x{index}": UNIT_RANGE for index in range(10)}
        | {"solver": {"type": "categorical", "choices": ["lbfgs", "saga"]}}
        | {"penalty": {"type": "categorical", "choices": ["l1", "l2"]}},
    )
)


@pytest.fixture
def open_auc_backend(tmp_path, exit_stack):
    async def open_with(row, positive_records):
        (tmp_path / "trainer.py").write_text(
            "def train(params, **_):\n"
            "    x = params['x']\n"
            f"    return dict(predictions=[{row}] * 100, labels=[0, 1] * 50)"
        )
        trainer = TrainerPolicy(
            function="trainer:train", settings={"x": UNIT_RANGE}, metrics=("auc",)
        )
        policy = replace(
            create_policy(tmp_path), positive_records=positive_records, trainers={"model": trainer}
        )
        driver = BackendDriver(policy, tmp_path)
        await driver.backend.open(driver)
        exit_stack.push_async_callback(driver.backend.close)
        return driver

    return open_with


def get_problems(driver):
    return " ".join(driver.health.list_problems())


async def test_threshold_of_one_setting_is_blocked_before_any_query(open_backend):
    driver = await open_backend(THRESHOLD_SOURCE, settings=SETTINGS)
    values = np.linspace(0.68, 0.75, 8)
    outcomes = [await driver.train_trial({"x": value, "unused": 0.3}) for value in values]
    assert outcomes == [0.5] + [FAILURE] * 7
    assert [alarm.split(" with ")[1] for alarm in driver.alarms] == ["x > 0.6875"]


async def test_bisection_of_a_record_ends_at_its_first_failure(open_backend, tmp_path):
    source, settings = CONDITIONAL_SOURCE, CONDITIONAL_SETTINGS
    driver, rng = await open_backend(source, settings=settings), np.random.default_rng(0)
    bounds = [0.0, 1.0]
    for _ in range(24):
        params = {"x": sum(bounds) / 2, "unused": rng.random(), "kind": "b"}
        bounds[await driver.train_trial(params) == FAILURE] = params["x"]
    assert len(driver.charged_failures) == 1
    assert bounds == pytest.approx([0.6875] * 2, abs=1e-6)
    assert [alarm.split(" with ")[1] for alarm in driver.alarms] == ["kind = 'b' and x > 0.6875"]

    await driver.backend.close()
    driver = await open_backend(source, settings=settings)
    codes = np.array([[0.731, 0, 1], [0.68, 0, 1]])
    assert driver.backend.select_blocked(driver.terms, codes).tolist() == [True, False]
    trainer_health.clear_blocked_regions(tmp_path / "data")
    assert await driver.train_trial({"x": 0.731, "unused": 0, "kind": "b"}) == 0.5


async def test_trainer_is_blocked_when_its_failures_need_too_many_regions(
    open_backend, monkeypatch
):
    monkeypatch.setattr(trainer_health, "MAX_REGION_COUNT", 1)
    driver = await open_backend()
    for behavior, expected in (("raise", 0.01), ("kill", FAILURE)):
        await driver.train_trial(behavior)
        await driver.wait_for_checks()
        assert await driver.train_trial() == expected
    assert driver.alarms[-1].endswith("with any settings")


@pytest.mark.parametrize(
    ("condition", "expected"), [("params['x'] > 0.85", "x > 0.8125"), ("epochs > 1", "epochs >= 3")]
)
async def test_failures_of_long_trainings_block_no_training_that_worked(
    open_backend, condition, expected
):
    source = f"""
        def train(params, epochs, completed_epochs, **_):
            assert completed_epochs or not {condition}
            return 0.5
    """
    driver = await open_backend(source, settings={"x": UNIT_RANGE})
    driver.terms = replace(driver.terms, rung_epochs=(1, 3), total_noise=(0.5, 0.5))
    assert await driver.train_trial({"x": 0.8}) == 0.5
    for value in (0.3, 0.9, 0.9, 0.9, 0.9):
        await driver.train_trial({"x": value}, rung=1, is_confirmation=True)
    await driver.wait_for_checks()
    assert await driver.train_trial({"x": 0.8}) == 0.5
    assert get_problems(driver) == f"not served with {expected}"


async def test_failure_in_a_conditional_branch_blocks_only_that_branch(open_backend):
    source = """
        def train_adam(beta):
            return 0.5
        def train_sgd(momentum=0):
            assert momentum <= 0.9
            return 0.5
        def train(params, **_):
            return globals()["train_" + params.pop("optimizer")](**params)
    """
    settings = {
        "optimizer": {"type": "categorical", "choices": ["adam", "sgd"]},
        "beta": UNIT_RANGE | {"when": {"optimizer": ["adam"]}},
        "momentum": UNIT_RANGE | {"when": {"optimizer": ["sgd"]}},
    }
    driver = await open_backend(source, settings=settings)
    await driver.train_trial({"optimizer": "sgd", "momentum": 0.95})
    await driver.wait_for_checks()
    assert get_problems(driver) == "not served with optimizer = 'sgd' and momentum > 0.875"


@pytest.mark.parametrize(("working_epochs", "expected"), [(3, 50), (52, 53)])
async def test_failure_of_a_long_rung_blocks_no_shorter_rung(
    open_backend, working_epochs, expected
):
    source = "def train(epochs, **_): return 0.5 / (epochs < 55)"
    driver = await open_backend(source, settings={"x": UNIT_RANGE})
    for trial_id, epochs in enumerate([working_epochs, 90]):
        driver.terms = replace(driver.terms, rung_epochs=(1, epochs), total_noise=(0.5, 0.5))
        await driver.train_trial({"x": 0.5}, trial_id, rung=1)
    await driver.wait_for_checks()
    assert get_problems(driver) == f"not served with epochs >= {expected}"


async def test_failure_of_only_a_confirmation_blocks_no_resumed_rung(open_backend):
    source = (
        "def train(epochs, completed_epochs, **_): return 0.5 / (epochs - completed_epochs < 9)"
    )
    driver = await open_backend(source)
    assert await driver.train_trial(rung=2) == 0.5
    for trial_id in (1, 2):
        assert await driver.train_trial(trial_id=trial_id, rung=2, is_confirmation=True) == FAILURE
        await driver.wait_for_checks()
    assert len(driver.charged_failures) == 1
    assert get_problems(driver) == "not served with epochs >= 8 and completed_epochs = 0"
    assert await driver.train_trial(trial_id=3, rung=2) == 0.5


def test_logarithms_of_zero_probabilities_are_no_divergence(tmp_path):
    predictions = [[0, -math.inf, -math.inf]] * 10
    np.savez(tmp_path / "score.npz", predictions=predictions, labels=np.zeros(10))
    scores = read_scores(tmp_path / "score.npz", ("accuracy",), SiteBudget(1, 10, 0.2), (0, 1))
    assert (scores.values, scores.has_diverged) == ((1,), False)


async def test_outage_during_the_first_check_blocks_nothing(open_backend, tmp_path):
    source = """
        from pathlib import Path
        def train(completed_epochs, **_):
            assert Path("repaired").exists() or not Path("outage").exists()
            if completed_epochs:
                Path("outage").touch()
            return 0.5
    """
    driver = await open_backend(source, settings=SETTINGS)
    assert "not offered until a restart" in get_problems(driver)
    await driver.backend.close()
    (tmp_path / "repaired").touch()
    assert (get_problems(await open_backend(source, settings=SETTINGS)), driver.alarms) == ("", [])


async def test_failure_is_retried_once(open_backend, tmp_path):
    driver = await open_backend("""
        from pathlib import Path
        def train(study_name, **_):
            for path in Path().glob("fault-*") if study_name else ():
                path.unlink()
                raise OSError
            return 0.5
    """)
    for fault_count, expected in ((1, 0.5), (2, FAILURE)):
        for index in range(fault_count):
            (tmp_path / f"fault-{index}").touch()
        assert await driver.train_trial(trial_id=fault_count) == expected


async def test_first_failure_is_charged_and_diagnosed_if_its_retry_is_cancelled(
    open_backend, tmp_path
):
    driver = await open_backend("""
        import pathlib, time
        def train(params, study_name, **_):
            if params["behavior"] == "succeed":
                return 0.5
            if study_name and pathlib.Path("failed").exists():
                pathlib.Path("retried").touch()
                time.sleep(300)
            pathlib.Path("failed").touch()
            raise ValueError
    """)
    driver.start_trial("raise")
    await wait_until((tmp_path / "retried").exists)
    driver.backend.end_trials(np.array([0]))
    await wait_until(lambda: driver.alarms)
    assert (len(driver.charged_failures), driver.results) == (1, {})


@pytest.mark.parametrize("slot_count", [1, 2])
async def test_diagnosis_is_preempted_by_other_configurations_and_then_resumes(
    open_backend, tmp_path, slot_count
):
    source = """
        import pathlib, time
        def train(params, study_name, **_):
            if params["behavior"] == "hang":
                time.sleep(300)
            if params["behavior"] == "succeed":
                return 0.5
            while not study_name and not pathlib.Path("proceed").exists():
                pathlib.Path("probing").touch()
                time.sleep(0.01)
            raise ValueError
    """
    driver = await open_backend(source, training_slots=slot_count)
    assert await driver.train_trial("raise") == FAILURE
    await wait_until((tmp_path / "probing").exists)
    for trial_id in range(1, slot_count):
        driver.start_trial("hang", trial_id)
    assert await driver.train_trial(trial_id=slot_count) == 0.5
    (tmp_path / "proceed").touch()
    await driver.wait_for_checks()
    assert get_problems(driver) == "not served with behavior = 'raise'"


@pytest.mark.parametrize(
    ("failure_count", "expected"), [(0, [False, False]), (1, [True, False]), (13, [True, True])]
)
def test_failures_defer_only_the_trainings_in_their_probe_intervals(
    tmp_path, failure_count, expected
):
    driver = BackendDriver(create_policy(tmp_path, settings=SETTINGS), tmp_path)
    for index in range(failure_count):
        driver.health.record_failure(Observation({"x": 0.7 + index / 1000, "unused": 0.5}, 0, 1))
    codes = np.array([[0.69, 0.5], [0.68, 0.5]])
    assert driver.backend.select_deferred(driver.terms, codes).tolist() == expected


async def test_outage_that_starts_during_a_diagnosis_blocks_nothing(open_backend):
    driver = await open_backend("""
        from pathlib import Path
        def train(params, study_name, **_):
            if params["behavior"] == "raise" and not study_name:
                Path("outage").touch()
            assert params["behavior"] != "raise" and not Path("outage").exists()
            return 0.5
    """)
    await driver.train_trial("raise")
    await driver.wait_for_checks()
    assert "suspended" in get_problems(driver)
    assert driver.alarms == []


async def test_outage_that_the_health_check_sees_blocks_nothing(
    open_backend, tmp_path, monkeypatch
):
    monkeypatch.setattr(trainer_health, "MIN_SUSPENSION_SECONDS", 0.02)
    (tmp_path / "records").write_text("0.5")
    driver = await open_backend("def train(**_): return float(open('records').read())")
    for _ in range(4):
        (tmp_path / "records").unlink()
        assert await driver.train_trial() == INTERRUPTION
        await wait_until(lambda: "suspended" in get_problems(driver))
        (tmp_path / "records").write_text("0.5")
        await wait_until(lambda: not get_problems(driver))
    assert (await driver.train_trial(), driver.alarms) == (0.5, [])


@pytest.mark.parametrize(
    ("result", "expected"),
    [
        ("90", "not within score_range = [0.0, 1.0]"),
        ("0.5 / (1 - completed_epochs)", "resuming from its checkpoint: the trainer exited"),
        ("{'predictions': [1], 'labels': [1]}", "the policy must list its metrics"),
    ],
)
async def test_faulty_new_trainer_is_not_offered(open_backend, result, expected):
    driver = await open_backend(f"def train(completed_epochs, **_): return {result}")
    assert await driver.train_trial() == FAILURE
    assert "not offered" in get_problems(driver)
    assert expected in get_problems(driver)


async def test_trainer_of_an_earlier_release_is_checked_again_and_keeps_its_regions(
    open_backend, tmp_path
):
    driver = await open_backend()
    await driver.train_trial("raise")
    await driver.wait_for_checks()
    await driver.backend.close()
    (path,) = (tmp_path / "data/trainer-health").iterdir()
    record = json.loads(path.read_text())
    del record["check_version"], record["checksum"]
    path.write_text(json.dumps(record))
    (tmp_path / "events.jsonl").unlink()
    assert get_problems(await open_backend()) == "not served with behavior = 'raise'"
    assert len(read_trainer_events(tmp_path, "check")) == 2


async def test_changed_entry_is_checked_again_and_keeps_its_regions(open_backend, tmp_path):
    driver = await open_backend()
    await driver.train_trial("raise")
    await driver.wait_for_checks()
    await driver.backend.close()
    (tmp_path / "events.jsonl").unlink()
    driver = await open_backend(timeout_seconds=60)
    assert get_problems(driver) == "not served with behavior = 'raise'"
    assert len(read_trainer_events(tmp_path, "check")) == 2
    trainer_health.clear_blocked_regions(tmp_path / "data")
    assert get_problems(driver) == ""


@pytest.mark.parametrize(
    ("row", "is_offered"),
    [
        ("[-x, x]", True),
        ("[0.2 - x, 0.3 + x]", True),
        ("[0.6 - x, x]", True),
        ("[x / 2] * 2", False),
    ],
)
async def test_two_columns_within_the_unit_range_need_logits_at_some_setting(
    open_auc_backend, row, is_offered
):
    driver = await open_auc_backend(row, positive_records=50)
    assert driver.health.is_offered == is_offered
    assert ("do not sum to 1" in get_problems(driver)) != is_offered


async def test_too_high_a_class_count_is_a_warning_and_no_refusal(open_auc_backend):
    driver = await open_auc_backend("x", positive_records=60)
    driver.terms = replace(driver.terms, metric="auc")
    assert await driver.train_trial({"x": 0.5}) == 0.5
    assert get_problems(driver).startswith("positive_records = 60 is too high")


async def test_later_score_outside_the_range_is_served_and_shown_locally(open_backend):
    driver = await open_backend("def train(epochs, **_): return epochs / 2")
    assert await driver.train_trial(rung=1) == 1.5
    assert "score_range" in get_problems(driver)


async def test_diverged_run_takes_as_long_as_a_successful_one(open_backend):
    driver = await open_backend("""
        import time
        def train(params, epochs, completed_epochs, **_):
            if params["behavior"] == "overflow":
                raise FloatingPointError
            time.sleep(0.15 * (epochs - completed_epochs))
            return 0.5
    """)
    start_time = time.monotonic()
    assert math.isnan(await driver.train_trial("overflow", rung=1))
    assert time.monotonic() - start_time >= 0.45


async def test_delayed_run_keeps_its_slot_and_commits_no_checkpoint(open_backend, tmp_path):
    driver, delayed = await open_backend(), []
    driver.health.sample_delay = lambda observation: delayed.append(observation) or 300
    driver.start_trial("overflow")
    driver.start_trial(trial_id=1)
    await wait_until(lambda: delayed)
    await asyncio.sleep(0.1)
    assert (driver.backend.get_counts()["queued"], driver.results) == (1, {})
    driver.backend.cancel_evaluations(np.array([0]))
    await wait_until(lambda: driver.results == {8: 0.01})
    assert not list((tmp_path / "data/checkpoints/0").rglob("epochs"))


@pytest.mark.parametrize(
    "is_failing",
    [
        lambda params: (params["solver"], params["penalty"]) == ("lbfgs", "l1"),
        lambda params: params["x3"] > 0.7,
        lambda params: 0.1 < params["x3"] < 0.3,
    ],
)
async def test_region_has_the_failures_and_few_working_settings(is_failing):
    rng = np.random.default_rng(0)
    configurations = [
        {f"x{index}": rng.random() for index in range(10)}
        | {"solver": str(rng.choice(["lbfgs", "saga"])), "penalty": str(rng.choice(["l1", "l2"]))}
        for _ in range(500)
    ]
    failure = Observation(next(filter(is_failing, configurations)), 0, 1)
    successes = [Observation(item, 0, 1) for item in configurations[:12] if not is_failing(item)]

    async def reproduces_failure(params):
        return is_failing(params)

    region = await locate_region(failure, successes, PROBE_VALUES, reproduces_failure)
    is_blocked = np.array([region.contains_training(params, 1) for params in configurations])
    expected = np.array(list(map(is_failing, configurations)))
    assert is_blocked[expected].all()
    assert is_blocked[~expected].mean() < 0.12


@pytest.mark.parametrize(
    ("is_failing", "expected"),
    [
        (lambda x0, x1: x0 * x1 > 0.3, "x0 > 0.3125 and x1 > 0.5"),
        (lambda x0, x1: max(x0, x1) > 0.7, "x1 > 0.6875"),
    ],
)
async def test_failure_that_no_value_of_a_success_removes_has_a_bounded_region(
    is_failing, expected
):
    async def reproduces_failure(params):
        return is_failing(**params)

    failure, success = (Observation({"x0": value, "x1": value}, 0, 1) for value in (0.9, 0.5))
    assert (
        str(await locate_region(failure, [success], PROBE_VALUES, reproduces_failure)) == expected
    )


@pytest.mark.parametrize("elapsed_fraction", [0.05, 0.5, 1])
@pytest.mark.parametrize("width_exponent", [0, 1])
def test_diverged_runs_have_the_time_distribution_of_successful_runs(
    width_exponent, elapsed_fraction
):
    """The coordinator knows each configuration's true median time."""
    rng, ratios = np.random.default_rng(0), []

    def observe_training(fraction=1):
        params = {f"x{index}": rng.random() for index in range(10)} | {"width": rng.uniform(1, 50)}
        seconds = params["width"] ** width_exponent * rng.lognormal(sigma=0.05)
        return Observation(params, 0, 1, fraction * seconds)

    for _ in range(10):
        successes = [observe_training() for _ in range(60)]
        for diverged in (observe_training(elapsed_fraction) for _ in range(40)):
            seconds = diverged.seconds + sample_delay_seconds(diverged, successes, rng)
            ratios.append(seconds / diverged.params["width"] ** width_exponent)
    levels = [0.01, 0.1, 0.3, 0.5, 0.7, 0.9, 0.99]
    quantiles = np.quantile(rng.lognormal(sigma=0.05, size=10_000), levels)
    assert np.less.outer(ratios, quantiles).mean(axis=0) == pytest.approx(levels, abs=0.07)


@pytest.mark.parametrize("scale", ["1e-3 if params['x'] < 0.9 else 4", "4 * (params['x'] == 0.5)"])
async def test_logits_that_resemble_probabilities_at_some_settings_are_refused(open_backend, scale):
    source = f"""
        def train(params, **_):
            scale = {scale}
            return dict(predictions=[-scale, scale] * 50, labels=[0, 1] * 50)
    """
    settings = {"x": {"type": "float", "low": 0, "high": 1}}
    driver = await open_backend(source, settings=settings, metrics=("log_loss",))
    assert not driver.health.is_offered
    assert "not probabilities" in driver.health.error


def test_diverged_runs_are_no_outliers_if_the_time_is_no_power_of_the_settings():
    rng, log_ratios = np.random.default_rng(0), []

    def observe_training(fraction=1):
        width = 2 ** rng.uniform(3, 9)
        seconds = fraction * (50 + width) * rng.lognormal(sigma=0.02)
        return Observation({"width": width, "rate": rng.random()}, 0, 1, seconds)

    for _ in range(10):
        successes = [observe_training() for _ in range(100)]
        for diverged in (observe_training(0.01) for _ in range(30)):
            seconds = diverged.seconds + sample_delay_seconds(diverged, successes, rng)
            log_ratios.append(np.log(seconds / (50 + diverged.params["width"])))
    assert (np.abs(log_ratios) > 2.33 * 0.02).mean() < 0.15


async def test_problems_and_logs_quote_no_score(open_backend, caplog):
    driver = await open_backend("def train(epochs, **_): return 0.5 if epochs < 3 else 1.731592")
    assert await driver.train_trial(rung=1) == 1.731592
    assert "score_range" in caplog.text
    assert "1.7" not in caplog.text + get_problems(driver)


@pytest.mark.parametrize(("invalid_count", "expected"), [(1, False), (10, True)])
@pytest.mark.parametrize("value", [math.nan, math.inf])
def test_only_mostly_invalid_predictions_count_as_diverged(
    tmp_path, value, invalid_count, expected
):
    predictions = [value] * invalid_count + [0.5] * (10 - invalid_count)
    np.savez(tmp_path / "score.npz", predictions=predictions, labels=np.arange(10) % 2)
    scores = read_scores(tmp_path / "score.npz", ("accuracy",), SiteBudget(1, 10, 0.2), (0, 1))
    assert scores.has_diverged == expected


@pytest.mark.parametrize("setting_count", [1, 2, 3, 12])
def test_corners_cover_every_choice_and_every_pair_of_bounds(setting_count):
    names = [f"x{index}" for index in range(setting_count)]
    settings = dict.fromkeys(names, UNIT_RANGE)
    settings["kind"] = {"type": "categorical", "choices": list("abcd")}
    corners = list_corners(TrainerPolicy(function="a:b", settings=settings))
    assert {corner["kind"] for corner in corners} == set("abcd")
    for first in names:
        for second in names:
            pairs = {(corner[first], corner[second]) for corner in corners}
            assert pairs >= {(0, 0), (1, 1), (0, int(first != second))}


@pytest.mark.parametrize("has_new_code", [False, True])
async def test_an_awaited_check_ends_although_no_slot_is_ever_idle(
    open_backend, tmp_path, monkeypatch, has_new_code
):
    monkeypatch.setattr(subprocess_backend, "IDLE_THRESHOLD_SECONDS", 3600)
    source = "def train(params, **_): return 0.5 / (params['x'] != 0.75)"
    settings = {"x": {"type": "float", "low": 0.0, "high": 1.0}}
    (tmp_path / "trainer.py").write_text(source)
    policy = create_policy(tmp_path, 2, function="trainer:train", settings=settings)
    other_trainer = replace(policy.trainers["model"], function="other:train")
    (tmp_path / "other.py").write_text(source)
    driver = BackendDriver(
        replace(policy, trainers=policy.trainers | {"b": other_trainer}), tmp_path
    )
    await driver.backend.open(driver)
    terms, trial_ids = driver.terms, itertools.count(1)

    async def train_other_trials():
        driver.terms = replace(terms, trainer="b")
        await asyncio.gather(*(driver.train_trial({"x": 0.1}, next(trial_ids)) for _ in range(2)))

    try:
        await train_other_trials()
        if has_new_code:
            (tmp_path / "trainer.py").write_text(source + " / 2")
            await driver.backend.code.refresh_snapshots()
        else:
            driver.terms = terms
            assert await driver.train_trial({"x": 0.75}) == FAILURE
        codes = np.array([[0.74]])
        assert driver.backend.select_deferred(terms, codes).all()
        while driver.backend.select_deferred(terms, codes).any():
            assert next(trial_ids) < 200
            await train_other_trials()
    finally:
        await driver.backend.close()


async def test_a_failing_choice_does_not_block_an_equal_one_of_another_type(open_backend):
    source = "def train(params, **_): return 0.5 / (repr(params['x']) != '1.0')"
    settings = {"x": {"type": "categorical", "choices": ["sqrt", 1, 1.0]}}
    driver = await open_backend(source, settings=settings)
    assert await driver.train_trial({"x": 1.0}) == FAILURE
    await driver.wait_for_checks()
    assert get_problems(driver) == "not served with x = 1.0"
    assert await driver.train_trial({"x": 1}, trial_id=1) == 0.5
