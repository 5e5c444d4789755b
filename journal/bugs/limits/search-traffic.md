# The searches filled slow links between the replicas

Bug 209, found by an independent tester of slow parts (a model). At 1.5 Mbit/s with a queue of 2 s, 65 s had 7 to 9 leader changes, and about 1,000 abandoned evaluations.

**Cause.** Nothing paced the requests to the followers' searches, so they delayed Raft and the status checks. After each timeout, and in each term, every search was sent its whole table again.

**Fix.**

- Requests to a replica are compressed, and sent in windows (`send_window.py`). The next window awaits a status check on the same connection, so the checks pace the requests. A window is what the link has lately carried in 0.1 s.
- The leader knows up to which log index each follower has a study's trials, and sends only later changes. A new leader learns those indices with the searches' locations.
- A follower's exclusion doubles with each further failure, from 5 to 80 s.

**Rejected.** A limit on unanswered requests would also limit the followers' computing. Delays that the router measures include the leader's own steps, so the window is in the store's thread.

**Wrong guess.** The first window added the shortest observed round trip. Each of those followed a full window, so the window grew with its own queue.

**Cost.** A large request needs a round trip per window, which doubles from 32 kB.

**Tests.** `tests/store/test_send_window.py` and `test_a_follower_is_sent_no_acknowledged_trial_again`.
