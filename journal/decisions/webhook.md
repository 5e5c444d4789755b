# The webhook: events from the fold, deliveries in the log

## Problem

A study runs for days, and nothing told anyone that it had ended or was waiting for sites.

| Option | Consequence |
|---|---|
| The leader posts when it logs the event | A leader that dies first loses it |
| Every replica posts | Three copies of every event, and no retry after a restart |
| One cursor in the log | An event that the receiver rejects blocks all later ones |
| **The fold queues events, and the leader logs each delivery** | At least once, with a backoff per event. No record is added without a webhook |

The URL and the secret are in a file at each replica, because every site gets the log. The event id is a prefix of its entry's hash, so it is the same under every
leader, and differs after a restore. The signature follows Standard Webhooks, so receivers can use a library.

A stall is a wait for a fault, as `wait_reason` has it. "No release for N minutes" would fire during every long confirmation. Its timer starts again at a failover.

A site's alarms never go through the coordinator: some say that a score was out of range. The agent has the same option, for the hospital's own receiver.

**Gap.** Without a leader nothing is sent. Prometheus's `BlindtuneNoLeader` covers that.
