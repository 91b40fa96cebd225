# plain-2: a document that is rejected after a rollover or a change of primary has added its fields

Status: suspected

- **Kind.** Wrong answer. Found by a model's reading of the fixed bugs, and not reproduced.
- **Conditions.** The stream rolls over or the primary changes after a document's mapping update, and the repeated write is then rejected.
  docs/mappings.md states this limit. No document is affected.
- **Cause.** The mapping and the shard's log do not commit together, and other shards may use a field as soon as it is mapped.
- **Remains from** [residual-34](residual-34-rejected-document-adds-fields.md).
