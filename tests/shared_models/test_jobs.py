"""Joint tuning at the coordinator: an evaluation opens only with the model of its settings."""

import numpy as np
import pytest
from msgspec.structs import replace

from blindtune.audit.log_rules import LogRules
from blindtune.coordinator.leader import outages
from blindtune.coordinator.leader.commands import ConfirmStudy, ExtendStudy, SetStudyState
from blindtune.coordinator.leader.jobs import FinishJob, reserve_pending_jobs
from blindtune.coordinator.leader.requesting import FinishSearch, RequestEvaluation
from blindtune.coordinator.runtime.snapshot import capture_snapshot, restore_snapshot
from blindtune.coordinator.state.jobs import RESULT_RETENTION_SECONDS
from blindtune.coordinator.studies.model_driver import LOST_FILE_SECONDS
from blindtune.protocol import records
from blindtune.protocol.trial_table import get_rungs
from blindtune.schema.api import StudyConflictError
from blindtune.schema.errors import InputError
from blindtune.schema.jobs import DEFAULT_LEASE_SECONDS, JobResult
from blindtune.schema.study import EndReason, ResultStatus, StudyState
from tests.shared_models.campaign import JointCampaign, create_model


@pytest.fixture
def campaign():
    return JointCampaign()


def check_open_models(campaign):
    """Each open evaluation has the model of its settings and rung, whose file is referenced."""
    evaluations, study = campaign.state.evaluations, campaign.state.studies_by_name["study"]
    epochs = np.take(study.spec.rung_epochs, get_rungs(evaluations.evaluation_ids)).tolist()
    expected = list(
        map(
            create_model, study.space.decode_params(evaluations.codes[:, :2].reshape(-1, 2)), epochs
        )
    )
    assert evaluations.models == dict(zip(evaluations.evaluation_ids, expected, strict=True))
    assert {model.digest for model in expected} <= campaign.list_files().keys()


def list_trainings(campaign):
    return [(tuple(job.params.values()), job.epochs) for job in campaign.trained_jobs]


def test_nothing_opens_before_its_model_is_attached(campaign):
    study = campaign.create_joint_study()
    campaign.run_steps(5)
    assert not len(study.trials) and "`blindtune worker` to train jobs: 4" in campaign.get_notice(
        study
    )
    assert [driver.count_demand() for driver in campaign.drivers.list_drivers(campaign.now)] == [0]

    campaign.lease_job("slow")
    campaign.finish_job(job := campaign.lease_job("fast"))
    campaign.open_queued_steps()

    assert study.space.decode_params(study.trials.codes) == [job.params]
    check_open_models(campaign)


def test_study_trains_each_rung_once_and_confirms_the_same_file(campaign):
    study = campaign.create_joint_study(baseline={"x": 0.9, "y": 0.5})
    campaign.run_worker(check_state=lambda: check_open_models(campaign))

    assert study.progress.end_reason == EndReason.TRIAL_COUNT and study.progress.started_count == 12
    assert study.recommendation.status == ResultStatus.CONFIRMED
    assert len(set(list_trainings(campaign))) == len(campaign.trained_jobs)
    promotions = [job for job in campaign.trained_jobs if job.epochs == 3]
    assert promotions and all(
        job.previous_model == create_model(job.params, 1) for job in promotions
    )
    assert len({(job.seed, *job.params.values()) for job in campaign.trained_jobs}) == 13
    (params,) = study.space.decode_params(study.trials.codes[[study.recommendation.trial]])
    confirmed = study.space.decode_params(study.trials.codes[study.trials.is_confirmation])
    assert params in confirmed
    assert campaign.list_files().keys() == {create_model(item, 9).digest for item in confirmed}


def test_new_leaders_resume_every_job(campaign):
    study = campaign.create_joint_study()
    campaign.request_advice()
    for _ in range(100):
        job = campaign.lease_job()
        campaign.replace_leader()
        study.job_leases = {}
        campaign.request_advice()
        if job:
            assert campaign.finish_job(job)
        campaign.replace_leader()
        campaign.open_evaluations()
        check_open_models(campaign)
        campaign.release_evaluations()
        campaign.request_advice()
    campaign.run_worker()

    assert study.progress.state == StudyState.COMPLETED
    first_rungs = [params for params, epochs in list_trainings(campaign) if epochs == 1]
    codes = study.trials.codes[~study.trials.is_confirmation]
    assert sorted(first_rungs) == sorted(map(tuple, codes.tolist()))


