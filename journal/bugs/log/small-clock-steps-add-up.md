# Small steps of the wall clock added up

**Found** by the repaired checker of the seeds.

**How it showed.** Forward steps of 0.7 s, each undone a second later, moved a deadline forward by their sum.

**Cause.** No site's bound can tell a step of under 1 s from a pause of the machine, so each counted as a pause.

**Fix.** Such steps count for at most 1 s since the oldest open evaluation opened. A longer lag shows in the sites' bounds, from 2 s on.

**Cost.** After 1 s of short pauses that stop the monotonic clock, a release can be up to 2 s late, as after a pause of all clocks.

**Not fixed.** Only 13 of 60 seeds with a wrong log time pass now. The others gain 0.7 to 2.6 s, mostly in two ways, and both make a deadline early rather than late:

| Cause | Why it stays |
|---|---|
| A new leader without a usable clock adds at least 1 s to the sites' bounds | `Hello.grant_seconds` is rounded down to seconds, and the grant after a jump is not timed. A smaller margin could make releases late |
| Followers' monotonic clocks run 8% fast during an outage of the sites | The leader takes the latest of those clocks. Preferring the wall clock would turn its backward steps into late releases |

**Test.** `test_small_steps_of_the_wall_clocks_do_not_add_up`.
