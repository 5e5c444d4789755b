# Keys, kits and roster changes

## Who can be trusted with what

The operator runs the coordinator, so the operator is the adversary of P0. An operator who holds site
keys, or who adds keys of its own to the roster, has more than c colluders.

- **One Ed25519 key per site**, for both the protocol and TLS. TLS 1.3 signs a 64-byte prefix of spaces
  and its own context, so the two uses cannot be confused. The roster then is the access list: revocation
  needs no CRL, and renewal needs no request, since the operator already has the public key. A separate
  TLS key would have needed a second binding in the roster and a request for each renewal.
- **Requests are signed JSON, not PKCS #10.** An X.509 common name holds 64 characters, and hospital
  names are longer. Certificates carry only the roster index.
- **Each new roster needs its fingerprint at each site.** Pinning the roster key is not enough, because
  the operator owns that key and could add its own sites in version 2.
- **Two CAs.** etcd accepts any certificate from its trusted CA as a client, so the sites' CA must not be
  that CA. CAs and replicas use P-256, because browsers and gRPC do not accept Ed25519. Checked with
  etcd 3.4.23, with `VERIFY_X509_STRICT` (Python 3.13's default) under Python 3.11, with `cryptography`'s
  web PKI verifier, and once by hand with Chromium after importing `ca.pem`.
- **A replaced replica** goes on a CRL that sites and users load. Between replicas the peer CA is replaced
  instead, which costs one simultaneous restart.
- **One state file.** CA keys, roster and tokens are in `authority.json`, so each command is one atomic
  write under a lock, and kits are derived from it.

## Groups across roster versions

Totals over whole groups reveal only sums of groups. But the coordinator keeps the totals of all
versions, so what counts is the span of every group that ever existed. Options for revoking c from
{a, b, c}:

| Option | What the span contains |
|---|---|
| Keep {a, b} as a group | abc - ab = **c** |
| Merge a and b into {d, e, f} | abdef - def = ab, so **c** |
| Regroup all the other sites | old sum - new sum = **c**, for every partition |
| Put a and b on standby | nothing new |
| Later, form {a, b, x} with a new site | c - x |
| Later, form {a, b, d, e} after f left too | c + f |

The first guess was that some regrouping must work. The third row shows that none does: any change of the
active set by exactly one site isolates it, and that includes adding one. So the roster has a standby
state and lists its former groups. A new group is formed only if no unit vector enters the span, tested
per connected component with the diagonal of the projection. In 8 random sequences of 16 changes to 24
sites, an independent rank test finds no isolated site; with `--allow-isolation` it finds some in all 8.

Costs and limits: one revocation idles up to 3 other sites until the next change. The test is exact
isolation only: c - x is a difference of two sites, which hides less than a group of 4, and nothing if x
colludes. A roster without groups never gets any later.

The default group size was first 3, or 1 with fewer than 3 spare groups. The leakage measurements showed
that 3 is marginal, so it is now the largest size up to 4 for which 4% dropouts leave fewer than K sites
in whole groups with probability under 0.001.

## Faults that the procedure tests found

`tests/deployment/test_procedures.py` runs each documented procedure against real processes in mid-study.

- **A restart of the sites stalled the campaign.** A site restarted just after a commit, which left fewer
  than K shares. The round could only wait for its deadline (735 s there; hours with real epochs), and its
  evaluation held the sites' only training slot. The leader now abandons such a round at once.
  `tests/coordinator/test_site_restarts.py` reproduces it deterministically.
- **Replacing a key reset the budget** (found by reading). The ledger was bound to the key, and the log
  restores charges by index, so the new entry began with nothing spent. A ledger now continues under a
  later entry of the same name. A site that also discards its ledger still starts from zero.
- The offline audit reported a rewritten log for every honest one, through an off-by-one in its witnessed
  hashes.

Saved variants of the site list (66 CSV, 27 TOML) showed one silent misread: a group label with a
trailing period or another Unicode form made a group of one, which exposes that site. Labels are now
normalized, and a group of one among larger groups is an error.

## Speed

Exporting 1,000 site kits after a roster change took 1.05 s, 0.6 s of it in `rename`: ext4 starts writing
back a file that replaces another. Unlinking first and skipping unchanged files gives 0.32 s. The roster
is hard-linked into the kits, since 1,000 copies would be 130 MB.

`python benchmarks/operator_commands.py`, three runs each, on a shared 32-core virtual machine at a load
average of 48 at the start and 27 at the end. `kit --help` is the cost of starting Python and the CLI.

| Command | 8 sites: median (worst) | 1000 sites: median (worst) |
|---|---|---|
| `kit --help` | 0.57 s (0.59) | 0.59 s (0.60) |
| `consortium init` | 0.70 s (0.70) | 1.34 s (1.36) |
| `consortium show` | 0.73 s (0.75) | 0.72 s (0.73) |
| `kit show` | 0.69 s (0.81) | 0.76 s (0.78) |
| `kit install` | 0.67 s (0.67) | 0.65 s (0.69) |
| `kit request` | 0.67 s (0.70) | 0.64 s (0.67) |
| `consortium add-site` | 0.74 s (0.75) | 0.99 s (1.00) |
| `consortium revoke-site` | 0.68 s (0.75) | 0.92 s (0.97) |
| `consortium reissue-roster` | 0.71 s (0.71) | 1.03 s (1.05) |
| `consortium add-user` | 0.69 s (0.69) | 0.74 s (0.76) |
| `consortium revoke-user` | 0.70 s (0.71) | 0.66 s (0.73) |
| `consortium renew` | 0.69 s (0.76) | 1.09 s (1.16) |
| `consortium replace-replica` | 0.67 s (0.69) | 0.94 s (0.96) |
| `consortium rewrite-kits` | 0.67 s (0.73) | 0.90 s (0.92) |

Three commands exceeded 1 s there. Two causes were in the measurement. The environment had
`PYTHONDONTWRITEBYTECODE=1`, and without bytecode, compiling the imports takes 0.7 s of each command. And
just after the deletion of a previous run's kits, creating files took 1.0 s instead of 0.12 s, probably
because ext4 skips recently freed inodes. The benchmark now caches bytecode, and deletes its files at the
end. The changes to the code, with seconds of `init` under the profiler:

| Change | Before | After |
|---|---|---|
| Request signatures verified in threads, on 3 cores | 0.14 | 0.06 |
| One certificate template for all sites | 0.30 | 0.19 |
| Kit files by string paths; one roster public key for all manifests | 0.38 | 0.27 |
| Site files overwritten in place, links kept if current (not in `init`) | | Not timed by itself |
| A high collection threshold and one BLAS thread | | Within the noise on 3 cores |
| `isprintable` before the check of each character of a name | 0.03 | Not timed |

All 38 fsync calls remain, and take 0.02 to 0.05 s. With the new benchmark, alternately, at load averages of
33 to 86, on 3 cores: the median (worst) of three runs at 1,000 sites.

| Command | Old | New | New | Old | New |
|---|---|---|---|---|---|
| `kit --help` | 0.39 (0.39) | 0.40 (0.44) | 0.31 (0.36) | 0.39 (0.43) | 0.40 (0.51) |
| `consortium init` | 1.33 (1.70) | 0.93 (0.99) | 0.60 (0.65) | 0.94 (1.25) | 0.92 (1.03) |
| `consortium renew` | 0.86 (0.97) | 0.69 (0.79) | 0.57 (0.62) | 0.79 (0.88) | 0.65 (0.74) |
| `consortium reissue-roster` | 0.73 (0.75) | 0.60 (0.68) | 0.55 (0.63) | 0.67 (0.75) | 0.54 (0.57) |

So cached bytecode alone brings `renew` and `reissue-roster` under the limit, and `init` has little margin.
With no bytecode at all, not even the standard library's, `init` takes 2.0 to 2.5 s (2.2 to 3.3 s before).

String paths and overwriting in place were later removed, with 70 lines: each site file is unlinked and then created or linked.
Alternately, at 1,000 sites and a load average of 110, `renew` took 0.45, 0.43 and 0.33 s before, and 0.56, 0.53 and 0.75 s after.
`init` took 0.91, 0.79 and 0.47 s before, and 1.11, 0.74 and 0.79 s after.

`log backup` and `log restore` take 0.6 s for a 0.25 MB log and 3.2 s for 500 MB (one run each, at a load
average of 200).

## The systemd units

`systemd-analyze verify` (systemd 252) reports nothing once `/opt/blindtune` exists. No systemd was running, so the three
`ExecStart` lines were run in a mount namespace: as an unprivileged user without a home directory, with an empty
environment, and with the installation and the kits read-only. A study of 6 trials completed, a backup worked on a
running and on a stopped replica, and SIGTERM ended both services with status 0. The sandbox directives were not applied.
