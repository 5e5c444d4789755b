# A busy site never diagnosed a failure

**Found by:** a tester (a model).

**How it showed:** One configuration ran out of memory while another study filled all slots. The next trial, which waited for the diagnosis, was still open after 150 s, without a deadline.

**Cause:** Checks ran only in idle slots, and every evaluation preempted them. The new check of changed code would have starved too.

**Fix:** While an evaluation or new code waits for a check, a slot that ends an evaluation runs one of the check's trainings, without preemption. Only one slot does so at a time. With a single slot, only new code gets this turn, because a deferred evaluation already stops the offers there.

**Cost:** Other evaluations then have one slot less. Holding all slots [had made healthy trials expire](../../decisions/trainer-failures.md#checks-only-in-idle-slots).

**Tests:** `test_an_awaited_check_ends_although_no_slot_is_ever_idle`.
