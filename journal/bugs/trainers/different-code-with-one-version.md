# Different code had one version

**Found by** an independent tester of the connectors (a model), as three leads from the scan. All three reproduced, and are in 0.5.0.

| How it showed | Cause | Fix |
|---|---|---|
| `-m p.a` and `-m p.b`, if `p/__init__.py` imports both. Also two console scripts of one module. | The digest had the files, and not the entry point. | It has the entry's name if another covered file imports the entry, or another console script starts in its module. |
| Three `a.yaml` with the contents 1, 1, 2, edited to 1, 2, 2 | The digest had a set of names and contents. | Files of one name with different contents also count in the order of their paths. |
| `code_files = ["~/conf"]` or `["*.{yaml,json}"]` covered nothing | A pattern could match no file. | The scan fails, and names the pattern. |

**Cost.** Those versions change, and a policy with an unused pattern needs an edit. An unconditional field would have changed every version, and stranded every pinned study.

**What remains.** Two Python modules of one name can exchange their contents. `experiments/ordered_modules.patch` orders them, and passes the expected failure. But it changes the version of 49 of the 78 packages in the development environment, taken as trainers with all their modules, and of 30 if `__init__.py` stays exempt. Their pinned studies could not continue after the upgrade, so it was rejected. No encoding avoids that: 0.5.0 gives both arrangements one version, and at most one can keep it.

**Tests.** In `tests/site/test_launchers.py`, with an expected failure for the exchange.
