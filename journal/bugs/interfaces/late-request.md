# A delayed request undid a later one

Found by independent testers of the clients and of the request history (models). A `resume` that a suspended follower forwarded late
restarted a study whose `pause` had been acknowledged. A late `extend` lowered a limit.

## Cause

Commands were idempotent, but had no order.

## Fix

Each accepted pause, resume, cancel, extend and confirm raises the study's logged revision. The client reads it, and sends it as a
precondition. A request that changes nothing raises it too, or it could not invalidate one that had timed out. The log keeps each command's
digest, so a retry whose first copy was executed succeeds without a second effect.

A client id with a sequence number was rejected: separate calls of the CLI share neither. Enqueueing only adds, so it takes no part, and
concurrent callers do not conflict.

The first version let the client read the revision again after a conflict, and resend. A tester (a model) showed that a slow call then undoes the one
that overtook it. The client now raises, and only commands on the same state or limit conflict.

A later tester (a model) delayed a first attempt past the refusal of its retry. A refused `confirm` then started 20 confirmations, and a refused `pause`
stopped a study that `extend` had restarted. The client now marks retries, and the leader logs their refusal, so the other copies get 412. Logging every
refusal was rejected, because a plain mistake would change the study's revision. A command that restarts a study also counts as a change of its state.
`create` and `enqueue` have no revision and undo nothing. After a failed attempt, their refusal says that it may still take effect, as a timeout does.

That tester also read [a command's effect with the previous revision](../log/revision-with-two-values.md).

## Cost

One more round trip per change.

## Tests

`tests/api/test_request_order.py`
