# order-1: a follower forwards an item although an earlier one of its id has got 503

Status: fixed

- **Found by** a model tester, with the [check of recorded requests](../recorded-check.md) (rule `item_order`). Kind: wrong order. Release 0.4.0 has it too. It breaks "if one gets 429 or 503, so do the later ones" ([Documents](../../docs/documents.md)).
- **Steps.** Cut home off, and let it store an event in a new stream. After the takeover, send the remaining follower one bulk that deletes the event from its backing index and creates it again in the stream.
- **How it showed.** The delete got 503 `tail_outstanding_exception`, and the create 201. The successor itself answers both with 503. No loss was seen: the merge kept the new event, and the repeated delete got 404.
- **Cause** (read). The follower refuses to create the stream, so the create has `FOLLOWER_READ_ONLY` before the first step. The delete fails later, in `WritePlan.addItems`, which skips items that have a result, as does `BulkWrite.finishStep`.
  `ItemOrder.propagateFailures` handles such items, but runs only while the delete has no result.
- **Same mistake.** Any retryable failure within a step, followed by an item of that id whose target the follower lacks.
- **Fix.** `BulkWrite.completeRequest` applies `ItemOrder` to all items once more, before the refused ones are forwarded.
- **Test.** `system-tests/cases/writes/order_1_create_passes_item_of_unknown_generation.py`
