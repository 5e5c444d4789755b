# Released repeats were discarded, and the winner retrained

**Found by:** an independent tester of these fixes (a model).

**How it showed:** `confirm --repeats` changed the winner, or a site lacked the winner's first confirmation. The site deleted its
released repeats, and exported a retrained model or none.

**Cause:** A side effect of [keeping models by trial](abandoned-confirmation-exported.md): an end names the first
confirmation, whose model an earlier end can have deleted.

**Fix:** `StudyEnd` lists all released confirmations of the winner's settings, and a site prefers any of their models to a
retrained one.

**Cost:** An extension that returns to an earlier loser without confirming it again still has it retrained, with its seed.

**Test:** `test_a_released_repeat_replaces_a_confirmation_that_the_site_lacks`.
