# A partly restored model displaced its replacement

**Found by:** a tester of the trainers (a model), as a lead. An independent tester of the clients and connectors (a model) found the export of changed bytes.

**How it showed:** A restore had preallocated a damaged model's file, and not yet filled it. `export-model` gave that file and exited with 0, and
the study's next end deleted the intact replacement. Any damage that kept a file's size was exported too. A restored model that the site had trained after the study's end
stayed behind its replacement.

**Cause:** A kept model's digest covered only names and sizes. Only confirmations were sorted ahead of replacements.

**Fix:** A kept model also has a digest of its bytes. The export checks it, and so do the agent's start and the return from `damaged_models`.

**Failed attempt:** A tester of the first version (a model) found two regressions. Hashing preceded a confirmation's report, so with a 2 GB model a diverged one
was reported after 1.5 s, and others after 8 to 13 s. And a damaged model was hashed at every read of its record: with 4 GB, that disconnected the site for 19 s.

**Cost:** Two optional fields in `study.json`. A model is read once after it is kept, and once per export. Until the first of these, only its listing protects it.
A damaged one with the right listing is read once per process after a change of its ctimes, which can block the agent for that time. After each start, the agent reads every winner's model in a thread.
Models of 0.3.0 and checkpoints of open trials have no such digest.

**Tests:** `test_a_model_displaces_its_replacement_only_once_it_is_fully_restored`, `test_a_model_with_changed_bytes_is_not_exported`.
