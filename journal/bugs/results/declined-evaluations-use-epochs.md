# Declined confirmations used up `max_epochs`

**Found by:** an independent tester of studies' endings (a model), with real processes.

**How it showed:** In a trainer outage of 7 s the sites declined both confirmations. The study completed after 27 of 45 epochs, with an unconfirmed 0.6 instead of the baseline's 0.9.

**Cause:** `Study.end_trials` refunded a cancelled evaluation's privacy charge, but not its epochs.

**Fix:** It also refunds a cancelled confirmation's epochs while the study has not ended. An abandoned one still counts, since sites may have trained it until its deadline.

**Failed attempt:** The first fix refunded every cancelled evaluation. Another independent tester (a model) suspended two of four sites, and a healthy one trained 54 of 45 epochs.
With six failovers in the outage, in virtual time, it started 68 of 12. Cancelled trials therefore count again.

**Open:** A site that accepted a confirmation which the others declined can train it until the cancellation, and `max_epochs` omits that. Each new leader offers it again:
with those six failovers, a site starts 40 of 12 epochs. The log does not say which sites trained it, and counting it brings back the wrong result, which is worse.

**Tests:** `test_declined_confirmations_do_not_use_up_max_epochs`, and `test_a_healthy_site_stays_within_max_epochs_while_others_decline`, whose case of confirmations is an expected failure.
