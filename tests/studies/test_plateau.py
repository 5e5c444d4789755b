"""Only trials that could learn from earlier releases count towards `plateau_trials`."""

from blindtune.schema.study import EndReason
from blindtune.search.proposals import MIN_MODELED_TRIAL_COUNT
from tests.studies.support import ScriptedCampaign


def test_abandoned_trials_are_no_part_of_the_initial_design():
    campaign = ScriptedCampaign()
    study = campaign.create_study(
        trial_count=100, concurrent_trials=2, plateau_trials=3, rung_epochs=(1,), total_noise=0.01
    )
    while len(study.trials) < MIN_MODELED_TRIAL_COUNT:
        campaign.open_evaluations()
        campaign.abandon_evaluations()
    campaign.run_to_end()
    assert study.progress.end_reason == EndReason.PLATEAU
    assert study.progress.finished_count >= MIN_MODELED_TRIAL_COUNT + 3
