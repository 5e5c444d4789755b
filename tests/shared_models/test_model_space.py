"""A joint study bounds its files, and a replica frees those that it needs least."""

import numpy as np
import pytest

from blindtune.coordinator.leader.jobs import FinishJob
from blindtune.coordinator.runtime import model_store
from blindtune.coordinator.state.jobs import RESULT_RETENTION_SECONDS
from blindtune.coordinator.state.model_retention import list_spare_files
from blindtune.coordinator.state.shared_models import find_result_job
from blindtune.coordinator.studies.model_driver import MAX_IDLE_BYTES
from blindtune.protocol import records
from blindtune.schema.api import StudyConflictError
from blindtune.schema.jobs import JobResult
from blindtune.schema.shared_models import MAX_MODEL_BYTES
from blindtune.schema.study import StudyState
from blindtune.store import model_directory
from blindtune.store.model_directory import MAX_DIRECTORY_BYTES, ModelDirectory, PartialFile
from tests.shared_models.campaign import JointCampaign, create_model
from tests.shared_models.test_model_store import single  # noqa: F401


class LargeModelCampaign(JointCampaign):
    """Each training gives another file, of the largest size."""

    def finish_job(self, job, has_failed=False, name="study"):
        self.trained_jobs.append(job)
        model = create_model(job.index, size=MAX_MODEL_BYTES)
        return self.execute_command(FinishJob(name, JobResult(job.index, model)))


@pytest.mark.parametrize("rung_epochs", [(1,), (1, 3, 9)])
def test_running_study_references_a_bounded_size_and_spares_every_candidate(rung_epochs):
    campaign = LargeModelCampaign()
    study = campaign.create_joint_study(
        trial_count=70, concurrent_trials=4, rung_epochs=rung_epochs
    )

    def check_files():
        files = campaign.list_files()
        assert sum(files.values()) <= MAX_DIRECTORY_BYTES * model_store.HIGH_USAGE_FRACTION
        assert {model.digest for model in campaign.state.evaluations.models.values()} <= set(files)
        spare = list_spare_files(campaign.state.studies, campaign.now)
        for row, means in enumerate(study.trials.means):
            for rung in np.flatnonzero(~np.isnan(means))[-1:].tolist():
                assert study.jobs.get_opened_job(row, rung).model.digest in spare

    campaign.run_worker(check_state=check_files)

    assert study.progress.state == StudyState.COMPLETED
    check_files()
    assert not list_spare_files(campaign.state.studies, campaign.now + RESULT_RETENTION_SECONDS + 9)
    assert len(campaign.trained_jobs) * MAX_MODEL_BYTES > MAX_DIRECTORY_BYTES > MAX_IDLE_BYTES
    assert find_result_job(study).model.digest in campaign.list_files()


def test_result_has_no_release_of_a_replaced_file():
    campaign = LargeModelCampaign()
    study = campaign.create_joint_study(trial_count=8, rung_epochs=(1,))

    def replace_last_rung_files():
        if not study.jobs.confirmed_keys:
            scored = set(study.jobs.opened_indices.values())
            keys = [key for key, item in study.jobs.active_indices.items() if item in scored]
            campaign.log_event(records.ModelsLost(study.index, keys))

    while not study.progress.is_final:
        campaign.run_worker(1)
        replace_last_rung_files()

    noise_sds = {}
    for request in campaign.requests:
        noise_sds |= zip(
            request.changed_numbers, request.changed_rows["noise_sds"][:, 0], strict=True
        )
    jobs = {row: study.jobs.get_opened_job(row, 0) for row in range(len(study.trials))}
    latest_jobs = {job.key: job for job in jobs.values() if job}
    is_replaced = {row: job is not latest_jobs[job.key] for row, job in jobs.items() if job}
    assert any(is_replaced.values())
    assert {row: noise_sds[row] > 1 for row in is_replaced} == is_replaced


async def test_replica_keeps_spare_files_until_it_needs_their_space(single, monkeypatch):  # noqa: F811
    arguments = single.leader.models._config, single.leader.store
    models = model_store.ModelStore(*arguments, lambda: [best, worst])
    models.directory = ModelDirectory(models.directory.path.with_name("other"), 1000)
    models.directory.path.mkdir()
    needed, best, worst, obsolete, upload = (letter * 64 for letter in "abcde")

    def add_files(*digests):
        for digest in digests:
            (models.directory.path / digest).write_bytes(bytes(200))

    async def maintain_files(seconds, *digests):
        models._use_times = {name: time - seconds for name, time in models._use_times.items()}
        await models.maintain_files(dict.fromkeys(digests, 200), True, lambda: [best, worst])
        return set(models.directory.list_names())

    add_files(needed, best, worst)
    await maintain_files(0, needed, best, worst)
    assert await maintain_files(2 * model_store.UNUSED_SECONDS, needed) == {needed, best, worst}

    add_files(obsolete)
    models.directory._max_bytes = 2000
    await maintain_files(0, needed, obsolete)
    models.directory._max_bytes = 1000
    assert await maintain_files(model_store.RELEASED_SECONDS, needed) == {needed, best, worst}
    add_files(upload)
    names = {needed, best, worst, upload}
    assert await maintain_files(model_store.RELEASED_SECONDS, needed) == names

    with pytest.raises(StudyConflictError, match="limit of 1000"):
        await models.receive_chunk(PartialFile("f" * 64, 601, "alice"), 0, b"1")
    assert set(models.directory.list_names()) == names
    await models.receive_chunk(partial := PartialFile("f" * 64, 400, "alice"), 0, b"1")
    assert set(models.directory.list_names()) == {needed, best, upload, partial.name}


def test_one_user_s_uploads_reserve_a_part_of_the_store_while_they_proceed(tmp_path, monkeypatch):
    directory = ModelDirectory(tmp_path / "models", max_bytes=1000)
    directory.write_chunk(first := PartialFile("a" * 64, 200, "alice"), 0, b"1")
    with pytest.raises(StudyConflictError, match="one user's limit of 250"):
        directory.write_chunk(PartialFile("b" * 64, 200, "alice"), 0, b"")

    with monkeypatch.context() as patch:
        patch.setattr(model_directory, "RESERVATION_SECONDS", 0)
        assert directory.write_chunk(PartialFile("c" * 64, 900, "bob"), 0, b"1") == 1
    with pytest.raises(StudyConflictError, match="limit of 1000"):
        directory.write_chunk(first, 1, b"2")
