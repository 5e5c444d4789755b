# A file that was executed from its text is in no version (open)

**Found by** an independent tester of the connectors (a model), also in 0.5.0. With `exec(open(f"configs/{size}.py").read())`, sites whose files scored 0.9 and 0.1 had one version, and 0.5 was confirmed.

**Cause.** The scan cannot compute the name, and the log ignored code whose file name is `<string>`.

**Failed attempt** (`experiments/executed_text.patch`). The audit hook remembers the local `.py` files that a process opens. If a compiled string has the digest of one, and is then executed, the log has that file. The check then refuses the trainer until the file is listed.

**Rejected, on paper.** Logging every opened `.py` file would refuse trainers that only copy or upload their sources.

**It caused a bug**, which a further tester (a model) found. A trainer that hashed all its sources was refused for an identical copy in `runs/`. The file that was opened last now counts.

**Why it was undone.** A trainer that executes a file only for some studies or settings passes its check, and then fails every such training. Each failure is charged, and the study ends as `insufficient_sites`.
That needs no difference between the sites, and such trainers work in 0.5.0. The trainer of 15 of the testers' older scripts is one. The wrong guess was that the check would meet the file, as it meets most imports.
A text that the trainer changes before it executes it, and a file with another suffix, were not observed either.

**Left to try.** The scan could see `exec` in the code, and cover the files that a computed name can match, before any study.

**Test.** `test_a_file_whose_text_is_executed_must_be_covered` is expected to fail without `code_files`.
