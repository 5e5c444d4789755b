# An exported log showed a site the other sites' profiles

**Found** during the fix of [the weights](../budgets/weights-reveal-record-counts.md) (by a model). A site that audits the coordinator gets an exported
log. It can then read every site's budgets, trainers and declared record counts, which other sites are promised not to see. It sees no score.

**Cause.** `SitesJoined` records hold the profiles, and `audit` needs every record to verify the hash chain.

| Attempt, on a log of 107 records | Result |
|---|---|
| Blank the other sites' profiles in the export | `audit` reports that record 2 was rewritten |
| Also let `audit` resume the chain from the stored hash of each blanked record | The honest log passes. But any record can then be replaced by a blanked one: `audit` missed 43 of 105 such deletions, among them releases and decisions. |
| Let the chain cover salted digests of the profiles | Kept. |

**Fix.** The leader logs a random salt with each profile, and with each `ChargesReported`, since a charge and its noise give the record count.
An entry's hash is that of its redacted form, in which a digest stands for each salt and its values. So `export-log --site` redacts the other
sites' values in the client, and every hash stays the one that the site saw. A payload counts as such a record only if its parts give back every
byte, so any damage still changes the hash. `audit` refuses an export that omits the auditing site's own profile. Replicas, backups and restores
refuse any redacted entry, because they would forget charges.

**What remains.** Ledgers hold the hashes of earlier releases' entries, which cover the profiles' bytes. Nobody can verify those without the bytes,
as the first two attempts show. An export also shows `StudyCreated.outlier_indices`, and the evaluations whose failure a site paid for.

**Cost.** 18 bytes per profile or report in the log (format 4), one shallow decoding per hashed entry, and one export per auditing site.

**Tests.** `test_an_exported_log_has_no_profile_of_another_site`, which runs a real replica and both commands, and the tests after it.

**The earlier entries are a limit.** A site's only trusted value is the hash of its last entry. To trust any entry before a profile of 0.3.0, it must recompute SHA-256 over that profile,
whose hash has no inner digest that could stand for it. An export can therefore have the bytes, or leave that entry and all before it unverified. The second is no default:
ledgers do not record where format 3 ended, so a coordinator could declare any entry an old one, and cut all history before it out of the audit. A proof of the hash's preimage in zero knowledge
would do both, but is a cryptographic primitive that we do not build. Rewriting the log would change the hashes that P3 rests on.
A ledger's hash prefixes could anchor the entries on both sides of an omitted one, but not its type, so the second attempt's undetected deletions would remain.
The expected failure is `test_an_export_omits_the_profiles_that_an_earlier_release_logged`.
