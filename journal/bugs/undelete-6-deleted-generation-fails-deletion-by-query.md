# undelete-6: the deletion of a generation fails a running `_delete_by_query`

Status: fixed

- **Found by** `ReplayTest.deletingGenerationsFailsNeitherCreatesNorADeletionByQuery`, in one of three runs. Kind: a needless 503.
- **Cause, by reading.** A node that retains the copy of a deleted index answered a pinned read as if the point in time were lost. That is final, also if the coordinator has yet to
  learn of the deletion. Undelete retains the copies of every deleted index, which made the race common.
- **Fix.** The node reports a transient failure. The coordinator plans again, and then skips the index or answers 404, as if it had known first.
- **Test.** `LocalReaderTest`. The system test needs the race.
