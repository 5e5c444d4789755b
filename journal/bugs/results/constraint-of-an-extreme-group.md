# Four more ways in which an extreme group misled a constraint or a comparison

**Found by:** a model tester, as leads after [the previous fix](absent-group-breaks-constraint.md). The last one showed in `benchmarks/result_rule`.

## A dropout above 48 sites

**How it showed:** At 240 sites, `latency_ms <= 13` was confirmed without the one group that takes 200 ms. `evaluate` preferred a model that the missing group's scores make worse.

**Cause:** Dropouts counted as a random sample of ordinary groups. A random sample lacks the one extreme group a fifth of the time.

**Fix:** `compute_dropout_factor` allows for the worst values in all dropouts' groups up to 48 sites, and in one beyond. A constraint without that margin causes a repeat. A comparison's interval includes both that case and the usual sampling error.

**Cost:** 79 tuning studies of 240 sites with a constraint ran 2.30 sequential batches instead of 2.24. With one dropout at 240 sites, a difference below about 0.02 is inconclusive. With the usual twelve, the interval is unchanged.

**Wrong guess:** That the two errors of a comparison add up. The interval of the usual dropouts grew from 0.04 to 0.056 on each side, although it already included one extreme group.

## A lucky release

**How it showed:** With a true mean of 45 ms, a bound of 40 and a noise of 3.5, 3 of 60 scripted studies were confirmed, and 12 gave a probability above 90%.

**Cause:** The surrogate's warp compresses poor values, and its fit precedes the estimate of the groups' offsets. Its forecasts were 12 to 29 ms, with a deviation of 2.3, while its own offsets implied 36. So one low release was enough.

**Fix:** The forecasts are compared with the candidates' own releases, less the offsets. A significant mean difference shifts all of them, and is also their common uncertainty. The error for missing sites scales with the largest release instead of the median.

**Effect:** None of those 60 is confirmed, and 1 instead of 3 with four further repeats at the fast sites. In 96 whole studies in which every setting violates the bound by 12%, 4 were confirmed against 2 before, which is within chance.
A rule with a probability of 90% that tries five settings cannot reach none.

## A probability of 95% beside an interval beyond the bound

**Cause:** The status and the interval allowed for the worst values at missing sites, and the printed probability did not.

**Fix:** It now has the status's margin, which includes the whole group of a late or failed site. It stays at 50% or more, since nothing shows those worst values, and less would print "infeasible".
Where the search has measured an offline group, the probability relies on that and the interval does not, which the summary says.

## Repeats that could not help

**How it showed:** With an offline site, one study ran 18 sequential batches for rivals whose feasibility depended on that site's group.

**Cause:** The chance that a confirmation admits a candidate assumed that it removes all uncertainty.

**Fix:** The batch's chance keeps the error of the sites that all confirmations have lacked. That study runs 6 batches, and 47 with an offline site and a constraint use 338 instead of 384 epochs.

**Wrong guess:** That the status can use the same chance. A cautious winner was then confirmed, although a much better rival may be feasible.

**Tests:** the last four of `tests/search/test_unmeasured_sites.py`, `test_unresolved_rivals.py`, and `tests/shared_models/test_comparison_dropouts.py`.
