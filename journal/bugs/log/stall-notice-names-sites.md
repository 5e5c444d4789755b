# An export for one site named the sites whose trainers were suspended

Found by a model tester, on a real consortium with a webhook. `export-log --site` redacts other sites' reasons to decline, but had "Trainer 'local' is suspended at s01, s02" in words.

**Cause.** A stall's record stored the API's notice, which is written for users, who may see those reasons.

**Fix.** The record, and so the webhook's text, has a form of the notice without names, and refers to `blindtune study show`. The same holds for the sites that whole groups wait for.
A study's `end_detail` has only counts. Redacting the text instead would have changed the frozen encoding of the hashes, for a sentence that no audit needs.

**Cost.** The webhook's message no longer names those sites. Records of 0.5.0 keep their text, [as earlier profiles do](exported-log-has-profiles.md).

**Test.** `tests/coordinator/test_stall_notices.py`.
