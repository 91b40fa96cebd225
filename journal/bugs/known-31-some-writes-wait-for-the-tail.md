# known-31: after a promotion, writes whose outcome depends on the tail get 503

Status: dismissed

- **Found by** a model's review of the admitted limits, by reading.
- **The case.** A promoted follower takes writes at once, except for [those](../../docs/documents.md#writes-after-a-region-failover) whose answer depends on a document that the dark leader may have changed. They wait for their `timeout`, and get 503 `tail_outstanding_exception`.
- **Why it is no bug.** The refusal is explicit and retryable, names its cause, and stores nothing. New events, puts, upserts and deletes are taken at once, which is what the promise about streams needs.
- **Why they cannot be answered.** Following is asynchronous, so the new leader has the same state whether or not the old one acknowledged another version of that id. A condition that holds in one of these histories fails in the other.
  Both a 200 and a 409 or 404 are therefore wrong in one of them, and a shipper discards an event on the latter two. `accept_loss` chooses the history, and ends the wait.

## Review

A model that had not written the argument tried to refute it. It stands. Tried by reading: answering from the successor's state with `_incomplete`, as for a delete. A client acts on a 200 or a 409 of a condition, and no merge can take that back.
