# Deadlines that are shorter than the training

## Problem

An abandoned trial does not count against `trial_count`, so that a study survives an outage of the sites. A study
with too low a `seconds_per_epoch` therefore replaced its trials forever. It released nothing, was charged nothing,
and kept every site's slots busy. Its status named the cause, but `watch` never returned.

## Options

| Option | Verdict |
|---|---|
| Lengthen the deadlines automatically | The deadline is the researcher's limit on the sites' compute, and P4 is stated in terms of it. |
| Pause the study | A study's deadlines cannot be edited, so resuming would repeat the failure, and `watch` would still wait. |
| End it after N abandoned trials | One outage abandons thousands at once. |
| End it when K sites are connected and fewer than K are ready | With exactly K sites left, one slow or silent site would end a study that the absent sites can finish. |
| **End it when available sites are too slow, whatever the absent ones would have done** | Chosen. The state is `insufficient_sites`, as for failing trainers, and the notice names `seconds_per_epoch`. |

## The rule

The leader examines an evaluation 2 s and 3 round trips before its deadline, which also covers a training that ends
in time but leaves no time for a round. The planner's probes already show which sites are alive, so the rule sends
no message. Each condition was removed in turn, to see which test in `tests/virtual/test_short_deadlines.py` fails.

| Condition | Without it |
|---|---|
| A site counts only if it has kept one connection since the assignment, and answers probes | Sites that keep restarting end the study |
| More than n - K sites are still training or have declined | One slow site among exactly K ends it |
| Or K sites are still training, and none has finished | With a low K and many absent sites, it never ends |
| Fewer earlier evaluations are open than the sites have slots | Another study's long trainings end it |
| 20 trials in a row, of which 3 follow each other without overlap | It ends at the second deadline, which one disturbance can span |
| 20 such periods instead of 3, once the study has a release | A slow period of 6 deadlines ends a healthy study |

The examination has since moved to the deadline itself, where K results of which the last came within that time also count. At the
earlier moment, a site that had just been killed still looked available. Requiring a message within 2.1 s missed every examination of
another test, whose heartbeats had a fixed phase, and 2.5 s counted the killed sites again.

Congested links suspend the count. No test covers that condition.

## Limits

The count is volatile, so a failover restarts it. Sites that reconnect during every rung are never counted. Sites that
are connected and slow for the first 3 deadlines of a study cannot be told from a wrong `seconds_per_epoch`.
All three were [revised](../bugs/rounds/slow-start-ends-study.md) later, and the rule for reconnections [again](../bugs/rounds/reconnections-end-study.md).

## A race in the other early end

`test_studies_end_without_budget_or_sites` failed once on a loaded machine. A study ends as soon as more than n - K
sites have declined it. If a site without a budget was among the first to answer, a study that the policies decline
ended as `budget_exhausted`. A study without a release now gets that state only if budgets alone leave fewer than K sites.
