# A prune awaited a site of another dataset

Found by [a review of the checker](../../decisions/checker-changes-review.md) (by a model). An outage or a restart of a site outside a study's dataset delayed the study's prunes and its end by up to 16 s.
The leader awaited the lease of every site, although a site declines each study of a dataset that its roster does not give it.

A prune now awaits only the dataset's members. A former member can still run under the previous roster, with a lease from before the change. So a study that is older than the roster
awaits every site for the first lease of a term or a roster. The log does not say which site restarted last, so a failover within one lease of any restart still delays all prunes.

Tests, in virtual time: `test_a_site_outside_the_dataset_delays_no_prune`, `test_a_prune_awaits_no_replaced_process_outside_the_dataset`, and
`test_the_members_acknowledgements_do_not_end_the_lease_of_a_revoked_site`, which fails without the rule for former members.
