"""`python -m tests.commands` runs further seeds."""

import pytest

from tests.commands.random_run import run_seed


@pytest.mark.parametrize(
    "seed", [*range(45), *range(1000, 1008), 1190, 103199, *range(200_000, 200_004)]
)
def test_random_commands_keep_the_quotas_and_are_carried_out(seed, tmp_path):
    assert run_seed(seed, tmp_path)["CreateStudy"]
