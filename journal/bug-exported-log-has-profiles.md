# An exported log shows a site the other sites' profiles (open)

**Found** during the fix of [the weights](bug-weights-reveal-record-counts.md) (by a model). A site that audits the coordinator gets an exported
log. It can then read every site's budgets, trainers and declared record counts, which other sites are promised not to see. It sees no score.

**Cause.** `SitesJoined` records hold the profiles, and `audit` needs every record to verify the hash chain.

| Attempt, on a log of 107 records | Result |
|---|---|
| Blank the other sites' profiles in the export | `audit` reports that record 2 was rewritten |
| Also let `audit` resume the chain from the stored hash of each blanked record | The honest log passes. But any record can then be replaced by a blanked one: `audit` missed 43 of 105 such deletions, among them releases and decisions. |
| Let the chain cover salted digests of the profiles, so that an export can omit them | Not built. It would work for new logs, but changes the chain's definition, needs an export per site, and cannot protect the profiles that a log already has. It must cover `ChargesReported` too, since a charge and its noise give the record count. |

**Test.** The expected failure `test_an_exported_log_has_no_profile_of_another_site`.
