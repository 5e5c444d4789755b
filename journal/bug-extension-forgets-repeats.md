# After `extend`, repeated settings no longer come first

**Found by:** an independent tester of the API (a model). **Open.**

**How it showed:** Seven confirmations averaged 0.80. After `extend`, other settings won with one confirmation of 0.82, which can be a lucky seed.

**Cause:** The preference comes from the study's repeat request, and an extension replaces that request.

**Attempt:** Prefer all settings with more than one released confirmation. That fixes the case, but fails `test_an_extension_uses_only_the_confirmations_of_the_present_sites`:
a study also confirms settings twice without a request, as after a roster change. It was not kept.

**Not tried:** Counting only valid confirmations, or keeping the request's trial in the study's state across an extension.

**Test:** `test_repeated_settings_come_first_after_an_extension`, expected to fail with the extension.
