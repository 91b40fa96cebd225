# promise-9: the erasure in a hidden index voids documents that have only external versions

Status: fixed

- **Found by** a model that checked a record of requests against the promises, on real processes. Kind: lost data.
- **How it showed.** Both leaders of one failover created an index, and a sink delivered its records to both. Of 2,000 documents the merge lost up to half, and the next switchover all.
- **Cause.** The erasure logged a tombstone with the next version, which nobody had acknowledged. Each join of the hidden index then refused the real put of that version. The erasure also ran
  before the first join, and trusted a delete that this join would refuse.
- **Fix.** The tombstone has the origin and the version of the erased operation. The erasure waits for the join, and for a complete index if the delete has an external version; so does the erasure of
  conflict entries. A repeated join skips a tombstone whose document it has seen, which disarms those that 0.4.0 has stored.
- **Cost.** Those erasures wait while a region is down. Documents that 0.4.0 has already lost do not return; their sink must deliver them again with a higher version.
- **Tests.** `RandomVersionJoinTest.erasureInAHiddenIndexChangesNoLaterJoin`, and `system-tests/cases/merge/promise_9_hidden_index_erasure_voids_put.py`.
  `promise_9_tombstone_of_last_release_voids_put.py` has the upgrade. It also showed that a leader of 0.4.0 repeats the join, and the loss, whenever another region boots.
