# A small `max_epochs` omitted the baseline

**Found by:** an independent tester of the API (a model).

**How it showed:** With a last rung of 27 and `max_epochs = 100`, settings of 0.70 were recommended against a baseline of 0.95.

**Cause:** Confirmations get at most half of `max_epochs`, which allowed one, and that one was a candidate's.

**Fix:** With fewer than two planned confirmations, the baseline runs as an ordinary trial, after the enqueued ones, unless only one trial fits. It gets the
confirmation if it ranks first, or if it has no trial and the best trial has its last rung. Epochs that the search leaves confirm the other of the two.
`confirm` compares a winning baseline with the best other trial, even if that has no confirmation yet.

| Mean regret, 100 seeded studies with 10 to 35 epochs and a last rung of 9 | Before | After |
|---|---|---|
| The baseline is the best, by 0.03 or 0.12 | 0.0886 | 0.0042 |
| The baseline is an arbitrary configuration | 0.0095 | 0.0083 |

**What lost:** Two planned confirmations from three times the last rung on. That breaks the documented half, leaves the search as little as a third of the epochs, and does not help below that.

**Cost:** One of `trial_count`. Like any trial, a baseline that is better only at the last rung can be pruned. The result then has no gain, and
the notice gives an `extend` command that confirms the baseline.

**Tests:** `test_a_better_baseline_wins_with_a_small_max_epochs`, and others in its file.

**Two regressions of the first version,** found by an independent tester of it (a model): a baseline whose trial was the worst took the epochs of a diverged
candidate's replacement, and an extension's only confirmation. It now comes after every other confirmation. Tests: `test_a_worse_baseline_leaves_*`.
In a third, a site was down, and a better last-rung release had to exceed the baseline's allowance for that site. It now needs to exceed only its noise:
`test_an_outage_does_not_favor_a_baseline_with_the_only_confirmation`.
Confirming the baseline last also displaced one that had won at the former sites. It comes first again if it is expected to win.

**Open:** A better baseline loses if its only confirmation lacks a high-scoring group, as another tester (a model) showed. The releases cannot decide that (bug-stopped-site-favors-baseline.md), and the notice, which the fix had lost, says so again:
`test_the_notice_names_a_losing_baseline_whose_only_confirmation_lacks_sites`.
`test_a_better_baseline_wins_although_its_only_confirmation_lacks_a_high_group` is expected to fail.

The original symptom also remains if the baseline is pruned, or if only one trial fits. With `max_epochs = 100`, 0.70 still beats a baseline that has 0.95 only at the last rung.
`test_a_baseline_that_leads_at_the_last_rung_wins_with_a_small_max_epochs` is expected to fail.
