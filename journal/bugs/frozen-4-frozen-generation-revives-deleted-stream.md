# frozen-4: a deleted stream with a frozen generation survives the merge

Status: fixed

- **Found by** a model tester of following and failover. Kind: wrong answer.
- **Promise.** A deletion removes every earlier index of its name, in every region (catalog.md).
- **How it shows.** An isolated leader deletes a stream and then its template. After the merge, both regions have the stream with one empty generation, and its alias. The name cannot be used for an index.
- **Cause.** The merge marks the generations for deletion, and rolls the stream over because its template has changed. `PendingDeletions.inheritStreamOrigin` took a frozen generation
  for one without a mark, but a marked one is unfrozen only at the end of the transaction. So the new generation got no mark.
- **Fix.** It reads the entry of each generation, and only if the write index is marked. The other scans of the unfrozen indices for marks run in later transactions.
- **Test.** `FreezesTest`.
- **Script.** `system-tests/cases/merge/frozen_4_frozen_generation_revives_deleted_stream.py`
