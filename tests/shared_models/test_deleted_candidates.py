"""A replica keeps the file of each trial that a study goes on to recommend."""

import pytest

from blindtune.coordinator.runtime import model_store
from blindtune.coordinator.state.model_retention import list_spare_files
from blindtune.coordinator.state.shared_models import find_result_job
from blindtune.protocol.trial_table import get_rungs
from blindtune.store.model_directory import ModelDirectory, PartialFile
from tests.shared_models.campaign import JointCampaign, create_model
from tests.shared_models.test_model_store import cluster, get_file, path, single  # noqa: F401
from tests.support.waiting import wait_until

MAX_BYTES, MAX_STABLE_SCORE = 1_000_000, 0.87
FULL_STORE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the candidates' files exceed the store"
)


@pytest.mark.parametrize("other_fraction", [0.5, 0.8, 0.93, pytest.param(0.985, marks=FULL_STORE)])
async def test_a_provisional_result_has_its_file(single, other_fraction):  # noqa: F811
    """Another study's file takes `other_fraction` of the store. The best trials diverge later."""

    def list_evictable_files():
        spare = list_spare_files(campaign.state.studies, campaign.now)
        return [digest for digest in spare if digest not in campaign.list_files()]

    arguments = single.leader.models._config, single.leader.store
    store = model_store.ModelStore(*arguments, list_evictable_files)
    store.directory = ModelDirectory(store.directory.path.with_name("other"), MAX_BYTES)
    store.directory.path.mkdir()
    other_digest, other_size = "f" * 64, int(other_fraction * MAX_BYTES)
    (store.directory.path / other_digest).write_bytes(bytes(other_size))

    class DivergingCampaign(JointCampaign):
        def compute_scores(self, codes):
            is_first_rung = get_rungs(self.state.evaluations.evaluation_ids) == 0
            is_optimal = (scores := super().compute_scores(codes)) > MAX_STABLE_SCORE
            return scores * (is_first_rung | ~is_optimal)

        def finish_job(self, job, has_failed=False, name="study"):
            model = create_model(job.params, job.epochs)
            partial = PartialFile(model.digest, model.size, "")
            store._evict_spare_files(store.directory.count_missing_bytes(partial))
            (store.directory.path / model.digest).write_bytes(bytes(model.size))
            return super().finish_job(job, has_failed, name)

    campaign = DivergingCampaign()
    study = campaign.create_joint_study(trial_count=40, rung_epochs=(1, 3), seed=0)
    while not study.progress.is_final:
        campaign.run_worker(1)
        if job := find_result_job(study):
            assert job.model.digest in store.directory.list_names()
        store._use_times = {
            name: time - model_store.RELEASED_SECONDS for name, time in store._use_times.items()
        }
        await store.maintain_files(
            campaign.list_files() | {other_digest: other_size},
            True,
            lambda: list_spare_files(campaign.state.studies, campaign.now),
        )
    assert study.recommendation


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it fetches only referenced files")
async def test_a_replaced_replica_gets_the_files_that_can_still_win(cluster, path):  # noqa: F811
    model = await cluster.client.upload_model(path)
    files = [get_file(replica, model) for replica in cluster.replicas.values()]
    await wait_until(lambda: all(file.exists() for file in files))
    (file := get_file(replica := cluster.followers[0], model)).unlink()

    await replica.models.maintain_files({}, True, lambda: [model.digest])

    assert file.exists()
