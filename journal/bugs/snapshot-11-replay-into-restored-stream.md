# snapshot-11: a replay of a restored stream's generated ids is stored twice

Status: fixed

- **Found by** a model tester of snapshots. Kind: duplicates. It takes a failover before the successor has imported a restored stream.
- **Cause.** A create of a generated id waits for the former leader's tail only if the id's UUID is that of a generation of the stream. A restored generation has its source's ids.
- **Fix.** `OutstandingTails.mayHoldGeneratedId` also compares the `source_uuid` of the generations that an earlier leader has restored. It does so before it looks at the incarnation, which another cluster may have used too.
- **Cost.** One pass over the stream's unfrozen generations per create of a generated id, only while a former leader is awaited.
- **Script.** `system-tests/cases/snapshots/snapshot_11_replayed_generated_id_in_restored_stream.py`
