# A client with `allow_stale` lost a pause

**Found by** an independent tester of the clients (a model).

**Symptom.** `Client(allow_stale=True).pause_study` returned without an error, and the study kept running.

**Cause.** The client reads the study's revision before each change, and did so with its own `allow_stale`. A lagging replica
returned a revision from before an earlier pause and resume. The leader took the new request for a copy of that pause.

**Fix.** That read always goes to the leader. The change needs the leader anyway, so it costs no availability.

**Test.** `test_a_client_that_allows_stale_reads_changes_the_current_revision` failed before the fix. The tester's script passes.
