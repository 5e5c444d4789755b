# AUC, balanced accuracy and sensitivity

These are not means over records. At `cf0e848`, a site had to declare its minority count as its record count, and declaring all
records overspent the budget unnoticed. The agent now computes the metric from predictions, so it can enforce the sensitivity.

## A sensitivity that does not depend on the labels

The usual bound for AUC, 1 / min(P, N), uses the true class sizes. A charge or a refusal that follows from them would reveal them, and
a changed label changes them. So a site declares lower bounds p and q, and a smaller class is padded with records that tie with all others.

- **AUC** is a mean over pairs of a kernel in [0, 1]. A replacement within a class moves it by at most 1/p or 1/q. Let A be the value without
  the record. A changed label, with neither class padded, moves it by at most (1 - A)/P + A/(N + 1), which is within the same bound. If
  the positives are padded, the record is replaced by a tie (1/2p) and joins more than n - p negatives (1/(n - p)). Both classes cannot be
  short, because p + q <= n.
- **Balanced accuracy** is half the sum of two padded means: 1/2p + 1/2q.
- **Sensitivity at one threshold** has a bound of 1, since one negative can move the threshold past all positives. The mean of the curve over a
  window of width w has 1/p + 1/wq. On 4,000 records it was within 0.02 of the curve at specificities 0.8, 0.9 and 0.95.

- **Specificity at a sensitivity** is that same function after a per-record map, which swaps the label and negates the key: 1/q + 1/wp.
  The positives now set the threshold, so it is the noisier of the two where they are rare.
- **AUPRC** is the sum S of the precisions T/(T + F) at the P positives, over max(P, p). The j-th positive has T >= j, also with ties. Two neighbors are one
  base plus one record each, so the bound is the range of what adding a record does. A negative lowers a term by at most 1/(T + 1), so S by
  H(P + 1) - 1. A positive raises a term by F/((T + F)(T + F + 1)) < 1/4T and adds one of at most 1, so S by at most 1 + H(P)/4. If it also raises the divisor, both of its extremes
  fall by the same A/(P + 1), which only narrows the range against a negative. All terms fall with P from p on. The total is at most 1.25 H(p + 1)/p: 6.5 times AUC's bound at p = 100.
  One negative above a perfect ranking costs (H(p + 1) - 1)/p, so no bound for the usual definition is even twice as low.

A NaN prediction is the worst value for its own record only. Making the score NaN would give one record a sensitivity of 1.
`tests/metrics/test_sensitivity.py` checks the encoded contributions against the charge, for any declaration.

## How to combine the sites

`python experiments/auc_designs.py`: 500 consortia of 12 sites with 100 to 5,000 records and 10 to 30% positives. A release costs 1/25 of epsilon 3.
Entries are the standard deviation of the error against the plain mean of the sites' scores, and the bias where it exceeds 0.005.
They are at the guaranteed noise; real releases have more, for colluders and dropouts.

| Design | AUC | Balanced accuracy | Sensitivity at 0.9 | Keeps P0 |
|---|---|---|---|---|
| Equal weights | 0.047 | 0.025 | 0.142 | Yes |
| **Weights equal within random groups** | 0.026 | 0.018 | 0.077 | Yes |
| The same, with groups formed by size | 0.022 | 0.018 | 0.036 | Yes |
| Weights per site | 0.024 | 0.025 | 0.028 | No: every release splits every group |
| Summed histograms, 2 x 16 bins | 0.020, bias -0.023 | 0.020 | 0.048, bias -0.050 | No: far below the noise floor for the largest site |
| The same, with that floor | 0.052, bias -0.018 | 0.044 | 0.096, bias -0.048 | Not analyzed |

Histograms looked best beforehand, because a record moves one count at any site. But each hospital trains its own model, and pooling
differently calibrated scores lowers the AUC. They also need 32 values per evaluation, and lose their advantage once the largest site gets the
protection that the others have. Group weights need no change to the rounds.

A group's weight is its lowest count over a cap, and at most 1.

| Cap, with random groups | AUC | Balanced accuracy | Sensitivity at 0.9 |
|---|---|---|---|
| The median group's count | 0.031 | 0.021 | 0.094 |
| The highest that keeps an effective 2/3 of the sites | 0.029 | 0.026 | 0.079 |
| The same, but no higher than the noise floor rewards (`max_gain`) | 0.026 | 0.018 | 0.077 |

Once the noise is at the floor, a lower weight only shrinks the divisor.

## The tutorial

Ten runs of its commands, on the same data with study seeds 1 to 10: the winner's held-out AUC was 0.949 to 0.979 against the baseline's 0.519, and
all twelve hospitals exported a model each time. That baseline, a learning rate of 0.001, is weak for 9 epochs of SGD. The 90% interval
covered the exported models' mean validation AUC in 9 runs. The test, with its rehearsal, took 97 CPU-seconds, and 82 s on two busy cores.

The last-rung noise was at most 0.027 in every run, but that depends on the draw: the smallest hospital has 25 positives, and could have 10.
The planner gives the same study these last-rung noises over 500 other assignments of the same sizes and positive rates:

| Groups | Median | 90th percentile | Worst | At most 0.03 |
|---|---|---|---|---|
| Unrelated to size, median cap | 0.031 | 0.045 | 0.063 | 42% |
| Unrelated to size | 0.029 | 0.036 | 0.047 | 60% |
| By size | 0.027 | 0.029 | 0.029 | 100% |

### A stronger baseline, and K = 9

The baseline's learning rate of 0.001 hardly trained, so beating it showed nothing. Held-out AUC after 9 epochs, by learning rate:

| 0.001 | 0.003 | 0.01 | 0.03 | 0.1 | 0.4 | 1 |
|---|---|---|---|---|---|---|
| 0.519 | 0.675 | 0.853 | 0.935 | 0.973 | 0.980 | 0.950 |

The baseline is now 0.01. In 30 runs with different study seeds on a busy machine, the winner had 0.908 to 0.979 in 29. In the other, the one
confirmed candidate lost, and the baseline was the winner. The test therefore requires 0.833, where it required 0.619.

In 6 of those runs a last-rung release had a noise of 0.032, above the target. Its cohort was the group with the low weight and one other
group. Four were confirmations that lost a group, and two were promotions.

| Option | Worst last-rung noise | Verdict |
|---|---|---|
| Fewer planned evaluations: 9 trials, 2 at a time, or no reported metric | 0.031 to 0.032, computed | The smallest hospital's weight grows only with the square root |
| Groups by size | The same plan | That hospital's group still has the low weight |
| `minimum_total_noise = 0.15` | About 0.027, estimated | It weakens a privacy default to meet a target |
| K = 9 | 0.023 in 10 of 10 runs | Chosen. Every release waits for the slow hospitals. The winner had 0.928 to 0.980 |

Sensitivity at a specificity stays too noisy to tune for at this size, unless the groups are formed by size.
