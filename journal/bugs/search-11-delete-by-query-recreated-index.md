# search-11: `_delete_by_query` deletes documents that do not match, in a new index of the same name

Status: fixed

**Found by:** A model tester of reads, pinned views and sealing.

**How it showed:** Run `_delete_by_query` on a follower, pause it, delete the index on the leader and load the same ids again with
other values. The next batch deleted 100 of the new documents, and the request got 200.

**Cause:** Each delete named its index, on condition of `_seq_no` and `_primary_term`. A new index repeats both if it is loaded in
the same order.

**Fix:** Each delete carries the UUID of the pinned index, also to the leader. `WritePlan` resolves the name for every step and
retry, and fails the item with a 409 if it names another index. That is also the answer if the pinned index was merged into
another, where the document has a new sequence number. A leader of the last release ignores the UUID, and behaves as before until
it is upgraded.

**The same mistake elsewhere:** A client's own `if_seq_no` and `if_primary_term` can hold in a new index of the same name too.
That is the meaning of those parameters in OpenSearch, and stays.

**Rejected:** A second check on the coordinator only narrows the race. Counting the item as deleted would be false if the leader's
node has an older catalog than the follower.

**Cost:** Nine bytes per forwarded delete.

**Test:** `IndexIdentityTest`, `LeaderWriteCodecTest` and `DeleteByQueryTest.eachDeleteNamesThePinnedIndex`.
