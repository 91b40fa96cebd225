# residual-26: a `min_checkpoint` read answers 200 without a write that a merge moved to `convoy-conflicts`

Status: suspected

- **Kind.** Wrong answer. Found by a model's reading of the fixed bugs, and not reproduced.
- **Conditions.** The token's document is in a former leader's tail, and the new leader's mapping refuses it.
- **Cause.** The shard's marks cover the whole tail, and cannot exclude single operations.
- **Remains from** [history-6](history-6-token-of-renamed-index.md).
