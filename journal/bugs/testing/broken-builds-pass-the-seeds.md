# Four deliberately broken builds passed the seeds

A reviewer (a model) broke the product in four ways and ran seeds without faults (bug 218). Sites that add no noise passed 8 of 8, and a leader that never plans one ready trial passed 7 of 7 with skewed clocks.
Sites that decline everything, and a leader that ends every study at once, each passed 4 of 4.

| Build | Cause | Fix |
|---|---|---|
| No noise | The lower chi-square bound of Laurent and Massart is negative below 120 releases. The seeds checked the requested sigma, and replaced the sampler | Chernoff's bound, which has no such gap: three releases suffice at the same error rate of exp(-30). The seeds also test every draw, and the later seeds use the production sampler |
| A trial that is never planned | The seeds allowed twice the clocks' skew, 4 s, at both ends of a deadline of 5 s. But the traces and the converted results already have the virtual time | The tolerance is 1 µs |
| False declines | Any decline excused a site, even one after the abandonment | The trace has the reason, and the trainer's failures and suspensions. `declines.py` recomputes an upper bound on what the site had charged or reserved at that time |
| False ends | The running intervals were the coordinator's word | `study_stops.py` requires a cause for each `EndReason`, and a command for a pause or a cancellation |

**Tests.** `tests/checker/test_broken_builds.py` has each build, with every reason of a decline and of an end. The product needed no change for these four checks.

**Wrong guesses.**

- The first bound on reserved charges omitted every evaluation that the site ever declined. A site can accept one, restart, and decline it then, so it now counts until its last decline.
- The tolerance did not only hide failures. Seed 7005629 failed because of it: it moved the deadline's start past a replacement's assignment, so the checker allowed that site no queue.
  The abandonment is real, and `test_a_slow_training_costs_no_queued_evaluation_its_deadline` now shows it directly.

[The other gaps](../../decisions/checker-trusts-no-claim.md) of that review were closed with it.
