# A rollback that nothing shows repeats a release at a small K

Found in a review (by a model) of the [rules for old disks](../../decisions/old-disks.md). It needs K to be at most half the sites.

**Fixed: a roster that only lost entries had.** The log had version 1, the lost entries version 2, and the kit version 3. The check covered 1 and 3, so K sites of version 2 could all
be absent. When a suspected log skips versions, it now also checks every site that can have served in between, with the lower K of the two known rosters.
That costs up to one more required site per site that was added or revoked meanwhile. A K that was lower only in the lost version is unknown, and a revoked site cannot be asked.
Test: `test_a_release_under_a_roster_that_only_lost_entries_had_is_not_repeated`.

**No fix without an operator's input or a wait: a start on empty disks, or from a snapshot of memory.** Take K sites that have never connected, and replicas with empty disks. In one history the consortium is new.
In the other, K other sites have run a study, and all replicas have then lost their disks. Every process that responds has the same state in both, so either both release or neither does.
For a snapshot of memory, the harmless history is an ordinary pause, in which P4 demands a release.

| Option | Result |
|---|---|
| Every first start awaits n - K + 1 sites | Not built. A consortium of 240 with K = 60 could not begin before 181 have joined, and memory snapshots would remain |
| Trial numbers of a first start come from the clock | Not built. It renames the repetition, and no first study would have a trial 0 |

The two cohorts are disjoint, since a site of the first refuses the coordinator. So the releases differ by at least K sites, and each site pays for one. "At most once" fails, and the second value differs from the first.

**Tests**, expected to fail: `test_k_new_sites_run_a_study_on_an_empty_log_without_a_repeated_release[True]`, whose other case is the first history, and
`test_an_unsuspected_rollback_without_a_witness_repeats_no_release`.
