"""Cases in which budgets, quotas or the leader break a promise. docs/known-issues.md lists them."""

from unittest import mock

import numpy as np
import pytest

from blindtune.coordinator.leader.commands import CreateStudy
from blindtune.simulation.model import campaign as model_campaign
from tests.scheduling.support import run_campaign
from tests.virtual.test_added_small_sites import (
    SMALL_RECORD_COUNT,
    TRIAL_COUNT,
    run_study_with_added_sites,
)
from tests.virtual.test_known_gaps import expect_failure


@expect_failure("a study's noise is fixed at its creation, and costs smaller sites more")
def test_a_study_without_record_cap_finishes_after_smaller_sites_have_raised_k():
    (study,) = run_study_with_added_sites(SMALL_RECORD_COUNT, None).state.studies
    assert study.progress.finished_count == TRIAL_COUNT


@expect_failure("slots are shared by study, and not by owner")
def test_a_user_gets_no_more_slots_through_more_studies():
    def create_command(spec):
        return CreateStudy(spec, "bob" if spec.name == "0" else "ada")

    with mock.patch.object(model_campaign, "CreateStudy", create_command):
        result = run_campaign([1] * 6, 4, 300, studies=[{}] * 4, training_slots=2)
    assert np.mean(result.state.history.study_index == 0) == pytest.approx(0.5, abs=0.1)
