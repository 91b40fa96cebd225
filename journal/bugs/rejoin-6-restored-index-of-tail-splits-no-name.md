# rejoin-6: complete reads lack the writes to a restored index that a merge has renamed

Status: fixed

- **Found by** a model tester of the fixes of merges, on real processes. [known-20](known-20-complete-read-lacks-recovered-index.md) lists it as not covered. Kind: wrong answer. Trigger: an undelete just before one automatic failover.
- **Promise.** Outages alone, within a group, cause no falsely complete read (failover.md). A read of a split name is `incomplete` (catalog.md).
- **How it shows.** Home is cut off, undeletes `orders`, and acknowledges a new document in it. The successor's first write creates `orders`, and the merge adopts home's as `orders-recovered-...`.
  A search of `orders` with `max_staleness=0` gets 200 without the restored documents and without the new one. Health is green.
- **Cause.** `SplitNames.addRecoveredTarget` skips every index with a `source_uuid`, although clients read it and wrote to it under the name.
- **Fix.** A renamed restore splits its name like any other index. The one exception is a plain index that was restored from another name and has taken no write, since nothing was ever written to it under this one.
  The restore marks it (`is_unwritten_copy`), and the recovery of its tail clears that mark if a document is from after the restore.
- **Cost.** A field in the index and one in the tail's report. An undeleted copy of the index that holds the name splits it too, until the copy is deleted.
- **Not covered.** The entry in `UnindexedPaths` that a restore drops belongs to [known-19](known-19-conflicting-mappings-hide-document.md).
- **Test.** `RestoresTest.renamedRestoreSplitsANameOnlyIfItHoldsWritesToThatName`
- **Scripts.** `system-tests/cases/catalog/rejoin_6_*.py`
