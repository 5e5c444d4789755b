# Two slow learners removed each other

An independent tester (a model) found it by reading the code. etcd allows one learner, and a waiting replica removed another's after a constant 30 s.

**Fix.** The timeout doubles with each removal. **Cost.** A later dead learner blocks that replica for longer.

**Test.** `test_a_slow_learner_gets_more_time_after_each_removal`, with a mock of etcd.
