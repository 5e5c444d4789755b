# A killed learner resumed, and never learned of its removal

Found by a tester (a model). A learner was killed just after it had created its write-ahead log, and another replica then removed it. It resumed from that
log, knew no other member, and so waited for ever.

**Fix.** A learner's data may resume only once it has caught up. That is synced before the promotion is requested: the other order could leave a voter that must
rejoin, in a first start whose quorum needs it.

**Test.** `test_a_learner_that_has_not_caught_up_rejoins_after_a_restart`.
