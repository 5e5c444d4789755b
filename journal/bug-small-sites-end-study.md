# Smaller added sites end a running study (open)

**Found by** an independent tester of the recovery tools (a model). Four sites with 1,000 records joined four with 2,500, and K rose from 3 to 6.
A study with `record_cap` ended at 6 of 40 trials, and blamed the trainer's policy. One without ended at 13, as `budget_exhausted`.

**Cause.** A study's noise and weights are fixed at `create`. At that noise, a site with 40% of the records pays 6.25 times as much, and the new K needs such sites.

| Attempt, with 30 trials and `budget_fraction = 0.3` | Finished trials | Spent at a new site |
|---|---|---|
| Unchanged, with and without `record_cap` | 4 and 10 | 0% and 29% |
| A new site accepts a weight above its `record_cap` weight | 10 | 29% |
| New sites also ignore the study's share | 24 | 96% |
| Plan the noise and weights again at the roster change | Not built | |

So at the planned noise even a whole budget is too small, and the budget takes precedence. Only a new plan can work. But sites refuse any
change of a study's terms, and the ledger, the audit and the budget's accounting price each study at one noise. A new study with `warm_start` is that plan.

**Fixed.** The notice names `record_cap` and that remedy.

**Tests.** `tests/virtual/test_added_small_sites.py`, whose cases with small sites are expected to fail.
