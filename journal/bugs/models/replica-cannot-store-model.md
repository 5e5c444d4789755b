# A study blamed its workers when the replicas could not store a model

**Found by** a developer (a model), as a lead. With an unwritable `models/` at the only replica, or at both followers, the study said "Waiting for `blindtune worker`". It sent no `study.stalled`, and ended at `max_seconds` without a trial.

**Cause.** Only the worker got the error. Since it stayed alive and retried, the leader saw an ordinary wait for a job, which is no outage.

**Fix.** The leader logs why an upload failed, and keeps that for 30 s, or until another one is stored. A disk's error counts, as do the store's size limit and the refusal of too many followers. A study with a worker, pending jobs and no open evaluation is then in an outage, and names the cause. On real processes, both cases now send the event, and end with all 8 trials.

**A tester of the operator's tools** (a model) found the rest. A leader whose `models/` was full or read-only kept leading, although its two followers could have served, and `status` exited with 0. Every upload needs the leader's copy. Such a replica is now not ready, and ranks below the others that can serve the same studies, until a probe of 1 MiB succeeds. A timeout instead of the probe was rejected on paper: with three full disks, the leadership would rotate forever.

**Cost.** The leader does not know which study an upload is for. So a study whose worker is still training also has an outage meanwhile. A follower knows only that there is an outage, and says so.

**Tests.** `test_the_leader_knows_why_an_upload_is_not_stored`, `test_a_leader_that_cannot_store_models_is_not_ready_and_is_outranked`, and two in `tests/shared_models/test_jobs.py`.
