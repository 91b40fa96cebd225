# operations-8: a merge into a leader below the tail's feature level drops the tail's field types for good

Status: fixed

- **Found by** a model tester of operations. Kind: wrong answer, after several faults at the moment the level rises.
- **How it showed.** Home went to level 4, mapped an `unsigned_long` and a `wildcard` field, and died. East took over at level 3 and merged home's catalog. The fields became `long` and `text`, and complete searches missed the document.
- **Cause.** Only a follower's mirror copied a level. The merge got a 400 for the new types, took it for a conflict and kept the leader's mapping. Records and settings of the higher level arrived unchecked in the same way.
- **Fix.** A merge first raises the leader to the member's level, which every node supported when it was set. The check of a mapping reads the level of the open transaction.
- **Rejected.** Deferring the merge until the level has risen. An elected leader merges a majority's changes before it takes writes, and the level cannot rise while the former leader is dark, so nobody would take over.
- **Cost.** A node that was rolled back to the earlier release during that failover is refused until it is upgraded again.
- **Test.** `system-tests/cases/operator/operations_8_merge_below_level_drops_field_types.py`. Its waits for level 4 accept any later level.
