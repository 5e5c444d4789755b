# Late releases after a step back of the wall clocks

**Found** by sweeps of about 59,000 seeds: 982027218, 991006533 and 982020128.

## Too few sites have measured an outage

**How it showed.** In 982027218 the only replica restarted with a wall clock that was 5 s behind, and released three totals 1.7 s late. In 991006533 it was frozen for 11 s after steps back, and released six late.

**Cause.** One of the first K sites had a bound on the log's time, and that bound showed the outage. But bounds counted only from two, or c + 1, on, so the wall clock decided, although nothing supported it either.

**Fix.** Where no two monotonic clocks agree, the median of the few bounds counts, up to the latest open deadline. P4 allows an early deadline after such an outage, but no late release.

On real processes, the only replica and all sites but one were killed, and the replica returned with its clock 55 s behind. After an outage of 40 s, two totals with deadlines of 30 s were released 24 s late before the fix, and are now abandoned. After one of 1 s, both are still released.

**Cost.** In that situation, one faulty site can expire the open deadlines. The limit keeps it from moving the time any further, and it moves nothing without an open deadline. Such an outage now also shortens the deadlines by about a round trip, as it does with more bounds.

| Option that was not built | Why not |
|---|---|
| Wait for more sites | K sites respond, so nothing may wait for others |
| A site withholds its shares once its own bound has passed the deadline | The log's time would still lag, so that site would refuse every new deadline too. Other sites' shares may suffice |
| No limit | One report could move the log's time by years, and it never decreases |

**Tests.** `test_one_site_measures_a_restart_of_all_other_machines`, `test_few_bounds_count_if_only_wall_clocks_refute_them`, `test_a_step_back_delays_no_deadline`.

## A step back hides a pause

**How it showed.** In 982020128 the leader was frozen for 0.29 s, while all wall clocks stepped back by two hours. The log's time lost those 0.29 s for good, and a total was released 0.2 s late.

**Cause.** A pause shows as a step forward of the wall clock, so a larger step back hides it. With followers in reach, a step back left the time confirmed. Their monotonic clocks did show the pause, but the leader logged that as their new offsets.

**Fix.** For 1 s after a step back, a follower's lead ends the confirmation, which then adds the pause. That second covers the age of a follower's status.

**Wrong guess.** Ending the confirmation at every step back was simpler, and passed the seed. But it delays each release by a round trip, which cost seeds 84020608 and 305001072 their evaluations.

**Cost.** None without a pause, unless a follower's logged offset came from a status that was delayed by over 50 ms. Releases then wait one round trip.

**Tests.** `test_a_step_back_hides_no_pause_of_the_leader`, `test_a_step_back_delays_no_deadline`.

## What remains

- No site has a bound, all replicas restart, and their wall clocks step back (seed 970012394).
- A pause stops both clocks of the leader, and is shorter than 1 s and a round trip (`test_a_pause_of_both_clocks_counts_towards_deadlines`). With a round trip of 0.1 s, 1.1 s stayed hidden and 1.2 s showed.
