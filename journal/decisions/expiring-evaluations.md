# An evaluation that expires before its round's commit

## Problem

A round's secrets unmask all of its evaluations. So one expiry before the commit aborted the round, to keep that total uncomputable, and thousands of
others needed a retry for which they had no time. In `short_deadline_cuts`, in virtual time, 78 to 86% of the abandoned evaluations had been in such a round.

## Options

| Option | Verdict |
|---|---|
| Pack rounds by deadline | Done already where an expiry is foreseeable. These rounds were planned 8 s before their first deadline, just before an outage. |
| Four partitions by deadline, each with its own self-mask secret | Not built. Each dealer shares 5 secrets instead of 2, which at 240 sites adds 7.7 kB each way to every round, and up to 11.5 kB of sealed shares, to about 24 kB. Locks and supersession become per partition. It still loses the partition that has the expiry, so it can gain at most what the last row gains. |
| One survivor withholds its self mask, and discloses its words for the open evaluations only | Not built. It costs no bytes in other rounds, and a subset of the usual disclosure needs no new argument. But it fails if that site drops out, when there is no time for a fallback. |
| **Commit anyway, if a retry may be too late for another evaluation** | No message changes. |

The partitions and the withheld mask would protect only the totals that expire *before* the commit. In the measured rounds those were at most a tenth of the committed totals that were abandoned: the others
expired while the shares were in flight, and no design hides those.

## Argument against P0 and P1

Sites do nothing new. They have always confirmed a plan whose evaluations closed after they accepted it, since an expiry can fall between the commit and its arrival, and a lying coordinator could always send these
messages. So the sites' guarantees are unchanged: the expired total has K sites and its noise, every member's charge became permanent with the plan, and the confirmers lock the evaluation or have closed it for good.
`close_a_submitted_evaluation_at_some_sites` tries to release it again. The leader closes it in the log before the commit, so it is never planned again, and omits it from the release and the range check.

**Cost.** The rule "abandoned before the commit: no total is computable" now holds only where the round's other evaluations have time for a retry. Otherwise a curious coordinator can compute the expired or cancelled total, as it
already could for one that expires after the commit. It would have been released had the round been a second or two faster.

A site refuses a *new* plan with a closed evaluation, so the leader does not resend such a plan to a site that reconnects.
