# residual-20: two creates of one id in a plain index both get 201 across a failover

Status: dismissed

- **Found by** a model's reading of [merge-8](merge-8-two-conditional-writes.md).
- **What happens.** A cut-off leader acknowledges a create, and its successor acknowledges another of that id before the merge. The later document
  stays, and the earlier goes to `convoy-conflicts`.
- **Why it breaks no promise.** That is the promised result of a join, and the manual states it for this very case. The promise that one write succeeds
  over each version concerns `if_seq_no`, and holds.
- **Why it cannot be otherwise.** The successor has the same state whether or not the dark leader stored the id. To refuse the second create it would have to
  hold back every create of an absent id until that region returns, but a promoted cluster must take writes at once.
- **Evidence.** The simulator sends such creates to both leaders, and checks the outcome with `DOCUMENTS_ARE_SEQUENTIAL` and `CONFLICTS_ARE_RECORDED`.
