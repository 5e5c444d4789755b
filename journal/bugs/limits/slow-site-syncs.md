# A site with syncs of 0.4 s fell further and further behind

Bug 207, found by an independent tester of slow parts (a model). A study that needed the site had at most 6 releases in 100 s, and abandoned 4 to 7 evaluations, while another study ran.

**Cause.** A write of the site synced its ledger, and then the file of each round that had ended or begun, one after another. A slow write let more rounds arrive, each of which added two syncs to the next write.
So the lag grew whenever the leader made more than about one round per second.

**Fix.** All files of a write are synced concurrently, and a new round overwrites the file of an ended one, which also erases it. A write takes one sync's time for up to 16 files. The script has 41 releases, and no abandonment.

The order of ledger and secrets was never needed: nothing is sent before both are durable, and unsynced entries already let the secrets precede the ledger.

**Not tried.** One file for all rounds needs one sync too, but changes a stored format.

**Limit.** The leader still paces rounds by the K-th fastest site, and awaits no site that lags by 5 s.

**Test.** `test_a_backlog_of_rounds_costs_one_concurrent_sync_per_file`.
