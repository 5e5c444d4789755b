# A study did not name every site that it had not measured

Asked for with bugs 206 and 207, in which model testers saw a group leave every search unnoticed.

**Cause.** The summary named only the sites that a *confirmed* result lacks, and those behind a provisional reason. A site whose queue was too long has no such reason,
and a result without a confirmation has no missing sites at all.

**Fix.** The summary names the sites that no cohort of the study has had, with their mates. A provisional one also names those that its confirmations did not await.

**Limit.** A group whose members have all been in some cohort counts as measured, even if it was split in each.

**Test.** `test_summary_names_the_sites_that_a_provisional_result_has_not_measured`.
