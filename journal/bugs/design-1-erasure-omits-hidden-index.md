# design-1: `_erasure` reports completion while a hidden index holds the deleted document

Status: fixed

- **Found by** a model's design review, and reproduced by a model tester. Kind: wrong answer.
- **Promise.** `_erasure` lists the shards that may still hold a deleted document (compaction.md).
- **How it shows.** Two indices of one name are merged. Two documents are deleted 5 s apart, and the index is compacted. `_erasure` is not pending, and seconds later lists the hidden shard.
- **Cause.** The report saw only logged garbage. A hidden index has none until `HiddenIndexErasure` has repeated the delete, and that scan runs at a shard's first delete and after its compaction.
  The conflict stream had the same gap, for the pause between two sweeps.
- **Fix.** A report starts a sweep on the leader's primaries of hidden and conflict shards, and awaits it. A shard whose sweep fails or takes over 4 s is pending.
  A hidden shard is also pending until a scan has covered its target's last garbage.
- **Rejected.** A scan after every delete: it reads the whole hidden shard.
- **Cost.** A report takes as long as a sweep. A hidden shard that is compacted after its target waits for the node's next erasure of the write-ahead log, up to a minute; the script allows for that.
  A follower cannot know whether its leader has swept, so the manual says to ask the leader first.
- **Test.** `ErasureReportTest`.
- **Script.** `system-tests/cases/objects/design_1_erasure_omits_hidden_index.py`
