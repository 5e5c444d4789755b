# A file that was executed from its text was in no version

**Found by** an independent tester of the connectors (a model), also in 0.5.0. With `exec(open(f"configs/{size}.py").read())`, sites whose files scored 0.9 and 0.1 had one version, and 0.5 was confirmed.

**Cause.** The scan cannot compute the name, and the log ignored code whose file name is `<string>`.

**Fix.** The audit hook remembers the local `.py` files that a process opens. If a compiled string has the digest of one, and is then executed, the log has that file. The check then refuses the trainer until the file is listed.

**Rejected, on paper.** Logging every opened `.py` file would refuse trainers that only copy or upload their sources.

**The fix caused a bug**, which a further tester (a model) found. A trainer that hashed all its sources was refused for an identical copy in `runs/`. The file that was opened last now counts.

**What remains.** A text that the trainer changes before it executes it, and a file with another suffix, are not observed.

**Test.** `test_a_file_whose_text_is_executed_must_be_covered`.
