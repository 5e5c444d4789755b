# Four details of the dashboard differed from the documents or the CLI

**Found by** an independent tester of the dashboard (a model), in Chromium.

**Symptom.** A selected trial could not be copied. Scores of six digits were clipped on the axes. A revoked site was on standby.
Four names under Not offered by read as two.

**Cause.** A missing control, a fixed margin, one label for every site without a group, and a list that was shortened in its
middle like a name.

**Fix.** The curve's caption has a copy button, and the margin follows the labels. Sites are described, and names listed, as by
`blindtune status`.

**Cost.** None.

**Test.** The last three tests of `tests/api/test_dashboard.py`.
