# A trainer outage at one site stopped a study, and no deadline started

A tester (a model) suspended the trainer of one of 12 sites while the study's last trial was in its queue. The trial was still open after 120 s, without a deadline, although two whole groups were idle (bug 205).

**Cause.** A suspended site keeps its queue, and told the leader of the suspension only by declining a new offer. The leader saw a free slot, predicted no wait, and starts no deadline while an assigned site has the evaluation queued.

**Fix.** The site sends `Defer` for the queued trainings of a suspended trainer, and for interrupted ones. The leader treats their results as lost, so other groups replace the site.
If K needs the site, the evaluation is abandoned after one deadline's length, like any offer that lacks K sites. If the training starts before that, the site counts again, and gets its whole deadline.

| Option | Why not |
|---|---|
| Decline the queued evaluations | A decline is final, so a short outage of a needed site would cancel them. |
| Let the leader notice a free slot with a queue | That is also a model's download, or a wait for a diagnosis, and needs a timeout. |
| Omit them from the barrier's answer | Built first. The leader cannot tell that from a dropout, which [the result needs](../results/lost-training-counts-as-finished.md). |

**Cost.** One small message per suspension. An evaluation that needs a suspended site no longer waits without limit.

**Tests.** `tests/scheduling/test_blocked_slots.py`.
