# Quotas: equal shares, kept in the log

## Problem

In a trial with several users, one researcher reserved 94% of the lifelong budget at priority 100 and paused. The next was refused, and the message named nobody.

## Options, decided on paper

| Question | Option | Consequence |
|---|---|---|
| Where | In the replicas' user table | Replicas can disagree, a change needs `kit install` on each, and an audit cannot see it |
| | **In the log** | One operator's request. Every leader and every audit has the same value |
| Default | A fixed share, such as 0.5 | The released screening tutorial, whose only researcher takes 1.0, would fail. Two of three users could still take everything |
| | **1/n for n researchers, and priority 3 from n = 2** | Nothing changes for one researcher. That one can take everything before a second is added, which the guide states |
| Which consortia | A marker record at the first start | It shifts every log index of the pinned seeds, and a crash could separate it from the roster |
| | **The format of the log's first record** | No record, and no window |
| What counts | Only `budget_fraction` | `total_noise` would bypass it, since such a study has no share |
| | **Reserved shares, spent budget and the expected cost of `total_noise`** | One function serves the check, the refusals and `quota list` |

The leader logs the equal quota as a result (`EqualQuotaSet`), not the count, so a later release can change the rule without changing what old logs mean.
Priority 3 is the highest that the shipped scenarios use. It leaves a study at the default priority a quarter of the slots, where 100 left it 1%.

## The sole researcher

The default consortium has one researcher, so the problem's first half remained: that user could reserve everything before a second was added.

| Option | Consequence |
|---|---|
| A quota of 1/2 for a sole researcher | Safe. But a new consortium would refuse the released screening tutorial, a sixth default study, 7 files of the bug scripts, and 40 studies whose shares sum to 1 |
| Cancel or shrink studies when a user is added | It ends work without a request, and a study's noise is fixed at its creation |
| **A paused study whose owner is above the quota holds only what it has spent, and cannot resume** | The newcomer gets a share without an operator. For a running study, the owner or an operator pauses it, which loses nothing |

The rule follows from the logged quotas, so it needs no record. `resume` also checks that the shares sum to at most 1, because an operator can raise the quota after a newcomer has taken the share.
`study create` warns a user without a quota above half of the budgets. Nothing returns what that user has already spent.

## Gaps

- Without a `max_priority`, a user with many studies gets more slots. [With one](../bugs/budgets/slots-beyond-priority.md), only up to that priority.
- The audit sums only unfinished studies' [reservations](holdings.md). Spent budget would need the coordinator's whole fold, which the audit must not share.

## The story, in a new consortium

Through the commands of a sandbox with 8 sites: the only researcher created a study with 0.94 and priority 100, and got the warning. A second user was added. Her study of 0.5 was refused with the holder's name
while the first ran, and completed once that was paused. The paused study could not resume. The refusal did not say that a pause is enough, and now does.

A review found that `resume` summed only the shares, so a study could resume beside another user's `total_noise` and hold 1.56 of the budgets with it. It now applies creation's rule to such a pair.

A running study keeps its priority after its owner's limit has fallen.
