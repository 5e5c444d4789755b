# Forty concurrent creations nearly all failed

Bug 213, found by an independent tester of the limits (a model). Of 40 concurrent requests with 1,000 enqueued configurations each, 39 raised
`UnavailableError`, and all studies appeared later.

**Cause.** All requests were validated at once under one interpreter lock, so all ended after their timeouts. The leader kept working for clients that had left.
Each copy or decoding of a study encoded its configurations again, six times per creation, and every step compared each pending one in Python.

**Fix.** The API validates one request with definitions at a time, and drops one whose connection has closed. `complete_params` caches its result by a digest of its
arguments. An identical retry is recognized by its bytes (1 ms instead of 60), and the step compares only rows with equal checksums.

**Wrong guess.** The queue alone seemed enough. On three shared cores, 34 and then 7 of 40 still failed, and half of the leader's time was `complete_params`. With the cache, none failed.

**Cost.** The cache holds up to 64 arrays of codes. A small creation can wait behind large ones.

**Tests.** `tests/api/test_costly_definitions.py`, and the tester's script.
