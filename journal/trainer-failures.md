# Failures as a query

The coordinator sees a failure without noise. With a trainer that raises when a setting exceeds a record's value,
24 bisection steps found that value to 4e-9 at `cf0e848`, and the charges were refunded. But honest studies fail too: a
quarter of the space in one reported case, and everything above a memory limit in another. Those must complete.

| Rule after three unexplained failures | Problem |
|---|---|
| Block the trainer | Ends every honest study that has failing settings |
| Block a ball around each failure | The attacker moves an irrelevant setting. In 12 dimensions, balls also never cover an honest region, so any limit on their number is reached. |
| Fit a rule to the history | With 3 failures, 5 successes and 12 settings, about 0.4 irrelevant thresholds separate them by chance (24 / C(8, 3)). Every site would block the same wrong region. |
| Find the causes by local trainings | Costs about one training per setting, once per region. Chosen. |

The first three were rejected on these arguments, and not built.

A numeric cause is blocked up to the nearest success, not from the failure on. Otherwise the interval between them stays
open to bisection. The same attack now ends 0.0011 from the value, with an alarm and a charge for every query. The price is that working
settings in that interval are lost until the administrator clears the alarm.

The first version probed only the settings in which the nearest success differs. For "lbfgs and l1" that success had one of the
two values too, so the site blocked a third of the working space. Each setting now takes a value from the nearest success that
differs in it.

The second version compared a failure only with successes of at least as many epochs. On 4 real sites, a trainer that failed
above x = 0.85 was blocked from x = 0.286 on, optimum included: the third failure was the baseline's confirmation, and only the
winner had trained as long. The site now first repeats the failure with one epoch, and diagnoses that if it fails too, which also
makes each probe cheaper. Otherwise the region of a confirmation starts above the epochs that succeeded in it.

A failure that the site cannot reproduce, or that its health check shares, is not counted. Otherwise a flaky GPU would use up the six regions.
A study might make the check fail, by exhausting memory from another slot, so suspensions only grow while the agent runs.

## What remains

- Successes answer queries too. With N charged queries and three failures, scanning upwards in three passes locates a value to
  about (3 / N)^3. The rule bounds the number of such values, at 7 regions per trainer, and makes each one raise an alarm.
  An attacker who stops after two failures raises none, and gets about (2 / N)^2, once.
- A region's shape reveals the outcomes of the probes.
- A diverged run holds its slot for as long as the slowest of the three most similar successes took. It is no longer early, but it
  can be late, and a trainer whose duration depends on a record in other ways still leaks.

The remedy for all of these is a trainer whose failures and duration do not depend on validation records.
