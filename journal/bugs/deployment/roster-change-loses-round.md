# A roster change abandoned a committed round

Found by an independent tester of the core (a model). All processes restarted with a reissued roster just after a commit, 12 minutes before
the deadline. The sites had the shares on disk, but refused a leader with the old roster. It also failed 5 of the first 500 seeds.

## Fix

While a leader finishes the old roster's rounds, its `Lead` carries that roster. A site with a newer one answers `HeldRounds`, and then only
confirms and reveals stored rounds, under the usual rules. The leader's 10 s timeout starts once K sites run the new roster, because no study
could run earlier. Draining the rounds at SIGTERM was rejected: it would not cover a kill.

## Privacy

No new secret is stored. A round's secrets end with the public digest of its roster, so a site decodes only a roster that it has itself accepted and
used for that round. A coordinator cannot lower K or change the groups. The site refuses once its ledger has followed the new roster, so it never finishes a round
whose evaluations it may have repeated under new ids. It therefore reveals only what it would have revealed just before its restart.

## Left

Share holders that return over 10 s after the first K sites come too late, since all studies wait meanwhile. Each term starts that timeout again.
Secrets that 0.3.0 stored lack the digest, so upgrade and change the roster in separate restarts.

Tests: `test_sites_finish_a_committed_round_under_the_next_roster` and `test_sites_reveal_nothing_under_a_forged_former_roster`.
