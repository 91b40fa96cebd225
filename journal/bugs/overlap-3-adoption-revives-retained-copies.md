# overlap-3: the documents of a deleted index return when a joiner's unfollowed copy is adopted

Status: fixed

- **Found by** a model tester of recent fixes, on real processes. Kind: wrong answer. The retained copies of [cutoff-1](cutoff-1-voided-deletion-loses-tail-without-group.md) made it repeatable. 034bf420 passes the script.
- **Trigger.** A follower unfollows an index. The leader deletes its own while another follower is cut off, and the first follower then joins a group.
- **Promise.** The documents of a deleted index stay deleted.
- **How it showed.** The adopted index also had a document that only the deleted copy had held, and one that the joiner had deleted.
- **Cause.** `CatalogAdoption` released the retained copies and adopted the same UUID in one delta. No node saw a state without the index, so each kept its files.
  A deletion in the same batch as the adoption has that effect without retained copies.
- **Fix.** `IndexAdoption.awaitsDeletion` defers the adoption while the committed state still lists a missing index. There was no failed attempt.
- **Cost.** Such a member's catalog is merged one retry later.
- **Tests.** `ReadoptedIndexTest` fails without the fix. So did `system-tests/cases/catalog/overlap_3_adoption_revives_retained_copies.py`, until a group
  began to refuse an unfollowed index ([twins-2](twins-2-released-index-repeats-merged-documents.md)). The script no longer reaches the adoption.
