# The release path, and a failover at 1,000 sites

## A failover's handshakes

On separate machines, 5.2 s of a failover at 1,000 sites went to `Sync` and the repeated reports. A profile of the real leader core in the virtual-time model, with 80,000 open evaluations, showed that the cost is CPU time and not bytes. Each site repeated 41,000 to 47,000 ids.

| Change | The leader's seconds before | After |
|---|---|---|
| `Lead` lists the open evaluations, and `Hello` answers with a bitmap, which the leader applies with one array operation per site | 0.9 to 1.4 (3.9 on the separate machines) | Within the next row |
| The step that builds every `Sync`. It searches only the charged rows, and now also applies the bitmaps | 0.35 to 0.43 | 0.39 |
| A session that the log has is not verified again | 0.23 to 0.30 | Below 0.02 |
| Together | 1.6 to 1.9 | 0.4 |

The gateway passes 10 MB of bitmaps instead of 376 MB of ids. `Lead` grows to 20 kB. `Hello` also has the digest of the site's session table, so a returning site is not sent that again (23 kB at 240 sites). Forgetting a returning site's reports no longer recounts all other sites'. Neither was timed.

The bitmap removed one message, and so shifted the network's random draws. Seeds 84020608 and 87035839 had passed by chance, and fail again. Over other draws they failed in 13 of 24 and 10 of 20 runs before, and in 18 and 9 after.

Not built:

- **A `Sync` of differences.** Its 44 kB take 0.18 s of a link. Omitting the largest assignment would save 0.08 s, and the checkers read a `Sync` as a snapshot.
- **The table's digest in `Open`.** A new leader without a planned round sends 101 kB to each site, but while the downlink awaits `Sync` anyway.
- **`Hello` in the WebSocket's upgrade request.** A cut site returns after 3.5 round trips (TCP, TLS, the upgrade, `Lead` and `Hello`) and a backoff: 2.5 s, **which is unchanged**. This would save 0.6 s. But the lease and the bound on the leader's clock run from `Hello`, and would be two round trips older.

`thousand_sites.toml` in virtual time, one seed, with the random sampler, timers of 0.1 s and the leader killed at 160 of 170 s. The second column also has [packed shares](packed-shares.md), half the interval of rounds, and the continued rounds of a new leader.
These runs charge a `Sync` its measured 0.4 ms, and no time for a report's ids, so they understate the first column.

| Seconds | Before | Now | Goal |
|---|---|---|---|
| Release latency before the kill; p50, p99 | 4.2, 7.6 | 4.0, 6.7 | p99 of 6: **missed** |
| p99 of the whole run | 11.3 | 7.6 | |
| From the kill to a release | 5.4 | 3.8, of a committed round | 6 |
| To the release of a new plan | 5.4 | 5.4 | |

The new leader's first plan leaves 1.5 s earlier. But it shares the links with a committed round's confirmations and three escrows.

## Where the latency goes

`python -m benchmarks.release_path DIRECTORY` splits a real run. These are means in virtual time:

| Seconds | Reference campaign | Its slowest 2% | 1,000 sites | Their slowest 2% |
|---|---|---|---|---|
| From the cohort's last training to the last report of any site | 0.50 | 1.23 | 0.93 | 3.83 |
| Until the plan | 0.32 | 0.59 | 0.90 | 1.96 |
| The round | 1.74 | 1.81 | 2.30 | 2.42 |

