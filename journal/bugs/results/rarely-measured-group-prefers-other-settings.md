# A slow group's other preference was never tested

**Found by:** a model tester, at 8, 12 and 20 sites without a fault.

**How it showed:** One slow site kept its group out of five in six releases. Results were confirmed 0.05 to 0.10 below the best settings that the study had tried.

**Cause:** The forecasts gave that group the others' preference and a constant offset, and the rule let only a tenth of a small error depend on the settings. So no distant candidate was a rival, and a rival at K sites lacked the group again.

**Fix:** A candidate whose own release lacks a rarely measured group has a further error that depends on its settings. It grows with the norm of those groups' weights, so many small groups average out. Beyond a norm of 0.15, rivals train at every site.

| Option | Wrong and confirmed, in virtual time | Cost |
|---|---|---|
| Before | 17 of 40 at 8 sites, and 9 of 20 at 12 | |
| An error of 0.1 times the sum of the weights, without the mates of a missing site | Almost unchanged | A second batch in about 7 of 24 studies of `hospital_week` |
| 0.6 times the sum beyond 0.2 | 2 of 40 at 8 sites. A smaller group is not covered | None on 400 mixtures |
| **0.5 times the norm beyond 0.05** | 0 of 20 at 12 sites, with a regret of 0.003 instead of 0.046 | Those studies run 7 confirmations instead of 2, and take 28 s instead of 12. No saved decision of `hospital_week` changes |

The constants were chosen on these seeds. The term fades beyond 20 first rungs with the group. Without that, up to 6 of the reference campaign's 40 studies ran a further rival.

**Cost on unseen consortia:** The first 24 held-out ones of `benchmarks.consortia`, seed 11, took 102 h instead of 79 h on average. That is 20 +- 6% by pairs, and 2.8 times in the worst. The regret stayed at 0.089 (0.089 before), and 91% of the results were confirmed instead of 97%.

**What remains:** A group that is rare through an outage gets no such error, since the scripted outages limit their confirmations. The cheaper fix is in the search: its complete evaluations cluster at the center, where they cannot show a slope.

**Tests:** the last two of `tests/search/test_unresolved_rivals.py`.
