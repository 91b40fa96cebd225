# overload-1: three shards without a majority make their node's healthy primaries answer 429

Status: fixed

- **Found by** a model, as a cost of the limit that fixed [memory-5](memory-5-follower-without-majority.md). 034bf420 has no such limit.
- **How it showed.** Two of four nodes with 1 GiB heaps were killed, and the shards that had both backups there got random data. After four
  of them, a healthy index on the primaries' node answered 429 for all 30 s of the check.
- **Cause.** An uncommitted record stays in memory. Each shard took up to 32 MiB before its own stall was detected, and the node refuses all
  writes above 8% of its heap.
- **Fix.** Above 2%, `WindowMemory` names the voters that the stalled shards wait for. A shard that needs one of them takes no record, and its
  writes wait at their coordinators. For the 2 s until a stall is detected, all writes wait while 4% of the heap is unanswered.
- **Same mistake.** A follower whose backups had hung disks pulled up to the limit that stops every shard. It now uses the same voters.
- **Rejected.** Confirming the majority before each write costs a round trip, and a node with a hung disk still confirms.
- **Cost.** If stalled shards take 4% of the heap within 2 s, other writes wait for up to 10 s. The limit of 8% remains for shards whose
  voters are connected but take no records, as when both backups are being rebuilt.
- **Tests.** `system-tests/cases/memory/overload_1_stalled_shards_block_healthy_primaries.py`, `WindowMemoryTest`.
