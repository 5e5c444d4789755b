# A total that was cancelled after its commit was unmasked, but not reported

Found by a model tester as a part of [the abandoned total](abandoned-total.md).

**Symptom.** A study was cancelled, or failed, between a round's commit and its release. The leader computed the study's totals with the rest of the scope, and logged them as `cancelled`, without a score.

**Cause.** `Scheduler.cancel_evaluations` closed every open evaluation of the study. But a commit's scope is final: the sites lock it and send their shares whatever the log says afterwards.

**Fix.** A cancellation closes only uncommitted evaluations. A committed one ends as in any study, by its release or at its deadline. The phase `cancelling` already awaited the open evaluations, so the result includes the release. No further rung or trial starts.
A request of an external sampler counts as `cancelled` only once its study has no open evaluation, since that state is final.

| Option | Verdict |
|---|---|
| Close it like an expiry, so that holders omit its rank | On paper. Shares that have left cannot be recalled, and other studies would lose their earlier ranks |
| Delay the cancellation until no evaluation is committed | On paper. A busy study always has one |
| **Release it** | The sites have been charged, and nothing more is disclosed |

**Cost.** `cancelling` lasts one round trip longer, or until that deadline if fewer than K sites respond. `study accept` is refused meanwhile. A failed study reports the release, but keeps its result.

**Exception.** A study whose error [ends three terms in a row](failing-study-loses-committed-total.md) loses its committed evaluations.

**Wrong guess.** A committed evaluation seemed to return to the planner if its totals are rejected, which would need a second cancellation. It is abandoned instead.

**Tests.** `tests/virtual/test_committed_cancellations.py`. It replaces the expected failure `test_a_total_that_is_cancelled_after_its_commit_stays_masked`: the unmasked totals must equal the reported ones.
