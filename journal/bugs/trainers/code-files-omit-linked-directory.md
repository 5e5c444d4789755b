# `code_files` omitted the files below a linked directory

**Found by** an independent tester of the connectors (a model), also in 0.5.0. With `code_files = ["conf"]` and a link `conf/model`, an edit below the link raised no alarm, and a pinned study released 0.25 instead of 0.9.

**Cause.** `Path.rglob` and `**` do not descend into links. Whether a final `**` matches files also depends on the trainer's Python, so equal files could have different versions.

**Fix.** The scan matches a pattern part by part, and walks `**` itself. It follows links, except in a cycle or into the agent's data directory.

**Cost.** A link to a site's records below a listed directory is now part of the version, as an ordinary directory is. `site_files` excludes it.

**Test.** `test_code_files_follow_a_link_to_a_directory`.
