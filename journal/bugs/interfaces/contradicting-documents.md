# Documents contradicted each other, and two statements did not hold

**Found by** the author of the list of promises, and an independent tester of the results (both models).

**Contradictions.** Each statement was compared with the code, and the imprecise page was corrected: repeated configurations,
groups of 3, pacing of deadlines, P0's rounding, `validation_records = 1`, `--repeats`, confirming a cancelled study,
`plateau_trials`, and the replicas' need for each other's API port.

**Open.** [The epochs of successive halving](../results/epochs-exceed-halving.md), and [the noise of a quarter of the trials](../budgets/quarter-trials-noise.md).
