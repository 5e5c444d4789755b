# A restored ledger met the killed agent's WAL

Found by a tester (a model). SQLite applies any valid `-wal` file to the database beside it. A backup that was copied over a killed agent's ledger became
"malformed", and the failed start then merged the WAL into it.

| Option | Result |
|---|---|
| Only document the restore | The mistake is the obvious way to restore a file |
| A token in the file and beside it | A backup from the same run has the same token |
| **Verify the file with and without the WAL** | Chosen. If it is intact only without, the WAL is renamed to `-wal.foreign` |

**Cost.** A start after a kill reads the whole ledger once: 0.34 to 0.43 s per 100 MB, from the page cache.

**Test.** `test_a_killed_agents_wal_applies_only_to_its_own_ledger`.
