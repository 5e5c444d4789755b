"""Scripted attacks, each with the rule that stops it.

The default roster has n = 7, K = 5 and c = 2: sites 0 to 4 are honest, and 5 and 6 collude.
Importing a module registers its attacks.
"""

from tests.lying_coordinator.attacks import (  # noqa: F401
    budget_attacks,
    exposure_attacks,
    late_plan_attacks,
    log_attacks,
    plan_attacks,
    replay_attacks,
    restart_attacks,
    round_attacks,
    witness_attacks,
)
from tests.lying_coordinator.attacks.registry import ATTACKS, COLLUDERS

__all__ = ["ATTACKS", "COLLUDERS"]
