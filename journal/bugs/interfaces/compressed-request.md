# Compressed requests without a token deposed the leader

**Found by** an independent tester of the guards (a model).

**Symptom.** Eight requests of 8 MB, each expanding to 8 GiB, got 401, and then stopped all releases for 7 to 12 s.

**Cause.** After a response, aiohttp inflates and parses the rest of the body for 10 s, on the event loop that runs the rounds.

**Fix.** Neither port inflates a body. When a response starts while the body is unread, further bytes are dropped unparsed, and
the connection closes within 2 s.

**Second fix.** That was not enough for bodies of 1-byte chunks, because one read is parsed whole before the handler sees the
request. Eight reconnecting clients cut the releases of 10 s from 55 to 6. So the parser gets 2 KiB per connection and iteration
of the event loop, and a refused request costs a few slices. A site's WebSocket bypasses this once it is authenticated.
The same clients then left 16 of 52 releases, and one client 51 (one run each, on four shared cores). TLS handshakes and
decryption still run on that loop, so a sustained flood needs a firewall.

**Rejected.** Closing at once, which can reset a client that is still sending before it reads its 413.

**Cost.** A compressed body, which no document offered, gets 400.

**Test.** `tests/api/test_request_limits.py`.
