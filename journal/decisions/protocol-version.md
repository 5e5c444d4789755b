# A protocol version, and frozen encodings

## Problem

Digests hashed the MessagePack form of the structs. One new field in `StudyTerms` changed every plan
digest, so a site and a replica of different releases raised alarms about a lying coordinator, and old
logs would have failed their audit.

## The version

| Option | Verdict |
|---|---|
| A field in `Lead` and `Hello` | Arrays with extra fields decode without error in cf0e848, so an old peer would go on, and a follower sends no `Lead`. |
| An HTTP header both ways | aiohttp's client exposes the headers of a successful upgrade only through a private attribute. |
| The WebSocket subprotocol | Standard, and an old replica accepts none, which identifies it. **Chosen.** |

A site of cf0e848 prints only the status of an HTTP error, but the reason of a close frame in full. So a
replica accepts the upgrade of a site without a subprotocol, and closes it with the explanation. Later
versions get HTTP 426 with the replica's version.

## The encodings

`protocol/frozen_encoding.py` lists the fields explicitly. A new field of the terms is encoded only where
it differs from its default. Plans also carry a version, because their meaning changed as well: version 1
sized the noise for c colluders even at c = 0, and weighted by `record_cap`. The known answers for version 1
in `tests/protocol/test_frozen_encoding.py` were computed with cf0e848.
