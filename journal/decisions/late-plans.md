# Finishing a committed round with any K sites

## Problem

A committed round needed K of its own participants. In run 8 of journal/decisions/fault-campaigns.md, a few sites missed the
escrow timeout, the links of all but K sites were cut, and 2,596 evaluations were abandoned with K sites responding.

`tests/virtual/test_share_holders.py` reproduces that with 6 sites, and three more ways to the same end. A site
can miss `Open`, its escrow, its acknowledgement, or the plan. The last was unknown: a *participant* whose
connection lost the plan ignored the commit for good. All 12 scripted cases failed before the change.

## Options

None of the rejected ones was built. Sizes are computed, for 240 sites.

| Option | Usual cost | Covers |
|---|---|---|
| Wait longer for escrows (`7b966ce`) | None | Makes the first case rarer |
| Send every plan and commit to every site | A plan per round for exactly those links that are too slow for it | Not a site that missed `Open` or lost the plan |
| Log the share ciphertexts of sites that have not acknowledged | 11.5 KB per commit and offline site; 614 KB with 80 offline | Also a failover before the shares arrive |
| **Send a late plan when the round is overdue** | 34 bytes per plan, and no round trip | All four cases |

Every site of the session table was already dealt shares. Now the leader routes them to each site that it
asked, escrowed or not, and keeps the unacknowledged ciphertexts in memory. If the sealed shares lack a quorum,
or a later step takes 1.5 round trips and 0.3 s, each other site of the table gets a `LatePlan`: the plan, and the
shares (11.5 KB) and table (24 KB) if it may lack them. It locks, confirms and reveals, but never submits. Such
a round ends 4 round trips and 0.3 s after its commit, or 2 if the leader sees the connections close.

Some of the plan's evaluations may have closed by then, and a site forgets their settings. So the plan digest
has two levels, and a late site takes the digest of the settings as given. It adds no score, so it needs only
that the ids, cohorts, floors and participants are those which the submitters signed.

## Why a lying coordinator gains nothing

With 2K > n + c, any two sets of K of the n roster sites share an honest site. The old argument never used that
confirmers are participants: the coordinator chooses those. It used three facts about each honest confirmer.

1. **One plan and survivor set per round id.** So all reveals of a round agree, and no site has both of its
   secrets opened. A late plan can create a round with an id below the highest, so "ids increase" no longer gives
   this. The session remembers its latest 128 round ids, and ignores a late plan at or below the evicted ones.
2. **It contributes to no evaluation that it confirmed earlier.** The lock is a flag of an open evaluation. A late
   plan may therefore name only evaluations that are open, or that have closed and so can never open.
3. **It confirms no round after contributing to one of its evaluations under a higher id.** The order of plans gave
   this. Now the same history holds the contributed ids. After a restart the history starts above the ledger's
   highest plan id, which a late plan never lowers.

Two releases of one evaluation in rounds r1 < r2 need K confirmers of r1 and K contributors in r2. The honest site in both
breaks 2 or 3. The proof of submission is unchanged, since a late site refuses survivors that list it. With a
lower K the coordinator is assumed honest, and learns from a late site what a participant would have revealed.

### A skipped plan and a restart

Starting the history above the highest plan seemed to lose no honest round, since a table with the new session is newer. But a
site also holds shares on disk from its earlier session. In seed 4982 one of exactly K sites
missed a plan, accepted a later one and restarted. Its history then started above the committed round, so it stayed out.

| Option | Verdict |
|---|---|
| Put the whole history in the ledger | 128 rounds of ids, 2 MB in each checkpoint at full load, for a rare case |
| A column "last contributed round" | Fails as under "Wrong guesses" |
| **Record later contributions only for skipped rounds** | `PlanAccepted` names the open rounds between the previous plan and itself. Each collects the ids of all later contributions until it ends. Usually there is none, or the next update ends it. |

A round enters that list only while it is above every accepted plan, or its record would lack earlier contributions.
`skip_a_round_that_opened_after_its_retry` releases an evaluation twice without that condition. After 250,000 ids the site drops
the record and stays out, so a round that never ends cannot fill its memory.

## Evidence

| Test | Result |
|---|---|
| 13 scripted attacks on late plans | No violation. With a rule removed, the rank test finds a second release or a single score in 10 of them. |
| A random adversary with late plans and seed requests, 500 seeds | No violation. It wins when sites forget their contributions. |
| Seeds 0 to 1,999 without late plans | 9 fail P4, the first at seed 234. With them, none. |
| 30 real sites, K = 20, 600 ms: exactly K for 25 s, one of them cut until then | No abandonment while K responded, with 2 late plans. `blindtune audit` passes at the site that got them. |

## Wrong guesses

- A column "last contributed round" in the trial table looked sufficient for rule 3. The coordinator can close
  the evaluation first, which deletes the row (`send_a_late_plan_after_its_retry_has_ended`).
- Sealed shares were built at the same time, and lay out their pads for a participant. A late site would have sent one
  key share and one self-mask share without a pad. It now refuses to seal.
- "Connected, and not joined since the plan" was taken to mean that a site has the plan. A site in mid-handshake
  does not. The stricter checker found that at seed 1520.

## What remains impossible

A committed round needs K responding sites that can have its shares. Two kinds cannot:

- A process that started after the round was opened. Shares are encrypted to a session key that is in memory only.
  Encrypting them to a stored key would let a stolen disk and a traffic record open old rounds.
- A site that had not received its shares when the leader changed. One that is back by the plan gets a late plan at once, so that
  takes three faults in one round: its link is down from the routing to the commit, the failover, and the loss of all other spare
  sites. With up to 64 sites, the commit [now logs the ciphertexts](../bugs/rounds/restarted-site-lacks-shares.md).

Neither happens to a site that responds throughout the evaluation (p4-in-the-checker.md).
