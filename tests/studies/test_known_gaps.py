"""Cases in which budgets, quotas or the leader break a promise. docs/known-issues.md lists them."""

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
