# Documents contradicted each other, and two statements did not hold

**Found by** the author of the list of promises, and an independent tester of the results (both models).

**Contradictions.** Each statement was compared with the code, and the imprecise page was corrected: repeated configurations,
groups of 3, pacing of deadlines, P0's rounding, `validation_records = 1`, `--repeats`, confirming a cancelled study,
`plateau_trials`, and the replicas' need for each other's API port.

**Open: the epochs of successive halving.** Confirmations replace only last-rung promotions, and a challenger is extra. No fix was
tried, since this promise conflicts with others: 10 trials and two confirmations need 64 epochs, and halving has 48. In larger
studies a fix would take epochs from promotions, which needs a new measurement of the search's quality.

**Open: a quarter of the trials halves the noise.** The plan also pays for confirmations and for two outages, which hardly shrink.
By rung, the ratio is 0.58 to 0.72 from 40 trials, 0.54 to 0.62 from 100, and 0.50 to 0.52 from 1,000. No fix was tried: it would
drop those reserves, or add noise to larger studies.

**Test.** `tests/search/test_documented_bounds.py`, in which both are expected to fail.
