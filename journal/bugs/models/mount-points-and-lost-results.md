# Mount points counted as the store, and a lost table had the only result

**Found by** a reviewer (a model), from the gaps in [stored models](../../decisions/stored-models.md).

| What happened | Cause | Fix |
|---|---|---|
| A mount point with any directory counted as the store | A store of 0.4.0 has no marker | Only a directory with the name of a study's key, or `lost+found`, counts |
| A new site marked an empty mount point as its store, for good | It wrote the marker at its first start | The marker awaits a mounted volume there, or the first model or result. `studies.unclaimed` remembers that across restarts |
| A site that lost its table and its ledger during an extension had no winner | The coordinator announces only the ends of studies that remain ended | `studies/KEY/result.json` is a copy of the result. The later one wins, so any backup is still consistent |

**Failed attempt.** Refusing every empty directory that is no mounted volume broke sites that create `studies/` themselves, as `test_a_model_is_kept_across_file_systems` showed.
So a mount point that is still unmounted at a site's first model is used: it is the same input as such a directory.
A later mount hides that model, and the site trains the winner again (`test_a_volume_that_is_mounted_after_the_first_model_gets_the_winner`, whose case with the same weights is expected to fail).

**Rejected on paper.** A `Sync` could repeat an extended study's last end. The site would date it at that `Sync`, and delete the extension's confirmed models as its losers.

**Tests.** `tests/site/test_open_limits.py`.
