# Different code had one version

**Found by** an independent tester of the connectors (a model), as three leads from the scan. All three reproduced, and are in 0.5.0.

| How it showed | Cause | Fix |
|---|---|---|
| `-m p.a` and `-m p.b`, if `p/__init__.py` imports both. Also two console scripts of one module. | The digest had the files, and not the entry point. | It has the entry's name if another covered file imports the entry, or another console script starts in its module. |
| Three `a.yaml` with the contents 1, 1, 2, edited to 1, 2, 2 | The digest had a set of names and contents. | Files of one name with different contents also count in the order of their paths. |
| `code_files = ["~/conf"]` or `["*.{yaml,json}"]` covered nothing | A pattern could match no file. | The scan fails, and names the pattern. |

**Cost.** Those versions change, and a policy with an unused pattern needs an edit. An unconditional field would have changed every version, and stranded every pinned study.

**What remains.** Two Python modules of one name can exchange their contents. Ordering them would change the version of nearly every package, because of its `__init__.py` files.

**Tests.** The last three of `tests/site/test_launchers.py`, with an expected failure for the exchange.
