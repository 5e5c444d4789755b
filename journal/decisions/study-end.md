# One result per end, and progress

## Problem

After a cancellation, the search's last answer could still change the recommendation, while the sites had been
told of no winner and had deleted their models. An extension replaced a confirmed result by an estimate at once.

## Options

| Option | Result |
|---|---|
| End in two records: stop, ask the search once more, then name the winner | Not built. It uses the last release, but a cancellation then depends on a search worker, and needs another state that survives a failover. |
| **The end record makes the logged recommendation final** | One record. A release of the last moments stays in the export, but not in the result. Sites without the winner's model train it. |

During an extension, only a confirmed result replaces a confirmed one, so the researcher sees what the sites export.

## Progress

Finished trials are a poor measure, because trials wait until the end for a possible promotion. In a scripted
study of 24 trials, 6 had finished when 98% of the planned epochs had been assigned. Studies of 12 to 600 trials
ended at 98 to 112% of their planned epochs, so progress is the released fraction of those, at most 0.99 before the end.
