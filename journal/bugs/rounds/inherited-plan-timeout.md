# A new leader aborted a round whose submissions were about to arrive

**Found by:** a model tester, in `short_deadline_cuts.toml` with 240 real sites. Two of two runs lost 131 and 305 evaluations.

**How it showed:** The leader was cut while a plan had reached most sites. All 240 had submitted 2.2 s after the new leader's first request, but the round was aborted, and its retry found no prepared round for 1.5 s.

**Cause:** The wait for late submissions ran from the last answer. Under a new leader, the first K answers are repetitions, which arrive before `Sync` leaves. The other sites get the plan only behind their `Sync`.
This was inferred from the sites' traces, and then reproduced in virtual time.

**Fix:** While a cohort member that lacked the plan has not submitted, the wait lasts at least for two phases from the K-th answer. It still ends with that site's answer to a barrier, or when a releasable evaluation needs the commit.

**Cost:** If such a site is silent, the retry starts up to two phases later: 1.7 s at a round trip of 0.6 s.

**Test:** `test_an_inherited_round_awaits_the_answers_to_its_repeated_plan`.
