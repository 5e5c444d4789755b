# A starved follower kept its searches

Bug 214, found by an independent tester of slow parts (a model). With 24 busy loops on a follower's core, the study that it searched for ran at a sixth of its rate.

**Cause.** The leader judged a follower only by its event loop, which stayed responsive while its worker, with a niceness of 5, got almost no CPU time.

**Fix.** Each pool measures its calls' duration per CPU second, and reports it with each answer. A follower that is four times slower than the leader loses its searches, as after a failure. It gets them back
through the usual transfer, during which the leader still answers.

**Rejected.** A call's latency cannot tell starvation from a large study or a queue, and would move every search to the leader under load.

**Limit.** The leader learns of it from the first slow answers.

**Test.** `test_a_starved_follower_loses_its_searches_until_it_recovers`.
