# The manual and the help texts disagreed

A reviewer (a model) listed the promises of the manual, `--help`, `explain` and the OpenAPI description, and found six contradictions (bug 224). Later features had updated only one of two places. The code decided each:

| Topic | What the code does | Corrected |
|---|---|---|
| A viewer | It reads neither model files nor shared tracebacks. | The table of roles |
| A shared model | The result's file is kept for 30 days, whether or not it is confirmed, and so is any file with a confirmation. | The data directory's table |
| A paused study | It keeps its share unless its owner is above the quota. | `quota set --help`, and the operator's guide |
| `confirm` | It repeats the result and the baseline, and trains rivals as needed. | `--help`, OpenAPI and the guide |
| A worker's paths | They start at the worker's file, also in a trainer's table. | `explain worker` |
| When to restore | Also for an entry that no copy has intact, and for awaited sites that are gone. | The operator's guide, and `log restore --help` |

**Tests.** None is new, since no behavior changed. `test_only_the_owner_and_operators_read_tracebacks` and `tests/api/test_quotas.py` show two of the rules.
