# A sandbox trained every site on the policy directory's data

**Found by:** a tester (a model).

**How it showed:** With `command = ["python", "train.py", "records.csv"]` and a `records.csv` beside the shared policy, x = 0.2 was confirmed for an optimum of 0.8. A module of `site_files` there shadowed each site's own.

**Cause:** Every word of the command that named a file beside the policy was made absolute, and that directory preceded the site's on the import path.

**Fix:** A word stays relative if any site has that file, so a site that lacks it fails instead of using another's. A shadowing module is refused, since Python puts a script's directory first.

**Cost:** Such a module must be moved before the sandbox starts.

**Tests:** `test_a_site_uses_its_own_files_beside_a_shared_policy`.