def test_lease_is_exclusive_until_it_expires_and_the_first_result_counts(campaign):
    campaign.create_joint_study(concurrent_trials=1)
    campaign.request_advice()
    job = campaign.lease_job("first")
    assert campaign.lease_job("first") == job and campaign.lease_job("second") is None
    campaign.now += DEFAULT_LEASE_SECONDS - 1
    assert campaign.lease_job("first", job.index) == job
    campaign.now += DEFAULT_LEASE_SECONDS - 1
    assert campaign.lease_job("second") is None
    campaign.now += 2
    assert campaign.lease_job("second") == job == campaign.lease_job("first", job.index)

    assert campaign.finish_job(job)
    assert not campaign.finish_job(job, has_failed=True)
    assert not campaign.execute_command(FinishJob("study", JobResult(job.index, create_model())))
    campaign.open_queued_steps()
    check_open_models(campaign)


def test_new_leader_gives_no_idle_worker_a_job_that_may_be_running(campaign):
    campaign.create_joint_study(concurrent_trials=2)
    campaign.request_advice()
    running, orphaned = campaign.lease_job("running"), campaign.lease_job("crashed")
    reserve_pending_jobs(campaign.state.studies, campaign.now)
    campaign.now += DEFAULT_LEASE_SECONDS - 1
    assert campaign.lease_job("idle") is None
    assert campaign.lease_job("running", running.index) == running
    campaign.now += 2
    assert campaign.lease_job("idle") == orphaned


def test_paused_study_grants_no_lease_and_keeps_results(campaign):
    study = campaign.create_joint_study()
    campaign.request_advice()
    job = campaign.lease_job()
    campaign.execute_command(SetStudyState("study", StudyState.PAUSED))
    campaign.run_steps(3)
    assert campaign.lease_job("other") is None and campaign.lease_job(job_index=job.index) == job
    assert campaign.finish_job(job)
    campaign.execute_command(SetStudyState("study", StudyState.RUNNING))
    campaign.open_evaluations()
    assert study.space.decode_params(study.trials.codes) == [job.params]

    other = campaign.lease_job()
    campaign.execute_command(SetStudyState("study", StudyState.CANCELLED))
    assert campaign.lease_job(job_index=other.index) is None and not campaign.finish_job(other)


def test_failed_job_fails_only_its_trial(campaign):
    study = campaign.create_joint_study()
    campaign.run_worker(has_failed=lambda job: job.params["x"] > 0.7)

    has_failed = study.trials.has_failed.any(axis=1)
    assert has_failed.any() and (has_failed == (study.trials.codes[:, 0] > 0.7)).all()
    assert np.isnan(study.trials.means[has_failed]).all()
    assert study.progress.state == StudyState.COMPLETED
    assert "The latest: 'out of memory'" in campaign.get_notice(study)


def test_study_ends_if_every_job_fails(campaign):
    study = campaign.create_joint_study()
    campaign.run_worker(has_failed=lambda job: True)
    assert study.progress.end_reason == EndReason.TRAINER_FAILURES


@pytest.mark.parametrize(
    "fields", [{"signature": None}, {"signature": "0" * 128}, {"digest": "0" * 64}]
)
def test_model_from_another_source_is_refused(campaign, fields):
    campaign.create_joint_study()
    campaign.request_advice()
    result = JobResult(campaign.lease_job().index, replace(create_model(), **fields))
    with pytest.raises(InputError, match="no valid signature for trainer 'joint'"):
        campaign.execute_command(FinishJob("study", result))


def test_study_without_shared_models_has_no_jobs(campaign):
    campaign.create_study(metric="auc")
    with pytest.raises(StudyConflictError, match="has no jobs"):
        campaign.lease_job()


def test_step_waits_while_no_replica_has_its_file(campaign):
    study = campaign.create_joint_study()
    campaign.request_advice()
    campaign.finish_job(campaign.lease_job())
    study.lost_digests = set(campaign.list_files())
    campaign.run_steps(3)
    assert not len(study.trials) and min(study.lost_digests) in campaign.get_notice(study)
    study.lost_digests.clear()
    campaign.open_evaluations()
    assert len(study.trials) == 1


