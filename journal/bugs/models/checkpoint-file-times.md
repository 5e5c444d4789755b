# A trainer that looked for its newest checkpoint file got an older one

**Found by** an independent tester of the clients (a model), as a lead.

**How it showed.** A trainer that resumes from `max(paths, key=os.path.getctime)` took the wrong file in 20 of 24 resumed trainings on four
real agents, without an error. With the fix it was 0 of 24.

**Cause.** Each training works in a copy, whose ctimes follow the order of the directory listing. Rewriting an absolute link also changed
the mtimes of the link and its directory.

**Fix.** After a copy, the site touches the entries in the order of their mtimes. A rewritten link keeps both mtimes. No system call sets a
ctime, so a distinct one can take a clock tick; only the newest 64 entries wait for it.

**Cost.** Per copy, 0.2 ms for 2 files, 0.11 s for 100 and 0.3 s for 5,000 (one run each). Older entries can have equal ctimes, as can all
on a file system with times in whole seconds, where the waits reach 1.3 s.

**Test.** `test_a_copy_has_its_change_times_in_the_order_of_modification`, `test_rewriting_a_link_keeps_the_modification_times`.
