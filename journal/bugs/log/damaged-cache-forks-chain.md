# A damaged cache forked the leader's hash chain

Found by independent testers of the core and of the clients (models). With one changed byte in `ended-studies/`, `extend` failed, and the
leader went on with a log index that was one too high. The sites stored those positions, and refused every later leader.

## Cause

The state added an entry's hash and then read the cache. The read's error had the class of a refused command, so one `except` took a
half-applied entry for no change.

## Fix

A command has two phases. Converting it, which includes encoding and decoding its record, changes nothing, so any exception fails only the
request. Any exception afterwards, in a step or in a site's message ends the term, and the state is reloaded. Independently, `LogWriter`
releases no message or answer unless the state's index and hash equal the store's.

Snapshots of earlier formats are not migrated: the fold has changed, and the log replaces them.

## Cost

A damaged cache costs one failover and a replay of the whole log on that replica. So does the first start after an upgrade.

## Tests

`tests/coordinator/test_errors.py`
