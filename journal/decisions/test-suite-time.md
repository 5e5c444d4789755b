# Keeping `scripts/test` under 15 minutes on two cores

CPU time per test, children included, was measured with `os.times()` on a 32-core machine that other
jobs shared. Each figure is from one run.

| Run | Tests | Result |
|---|---|---|
| 3 workers, not pinned, default BLAS threads | 1,095 | 293 s; over 920 CPU-seconds |
| `taskset` two cores, 2 workers, load average about 30 | 1,116 | 9 min 22 s with install and linters; 819 CPU-seconds |
| The same two cores, 4 workers, load average up to 180 | 1,133 | 13 min 44 s; one failure, below |

The most expensive files in the second run, in CPU-seconds: `test_simulate.py` 141,
`test_tutorial.py` 135, `test_procedures.py` 114, `test_installation.py` 53. They run real processes,
and nothing was removed from them.

- **One BLAS thread.** With 32 threads, `test_leakage.py` used 145 CPU-seconds in 20 s of wall time.
- **One worker per usable core, with work stealing.** `--numprocesses auto` counts the host's cores.
  Work stealing replaces an ordering of the long tests. Its gain alone was not measured.
- **Compiled sources** save about 0.1 s per process where Python writes no bytecode.

## The failure under load

`test_failover_after_a_kill_pause_or_partition_loses_no_acknowledged_append` timed out in its
partition, with handshakes failing between the two healthy replicas too. The test's proxies find a
connection's owner in `/proc/net/tcp`, which had 13,000 rows from other jobs, and read it in the event
loop that carries all links. The test used 59 CPU-seconds instead of 6. The lookup now runs in a
thread and parses only matching rows. The test's limits are unchanged. One run after the
change passed in 24 s on the same cores, at a load average of 220 and with 8,000 rows.

## Disk space

A run failed with `No space left on device`. Each etcd member preallocates 122 MiB of write-ahead log, and
pytest keeps every test's directory for three runs: 11 GiB a run. With `tmp_path_retention_policy = "failed"`,
a run with 8 workers peaks at 1.5 GiB, sampled every second, and leaves 1 MiB.

## A test that promised more than P4

`test_site_and_link_faults` restarts 4 of 9 sites within 4 s and requires that nothing is abandoned. With K = 6 that held
only if no round spanned all four restarts. It failed once in 12 runs with four copies on one core: the log had a
round that was opened at 0 s and committed at 3.4 s, and had 5 sites left with its shares. That is a documented limit.
The test now has K = 5, for which P4 promises the result. A second review found that
this alone was weaker, since the five other sites could then finish the last study. That study now needs all four restarted
sites. The ledger of the first restarted site must be nonempty whenever its trace shows that a write had ended.

## 1,900 tests

Each run used `taskset` with two cores of a machine whose other 30 cores were busy. CPU seconds are no stable unit there:
a fixed Python loop took 0.015 to 0.039 s, depending on the load. The same tutorial took 135 CPU-seconds once, and 203 later.

| Run, with installation | Tests | Wall time | CPU-seconds | The loop's median |
|---|---|---|---|---|
| Before | 1,835 | 24 min 47 s, while other jobs took 40% of the two cores | 1,809 | 0.026 s |
| One quickstart, filtered seeds, a second session, SciPy only in workers | 1,875 | 15 min 29 s | 1,545 | About the same |
| Also 18 digits trials, lazy bytecode, one browser, mypy beside the tests | 1,924 | 20 min 8 s | 2,051 | 0.039 s |
| The same, with less load | 1,948 | 10 min 29 s for the longer session | 1,116 | 0.015 s, in 21 samples during the run |

The cores were hardly ever idle, so the wall time is half the CPU time plus what other jobs took. In the last run the host
suspended the machine several times, so the wall clock showed 13 min 29 s. One suspension, of 22 s, failed
`test_unequal_slots_and_offline_sites`: a simulation's report subtracts wall-clock times from log times, which follow a
monotonic clock, and its duration became negative.

| Change | Gain, in CPU-seconds at the loop's 0.026 s |
|---|---|
| The quickstart ran three times: from the checkout, the wheel and git. It now runs from the wheel with all checks, and the git install must have the same bytes. | 90 |
| The digits tutorial has 18 trials instead of 36. Four runs reached 0.825 to 0.833, against 0.822. | 85 |
| Bytecode is compiled on first import. Compiling every installed package took 50. | Not measured alone |
| A replica's own process no longer imports SciPy | 0.5 of 1.3 per replica start |
| The search for an injected bug skips seeds without a fault that can expose it | About 15 |
| The dashboard's tests share a browser | Not measured alone |
| Tests without a real clock, and mypy, run in a second session at niceness 19 | None, but they fill the others' waits without starving them, as a third worker would |

Tried and rejected:

- **Tuning the garbage collector.** It takes 1% of a seed's time. The seeds' profile is flat, and their 400 schedules stay.
- **A cheaper exit of a training.** With scikit-learn loaded, a training takes 0.18 s with Python's normal exit, 0.12 s if the
  libraries' modules are leaked, and 0.05 s with C's `exit`. Only the first runs every finalizer, on which checkpoints can depend.
- **An empty `SSL_CERT_FILE`.** It saves 0.1 s per import of aiohttp, but the installation tests need the real one.

Hypothesis's deadline and its `too_slow` check are off, because they would fail at niceness 19.

## 2,400 tests

At `a1bd5da` the tests took 1,550 CPU-seconds: one run in two parts, with 2 workers on 12 shared cores, at load averages up to 110.
mypy without a cache took 26, and collection takes 7 s per worker. With 12 cores a replica starts 6 search workers, and with 2 cores one.

| Tests | CPU-seconds | Where they go |
|---|---|---|
| The digits tutorial | 169 | About two thirds in trainer processes |
| The screening tutorial | 58 | Not profiled |
| `test_simulate.py` | 218 | 154 in five tests of replica faults |
| `test_seeds.py`, 200 seeds | 137 | A flat profile: no function has 3% |
| The two slot tests | 115 | Three of their four cases ran 4 seeds each |
| `test_procedures.py` | 104 | The largest test starts 12 replicas, each with etcd and a search worker |

Nothing below was adopted. Figures are CPU-seconds for the imports of a replica and of a site agent, as medians of 5.

| Option | Replica | Site |
|---|---|---|
| As it is | 0.73 | 0.50 |
| No garbage collection during the imports | 0.70 | 0.45 |
| An empty `SSL_CERT_FILE` | 0.68 | 0.47 |

A replica imports `scipy.special` again, for the intervals of reported metrics, which takes 0.17 s. A lazy import would block the
leader's event loop for that long in mid-campaign.

## A test near its timeout

`test_promises_hold_under_seeded_faults` ran 100 seeds per case, and its first case timed out twice on contended cores. Seeds 0 to 99 took
266 CPU-seconds, and 100 to 199 took 169. Five long schedules (30, 40, 47, 78 and 99) account for 93 s of the first figure. The longest, 78,
runs twice because of the checks of `create`, and delivers 68,000 messages. Its profile has no hot spot.

Each seed is now a case, of at most 37 s. Smaller blocks could not keep the check that a block covers every fault and outcome: seeds 50 to 99
cancel no study. So that check is a test of its own, over the same two blocks. It reruns only the seeds that can add something, which costs
44 and 16 s. `scripts/test` now prints its slowest tests.
