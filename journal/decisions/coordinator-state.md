# The coordinator's state, its snapshots, and what a site must remember

## Problem

The coordinator needs a fold over the log, snapshots that keep disk and memory flat, an exportable
hash chain for audits, and sites that restore their charges and locks. A campaign has 296,000
evaluations of about 190 bytes of history each, so the history is as large as the log.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where the history lives | etcd holds the tail. Each replica archives the whole log in SQLite. | Snapshots in etcd: 56 MB for one campaign and 560 MB at ten times that, through a store that limits a request to 1.5 MiB. They would also have discarded the chain that an audit needs. |
| Snapshot | A local cache, written when the log has grown by 8 MiB and an eighth of the last snapshot. It is verified against the log's hash, and can be deleted. | A fixed interval costs time quadratic in the history. |
| The leader's state during an append | One state that runs ahead of the log. Readers wait for the append, and a lost term reloads the state. | A committed and an optimistic copy: twice the work, and a `Sync` would need both. Applying only after the commit: dependent records, such as a release and the trials that it makes room for, need one append each. |
| What a site keeps | The open evaluations, one trial limit and one sum. Trial ids only grow, so a trial below the limit that is not open has ended for good. | Bitmaps by evaluation id: they grow with the campaign, and a lying coordinator chooses their size. |
| Catching up | One `Sync` with the open ids, the settings above the site's trial limit, and the charges after its log index. | Replaying the missed updates needs a buffer in every replica, and a second path for a wiped site. |
| Failover | A connection to every replica. A new leader sends `Commit` before `Sync`. | Reconnecting: three more round trips, and 240 TLS handshakes at once. |
| Restore from a backup | A new roster version, with its own range of trial and round ids. Everything open is abandoned. | Letting sites forget their log position: an evaluation that was released in the lost part would be released again. |

None of the rejected options was built. The sizes are computed from the record formats.

## Wrong guesses

- A restored charge was trusted as it came. A lying coordinator could then name any evaluation as
  already charged, and bypass the budget filter. See journal/decisions/lying-coordinator.md.
- Proposal workers kept the last 256 surrogates each. In the one-hour run they grew by about 25 MB
  per finished study. They now drop a surrogate when its study ends.
