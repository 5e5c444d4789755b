import gc
import weakref

from blindtune.coordinator.leader.commands import SetStudyState
from blindtune.coordinator.runtime import proposal_worker
from blindtune.schema.study import StudyState
from blindtune.search.search import Search
from tests.studies.support import ScriptedCampaign


def test_a_search_lives_until_its_study_ends(monkeypatch):
    references = []

    def create_tracked_search(*arguments):
        search = Search(*arguments)
        references.append(weakref.ref(search))
        return search

    monkeypatch.setattr(proposal_worker, "Search", create_tracked_search)
    campaign = ScriptedCampaign()
    for name in ("ended", "running"):
        campaign.create_study(name, sampler="random")
    for step_index in range(6):
        campaign.open_evaluations()
        campaign.release_evaluations()
        if step_index == 2:
            campaign.execute_command(SetStudyState("ended", StudyState.CANCELLED))
    gc.collect()
    assert [reference() is not None for reference in references] == [False, True]
