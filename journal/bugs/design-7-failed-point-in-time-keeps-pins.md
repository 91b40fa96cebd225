# design-7: a point in time whose opening failed blocks erasure

Status: fixed

- **Found by** a model's design review, and reproduced by a model tester. Kind: broken promise.
- **Promise.** A scroll or point in time delays erasure only until it is closed or expires (compaction.md). Nobody can close one that has no id.
- **How it shows.** One of two indices is deleted while the opening waits for it. The request gets 404, and the other index has `blocked_by: search_context` for the whole `keep_alive`.
- **Cause.** `PointInTimeService.open` released an attempt only at the next attempt, or if its result had failed shards.
- **Fix.** Any failure releases the last attempt. Scrolls and `_delete_by_query` open their contexts through the same method.
- **What remains.** A pin that reaches a node after its release stays until it expires, as do those of an unreachable node.
- **Script.** `system-tests/cases/objects/design_7_failed_point_in_time_keeps_pins.py`
