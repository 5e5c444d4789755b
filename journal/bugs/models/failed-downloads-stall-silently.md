# Downloads that failed on the network stalled a study silently

**Found by** a developer (a model), as the rest of [the same bug for disks](unstorable-model-stalls-silently.md). The proxy of 2 of 4 real sites kept their open connections, and refused new ones for 70 s. The study sent no `study.stalled`, and used up `max_seconds = 60`.

**Cause.** The sites kept their evaluations queued, so the leader counted them as available. The earlier fix left the network out, because one file that no replica has would have stopped every study.

**Fix.** A replica that lacks a file says so, and that answer shows that the network works, as does any byte. A connected site suspends its scoring trainers after at least 5 downloads and 10 s without either. It then asks for the first 64 KiB of that file every 5 s. The same run now sends the event, and ends with all 8 trials.

**Cost.** The suspension also holds back evaluations whose files the site has. A site that reaches only a replica which lacks the file still suspends nothing.

**Tests.** `test_downloads_that_fail_on_the_network_are_an_outage` and `test_other_failed_downloads_suspend_no_trainer`. The first replaces an expected failure of that name in virtual time. There the sites only lacked the file, without an error, as during a slow download, which is no outage.
