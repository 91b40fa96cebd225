# residual-26: a `min_checkpoint` read answers 200 without a write that a merge moved to `convoy-conflicts`

Status: dismissed

- **Found by** a model's reading of [history-6](history-6-token-of-renamed-index.md).
- **What happens.** The token's document is in a former leader's tail, and the new leader's mapping refuses it. After the merge the read gets 200 without it.
- **Why it breaks no promise.** A token makes a read follow its write, and does not keep the document: a read also lacks a version that was since replaced or
  deleted. A merge is promised to displace a refused version to the conflict stream, exactly like one that a later leader overwrote. The read gets 503
  until that merge, and the entry commits before the marks that admit it (`DisplacingStep`). Unlike in history-6, no index holds the document under
  another name.
- **Rejected.** A 503 would never end, since the document never arrives. A token names a position and no document, so it would also refuse every
  later token of that tail, whose writes are present.
- **Evidence.** `TailImportTest.unforkedLogWithAnotherFieldTypeIsIndexedAgain` shows the entry. The manual now states the case.
