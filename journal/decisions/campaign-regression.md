# What made 0.6.0's campaigns slower than 0.5.0's

## Problem

In three real pairs, the reference campaign's median regret x 1000 was 1.2 to 1.9 against 0.8 to 1.4, and its median study took 6 to 9% longer. The hospitals' week took 86 h against 65.
Three pairs cannot separate the causes, so `experiments/campaign_ablation.py` ran 98f85b9a in virtual time without each candidate.

## The reference campaign: groups of 5

Seeds 8101 to 8124 without 8123. Each cell is the mean of the runs, and its difference from 0.5.0 on the same seeds with the standard error.

| Source | Groups | Median regret x 1000 | Median search, s | Median study, s | To the target, s | Noise of the last rungs x 1000 |
|---|---|---|---|---|---|---|
| 0.5.0 | 4 | 1.70 | 125 | 144 | 20.3 | 1.77 |
| 0.6.0 | 4 | +0.08 +- 0.05 | -0.2 +- 0.3 | -0.5 +- 0.7 | -0.3 +- 0.3 | 0.00 |
| 0.6.0 without the preference model | 4 | +0.09 +- 0.07 | -0.2 +- 0.4 | -0.2 +- 0.5 | +0.1 +- 0.2 | 0.00 |
| 0.5.0 | 5 | +0.16 +- 0.08 | +3.5 +- 0.5 | +0.9 +- 0.7 | +1.5 +- 0.4 | +0.45 +- 0.08 |
| **0.6.0** | **5** | **+0.34 +- 0.08** | **+3.4 +- 0.5** | +0.9 +- 0.6 | +1.6 +- 0.3 | +0.47 +- 0.07 |
| 0.6.0 without the preference model | 5 | +0.29 +- 0.07 | +4.3 +- 0.6 | +0.6 +- 0.7 | +1.1 +- 0.4 | +0.56 +- 0.11 |

**The [default group size](group-size.md) explains most of the regret, and the preference model none.** With groups of 4 the versions are level, and 0.5.0 with groups of 5 has half of the loss.
With 30 sites cut, too few groups of 5 are whole. Releases then need split members, and more noise to protect them. In two runs, over a quarter of the candidates' last rungs had at least twice the usual noise, and in one of them a tenth had seven times.
That is the price of lowering the chance that random colluders surround a site from 18% to 2%, so it stays.

**The model explains only 1% of the 6 to 9% in time.** It lacks the replicas' CPU time, and the real runs had a higher release latency. One real pair with `group_size = 4` was not faster, so that part remains untraced.

**Wrong guess:** That the result rule's fixes had raised the regret. Its choice adds 0.0006 to the mean regret of the best trial with a last rung in both versions.

## The hospitals' week: the late preference

Seeds 8101 to 8132. The scenario fixes groups of 4. The regret is 0.093 to 0.096 +- 0.002 in every row.

| Source | Hours | Confirmations per study | Wrong and confirmed, of 407 late preferences with three to ten slow groups |
|---|---|---|---|
| 0.5.0 | 66.0 +- 1.1 | 1.4 | |
| 0.6.0 without the preference model | 71.3 +- 1.2 | 1.7 | |
| Without only the late hypothesis | 72.5 +- 1.5 | 1.8 | |
| **0.6.0** | **86.6 +- 2.6** | 2.3 | 6 |
| A rival is unresolved from a risk of 2% on | 103.8 +- 1.8 | 3.0 | |
| More than two groups average out (`experiments/average_many_groups.patch`) | 75.1 +- 2.1 | 1.9 | 10 |
| More than five do | 77.3 +- 2.2 | 2.0 | 7 |
| Only the share that some release lacks has a late preference (`experiments/late_preference_beyond_common_share.patch`) | 81.4 +- 3.3 | 2.1 | 8 |

**14 of the 21 h are the allowance for [a preference that only the last rung has](../bugs/results/last-rung-preference.md).** With few slots, half of the weight is in rarely measured groups, and a short search has almost no last rung.
Only a rival's confirmation at every site can then rule that preference out, and it also takes slots from the other studies' searches.

Each narrower hypothesis saved 5 to 11 h, and confirmed more wrong results in `experiments/opposed_groups/sweep.py --large --late`. One of those differences alone is within chance, but all three go the same way,
and slow sites that differ together are the case that the rule exists for. None is applied. Without the hypothesis, 32 to 61% of such studies were [wrong and confirmed](group-preferences.md).

## The late sites of 0.5.0's regression

On eight seeds of the 96 sites with mixed hardware, 48 studies take 479 s on average, against 455 s at 24c7cdb: 1.05 times as long, and 1.01 times at the median. Two of them take over 1.15 times as long: 787 and 1,105 s. The regret is 0.0001 to 0.0002 in both.
