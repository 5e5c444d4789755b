# `add-site` signed a roster that every site refuses

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** With K = 7 of 8 sites, adding 4 sites left K below the new default. No command warned, and every agent exited.

**Cause.** Sites demand consent if K is below the default or 2K <= n + c. The operator's commands had their own copy of the rule,
with only the second condition.

**Fix.** `Roster.describe_cohort_risk` is the one rule of the policy, the reports and the commands. A change that needs new
consent is refused before signing, unless K is given explicitly. The same holds for a smaller effective group size without
`--allow-isolation`, as when a consortium of 2 grows. That matters more, since a signed group stays in the roster's history.

**Rejected.** Raising K silently, because the operator chose it. Lowering the first default K when sites start on standby: the
refusal covers that case without weakening a default.

**Cost.** Such changes need one more option.

**Test.** `tests/deployment/test_membership.py`.
