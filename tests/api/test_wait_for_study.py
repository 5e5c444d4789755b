import threading

from blindtune.protocol import records
from blindtune.schema.life_cycle import StudyPhase
from tests.api.names import MARKUP_NAME


def test_the_wait_for_a_cancelled_study_includes_its_result(cluster, campaign, client):
    assert client.cancel_study(MARKUP_NAME).phase == StudyPhase.CANCELLING
    update = threading.Timer(0.3, cluster.append_event, [records.ResultUpdated(1)])
    update.start()
    phase = client.wait_for_study(MARKUP_NAME, 0.02).phase
    update.join()
    assert phase == StudyPhase.CANCELLED
