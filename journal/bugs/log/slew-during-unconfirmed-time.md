# Slewed followers advanced the time while the sites were absent

**Found** by the seeds' checker: 10096100557, and 24 of the 61 seeds of a later sweep that had a wrong log time.

**How it showed.** The log's time gained 1 to 3 s, so deadlines passed that much too soon.

**Cause.** The leader awaited K sites for 20 s or more, and logged no offsets meanwhile. It then took the followers' monotonic clocks, whose slew of 8% it took for a pause of its own.
The [earlier entry](fixed-clock-margin.md) called the two indistinguishable. They are at the confirmation, but not over time: a pause shows at once, and a slew grows by at most 10%.

**Fix.** Each reading of a follower's clock is reduced by `MAX_SLEW_RATE` of the time since the term's start or the last step, and the largest lead counts.
Of the 24 seeds, 12 pass. Most others also have a step of the wall clocks that nothing can measure.

**Cost.** If a hypervisor stops all clocks of the leader while it awaits the sites, the followers show that pause less a tenth of the wait. The sites' bounds still show it, as in confirmed time.

**Test.** `test_a_slew_of_the_followers_does_not_advance_the_time_while_the_sites_are_absent`.

**Not fixed.** A follower that takes over has its own slew since the last confirmed record (10097002461, 10097003247). It has no steps in which it could compare its clock with another.
