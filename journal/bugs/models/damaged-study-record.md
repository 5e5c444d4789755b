# One damaged `study.json` stopped the agent

**Found by** an independent tester of the clients (a model), as a lead.

**How it showed.** With one truncated record of an ended study, the agent exited at every start, and `site studies` listed no study.

**Cause.** Both read all records, and raised at the first damaged one.

**Fix.** The agent raises an alarm at its start and goes on. `site studies` lists the file, and only that study's export is refused. If the
study still runs, a new record replaces the file, and the site trains a winner that it then lacks. The damaged file and its models stay on
the disk.

**Cost.** The model of an ended study needs the record from a backup. A record that the disk cannot read at all still stops the agent.

**Test.** `test_a_damaged_study_record_stops_neither_the_agent_nor_the_study`.
