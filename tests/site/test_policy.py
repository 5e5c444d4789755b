import msgspec
import pytest

from blindtune.deployment.names import format_fingerprint
from blindtune.protocol.roster import build_roster
from blindtune.protocol.roster_changes import change_roster
from blindtune.schema.errors import InputError
from blindtune.site.policy import SitePolicy, load_policy
from blindtune.site.trainer_policy import TrainerPolicy
from tests.site.builders import create_terms

POLICY_TEXT = """\
epsilon = 3
validation_records = 2000
allowed_studies = ["study*", "röntgen"]
allowed_record_caps = [1000]

[trainers.model]
function = "module:train"
max_epochs = 9

[trainers.model.settings]
rate = { type = "float", low = 0, high = 1 }
depth = { type = "int", low = 2, high = 10, step = 2 }
width = { type = "int", low = 1, high = 64 }
optimizer = { type = "categorical", choices = ["sgd", "adam"] }
"""


@pytest.fixture
def load_text(tmp_path):
    def load(text=POLICY_TEXT):
        (tmp_path / "policy.toml").write_bytes(text.encode())
        return load_policy(tmp_path / "policy.toml")

    return load


def test_defaults_and_windows_line_endings(load_text):
    policy = load_text()
    budget = policy.describe_datasets()["default"].budget
    assert budget.rho_budget == pytest.approx(0.185069, rel=1e-4)
    assert (budget.minimum_total_noise, policy.training_slots) == (0.2, 1)
    assert load_text("\ufeff" + POLICY_TEXT.replace("\n", "\r\n")) == policy


@pytest.mark.parametrize(
    ("old", "new", "expected"),
    [
        ("epsilon = 3", "", "missing required field `epsilon`"),
        ("epsilon = 3", "epsilon = -1", "epsilon = -1"),
        ("epsilon = 3", "epsilon = nan", "epsilon = nan"),
        ("epsilon = 3", "epsilon = 3\nminimum_noise = 1", "minimum_noise"),
        ("epsilon = 3", "epsilon = 3\nformat_version = 2", "format_version = 2"),
        ("epsilon = 3", "epsilon = 3\nproxy = 'host:3128'", "proxy must have the form"),
        ("epsilon = 3", "epsilon = 3\nproxy = 'http://host:port'", "proxy must have the form"),
        ("max_epochs = 9", "max_epochs = 0", "trainer 'model': max_epochs = 0"),
        ("max_epochs = 9", "command = ['train']", "exactly one of function and command"),
        ("module:train", "module.train", "function = 'module.train'"),
        ("low = 0, high = 1", "low = 2, high = 1", "settings.rate.low = 2.0"),
    ],
)
def test_invalid_policy_names_the_cause(load_text, old, new, expected):
    with pytest.raises(InputError) as error:
        load_text(POLICY_TEXT.replace(old, new))
    assert expected in str(error.value)


DATASETS_TEXT = """
[datasets.ct]
epsilon = 3
exposure_budget = 20
validation_records = 1000
positive_records = 200
[datasets.ct.trainers.model]
function = "ct:train"
metrics = ["auc", "brier"]
settings.rate = { type = "float", low = 0, high = 1 }
settings.optimizer.momentum = { type = "float", low = 0, high = 1 }

[datasets.pet]
shares_budget_with = "ct"
validation_records = 300

[datasets.mri]
epsilon = 1
validation_records = 500
"""


def test_datasets_have_their_own_or_a_shared_budget(load_text):
    ct, pet, mri = load_text(DATASETS_TEXT).describe_datasets().values()
    assert [dataset.budget_name for dataset in (ct, pet, mri)] == ["ct", "ct", "mri"]
    assert [dataset.exposure_budget for dataset in (ct, pet, mri)] == [20, 20, 50]
    assert ct.budget.rho_budget == pet.budget.rho_budget > mri.budget.rho_budget
    assert (ct.budget.negative_records, pet.budget.validation_records) == (600, 300)
    assert (ct.trainers, pet.trainers) == ({"model": ("auc", "brier")}, {})
    upper_case_text = DATASETS_TEXT.replace("datasets.ct", "datasets.CT").replace('"ct"', '"CT"')
    assert load_text(upper_case_text) == load_text(DATASETS_TEXT)


