# Whether the sites share a seed

This continues [seed-per-site.md](seed-per-site.md).

## Problem

One prior had to serve two kinds of trainers. With one seed at all sites, confirmed 90% intervals covered in 83%. With a seed per site, the same prior made
`forty_studies`' intervals 0.012 too wide, cost 40% more epochs in repeats, and hid a partial divergence: 5.7% of those studies confirmed a wrong result.
In 19 saved wrong results, repeats scattered by 0.06 to 0.1 around a loss of 0.2. The posterior took that for a common shift and a common seed effect of 0.052.

## Options

| Option | Verdict |
|---|---|
| Estimate the effect from the first rungs' residuals | Not built. They confound it with a rugged objective, 20 trials in 12 settings cannot identify either, and a first rung's variance does not bound the last one's |
| Repeat a first rung on purpose | Not built. It measures only the first rung, and changes trial counts and budgets |
| The researcher declares it | Alone, it makes an undeclared trainer worse under defaults |
| **The version scan looks for `trial_number`, and `common_seed` overrides it** | Chosen |

`trial_number` is the only argument that is both equal at all sites and new in a repeat. A constant seed makes the score a function of the settings, and no seed at all is independent.
The scan already reads the trainer's files, so the site declares one more bit, which depends only on its code. No site reads it or `StudyCreated.has_common_seed`, and no plan has them, so P0 and P1 are as before.

Every unknown case counts as a common seed: no readable file, no pinned version, or a study of an earlier format. Shared models do not, since their confirmations score one file. Nor do simulated sites, which have no seeds.

The deviations of one seed are the same in both cases. A release averages one of them or one per site, and keeps a probability of 5% that the scan was wrong.

## Each change by itself

Replays of the last decision of tuning studies (seeds from 0, without crashes): 164 with sporadic divergence, and 284 without.

| Change | Wrong and confirmed, of 164 | Confirmed, of 284; their median width |
|---|---|---|
| Before | 17 | 196; 0.0215 |
| The effect shrinks with the site count; 10% for a hidden common seed | 14 | |
| 3% for it, or 5% in the last column | 11 | 194; 0.0187 |
| All releases of the settings whose *mean* lost 0.1 may have collapsed | 8 | 194; 0.0192 |
| The same from 0.05 | 4 | 194; 0.0192 |

That collapse set had been tried under the former prior, and removed 1 of 15: the wide seed hypothesis explained the scatter as well.

| Change | Why |
|---|---|
| No repeats on idle slots without a common seed | Whole runs of 400 mixtures, with the rows above: 299 epochs instead of 365, and a regret of 0.0217 against 0.0243. But the median width is 0.0268 against 0.0232, the regret without faults 0.0039 against 0.0033, and a study takes 188 s against 176. Probably a later `study confirm` no longer finds its repeats done |
| A partial divergence loses in proportion to the forecast | Three settings that each lost 25% looked like a common shift |
| A confirmation that lacks over 15% of the sites has an error of 0.05 times the excess | The seed's prior had absorbed the slow sites' difference. With 0.15, a measured lead of 0.06 was dismissed |
| The random sampler's significant group offsets widen the groups' deviations | Likewise. Correcting by them instead failed two tests of widths |
| Only a confirmation that still counts earns the winner's bonus | A former roster's winner took the last affordable confirmation from a better trial |

## Results on new seeds

`python -m benchmarks.result_rule --first-seed 8000000`, on e06e4ede, with 24c7cdb's rule on the same seeds in parentheses:

| Studies | Wrong and confirmed | Wrong | Provisional | Covers | Mean regret | Epochs |
|---|---|---|---|---|---|---|
| All 2,000 | 1.7% (20.9%) | 10.4% (24.1%) | 34.1% (5.8%) | 96.4% (95.6%) | 0.0205 (0.0394) | 300 (261) |
| 315 without a fault | 0% (0%) | 0% (0%) | 0% (0%) | 97.1% (94.6%) | 0.0032 (0.0037) | 265 (243) |
| 1,653 without sporadic divergence | 0.8% (15.8%) | 7.3% (18.4%) | 31.8% (5.3%) | 97.2% (96.7%) | 0.0141 (0.0260) | 291 (259) |
| 347 with it | **5.8%** (45.2%) | 25.4% (51.0%) | 45.0% (8.1%) | 92.2% (90.8%) | 0.0510 (0.1034) | 343 (272) |

