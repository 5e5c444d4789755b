# Quotas omitted repeats, reported metrics and lost releases

**Found by** four independent testers (models), with plain commands or the documented restore.

| Trigger | What happened | Cause |
|---|---|---|
| `extend` after `confirm`, with `total_noise` | The owner spent up to 1.00 of the budgets with a quota of 0.5, and another user's study ended `budget_exhausted` | The study held max(spent, estimate), and the estimate began at zero. Once it had spent more, any extension needed an increase of 0 |
| `reported_metrics` | 0.27% held for 28% spent | The holding followed from the precision, which omitted each metric's sensitivity |
| A restore | 0.15 held for 0.50 spent | The holding followed from the log's evaluations, not from the sites' reports |
| `create` with `total_noise` after a restore | Accepted against the backup's spending | Only planned studies awaited the reports |
| `total_noise` before the sites declared budgets, or trials that fail at a late rung | No limit | Nothing checked a running study |

**Fix.** [One computation](../../decisions/holdings.md) from the sites' charges, which every command and each opening of an evaluation use.
A confirmation's precision includes the sensitivity of its reported metrics. A late report raises a share only within the quota.

**A wrong step.** The first version read an extension's share from the study's `spec`, which clips it to 1. It accepted 100 repeats that cost more than the whole budget, as an existing test showed.

**Tests.** `tests/studies/test_holdings.py` and `tests/commands/test_random_runs.py`.
