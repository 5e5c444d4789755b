# Results were confirmed although a rival could be much better

**Found by:** `benchmarks/result_rule`, in which 26 of 1,200 tuning studies confirmed a wrong result.

**How it showed:** After collapses or crashes near the optimum, the winner was a safe setting, and an untested one was 0.05 to 0.24 better.

**Causes:** Only an expected improvement above 0.01 made a rival unresolved, so a chance of 6% at 0.15 did not. And the penalty for a late group without a known offset also removed a candidate as a rival, before it had met that group.

**Fix:** A rival is also unresolved if it is over 5% likely to be better by five tolerances. That penalty lowers a rival's chance only after its confirmation at every site.

**Options,** on the 1,021 confirmed states of those studies, of which 37 were wrong and 286 had no fault:

| A result stays open if | Open | Of the wrong | Of those without a fault |
|---|---|---|---|
| One rival's expected improvement exceeds 0.007 | 182 | 23 | 18 |
| That of the best three exceeds 0.012 | 198 | 29 | 14 |
| Any release has collapsed with over 8%, and one rival's exceeds 0.0035 | 178 | 17 | 0 |
| Any rival is better by 0.05 with over 10% | 240 | 32 | 20 |
| One rival is, with over 3% | 201 | 29 | 11 |
| **One rival is, with over 5%** | 84 | 23 | 5 |

At 4%, whole studies confirmed 1.1% wrong results instead of 2.2%, in 3.20 batches instead of 3.06. The wrong results fell only from 12% to 11%, and the provisional ones rose from 45% to 48%: where a limit allows no further confirmation, only the status changes.
4% added a confirmation to a scripted study without a fault. It changed a batch in 1 of 24 studies of `hospital_week`, and in none of 24 of the reference campaign.

**Wrong guess:** That a low baseline passes for evidence of common overfitting. A prior deviation of 0.25 instead of 0.15 removed no wrong result of sporadic divergence, and failed three scripted tests.

**A tie ignored the second objective.** More rivals showed that too. Its penalty is proportional to the range of all candidates, so 20 against 30 ms lost to a lead of 0.001 in the score. Between confirmed settings within one tolerance, any lead in it now decides.

**Tests:** `tests/search/test_unresolved_rivals.py`.
