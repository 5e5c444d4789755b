# The slow sites' share of the releases

All figures are from `blindtune simulation model`, unless they say real. "The share" is the mean fraction of the slowest tenth of the sites in a release's cohort.

## Problem

Three reports said that the scheduler of 0.5.0 leaves slow sites out more often than that of 0.4.0 (`24c7cdb`):

1. Three real pairs of the reference campaign had a [later target and a higher regret](cost-of-fixes.md), and some cohorts an effective size of 115 instead of 205.
2. At 1,000 real sites, the share was [13% against 28 to 36%](real-process-time.md).
3. The screening tutorial's test failed now and then, because its only last rung had a noise of 0.0324 instead of at most 0.03.

Only the third was a regression.

## The reference campaign

Its first 54 s, seed 1, one run each. The target falls in that time, before any fault.

| | `24c7cdb` | `0fd4a7f7` |
|---|---|---|
| Releases | 133,200 | 137,400 |
| The share, by rung | 0.73, 0.65, 0.53, 0.37 | 0.73, 0.68, 0.55, 0.41 |
| Effective cohort size, by rung | 204, 202, 198, 194 | 204, 202, 198, 195 |
| Median seconds to the target | 29.1 | 27.2 |

The wrong guess was the step order, or closing without silent sites (`8c5f0ecf`). An effective size of 115 is that of the 20 s in which 30 sites are cut: they split about 25 of the 60 groups, whatever the rule.

## 1,000 sites

Epochs of 60 s, seed 1, one run each. The light load is 12 studies of 200 concurrent trials for 200 s, and the full load `thousand_sites.toml` for 185 s with the random sampler.

| First rungs | The share | In partial ones | In complete ones | Median life of a partial one |
|---|---|---|---|---|
| Light load, `24c7cdb` | 0.14 | 0.01 | 0.86 | 104 s |
| Light load, `0fd4a7f7` | 0.14 | 0.00 | 0.84 | 102 s |
| Full load, `24c7cdb` | 0.71 | 0.68 | 0.86 | 131 s |

Both versions close by the same rule. At full load 0.4.0 closed its partial evaluations 27 s later, and the slow sites had finished meanwhile. So its share measured a backlog. The present code's
run at full load was stopped after 9 minutes, but its real runs have the share of the light load. In a whole study, 30% of the first rungs are complete, which gives 0.26. These runs end before half of those.

## The tutorial

It has three groups with one slot, of which K needs two. One group is slow, and has 0.65 of the weight. A complete evaluation went only to the groups that were idle at that instant, and the fair queue leaves none idle.

| Real runs | Complete first rungs, of 12 | The last rung |
|---|---|---|
| `24c7cdb`, four | 4 | All groups |
| `0fd4a7f7`, three | 1 | Two groups, and sometimes the light one |
| Now, one | 4 | The two full groups |

| Option | Result |
|---|---|
| Every complete evaluation goes to every group | Not built. In `hospital_week` that is 220 epochs more at the slowest sites, as much as all confirmations |
| A wait below `deadline_base_seconds` is free | Not built. It would apply to every evaluation of a scenario with scaled time |
| **A complete evaluation needs the weight of K average sites** | A light group can no longer replace a full one, whatever the timing. With equal weights nothing changes. At 36 sites, of which 9 have a quarter to half of the records: 25.7 h against 25.1 on three seeds |
| A complete first rung joins a queue of up to two of the site's own trainings | 2 h more at the limiting sites of `hospital_week`, for the same share (0.35). It also filled a slow site's queue ahead of a confirmation |
| **It goes to the groups that would finish within one mean training plus their value, at most three** | The value is that of `compute_group_value`, a sixteenth at 240 sites. In a test with three busy groups, over 80% of the complete evaluations have all of them, instead of 4% |

At hospitals, neither rule raises the share: the slowest group trains confirmations for most of the campaign, and a first rung's deadline of 1 h cannot await one of 10 h.
A study that starts meanwhile does not measure that group before its own confirmation. 0.4.0 has the same limit: at 32 sites with K = 18, its share is 0.08, against 0.13 now (three seeds).
