# trace-4: a follower that is promoted during a bulk answers an item with 503, and stores a later one of its id

Status: fixed

- **Found by** a model tester of client histories, from what remained of [access-4](access-4-later-item-passes-failed-delete.md). Kind: broken order.
  Trigger: a promotion during a bulk that has over 10,000 items for a local index between two items for a followed one. 034bf420 has it too.
- **Promise.** Items with the same id run in request order: if one gets 503, the later ones get 503 too (documents.md).
- **How it shows.** A delete gets 503 `no_writable_leader_exception`, and the later `index` of its id 200. A client that repeats the failed item would delete
  the acknowledged document.
- **Cause.** The first step refuses the delete as read-only, which `ItemOrder.addResult` ignores. The second step runs on the new leader. `ForwardedWrite`
  then knows no address of the leader, which is its own cluster.
- **Fix.** A step that refuses an item as read-only also refuses every later item of the request that is read-only under the same state.
- **Cost.** After such a promotion, those items get 503 too.
- **Script.** `system-tests/cases/writes/trace_4_promotion_between_steps_of_bulk.py`
