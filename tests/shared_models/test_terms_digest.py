"""Sites that were given different models for an evaluation never accept the same plan."""

import numpy as np

from blindtune.protocol.messages import NO_IDS, PLAN_VERSION, StudyTerms
from blindtune.protocol.plan import StudyCatalog, compute_terms_digest
from blindtune.protocol.trial_table import TrialTable, convert_evaluation_ids
from blindtune.schema.shared_models import ModelReference

FIRST, SECOND = ModelReference("a" * 64, 100), ModelReference("b" * 64, 100)
IDS = np.array([0, 8, 16])


def create_table(models):
    trials = TrialTable()
    trials.add_trials(IDS.copy(), np.zeros(3, np.int64), np.zeros(3), np.array([1]))
    trials.models = dict(models)
    return trials


def compute_digest(models):
    catalog, space = StudyCatalog(), {"x": {"type": "float", "low": 0, "high": 1}}
    catalog.add_study(StudyTerms(0, "study", "net", space, True, (0, 1), (1,), (1,), None))
    return compute_terms_digest(create_table(models), np.arange(2), catalog, PLAN_VERSION)


def test_terms_digest_covers_the_model_of_each_planned_evaluation():
    variants = [{}, {0: FIRST}, {8: FIRST}, {0: FIRST, 8: SECOND}, {0: SECOND, 8: FIRST}]
    assert len(set(map(compute_digest, variants))) == len(variants)
    assert compute_digest({8: SECOND, 0: FIRST, 16: FIRST}) == compute_digest(variants[3])


def test_model_ends_with_its_evaluation_and_follows_a_roster_change():
    trials = create_table({0: FIRST, 8: FIRST, 16: SECOND})
    trials.close_evaluations(IDS[:1], NO_IDS)
    trials.close_evaluations(IDS[1:2], IDS[1:2] + 1)
    trials.renumber_trials(2)
    assert trials.models == {convert_evaluation_ids(IDS, 2)[2]: SECOND}