@pytest.mark.parametrize(
    ("old", "new", "expected"),
    [
        ("epsilon = 1", "", "dataset 'mri': missing required field `epsilon`"),
        ('with = "ct"', 'with = "xray"', "must name a dataset that has an epsilon"),
        ('with = "ct"', 'with = "ct"\nepsilon = 1', "shares_budget_with excludes epsilon"),
        ("positive_records = 200", "", "metric 'auc' of trainer 'model' needs positive_records"),
        ("positive_records = 200", "positive_records = 1000", "together exceed"),
        ('"brier"', '"f1"', "dataset 'ct': trainer 'model': metrics[1] = 'f1' must be one of"),
        ("[datasets.ct]", "epsilon = 8\n[datasets.ct]", "epsilon must be in a dataset's table"),
    ],
)
def test_invalid_dataset_names_the_cause(load_text, old, new, expected):
    with pytest.raises(InputError) as error:
        load_text(DATASETS_TEXT.replace(old, new))
    assert expected in str(error.value)


def test_study_needs_the_trainers_dataset_and_metrics(load_text):
    def find_violation(**overrides):
        terms = create_terms(**{"dataset": "ct", "metric": "auc"} | overrides)
        return load_text(DATASETS_TEXT).find_violation(terms)

    assert find_violation(**create_range("optimizer.momentum", "float", 0, 1)) is None
    assert "not in the policy" in find_violation(dataset="mri")
    assert "metric = None" in find_violation(metric=None)
    assert "metric = 'dice'" in find_violation(reported_metrics=("dice",), reported_noise=(1.0,))
    assert "score_range" in find_violation(score_range=(0.5, 1.0))


def create_range(name, kind, low, high, **extra):
    return {"search_space": {name: {"type": kind, "low": low, "high": high, **extra}}}


def create_choices(name, *choices):
    return {"search_space": {name: {"type": "categorical", "choices": list(choices)}}}


@pytest.mark.parametrize(
    "overrides",
    [
        {"name": "röntgen"},
        create_range("rate", "float", 1e-4, 0.5, log=True),
        create_range("depth", "int", 2, 10, step=4),
        create_choices("width", 8, 64),
        create_choices("optimizer", "adam"),
        {"record_cap": 1000},
    ],
)
def test_study_within_the_policy_is_accepted(load_text, overrides):
    assert load_text().find_violation(create_terms(**overrides)) is None


@pytest.mark.parametrize(
    ("overrides", "expected"),
    [
        ({"name": "other"}, "allowed_studies"),
        ({"trainer": "os:system"}, "not in the policy"),
        ({"rung_epochs": (1, 3, 27)}, "max_epochs = 9"),
        ({"score_range": (0.8, 1.0)}, "must equal the trainer's score_range"),
        ({"score_range": (-1e6, 1e6)}, "must equal the trainer's score_range"),
        (create_range("momentum", "float", 0, 1), "'momentum' is not among"),
        (create_range("rate", "float", 0, 2), "rate = 2.0"),
        (create_range("width", "float", 1, 64), "must have type 'int'"),
        (create_range("depth", "int", 2, 10), "step = 2"),
        (create_range("optimizer", "int", 0, 1), "must be a choice"),
        (create_choices("optimizer", "adam", "--output=x"), "must be one of"),
        (create_choices("width", 8.0, 64.0), "must be written as the integer 8"),
        (create_choices("rate", "../x"), "must be a number"),
    ],
)
def test_study_outside_the_policy_is_declined(load_text, overrides, expected):
    assert expected in load_text().find_violation(create_terms(**overrides))


def test_low_cohort_size_needs_consent_to_that_size(load_text):
    def create_roster(size):
        keys = [bytes([index]) * 32 for index in range(24)]
        return build_roster("c", list(map(str, range(24))), keys, minimum_cohort_size=size)

    policy = load_text()
    policy.check_roster(create_roster(16))
    for size in (15, 6):
        with pytest.raises(InputError, match=f"consented_cohort_size = {size}"):
            policy.check_roster(create_roster(size))
    consenting = msgspec.structs.replace(policy, consented_cohort_size=6)
    consenting.check_roster(create_roster(6))
    with pytest.raises(InputError, match="coordinator that lies"):
        consenting.check_roster(create_roster(5))


