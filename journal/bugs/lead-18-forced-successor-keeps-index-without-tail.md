# lead-18: a forced successor keeps a deleted index without its last acknowledged writes

Status: fixed

- **Found by** a model tester who followed up the leads of other reports. Kind: wrong answer, with complete reads.
- **Promise.** The copies of a deleted index stay until the possible successors know of the deletion (catalog.md).
- **How it shows.** One member is cut off. The leader acknowledges a document and, through the third member, the deletion of its index. The first member is promoted with `force` and writes
  to the index, which then stays without that document.
- **Cause.** `RetainedDeletions` released the copies once a majority had the tombstone. That covers an elected successor, but a forced one consults nobody.
- **Fix.** The copies stay until every member that is not excluded has mirrored the deletion. A majority suffices only on a low disk, so that a deletion still frees space in time.
- **Rejected.** Keeping them only if the absent member's lease lags. Leases and samples are seconds old, and the last writes are the ones at stake.
- **Cost.** While a member of a group is unreachable, a deleted index keeps its disk space, and its erasure waits, for up to `index.retention_lease.period`. That was already so without a group.
- **Test.** `RetainedDeletionsTest`.
- **Script.** `system-tests/cases/merge/lead_18_forced_successor_keeps_index_without_tail.py`
