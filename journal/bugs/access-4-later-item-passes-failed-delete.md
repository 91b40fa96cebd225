# access-4: on a follower, a bulk's delete gets 503 while a later item of its id is stored

Status: open

Found by a model tester of clients under faults. 034bf420 has it too.

- Kind: broken order, a gap in the fix of history-2. Trigger: a follower is cut off for over 10 s, and lacks a new index.
- Promise: items with the same id run in request order: if one gets 503, the later ones get 503 too (documents.md).
- Shows: a bulk deletes an id and then indexes it. If the link returns just over 10 s after the bulk, the items get 503 and 201. A client that repeats the
  failed item deletes the acknowledged document: 3 of 56 in each of two runs. The delete that got 503 is not stored.
- Cause: `LeaderForwarder.waitForUnknownTargets` fails only the items that waited for the catalog, which are deletes and writes to backing indices.
  The later items of their ids are still forwarded.
- Same mistake, by reading: `ForwardedWrite.failRefusedItems` gives its 503 after `ItemOrder` has run, and then sends the next part.

## Proposed fix, untested

Apply `ItemOrder.failSuccessors` to the items that follow each one that fails there.

## Test

`system-tests/cases/writes/access_4_later_item_passes_failed_delete.py`
