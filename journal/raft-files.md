# The guarantees of the Raft files

## Problem

Model testers cut the power of nodes over 160 times. The write-ahead log lost nothing, but Ratis's files did: [durability-1](bugs/durability-1-torn-raft-entry.md) to durability-4,
and crash-1 to crash-6. Ratis 3.3.1 syncs the entries of its open segment and the content of `raft-meta`, and nothing else. It cannot tell a torn entry from a damaged one, and takes
several failed reads for missing files. Convoy took every failure of its start for corruption.

## Choice

| Rule | Where |
|---|---|
| Convoy reads every file before Ratis does. Only that check finds damage, and it changes nothing if it does | `RaftRecovery`, `RaftSegment`, `RaftSnapshots` |
| What an acknowledgement or a vote rests on is synced first, with its directory | `RaftFileSync`, `RaftElections` |
| `raft/synced` separates interrupted writes from damage, and tells the peers how far a lost log reached | `RaftSyncMarker`, `VoteGuard` |
| A member that failed restarts inside its boot if its files kept all that it had stored | `RaftSupervisor` |

## Telling a torn entry from damage

| Option | Verdict |
|---|---|
| Ratis's policy `WARN_AND_RETURN` | It cuts the log at any damage, so the only controller would silently lose commits |
| Torn if no valid entry follows | A damaged last entry, which was acknowledged, would be cut. A follower's batch whose later page persists first would count as damage. Without a marker a stricter form applies: only the start of an entry, with zeros after it, is torn |
| A marker without its own fsync | After a power loss it lags by up to 30 s, which is when it is read |
| A marker that is fsynced after each batch | Chosen. It costs a second fsync per batch, as `wal/synced` does |

## Running code after Ratis's fsync

Ratis has no hook there, and its log cannot be replaced through its API. Syncing in the RPC handlers and before an entry is applied would need two places, and would hide a hung disk from the leader's
check of its flush index. With `statemachine.data.sync=false`, the log thread calls `get()` on the future of `DataApi.flush` after its fsync and before it advances that index.
`RaftFileSync` returns a future that does the work in `get()`. `RaftRpcTest.markerFollowsTheLogBeforeEachAnswer` fails if a later Ratis changes that order.

## What remains

- An earlier release does not update the marker. After a rollback it is ignored ([admin-4](bugs/admin-4-rollback-leaves-outdated-raft-marker.md)).
- If every controller's files are damaged, no log is kept. The `problem` says so, and the files stay in `raft-corrupt-*`.
- With several controllers, a log that ends cleanly before its marker is not damage, because a crash during a truncation leaves the same.
