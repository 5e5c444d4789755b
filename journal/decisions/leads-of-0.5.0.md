# What became of the testers' leads on 0.5.0

Three testers and a review of the design (all models) listed suspicions that they had read in the code, or seen once. Each has its outcome here.

| Source | Lead | Outcome |
|---|---|---|
| Clients' history | `enqueue` into an archived study commits, and then fails at the followers | [Fixed](../bugs/log/enqueue-into-archived-study.md) in the fold |
| | A paused follower delays model downloads by 20 s | Not reproduced in two runs: the longest gaps were 8 and 10 s, against 13 and 7 s without the pause. By the code, only a download that starts before the site drops that follower, after about 12 s, waits once and moves on |
| | An external study exceeds `trial_count` after a restore | [Fixed](../bugs/results/stuck-requests.md) |
| | `enqueue` ignores higher limits; `wait_reason` is wrongly `slots`; a failed job blames checkpoints | [Fixed](../bugs/results/misleading-waits-and-ends.md) |
| | The webhook drops events beyond 1,000 | [Fixed](../bugs/interfaces/webhook-drops-events.md) |
| | The test proxy misses gRPC's sockets | [Fixed](../bugs/testing/partitions-miss-grpc-sockets.md) |
| Connectors | A joint study fills the store | [Fixed](../bugs/models/study-fills-store.md) |
| | A trial that fails at a late rung escapes the quota | [Fixed](../bugs/budgets/holdings-omit-charges.md) |
| | The result pools two files of a rival | [Fixed](../bugs/models/result-pools-two-files.md) |
| | A replica that cannot store a file answers 404 | [Fixed](../bugs/models/replica-cannot-store-model.md) |
| | `extend` gives a request no new attempts | [Fixed](../bugs/results/stuck-requests.md) |
| | The worker drops metadata, and exits at its fourth failed job | Fixed: [metadata](../bugs/models/worker-drops-metadata.md), [exits](../bugs/models/worker-exits-needlessly.md) |
| | Each failover reserves all jobs for 30 s | [Fixed](../bugs/models/job-order-and-leases.md) |
| Operator's tools | A lost study counts towards no quota | [Fixed](../bugs/budgets/lost-study-has-no-owner.md) |
| | A second restore repeats the `webhook-id` | Fixed: the alarm takes the id of the next entry, with [its time](../bugs/interfaces/webhook-drops-events.md) |
| | `ShareRaised` ignores the quota | [Fixed](../bugs/budgets/holdings-omit-charges.md) |
| | Revoked sites keep every later share provisional | Harmless, by reading: only active sites delay a command, and a provisional share rises only to what the reports require, within the quota |
| | The rollback check counts old roster indices | [Fixed](../bugs/log/replaced-keys-block-check.md) |
| | A damaged kit ends an agent at a download | [Fixed](../bugs/models/site-cannot-download.md) |
| Review | A request hangs; a comparison without files never ends | [Fixed](../bugs/results/stuck-requests.md) |
| | Five rules for a study's room, and three for its spent share | Fixed: [one computation](holdings.md) |
| | Deadlines omit `scoring_seconds` | The checker has it now (read). Two estimates of the leader still omit it, and neither sets a deadline |
| | A site answers pings but no barrier | [Reproduced and fixed](../bugs/interfaces/silent-sites-blame-the-search.md) |
| | The extension is read at position -2 of a tuple | The driver has an attribute for it |
| | Offers' timeouts and dropout streaks restart with each leader | [Fixed](../bugs/rounds/offer-timeout-restarts.md) |
| | The counts of refunds restart with each leader | Unchanged. By reading, a failover costs at most three more waits before the study ends. [The count itself](../bugs/budgets/refunds-end-study.md) is a known issue |
| | Errors in background tasks or shared planning end terms or replicas | [Fixed](../bugs/log/error-in-one-study.md) |
| | A failed training worker is not restarted | [Fixed](../bugs/trainers/stopped-worker-is-not-restarted.md) |
| | Unreplicated fields of `Study`; code for old formats in live paths | Style, and unchanged |
| | Two rules for t = K also run elsewhere | Unchanged, and not run. By reading, both only delay or repeat a round while its deadline allows a retry |
