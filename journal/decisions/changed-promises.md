# Promises of 0.3.0 that the fixes touched

A model compared six sentences of the 0.3.0 documents with the code. Two hold. Four yield, and the changelog lists them.

| Promise | Verdict | Evidence |
|---|---|---|
| In the closing window (the last 8 s + 5 round trips + 4 ms per site, at most `deadline_base_seconds`), an evaluation with K ready sites waits for no training | Holds | That length is the lower bound in `ClosingRule.select_closing`. A long deadline only stops waiting earlier. |
| No configuration runs twice, unless it was enqueued twice or its trial was abandoned | Holds | None of 464 trials was a repeat in 20 scripted studies over 25 configurations, with a baseline, an enqueued one, failures and failovers. Confirmations were fresh trainings in 0.3.0 too; the sentence now says so. A trial that a restore has lost is unknown to the search, as before. |
| A new leader aborts an uncommitted round | Yields to P4 | [Successive leaders aborted every round](../bugs/rounds/repeated-leader-faults.md), and an evaluation was abandoned while a majority and K sites responded. A continued round has the same plan and the same submissions, so P1 is unaffected. |
| A site returns under its name with any key | Yields to privacy, for a replaced key only | [A compromised key became active again](../bugs/deployment/replaced-key-added-again.md), against the promise that a revocation locks it out. Its last key or a new one restores the group. |
| `simulate` exits with 0 if every study ended in time without a violation | Yields, for stalls and failed processes | Not stalling is one of the system's requirements, and a run that lost a process did not test its scenario. [With 0, neither check could fail](../bugs/testing/checks-that-cannot-fail.md). `report.json` still lists each kind separately. |
| Confirmations get at most half of `max_epochs`, start at 90% of `max_seconds`, and have up to three attempts each | Holds for the planned ones. Replacements of collapsed candidates yield to a correct result | Below. `max_epochs` itself holds for them. The repeats of `study confirm` [exceed it and `max_seconds`](../bugs/results/repeats-exceed-max-epochs.md), a known issue. |

For the last, both limits were enforced literally in 8 scripted studies of 30 trials, in which 60% of the space diverges or falls to chance at epoch 27:

| `max_epochs` | Rule | Most confirmations | Stable result | None | Unstable result |
|---|---|---|---|---|---|
| None, 200 or 260 | Present | 4 (108 epochs) | 8 | 0 | 0 |
| None, 200 or 260 | Literal | 3 | 0 | 4 | 4 |

With 100 or 150 epochs, neither rule finds a stable result.
