# split-1: on a split name, a delete or an update of an acknowledged document gets 404

Status: fixed

- **Found by** a model tester of the fixes of merges, on real processes. Kind: wrong answer, and deleted data stays. Trigger: the failover of [known-20](known-20-complete-read-lacks-recovered-index.md), whose fix guarded only reads.
- **How it showed.** The merge had moved `first` to `orders-recovered-...`. An update and a delete of `orders/_doc/first` got 404. The manual's repair, a copy of the recovered documents, would then have revived it.
- **Cause.** A write reached only the index that has the name.
- **Fix.** A delete, a conditional write or an update that is no upsert first checks its id in the name's other plain indices, as a create does in earlier generations. It gets 503 if one has that id, and waits while one awaits its tail.
  That covers a recovered index, the members of a hidden alias, and a recovered member of an alias ([rejoin-3](rejoin-3-versioned-delete-misses-alias-of-tail.md)).
- **Creates stay.** A create of such an id gets 201, as it does while a tail is outstanding. Both documents are kept, and an operator needs creates to copy the recovered documents without overwriting later ones.
- **Rejected.** *Refusing every delete of the name* stops a sink at ids that only the visible index has. *Deleting in both parts* would let the correction of a copy destroy its original.
- **Cost.** One more round trip for those writes to a split name. A client that retries one stalls until the split is resolved. While the cluster has an older node, all of them get 503, because a primary of 0.4.0 answers no check in a plain index.
- **Not covered.** A delete that was acknowledged before the merge split the name.
- **Tests.** `BulkWriteTest`, `SplitNamesTest`, and `system-tests/cases/catalog/split_1_delete_misses_recovered_document.py`
