"""New definitions have tighter bounds than logged ones."""

import math

import pytest

from blindtune.protocol import records
from blindtune.schema.errors import InputError
from tests.api.campaign import build_spec


@pytest.mark.parametrize(
    "fields", [{"total_noise": 1e-100}, {"seconds_per_epoch": 1e-320}, {"enqueued": [{}] * 1001}]
)
def test_a_value_beyond_its_bound_is_refused_unless_it_is_logged(cluster, client, fields):
    spec = build_spec(trial_count=2000, **fields)
    with pytest.raises(InputError, match=rf"{next(iter(fields))} = .*(>= 1e-12|<= 1000)"):
        client.create_study(spec)
    cluster.append_event(records.StudyCreated(spec, (1.0,) * len(spec.rung_epochs)))
    assert client.get_study("chest").spec == spec


def test_a_float_setting_accepts_an_integer_above_64_bits(client):
    space = {"x": {"type": "float", "low": 0, "high": 10**20}}
    study = client.create_study(build_spec(search_space=space, enqueued=[{"x": 2**64}]))
    assert (study.spec.search_space, study.spec.enqueued) == (space, ({"x": 2**64},))


def test_a_logged_budget_fraction_above_1_is_listed(cluster, client):
    client.create_study(build_spec())
    fraction = math.nextafter(1, 2)
    cluster.append_event(records.StudyExtended(0, 400, fraction, 1500.0, 1e-310, None, None))
    assert [study.spec.budget_fraction for study in client.list_studies()] == [1]


def test_a_limit_that_json_cannot_carry_is_refused(client):
    for fields in ({"max_seconds": math.nan}, {"total_noise": math.inf}):
        with pytest.raises(InputError, match=next(iter(fields))):
            build_spec(**fields)
    with pytest.raises(InputError, match="max_seconds = nan"):
        client.extend_study("chest", trial_count=900, max_seconds=math.nan)
