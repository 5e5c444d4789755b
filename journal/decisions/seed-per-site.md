# A seed per site

## Problem

Every site of a trial got the same seed. A seed's effect, and a divergence for some seeds, then hit all sites together, so 240 trainings were one sample.
On `benchmarks.result_rule`, confirmed 90% intervals covered in 83% of the studies with seed variance, and 11.1% of the studies with sporadic divergence
confirmed a wrong result. Only repeats could reveal either, and a 30% rate needs eight of them.

## Decision

A site's seed is a keyed hash of the study's name, the trial id and [the trial number](../bugs/rounds/seed-repeats-under-new-roster.md). The key follows from the site's identity key, under its own label.

- **It is secret.** With a public seed per site, a coordinator that knows which seeds diverge could select trial ids at which a site's three mates do (2.7% of the ids at a rate of 30%).
- **Its inputs are in the plan's digest**, so P0's statement holds as before. No message, record or charge changed.
- **Checkpoints and models record it.** A trial that is open during an upgrade or a key replacement keeps its seed, which matters if the trainer splits its data by it.
  A training from epoch 0 under a new key gets a new one.

A trainer that derives a seed from `trial_number` still has a common effect, as do the checkpoints of earlier releases. `--common-seed` is that case, and is exactly the former benchmark.
Without the option, each site draws the same effect (a deviation of 0.01 to 0.03, or a divergence at 30%) by itself.

## Each change by itself

Wrong and confirmed, among 300 tuning studies with sporadic divergence:

| | A seed per site | A common seed |
|---|---|---|
| The unchanged rule | 6.7% | 9.0% |
| A collapse's loss may be binomial over the sites | 5.7% | |
| Also no seed deviation of 0.12, and a lower prior of sporadic collapses beyond 12 sites | 5.0% | 7.7% |

At 12 sites, releases between 0.3 and 0.8 had been explained by the largest seed deviation, which is no reason for a provisional result. Without it, they are a collapse.

With seed variance, confirmed intervals cover in 92% with a seed per site (105 results). With a common seed, 340 new results cover in 87.1% before these changes, and in 85.9% after them.
Of those, the ones with a hidden divergence cover in 71%, and the others in 88%. That remains a known issue.

## Results on new seeds

Seeds 6,000,000 to 6,001,999. The rule before these changes ran only with the common seed.

| | Before, common seed | Now, common seed | Now, a seed per site |
|---|---|---|---|
| 366 with sporadic divergence: wrong and confirmed | 9.8% | 10.1% | 5.7% (± 1.2; the goal is 5%) |
| The same: mean regret | 0.094 | 0.093 | 0.059 |
| 368 with seed variance: confirmed intervals cover | 85.5% | 82.6% | 90.7% |

**The common seed's coverage has become worse**, by 2.4 points (± 1.0) over all 653 studies with either fault, nearly all at 40 and 240 sites. The tuning seeds had shown 1 point.
A fourth seed deviation of 0.07, with 1% of the prior, restores 1.2 points, but 3 more of 300 studies with a seed per site then confirm a wrong result. The default case decided.
A fourth one of 0.026 restores all of it on 600 tuning studies, but fails five scripted tests at 12 sites, which bound the coverage from both sides.
It was then used only beyond 12 sites (`experiments/result_rule/large_roster_seed_prior.patch`). On the same 2,000 seeds, the common seed's coverage became 84.2%, and the default case confirmed 6.0% wrong results with sporadic divergence.
It was withdrawn: it is a special case, it widens the default case's intervals (by 0.0015 in `forty_studies`), and it fails `test_an_outage_during_the_confirmations_costs_neither_the_result_nor_the_budget`.
The mean regret is below 24c7cdb's in all 25 segments.

## What failed

All of these replay saved final decisions.

| Option | Result |
|---|---|
| A seed prior of per-site deviations over the root of the site count, and 15% for a common seed (`experiments/result_rule/seed_grid.patch`) | `forty_studies`: 0.0375 to 0.0338 wide. `campaign.toml`: 0.0049 to 0.0061. Common seed: coverage 87.1 to 84.7% |
| A forecast shares its trial's seed effect (`forecast_seed.patch`) | It was meant to remove the bias of +0.009 of a single confirmation. Coverage stayed at 85.9% |
| A collapse set with all releases of any candidate that has a low one | It removes 1 of the 15 remaining wrong confirmed results. In most of them, every trained candidate lost about 0.2, as under common overfitting |
| A cliff prior of 0.25 instead of 0.1 | It removed the needless repeats after a cliff, but the rule then stayed inside a region in which a quarter of the sites diverge |
| The binomial loss as a third spread | It raised the weight of a loss against a common level, and also failed the test of that region |

**Wrong guess: a seed per site narrows the intervals at 240 sites.** Its effect there, up to 0.002, is as large as the noise, and the prior must still cover a common seed.
For the same reason the repeats on idle slots stay. Removing them is the next saving if a site could declare that its trainer uses `seed`.

## Costs

Two sites' `model.json` now differ in `seed`. Sporadic divergence is independent between sites, so a group's mates can diverge without the fourth site, which is the
known issue of diverged mates. The coordinator cannot predict those trials, but [the totals show them](diverged-mates.md).
