# Finishing a committed round after a site's restart

## Problem

A round's secrets lived only in memory. With exactly K sites online, one restart after the commit left
K - 1 share holders, and the evaluation was abandoned minutes before its deadline. It cannot be planned
again, because the first sum may still be computable.

## What is stored

| Option | Verdict |
|---|---|
| The session's private key, and a seed per round | Smallest. But that key gives every pair seed and decrypts every share of the whole session, so a stolen disk plus recorded traffic would open past rounds. Rejected without building. |
| Only what one round needs: the shares held, pair seeds, MAC keys and the self-mask secret | 82 bytes per roster position, 20 kB at 240 sites. **Chosen.** |

The MAC keys were derived lazily, and only after a failover. Deriving them for every round would have
added one BLAKE2b call per peer. The derivation of the pair seeds already produced two directional keys
that nothing used, so those became the MAC keys.

Sealed shares need pads that depend on the survivors, and so on the pair keys. A restarted site therefore
takes the separate confirm and reveal steps, and never submits in a round of an earlier session.
`ShareHolder` is exactly that subset of `SiteRound`.

## Where

| Option | Verdict |
|---|---|
| A table in the ledger | No further sync. But SQLite keeps deleted rows in its WAL, and ledgers are copied for audits and backups. |
| A new file per round, unlinked at the end | A directory sync per round, and unlinking leaves the blocks. |
| Reused files, overwritten in place | Two `fdatasync` calls per round. **Chosen.** |

The secrets are written before `Acknowledge`, which is ahead of the plan. Writing them with the submission
would have put the sync on the critical path, and lost the sites that restart between the two.

What the site did in the round (plan digest, submission, confirmed survivors, supersession by a retry)
is in the ledger's fold, in the transactions that were synced anyway. That replaced the in-memory copy of
those rules. The plan itself is not stored: the leader sends it again as a `LatePlan`.

## Rules that had to survive the restart

`tests/lying_coordinator/attacks/restart_attacks.py` has an attack on each: a second survivor set, a second
plan, finishing a round after its retry, and a late plan for stored shares after its retry.

A disk that was rolled back to between `Acknowledge` and the plan holds shares but no record of its
submission, while an honest leader lists it as a survivor. The existing rule would raise an alarm about a
lying coordinator. Such a site now stays silent in that round. Secrets beside a new ledger are erased.
