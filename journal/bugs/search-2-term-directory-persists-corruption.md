# search-2: the term directory stores the corruption of search-1, and replayed creates are stored twice

Status: fixed

**Found by:** A model tester of reads, pinned views and sealing.

**How it showed:** After search-1 had corrupted a generation and the directory had indexed it, a `term` query found 0 of 10
acknowledged events, also after sealing and a restart. Replays of those events outside the retry window got 201 in place of 409.

**Cause:** `ShardTerms.scanShard` counted through the wrong live documents. The run had valid checksums, and the right copy id and
log end.

**Fix:** search-1 is fixed, and the run format has version 2. A node discards the runs of version 1 when it starts, and indexes
their shards again. A run never leaves its node, and an older node discards version 2 in turn, so no feature level is needed.
Duplicates that were already stored stay: they cannot be told from events that reuse an id.

**The same mistake elsewhere:** Merges, compaction and lookups by id read the set of deleted sequence numbers directly.

**Rejected:** Checking the old runs costs as much as building them, since only a scan of the shard shows the error.

**Cost:** After the upgrade a node indexes every idle shard once, at 0.09 to 0.44 us per event on at most half a core. Until then
lookups open those shards.

**Test:** `RunFilesTest`.
