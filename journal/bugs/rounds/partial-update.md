# An update that failed halfway let the coordinator unmask one site

Found by a model tester, with a real agent and three mock replicas. An `Update` ended a released round and added a study whose `search_space` was nested 1,170 deep.
Within 20 ms two other replicas had the site's self-mask secret and all its pair seeds, with no colluder and no alarm.

## Cause

The ledger dropped the round's plan and survivors, and then hashing the terms raised `RecursionError`, so the round stayed in memory. The agent served its other connections for the
1 s that the failed one took to close. The round's share holder accepted a new plan and new survivors, since only the ledger had guarded against those, and it took its earlier `Reveal` as evidence of a quorum.

## Fix

Each of the first three stops this attack by itself.

| Rule | Cost |
|---|---|
| Any exception but a deliberate refusal stops the core. It then returns no effects and raises at every call, so the failed event is neither stored nor answered. A refusal during a change of the state counts as such an exception. The agent records an alarm and exits. | One more Python call per event. A bug that the agent used to survive on one connection now restarts it. |
| A share holder accepts one plan and one survivor set, and a round with a plan is never replaced by a witness. | None |
| A search space has at most 16 levels and 2^20 values, in `Lead` as in `Update`. | One pass per study |
| A message's arrays have at most 2^25 elements together, and its studies, assignments, sessions and weights are limited in number. Before, 128 MiB of compressed arrays could expand to a terabyte. | None |
| `Lead.former_roster` must be older than the site's roster. The current one had created a second set of rounds over one ledger. | None |

No message changes its bytes. The tester's lead that the exception left waiting evaluations refunded but unlocked in memory ends with the first rule: that state is never used.

Applying each update to a copy of the state was the alternative. It copies up to 250,000 rows per update, and would not cover the other handlers.

What remains: decoding 128 MiB of empty lists takes gigabytes before the check sees them. That stops the agent, which a coordinator can do to a campaign anyway.

## Tests

`tests/lying_coordinator/test_interrupted_handlers.py` raises an exception, and then a refusal, at each of the over 500 lines of the core and the ledger that a campaign reaches, and attacks the round afterwards.
It requires that nothing more is answered, that the memory equals a replay of the disk, and that the rank test finds nothing.

Wrong guess: that every `RemoteProtocolError` could stay a harmless refusal. One between a holder's acceptance of a plan and the ledger's record of it left the two in contradiction.
