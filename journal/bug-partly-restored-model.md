# A partly restored model displaced its replacement

**Found by:** a tester of the trainers (a model), as a lead.

**How it showed:** A restore had preallocated a damaged model's file, and not yet filled it. `export-model` gave that file and exited with 0, and
the study's next end deleted the intact replacement. Any damage that kept a file's size was exported too. A restored model that the site had trained after the study's end
stayed behind its replacement.

**Cause:** A kept model's digest covered only names and sizes. Only confirmations were sorted ahead of replacements.

**Fix:** A kept model also has a digest of its bytes. The export checks it, and so does the return from `damaged_models`.

**Cost:** An optional field in `study.json`. A model is read once before its confirmation is reported, and once per export. A damaged one with the right
listing is read at each read of its record. The agent's start still compares only listings, since it would otherwise read every model that it has.
So damage that keeps all sizes shows at the export, whose message says how to have the winner trained again. Models of 0.3.0 and checkpoints of open trials have no such digest.

**Tests:** `test_a_model_displaces_its_replacement_only_once_it_is_fully_restored`, `test_a_model_with_changed_bytes_is_not_exported`.
