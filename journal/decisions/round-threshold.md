# A share threshold per round

## Problem

[The threshold 2K - n](share-threshold.md) allowed for n - K absent sites in every round. So a coordinator that only reads, with 2 of 6 or 76 of 240 colluders or their stolen `round-secrets/`, could read every noised score. In 0.4.0 it needed K.
A reviewer (a model) listed that as a regression of the default.

## Design

If H sites have stored a round's shares, any K sites include H + K - n of them. That is the highest threshold that keeps P4, and it is K when all sites are present.

- The leader must choose t before it knows H. It expects the sites that it invites, less the most of them that were late in any of the last 32 phases of a preparation. `RoundOpened`, `Open` and the plan state t.
- A preparation completes only with enough holders for its t. It awaits late sites that still respond, for at most the hard timeout, and is otherwise aborted. The same check applies to a round that a new leader resumes.
- While a study runs and no round is prepared, new rounds get the least t, because an abort would then delay the next plan. So the first rounds after a cold start or a failover have it.
- A site raises t to the roster's least one, and caps it at K. Packing and the escrowed layers follow the least t, so no stored form changes. A plan of an earlier format has 0, and so the least t.

## Argument against P0 and P1

1. The former arguments need only that t exceeds c, or c + 7 if packed, and that K sites confirm one statement. The first holds by the lower bound, and the quorum is unchanged.
2. t decides whether a pair's keystream *is* a share or *encrypts* one, and the two uses cut it differently. A holder with another t than its dealer would reveal keystream of the wrong secret. So t is part of the context of every key of the round.
3. A session still deals once per round id: a second `Open` with another t gets the first escrow.
4. The plan's digest covers t, and a site refuses a plan with another t than its own. A restarted holder has not stored t. Its MAC keys depend on it, so only sites with its t confirm to it by MAC, and its shares of any other dealer are independent of that dealer's secrets.

`witness_attacks.py` has four attacks on these points, and the random adversary draws a threshold for each round.

## Options

`experiments/share_threshold_rules.patch`, against 3c62c8f7, has the prototypes. Each ran 143 tests of rounds, and seeds 500,000 to 500,199, of which none failed under any rule.

| Rule | Plans at t = K, and at 2K - n | A site restarts before its shares, and K needs it after the commit | A site joins after the commit, and K needs it | Two disks are lost after the commit, and K needs both |
|---|---|---|---|---|
| 2K - n, as in 0.5.0 | None; all | Released | Released | Released |
| K, as in 0.4.0 | All | Lost | Lost | Lost |
| A floor of 4 | Only up to 6 sites | Not run; it is t = K there | Lost | Lost |
| From the invited sites, whoever acknowledges | 81%; 15% | Lost | Released | Lost |
| **From the expected holders, and a short preparation is aborted** | 65%; 25%, before the fallback | Released | Released | Lost |

Those seeds have many faults. The last column is outside P4, which lets a site restart only on its own disk, and no t above 2K - n can pass it. Privacy outranks it.

Rejected on paper:

- **t = K, with session keys on disk**, so that an absent site can take its shares after a restart. A stolen disk would then open all recorded rounds of that session.
- **t = K, and dealers publish the absent sites' shares.** It needs no estimate, but a site that drops out must have published before, which takes a third round trip in each preparation.

## Measurements

Real processes on 32 cores, with K = 160 of 240 unless a row says otherwise. Each figure is one run, so small differences are noise.
The first two rows are from before both corrections of aborts under "Wrong guesses", and the others from before the second.

| | Before | Now |
|---|---|---|
| `campaign.toml`: duration; latency at p50 and p99 | 220 s; 2.87, 5.08 s | 217 s; 2.79, 4.96 s |
| Its bytes per site; the replicas' CPU time | 9.9 MB; 280 s | 9.0 MB; 272 s |
| With 2% loss: releases per second in the first 20 s, and after; p99 | 850 to 920, 1,563; 8.0 s | 1,010, 1,507; 8.1 s |
| `near_k_with_dropouts`: duration; p99; excused abandonments | 145 s; 12.9 s; 37 | 150 and 161 s; 11.5 and 18.1 s; 27 and 41 |
| 1,000 sites: p99; failover | 12.4 to 16.7 s; 4.7 to 7.8 s | 13.9 s; 6.4 s |

No run broke a promise. The bytes fall because more holders derive their shares. Near K the campaign was 3 to 11% longer, and 9% in virtual time.

The final rule, in virtual time:

| | Plans | At the least t | At K | Duration, and with 2K - n |
|---|---|---|---|---|
| `near_k_with_dropouts` | 183 | 4% | 74% | 149 s, 140 s |
| `short_deadline_failover` | 197 | 10% | 43% | 150 s, 159 s |
| Seeds 500,000 to 500,149, where 2K - n is below K | 819 | 45% | 44% | |

Of 2,000 new seeds, 15 failed with this rule and 15 on its parent, 13 of them the same. Of 400 more, 7 failed, and those fail on the parent too.
The seeds' runs are short, and start with a running study, so the fallback applies to many of their rounds. On real processes, 16 of 48 sites that left one by one cost none of 26 evaluations, while t fell from 32 to 16.

## Costs

- A committed round tolerates fewer lost disks and faulty holders when only about K sites respond (`test_sites_with_empty_disks_complete_the_quorum_as_witnesses`, expected to fail above the least t).
- A site that fails during a preparation aborts the preparations then in flight. Rounds that are already prepared stay usable.
- **It does not help against a dishonest coordinator**, which can ignore n - K sites or simply state the least t. No protocol that keeps P4 [protects each site](share-threshold.md#whether-the-former-margin-can-return) against it and 2K - n colluders.

## Wrong guesses

- The prototype aborted a short preparation at once. That cost nothing in virtual time. On real processes with 2% loss, the first 24 rounds were never planned, instead of 9, and the first plan came after 10.1 s instead of 6.5 s:
  while plans are overdue a phase ends early, and every site acknowledged within a further 1.5 s.
- Awaiting late sites seemed enough. But a site that failed during the very first preparations aborted all of them, which cost seed 7 a deadline of 5 s, and made retries bunch. A tester (a model) found worse: while 16 of 48 sites left one by one, 12 to 15 of 17 preparations aborted on real processes, and in virtual time no plan came for 21 s. Hence the least t without a prepared round.
  With it, seven such schedules abandon nothing, and their plans have the same gaps as with the least t throughout (`tests/virtual/test_departing_sites.py`).
- Subtracting the recent number of late sites counted a site twice once it had disconnected, and gave 2 instead of 3 at 6 sites.
