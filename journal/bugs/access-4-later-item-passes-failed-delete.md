# access-4: on a follower, a bulk's delete gets 503 while a later item of its id is stored

Status: fixed

Found by a model tester of clients under faults. 034bf420 has it too.

- Kind: broken order, a gap in the fix of history-2. Trigger: a follower is cut off for over 10 s, and lacks a new index.
- Promise: items with the same id run in request order: if one gets 503, the later ones get 503 too (documents.md).
- Shows: a bulk deletes an id and then indexes it. If the link returns just over 10 s after the bulk, the items get 503 and 201. A client that repeats the
  failed item deletes the acknowledged document: 3 of 56 in each of two runs. The delete that got 503 is not stored.
- Cause: `LeaderForwarder.waitForUnknownTargets` fails only the items that waited for the catalog, which are deletes and writes to backing indices.
  The later items of their ids are still forwarded.
- Same mistake, by reading: `ForwardedWrite.failRefusedItems` gives its 503 after `ItemOrder` has run, and then sends the next part.

## Fix

`BulkWrite` begins by failing each item that follows a 5xx of its id, whatever produced that. `ForwardedWrite.failRefusedItems` applies `ItemOrder` too.

Two more gaps are closed. A 503 of `WritePlan`, for a delete in an index that only a former leader may have, did not hold later items back. And `ItemOrder`
did not know the stream of a backing index that the catalog lacks; it now takes it from the name.

Failed attempt: failing only the items without a result. A follower refuses the creation of the index before `BulkWrite` starts, and forwards items with that refusal.

Cost: the later items get 503 too.

What remains, by reading: a follower that is promoted between two steps of one bulk can refuse an item in the first and store a later one of its id.

## Test

`BulkWriteTest.itemIsNotSentAfterOneOfItsIdThatFailedBeforeTheStart` and `createDoesNotOvertakeADeleteInAnUnknownBackingIndex`,
`ForwardedWriteTest.itemIsNotSentAfterBothClustersRefusedOneOfItsId`, and
`system-tests/cases/writes/access_4_later_item_passes_failed_delete.py`
