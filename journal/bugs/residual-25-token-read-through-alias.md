# residual-25: a `min_checkpoint` read lacks the write if the former name of its renamed index is now an alias

Status: suspected

- **Kind.** Wrong answer. Found by a model's reading of the fixed bugs, and not reproduced.
- **Conditions.** A merge adopts the token's index under a recovered name, and the read names an alias that has the former name.
- **Cause.** `MinCheckpoint.findOmittedName` refuses the read only if that name is an index or a stream.
- **Remains from** [history-6](history-6-token-of-renamed-index.md).