def test_groups_of_another_dataset_must_not_isolate_a_site(load_text):
    keys = [bytes([index]) * 32 for index in range(5)]
    groups = {"default": [range(5)], "mri": [range(4)]}
    with pytest.raises(InputError, match="effective group size is 1"):
        load_text().check_roster(build_roster("c", list("abcde"), keys, dataset_groups=groups))


@pytest.mark.parametrize("group_size", [1, 2, 3])
def test_small_groups_need_consent_to_that_size(load_text, group_size):
    keys = [bytes([index]) * 32 for index in range(24)]
    roster = build_roster("c", list(map(str, range(24))), keys, group_size=group_size)
    policy = load_text()
    for refusing in (policy, msgspec.structs.replace(policy, consented_group_size=group_size + 1)):
        with pytest.raises(InputError, match=f"set consented_group_size = {group_size}"):
            refusing.check_roster(roster)
    msgspec.structs.replace(policy, consented_group_size=group_size).check_roster(roster)


def test_a_required_mate_must_be_in_exactly_the_sites_groups(load_text):
    roster = build_roster("c", list("abcdefgh"), [bytes([index]) * 32 for index in range(8)])
    policy = msgspec.structs.replace(load_text(), required_mates=("B",))
    policy.check_roster(roster, "a")
    with pytest.raises(InputError, match=r"required_mates has 'B', but the group .* separates it"):
        policy.check_roster(roster, "e")
    for name in ("a", "unknown"):
        with pytest.raises(InputError, match="no other site of the roster"):
            msgspec.structs.replace(policy, required_mates=(name,)).check_roster(roster, "a")


def test_a_required_mate_is_bound_to_its_key(load_text):
    first = build_roster("c", list("abcdefgh"), [bytes([index]) * 32 for index in range(8)])
    rekeyed = change_roster(first, added_keys={"b": b"\xff" * 32}, revoked_indices=[1])
    by_name = msgspec.structs.replace(load_text(), required_mates=("b",))
    fingerprint = format_fingerprint(b"\xff" * 32).upper().replace("-", " ")
    by_key = load_text(f'required_mates = {{ b = "{fingerprint}" }}\n{POLICY_TEXT}')
    by_key.check_roster(rekeyed, "a")
    for policy, roster in ((by_name, rekeyed), (by_key, first)):
        with pytest.raises(InputError, match="the roster gives that name another key"):
            policy.check_roster(roster, "a")


def test_a_name_in_another_letter_case_does_not_replace_a_required_mate(load_text):
    roster = build_roster("c", list("bcdeaBfg"), [bytes([index]) * 32 for index in range(8)])
    with pytest.raises(InputError, match="separates it"):
        msgspec.structs.replace(load_text(), required_mates=("b",)).check_roster(roster, "a")


def test_a_float_is_no_choice_among_integers():
    limits = {"function": "a:b", "settings": create_choices("batch", 16, 32)["search_space"]}
    trainer = TrainerPolicy(**limits).get_limits()
    trainer.check_terms(create_terms(**create_choices("batch", 16)))
    with pytest.raises(InputError, match="must be written as the integer 16"):
        trainer.check_terms(create_terms(**create_choices("batch", 16.0)))


@pytest.mark.parametrize("patterns", [("a",) * 1001, ("a" * 40_000,), ("[a-\uffff]" * 100,)])
def test_a_policy_that_the_coordinator_would_refuse_is_invalid(patterns):
    with pytest.raises(InputError, match="allowed_studies; the limit is"):
        SitePolicy(epsilon=1, validation_records=100, allowed_studies=patterns)


def test_allow_none_adds_the_choice_that_toml_lacks(tmp_path):
    path, terms = tmp_path / "policy.toml", create_terms(**create_choices("weight", "auto", None))

    def find_violation(definition):
        path.write_text(
            f"epsilon = 1\nvalidation_records = 100\n[trainers.{terms.trainer}]\n"
            f"function = 'a:b'\nsettings.weight = {{ {definition} }}"
        )
        return load_policy(path).find_violation(terms)

    choices = "type = 'categorical', choices = ['auto']"
    assert find_violation(f"{choices}, allow_none = true") is None
    assert "None must be one of" in find_violation(f"{choices}, allow_none = false")
    for invalid in (f"{choices}, allow_none = 'no'", "type = 'int', allow_none = true"):
        with pytest.raises(InputError, match="allow_none"):
            find_violation(invalid)
