# An `extend` soon after a restore was acknowledged with too small a share

A lead of an independent tester of the operator's tools (a model), who saw it once. It repeats on real processes if `extend` comes before
the sites' restart: the study ended as `budget_exhausted` after 17 of 40 trials. The same command after their restart gave all 40. `confirm` had the same bug.

**Cause.** An extension's `budget_fraction` covers what the log says that the study has spent. Sites count the lost releases too, and report them
only once they run the new roster.

**Fix.** Both commands are refused for a planned study from before the restore until K sites have joined under that roster, and their reports are
logged. A site's first barrier answer follows its report, so the leader waits for that.

**Rejected.** Raising the share when the reports arrive would spend more than the user was told, and race with the declines under the old share.

**Cost.** The user repeats a refused command. A restore adds up to one record per site, and snapshots list the sites that have yet to report.

**The first fix was incomplete**, as its author (a model) noted. Only the leader knew who had answered, and only under the first roster, so a failover or a second roster
ended the wait. Now each site's first report or answer after a restore is logged, even if it is empty. `create` had the same mistake: it accepted a `budget_fraction` that
lost studies had spent. It now waits for the same reports.

An independent tester (a model) then showed that K reports can lack the smallest site, whose spending sets the share. An extension now assumes that a site without
a report was in as many releases as any other. Awaiting it would let one absent site block the command.

**Tests.** `test_an_extension_covers_the_lost_releases_of_a_small_site_that_reports_later`, `test_the_first_accepted_extension_after_a_restore_finishes` and `test_creation_after_a_restore_awaits_the_sites_charges`.
