# A notice said that released settings had no release

**Found by** an independent tester of the clients (a model).

**How it showed.** Enqueued settings that the search had released at the first rung were listed as "without a release" after a cancellation
during their second rung.

**Cause.** A proposal that is lost at any rung does not stand for an enqueued configuration, and the notice listed all such configurations.

**Fix.** The notice omits those whose proposal was lost only at a later rung. Counting only the first rung in `find_missing_indices` was
rejected: settings whose proposal was abandoned later could then never be enqueued to run again.

**Cost.** None.

**Test.** `test_the_notice_names_a_cancelled_proposal_only_without_a_release`.
