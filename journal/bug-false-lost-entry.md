# One false report of a lost entry ends all unfinished trials (open)

Found by the author of [the fix of repeated releases](bug-repeated-releases.md) (a model). After a roster change, one `Hello` with a wrong entry
hash counts as a restore, once per roster version. Log positions are not signed, so the only connected witness of a loss sends the same message.

| Attempt | Result |
|---|---|
| Require two reports in one step | The false report ends nothing, but a restored study with one connected witness does not finish in 2,000 steps |
| Authenticate each position that a site stores | Not built. It changes the protocol and the ledger, and existing ledgers have no such proof |

**Tests.** `tests/virtual/test_lost_entry_reports.py` has both histories. The false report is expected to fail.
