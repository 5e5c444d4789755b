# A command's container could hide a common seed

**Found by:** the developers' own benchmark.

**How it showed:** A command that names `BLINDTUNE_SEED` counted as having a seed per site, although its container can seed from the trial number. Confirmed intervals then covered in 76%.

**Cause:** The scan took a name in the command's files for evidence about code that it cannot read.

**Fix:** Every command counts as having a common seed, unless its study sets `common_seed = false`.

**Cost:** Such a study has intervals of about 0.1 after one confirmation, and repeats its winner on idle slots.

**Tests:** The two cases `hidden_seed` in `tests/search/`, which had been deleted. They now take the default from the site's scan.
