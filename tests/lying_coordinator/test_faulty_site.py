"""A site whose own vector is wrong sends nothing of it, and cannot be made a survivor."""

import pytest

from blindtune.protocol import messages
from tests.lying_coordinator.coordinator import LyingCoordinator
from tests.support.bit_flips import BitFlips


@pytest.mark.parametrize("has_restarted", [False, True])
@pytest.mark.parametrize(("fault", "bit"), [("values", 23), ("values", 0), ("scores", 40)])
def test_a_faulty_site_abstains(monkeypatch, fault, bit, has_restarted):
    getattr(BitFlips(monkeypatch, 0, bit), f"corrupt_{fault}")()
    coordinator = LyingCoordinator(4, 3, 0)
    plan, site = coordinator.submit_round(coordinator.start_trials(2)), coordinator.sites[0]
    assert isinstance(site.responses[-1], messages.Abstain) and site.responses[-1].is_faulty
    if has_restarted:
        coordinator.restart_sites([0])
        coordinator.send_late_plan(plan, [0])
    coordinator.finish_round(plan, coordinator.everyone)
    assert any("no proof of a submission" in alarm for alarm in coordinator.sites[1].alarms)
    assert not any(isinstance(item, messages.Confirm | messages.Submit) for item in site.responses)
