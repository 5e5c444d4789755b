# Waiting trials, confirmations and the end of a study

## Problem

The leader decided each release in the record that released it, under a quota per rung. A promotion therefore opened the
next rung without admission, and the search could not come back to a trial that later results made look good. The planner
depended on those quotas. The API chose its notice by the first words of a study's end reason.

## Decisions

| Question | Options | Chosen, and why |
|---|---|---|
| Which releases wait | Only doubtful ones, with the rest decided in the leader from cached forecasts; all | All below the last rung. One path, and every promotion passes admission, which fixes its deadline. It costs one worker round trip per rung. The other option was not built. |
| Where they wait | Flagged rows among the open evaluations; a second table | A second table of the same type. Every scan of the scheduler would otherwise need the flag, and one forgotten mask would abandon a waiting trial at its old deadline. |
| The privacy bound | Counts per rung; one sum | The planner fixes the noise per rung from nominal halving counts, and one budget for the sum of 1 / noise^2. The search spends it freely, and the driver drops steps beyond it. |
| Confirmations | Promote a candidate through all rungs again; a new trial at the last rung | At the last rung: one release instead of four. They come on top of `trial_count`, or a study of 6 trials would lose a third of them. |
| What a request carries | All results; changed rows | Changed rows. With cohorts, 5,000 trials at 240 sites are 1.7 MB by calculation, which 40 studies would have the leader copy several times a second. A worker that lacks the base asks for everything, and gets the warm-start sources with it. That also fixed their loss at a worker's restart. |
| Many studies | Drive all; a bounded set | 64 per dataset or one per 4 sites, by priority and age. A fixed 64 held `thousand_sites` to a third of its studies. The set changes only when a study changes state. |
| Concurrency | Exempt evaluations that wait for slow groups; strict | Strict. `concurrent_trials` is documented as an upper limit. |

## Ending on failures

A streak of failures pauses new trials, and ends the study only when nothing is open, so a late release resets it. The
streak is part of the log's fold, and survives a failover. Its limit grows with the study's earlier failures per release:
with 90% of the settings failing, 20 in a row has a probability of 12%. Failures of resumed trials have a streak of their
own, which names the checkpoint as the cause.

Format 1 logs have only the sentence. Three causes shared one state there, so those studies have no `EndReason`, rather
than one parsed from prose.
