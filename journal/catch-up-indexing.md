# Who indexes a backlog

## Problem

On 329 machines, p99 search was 18 s while a paused follower caught up, and 13 s while search replicas joined. Applying only
copies bytes, so a copy advanced far ahead of its columns. The first search then indexed every tail, under a lock that
flushes and all other searches of the shard also needed.

## Options

| Option | Result |
|---|---|
| A background refresh after 2,048 operations (first design) | Applying outruns it, and searches queue behind it |
| Refuse searches until the copy is indexed | Not built: all copies of a paused follower catch up together |
| **The applying thread indexes before it advances the applied end** (`c53783e`) | Searches take the previous view without a lock. Catching up runs at the speed of indexing |

The third applies to followers, search replicas, recovering copies and copies searched in the last 30 s. The others keep
the cheaper single pass at flush.

## Measurements

30,000 events/s and 150 searches/s, every answer right. Nodes, stores and driver shared four cores of a loaded machine, so
catching up saturated them. One run each; p99 search in ms per 5 s interval, from the one before the event.

| Scenario | Version | p99 search | Slowest search |
|---|---|---|---|
| A follower of 16 streams resumes 1.9 million events behind | Before | 15, 3,086, 488, 12, 12 | 3,168 |
| | After | 11, 154, 144, 30, 25 | 225 |
| Two search replicas join a shard of 1.9 million events, on warm JVMs | Before | 12, 203, 119, 2,078, 16 | 2,212 |
| | After | 15, 398, 23, 10, 10 | 519 |
| The same on JVMs that had never held a copy | Before | 22, 906, 3,222, 37, 17 | 3,701 |
| | After | 25, 997, 2,443, 224, 65 | 2,624 |

What remains moves with p99 acknowledgement (199, 420 and 1,053 ms), which points to the shared cores. The price is lag:
the follower was fresh one interval later, and the cold replicas were 10 s behind when the run ended, against 0.2 s.

## Found in review

- The decoder scans a batch before the applied end advances, so `getLineage` could describe records that `readHistory`
  did not yet serve. It now waits for the update.
- Any exception while applying stopped the copy for good. That is right only for a malformed record, which every copy
  holds. But applying also maps an idle shard and restores its decoder. Now a corrupt file rebuilds the copy, and another
  I/O error is retried each second. After a minute the node exits: discarding the copy would lose data if the cause, such
  as a limit on mappings, is the same on all nodes.
- The converse also existed: a record that failed only in indexing counted as a corrupt file, on every copy.
