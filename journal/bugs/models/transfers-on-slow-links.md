# Uploads and copies never finished on slow links

A tester (a model) found both (bug 192). Six workers on one link of 2 Mbit/s sent 38 MiB and attached nothing. Replicas on links of 5 Mbit/s never copied a file of 2 MiB.

**Cause.** Chunks had fixed sizes. An upload's 256 KiB outlasted the 5 s in which a response must start. A replica's 1 MiB delayed the status checks on its connection beyond their 1 s, which cancelled the call.

**Fix.** `ChunkSizer` starts at 16 KiB, and sizes a chunk to add 1 s to an upload's round trip, or 0.2 s between replicas. A replica has one chunk in flight for all files. A request's timeout grows with its body.

A failed transfer or a full disk also counted as a lost file, so a replica answered 404, or reported itself ready. A file is now lost only by the peers' answers, and readiness needs every peer's.

**A wrong first version** took the lowest round trip for good. A busy peer then looked like a slow link, and chunks stayed at 2 KiB. The smallest chunk now measures it anew.

**Cost.** A transfer needs four to six more round trips to reach its full chunk size. On loopback, `evaluate` of two files of 20 MB took 5.7 to 8.1 s, against 5.5 to 5.8 s for 0.5.0 (three runs each, on a busy machine).
A silent replica delays a full chunk's failover by 16 s. An upload still starts again after a failover.

**Tests.** `tests/shared_models/test_slow_transfers.py`.