def test_lost_models_are_trained_again(campaign):
    study = campaign.create_joint_study()
    campaign.request_advice()
    campaign.finish_job(campaign.lease_job())
    campaign.open_queued_steps()
    campaign.finish_job(queued := campaign.lease_job())
    study.lost_digests = set(campaign.list_files())
    campaign.request_advice()
    campaign.now += LOST_FILE_SECONDS
    campaign.request_advice()
    assert not study.progress.open_count and not campaign.list_files()

    study.lost_digests, campaign.trained_jobs = set(), []
    campaign.run_worker(check_state=lambda: check_open_models(campaign))
    assert study.progress.state == StudyState.COMPLETED and study.progress.started_count == 12
    assert queued.params in [job.params for job in campaign.trained_jobs]


def test_lost_confirmed_model_ends_its_study_until_it_is_uploaded(campaign):
    study = campaign.create_joint_study(baseline={"x": 0.9, "y": 0.5})
    campaign.run_worker()
    campaign.execute_command(ConfirmStudy("study", 2))
    study.lost_digests, campaign.trained_jobs = set(campaign.list_files()), []
    campaign.run_worker()
    assert study.progress.end_reason == EndReason.MODELS_LOST and not campaign.trained_jobs
    assert "has the file of the recommended model" in campaign.get_notice(study)
    with pytest.raises(StudyConflictError, match="no replica has the confirmed models"):
        campaign.execute_command(ConfirmStudy("study", 3))

    study.lost_digests = set()
    campaign.execute_command(ConfirmStudy("study", 3))
    campaign.run_worker()
    assert study.recommendation.confirmation_count == 4


@pytest.mark.parametrize("command", [ConfirmStudy("study", 2), ExtendStudy("study", 16)])
def test_reopened_study_never_names_a_deleted_file_and_retrains_no_confirmed_one(campaign, command):
    study = campaign.create_joint_study(baseline={"x": 0.9, "y": 0.5})
    campaign.run_worker()
    stored, campaign.trained_jobs = set(campaign.list_files()), []
    confirmed = study.space.decode_params(study.trials.codes[study.trials.is_confirmation])

    def check_files():
        stored.update(create_model(job.params, job.epochs).digest for job in campaign.trained_jobs)
        assert campaign.list_files().keys() <= stored
        check_open_models(campaign)

    campaign.execute_command(command)
    campaign.run_worker(check_state=check_files)
    assert study.progress.state == StudyState.COMPLETED
    assert not [job for job in campaign.trained_jobs if job.params in confirmed]

    campaign.now += RESULT_RETENTION_SECONDS + 1
    campaign.log_event(records.OutageChanged([]))
    assert not campaign.list_files()
    with pytest.raises(StudyConflictError, match="its shared models are deleted"):
        campaign.execute_command(ExtendStudy("study", 20))


def test_external_sampler_requests_jobs(campaign):
    study = campaign.create_joint_study(sampler="external", trial_count=3)
    campaign.execute_command(RequestEvaluation("study", {"x": 0.3, "y": 0.5}))
    campaign.execute_command(RequestEvaluation("study", {"x": 0.9, "y": 0.5}, 1))
    campaign.execute_command(FinishSearch("study"))
    campaign.run_worker(check_state=lambda: check_open_models(campaign))

    assert study.progress.end_reason == EndReason.FINISHED
    expected = [((0.3, 0.5), 1), ((0.3, 0.5), 3), ((0.3, 0.5), 9), ((0.9, 0.5), 1)]
    assert sorted(list_trainings(campaign)) == expected


