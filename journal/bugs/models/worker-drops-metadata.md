# The worker deleted a model's own metadata

Two testers (models) found that a downloaded model had only the key `blindtune`, so Transformers 4.57 refused it (bug 188).

**Cause.** The worker wrote the file again with its label as the whole metadata, and compared the whole mapping before resuming.

**Fix.** It adds its key to the trainer's, and compares only that key. Transformers accepts a file without metadata, but none whose metadata lacks `format`. So a file without any gets `format = "pt"`, which is what that loader assumes for it.

**Test.** `test_model_keeps_its_metadata_and_is_resumed`.
