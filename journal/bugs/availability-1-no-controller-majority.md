# availability-1: a node without a majority of its controllers answers 503

Status: dismissed

- **Found by** a model's review of the README's limits, by reading.
- **The case.** After 4 s without a majority of its controllers, a node refuses reads and writes.
- **Why it is no bug.** The refusal is explicit and retryable, and health, `/_failover/writable` and the metrics show it. The loss of one of three controllers does not cause it, and a group replaces a leader that has lost two.
- **Why it cannot answer.** The node cannot tell dead controllers from ones that have replaced its primaries, deleted an index or revoked a key. A search with `allow_incomplete=true` [is answered](../../docs/controller.md#the-catalog-lease), and marked.

## Review

A model that had not written the argument tried to refute it. It stands. Tried by reading: a longer lease, which lengthens every catalog change by as much when a node is silent, and only delays the refusal.
