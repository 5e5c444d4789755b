# Each winning rival trained again, one after the other

**Found by:** a run of the reference campaign's unseen variant on real processes, whose last study ended at 425 s instead of about 280 s.

**How it showed:** In 12 studies, two to four of the slowest sites missed the deadline of all four confirmations. Six of those studies then repeated a rival for 99 s, and one repeated two in series.
The repeats lacked the same sites. With a limit on the slots, a study also repeated any rival that won, however many slots were idle.

**Causes:** Bug 158's fix made a result need a confirmation that has awaited every site. The rule took every late site of a rival for one that was not awaited, although the scheduler awaits all sites that have no queue.
And where the sites have a limit, a rival always omitted the slow ones.

**Fix:** The scheduler logs a rival's site as late only if the confirmation has awaited its deadline, and the rule takes that as logged. Beside a confirmation at every site, a rival has every site too, if all of them have an idle slot.
Only a confirmation of the recommended settings now supersedes an earlier one, since a rival's can have every site.

**Effect:** Those 12 studies in virtual time, with the same seed: the last ends at 210 s instead of 369 s, and the mean at 201 s instead of 263 s. The mean regret is 0.0028 in both.
The slowest tenth's share of the results is 0.88 instead of 0.92, since the repeats had other dropouts. That is the first change alone. `hospital_week` has no idle slots, so the second does not affect it.

**Cost:** A rival that version 0.5.0 has released keeps its unawaited sites as late ones, so after an upgrade it can win provisionally without a repeat.

**Rejected:** The idle slots of K sites instead of all. A slow site with one slot would train the winner and each rival in series.

**Tests:** `tests/studies/test_sequential_confirmations.py`.
