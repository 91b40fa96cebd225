# rejoin-6: complete reads lack the writes to a restored index that a merge has renamed

Status: open

- **Found by** a model tester of the fixes of merges, on real processes. [known-20](known-20-complete-read-lacks-recovered-index.md) lists it as not covered. Kind: wrong answer. Trigger: an undelete just before one automatic failover.
- **Promise.** Outages alone, within a group, cause no falsely complete read (failover.md). A read of a split name is `incomplete` (catalog.md).
- **How it shows.** Home is cut off, undeletes `orders`, and acknowledges a new document in it. The successor's first write creates `orders`, and the merge adopts home's as `orders-recovered-...`.
  A search of `orders` with `max_staleness=0` gets 200 without the restored documents and without the new one. Health is green.
- **Cause, by reading.** `SplitNames.addRecoveredTarget` skips every index with a `source_uuid`, although clients read it and wrote to it under the name.
- **Suggested fix.** Skip a restored index only if the name's holder is its source, or a restore of the same snapshot, and it has taken no write. Otherwise the name is split.
- **Same mistake, by reading.** A restore or undelete drops the index's entry in `UnindexedPaths`, so its reads claim to be complete again. [known-19](known-19-conflicting-mappings-hide-document.md) lists that as not covered.
- **Script.** `system-tests/cases/catalog/rejoin_6_restored_index_of_tail_splits_no_name.py`
