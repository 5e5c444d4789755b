# A connected site that declined a study was named offline

**Found by** a tester (a model). One of 12 sites lacked the study in `allowed_studies`. The result said "too many sites were offline", and advised `study confirm`, which spent budget and changed nothing.

**Cause.** The result rule has one status for every site that took no part. That is right for its decision, but the views named the status, and not the cause.

**Fix.** The views take the cause from the declines that `study failures` already shows. Such sites are `declining_sites`, and if they are the only reason, the notice advises no repeats. The rule and the log are unchanged.

**What remains.** A site that once declined, as in a suspension, and was offline at the confirmation, is named as declining. The reason's code stays `offline_sites`.

**Test.** `test_a_declining_site_is_not_named_offline`.