The round is regular, and its floor with the slow links is 1.35 s. **The tail is the closing rule's wait** for groups that then stay incomplete: every report renews it, also one that completes no group.
Counting that wait from the last completed group [gains nothing](#the-closing-rules-wait). The reference campaign's p99 is 3.5 s in virtual time; its real runs add the queue of 240 sites for 32 cores.

The leader's profile at 240 sites is flat: reports and barrier answers take about a third, offers and advice a third, and plans an eighth. A step with offers and a plan takes about 0.1 s, so no single change there gains more.

## Plans ahead of offers

On real processes, a round's latency grew by 0.2 s per 1,000 evaluations. The model lacked that, because it charges the leader nothing for an offer or a planned evaluation. The runs below add 60 and 38 microseconds, and then resemble the real ones.

With 2,000 or more open evaluations, a step that has a plan or a commit now ends at once. The offers follow each plan in a step of their own, so they have left the links when the commit is due.

The reference campaign's first 45 s in virtual time, with the random sampler and three seeds:

| | Releases a second | Mean latency, s | p99, s | Slowest tenth of the sites, by rung |
|---|---|---|---|---|
| Before | 2,599, 2,642, 2,657 | 2.83, 2.87, 2.75 | 3.79, 3.85, 3.69 | 75%, 70%, 57%, 46% |
| **Plans and commits first** | 2,696, 2,680, 2,650 | 2.68, 2.65, 2.65 | 3.71, 3.66, 3.74 | 74%, 69%, 56%, 44% |
| Also a closing timeout of 0.62 round trips, not 0.5 | 2,700, 2,646, 2,616 | 2.65, 2.64, 2.69 | 3.75, 3.56, 3.81 | 74%, 69%, 57%, 46% |

On real processes that gained little at first. The plan left only after its append, whose end waited for the event loop, which the offers' step was blocking. **That step now awaits the append**, for at most 0.25 s.
These runs have 240 real sites on 32 cores, and two seeds. The first figure of the first row had a busy host.

| | Releases a second | Latency before the faults: p50; p99, s | p99 through 110 s | A plan's append at p90, ms | Slowest tenth, by rung |
|---|---|---|---|---|---|
| Before | 2,238, 2,329 | 3.43, 3.23; 5.50, 4.32 | 6.2, 6.0 | 137, 63 | 75%, 68%, 53%, 37% |
| Plans and commits first | 2,455, 2,396 | 3.08, 3.18; 4.32, 4.32 | 5.9, 5.8 | 102, 108 | 73%, 67%, 53%, 41% |
| **Also awaiting the append** | 2,408, 2,476 | 3.07, 2.99; 4.24, 4.04 | 5.7, 5.6 | 38, 32 | 73%, 67%, 54%, 40% |

One run of each row also had a faster failover, which affects only the fourth column. The closing timeout stays. **The goals of 3.5 and 5.5 s are missed.**

The other variants lost. Most are in `experiments/release_path_variants.patch`, which applies to 8bfc3297. Real figures are one run each of 55 s, with 240 sites on an otherwise idle machine of 32 cores; the former order gave 2,314 releases a second and a p99 of 4.66 s.

| Variant | Virtual time | Real processes |
|---|---|---|
| A round every 0.3 s, not 0.53 s | 4% more releases, 0.03 s less latency | 2,271 and 4.61 s. The sites' queue for the cores kept the interval at 0.5 s |
| Split members give the margin, instead of a wait for more whole groups | No change | 2,304 and 4.58 s, with a round every 0.4 s |
| Also offers at most 1.2 times as fast as the recent ones, not 1.5 | 3% fewer releases | 2,263 and 4.37 s |
| Offers in phase with the releases | 0.05 s more latency | |
| Ready evaluations get their deadlines first | No change. The slow round after 5 s, whose evaluations awaited the first measured capacity, was the reason to try it | |

**Wrong guess: the sites' cryptography is the lever.** A round of 1,500 evaluations costs a site 8.7 ms, about a quarter of its time, and no function has a seventh of that.

## The closing rule's wait

`python -m experiments.closing_rules` simulates only the training times. For 1,000 sites it reproduces the real wait for a plan, which was 3.0 s at the median and about 7 s at p99 with 0.5 s of links and steps.

| The timeout counts from | Wait at 1,000 sites: p50, p99 | Closes after | Slowest tenth | The same at 240 sites, with trainings of 4 s |
|---|---|---|---|---|
| **The last report** | 2.3, 6.4 s | 116 s | 16% | 1.2, 2.6 s; 10.5 s; 68% |
| The last completed group | 2.0, 3.3 s | 104 s | 2% | 1.1, 1.5 s; 9.0 s; 32% |
| The same, twice as long | 2.8, 4.1 s | 109 s | 6% | 1.5, 2.0 s; 10.4 s; 63% |
| Three times as long | 3.7, 4.9 s | 116 s | 17% | 1.0, 2.5 s; 11.2 s; 78% |

At an equal share of the slow sites, an evaluation closes at the same time. The p99 falls only because the latency counts from the cohort's last training, and the median rises for it. So the rule stays.
In the reference campaign, the unchanged timeout from the last group took the p99 from 3.52 to 3.29 s, and with a longer one the slow sites' share of the last rung still fell from 45% to 30%.

## Sites that go silent

When 30 of 240 sites were cut, three rounds were aborted, and their retries and all other evaluations then awaited those sites until 4.1 s after the cut. That avoids split groups after a brief disconnection.
But with more than K / 3 whole members beyond the margin, split members cost next to no exposure. Such a partial evaluation now closes without the silent sites, if it has over 64 whole members. Its effective size is then about 115 instead of 205.

Over the 18 s around a cut, with three seeds, the mean latency fell from 3.4, 3.5 and 3.3 s to 2.9 s, and the retries that waited from about 2,500 to 500. The whole campaign's p99 did not move, since the failovers set it: 5.70 and 5.81 s against 5.64 and 5.88 s in virtual time.

## Refilling the slots sooner, again

On 32 idle cores, a slot of `concurrent_trials` was empty for 10% of the time, and in the release path for 46%. The model agrees: 14,400 of 16,000 are open.
These are the releases in the reference campaign's first 32 s, in virtual time with the random sampler, and 40 and 30 microseconds of the leader per offer and planned evaluation:

| Variant | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| As it was | 70,713 | 72,088 | 72,086 |
| Offers also leave with each release, paced by a token bucket | 72,062 | | |
| Steps are prefetched for all committed evaluations, and half of the other planned ones | | 72,608 | 70,558 |
| Both | 68,495 | | |
| `_PACING_GAIN` of 2.2 | | 72,059 | 74,083 |
| Prefetching and that gain; on seeds 2 and 3 with the change below | 73,196 | 73,123 | 72,781 |
| All three | 73,989 | | |

That is 0 to 5%, and seeds differ by 2%. Fuller slots make larger rounds, which are slower. None was taken.

One step was lost at the start: no advice was requested while the first offers were in flight. The fourth offer of a real run had 136 evaluations, and now one of about 1,300 follows in the model. Its own gain was not measured.

**What stands in the way of 1.8 s.** A real median of 2.73 s before the faults has these parts, and no part has a cheap remedy:

| Part | Seconds | Remedy, and why not |
|---|---|---|
| Five one-way trips | 1.50 | Sending values with `Ready` needs a mask per evaluation, and noise that does not depend on the cohort |
| The 12 slow links | About 0.2 | Leaving them out costs their groups. A commit that counts on them cannot be retried, and a fifth of the rounds loses one |
| The interval of reports | 0.16 | A report with every response doubles the leader's messages |
| The interval of plans, and the closing rule | About 0.4 | More rounds queue for the cores |
| Bytes, steps and appends | About 0.5 | Ten places of about 0.05 s |

At 1,000 sites on borrowed machines, the median was 6.9 s: 0.5 s to the report, 2.7 s to the plan, and 3.5 s for the round. Even one of 300 evaluations took 2.6 to 2.9 s. The leader's profile was flat: the reports, its largest part, took a seventh of its thread.

## Next

1. The leader's thread sets the rest: with the same total CPU time on cores six times as fast, a real run had 2.68 and 3.56 s. A plan's step takes 42 ms and an offer's 62 ms, much of it per study.
2. At 1,000 sites, a p99 of 6 s needs a shorter wait for slow groups, and so a smaller share of slow sites. Measure what that does to regret and coverage before trying it.
3. Slow start: the first deadlines go to long trainings, so the first rounds are small and measure little capacity.

## The questions for separate machines

[The answers](real-process-time.md#separate-machines) have their own entry. Does a release follow a leader's death within 6 s at 1,000 real sites, and what is the p99? One machine of 32 cores cannot run them. It needs 3 machines of 8 cores for the replicas, 9 for the sites and one more.
Set `time_limit_seconds = 185` in a copy `S.toml` of `scenarios/benchmarks/thousand_sites.toml`:

    blindtune simulation provision S.toml --output-directory DIR --replica HOST0 --replica HOST1 --replica HOST2
    # Copy DIR everywhere. On replica i, and on site machine j from 0 to 8 (the last ends at 1000):
    blindtune coordinator DIR/run/consortium/kits/replicas/replica-$i --data-directory DATA
    blindtune simulation sites S.toml --output-directory DIR --shape-links --sites $((112*j)) $((112*j+112))
    blindtune simulation drive S.toml --output-directory DIR
    # 160 s after the first study, kill the leader's process and note the Unix time T. Merge traces/ and data/, then:
    blindtune simulation report S.toml --output-directory DIR --leader-fault-time T
    python -m benchmarks.release_path DIR --end-seconds 160

Stop the sites soon after the time limit, or the driver's download from the busy leader takes minutes.

Two more questions use the same machines. Is the capacity still 5,000 releases a second? And why does the reference campaign release 2,200 to 2,350 evaluations a second on 32 cores, and 2,800 in virtual time? On one machine, a saturated leader and 240 sites that queue for the cores look alike. With the sites on other machines, only the leader remains.
