# The final stage's tail

This continues [final-stage-time.md](final-stage-time.md).

## At hospitals

Every `hospital_week` run over 72 h had a study with serial confirmations. One run takes minutes and varies by 10 h, so
`experiments/result_rule/scarce_final_stage.py` replays only the final stage of 240 cached searches, in 10 s. It has no queues: a confirmation at every site takes 12 h and 2.6 h of the bottleneck, and one at K sites 8 h and 0.9 h.

In about 20 of its 30 serial cases, the planned rival won at K sites and then trained again at every site. It had the better forecast, and lost the first choice only by its risk of divergence.

| Option | Mean hours | Over 24 h | Bottleneck hours | Regret among the trials |
|---|---|---|---|---|
| Before | 13.7 | 3.8% | 3.21 | 0.0078 |
| **A doubt about the winner repeats it once, not once per rival** | 13.7 | 3.8% | 3.20 | 0.0078 |
| **And a rival that wins with a probability above 0.5 starts at every site** | 12.8 | 2.9% | 3.13 | 0.0078 |
| The same from 0.3 | 12.8 | 2.5% | 3.17 | 0.0078 |
| From 0.5, and a rival's second training has every site | 12.8 | 2.5% | 3.15 | 0.0076 |
| That, and one rival at a time while other studies wait | 12.9 | 2.1% | 3.11 | 0.0077 |
| The second row, with a planned rival from a gain of 0.02 instead of 0.01 | 14.0 | 8.3% | 3.09 | 0.0080 |
| From 0.005 | 14.0 | 3.3% | 3.66 | 0.0064 |
| The second row, without the bonus for a pending confirmation | 13.6 | 4.2% | 3.24 | 0.0078 |

The bold rows are adopted. They were chosen on these seeds. One confirmation's 12 h are the limit.

**One rival at a time was the wrong guess** (`experiments/result_rule/one_rival_at_a_time.patch`). In `scarce_slots.toml` with the random sampler, a study needs up to seven rivals after a divergence, and they
ran on otherwise idle sites: seeds 1 to 4 took 383 s instead of 316, with a useful share of 0.53 instead of 0.68.

`hospital_week` in the model, seeds 1 to 6, took 66, 69, 74, 64, 75 and 65 h, against 75, 69, 77, 64, 87 and 64 h at 0fd4a7f7. That run had the [new seed prior](common-seed.md) and the sixth row, so it is not the adopted variant.
`forty_studies`, seed 1, with the fifth row: 66 h against 69, with a mean regret of 0.0915 against 0.0923.

**What remains.** A study waits for an open confirmation that no longer matters. In that `forty_studies` run, one result was confirmed at 34 h, and the study ended at 46 h with the release of a former winner.
Cancelling it needs a new kind of advice. And a rival that leads only by its forecast can now cost a confirmation at every site, where one at K sites would have refuted it.

## In the reference campaign

A real run's median study ended at 165 s. Its confirmations opened at about 124 s, its last first rung closed at 136 s, and its last promotion at 146 s.

**The rule loses nothing against the search.** In 80 modelled studies, the rule's result and the search's incumbent stay within the target from the same time: medians of 26.7 and 26.7 s, and 26.4 and 26.1 s.
Regret x 1000 in one real run of each version, as median and mean:

| | The best trial | The best confirmed candidate | The result |
|---|---|---|---|
| 24c7cdb | 0.29, 0.69 | 0.70, 1.23 | 0.83, 1.53 |
| 0fd4a7f7 | 0.34, 0.82 | 0.72, 1.36 | 0.77, 1.55 |

**The confirmation cannot leave the critical path for free.** The slowest site needs 25 to 100 s for settings, counted from their proposal. Confirmations already open about 5 s after the last proposal that can still be chosen.
So a study lasts until its last useful proposal, plus that training, and an earlier start is a smaller study:

| Option | Measurement | Verdict |
|---|---|---|
| Confirm 20 or 40 s earlier | In the real run, the recommendation's median regret was 1.0 at the start of the confirmations, 1.4 at 20 s and 1.3 at 40 s before; its mean was 2.1, 2.2 and 3.0 | Rejected: the regret must be no worse |
| The same only once the incumbent has stopped improving | Surrogates refitted at 3,500 of 5,000 trials, on 40 studies. Where the last 1,000 trials had gained under 0.001, the incumbent still had about twice the final regret | Rejected: the model cannot resolve the gains that remain |
| End with the winner's release, without its rivals | About 4 s, but the choice among the four lowers the median regret from 1.0 to 0.77 | Rejected |

None of 40 modelled studies, and 2 of the 40 real ones, had a fifth confirmation. The rest of the way to 120 s is the search's own time, of which the release path is 46%.

## Cancelling obsolete confirmations

At first not built, since the wait that it would remove is rare. The time from a study's final confirmed result to its end:

| Runs | Wait |
|---|---|
| `hospital_week`, seeds 1 to 3, 24 studies | 0.0 h in each |
| `forty_studies`, seed 1 | 0.7 h and 0.3 h in two studies, and 0.0 h in 38 |
| 294 studies of other mixes, from their releases alone | At most 0.06 h per study, and 5 h in one |

It would not move the median, and it would withdraw an evaluation that K sites are serving, against P4. The median study of those `hospital_week` runs took 30, 38 and 36 h:
a search of 15 to 29 h, and one confirmation at every site of 10 to 21 h.

## Sequential batches

A winning rival's needless repeat was [a bug](../bugs/results/winning-rival-trains-again.md). After its fix, all 40 studies of that campaign end within 222 s in virtual time, with a mean of 175 s.
The second batches that remain at hospitals have three causes:

| Cause | How often | Why it stays |
|---|---|---|
| The winner's release disappoints, and a rival trains | 5 of 24 studies of `hospital_week` | A rival of the later batches won in three |
| A rival wins at K sites, and trains at every site | 1 of those 24 | The slowest sites have no slot for it in the first batch |
| Dropouts split over 30% of the groups | One dropout at 12 sites, and two at 24 | The missing group can prefer other settings (bug 160) |

**A training of the winner at K sites beside its rival,** only while no other study waits, would show a better rival sooner (`experiments/result_rule/winner_at_k_beside_rival.patch`). On 27 consortia of 13 to 69 sites it changed six campaigns, by -9.8 to +7.6 h.
The mean duration was 83.2 h with and without it (± 0.5), and the regret was equal.

## Ending without the open rivals

Cancelling was then built (`experiments/result_rule/end_without_open_rivals.patch`), and judged by replaying the decisions of 106 studies at mid-sized consortia. 15 of them had a confirmed result while a rival was open.
None of those rivals was obsolete. Each had an expected improvement of 0.002 to 0.009, and in 4 of the 15 studies the result changed afterwards.
So a limit of 0.0001 never ends a study earlier, and no limit, as in the patch, would lose those results after the sites have spent their budget. The hours that it would save were not measured. Not adopted.
