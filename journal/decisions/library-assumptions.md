# What the code assumes of its libraries

Each assumption was read from the code, then checked against the library's source or by running it.
The fault tests exercise one version of each library, so a wrong assumption about another version
passes them.

## Mismatches

| Library | The code assumed | Found | Fix and test |
|---|---|---|---|
| msgspec | `structs.replace` runs `__post_init__`, from 0.19 | Only from 0.21. On 0.19, `revoke-site` and `reissue-roster` wrote an invalid roster to the kits before they reported the error. Two simulator seeds failed too. | `msgspec>=0.21`. `test_refused_change_writes_nothing` under `scripts/test-lower-bounds`. |
| SQLite | Two processes may write one WAL database | From 3.7.0 to 3.51.2, a commit that races with another connection's checkpoint can lose committed transactions (the "WAL-reset bug"). Debian 12 has 3.40.1. `site clear-alarms` is a second writer of a running agent's ledger. Known from issue reports that quote SQLite's notes; not reproduced here. | An `flock` covers each commit and its checkpoint. `test_writers_are_excluded_until_the_commit_returns`. The log already has one writer. |
| SQLite | A downloaded log is one self-contained file | It stayed in WAL mode, so a reader had to create files beside it. Its rename was not synced. | Merged and synced like a backup. `test_downloaded_log_needs_no_write_ahead_log`. |
| etcd | The same flags work on "3.4 or later" | `--max-snapshots` is deprecated in 3.6 and removed on the branch that becomes 3.8. An unknown flag stops the replica. | Omitted from 3.8. `test_etcd_command.py`. |
| `socket` | `--listen-host ::` means every interface | `create_server` sets `IPV6_V6ONLY`, so the site and API ports refused IPv4. | Dual stack. `test_listener.py`. |
| aiohttp | `max_msg_size` is the largest accepted size | It is the smallest refused size. | One is added at both ends. `test_message_at_the_size_limit_is_delivered`. |
| aiohttp | `request.read()` fails only by size or timeout | A body that contradicts its `Content-Encoding` raises `RequestPayloadError`: status 500, on which a client retries. | Status 400. `test_body_that_contradicts_its_content_encoding_is_refused`. |
| Typer | 0.15 works | 0.15.0 accepts any Click, and `--help` crashes with the current one. Up to 0.18 it also imports Rich at start-up. | `typer>=0.19`. `test_client_imports_only_base_dependencies`. |
| NumPy | `savez` takes `allow_pickle` in 2.1 | In 2.1 it stores an array of that name. | `numpy>=2.2` |
| pandas | 2.2.0 installs with NumPy 2 | It requires NumPy 1. | `pandas>=2.2.2` |
| pytest-xdist | `--numprocesses auto` counts the usable cores | With psutil installed it counts the host's physical cores. | `scripts/test` passes the size of the affinity set. |

For the WAL-reset bug, two other fixes were considered. Requiring SQLite 3.51.3 would exclude
Debian 12. Refusing `clear-alarms` while the agent runs would make a hospital stop its agent to
acknowledge an alarm.

## Assumptions that hold

**etcd**, read at v3.4.23, v3.4.45, v3.5.0, v3.5.33, v3.6.0, v3.6.14 and v3.7.1. 3.4.23, 3.5.16
(Debian 13) and 3.5.30 (Debian unstable) were run. No Debian suite has 3.6, and conda-forge's available builds end at 3.4.16.
With each 3.5 release first on `PATH`, `tests/store` and the tests with real replicas, 86 in all, needed no change. One
failed once with 3.5.30, by [a race that does not involve etcd](short-deadlines.md#a-race-in-the-other-early-end).

- All 46 fields in `store/etcd/messages.py` have the number and type of `rpc.proto` and `kv.proto`
  (compared by script at 3.4.23, 3.5.33, 3.6.14 and 3.7.1).
- The tuning flags exist in each. `peer-skip-client-san-verification` needs its `experimental-`
  prefix up to 3.5, takes both forms in 3.6, and only the plain form in 3.7.
- The defaults are 1.5 MiB a request, 128 operations a transaction, pings at least 5 s apart, one
  learner, promotion at 90% of the leader's index, and 5,000 entries kept after a snapshot.
- A learner serves only `Status` and serializable `Range`. The client sends transactions to voters.
- The texts that the supervisor and the client match are in each release's source.
- `MemberList` may be stale in 3.4. The changes that follow it go through Raft and are retried.

**SQLite.** `PRAGMA synchronous` takes effect when it is compiled, and Python caches compiled
statements, so I expected the ledger's switch between `NORMAL` and `FULL` to stick. It does not:
`strace` shows one `fdatasync` for each durable append, an empty one too, and none for the others.

**aiohttp 3.14.** Any inbound byte resets the heartbeat at both ends, so a long download is not a
dead link to the site. A frame over the limit is refused from its header.

**msgspec.** I expected a 5-byte message that announces 2^32 elements to allocate them. Every
version from 0.19 to 0.23 refuses it at once.

**TLS, `cryptography`, uvloop.** These were read in the calling code and run at their lower bounds,
not compared with their sources. Each AES-GCM key with the fixed nonce encrypts one message by
construction of the caller. `tests/deployment/test_tls.py` runs real handshakes.

**OpenDP** is only the test oracle of the noise sampler. `make_gaussian` on an integer domain
agrees with it at sigma 1 and 3.

## Known limits

- OpenBLAS starts a spinning thread per core when it loads, before `threadpoolctl` can limit it. On
  32 cores, the imports of a site cost 2.4 CPU-seconds instead of 0.4, and a replica's 4.8 instead of
  0.8. `OMP_NUM_THREADS=1` avoids it. The site agent does not set it, as its trainers would inherit it.
- Upstream's etcd 3.4 exits on arm64 without `ETCD_UNSUPPORTED_ARCH`, and the member's environment
  is fixed. Debian's build has no such check, and 3.5 supports arm64.
- etcd [accepts TLS 1.2](../bugs/log/etcd-accepts-old-tls.md) unless it gets a flag of 3.5.8. The site and API ports require 1.3.
- etcd binds only an IP address or `localhost`, so with several replicas `--listen-host` must be one.
- A replica's ping queues behind its own data. A site therefore
  [pings during a long download](../bugs/limits/long-download-disconnects-site.md).

## Versions run

`uv sync --resolution lowest-direct` fails, because the development tools have no lower bounds.
`scripts/test-lower-bounds` lowers only the product's dependencies.

| Environment | Quickstart | Tests |
|---|---|---|
| Python 3.13.0, NumPy 2.6, SciPy 1.18 | passes | 908 of 908 (without the slowest files) |
| Python 3.11, the earlier lower bounds, with pandas 2.2.2 and Typer 0.16 | not run | 904 of the same 908; the 4 failures are msgspec's |
| Python 3.11, the present lower bounds, but Typer 0.16 | passes | 940 of 941; the failure is the import of Rich |
| The same with Typer 0.19 | not run | the 87 tests of the command line pass |
