# journal-12: a joiner that is restored to before its adoption brings deleted data back

Status: fixed

- **Found by** a model tester of the admitted limits, at 034bf420.
- **How it showed.** West took documents, was backed up, and joined the group. A client deleted one adopted index and one stream. West was restored and
  joined again, and both were back with their documents.
- **Cause.** Each offer has a new origin, and an offered index ignores every tombstone, since it enters the catalog after them.
- **Fix.** When a shard has stored a joiner's log, the catalog records that log's ends, and keeps them after the index is gone (`JoinRecords`). An index that
  is offered again is adopted as a pending deletion, and its shards store only the records beyond those ends. It is deleted unless there are any.
- **Rejected.** Honoring the tombstone of the UUID. Streams and expired generations have none, and the writes that the joiner took after its restore
  would be lost, or would bring all the deleted documents back with them.
- **Same mistake.** Generations that retention has deleted, and an index that was merged into one of the leader's, are covered by the same record. There
  is no record of a join below feature level 3, or of a shard that was deleted before its import had finished. Nothing then tells the joiner's old
  documents from its new ones, and the leader keeps both.
- **Cost.** About 150 bytes in the catalog for each shard of a joiner, for good.
- **Test.** `JoinerIndexTest.indexThatARestoredJoinerOffersAgainAfterItsDeletionIsAdoptedAsDeleted`,
  `TailImportTest.deletedIndexOfARestoredJoinerGetsOnlyTheLaterWrites`, and `system-tests/cases/journal/journal_12_restored_joiner_revives_deletions.py`.
