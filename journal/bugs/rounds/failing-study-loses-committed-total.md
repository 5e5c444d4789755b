# A study that ended two terms left a total that was unmasked but not reported

**Found by** the author (a model) of the fix of [the cancelled total](cancelled-total.md), as its exception. No trigger is known, so the tests inject the error.

**Cause.** After two terms that an error in one study had ended, the replica failed the study and closed all its evaluations, in case their release raised the error.
The sites still sent the shares of the committed ones.

**Fix.** The replica first only fails the study, and the next term releases its committed evaluations, as after any other failure. It closes them only if the error ends that term too.

**What remains.** An error in the release itself. The leader then has the total and cannot apply its record, and keeping the evaluation open would end every term until its deadline.

**Cost.** Such an error ends three terms instead of two.

**Test.** `test_a_study_that_ends_terms_keeps_its_committed_evaluations`, whose case with three errors is expected to fail.
