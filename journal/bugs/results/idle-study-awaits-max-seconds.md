# A finished study idled until `max_seconds`

**Found by** the random commands of `tests/commands/`, in 3 of 400 seeds: a study with nothing left to train kept running.

**Cause.** A study ends only on current advice, and each percent of `max_seconds` outdates the advice. If an answer takes longer than that percent, none is ever current.

**Fix.** For the end of a study, time outdates the advice only once `max_seconds` is reached.

**Wrong guess.** The check that failed was about outages, and the first of these seeds did await a lease. The others had no outage at all.

**Test.** `test_a_study_ends_although_its_advice_takes_over_a_percent_of_max_seconds`.
