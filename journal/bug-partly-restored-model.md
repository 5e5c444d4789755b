# A partly restored model displaced its replacement

**Found by:** a tester of the trainers (a model), as a lead. An independent tester of the clients and connectors (a model) found the export of changed bytes.

**How it showed:** A restore had preallocated a damaged model's file, and not yet filled it. `export-model` gave that file and exited with 0, and
the study's next end deleted the intact replacement. Any damage that kept a file's size was exported too. A restored model that the site had trained after the study's end
stayed behind its replacement.

**Cause:** A kept model's digest covered only names and sizes. Only confirmations were sorted ahead of replacements.

**Fix:** A kept model also has a digest of its bytes. The export checks it, and so do the agent's start and the return from `damaged_models`.

**Cost:** An optional field in `study.json`. A model is read once before its confirmation is reported, and once per export. A damaged one with the right
listing is read at each read of its record. After each start, the agent reads every winner's model in a thread.
Models of 0.3.0 and checkpoints of open trials have no such digest.

**Tests:** `test_a_model_displaces_its_replacement_only_once_it_is_fully_restored`, `test_a_model_with_changed_bytes_is_not_exported`.