The regret is lower in all 25 segments, and no confirmed result is untrainable. **The goal of 5% is still missed.** 0fd4a7f7 has 7.5% on the same 347 seeds, with a regret of 0.060 and 418 epochs.
The 200 tuning studies had shown 9.5% to 2.5%, so most of that gain was selection. Of the remaining 20, 12 have an interval that covers: their result is described rightly, and a better trial was never trained.

With one seed at all sites, on the first 400 of those seeds that have either fault. The former figures are from other seeds, in [seed-per-site.md](seed-per-site.md).

| | Before | Detected | Undetected |
|---|---|---|---|
| 231 with seed variance: confirmed intervals cover | 82.6% | 90.0% | 76.4% |
| 209 with sporadic divergence: wrong and confirmed | 10.1% | 12.0% | 25.8% |

The benchmark's sites have no code, so it sets `common_seed` itself. Tests cover the path from the scan to the search.

`forty_studies`, seed 1 in the model, with [the changes of the tail](final-stage-tail.md): the intervals' mean width fell from 0.0279 to 0.0209, and their median from 0.0243 to 0.0145. All 40 cover in both.

## Costs and what remains

- **A common seed that the scan cannot see is covered worse than before**, and no idle repeats meet its divergences. That was the known issue, until the [last section](#positive-evidence).
- A trainer that only logs `trial_number` gets intervals of about 0.1 after one confirmation, until its study sets `common_seed = false`.
- **`campaign.toml`'s intervals are 0.0053 wide instead of 0.0045** (40 replayed results), and all cover instead of 37. A real run had 0.0051 against 0.0042. Its objectives have no seed effect, but four confirmations cannot exclude 0.003.
  Less weight there gave 0.0048 to 0.0050, and covered a real effect of 0.035 per site in only 78 to 84% at 12 sites.
- With a common seed, a divergence for 30% of the seeds stays invisible until a training meets it. Nearly all remaining wrong confirmed results had one to six trainings that did not.

## Two smaller bugs

**An unconfirmed result after `max_epochs`.** Both planned confirmations disappointed, a third candidate led, and no epochs were left. Only studies from 1,000 trials on kept a reserve.
Now any study leaves one confirmation if that is at most 5% of `max_epochs`. The two reported runs no longer showed the bug even before this change, so a scripted test reproduces it, and the reserve's cost in regret was not measured.
A result can still be unconfirmed if that one disappoints too. Holding the planned rival back instead would cost no epochs, but a serial training.

**`study confirm` trained nothing** if other studies held the slots until `max_seconds`. For requested repeats, a site whose slots all run other studies now counts as absent, which stops the running time as an outage does.
A search's time still runs, since it would otherwise stop and start with every turn of the slots.

## Positive evidence

The scan took the absence of `trial_number` in the trainer's files for independence, although a library or an image can read it. Those trainers' confirmed intervals covered in 76%.

| Option | Verdict |
|---|---|
| Every trainer must name its seed | A plain function without any seed, like the digits example, would get intervals of 0.1 |
| Every command counts as a common seed | No residue, but the same width for each command that follows the manual |
| Withhold the number from commands that do not name it | An image that logs it would fail, and 0.4.0 documents the variable |
| Run the health check with two trial numbers | A nondeterministic trainer differs anyway, and the bit would depend on the data |
| **Withhold it from plain functions, and require a command to name `BLINDTUNE_SEED`** | Chosen |

| Trainer, if its files do not name the number | Gets the number | Prior |
|---|---|---|
| A `def` without a decorator or a use of `**kwargs` | No, not even in the environment, where it was never documented | A seed per site, by construction |
| Any other function | Yes | Common |
| A command whose files or arguments name `BLINDTUNE_SEED` | Yes | A seed per site |
| Any other command | Yes | Common |

The digits, screening and PyTorch examples keep their prior, and simulated sites have no trainer, so no tutorial or gate changes. The cost falls on decorated functions and on commands without a seed:
they get the wide interval and the idle repeats until the study sets `common_seed = false`.

**The residue** is a command whose own files name `BLINDTUNE_SEED`, while unscanned code ignores that and seeds from `BLINDTUNE_TRIAL_NUMBER`. It looks exactly like one whose unscanned code logs the number, and one confirmation
has the same distribution under both. Repeats reveal it through the remaining 5% of the prior.
