# An exported log shows a site the other sites' profiles (open)

**Found** during the fix of [the weights](bug-weights-reveal-record-counts.md) (by a model). A site that audits the coordinator gets an exported
log. It can then read every site's budgets, trainers and declared record counts, which other sites are promised not to see. It sees no score.

**Cause.** `SitesJoined` records hold the profiles, and `audit` needs every record to verify the hash chain.

**No fix was tried.** The chain would have to cover salted digests of the profiles, so that an export can omit them. That is a new log format, and
would not protect existing logs. It would have to cover `ChargesReported` too, since a charge and its noise give the record count. An export that
merely blanks those records breaks the chain at each: a hash that the site saw would then vouch for no record before the latest blanked one.

**Test.** The expected failure `test_an_exported_log_has_no_profile_of_another_site`.
