# The effective size of the final weights

## Problem

Site weights had a floor of 0.1, and split weights had a table that assumed equal site weights. Sites checked each alone. An
independent check got releases with an effective size of 7.7 at K = 160. At `d339344` the leader's own builder reaches 18.9: one
group at weight 1, the others at 0.1, and 14 whole groups.

## Options

| Option | Outcome |
|---|---|
| Check the actual survivors at the commit | Rejected on paper. A site that confirms by a late plan lacks the studies' terms, and a round could abort although it meets its floors. |
| Kantorovich's bound on the lowest and highest weight | It forbids every split weight below 0.1, and `journal/decisions/exposure-budget.md` shows what that costs. Kept only as a shortcut. |
| Make the split weight a cap on the site weight, instead of a factor | Rejected on paper. It changes how the search and the checker read a release. |
| **Before submitting, check the worst survivors that the slack permits** | Chosen. The worst subset omits a contiguous range of the sorted weights, so one sort and two prefix sums find it. A test compares that with an exhaustive search. |

The leader bisects for the lowest accepted split weight, in steps of 1/256, later 1/1,024. Both sides first deduplicate the cohorts.

## Details that I had not expected

- A ratio of 0.1 gives 0.3306 K, just below K/3. The limit is 0.10102, so new studies have weights of at least 26/256, and then any K
  sites have an accepted cohort. A stored study with weights of 0.1 at nine tenths of K sites can lack one. It is not served.
- Sites still refuse a split weight below that step. Without any floor, a product of weights could underflow to 0, and a member with
  weight 0 adds no noise.
- Confirmations gave split members a weight of 0.1. In a run of the reference campaign they carried 1% of the cohort's weight, caused most of the exposure
  spending, and through the pacing raised the confirmations' noise from 0.0012 to 0.0018. They now get the lowest weight too.
