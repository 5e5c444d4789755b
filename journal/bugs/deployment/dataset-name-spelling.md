# The roster and the policy spelled a dataset differently

**Found by** an independent tester (a model).

**Symptom.** With the dataset "Gefäße" in both the site list and the policy, the agent refused the roster.

**Cause.** The site list used NFKC and case folding, the policy `str.lower`, and a study no normalization.

**Fix.** All use the site list's rule. No ledger is affected: a name that changes was in no roster, so nothing was charged to it.

**Test.** `test_the_site_list_the_policy_and_a_study_agree_on_a_dataset` in `tests/api/test_dataset_status.py`.
