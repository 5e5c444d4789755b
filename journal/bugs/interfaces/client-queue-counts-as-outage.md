# Concurrent calls of one client reported a healthy replica as unavailable

**Found by** an independent tester of the clients (a model). Of 5,000 concurrent `AsyncClient.evaluate` calls, about 1,500 raised `UnavailableError`, while another client got every answer within 1.2 s.

**Cause.** aiohttp's `connect` timeout includes the wait for one of its 100 pooled connections.

**Fix.** The client queues its requests itself, 64 at a time. That wait is no part of a call's timeout for as long as replicas answer. Without answers, the queued calls fail at their timeout, unsent.

**Wrong first fix.** It queued each attempt after choosing its replica. A second tester paused the preferred replica, and 340 of 400 calls failed, since all of them waited for that one. A request now chooses after the queue, and keeps its slot for one pass over the replicas. The same tester found that the queue bound a closed client to its first event loop, so `close` replaces it.

**Test.** `tests/api/test_concurrent_calls.py`.
