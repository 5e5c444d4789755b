# A study blamed the search for code that had failed its check

**Found by** an independent tester of the connectors (a model). After the sites installed a trainer with a missing import, a pinned study said "Waiting for the search", and named no site. 0.5.0 named them.

**Cause.** Since changed code is checked before it serves, a site does not offer a trainer whose new code is refused. The view took a site without an offer for one that never had the trainer.

**Fix.** The view also reads the version that such a site declares.

**Test.** `test_a_study_waits_for_its_version_while_the_sites_have_other_code`.
