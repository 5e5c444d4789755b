# A damaged archive stopped a healthy replica

Found by an independent tester of the core (a model). A lagging replica exited at every start, because the first peer served a page with one
changed byte.

## Cause

Any broken page counted as divergence, and a replica served its archive unchecked.

## Fix

A page that fails the check is dropped, and the next peer is asked. Every read of a log file is verified, including the hashes that sites
are told. The damaged replica reports that, and [repairs itself](corrupt-replica-exits.md).

## Cost

A replay hashes each entry twice.

## Tests

`test_a_damaged_archive_stops_only_its_own_store_and_is_repaired`
