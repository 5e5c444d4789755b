# "Time left" stayed at 0 s

A tester (a model) saw 0 s for the last 148 s of a study of 242 s (bug 169).

**Cause.** The estimate allowed for the first confirmations only, and was then clamped to the present.

**Fix.** It counts from the release at which the latest confirmation opened. Work that is overdue is expected to take as long again, so the estimate moves. It still foresees no further confirmation, and so is often half of the truth.
In a rerun of that scenario, five studies showed "soon" in 5 to 13% of their samples.

**Test.** `test_finish_time_follows_further_and_overdue_confirmations`.
