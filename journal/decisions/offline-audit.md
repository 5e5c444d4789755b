# Naming the tampered record

A hash chain names a changed record only if the attacker leaves the later hashes alone. Whoever holds the
log can recompute them.

| Evidence in the site's ledger | What it names |
|---|---|
| Plan digests, survivors and decisions | The exact record, but only for those fields. A site never learns a total. |
| The hash at each update's position | A range: several records lie between two updates. |
| Also 8 bytes of the hash of every record | The exact record, whichever field changed. |

The last one is used. It adds 8 bytes a record to each site's link and ledger. The prefixes only locate
a change; the full hash of a later update detects it. A synchronization carries at most 256 prefixes, so a
change during a longer absence gives a range. The test changes each record of a real log in turn,
recomputes the chain, and expects exactly that index.

The first version numbered the prefixes from one record too early and failed an honest log. A test
against a log written by hand would have shared the mistake; the test uses a real replica and agents.

A restore from a backup also replaces records that a site has seen. The site accepts that only with a new
roster version, so the audit excuses a mismatch only when a later update of a higher version matches.

## Cost and false alarms

The audit verifies every survivor's signature, since that is the proof that K sites took part. On a
partial consortium run (240 sites, 1,640 records, 39,522 releases) it took 3.5 CPU-seconds, 2.4 of them
for 20,640 signatures. That extrapolated to about 26 s for a full campaign.

All 24 sites passed the audit after `scenarios/small_cluster.toml` with added `wipe_sites`,
`rollback_sites`, `restart_sites` and `disconnect_sites` faults on four sites each.

## A full campaign

`uv run python -m benchmarks.audit` writes a log (96 MB, 5,962 records) and a ledger (22 MB) of 240 sites
and 296,000 releases with the production state and record classes, in 740 rounds with 162,800 real
signatures. It computes no masks, and logs no recommendations, aborted rounds or restarts.

| Change, seconds at a load average of about 50 | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Before, one core | 28.1 | 36.3 | 34.6 |
| Uncharged contributions found by look-up, one core, at the same time | 22.3 | 28.3 | 30.0 |
| Also signatures in threads, 3 cores | 16.4 | 15.9 | 17.4 |

The extrapolation hid a quadratic step: `costs.keys() - evidence.costs.keys()` iterates over its right
operand, which is every charge of the ledger, once per round. The peak memory is 136 MB.

Signatures are 22 of the remaining 28 CPU-seconds, at 0.14 ms each. `cryptography` releases the GIL for
each, and has no batch verification. The other 6 s are serial: decoding, and the folds of the ledger and
the log. Overlapping them with the signatures was not tried, since each verification would then wait for
the GIL.
