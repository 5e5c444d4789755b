# A site was disconnected during a long message

**Found by** a reviewer (a model), who read aiohttp's source.

**Symptom.** One message to a site takes over 45 to 55 s, as 11 MB do at 2 Mbit/s, or 1.5 MB at 0.25 Mbit/s. The replica closes the connection. If that message is the `Sync` of a
connection, the next one is as long.

**Cause.** After 30 s without an inbound byte the replica pings, and waits 15 s. Its ping queues behind the message. The site's keepalive is postponed by each arriving byte,
and the agent's own pings end about 10 s after the last whole message.

**Fix.** A site pings every 5 s while bytes arrive and no frame ends. The messages are unchanged.

**Cost.** One timer per connection. Without Linux's TCP statistics, an idle connection pings every 10 s instead of every 20 s.

**Test.** `test_download_longer_than_the_replica_s_heartbeat_is_not_a_dead_link`, over TLS on a throttled link with shortened timeouts.