def test_snapshot_and_audit_have_the_leader_s_models(campaign):
    study, rules = campaign.create_joint_study(baseline={"x": 0.9, "y": 0.5}), LogRules()
    rules._plan_round = rules._commit_round = lambda _: None  # Scripted rounds have no signatures.

    def release_round(event):
        is_waiting = get_rungs(event.evaluation_ids) < 2
        rules.trials.is_waiting[rules.trials.find_rows(event.evaluation_ids[is_waiting])] = True
        rules.trials.close_evaluations(event.evaluation_ids[~is_waiting], np.zeros(0, int))

    def check_state():
        campaign.payloads += campaign.outbox.collect_effects().payloads
        while campaign.payloads:
            rules.apply_event(records.decode_record(campaign.payloads.pop(0)).event)
        evaluations = campaign.state.evaluations
        assert rules.trials.select_models(evaluations.evaluation_ids) == evaluations.models
        restored = restore_snapshot(capture_snapshot(campaign.state))
        assert restored.evaluations.models == evaluations.models
        assert restored.studies[0].jobs == study.jobs

    rules._release_round = release_round
    campaign.run_worker(check_state=check_state)
    assert study.progress.state == StudyState.COMPLETED


def test_warm_start_takes_the_settings_of_a_per_site_study_and_no_scores(campaign):
    source = campaign.create_study("per-site", metric="auc", budget_fraction=0.3)
    campaign.run_to_end()
    campaign.requests.clear()

    study = campaign.create_joint_study(warm_start="per-site")
    campaign.run_worker()

    first_codes = study.trials.codes[:3]
    assert (first_codes[0] == source.trials.codes[source.recommendation.trial]).all()
    assert len({*map(tuple, first_codes)} & {*map(tuple, source.trials.codes)}) == 3
    assert study.trials.enqueued_index[:4].tolist() == [0, 1, 2, -1]
    assert [request.setup.sources for request in campaign.requests if request.setup] == [[]]


def test_new_leader_withholds_only_leased_jobs_and_only_for_their_lease(campaign):
    campaign.create_joint_study(concurrent_trials=2)
    campaign.request_advice()
    orphaned = campaign.lease_job("crashed", lease_seconds=2)
    reserve_pending_jobs(campaign.state.studies, campaign.now)
    assert campaign.lease_job("first") not in (None, orphaned)
    assert campaign.lease_job("second") is None
    campaign.now += 2
    assert campaign.lease_job("second") == orphaned


def test_external_requests_have_at_most_concurrent_trials_jobs(campaign):
    study = campaign.create_joint_study(sampler="external", concurrent_trials=2)
    for index in range(10):
        campaign.execute_command(RequestEvaluation("study", {"x": index / 10, "y": 0.5}))
    campaign.execute_command(FinishSearch("study"))

    def check_job_count():
        assert len(study.jobs.steps) + study.progress.open_count <= 2

    campaign.run_worker(check_state=check_job_count)
    assert study.progress.end_reason == EndReason.FINISHED
    assert len(set(list_trainings(campaign))) == len(list_trainings(campaign)) == 10 * 3


def test_proposal_waits_for_the_job_of_an_enqueued_configuration(campaign):
    study = campaign.create_joint_study(enqueued=({"x": 0.61, "y": 0.5},), concurrent_trials=2)
    campaign.request_advice()
    enqueued, proposed = campaign.lease_job("first"), campaign.lease_job("second")
    campaign.finish_job(proposed)
    campaign.open_queued_steps()
    assert not len(study.trials)
    campaign.finish_job(enqueued)
    campaign.open_queued_steps()
    assert study.trials.enqueued_index.tolist() == [0, -1]


@pytest.mark.parametrize("has_worker", [True, False])
def test_a_study_whose_models_cannot_be_stored_says_so_in_an_outage(campaign, has_worker):
    study = campaign.create_joint_study()
    campaign.request_advice()
    study.has_worker, study.upload_problem = has_worker, "No space left on device"
    campaign.run_steps(3)
    assert (study.upload_problem in campaign.get_notice(study)) == has_worker
    assert outages._awaits_steps(study) == has_worker
    study.upload_problem = None
    campaign.run_steps(3)
    assert "blindtune worker" in campaign.get_notice(study) and not outages._awaits_steps(study)


def test_a_follower_names_the_outage_of_a_study_with_jobs(campaign):
    study = campaign.create_joint_study()
    campaign.request_advice()
    campaign.run_steps(3)
    assert "outage" not in campaign.get_notice(study)
    campaign.log_event(records.OutageChanged([study.index]))
    assert "in an outage, as when the replicas cannot store" in campaign.get_notice(study)
