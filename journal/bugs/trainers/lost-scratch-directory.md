# Deleting `scratch/` stopped a site

**Found by:** an independent tester of the site (a model).

**How it showed:** Every later training and health check failed until a restart.

**Cause:** Only the agent's start created the directory.

**Fix:** Each training creates the directories that it needs.

**Test:** `test_deleted_working_directory_fails_no_training`.
