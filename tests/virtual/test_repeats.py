"""Sites that have seen a study end serve its repeats."""

from blindtune.coordinator.leader.commands import ConfirmStudy
from tests.virtual.support import build_cluster, run_without_failures


def test_repeats_after_the_end_keep_every_promise(monkeypatch):
    cluster = build_cluster()
    is_finished = cluster._is_finished

    def confirm_once_finished():
        if not is_finished():
            return False
        (study,) = cluster.find_leader().core.state.studies
        if study.repeat_request is None:
            cluster.loop.run_until(cluster.loop.now + 5)
            cluster.commands.append(ConfirmStudy(study.spec.name, 3))
        return study.repeat_request is not None

    monkeypatch.setattr(cluster, "_is_finished", confirm_once_finished)
    run_without_failures(cluster)

    assert cluster.find_leader().core.state.studies[0].recommendation.confirmation_count == 4
