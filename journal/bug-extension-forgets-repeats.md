# After `extend`, repeated settings no longer come first

**Found by:** an independent tester of the API (a model). **Open.**

**How it showed:** Seven confirmations averaged 0.80. After `extend`, other settings won with one confirmation of 0.82, which can be a lucky seed.

**Cause:** The preference comes from the study's repeat request, and an extension replaces that request.

**Attempt:** Prefer all settings with more than one released confirmation. That fixes the case, but fails `test_an_extension_uses_only_the_confirmations_of_the_present_sites`:
a study also confirms settings twice without a request, as after a roster change. It was not kept.

**Mitigation:** The notice, which was empty, now gives both counts of confirmations, and the `confirm` command that repeats the result.

**A second bug, fixed:** The test of that command showed that seven confirmations of 0.77 then beat the seven of 0.80, since only the latest request's settings
came first. Under a request, all settings with three or more confirmations, none collapsed, now do.
Test: `test_the_notice_names_the_repeats_that_the_result_of_an_extension_lacks`.

**Not tried:** Counting only valid confirmations, or passing `StudyProgress.repeat_requests` to the search.

**Test:** `test_repeated_settings_come_first_after_an_extension`, expected to fail with the extension.
